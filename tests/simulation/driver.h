#pragma once

#include <deque>
#include <functional>

#include "cql/session/request_stamper.h"
#include "simulation/cluster.h"

namespace tidemark::simulation {

// One request of a driver to one node. Times are the simulator's.
struct Attempt {
  int64_t timestamp_micros = 0;
  NodeId node_id{};
  Duration arrival_time{};         // When the node read it.
  std::optional<Version> version;  // Absent unless the node assigned one.
  Duration measured_constant{};    // Before the first epoch, what that node then added to timestamps.
  Duration assignment_delay{};     // From the arrival to the assignment of the version.
};

// One write of the application.
struct Call {
  ShardId shard_id{};
  std::string mutation;
  bool is_delete = false;
  Duration start_time{};
  std::deque<Attempt> attempts;
  std::optional<replication::Outcome> outcome;
  Task on_done;
};

struct DriverOptions {
  bool stamps_each_attempt = false;  // As Java, Node.js and gocql do; Python and C# do not.
  bool is_monotonic = false;         // After a backward step, the timestamps only count requests.
  std::optional<Duration> speculation_delay;
  size_t max_attempt_count = 1;
  Duration timeout{};
  Duration clock_error{};
  int64_t resolution_micros = 1;
  std::optional<RegionIndex> region;  // Restricts draw_node.
};

// A client process: its clock, a connection to each node, and a driver's timeouts, resends and speculation. The nodes'
// side of a connection is the production RequestStamper.
class Driver {
 public:
  Driver(Cluster& cluster, const DriverOptions& options);

  // The first attempt goes to `node`. `call` must stay valid until the end of the run.
  void start_call(Call& call, Node& node);

  // The requests that are sent to `node` during `duration` arrive together at its end.
  void hold_requests(const Node& node, Duration duration);
  // Replaces the connection to the running `node`. The first request on the new one may be a resend.
  void reconnect_node(Node& node);
  // The clock steps, and from now on loses `drift_ppm`.
  void disturb_clock(Duration step, int64_t drift_ppm);

  [[nodiscard]] Duration get_clock_error() const;
  // Selects a coordinator, as for a further attempt.
  [[nodiscard]] Node& draw_node() const;

 private:
  int64_t read_timestamp();
  void send_attempt(Call& call, Node& node, int64_t timestamp_micros);
  void send_further_attempt(Call& call, int64_t timestamp_micros);
  void handle_outcome(Call& call, int64_t timestamp_micros, replication::Outcome outcome);

  struct Connection {
    std::shared_ptr<cql::RequestStamper> stamper;  // Of the node's latest boot.
    Duration delivery_time{};                      // No further request arrives earlier.
  };

  Cluster& cluster_;
  Simulator& simulator_;
  DriverOptions options_;
  std::map<NodeId, Connection> connections_;
  int64_t last_timestamp_micros_ = 0;
  int64_t drift_ppm_ = 0;
  Duration drift_start_time_{};
};

}  // namespace tidemark::simulation
