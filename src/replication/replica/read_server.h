#pragma once

#include <string>
#include <vector>

#include "base/timer.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Answers reads on a replica. A read waits until the replica has applied the vectors that it requires, and
// until the replica has no gap, because the answer raises the coordinator's floor to everything that is visible.
class ReadServer {
 public:
  explicit ReadServer(ReplicaState& state)
      : state_(state), context_(state.context), due_timer_(context_.scheduler, [this] { serve_waiting_reads(); }) {}

  // `arrival_time` is set if the read has waited for a grant.
  void handle_read(NodeId sender_id, ReadRequestMessage read, std::optional<MonotonicTime> arrival_time = std::nullopt);

  // Serves the waiting reads that have become ready, and drops those whose coordinator has given up.
  void serve_waiting_reads();

 private:
  // What the reply to a read needs.
  struct Reader {
    NodeId node_id;
    RequestId request_id = 0;
    std::optional<PartitionHash> partition;
    std::optional<SelfProbe> probe;
    std::optional<MonotonicTime> floor_time;  // The replica must hold everything that was committed then.
    bool reports_leases = false;
    std::optional<Vector> applied;  // See ReadReplyMessage::applied.
  };
  struct WaitingRead {
    Reader reader;
    MonotonicTime deadline;
    ReadRequestMessage read;  // Its `request` is not valid.
    std::string request;
    ByteBudget::Charge charge;
  };

  [[nodiscard]] bool check_lease(MonotonicTime arrival_time);
  void await_grant(const Reader& reader, const ReadRequestMessage& read, MonotonicTime arrival_time);
  void probe_peers(MonotonicTime floor_time, MonotonicTime now);
  void check_again_after(Duration delay);
  // Also updates reader.probe and reader.applied.
  [[nodiscard]] bool check_readiness(Reader& reader, const ReadRequestMessage& read) const;
  // With `replies_directly`, the client's callback may run inside this call.
  void serve_read(const Reader& reader, std::string_view request, bool replies_directly);
  // Sends a successful reply once the clock has passed `version_micros`.
  void send_rows_later(const Reader& reader, std::string rows, ClockMicros version_micros);
  void send_lease_report(const Reader& reader);
  void send_reply(const Reader& reader, Outcome outcome, std::string_view rows = {});

  ReplicaState& state_;
  HostContext& context_;
  std::vector<WaitingRead> waiting_reads_;
  Timer due_timer_;  // Runs while reads wait for a held entry or for probe_peers.
};

}  // namespace tidemark::replication
