#include "server/recovery/catalog_plan.h"

#include <absl/algorithm/container.h>

#include "backup/store.h"
#include "catalog/definition_copies.h"
#include "catalog/paxos/register_rows.h"
#include "catalog/recovery_ids.h"
#include "catalog/restore_mark.h"
#include "cluster/record_shard.h"
#include "model/mutation.h"
#include "server/recovery/lost_types.h"

namespace tidemark::server {
namespace {

using catalog::DescriptorKind;
using catalog::KeyspaceDescriptor;
using catalog::RegisterKey;
using catalog::RegisterRecord;
using catalog::TableDescriptor;
using replication::proto::RecoveryPlan;

class CatalogPlanner {
 public:
  CatalogPlanner(const SurvivingCatalog& catalog, RecoveryPlan& plan, std::set<std::string>& notes)
      : catalog_(catalog), plan_(plan), notes_(notes), registers_(catalog.registers[plan.shard_id()]) {}

  void continue_descriptors() {
    uint64_t max_revision = 0;
    for (const auto& [key, record] : registers_) max_revision = std::max(max_revision, record.revision());
    const uint64_t revision = catalog::compute_recovered_revision(plan_.recovery().generation(), max_revision);
    KeyspaceDescriptor keyspace;  // A keyspace precedes its tables.
    uint64_t keyspace_revision = 0;
    for (const auto& [key, surviving_record] : registers_) {
      RegisterRecord record = surviving_record;
      const auto changes = catalog_.change_revisions.find(get_object_id(key, record));
      const bool has_lost_change =
          changes != catalog_.change_revisions.end() && *changes->second.rbegin() > record.revision();
      if (has_lost_change) notes_.insert(describe_key(key) + " has lost a change; check it afterwards.");
      if (has_kind(key.name, DescriptorKind::kKeyspace)) {
        keyspace = catalog::parse_descriptor<KeyspaceDescriptor>(record).value_or(KeyspaceDescriptor());
        keyspace_revision = record.revision();
        if (is_visible(keyspace) && continue_keyspace(key, keyspace_revision, keyspace))
          record.set_value(keyspace.SerializeAsString());
      } else if (std::optional<TableDescriptor> table = parse_visible_table(key, record)) {
        const bool has_keyspace = is_visible(keyspace) && keyspace.keyspace_id() == table->keyspace_id();
        skip_fenced_generations(key, has_keyspace ? keyspace_revision : 0, *table);
        if (has_keyspace) restore_columns(keyspace, record.revision(), *table);
        if (has_lost_change) end_backfill_mode(key, *table);
        if (registers_.contains(make_descriptor_key(DescriptorKind::kKeyspace, key.partition)))
          table->set_keyspace_revision(revision);
        record.set_value(table->SerializeAsString());
      }
      record.add_continued_revisions(record.revision());
      record.set_revision(revision);
      plan_.add_mutations(make_publish_mutation(key, record));
    }
  }

  // The register's revision makes the next change of the cluster record skip the revisions of a lost history.
  void continue_cluster_register() {
    RegisterRecord record;
    for (const CopyCatalog* copy : catalog_.copies[plan_.shard_id()]) {
      if (copy->cluster_register().revision() > record.revision()) record = copy->cluster_register();
    }
    record.set_revision(catalog::compute_recovered_revision(plan_.recovery().generation(), record.revision()));
    plan_.add_mutations(make_publish_mutation(cluster::get_record_key(), record));
  }

  // The shard may have lost the fences of stores that other shards have fenced.
  void restore_fences(const std::vector<const CopyCatalog*>& returning_copies) {
    std::set<StoreName> stores = catalog_.fenced_stores;
    std::vector<const CopyCatalog*> copies = catalog_.copies[plan_.shard_id()];
    for (const CopyCatalog* copy : copies) {
      for (const backup::Store& store : copy->fenced_stores()) stores.erase(get_store_name(store));
    }
    copies.insert(copies.end(), returning_copies.begin(), returning_copies.end());
    std::set<uint64_t> table_ids;
    for (const CopyCatalog* copy : copies) {
      for (const backup::Store& store : copy->stores()) table_ids.insert(store.table_id());
    }
    const bool are_all_listed = absl::c_all_of(copies, std::mem_fn(&CopyCatalog::are_stores_listed));
    for (const StoreName& store : stores) {
      if (!are_all_listed || table_ids.contains(store.table_id)) plan_.add_mutations(make_fence_mutation(store));
    }
  }

