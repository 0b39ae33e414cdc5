#include "catalog/index_operations.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/token.h"

namespace tidemark::catalog {
namespace {

Ordering make_ordering(const StatementPointer& statement, ChangeKind kind, const std::string& index_name) {
  return {.statement = statement, .kind = kind, .subject_id = static_cast<uint64_t>(compute_token(index_name))};
}

// Returns InvalidArgument if `table` has an index with the name or the definition of `index`.
absl::Status check_index_new(const TableDescriptor& table, const IndexDescriptor& index) {
  if (std::ranges::count(table.indexes(), index.name(), &IndexDescriptor::name) > 0)
    return absl::InvalidArgumentError(fmt::format("Index '{}' already exists", index.name()));
  for (const IndexDescriptor& other : table.indexes()) {
    if (other.attribute_name() == index.attribute_name() && other.target() == index.target() &&
        other.class_name().empty() == index.class_name().empty()) {
      return absl::InvalidArgumentError(
          fmt::format("Index {} is a duplicate of existing index {}", index.name(), other.name()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_indexes_available(const Environment& environment) {
  if (environment.format_gate.is_active(format::kFormat5)) return absl::OkStatus();
  return absl::FailedPreconditionError("A secondary index needs format 5; run 'tidemark upgrade finalize' first");
}

void create_index(Context& context, const TableReference& reference, uint64_t table_id, IndexDescriptor index,
                  Conditional conditional, const StatementPointer& statement, ChangeCallback on_done) {
  if (absl::Status status = check_indexes_available(context.environment); !status.ok()) return on_done(status);
  const Ordering ordering = make_ordering(statement, ChangeKind::kAddition, index.name());
  change_descriptor<TableDescriptor>(
      context, make_table_key(reference),
      [reference, table_id, index = std::move(index), conditional](
          TableDescriptor& table, const RegisterRecord& parent) -> absl::StatusOr<Edit> {
        TIDEMARK_RETURN_IF_ERROR(resolve_reference(reference, table, parent).status());
        if (table.table_id() != table_id) return make_not_found_error(make_table_key(reference));
        if (absl::Status status = check_index_new(table, index); !status.ok()) {
          if (conditional == Conditional::kNo) return status;
          return Edit{.enforcement = {table.table_id()}};
        }
        if (table.indexes_size() >= kMaxIndexCount) {
          return absl::InvalidArgumentError(
              fmt::format("Table {} has reached the limit of {} indexes", table.name(), kMaxIndexCount));
        }
        *table.add_indexes() = index;
        std::ranges::sort(*table.mutable_indexes(), {}, &IndexDescriptor::name);
        return make_alteration_edit(table, /*changes_mutations=*/false);
      },
      std::move(on_done), ordering);
}

void drop_index(Context& context, const TableReference& reference, const std::string& index_name,
                const StatementPointer& statement, ChangeCallback on_done) {
  change_descriptor<TableDescriptor>(
      context, make_table_key(reference),
      [reference, index_name](TableDescriptor& table, const RegisterRecord& parent) -> absl::StatusOr<Edit> {
        TIDEMARK_RETURN_IF_ERROR(resolve_reference(reference, table, parent).status());
        const auto index = std::ranges::find(table.indexes(), index_name, &IndexDescriptor::name);
        if (index == table.indexes().end())
          return absl::NotFoundError(fmt::format("Index '{}.{}' doesn't exist", table.keyspace_name(), index_name));
        table.mutable_indexes()->erase(index);
        return make_alteration_edit(table, /*changes_mutations=*/false);
      },
      std::move(on_done), make_ordering(statement, ChangeKind::kRemoval, index_name));
}

}  // namespace tidemark::catalog
