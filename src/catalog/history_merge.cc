#include "catalog/history_merge.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <bit>

#include "catalog/recovery_ids.h"
#include "catalog/role_merge.h"

namespace tidemark::catalog {
namespace {

// A recovered name, with its suffix, stays within CQL's 48 bytes.
constexpr size_t kMaxRecoveredPrefixBytes = 35;

template <typename Descriptor>
Descriptor parse_value(const RegisterRecord& record) {
  return parse_descriptor<Descriptor>(record).value_or(Descriptor());
}

std::string make_recovered_name(const std::string& name, const std::function<bool(const std::string&)>& is_taken) {
  for (int number = 1;; ++number) {
    std::string candidate =
        fmt::format("{:.{}}_recovered{}", name, kMaxRecoveredPrefixBytes, number == 1 ? "" : std::to_string(number));
    if (!is_taken(candidate)) return candidate;
  }
}

// Whether `later` includes all updates of `earlier`. False also if `later` no longer lists that far back.
bool is_ancestor(const RegisterRecord& earlier, const RegisterRecord& later) {
  const uint64_t update_id = get_last_update_id(earlier);
  return earlier.value().empty() || earlier.value() == later.value() ||
         (update_id != 0 && absl::c_linear_search(later.update_ids(), update_id));
}

bool has_common_update(const RegisterRecord& left, const RegisterRecord& right) {
  return absl::c_any_of(left.update_ids(),
                        [&](uint64_t id) { return id != 0 && absl::c_linear_search(right.update_ids(), id); });
}

bool is_equal_message(const google::protobuf::MessageLite& left, const google::protobuf::MessageLite& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

// Makes `record` a descendant of itself and of `returning`.
template <typename Descriptor>
void store_merged_value(RegisterRecord& record, const RegisterRecord& returning, const Descriptor& descriptor) {
  const uint64_t merge_id =
      (std::rotl(get_last_update_id(record), 7) ^ std::rotl(get_last_update_id(returning), 13)) | 1;
  record.add_update_ids(get_last_update_id(returning));
  record.add_update_ids(merge_id);
  record.set_value(descriptor.SerializeAsString());
  record.set_is_counted(std::is_same_v<Descriptor, TableDescriptor> && is_visible(descriptor));
}

void merge_role(const RegisterKey& key, RegisterRecord& record, const RegisterRecord& returning,
                MergeEffects& effects) {
  if (is_ancestor(record, returning)) return record.CopyFrom(returning);
  effects.notes.insert(describe_key(key) +
                       " has changed on both sides, and gains no permission from the returning copy.");
  std::optional<RoleDescriptor> base;
  if (record.base_update_id() != 0 && absl::c_linear_search(returning.update_ids(), record.base_update_id())) {
    if (!base.emplace().ParseFromString(record.base_value())) base.reset();
  }
  store_merged_value(record, returning,
                     merge_roles(parse_value<RoleDescriptor>(record), parse_value<RoleDescriptor>(returning), base));
}

class HistoryMerger {
 public:
  HistoryMerger(History& current, const History& returning, const MovabilityCheck& is_movable, MergeEffects& effects)
      : current_(current), returning_(returning), is_movable_(is_movable), effects_(effects) {}

  // A keyspace precedes its tables.
  void merge_registers() {
    for (const auto& [key, returning] : returning_) {
      RegisterRecord& record = current_[key];
      if (is_ancestor(returning, record)) continue;
      if (has_kind(key.name, DescriptorKind::kKeyspace)) merge_keyspace(key, record, returning);
      if (has_kind(key.name, DescriptorKind::kRole)) merge_role(key, record, returning, effects_);
      if (has_kind(key.name, DescriptorKind::kTable)) merge_table(key, record, returning);
    }
  }

 private:
  void merge_keyspace(const RegisterKey& key, RegisterRecord& record, const RegisterRecord& returning) {
    auto keyspace = parse_value<KeyspaceDescriptor>(record);
    const auto other = parse_value<KeyspaceDescriptor>(returning);
    const bool is_unchanged = is_ancestor(record, returning);
    if (!is_visible(keyspace) && is_unchanged) return record.CopyFrom(returning);
    if (is_visible(keyspace) && !is_visible(other) && has_common_update(record, returning)) {
      effects_.notes.insert(describe_key(key) + " remains, although the returning copy has dropped it.");
    } else if (is_visible(keyspace) && is_visible(other)) {
      if (keyspace.keyspace_id() != other.keyspace_id() && has_common_update(record, returning)) {
        effects_.conflicts.insert(describe_key(key) +
                                  " was dropped and created again, and may have another owner on each side.");
      }
      if (is_unchanged) *keyspace.mutable_options() = other.options();
      adopted_keyspace_ids_.insert(other.keyspace_id());
      merge_types(keyspace, other);
    }
    store_merged_value(record, returning, keyspace);
  }

  // Returns whether `keyspace` has changed. A stored value identifies its fields by their indexes.
  bool merge_types(KeyspaceDescriptor& keyspace, const KeyspaceDescriptor& other) {
    bool is_changed = false;
    auto& types = *keyspace.mutable_user_types();
    for (const UserType& type : other.user_types()) {
      const auto found = std::ranges::find(types, type.name(), &UserType::name);
      UserType& merged = found == types.end() ? *types.Add() : *found;
      merged.set_name(type.name());
      const auto [merged_end, other_end] = std::ranges::mismatch(merged.fields(), type.fields(), is_equal_message);
      if (other_end == type.fields().end()) continue;
      if (merged_end != merged.fields().end()) {
        effects_.conflicts.insert(
            fmt::format("Type {}.{} has different fields on each side.", keyspace.name(), type.name()));
      }
      *merged.mutable_fields() = type.fields();
      is_changed = true;
    }
    return is_changed;
  }

  // Makes `table` a table of the merged keyspace. Returns false if its own keyspace has since been dropped.
  bool adopt_table(TableDescriptor& table) {
    const RegisterKey key = make_descriptor_key(DescriptorKind::kKeyspace, table.keyspace_name());
    const auto record = current_.find(key);
    if (record == current_.end()) return false;
    auto keyspace = parse_value<KeyspaceDescriptor>(record->second);
    if (!is_expected_keyspace(keyspace, table.keyspace_id()) && !adopted_keyspace_ids_.contains(table.keyspace_id()))
      return false;
    table.set_keyspace_id(keyspace.keyspace_id());
    table.clear_write_block();
    const auto uses_type = [](const Attribute& attribute) { return !attribute.user_type_names().empty(); };
    const auto returning = returning_.find(key);
    if (returning != returning_.end() && absl::c_any_of(table.attributes(), uses_type) &&
        merge_types(keyspace, parse_value<KeyspaceDescriptor>(returning->second))) {
      store_merged_value(record->second, returning->second, keyspace);
    }
    return true;
  }

  void merge_table(const RegisterKey& key, RegisterRecord& record, const RegisterRecord& returning) {
    auto table = parse_value<TableDescriptor>(record);
    auto other = parse_value<TableDescriptor>(returning);
    const bool is_unchanged = is_ancestor(record, returning);
    const bool is_same_table = table.table_id() == other.table_id();
    if (is_visible(other) && ((is_same_table && !is_visible(table)) || !adopt_table(other))) {
      effects_.obsolete_stores.insert(get_store_name(other));
      other.set_state(OBJECT_STATE_DROPPING);
    }
    if (!is_visible(table) && is_unchanged) {
      table = other;
    } else if (is_visible(other) && is_same_table) {
      if (is_unchanged) *table.mutable_options() = other.options();
      merge_attributes(key, table, other);
      if (other.generation() < table.generation()) effects_.obsolete_stores.insert(get_store_name(other));
      if (other.generation() > table.generation()) effects_.store_moves[get_store_name(other)] = get_store_name(table);
    } else if (is_visible(other) && !is_unchanged && can_move_rows(other, table)) {
      effects_.store_moves[get_store_name(other)] = get_store_name(table);
    } else if (is_visible(other)) {
      rename_table(key, returning, other);
    }
    store_merged_value(record, returning, table);
  }

  // Whether both sides have created the same table, and `target` is the first generation of its name.
  [[nodiscard]] bool can_move_rows(const TableDescriptor& source, const TableDescriptor& target) const {
    const auto is_in = [](const TableDescriptor& table, const Attribute& attribute) {
      return absl::c_any_of(table.attributes(), [&](const Attribute& other) {
        return other.attribute_id() == attribute.attribute_id() && is_equal_message(other, attribute);
      });
    };
    const auto is_key = [](const Attribute& attribute) {
      return attribute.kind() == ATTRIBUTE_KIND_PARTITION_KEY || attribute.kind() == ATTRIBUTE_KIND_CLUSTERING;
    };
    return is_movable_(source.table_id()) && target.state() == OBJECT_STATE_LIVE && target.generation() == 1 &&
           source.store_format() == target.store_format() &&
           absl::c_all_of(source.attributes(), [&](const Attribute& attribute) { return is_in(target, attribute); }) &&
           absl::c_count_if(source.attributes(), is_key) == absl::c_count_if(target.attributes(), is_key);
  }

  void rename_table(const RegisterKey& key, const RegisterRecord& returning, TableDescriptor table) {
    const auto make_key = [&](const std::string& name) {
      return make_descriptor_key(DescriptorKind::kTable, key.partition, name);
    };
    table.set_name(make_recovered_name(table.name(), [&](const std::string& name) {
      return current_.contains(make_key(name)) || returning_.contains(make_key(name));
    }));
    store_merged_value(current_[make_key(table.name())], returning, table);
    effects_.notes.insert(
        fmt::format("{} of the returning copy is another table, and becomes {}.", describe_key(key), table.name()));
  }

  void merge_attributes(const RegisterKey& key, TableDescriptor& table, const TableDescriptor& other) {
    const auto is_taken = [&](const std::string& name) {
      return std::ranges::count(table.attributes(), name, &Attribute::name) > 0;
    };
    for (Attribute attribute : other.attributes()) {
      const auto found = std::ranges::find(table.attributes(), attribute.attribute_id(), &Attribute::attribute_id);
      if (found != table.attributes().end()) {
        if (is_equal_message(*found, attribute)) continue;
        effects_.conflicts.insert(fmt::format("{} stores column {} on one side and {} on the other under one id.",
                                              describe_key(key), found->name(), attribute.name()));
        continue;
      }
      if (is_taken(attribute.name())) {
        const std::string name = make_recovered_name(attribute.name(), is_taken);
        effects_.notes.insert(fmt::format("{} has two columns {}; that of the returning copy becomes {}.",
                                          describe_key(key), attribute.name(), name));
        attribute.set_name(name);
      }
      *table.add_attributes() = std::move(attribute);
    }
    auto& attributes = *table.mutable_attributes();
    std::stable_partition(attributes.begin(), attributes.end(),
                          [](const Attribute& attribute) { return attribute.attribute_id() < kFirstDerivedId; });
  }

  History& current_;
  const History& returning_;
  const MovabilityCheck& is_movable_;
  MergeEffects& effects_;
  std::set<uint64_t> adopted_keyspace_ids_;  // Of `returning_`; their tables join the keyspace of the same name.
};

}  // namespace

void merge_history(History& current, const History& returning, const MovabilityCheck& is_movable,
                   MergeEffects& effects) {
  HistoryMerger(current, returning, is_movable, effects).merge_registers();
}

uint64_t get_last_update_id(const RegisterRecord& record) {
  const auto& ids = record.update_ids();
  const auto found = std::find_if(ids.rbegin(), ids.rend(), [](uint64_t id) { return id != 0; });
  return found == ids.rend() ? 0 : *found;
}

}  // namespace tidemark::catalog
