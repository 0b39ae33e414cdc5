#pragma once

#include <array>
#include <optional>

#include "replication/coordinator/coordinated_shard.h"
#include "replication/coordinator/probe_quorum.h"
#include "replication/coordinator/request_table.h"

namespace tidemark::replication {

// The coordinator's side of a read. The read must cover the node's floor at the time of the call, and its answer raises
// the floor. A strong read, one whose floor is incomplete, and a regional one without a lease first probe two replicas.
// Without the home replica, the nearest one probes itself and reads at once, and the other's probe validates the rows.
// Below the strong level, both disregard the writes that this region had not acknowledged (journal/regional-probes.md).
class ReadCoordinator {
 public:
  // Passes a read to this node's replica of the shard, inside the call.
  using LocalReader = absl::AnyInvocable<void(ShardId, const ReadRequestMessage&)>;

  ReadCoordinator(HostContext& context, CoordinatedShards& shards, LocalReader read_locally);

  // The read also covers the entries up to `positions`.
  void start_read(ShardId shard_id, ReadLevel level, std::string request, Callback<ReadResult> on_done,
                  const Vector& positions = {});
  void handle_probe_reply(NodeId sender_id, const ProbeReplyMessage& reply);
  void handle_read_reply(NodeId sender_id, const ReadReplyMessage& reply, std::string rows);
  void handle_open_writes(const OpenWritesReplyMessage& reply);
  void handle_tick();

 private:
  // The result of ReadMode::kSelfProbed.
  struct UnvalidatedRows {
    ReadResult result;
    Vector visible{};
    Vector covered{};
    Vector applied{};
  };

  struct Read {
    ShardId shard_id{};
    std::string request;
    Callback<ReadResult> on_done;
    Vector floor{};
    MonotonicTime start_time;
    MonotonicTime timer_time;
    MonotonicTime retry_time;        // Later than timer_time while the home replica is watched for silence.
    bool needs_lease = false;        // Only the home replica can serve the read, unless it probes.
    bool delegates_probe = false;    // The replica that serves the read completes the floor.
    bool is_regional = false;        // Its probes of other regions are RegionalProbes.
    bool was_sent_directly = false;  // The home replica already has the first attempt.
    ReceiptFloor receipt_floor;
    std::unique_ptr<ProbeQuorum> probes;
    uint64_t probe_demand = 0;               // That the read satisfies.
    std::optional<PartitionHash> partition;  // Set if the probes concern only this one.
    std::unique_ptr<UnvalidatedRows> unvalidated;
    // For the probes, and then for the read itself.
    std::array<bool, kReplicaCount> is_tried{};
    std::array<bool, kReplicaCount> is_open{};
    int timeout_count = 0;

    [[nodiscard]] bool is_probing() const { return probes && !probes->is_complete(); }
    [[nodiscard]] bool is_waiting() const { return is_open[0] || is_open[1] || is_open[2]; }
  };

  // Sends the read to this node's replica. Returns the rows if it has them at once; otherwise its reply follows.
  std::optional<std::string> read_directly(RequestId id, ShardId shard_id, ReadLevel level, std::string_view request);
  void start_probing(RequestId id, Read& read);
  void probe_for_floor(RequestId id, Read& read);
  // Sends the probe or the read to up to `max_count` replicas that were not tried, nearest first, and sets the timer.
  // A suspected home replica does not count.
  void try_replicas(RequestId id, Read& read, size_t max_count);
  bool send_request(RequestId id, const Read& read, RegionIndex region, bool may_probe_itself);
  [[nodiscard]] RegionalProbe make_regional_probe(const Read& read, bool is_nearest);
  void query_coordinators(RequestId id, Read& read, const RegionalReport& report);
  // Finishes the read if the probes validate read.unvalidated.
  bool try_accept_rows(RequestId id, Read& read);
  void wait_for_replies(RequestId id, Read& read, MonotonicTime now);
  [[nodiscard]] std::optional<Duration> find_silence_timeout(const Read& read);
  void handle_timer(RequestId id, Read& read);
  void check_home_replica(RequestId id, Read& read);
  void accept_rows(RequestId id, Read& read, ReadResult result, const Vector& visible);
  void finish_read(RequestId id, Read& read, ReadResult result);

  HostContext& context_;
  CoordinatedShards& shards_;
  LocalReader read_locally_;
  RequestId direct_read_id_ = 0;  // Nonzero inside read_directly.
  std::optional<std::string> direct_rows_;
  Vector direct_visible_{};
  std::optional<MonotonicTime> regional_start_time_;  // From then on, reads send RegionalProbes.
  RequestTable<Read> reads_;
  LatencyEstimate read_latency_;  // Of reads without a probe that the home replica answered.
};

}  // namespace tidemark::replication
