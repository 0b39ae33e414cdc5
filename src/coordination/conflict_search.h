#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "batch/intent.h"
#include "model/write_conflict.h"
#include "replication/shard_client.h"
#include "serial/environment.h"

namespace tidemark::coordination {

struct ConflictReport {
  // Not kSuccess if the replicas could not be read.
  replication::Outcome outcome = replication::Outcome::kSuccess;
  bool has_conflict = false;
  bool overwrites_tied_write = false;       // See ConflictDetector.
  std::set<ShardId> overwritten_shard_ids;  // See ConflictDetector::has_higher_version.
  std::vector<bool> superseded_parts;       // By index; see ConflictDetector::is_superseded.
};

using DetectorFactory = std::function<std::shared_ptr<ConflictDetector>(std::string_view mutation)>;

// Applies the detector of each of `parts` to every acknowledged write of its partition. The search ends early, with a
// meaningless report, once `parts` has expired. `on_done` runs exactly once, possibly inside the call.
void search_conflicts(replication::ShardClient& shard_client,
                      const std::shared_ptr<const std::vector<batch::Part>>& parts, DetectorFactory create_detector,
                      Callback<ConflictReport> on_done);

// As serial::LaterWriteFinder.
void find_later_writes(replication::ShardClient& shard_client, ShardId shard_id, std::string mutation,
                       Callback<absl::StatusOr<LaterWrites>> on_done);

// As serial::LaterVersionFinder.
void find_later_version(replication::ShardClient& shard_client, ShardId shard_id, serial::TestedCells cells,
                        Callback<absl::StatusOr<ClockMicros>> on_done);

// As the functions of Database. `detector` is that of `part`.
void rule_out_overwrites(replication::ShardClient& shard_client, const batch::Part& part, replication::ReadLevel level,
                         const std::shared_ptr<ConflictDetector>& detector, ClockMicros min_backdated_micros,
                         Callback<bool> on_done);
void rule_out_store_writes(replication::ShardClient& shard_client, const StoreName& store_name,
                           ClockMicros start_micros, Callback<bool> on_done);

}  // namespace tidemark::coordination
