// The stored form of change feeds (docs/formats/archive.md). Each table has one partition of kHistoryStore in every
// shard, whose rows are copies of its mutations in the order of their versions. Since format 5.
//
// Invariant: up to a replica's closed timestamp, the unexpired entries are complete, and equal on all replicas.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace tidemark {

// A write has a version of at most this long before the time at which it was planned.
inline constexpr ClockMicros kMaxPlanningDelayMicros = 8'000'000;

// Has one row if `tidemark recover` may have removed or added entries below the shard's closed timestamp.
inline constexpr std::string_view kFeedLossPartitionKey = "loss";

std::string make_feed_partition_key(uint64_t table_id);

// Returns the mutation that stores the entry of `change`, or nullopt if that has no tag. `change` has one version.
// Clustering keys start with make_history_bound of its clock reading.
std::optional<std::string> make_feed_mutation(std::string_view change);

// Returns the mutation that marks the feeds with a start up to `start_micros` as incomplete. That is the clock reading
// of its one cell.
std::string make_feed_loss_mutation(ClockMicros start_micros);

}  // namespace tidemark
