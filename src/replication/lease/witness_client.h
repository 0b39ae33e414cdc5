#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/timer.h"
#include "replication/host_context.h"

namespace tidemark::replication {

// Obtains the grants that one loop needs beside its read leases. See journal/lease-witnesses.md.
//
// Invariant: a grant is used only while every valid lease that names witnesses has started after this loop learned the
// grant's token and revocation count. A coordinator revokes once its write is durable, so such a lease covers the
// write.
class WitnessClient {
 public:
  // `renew_leases` renews all leases of the loop at once.
  WitnessClient(HostContext& context, Task renew_leases);

  // See ShardHost::set_witnesses. The loop owns `shard_id`.
  void set_witnesses(ShardId shard_id, const std::vector<NodeId>& node_ids);

  // Returns the witnesses of the leases that start at `now`: none unless both answer.
  std::optional<WitnessSet> name_witnesses(MonotonicTime now);

  // Whether the leases may serve a read that arrived at `arrival_time`. Renews a grant that is about to expire.
  [[nodiscard]] bool check_grant(MonotonicTime arrival_time);
  // Runs `on_change` once check_grant or the leases may have changed, never inside the call.
  void await_grant(Task on_change);

  void handle_reply(const GrantMessage& reply);

 private:
  struct Witness {
    NodeId node_id{};
    GrantMessage request;  // The last one, with the state of the last reply. Its request_id is zero once answered.
    MonotonicTime request_time;
    MonotonicTime answer_deadline = MonotonicTime::max();  // Of the oldest request since the last reply.
    MonotonicTime expiry_time;
    MonotonicTime usable_time;  // Until then, a valid lease may have started with another state.
  };

  void request_grant(Witness& witness, MonotonicTime now);
  void handle_timeout();
  // Ends the leases of the renewals up to `request_id`, which must include all that name witnesses.
  void discard_leases(RequestId request_id);
  void notify_waiters();

  HostContext& context_;
  Task renew_leases_;
  ShardId shard_id_{};
  std::array<Witness, 2> witnesses_;
  MonotonicTime witnessed_lease_end_;  // No lease that names witnesses is valid after this.
  std::vector<Task> waiters_;
  Timer timer_;  // Runs while there are waiters.
  MonotonicTime wait_start_time_;
  MonotonicTime timer_time_;
  MonotonicTime suspension_time_ = MonotonicTime::min();  // When both witnesses last timed out,
  RequestId last_witnessed_id_ = 0;                       // and the last request id before that.
};

}  // namespace tidemark::replication
