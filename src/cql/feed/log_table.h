// The table through which clients read a change feed (docs/change-feed.md). Its layout is ScyllaDB's.
#pragma once

#include <atomic>

#include "cql/query/table_schema.h"

namespace tidemark::cql {

inline constexpr std::string_view kLogTableSuffix = "_scylla_cdc_log";

// A window may begin this long before the feed's ttl, because consumers start at that limit.
inline constexpr uint32_t kFeedGraceSeconds = 600;

// The attribute ids of the log table's fixed columns.
enum LogAttribute : uint8_t {
  kStreamIdAttribute = 1,
  kTimeAttribute,
  kSequenceAttribute,
  kOperationAttribute,
  kTtlAttribute,
  kEndOfBatchAttribute,
  kGenerationAttribute,
};

// The enabled feed of one revision of a table.
struct ChangeFeed {
  // The columns of log_schema for one column of the table. Those that do not apply to it are null.
  struct LogColumns {
    const Column* value = nullptr;
    const Column* is_deleted = nullptr;
    const Column* deleted_elements = nullptr;
  };

  // As in catalog::ChangeFeed.
  uint32_t ttl_seconds = 0;
  ClockMicros start_micros = 0;
  bool has_gap = false;

  TableSchema log_schema;
  std::vector<LogColumns> log_columns;  // By the column's index in the table.

  // The start of the latest strong read of the catalog that found this revision.
  mutable std::atomic<ClockMicros> confirmed_micros = 0;

  // How long replicas keep an entry. The last minute allows for slow reads.
  [[nodiscard]] uint32_t get_retention_seconds() const { return ttl_seconds + kFeedGraceSeconds + 60; }
};

bool has_change_feed(const catalog::TableDescriptor& table);

// Returns the name of the table whose log would have `name`, or an empty view.
std::string_view get_logged_table_name(std::string_view name);

// Both require has_change_feed(table). `columns` are those of its schema.
catalog::TableDescriptor make_log_descriptor(const catalog::TableDescriptor& table);
absl::StatusOr<std::shared_ptr<const ChangeFeed>> compile_change_feed(const catalog::KeyspaceDescriptor& keyspace,
                                                                      const catalog::TableDescriptor& table,
                                                                      const std::vector<Column>& columns);

// Returns the `cdc$stream_id` of the changes in a shard. Its token lies in that shard.
const std::string& get_stream_id(ShardId shard_id);

}  // namespace tidemark::cql
