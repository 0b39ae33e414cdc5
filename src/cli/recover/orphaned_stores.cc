// The rows of tables whose descriptors a recovery has lost. No statement can read or drop them.

#include <fmt/format.h>

#include "backup/store.h"
#include "catalog/descriptor_records.h"
#include "cli/recover/copy_requests.h"
#include "cli/recover/problem.h"
#include "server/admin/json.h"

namespace tidemark::cli {
namespace {

using Catalogs = std::map<uint32_t, server::CopyCatalogs>;
using OrphanedStores = std::map<StoreName, std::set<uint32_t>>;  // With the ids of the shards that hold their rows.

// Includes the tables that are being dropped, and those that a frozen copy describes.
std::set<uint64_t> list_described_tables(const Catalogs& catalogs) {
  std::set<uint64_t> table_ids;
  for (const auto& [node_id, copies] : catalogs) {
    for (const server::CopyCatalog& copy : copies.catalogs()) {
      for (const server::CopyCatalog::Register& row : copy.registers()) {
        if (!has_kind(row.name(), catalog::DescriptorKind::kTable)) continue;
        const auto table = catalog::parse_descriptor<catalog::TableDescriptor>(row.record());
        if (table.ok() && table->state() != catalog::OBJECT_STATE_ABSENT) table_ids.insert(table->table_id());
      }
    }
  }
  return table_ids;
}

// The descriptors are read after the stores, so that a table that is created meanwhile has one.
absl::StatusOr<OrphanedStores> list_orphaned_stores(const ClusterSurvey& survey) {
  TIDEMARK_ASSIGN_OR_RETURN(const Catalogs catalogs, fetch_catalogs(survey));
  TIDEMARK_ASSIGN_OR_RETURN(const Catalogs later_catalogs, fetch_catalogs(survey));
  const std::set<uint64_t> table_ids = list_described_tables(later_catalogs);
  OrphanedStores stores;
  for (const auto& [node_id, copies] : catalogs) {
    for (const server::CopyCatalog& copy : copies.catalogs()) {
      std::set<StoreName> fenced_stores;
      for (const backup::Store& store : copy.fenced_stores()) fenced_stores.insert(get_store_name(store));
      for (const backup::Store& store : copy.stores()) {
        if (!table_ids.contains(store.table_id()) && !fenced_stores.contains(get_store_name(store)))
          stores[get_store_name(store)].insert(copy.shard_id());
      }
    }
  }
  return stores;
}

// One request per store bounds its size, and the fences that the replicas apply at once.
absl::Status fence_stores(const ClusterSurvey& survey, const OrphanedStores& stores) {
  for (const auto& [store_name, shard_ids] : stores) {
    server::StoreFences request;
    for (const uint32_t shard_id : shard_ids) {
      server::StoreFences::Fence& fence = *request.add_fences();
      fence.set_shard_id(shard_id);
      *fence.mutable_store() = backup::make_store(store_name);
    }
    TIDEMARK_RETURN_IF_ERROR(
        survey.post_to_members({survey.list_running_nodes().front()}, "/v1/fence-stores", server::encode_json(request))
            .status());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<Problem>> find_orphaned_stores(const ClusterSurvey& survey, const RecoveryOptions& options) {
  if (!options.drops_orphaned_stores) return std::vector<Problem>();
  // Otherwise a copy that is absent, frozen or incomplete may hold the descriptors.
  TIDEMARK_ASSIGN_OR_RETURN(const server::ClusterStatus status, survey.client.fetch_status());
  if (status.healthy_shard_count() != kShardCount || !survey.list_old_release_nodes().empty() ||
      std::ssize(survey.list_running_nodes()) != survey.record.members_size()) {
    return absl::FailedPreconditionError(
        "--drop-orphaned-stores needs every member running on this release, and every shard healthy");
  }
  TIDEMARK_ASSIGN_OR_RETURN(const auto stores, list_orphaned_stores(survey));
  if (stores.empty()) return std::vector<Problem>();
  std::set<std::string> store_names;
  for (const auto& [store_name, shard_ids] : stores) store_names.insert(format_store_name(store_name));
  return std::vector<Problem>{
      {.kind = "orphaned_stores",
       .summary = fmt::format("The stores {} have no table, and LOSE ALL THEIR ROWS. To keep those, first export their "
                              "nodes with --schemas-from an export or backup that has the tables.",
                              fmt::join(store_names, ", ")),
       .details = {{"stores", store_names}},
       .apply_remedy = [&survey, stores] { return fence_stores(survey, stores); }}};
}

}  // namespace tidemark::cli
