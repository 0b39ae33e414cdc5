#include "server/recovery/catalog_plan.h"

#include <absl/algorithm/container.h>

#include "backup/store.h"
#include "catalog/history_merge.h"
#include "catalog/paxos/register_rows.h"
#include "catalog/recovery_ids.h"
#include "catalog/role_merge.h"
#include "model/mutation.h"

namespace tidemark::server {
namespace {

using catalog::DescriptorKind;
using catalog::History;
using catalog::MovabilityCheck;
using catalog::RegisterKey;
using catalog::RegisterRecord;
using catalog::TableDescriptor;
using replication::proto::RecoveryPlan;

void add_registers(History& history, const CopyCatalog& copy) {
  for (const CopyCatalog::Register& row : copy.registers()) {
    RegisterRecord& record = history[{row.partition(), row.name()}];
    if (row.record().revision() > record.revision()) record = row.record();
  }
}

class CatalogPlanner {
 public:
  CatalogPlanner(std::vector<RecoveryPlan>& plans, format::FormatVersion active_format)
      : has_generation_jumps_(active_format >= format::kFormat4) {
    for (RecoveryPlan& plan : plans) shards_[plan.shard_id()].plan = &plan;
  }

  void add_copy(uint32_t node_id, const CopyCatalog& copy) {
    running_node_ids_.insert(node_id);
    Shard& shard = shards_[copy.shard_id()];
    if (shard.plan == nullptr ? copy.is_displaced() : !absl::c_linear_search(shard.plan->kept_node_ids(), node_id))
      return;
    if (shard.plan != nullptr && absl::c_linear_search(shard.plan->returning_node_ids(), node_id)) {
      shard.returning_copies[node_id] = &copy;
      return;
    }
    shard.current_copies.push_back(&copy);
    for (const backup::Store& store : copy.fenced_stores()) {
      uint32_t& generation = fenced_generations_[store.table_id()];
      generation = std::max(generation, store.generation());
    }
    for (const auto& [object_id, revision] : copy.floors()) floors_[object_id] = std::max(floors_[object_id], revision);
  }

  CatalogPlan make_plan() {
    const MovabilityCheck is_movable = make_movability_check();
    for (const auto& [shard_id, shard] : shards_) plan_descriptors(shard, is_movable);
    CatalogPlan result;
    for (const auto& [shard_id, shard] : shards_) {
      if (!shard.is_merged()) continue;
      for (const StoreName& store : effects_.obsolete_stores) shard.plan->add_mutations(make_fence_mutation(store));
      for (const auto& [node_id, copy] : shard.returning_copies) {
        CopyTasks::CopyTask task = plan_rewrite(*copy);
        if (!task.moves().empty()) *result.rewrites[node_id].add_tasks() = std::move(task);
      }
    }
    result.notes = std::move(effects_.notes);
    result.conflicts = std::move(effects_.conflicts);
    return result;
  }

 private:
  struct Shard {
    RecoveryPlan* plan = nullptr;
    std::vector<const CopyCatalog*> current_copies;
    std::map<uint32_t, const CopyCatalog*> returning_copies;  // By node id.

    [[nodiscard]] bool is_merged() const { return plan != nullptr && plan->fork_count() != 0; }
  };

  struct LiveTable {
    RegisterKey key;
    StoreName store;
  };

  // Only the returning copies are rewritten, so a table must have no rows in another shard or on an absent node.
  [[nodiscard]] MovabilityCheck make_movability_check() const {
    std::set<uint64_t> table_ids;
    bool are_all_known = true;
    for (const auto& [shard_id, shard] : shards_) {
      for (const CopyCatalog* copy : shard.current_copies) {
        are_all_known &=
            absl::c_all_of(copy->fenced_node_ids(), [this](uint32_t id) { return running_node_ids_.contains(id); });
        if (!shard.returning_copies.empty()) continue;
        are_all_known &= copy->are_tables_listed();
        table_ids.insert(copy->table_ids().begin(), copy->table_ids().end());
      }
    }
    return [are_all_known, table_ids](uint64_t table_id) { return are_all_known && !table_ids.contains(table_id); };
  }

  void plan_descriptors(const Shard& shard, const MovabilityCheck& is_movable) {
    History current;
    for (const CopyCatalog* copy : shard.current_copies) add_registers(current, *copy);
    History merged = current;
    History highest = current;  // What a merge of the rows yields, if revisions differ.
    for (const auto& [node_id, copy] : shard.returning_copies) {
      History returning;
      add_registers(returning, *copy);
      std::erase_if(returning, [&](const auto& entry) { return is_dropped_table(entry.first, entry.second, current); });
      merge_history(merged, returning, is_movable, effects_);
      add_registers(highest, *copy);
    }
    uint64_t max_revision = 0;
    for (const auto& [key, record] : highest) max_revision = std::max(max_revision, record.revision());
    for (auto& [key, record] : merged) {
      // With a quorum, statements may be changing the other descriptors.
      const bool is_changed =
          record.SerializeAsString() != current[key].SerializeAsString() || highest[key].revision() > record.revision();
      if (shard.is_merged() && (!shard.plan->has_quorum() || is_changed)) {
        const RegisterKey keyspace_key = make_descriptor_key(DescriptorKind::kKeyspace, key.partition);
        if (!shard.plan->has_quorum()) continue_descriptor(key, record, current[keyspace_key].revision());
        record.set_revision(catalog::compute_recovered_revision(shard.plan->recovery().generation(), max_revision));
        if (const auto keyspace = merged.find(keyspace_key); keyspace != merged.end()) {
          edit_visible_table(key, record,
                             [&](TableDescriptor& table) { table.set_keyspace_revision(keyspace->second.revision()); });
        }
        shard.plan->add_mutations(make_publish_mutation(key, record));
      }
      record_live_table(key, record);
    }
  }

