#pragma once

#include <map>
#include <set>
#include <vector>

#include "replication/vector.h"
#include "simulation/cluster.h"

namespace tidemark::simulation {

// Seals the stream of `region` through the replica on `node`, as a service would. `on_done` may never be called.
void seal_stream(Node& node, ShardId shard_id, RegionIndex region, ClockMicros version_micros,
                 Callback<std::optional<replication::Sequence>> on_done);

// Stamps `mutation` unless it has a version, and passes it to the origin on `node` without a coordinator.
void send_write_request(Node& node, ShardId shard_id, std::string mutation, ClockMicros version_micros,
                        bool is_batch_part = false);

// Sends keys to single origins and seals random streams. Checks that the keys of a stream up to a sealed version are
// finally those that a replica held once it had applied the seal's position.
class SealWorkload {
 public:
  // With `isolates_origins`, an origin is often cut off from one or both peers before its stream is sealed.
  SealWorkload(Cluster& cluster, bool isolates_origins);

  void set_running(bool is_running) { is_running_ = is_running; }

  // Call once the replicas have converged.
  void check_final_state();

 private:
  using Versions = std::set<ClockMicros>;
  struct Seal {
    ShardId shard_id{};
    RegionIndex stream = 0;
    ClockMicros version_micros = 0;
    replication::Sequence position = 0;
    Versions versions;
  };

  void send_next_key();
  void start_next_seal();
  void isolate_origin(NodeId origin_id);
  void request_seal(Node& node, Seal seal);
  void record_seal(Node& node, const Seal& seal);
  // Reports the versions of the stream's keys up to seal.version_micros.
  static void read_versions(Node& node, const Seal& seal, Callback<absl::StatusOr<Versions>> on_done);

  Cluster& cluster_;
  Simulator& simulator_;
  const bool isolates_origins_;
  const Duration max_seal_gap_;
  bool is_running_ = false;
  std::vector<Seal> seals_;
};

}  // namespace tidemark::simulation
