#include "cql/query/backfill_leases.h"

#include "catalog/catalog.h"
#include "cql/query/query_context.h"
#include "model/explicit_timestamp.h"

namespace tidemark::cql {

Coroutine<absl::StatusOr<bool>> BackfillLeases::confirm_mode(QueryContext& context, const TableSchema& table,
                                                             ClockMicros version_micros) {
  if (const auto lease = end_micros_.find(table.store_name);
      lease != end_micros_.end() && version_micros <= lease->second)
    co_return true;
  const ClockMicros start_micros = context.database.read_clock().value_or(0);
  const ClockMicros end_micros = start_micros + kBackfillLease.count();
  if (version_micros > end_micros) co_return absl::UnavailableError("the node's clock is not synchronized");
  absl::StatusOr<catalog::TablePointer> loaded =
      co_await await_callback<absl::StatusOr<catalog::TablePointer>>([&](auto on_done) {
        context.catalog.load_table(table.keyspace, table.name, catalog::Freshness::kStrong, std::move(on_done));
      });
  if (absl::IsNotFound(loaded.status())) co_return false;
  if (!loaded.ok()) co_return loaded.status();
  const auto& current = *static_cast<const TableSchema*>((*loaded)->compiled_schema.get());
  if (current.store_name != table.store_name || !current.is_in_backfill_mode) co_return false;
  if (!end_micros_.contains(table.store_name))
    absl::erase_if(end_micros_, [start_micros](const auto& lease) { return lease.second < start_micros; });
  end_micros_[table.store_name] = end_micros;
  co_return true;
}

}  // namespace tidemark::cql
