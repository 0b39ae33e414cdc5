#include "cli/backup/schema_restorer.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <random>

#include "backup/archive_schema.h"
#include "backup/store.h"
#include "catalog/descriptor_records.h"
#include "cli/backup/parallel_steps.h"

namespace tidemark::cli {
namespace {

using backup::SchemaChange;
using catalog::KeyspaceDescriptor;
using catalog::RoleDescriptor;
using catalog::TableDescriptor;

constexpr size_t kChangesPerRequest = 16;
constexpr size_t kThreadCount = 32;

template <typename Descriptor>
std::map<std::string, const Descriptor*> index_by_name(const google::protobuf::RepeatedPtrField<Descriptor>& list) {
  std::map<std::string, const Descriptor*> index;
  for (const Descriptor& descriptor : list) index[descriptor.name()] = &descriptor;
  return index;
}

// The attributes determine how the cells of the backup are decoded.
bool has_same_attributes(const TableDescriptor& source, const TableDescriptor& target) {
  return absl::c_equal(source.attributes(), target.attributes(), [](const auto& left, const auto& right) {
    return left.SerializeAsString() == right.SerializeAsString();
  });
}

// An archive has a table's latest columns, which can be more than when an interrupted restore created `keyspace` and
// `target`, which may be null. The restored rows precede those columns, so they are omitted.
void remove_later_attributes(const KeyspaceDescriptor& keyspace, const TableDescriptor* target,
                             TableDescriptor& table) {
  auto& attributes = *table.mutable_attributes();
  const auto uses_missing_type = [&](const catalog::Attribute& attribute) {
    return absl::c_any_of(attribute.user_type_names(), [&](const std::string& name) {
      return std::ranges::count(keyspace.user_types(), name, &catalog::UserType::name) == 0;
    });
  };
  int count = static_cast<int>(absl::c_find_if(attributes, uses_missing_type) - attributes.begin());
  if (target != nullptr) count = std::min(count, target->attributes_size());
  backup::truncate_attributes(count, table);
}

std::map<std::pair<uint64_t, std::string>, const TableDescriptor*> index_tables(const backup::Schema& schema) {
  std::map<std::pair<uint64_t, std::string>, const TableDescriptor*> tables;
  for (const TableDescriptor& table : schema.tables()) tables[{table.keyspace_id(), table.name()}] = &table;
  return tables;
}

backup::KeyspaceGuard make_guard(const std::string& keyspace_name, uint64_t keyspace_id) {
  backup::KeyspaceGuard guard;
  guard.set_name(keyspace_name);
  guard.set_keyspace_id(keyspace_id);
  return guard;
}

}  // namespace

absl::Status SchemaRestorer::check_target() {
  TIDEMARK_RETURN_IF_ERROR(load_target());
  const bool is_unfinished = absl::c_any_of(target_keyspaces_, [this](const auto& entry) {
    return get_phase(*entry.second) == Phase::kLoading || get_phase(*entry.second) == Phase::kLoaded;
  });
  for (const auto& [source_id, keyspace] : target_keyspaces_) {
    TIDEMARK_RETURN_IF_ERROR(check_restore_resumable(keyspace->name(), keyspace->options()));
    if (is_unfinished && get_phase(*keyspace) != Phase::kNone) continue;
    return absl::AlreadyExistsError(fmt::format(
        "the keyspace {} exists; drop it, or restore under another name with --keyspace and --as", keyspace->name()));
  }
  return absl::OkStatus();
}

absl::StatusOr<TargetTables> SchemaRestorer::create_tables() {
  std::vector<SchemaChange> changes;
  for (const KeyspaceDescriptor& keyspace : source_.keyspaces()) {
    if (target_keyspaces_.contains(keyspace.keyspace_id())) continue;
    KeyspaceDescriptor& created = *changes.emplace_back().mutable_create_keyspace() = keyspace;
    for (catalog::UserType& type : *created.mutable_user_types()) type.clear_drop_id();
    set_phase(created, Phase::kLoading);
  }
  TIDEMARK_RETURN_IF_ERROR(apply_changes("Creating keyspaces", changes));
  // A client may have taken a name since the first check.
  TIDEMARK_RETURN_IF_ERROR(check_target());
  if (std::ssize(target_keyspaces_) != source_.keyspaces_size()) return absl::AbortedError("a keyspace was dropped");
  for (const auto& [source_id, keyspace] : target_keyspaces_) {
    if (get_phase(*keyspace) == Phase::kFinished) continue;
    unfinished_keyspaces_[source_id] = make_guard(keyspace->name(), keyspace->keyspace_id());
  }

  changes.clear();
  auto target_tables = index_tables(target_);
  for (const TableDescriptor& table : source_.tables()) {
    const KeyspaceDescriptor& keyspace = *target_keyspaces_.at(table.keyspace_id());
    if (get_phase(keyspace) != Phase::kLoading) continue;
    *changes.emplace_back().mutable_guard() = unfinished_keyspaces_.at(table.keyspace_id());
    TableDescriptor& created = *changes.back().mutable_create_table() = table;
    created.set_keyspace_name(keyspace.name());
    created.set_keyspace_id(keyspace.keyspace_id());
    if (table.change_micros() > start_micros_)
      remove_later_attributes(keyspace, target_tables[{keyspace.keyspace_id(), table.name()}], created);
  }
  // Concurrent requests then rarely meet in one keyspace, and so in one shard.
  std::vector<SchemaChange> shuffled_changes = changes;
  absl::c_shuffle(shuffled_changes, std::random_device());
  TIDEMARK_RETURN_IF_ERROR(apply_changes("Creating tables", shuffled_changes));
  TIDEMARK_RETURN_IF_ERROR(load_target());

  target_tables = index_tables(target_);
  TargetTables tables;
  for (const SchemaChange& change : changes) {
    const TableDescriptor& table = change.create_table();
    const auto found = target_tables.find({table.keyspace_id(), table.name()});
    if (found == target_tables.end() || !has_same_attributes(table, *found->second)) {
      return absl::AbortedError(
          fmt::format("the table {}.{} is missing or differs from the backup's", table.keyspace_name(), table.name()));
    }
    tables[table.table_id()] = {backup::make_store(catalog::get_store_name(*found->second)), change.guard()};
  }
  return tables;
}

absl::Status SchemaRestorer::finish_keyspaces(backup::Report& report) {
  // A keyspace that was copied while it was loading is incomplete, and stays in that phase.
  for (const KeyspaceDescriptor& keyspace : source_.keyspaces()) {
    if (get_restore_mark(keyspace.options()).phase == Phase::kLoading)
      unfinished_keyspaces_.erase(keyspace.keyspace_id());
  }
  TIDEMARK_RETURN_IF_ERROR(advance_keyspaces(Phase::kLoaded));
  TIDEMARK_RETURN_IF_ERROR(restore_roles(report));
  return advance_keyspaces(Phase::kNone);
}

absl::Status SchemaRestorer::load_target(RoleSelection role_selection) {
  const std::string only_name = source_.keyspaces_size() == 1 ? source_.keyspaces(0).name() : "";
  TIDEMARK_ASSIGN_OR_RETURN(target_, read_schema(client_, only_name, role_selection));
  const auto keyspaces = index_by_name(target_.keyspaces());
  target_keyspaces_.clear();
  for (const KeyspaceDescriptor& keyspace : source_.keyspaces()) {
    const auto found = keyspaces.find(keyspace.name());
    if (found != keyspaces.end()) target_keyspaces_[keyspace.keyspace_id()] = found->second;
  }
  return absl::OkStatus();
}

SchemaRestorer::Phase SchemaRestorer::get_phase(const KeyspaceDescriptor& keyspace) const {
  const catalog::RestoreMark mark = get_restore_mark(keyspace.options());
  return mark.restore_id == restore_id_ ? mark.phase : Phase::kNone;
}

void SchemaRestorer::set_phase(KeyspaceDescriptor& keyspace, Phase phase) const {
  set_restore_mark(*keyspace.mutable_options(), {phase, restore_id_});
}

absl::Status SchemaRestorer::advance_keyspaces(Phase phase) {
  std::vector<SchemaChange> changes;
  for (const KeyspaceDescriptor& keyspace : source_.keyspaces()) {
    const auto target = unfinished_keyspaces_.find(keyspace.keyspace_id());
    if (target == unfinished_keyspaces_.end()) continue;
    KeyspaceDescriptor& altered = *changes.emplace_back().mutable_replace_keyspace_options() = keyspace;
    altered.set_keyspace_id(target->second.keyspace_id());
    set_phase(altered, phase);
  }
  return apply_changes("Finishing keyspaces", changes);
}

absl::Status SchemaRestorer::restore_roles(backup::Report& report) {
  if (source_.roles().empty()) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(load_target(RoleSelection::kAllAndDropped));
  Changes creations = AccessPlanner(target_, access_options_, report).plan_creations(source_);
  add_guards(creations);
  TIDEMARK_RETURN_IF_ERROR(apply_changes("Creating roles", creations));
  // A client may have created a role of the same name first.
  if (!creations.empty()) TIDEMARK_RETURN_IF_ERROR(load_target(RoleSelection::kAll));

  // Concurrent changes of one role would only make each other time out.
  AccessPlanner planner(target_, access_options_, report);
  std::vector<Changes> sequences;
  for (const RoleDescriptor& role : source_.roles()) {
    Changes changes = planner.plan_privileges(role, translate_grants(role));
    add_guards(changes);
    if (!changes.empty()) sequences.push_back(std::move(changes));
  }
  return apply_sequences("Granting permissions", sequences);
}

void SchemaRestorer::add_guards(Changes& changes) const {
  for (SchemaChange& change : changes) {
    if (const catalog::Grant& grant = change.grant_permissions().grant(); grant.keyspace_id() != 0) {
      *change.mutable_guard() = make_guard(grant.keyspace_name(), grant.keyspace_id());
    } else if (!unfinished_keyspaces_.empty()) {
      *change.mutable_guard() = unfinished_keyspaces_.begin()->second;
    }
  }
}

std::vector<catalog::Grant> SchemaRestorer::translate_grants(const RoleDescriptor& role) const {
  std::vector<catalog::Grant> grants;
  for (const catalog::Grant& grant : role.grants()) {
    const auto target = unfinished_keyspaces_.find(grant.keyspace_id());
    if (target == unfinished_keyspaces_.end()) continue;
    grants.push_back(grant);
    grants.back().set_keyspace_name(target->second.name());
    grants.back().set_keyspace_id(target->second.keyspace_id());
  }
  return grants;
}

absl::Status SchemaRestorer::apply_changes(std::string_view activity, const Changes& changes) {
  std::vector<Changes> sequences;
  sequences.reserve(changes.size());
  for (const SchemaChange& change : changes) sequences.push_back({change});
  return apply_sequences(activity, sequences);
}

absl::Status SchemaRestorer::apply_sequences(std::string_view activity, const std::vector<Changes>& sequences) {
  const size_t group_count = (sequences.size() + kChangesPerRequest - 1) / kChangesPerRequest;
  return run_parallel_steps(activity, group_count, kThreadCount, [&](size_t group_index) -> absl::Status {
    // Any node can apply them; the shard only spreads the requests.
    const RequestTarget target{static_cast<uint32_t>(group_index % kShardCount)};
    const size_t first_index = group_index * kChangesPerRequest;
    for (size_t change_index = 0;; ++change_index) {
      backup::ChangeRequest request;
      for (size_t index = first_index; index < std::min(first_index + kChangesPerRequest, sequences.size()); ++index) {
        if (change_index < sequences[index].size()) *request.add_changes() = sequences[index][change_index];
      }
      if (request.changes().empty()) return absl::OkStatus();
      TIDEMARK_ASSIGN_OR_RETURN(const auto reply,
                                client_.call_replica<backup::WriteReply>(target, "/v1/restore/schema", request));
      if (!reply.refusal().empty()) return absl::AbortedError(reply.refusal());
    }
  });
}

}  // namespace tidemark::cli
