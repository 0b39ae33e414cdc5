#include "catalog/counter_tables.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/store_name.h"

namespace tidemark::catalog {
namespace {

bool is_counter(const Attribute& attribute) { return attribute.cql_type() == "counter"; }

}  // namespace

bool is_counter_table(const TableDescriptor& table) { return std::ranges::any_of(table.attributes(), is_counter); }

bool has_wrong_counter_store(const TableDescriptor& table) {
  return table.store_format() != kCounterStoreFormat && is_counter_table(table);
}

absl::Status check_counter_table(const TableDescriptor& table, bool was_counter_table) {
  for (const Attribute& attribute : table.attributes()) {
    const bool is_key = attribute.kind() != ATTRIBUTE_KIND_REGULAR && attribute.kind() != ATTRIBUTE_KIND_STATIC;
    if (is_key || is_counter(attribute) == was_counter_table) continue;
    return absl::InvalidArgumentError(
        fmt::format("Cannot mix counter and non counter columns in the same table: column {} is {} counter",
                    attribute.name(), was_counter_table ? "no" : "a"));
  }
  if (was_counter_table && table.options().default_ttl_seconds() != 0)
    return absl::InvalidArgumentError("Cannot set default_time_to_live on a table with counters");
  if (was_counter_table && table.options().keeps_tombstones())
    return absl::InvalidArgumentError("Cannot disable tombstone_gc on a table with counters");
  return absl::OkStatus();
}

}  // namespace tidemark::catalog
