#include "catalog/paxos/quorum_call.h"

#include <algorithm>
#include <vector>

#include "base/backoff.h"
#include "catalog/paxos/paxos_timeouts.h"

namespace tidemark::catalog {
namespace {

struct QuorumCall {
  Callback<absl::StatusOr<Quorum<std::string>>> on_done;  // Empty once called.
  std::vector<replication::CallReply> replies;
  size_t remaining_count = kReplicaCount;

  void handle_reply(absl::StatusOr<replication::CallReply> reply) {
    --remaining_count;
    if (!on_done) return;
    if (reply.ok()) {
      for (replication::CallReply& earlier : replies) {
        if (earlier.epoch != reply->epoch) continue;
        return std::exchange(on_done,
                             nullptr)(Quorum<std::string>{std::move(earlier.payload), std::move(reply->payload)});
      }
      replies.push_back(*std::move(reply));
    }
    if (remaining_count == 0) on_done(absl::UnavailableError("fewer than 2 replicas of the catalog shard answered"));
  }
};

}  // namespace

PaxosRequest make_paxos_request(const RegisterKey& key) {
  PaxosRequest request;
  request.set_partition(key.partition);
  request.set_name(key.name);
  return request;
}

QuorumCollector collect_quorum(Callback<absl::StatusOr<Quorum<std::string>>> on_done) {
  return [call = std::make_shared<QuorumCall>(QuorumCall{.on_done = std::move(on_done)})](
             absl::StatusOr<replication::CallReply> reply) { call->handle_reply(std::move(reply)); };
}

void call_acceptor(const RegisterClient& client, RegionIndex region, const PaxosRequest& request,
                   Callback<absl::StatusOr<replication::CallReply>> on_done) {
  client.get_shard_client().call_replica(
      get_partition_shard(request.partition()),
      {region, replication::ServiceId::kPaxos, request.SerializeAsString(), kAcceptorTimeout}, std::move(on_done));
}

void call_quorum_raw(const RegisterClient& client, const PaxosRequest& request,
                     Callback<absl::StatusOr<Quorum<std::string>>> on_done) {
  const QuorumCollector collect_reply = collect_quorum(std::move(on_done));
  for (RegionIndex region = 0; region < kReplicaCount; ++region) call_acceptor(client, region, request, collect_reply);
}

Duration choose_backoff(Scheduler& scheduler, uint32_t attempt_count) {
  constexpr Backoff kBackoff{std::chrono::milliseconds(20), std::chrono::milliseconds(640)};
  return kBackoff.draw_delay(scheduler, attempt_count);
}

}  // namespace tidemark::catalog
