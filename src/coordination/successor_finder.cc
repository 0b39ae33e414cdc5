#include "coordination/successor_finder.h"

#include <utility>

#include "catalog/descriptor_listing.h"

namespace tidemark::coordination {
namespace {

constexpr size_t kMaxTableNameCount = 4096;

}  // namespace

void SuccessorFinder::find_successor(const StoreName& store_name, const Version& version,
                                     batch::SuccessorCallback on_done) {
  Request request{store_name, version, std::move(on_done)};
  if (const auto name = table_names_.find(store_name.table_id); name != table_names_.end())
    return load_successor(TableName(name->second), std::move(request));
  waiting_requests_.emplace(store_name.table_id, std::move(request));
  start_scan();
}

void SuccessorFinder::start_scan() {
  if (waiting_requests_.empty() || std::exchange(is_scanning_, true)) return;
  scanned_requests_ = std::exchange(waiting_requests_, {});
  const auto visit_table = [this](const catalog::TableDescriptor& table) {
    while (auto node = scanned_requests_.extract(table.table_id())) {
      const TableName name{table.keyspace_name(), table.name()};
      if (table_names_.size() == kMaxTableNameCount) table_names_.clear();
      table_names_[table.table_id()] = name;
      load_successor(name, std::move(node.mapped()));
    }
  };
  catalog::visit_all_tables(registers_, visit_table, [this](const absl::Status& status) {
    for (auto& [table_id, request] : std::exchange(scanned_requests_, {})) {
      status.ok() ? request.on_done(std::optional<StoreName>()) : request.on_done(status);
    }
    is_scanning_ = false;
    start_scan();
  });
}

// The strong load awaits the outcome of a write block, and completes an unfinished truncation.
void SuccessorFinder::load_successor(const TableName& name, Request request) {
  tables_.load_table(name.first, name.second, catalog::Freshness::kStrong,
                     [this, request = std::move(request)](const absl::StatusOr<catalog::TablePointer>& loaded) mutable {
                       if (absl::IsNotFound(loaded.status())) return request.on_done(std::optional<StoreName>());
                       if (!loaded.ok()) return request.on_done(loaded.status());
                       const auto [store_name, start_micros] = read_generation_(**loaded);
                       const bool follows_truncation = store_name.table_id == request.store_name.table_id &&
                                                       store_name.generation > request.store_name.generation &&
                                                       start_micros != 0 && request.version.clock_micros > start_micros;
                       request.on_done(follows_truncation ? std::optional(store_name) : std::nullopt);
                     });
}

}  // namespace tidemark::coordination
