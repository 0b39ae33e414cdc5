#include "server/recovery/fork_check.h"

#include <absl/algorithm/container.h>

#include "backup/store.h"

namespace tidemark::server {
namespace {

using catalog::RegisterRecord;

// Whether `later` includes all updates of `earlier`. False also if `later` no longer lists that far back.
bool is_ancestor(const RegisterRecord& earlier, const RegisterRecord& later) {
  if (earlier.value() == later.value()) return earlier.revision() <= later.revision();
  const uint64_t update_id = get_last_update_id(earlier);
  const bool is_included =
      earlier.value().empty() || (update_id != 0 && absl::c_linear_search(later.update_ids(), update_id));
  return is_included && earlier.revision() < later.revision();
}

std::string describe_change(const catalog::RegisterKey& key) {
  return describe_key(key) + " has a change that the cluster may lack";
}

}  // namespace

ForkCheck::ForkCheck(const SurvivingCatalog& catalog) : catalog_(catalog) {
  for (const Registers& registers : catalog.registers) {
    for (const auto& [key, record] : registers) {
      if (const uint64_t object_id = get_object_id(key, record); object_id != 0) objects_[object_id] = {key, &record};
      if (const auto table = parse_visible_table(key, record)) live_stores_.insert(get_store_name(*table));
    }
  }
}

std::string ForkCheck::find_lost_change(const std::vector<const CopyCatalog*>& copies) const {
  // A descriptor names the change best.
  for (const auto find_change :
       {&ForkCheck::find_lost_descriptor, &ForkCheck::find_lost_store, &ForkCheck::find_lost_revision}) {
    for (const CopyCatalog* copy : copies) {
      if (std::string change = (this->*find_change)(*copy); !change.empty()) return change;
    }
  }
  return {};
}

std::string ForkCheck::find_lost_descriptor(const CopyCatalog& copy) const {
  const Registers& surviving = catalog_.registers.at(copy.shard_id());
  Registers returning;
  add_registers(copy, returning);
  for (const auto& [key, record] : returning) {
    if (!surviving.contains(key) || !is_ancestor(record, surviving.at(key))) return describe_change(key);
  }
  for (const CopyCatalog::Register& row : copy.accepted_registers()) {
    const catalog::RegisterKey key{row.partition(), row.name()};
    if (!surviving.contains(key) || surviving.at(key).revision() < row.record().revision()) return describe_change(key);
  }
  const bool is_record_superseded = absl::c_any_of(catalog_.copies.at(copy.shard_id()), [&](const CopyCatalog* other) {
    return other->cluster_register().revision() >= copy.cluster_register().revision();
  });
  return is_record_superseded ? "" : "the cluster record has a change that the cluster lacks";
}

std::string ForkCheck::find_lost_store(const CopyCatalog& copy) const {
  if (!copy.are_stores_listed()) return "its tables cannot be listed";
  const auto describe_table = [this](uint64_t table_id) -> std::string {
    return objects_.contains(table_id) ? describe_change(objects_.at(table_id).key)
                                       : "it has a table that the cluster lacks";
  };
  for (const backup::Store& store : copy.fenced_stores()) {
    if (!catalog_.fenced_stores.contains(get_store_name(store)) || live_stores_.contains(get_store_name(store)))
      return describe_table(store.table_id());
  }
  for (const backup::Store& store : copy.stores()) {
    if (!live_stores_.contains(get_store_name(store)) && !catalog_.fenced_stores.contains(get_store_name(store)))
      return describe_table(store.table_id());
  }
  return {};
}

// Every change of columns and fields leaves a floor or a definition copy with its revision in every shard.
std::string ForkCheck::find_lost_revision(const CopyCatalog& copy) const {
  std::set<std::pair<uint64_t, uint64_t>> changes;
  for (const auto& [object_id, revision] : copy.floors()) changes.emplace(object_id, revision);
  for (const auto& definition : copy.definitions()) changes.emplace(definition.object_id(), definition.revision());
  for (const auto& [object_id, revision] : changes) {
    if (!objects_.contains(object_id)) continue;
    const Object& object = objects_.at(object_id);
    // A recovery of release 0.5 has no continued revision.
    const auto stored_revisions = catalog_.change_revisions.find(object_id);
    const bool is_stored = stored_revisions != catalog_.change_revisions.end() &&
                           stored_revisions->second.contains(revision) && revision <= object.record->revision();
    if (!is_stored && !includes_revision(*object.record, revision)) return describe_change(object.key);
  }
  return {};
}

}  // namespace tidemark::server
