#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <functional>
#include <memory>
#include <string>

#include "catalog/paxos/register_client.h"

namespace tidemark::catalog {

inline constexpr size_t kQuorumSize = kReplicaCount / 2 + 1;

template <typename Reply>
using Quorum = std::array<Reply, kQuorumSize>;

PaxosRequest make_paxos_request(const RegisterKey& key);

// Takes the results of one call to each replica.
using QuorumCollector = std::function<void(absl::StatusOr<replication::CallReply>)>;

// `on_done` gets what call_quorum_raw yields.
QuorumCollector collect_quorum(Callback<absl::StatusOr<Quorum<std::string>>> on_done);

void call_acceptor(const RegisterClient& client, RegionIndex region, const PaxosRequest& request,
                   Callback<absl::StatusOr<replication::CallReply>> on_done);

// Sends `request` to every replica of its shard and yields the first two replies of equal epoch. Fails with
// Unavailable once all calls have ended without such a pair.
void call_quorum_raw(const RegisterClient& client, const PaxosRequest& request,
                     Callback<absl::StatusOr<Quorum<std::string>>> on_done);

template <typename Reply>
Callback<absl::StatusOr<Quorum<std::string>>> parse_replies(Callback<absl::StatusOr<Quorum<Reply>>> on_done) {
  return [on_done = std::move(on_done)](absl::StatusOr<Quorum<std::string>> raw) mutable {
    if (!raw.ok()) return on_done(raw.status());
    Quorum<Reply> replies;
    for (size_t index = 0; index < kQuorumSize; ++index) {
      if (!replies[index].ParseFromString((*raw)[index])) return on_done(absl::DataLossError("malformed Paxos reply"));
    }
    on_done(std::move(replies));
  };
}

// As call_quorum_raw, and parses the replies.
template <typename Reply>
void call_quorum(const RegisterClient& client, const PaxosRequest& request,
                 Callback<absl::StatusOr<Quorum<Reply>>> on_done) {
  call_quorum_raw(client, request, parse_replies<Reply>(std::move(on_done)));
}

// Returns a random delay before retry number `attempt_count`, with a bound that doubles from 20 ms to 640 ms.
Duration choose_backoff(Scheduler& scheduler, uint32_t attempt_count);

}  // namespace tidemark::catalog
