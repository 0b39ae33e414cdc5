#pragma once

#include <functional>

#include "cluster/version_clock.h"
#include "cql/query/database.h"

namespace tidemark::server {

// The references must outlive the NodeDatabase, and belong to its event loop.
struct DatabaseEnvironment {
  Scheduler& scheduler;
  replication::ShardClient& shard_client;  // For all shards.
  cluster::VersionClock& clock;
  cluster::VersionAssigner version_assigner;
  // Whether the loop has just been stalled. A request that it still holds may have been abandoned by its client, and
  // must not receive a fresh version.
  std::function<bool()> is_stalled = [] { return false; };
};

// Gives one event loop's statements their versions and orders their acknowledgements (P6). Performs no I/O except
// through the environment, so it also runs in the simulation.
class NodeDatabase final : public cql::Database {
 public:
  explicit NodeDatabase(DatabaseEnvironment environment) : environment_(std::move(environment)) {}

  std::optional<Version> assign_version() override;
  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::Outcome> on_done) override;
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;
  std::optional<ClockMicros> read_clock() override { return environment_.clock.read_clock(); }

 private:
  void acknowledge_write(const cluster::AssignedVersion& assigned, ClockMicros replica_clock_micros,
                         Callback<replication::Outcome> on_done);

  DatabaseEnvironment environment_;
  cluster::AssignedVersion last_assigned_;
};

}  // namespace tidemark::server
