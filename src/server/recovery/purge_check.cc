#include "server/recovery/purge_check.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "model/import_state.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::server {
namespace {

using replication::proto::PurgeCheck;

class PurgeChecker {
 public:
  PurgeChecker(const CatalogPlan& catalog_plan, PurgeCheckCaller call_node)
      : catalog_plan_(catalog_plan), call_node_(call_node) {}

  // Returns the number of cells of check.copy() that are proven deleted.
  absl::StatusOr<size_t> compare_copies(uint32_t shard_id, const PurgeCheck& check, bool deletes_cells) {
    PurgeCheckStep step;
    step.set_shard_id(shard_id);
    step.set_purge_horizon(check.purge_horizon());
    step.set_cursor(check.fenced_start_key());
    step.set_end_cursor(check.fenced_end_key());
    const auto run_step = [&](PurgeCheckStep::Action action, const replication::proto::Holder& copy) -> absl::Status {
      step.set_action(action);
      *step.mutable_copy() = copy;
      TIDEMARK_ASSIGN_OR_RETURN(step, call_node_(step));
      return absl::OkStatus();
    };
    size_t total_count = 0;
    do {
      step.clear_chunk();
      TIDEMARK_RETURN_IF_ERROR(run_step(PurgeCheckStep::EXPORT, check.copy()));
      if (check.fenced_end_key().empty())
        TIDEMARK_RETURN_IF_ERROR(run_step(PurgeCheckStep::SELECT_ABSENT, check.purged_copy()));
      TIDEMARK_ASSIGN_OR_RETURN(const size_t deleted_count, remove_unproven_cells(check, step));
      total_count += deleted_count;
      if (deletes_cells && deleted_count > 0) TIDEMARK_RETURN_IF_ERROR(run_step(PurgeCheckStep::IMPORT, check.copy()));
    } while (!step.cursor().empty());
    return total_count;
  }

  [[nodiscard]] absl::Status check_all_proven() const {
    if (unproven_node_ids_.empty()) return absl::OkStatus();
    std::string lines;
    for (const auto& [table_name, node_ids] : unproven_node_ids_)
      lines += fmt::format("\n- {} has cells that nodes {} lack.", table_name, fmt::join(node_ids, ", "));
    return absl::FailedPreconditionError(fmt::format(
        "the copies were not merged, and all of them are kept:{}\nThose nodes have purged tombstones or truncated the "
        "table, so each "
        "cell is either deleted or a write that they missed. Add --accept-undeleted-rows to keep these cells.",
        lines));
  }

 private:
  // Returns the number of cells that remain in step.chunk().
  absl::StatusOr<size_t> remove_unproven_cells(const PurgeCheck& check, PurgeCheckStep& step) {
    size_t remaining_count = 0;
    const auto edit_cells = [&](const storage::ChunkRecord& record, std::vector<Cell>& cells) {
      const uint64_t table_id = record.parsed_key.store_name.table_id;
      // Imports and rewrites add cells below the closed timestamp.
      const size_t unproven_count = std::erase_if(cells, [&](const Cell& cell) {
        return cell.version.clock_micros > check.received_through_micros() || is_import_version(cell.version) ||
               (check.fenced_end_key().empty() && catalog_plan_.rewritten_table_ids.contains(table_id));
      });
      const auto name = catalog_plan_.table_names.find(table_id);
      if (unproven_count > 0 && name != catalog_plan_.table_names.end())
        unproven_node_ids_[name->second].insert(check.purged_copy().node_id());
      remaining_count += cells.size();
      return absl::OkStatus();
    };
    TIDEMARK_ASSIGN_OR_RETURN(*step.mutable_chunk(), storage::edit_chunk_cells(static_cast<ShardId>(step.shard_id()),
                                                                               step.chunk(), edit_cells));
    return remaining_count;
  }

  const CatalogPlan& catalog_plan_;
  PurgeCheckCaller call_node_;
  std::map<std::string, std::set<uint32_t>> unproven_node_ids_;  // By table name.
};

}  // namespace

absl::Status run_purge_checks(const std::vector<replication::proto::RecoveryPlan>& plans,
                              const CatalogPlan& catalog_plan, bool accepts_undeleted_rows,
                              PurgeCheckCaller call_node) {
  PurgeChecker checker(catalog_plan, call_node);
  std::vector<std::pair<uint32_t, const PurgeCheck*>> deleting_checks;
  for (const auto& plan : plans) {
    for (const PurgeCheck& check : plan.purge_checks()) {
      if (accepts_undeleted_rows && check.received_through_micros() == 0) continue;
      TIDEMARK_ASSIGN_OR_RETURN(const size_t deleted_count,
                                checker.compare_copies(plan.shard_id(), check, /*deletes_cells=*/false));
      if (deleted_count > 0) deleting_checks.emplace_back(plan.shard_id(), &check);
    }
  }
  if (!accepts_undeleted_rows) TIDEMARK_RETURN_IF_ERROR(checker.check_all_proven());
  for (const auto& [shard_id, check] : deleting_checks)
    TIDEMARK_RETURN_IF_ERROR(checker.compare_copies(shard_id, *check, /*deletes_cells=*/true).status());
  // The first flush of a node does the work of the others.
  for (const auto& [shard_id, check] : deleting_checks) {
    PurgeCheckStep step;
    step.set_action(PurgeCheckStep::FLUSH);
    step.set_shard_id(shard_id);
    *step.mutable_copy() = check->copy();
    TIDEMARK_RETURN_IF_ERROR(call_node(step).status());
  }
  return absl::OkStatus();
}

}  // namespace tidemark::server
