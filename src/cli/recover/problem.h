#pragma once

#include <array>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "cli/recover/cluster_survey.h"
#include "server/admin/replica_recovery.pb.h"

namespace tidemark::cli {

// The operator's choices.
struct RecoveryOptions {
  std::vector<server::ExportedCopies> exports;  // Their copies are deleted instead of being merged or kept frozen.
  std::set<uint64_t> lost_table_ids;  // Those copies may hold values of these tables that their exports cannot restore.
  bool accepts_empty_shards = false;
  bool removes_absent_nodes = false;
  bool drops_orphaned_stores = false;
};

// Something that the cluster cannot resolve without the operator, and the remedy.
struct Problem {
  std::string kind;
  // What is wrong, what the remedy does and what it may lose. The operator confirms this text, so it has no value
  // that changes while the situation stays the same.
  std::string summary;
  std::vector<std::vector<std::string>> table;  // Printed below the summary. Empty, or a header and rows.
  nlohmann::ordered_json details;               // For --json.
  std::function<absl::Status()> apply_remedy;   // Null if there is none; then no remedy is applied at all.
  // Returns Unavailable, with the progress, until the remedy has taken effect. The next remedy waits for that.
  std::function<absl::Status()> check_progress = [] { return absl::OkStatus(); };
  // The part of `table` that the operator also confirms: what happens to each copy.
  std::string copy_actions;

  [[nodiscard]] bool has_same_consequences(const Problem& other) const {
    return summary == other.summary && copy_actions == other.copy_actions;
  }
};

// Changes nothing. Returns Unavailable if it is too early to tell. The problems may refer to the survey.
using ProblemFinder = absl::StatusOr<std::vector<Problem>>(const ClusterSurvey&, const RecoveryOptions&);

// Each is defined in a file of this directory.
ProblemFinder find_inconsistent_directories;
ProblemFinder find_blocked_shards;
ProblemFinder find_orphaned_stores;
ProblemFinder find_time_jump;
ProblemFinder find_lost_ceilings;
ProblemFinder find_lost_time_servers;  // Its remedy needs a quorum of the cluster record's shard.

// The kind of the only problem without a remedy that lets the other remedies run: no shard waits for it.
inline constexpr std::string_view kFrozenCopiesKind = "frozen_copies";

// Lets the time servers start at up to `wall_micros`.
absl::Status confirm_time(const ClusterSurvey& survey, ClockMicros wall_micros);

// Edits `survey` so that the finders see the cluster without its absent members. Returns the problem whose remedy,
// which must precede all others, makes that true.
std::vector<Problem> plan_eviction(ClusterSurvey& survey);

// In the order in which the remedies are applied.
inline constexpr std::array kProblemFinders{&find_time_jump,         &find_inconsistent_directories,
                                            &find_lost_ceilings,     &find_blocked_shards,
                                            &find_lost_time_servers, &find_orphaned_stores};

}  // namespace tidemark::cli
