#pragma once

#include <map>
#include <set>
#include <string>

namespace tidemark::simulation::application {

// What a run adds to plain writes and reads in format 5. Each seed draws a subset of the permitted features.
enum class Feature : uint8_t {
  kConditions,  // With SERIAL reads.
  kLists,
  kListEdits,  // By index or value.
  kBatches,
  kTtls,
  kStaticColumns,
  kPaging,  // With aggregates, IN and scans.
  kUse,
  kTruncate,
  kDrop,
  kAlter,
  kIndexes,
  kHistory,
  kRoles,
  kPipelining,
  kPrepared,
  kRetries,     // With speculative attempts.
  kEqualCalls,  // A call has the statement and the timestamp of an earlier one, as after a step of its clock.
  kClockErrors,
  kNoTimestamps,
  kEqualTimestamps,  // Only on request. The pipelined writes of a client have one timestamp, and its reads another.
  kMixedTimestamps,  // Only on request. A client omits the timestamps of some calls.
  kMergedSegments,   // Only on request. The arrival of a request with another behind it is an interval.
  kEqualDeletions,   // Only on request. Half of the scalar writes delete, and the conditions hold.
  kCounters,         // In the second keyspace.
  kExplicitTimestamps,
  kFaults,
  kDiskLoss,       // With moves of replicas. Needs kFaults.
  kFormat5,        // With a finalization in most runs.
  kTenantRemoval,  // DROP KEYSPACE and DROP ROLE. Never drawn.
  // Only on request. Conditional list writes are delayed on their connections, and their values removed meanwhile.
  kDelayedConditions,
};
using Features = std::set<Feature>;

inline const std::map<std::string, Feature> kFeaturesByName{{"conditions", Feature::kConditions},
                                                            {"lists", Feature::kLists},
                                                            {"list_edits", Feature::kListEdits},
                                                            {"batches", Feature::kBatches},
                                                            {"ttls", Feature::kTtls},
                                                            {"static_columns", Feature::kStaticColumns},
                                                            {"paging", Feature::kPaging},
                                                            {"use", Feature::kUse},
                                                            {"truncate", Feature::kTruncate},
                                                            {"drop", Feature::kDrop},
                                                            {"alter", Feature::kAlter},
                                                            {"indexes", Feature::kIndexes},
                                                            {"history", Feature::kHistory},
                                                            {"roles", Feature::kRoles},
                                                            {"pipelining", Feature::kPipelining},
                                                            {"prepared", Feature::kPrepared},
                                                            {"retries", Feature::kRetries},
                                                            {"equal_calls", Feature::kEqualCalls},
                                                            {"clock_errors", Feature::kClockErrors},
                                                            {"no_timestamps", Feature::kNoTimestamps},
                                                            {"equal_timestamps", Feature::kEqualTimestamps},
                                                            {"mixed_timestamps", Feature::kMixedTimestamps},
                                                            {"merged_segments", Feature::kMergedSegments},
                                                            {"equal_deletions", Feature::kEqualDeletions},
                                                            {"counters", Feature::kCounters},
                                                            {"explicit_timestamps", Feature::kExplicitTimestamps},
                                                            {"faults", Feature::kFaults},
                                                            {"disk_loss", Feature::kDiskLoss},
                                                            {"format5", Feature::kFormat5},
                                                            {"tenant_removal", Feature::kTenantRemoval},
                                                            {"delayed_conditions", Feature::kDelayedConditions}};

}  // namespace tidemark::simulation::application
