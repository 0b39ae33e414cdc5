#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "clock/clock_synchronizer.h"
#include "cluster/cluster_record.h"
#include "simulation/simulator.h"

namespace tidemark::clock {

enum class PlantedBug : uint8_t {
  kNone,
  kNoAcknowledgementDelay,
  kNoReplicaClock,
  kNoCeiling,
  kNoJointEpoch,
  kNoRecheck,
  kNoStoredProposal
};

struct ClockClusterOptions {
  size_t node_count = 3;  // Node i is in region i % 3. The first nine are time servers.
  bool has_wan_delay = false;
  bool is_asymmetric = false;  // Each link divides its round trip between the two directions at random.
  Duration max_jitter{};       // Of each message.
  PlantedBug planted_bug = PlantedBug::kNone;
  bool has_epochs = false;                            // The time servers plan a timestamp schedule, as from format 5.
  std::array<int, 3> round_trips_ms = {60, 80, 140};  // Between regions 0 and 1, 0 and 2, and 1 and 2.
  bool omits_hardware_times = false;                  // Replies lack them, as those of release 0.6 do.
};

// Version clocks in virtual time, with a model of writes that checks P6 and that no reading decreases.
class ClockCluster {
 public:
  // The state of a machine that outlives its process.
  struct Machine {
    Duration wall_offset{};
    std::string stored_ceiling;
    cluster::ClusterRecord record;
    bool is_isolated = false;
    bool loses_remote_polls = false;  // Those that it sends to other regions.
    Duration incoming_delay{};        // Added to its messages from other regions,
    Duration outgoing_delay{};        // and to those to them.
    Duration write_delay{};           // Between the assignment of a version and the sending of its write.
    bool misses_records = false;      // It learns of a timestamp schedule only from the replies to its polls.
    ClockMicros last_reading = 0;
    size_t sent_message_count = 0;
  };

  struct Results {
    size_t order_violation_count = 0;
    size_t reading_violation_count = 0;
    size_t timeout_count = 0;  // Of writes that two replicas had logged.
    size_t recheck_count = 0;
    size_t late_count = 0;  // Of writes with a timestamp. A conflict search orders them, so the model leaves them out.
    size_t timestamp_violation_count = 0;  // Of versions that are not in the order of their timestamps.
    std::vector<Duration> acknowledgement_delays;
  };

  // No node runs yet.
  ClockCluster(uint64_t seed, ClockClusterOptions options);
  ClockCluster(const ClockCluster&) = delete;
  ClockCluster& operator=(const ClockCluster&) = delete;
  ~ClockCluster();

  void start_node(size_t index);
  void start_stopped_nodes();
  void stop_node(size_t index);
  // With `stops_hardware_clock`, the pause is that of a suspended virtual machine.
  void pause_node(size_t index, Duration duration, bool stops_hardware_clock);

  // Starts a write, and calls `on_acknowledged` if that succeeds.
  void start_write(
      size_t index, const std::function<void()>& on_acknowledged = [] {});

  // Starts a write whose timestamp is `age` behind the true time, and calls `on_acknowledged` if it is timely and
  // succeeds.
  void start_stamped_write(size_t index, Duration age, const std::function<void()>& on_acknowledged);

  // Lets the running node date a request whose timestamp is `offset` ahead of the true time, and checks its version
  // against those of all recent timestamps.
  TimestampVerdict send_timestamp(size_t index, Duration offset);
  [[nodiscard]] const cluster::TimestampSchedule& get_schedule() const { return record_.timestamp_schedule(); }

  // Runs `task` after the delay of a message between two running nodes.
  void send_client_message(size_t source_index, size_t destination_index, Task task);

  // Sets the node's hardware clock back, as a stop that has just ended does.
  void stop_hardware_clock(size_t index, Duration duration);

  // Makes the node leave or active again. The time servers follow during run_writes.
  void toggle_membership(size_t index);
  [[nodiscard]] const cluster::TimeServerSet& get_time_servers() const { return record_.time_servers(); }

  // As `tidemark recover` does.
  void force_time_servers();

  // Runs the cluster while every node starts a write about every `write_interval`.
  void run_writes(Duration duration, Duration write_interval = std::chrono::milliseconds(20));

  [[nodiscard]] bool is_running(size_t index) const { return nodes_[index] != nullptr; }
  [[nodiscard]] bool is_ready(size_t index) const;
  [[nodiscard]] const VersionClock& get_clock(size_t index) const;
  ClockSynchronizer& get_synchronizer(size_t index);
  // The node's reading minus the true time.
  [[nodiscard]] Duration get_clock_error(size_t index) const;

  simulation::Simulator simulator;
  std::vector<Machine> machines;
  Results results;

 private:
  class Node;

  [[nodiscard]] ClockMicros get_true_time() const;
  // Runs `task` on the destination's process, unless the message is lost.
  void send_task(size_t source_index, size_t destination_index, Callback<Node&> task);
  // Lets the node act as a coordinator, and gives it the record.
  void advance_record(Node& node);
  // As the ServerReplacer of a random node. The record reaches the nodes one by one.
  void advance_schedule();
  DatedTimestamp date_timestamp(size_t index, int64_t timestamp_micros);
  void replicate_write(Node& entry, const AssignedVersion& assigned, const std::function<void()>& on_acknowledged);
  void send_to_replicas(size_t entry_index, const std::function<void(Node&, ClockMicros)>& finish);
  void finish_write(Node& entry, AssignedVersion assigned, ClockMicros replica_clock, Version preceding,
                    const std::function<void()>& on_acknowledged);
  ClockMicros read_clock(Node& node);

  const ClockClusterOptions options_;
  cluster::ClusterRecord record_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::array<std::array<Duration, kReplicaCount>, kReplicaCount> region_delays_{};
  Version highest_acknowledged_;
  std::map<int64_t, std::pair<uint64_t, Duration>> accepted_timestamps_;  // Their half microseconds and arrival times.
};

}  // namespace tidemark::clock
