// Presents a change feed as a store, so that one SELECT path serves both.
#pragma once

#include "base/coroutine.h"
#include "cql/query/plan.h"
#include "cql/query/query_context.h"
#include "model/read_request.h"

namespace tidemark::cql {

// Reads the next changes that `request` selects in the stream of `shard_id`. `log_table` is a log table, and outlives
// the call. The outcome is kFenced if the table or the role has changed. Fails unless the selected window is complete.
// Without a lower bound that begins at the feed's ttl, and without an upper bound it ends at the closed timestamp.
Coroutine<absl::StatusOr<replication::ReadResult>> read_feed_changes(QueryContext& context,
                                                                     const PlannedTable& log_table, ShardId shard_id,
                                                                     ReadRequest request, Consistency consistency);

// Converts the rows of such a result to those of the log table, as a read of `ranges` after `resume_position` would
// return them. Uses no state of the event loop.
absl::StatusOr<std::string> decode_feed_changes(const PlannedTable& log_table, std::span<const ClusteringRange> ranges,
                                                std::string_view resume_position, std::string_view changes);

}  // namespace tidemark::cql
