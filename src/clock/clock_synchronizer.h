#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/scheduler.h"
#include "base/transport.h"
#include "clock/boot_time.h"
#include "clock/epoch_planner.h"
#include "clock/link_floor.h"
#include "clock/start_time.h"
#include "clock/version_clock.h"
#include "cluster/cluster_record.h"

namespace tidemark::clock {

// The name of the state file that holds a ClockFile.
inline constexpr const char* kCeilingFileName = "clock-ceiling";

// The references must outlive the ClockSynchronizer. All functions are called on its loop.
struct ClockEnvironment {
  NodeId node_id{};
  Scheduler& scheduler;
  Transport& transport;
  VersionClock& clock;
  // What persist_ceiling stored last, or empty if the file is missing or corrupt.
  std::string stored_ceiling;
  // Durably stores the bytes, then calls the task on this loop. Calls complete in order.
  std::function<void(std::string, Task)> persist_ceiling;
  std::function<ClockMicros()> read_wall_time = read_wall_clock;
  std::function<BootTime()> read_boot_time = [] { return BootTime{}; };
  LinkSettings link_settings;
};

struct ClockStatus {
  // The clock assigns versions and, on a time server, also counts toward the other nodes' majorities.
  bool is_ready = false;
  // This time server grants no leases, or has recently let them lapse, as a slow disk makes it do periodically.
  bool is_time_service_failing = false;
  // The latest epoch that this node has found ready for the next step of a change: the next servers serve, or, in a
  // joint epoch, their clocks have passed every version that was acknowledged without them.
  uint64_t completed_epoch = 0;
  std::set<NodeId> failed_server_ids;           // Known to time servers only.
  std::optional<TimeJump> time_jump;            // Why this time server does not start.
  bool has_ceiling = false;                     // This disk has served time.
  std::optional<EpochEvidence> epoch_evidence;  // Known to time servers only.
};

// Keeps a node's VersionClock synchronized, and serves time if the node is a time server. Performs no I/O except
// through the environment. Not thread-safe, and must outlive the scheduler's last task.
class ClockSynchronizer {
 public:
  // Starts polling the time servers of `record`, which is durable.
  static std::unique_ptr<ClockSynchronizer> start_synchronizer(ClockEnvironment environment,
                                                               const cluster::ClusterRecord& record);

  virtual ~ClockSynchronizer() = default;

  // Handles a Protocol::kClock message, which is routed to shard 0. Ignores a malformed one.
  virtual void handle_message(NodeId sender_id, std::string_view message) = 0;

  // Follows the time servers and the timestamp schedule of a durable record.
  virtual void update_servers(const cluster::ClusterRecord& record) = 0;

  // The operator states that the true time is at least `time_micros`, which permits a TimeJump up to it.
  virtual void confirm_time(ClockMicros time_micros) = 0;

  // The operator lets a time server with an empty disk start although it reaches no majority that has a ceiling.
  virtual void accept_lost_ceilings() = 0;

  // As of the last poll. Thread-safe.
  [[nodiscard]] virtual ClockStatus get_status() const = 0;
};

}  // namespace tidemark::clock
