#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <memory>
#include <string>

#include "catalog/paxos/register_client.h"

namespace tidemark::catalog {

inline constexpr size_t kQuorumSize = kReplicaCount / 2 + 1;

template <typename Reply>
using Quorum = std::array<Reply, kQuorumSize>;

PaxosRequest make_paxos_request(const RegisterKey& key);

// Sends `request` to every replica of its shard and yields the first two replies of equal epoch. Fails with
// Unavailable once all calls have ended without such a pair.
void call_quorum_raw(const RegisterClient& client, const PaxosRequest& request,
                     Callback<absl::StatusOr<Quorum<std::string>>> on_done);

// As call_quorum_raw, and parses the replies.
template <typename Reply>
void call_quorum(const RegisterClient& client, const PaxosRequest& request,
                 Callback<absl::StatusOr<Quorum<Reply>>> on_done) {
  call_quorum_raw(client, request, [on_done = std::move(on_done)](absl::StatusOr<Quorum<std::string>> raw) mutable {
    if (!raw.ok()) return on_done(raw.status());
    Quorum<Reply> replies;
    for (size_t index = 0; index < kQuorumSize; ++index) {
      if (!replies[index].ParseFromString((*raw)[index])) return on_done(absl::DataLossError("malformed Paxos reply"));
    }
    on_done(std::move(replies));
  });
}

// Returns a random delay before retry number `attempt_count`, with a bound that doubles from 20 ms to 640 ms.
Duration choose_backoff(Scheduler& scheduler, uint32_t attempt_count);

}  // namespace tidemark::catalog
