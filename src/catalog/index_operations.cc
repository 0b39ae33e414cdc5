#include "catalog/index_operations.h"

#include <fmt/format.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "catalog/index_claims.h"
#include "catalog/keyspace_operations.h"
#include "catalog/shard_broadcast.h"
#include "catalog/type_usage.h"
#include "model/secondary_index.h"
#include "model/token.h"

namespace tidemark::catalog {
namespace {

using UpdatedTable = absl::StatusOr<Updated<TableDescriptor>>;

Ordering make_ordering(const StatementPointer& statement, ChangeKind kind, const std::string& index_name) {
  return {.statement = statement,
          .kind = kind,
          .subject_id = static_cast<uint64_t>(compute_token("index " + index_name)),
          .group_subject_id = kAllIndexesSubject};
}

// Returns InvalidArgument if `table` has the definition of `index`, or its name if it has no definition.
absl::Status check_index_new(const TableDescriptor& table, const IndexDescriptor& index) {
  for (const IndexDescriptor& other : table.indexes()) {
    const bool is_duplicate = other.attribute_name() == index.attribute_name() && other.target() == index.target() &&
                              other.class_name().empty() == index.class_name().empty();
    if (other.name() == index.name() && (is_duplicate || index.attribute_name().empty()))
      return absl::InvalidArgumentError(fmt::format("Index '{}' already exists", index.name()));
    if (is_duplicate) {
      return absl::InvalidArgumentError(
          fmt::format("Index {} is a duplicate of existing index {}", index.name(), other.name()));
    }
  }
  return absl::OkStatus();
}

std::vector<std::string> list_definitions(const TableDescriptor& table) {
  std::vector<std::string> definitions;
  for (const IndexDescriptor& index : table.indexes()) {
    if (!index.definition().empty()) definitions.push_back(index.definition());
  }
  return definitions;
}

void publish_definitions(Context& context, const TableDescriptor& table, uint64_t revision, StatusCallback on_done) {
  write_to_all_shards(
      context.environment,
      make_definitions_mutation(table.table_id(), revision, list_definitions(table), table.keyspace_id()),
      std::move(on_done));
}

// No statement waits for the definitions: a shard without them scans. The catalog's replicas finish the change.
void change_indexes(Context& context, const TableReference& reference, DescriptorEditor<TableDescriptor> editor,
                    const Ordering& ordering, ResultCallback<Updated<TableDescriptor>> on_done) {
  update_descriptor<TableDescriptor>(
      context, make_table_key(reference), std::move(editor),
      [&context, on_done = std::move(on_done)](const UpdatedTable& result) mutable {
        if (result.ok() && result->is_changed && result->descriptor.has_unpublished_indexes())
          publish_definitions(context, result->descriptor, result->revision, [](const absl::Status& /*status*/) {});
        on_done(result);
      },
      ordering);
}

Edit make_index_edit(TableDescriptor& table) {
  table.set_has_unpublished_indexes(true);
  return make_alteration_edit(table, /*changes_mutations=*/false);
}

struct IndexCreation {
  TableReference reference;
  uint64_t table_id = 0;
  IndexDescriptor index;
  Conditional conditional{};
  Ordering ordering;
  uint64_t enforced_claim_id = 0;
  bool needs_enforcement = false;  // As of the editor's last run.
};

// Claims the name, or adds the index once its claim is enforced. Both check every precondition.
absl::StatusOr<Edit> edit_indexed_table(Context& context, IndexCreation& creation, TableDescriptor& table,
                                        const RegisterRecord& parent) {
  const IndexDescriptor& index = creation.index;
  creation.needs_enforcement = false;
  TIDEMARK_ASSIGN_OR_RETURN(const KeyspaceDescriptor keyspace, resolve_reference(creation.reference, table, parent));
  if (table.table_id() != creation.table_id) return make_not_found_error(make_table_key(creation.reference));
  // A repetition needs no floor: a node that refuses a query for lack of the index reads the table strongly.
  if (absl::Status status = check_index_new(table, index); !status.ok())
    return skip_or_fail(creation.conditional, status, kCreationRecordingInterval);
  const auto attribute = std::ranges::find(table.attributes(), index.attribute_name(), &Attribute::name);
  if (attribute == table.attributes().end())
    return absl::NotFoundError(fmt::format("Index '{}' doesn't exist", index.name()));
  if (has_index(table, index.name())) return make_name_conflict_error(index.name());
  TIDEMARK_RETURN_IF_ERROR(check_statement_order(
      creation.ordering.statement, get_removal_micros(keyspace.statement_times(), creation.ordering.subject_id)));
  if (table.indexes_size() >= kMaxIndexCount) {
    return absl::InvalidArgumentError(
        fmt::format("Table {} has reached the limit of {} indexes", table.name(), kMaxIndexCount));
  }
  TableDescriptor indexed_table = table;
  *indexed_table.add_indexes() = index;
  std::ranges::sort(*indexed_table.mutable_indexes(), {}, &IndexDescriptor::name);
  if (!attribute->user_type_names().empty()) {
    TIDEMARK_RETURN_IF_ERROR(
        validate_new_uses(context.environment, keyspace, {.attributes = {{&indexed_table, &*attribute}}}));
  }
  if (creation.enforced_claim_id == 0) {
    creation.needs_enforcement = true;
    return add_claim(context, table, index.name());
  }
  if (!remove_claim(indexed_table, creation.enforced_claim_id)) return make_name_conflict_error(index.name());
  table = std::move(indexed_table);
  return make_index_edit(table);
}

void run_creation(Context& context, const std::shared_ptr<IndexCreation>& creation, ChangeCallback on_done) {
  change_indexes(
      context, creation->reference,
      [&context, creation](TableDescriptor& table, const RegisterRecord& parent) {
        return edit_indexed_table(context, *creation, table, parent);
      },
      creation->ordering,
      [&context, creation, on_done = std::move(on_done)](const UpdatedTable& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const bool has_claimed = creation->enforced_claim_id == 0 && result->is_changed;
        if (!has_claimed && !creation->needs_enforcement) return on_done(result->is_changed);
        const std::string& name = creation->index.name();
        creation->enforced_claim_id = get_claim_id(result->descriptor, name);
        if (creation->enforced_claim_id == 0) return on_done(make_name_conflict_error(name));
        enforce_claim(context, result->descriptor, name,
                      [&context, creation, on_done = std::move(on_done)](const absl::Status& status) mutable {
                        status.ok() ? run_creation(context, creation, std::move(on_done)) : on_done(status);
                      });
      });
}

}  // namespace

void finish_index_change(Context& context, const TableDescriptor& table, uint64_t revision, StatusCallback on_done) {
  const auto clear_flag = [table](TableDescriptor& current, const RegisterRecord& /*parent*/) {
    if (!google::protobuf::util::MessageDifferencer::Equals(current, table)) return Edit{};
    current.clear_has_unpublished_indexes();
    return make_silent_edit();
  };
  publish_definitions(context, table, revision,
                      [&context, key = make_table_key({table.keyspace_name(), 0, table.name()}), clear_flag,
                       on_done = std::move(on_done)](const absl::Status& status) mutable {
                        if (!status.ok()) return on_done(status);
                        change_descriptor<TableDescriptor>(context, key, clear_flag, discard_value(std::move(on_done)));
                      });
}

void create_index(Context& context, const TableReference& reference, uint64_t table_id, IndexDescriptor index,
                  Conditional conditional, const StatementPointer& statement, ChangeCallback on_done) {
  const Ordering ordering = make_ordering(statement, ChangeKind::kAddition, index.name());
  run_creation(
      context,
      std::make_shared<IndexCreation>(IndexCreation{reference, table_id, std::move(index), conditional, ordering}),
      std::move(on_done));
}

void begin_index_drop(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                      const std::string& index_name, const StatementPointer& statement,
                      ResultCallback<std::vector<std::string>> on_done) {
  const RegisterKey key = make_descriptor_key(DescriptorKind::kKeyspace, keyspace_name);
  update_descriptor<KeyspaceDescriptor>(
      context, key,
      [key, keyspace_id](KeyspaceDescriptor& keyspace, const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
        if (!is_expected_keyspace(keyspace, keyspace_id)) return make_not_found_error(key);
        return Edit{.recording_interval = kRecordingInterval};
      },
      [&context, index_name,
       on_done = std::move(on_done)](const absl::StatusOr<Updated<KeyspaceDescriptor>>& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const auto table_names = std::make_shared<std::vector<std::string>>();
        list_settled_tables(
            context, result->descriptor, result->revision,
            [table_names, index_name](const std::vector<TableDescriptor>& tables) {
              for (const TableDescriptor& table : tables) {
                if (has_index(table, index_name)) table_names->push_back(table.name());
              }
            },
            [table_names, on_done = std::move(on_done)](const absl::Status& status) mutable {
              status.ok() ? on_done(std::move(*table_names)) : on_done(status);
            });
      },
      make_ordering(statement, ChangeKind::kRemoval, index_name));
}

void drop_index(Context& context, const TableReference& reference, const std::string& index_name,
                const StatementPointer& statement, ChangeCallback on_done) {
  change_indexes(
      context, reference,
      [reference, index_name](TableDescriptor& table, const RegisterRecord& parent) -> absl::StatusOr<Edit> {
        TIDEMARK_RETURN_IF_ERROR(resolve_reference(reference, table, parent).status());
        const auto index = std::ranges::find(table.indexes(), index_name, &IndexDescriptor::name);
        if (index == table.indexes().end())
          return absl::NotFoundError(fmt::format("Index '{}.{}' doesn't exist", table.keyspace_name(), index_name));
        table.mutable_indexes()->erase(index);
        return make_index_edit(table);
      },
      make_ordering(statement, ChangeKind::kRemoval, index_name),
      [on_done = std::move(on_done)](const UpdatedTable& result) mutable {
        result.ok() ? on_done(result->is_changed) : on_done(result.status());
      });
}

}  // namespace tidemark::catalog
