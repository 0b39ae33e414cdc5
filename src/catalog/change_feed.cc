#include "catalog/change_feed.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "catalog/counter_tables.h"
#include "model/feed_entry.h"

namespace tidemark::catalog {
namespace {

constexpr size_t kMaxColumnNameBytes = 1024;

// The log table derives the names cdc$deleted_X and cdc$deleted_elements_X from a column X.
absl::Status check_column_names(const TableDescriptor& table) {
  absl::flat_hash_set<std::string> prefixed_names;
  for (const Attribute& attribute : table.attributes()) prefixed_names.insert("elements_" + attribute.name());
  for (const Attribute& attribute : table.attributes()) {
    const std::string& name = attribute.name();
    if (name.size() <= kMaxColumnNameBytes && !name.starts_with("cdc$") && !prefixed_names.contains(name)) continue;
    return absl::InvalidArgumentError(
        fmt::format("A table with cdc cannot have the column {:.100}: a name must not start with cdc$, be elements_ "
                    "followed by another column's name, or exceed {} bytes",
                    name, kMaxColumnNameBytes));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status update_change_feed(const Environment& environment, uint32_t previous_ttl_seconds, TableDescriptor& table) {
  const uint32_t ttl_seconds = table.options().change_feed().ttl_seconds();
  if (ttl_seconds == 0) return absl::OkStatus();
  if (!environment.format_gate.is_active(format::kFormat5))
    return absl::FailedPreconditionError("cdc needs format 5; run 'tidemark upgrade finalize' first");
  if (is_counter_table(table)) return absl::InvalidArgumentError("cdc is not supported on a table with counters");
  if (table.options().keeps_tombstones())
    return absl::InvalidArgumentError("cdc is not supported with tombstone_gc = {'mode': 'disabled'}");
  TIDEMARK_RETURN_IF_ERROR(check_column_names(table));
  if (previous_ttl_seconds != 0) {
    if (ttl_seconds <= previous_ttl_seconds) return absl::OkStatus();
    return absl::InvalidArgumentError(
        fmt::format("The ttl of cdc cannot be raised from {} to {}, because the stored changes expire earlier; disable "
                    "cdc and enable it again",
                    previous_ttl_seconds, ttl_seconds));
  }
  const std::optional<ClockMicros> now_micros = environment.read_clock();
  if (!now_micros) return absl::UnavailableError("cdc cannot be enabled while the node's clock is not synchronized");
  ChangeFeed& feed = *table.mutable_options()->mutable_change_feed();
  feed.set_has_gap(feed.start_micros() != 0);
  feed.set_start_micros(std::max(*now_micros, kMaxPlanningDelayMicros + 1) - kMaxPlanningDelayMicros);
  return absl::OkStatus();
}

}  // namespace tidemark::catalog
