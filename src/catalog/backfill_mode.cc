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

void release_backfill_store(Context& context, const TableDescriptor& table, ChangeCallback on_done) {
  auto report_result = [on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (status.ok()) return on_done(true);
    on_done(absl::DeadlineExceededError(
        "tombstone_gc has been changed, but not all shards purge the table until the statement is repeated: " +
        std::string(status.message())));
  };
  const std::optional<ClockMicros> now_micros = context.environment.read_clock();
  if (!now_micros) return report_result(absl::UnavailableError("the node's clock is not synchronized"));
  context.fence_queue.write_fence(table.keyspace_id(), make_release_mutation(get_store_name(table), *now_micros),
                                  std::move(report_result));
}

}  // namespace tidemark::catalog