  // Whether `current` has fenced the table's store, and has given its name to another table.
  [[nodiscard]] bool is_dropped_table(const RegisterKey& key, const RegisterRecord& record,
                                      const History& current) const {
    const std::optional<TableDescriptor> table = parse_visible_table(key, record);
    if (!table || !current.contains(key)) return false;
    const auto fence = fenced_generations_.find(table->table_id());
    return fence != fenced_generations_.end() && fence->second >= table->generation() &&
           catalog::parse_descriptor<TableDescriptor>(current.at(key)).value_or(*table).table_id() != table->table_id();
  }

  static std::optional<TableDescriptor> parse_visible_table(const RegisterKey& key, const RegisterRecord& record) {
    if (!has_kind(key.name, DescriptorKind::kTable)) return std::nullopt;
    auto table = catalog::parse_descriptor<TableDescriptor>(record);
    return table.ok() && is_visible(*table) ? std::optional(*std::move(table)) : std::nullopt;
  }

  static void edit_visible_table(const RegisterKey& key, RegisterRecord& record,
                                 absl::FunctionRef<void(TableDescriptor&)> edit_table) {
    std::optional<TableDescriptor> table = parse_visible_table(key, record);
    if (!table) return;
    edit_table(*table);
    record.set_value(table->SerializeAsString());
  }

  // Reconciles a descriptor that may lack changes with the fences and floors of the other shards.
  void continue_descriptor(const RegisterKey& key, RegisterRecord& record, uint64_t keyspace_revision) {
    uint64_t object_id = 0;
    if (has_kind(key.name, DescriptorKind::kRole)) {
      const auto role = catalog::parse_descriptor<catalog::RoleDescriptor>(record).value_or(catalog::RoleDescriptor());
      object_id = role.role_id();
      record.set_base_value(make_base_role(role).SerializeAsString());
      record.set_base_update_id(get_last_update_id(record));
    }
    edit_visible_table(key, record, [&](TableDescriptor& table) {
      object_id = table.table_id();
      const uint32_t fenced_generation = fenced_generations_[object_id];
      if (fenced_generation < table.generation()) return;
      effects_.obsolete_stores.insert(get_store_name(table));
      effects_.notes.insert(describe_key(key) + " was truncated or dropped, and keeps only the rows written since.");
      table.set_generation(
          catalog::compute_next_generation(fenced_generation, has_generation_jumps_ ? keyspace_revision : 0));
      table.set_state(catalog::OBJECT_STATE_LIVE);
      table.clear_write_block();
      table.clear_next_generation_start();
    });
    if (record.revision() != 0 && floors_[object_id] > record.revision()) {
      effects_.notes.insert(describe_key(key) + " has lost a change; check it afterwards.");
    }
  }

  void record_live_table(const RegisterKey& key, const RegisterRecord& record) {
    const std::optional<TableDescriptor> table = parse_visible_table(key, record);
    if (!table) return;
    StoreName store = get_store_name(*table);
    if (table->state() == catalog::OBJECT_STATE_TRUNCATING) {
      store.generation = std::max(store.generation + 1, table->next_generation_start().generation());
    }
    live_tables_[store.table_id] = {key, store};
  }

  // A fence of the returning history must not erase what the current one has written to that store.
  CopyTasks::CopyTask plan_rewrite(const CopyCatalog& copy) {
    CopyTasks::CopyTask task;
    task.set_shard_id(copy.shard_id());
    std::map<StoreName, StoreName> moves = effects_.store_moves;
    for (const backup::Store& store : copy.fenced_stores()) {
      const auto live = live_tables_.find(store.table_id());
      if (live == live_tables_.end() || store.generation() < live->second.store.generation) continue;
      *task.add_unfenced_stores() = store;
      moves[{store.table_id(), store.generation() + 1, live->second.store.format}] = live->second.store;
      effects_.notes.insert(describe_key(live->second.key) +
                            " keeps its rows, although the returning copy has truncated or dropped it.");
    }
    for (const auto& [source, planned_target] : moves) {
      const auto live = live_tables_.find(planned_target.table_id);
      if (live == live_tables_.end() || live->second.store == source) continue;
      CopyTasks::StoreMove& move = *task.add_moves();
      *move.mutable_source() = backup::make_store(source);
      *move.mutable_target() = backup::make_store(live->second.store);
    }
    return task;
  }

  const bool has_generation_jumps_;
  std::map<uint32_t, Shard> shards_;
  std::set<uint32_t> running_node_ids_;
  // Of the copies that do not return, by object id.
  std::map<uint64_t, uint32_t> fenced_generations_;
  std::map<uint64_t, uint64_t> floors_;
  std::map<uint64_t, LiveTable> live_tables_;  // After the recovery, by table id.
  catalog::MergeEffects effects_;
};

}  // namespace

CatalogPlan plan_catalog_recovery(std::vector<RecoveryPlan>& plans, const std::map<uint32_t, CopyCatalogs>& catalogs,
                                  format::FormatVersion active_format) {
  CatalogPlanner planner(plans, active_format);
  for (const auto& [node_id, copies] : catalogs) {
    for (const CopyCatalog& copy : copies.catalogs()) planner.add_copy(node_id, copy);
  }
  return planner.make_plan();
}

}  // namespace tidemark::server
