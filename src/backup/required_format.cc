#include "backup/required_format.h"

#include <fmt/format.h>

namespace tidemark::backup {

std::string find_format_5_feature(const Schema& schema) {
  for (const catalog::KeyspaceDescriptor& keyspace : schema.keyspaces()) {
    if (keyspace.options().history_retention_seconds() != 0)
      return fmt::format("keyspace {} has history_retention_seconds", keyspace.name());
  }
  for (const catalog::TableDescriptor& table : schema.tables()) {
    // That includes every table with counters or a backfill mode.
    if (table.has_cassandra_conversions()) return fmt::format("table {} was created in format 5", table.name());
    if (!table.indexes().empty()) return fmt::format("table {} has an index", table.name());
  }
  return "";
}

}  // namespace tidemark::backup