 private:
  // Returns the table's highest generation that a shard has fenced, or zero.
  [[nodiscard]] uint32_t get_fenced_generation(uint64_t table_id) const {
    uint32_t generation = 0;
    for (auto store = catalog_.fenced_stores.lower_bound({.table_id = table_id, .generation = 0, .format = 0});
         store != catalog_.fenced_stores.end() && store->table_id == table_id; ++store) {
      generation = std::max(generation, store->generation);
    }
    return generation;
  }

  void skip_fenced_generations(const RegisterKey& key, uint64_t keyspace_revision, TableDescriptor& table) {
    const uint32_t fenced_generation = get_fenced_generation(table.table_id());
    if (fenced_generation < table.generation()) return;
    notes_.insert(describe_key(key) + " was truncated or dropped, and keeps only the rows written since.");
    table.set_generation(catalog::compute_next_generation(fenced_generation, keyspace_revision));
    // A truncation ends the store format of the backfill mode, and that of an earlier release.
    for (const std::vector<const CopyCatalog*>& copies : catalog_.copies) {
      for (const CopyCatalog* copy : copies) {
        for (const backup::Store& store : copy->stores()) {
          if (store.table_id() == table.table_id() && store.generation() == table.generation())
            table.set_store_format(get_store_name(store).format);
        }
      }
    }
    table.set_state(catalog::OBJECT_STATE_LIVE);
    table.clear_write_block();
    table.clear_next_generation_start();
  }

  // The lost change may have ended the mode, after which the other shards have purged their tombstones.
  void end_backfill_mode(const RegisterKey& key, TableDescriptor& table) {
    if (!table.options().keeps_tombstones()) return;
    table.mutable_options()->set_keeps_tombstones(false);
    notes_.insert(
        describe_key(key) +
        " is no longer in backfill mode; set tombstone_gc = {'mode': 'timeout'} so that all shards purge it.");
  }

  void restore_columns(const KeyspaceDescriptor& keyspace, uint64_t table_revision, TableDescriptor& table) const {
    for (const catalog::DefinitionCopy& copy : catalog_.list_later_definitions(table.table_id(), table_revision))
      restore_attributes(copy, keyspace, table);
  }

  // Returns whether it has changed `keyspace`.
  bool continue_keyspace(const RegisterKey& key, uint64_t revision, KeyspaceDescriptor& keyspace) {
    const std::string note = cancel_restore(*keyspace.mutable_options());
    if (!note.empty()) notes_.insert(describe_key(key) + " " + note);
    std::vector<SurvivingTable> tables;
    for (auto entry = registers_.upper_bound(key); entry != registers_.end() && entry->first.partition == key.partition;
         ++entry) {
      const std::optional<TableDescriptor> table = parse_visible_table(entry->first, entry->second);
      if (!table || table->keyspace_id() != keyspace.keyspace_id()) continue;
      tables.push_back({*table, get_fenced_generation(table->table_id()) >= table->generation(),
                        catalog_.list_later_definitions(table->table_id(), entry->second.revision())});
    }
    const LostDefinitions definitions = catalog_.list_later_definitions(keyspace.keyspace_id(), revision);
    return restore_lost_types(definitions, tables, revision, keyspace, notes_) || !note.empty();
  }

  const SurvivingCatalog& catalog_;
  RecoveryPlan& plan_;
  std::set<std::string>& notes_;
  const Registers& registers_;  // Of the plan's shard.
};

}  // namespace

void continue_catalog(const SurvivingCatalog& catalog, const std::vector<const CopyCatalog*>& returning_copies,
                      RecoveryPlan& plan, std::set<std::string>& notes) {
  CatalogPlanner planner(catalog, plan, notes);
  // With a quorum, statements may be changing the registers.
  if (!plan.has_quorum()) {
    planner.continue_descriptors();
    if (static_cast<ShardId>(plan.shard_id()) == cluster::get_record_shard()) planner.continue_cluster_register();
  }
  planner.restore_fences(returning_copies);
}

}  // namespace tidemark::server
