#include "catalog/backfill_mode.h"

#include "model/explicit_timestamp.h"

namespace tidemark::catalog {

absl::StatusOr<bool> edit_table_options(TableDescriptor& table, const Editor<TableOptions>& editor) {
  TableOptions& options = *table.mutable_options();
  const bool kept_tombstones = options.keeps_tombstones();
  options.clear_keeps_tombstones();
  TIDEMARK_RETURN_IF_ERROR(editor(options));
  if (!options.has_keeps_tombstones()) {
    if (kept_tombstones) options.set_keeps_tombstones(true);
    return false;
  }
  if (options.keeps_tombstones() && !kept_tombstones) {
    return absl::InvalidArgumentError(
        "Only CREATE TABLE can set tombstone_gc = {'mode': 'disabled'}, because this table may have purged tombstones");
  }
  return !options.keeps_tombstones() && table.store_format() == kBackfillStoreFormat;
}

void release_backfill_store(Context& context, const TableDescriptor& table, StatusCallback on_done) {
  // The descriptor may be that of a later table with this name.
  if (!is_visible(table) || table.options().keeps_tombstones() || table.store_format() != kBackfillStoreFormat)
    return on_done(absl::OkStatus());
  const std::optional<ClockMicros> now_micros = context.environment.read_clock();
  if (!now_micros) return on_done(absl::UnavailableError("the node's clock is not synchronized"));
  context.fence_queue.write_fence(table.keyspace_id(), make_release_mutation(get_store_name(table), *now_micros),
                                  std::move(on_done));
}

}  // namespace tidemark::catalog
