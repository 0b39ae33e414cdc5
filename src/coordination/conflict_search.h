#pragma once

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
  std::set<ShardId> overwritten_shard_ids;  // See ConflictDetector::has_higher_version.
  std::vector<bool> superseded_parts;       // By index; see ConflictDetector::is_superseded.
};

// Applies a ConflictDetector with `max_micros`, `is_sent_later` and `has_same_connection`, which may be null, to every
// acknowledged write of the partitions of `parts`. The search ends early, with a meaningless report, once `parts` has
// expired. `on_done` runs exactly once, possibly inside the call.
void search_conflicts(replication::ShardClient& shard_client,
                      const std::shared_ptr<const std::vector<batch::Part>>& parts, ClockMicros max_micros,
                      ConflictDetector::SendOrder is_sent_later, ConflictDetector::SendOrder has_same_connection,
                      Callback<ConflictReport> on_done);

// As serial::LaterWriteFinder.
void find_later_writes(replication::ShardClient& shard_client, ShardId shard_id, std::string mutation,
                       Callback<absl::StatusOr<LaterWrites>> on_done);

// As serial::LaterVersionFinder.
void find_later_version(replication::ShardClient& shard_client, ShardId shard_id, serial::TestedCells cells,
                        Callback<absl::StatusOr<ClockMicros>> on_done);

// As the functions of Database.
void rule_out_overwrites(replication::ShardClient& shard_client, batch::Part part, replication::ReadLevel level,
                         ClockMicros min_backdated_micros, Callback<bool> on_done);
void rule_out_store_writes(replication::ShardClient& shard_client, const StoreName& store_name,
                           ClockMicros start_micros, Callback<bool> on_done);

}  // namespace tidemark::coordination
