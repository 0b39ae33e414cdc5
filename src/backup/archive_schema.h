// The tables of an archived keyspace over time.
#pragma once

#include <absl/status/statusor.h>

#include <set>
#include <span>

#include "backup/archive.pb.h"
#include "backup/backup.pb.h"
#include "base/ids.h"

namespace tidemark::backup {

// Keeps the first `attribute_count` attributes of `table`, and their indexes.
void truncate_attributes(int attribute_count, catalog::TableDescriptor& table);

// Adds or replaces `generation`, unless `series` has a later state of its removal.
void add_generation(TableGeneration generation, Series& series);

// Records the descriptors of one generation, unless `series` has later ones. `keyspace` defines the types of `table`.
void record_generation(const catalog::KeyspaceDescriptor& keyspace, const catalog::TableDescriptor& table,
                       Series& series);

// Removes and returns the generations that ended by `time_micros`, and that a later one has replaced or a drop has
// ended.
std::vector<TableGeneration> remove_ended_generations(ClockMicros time_micros, Series& series);

// Returns the keyspace with those of its tables that existed at `time_micros`, all or those of `table_names`. A table
// is in the state LIVE unless a truncation has just emptied it. Its columns and options are its generation's last,
// without those that contradict another table's.
absl::StatusOr<Schema> get_schema_at(const Series& series, ClockMicros time_micros,
                                     const std::set<std::string>& table_names);

}  // namespace tidemark::backup
