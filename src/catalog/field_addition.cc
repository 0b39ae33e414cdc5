#include "catalog/field_addition.h"

#include <fmt/format.h>

#include "base/check.h"
#include "catalog/definition_copies.h"
#include "catalog/keyspace_operations.h"
#include "catalog/shard_broadcast.h"
#include "catalog/type_operations.h"
#include "catalog/type_usage.h"

namespace tidemark::catalog {
namespace {

using UpdatedKeyspace = absl::StatusOr<Updated<KeyspaceDescriptor>>;

// Returns the field of the pending field's name in its type, or nullptr.
const TypeField* find_field(const KeyspaceDescriptor& keyspace, const PendingField& pending) {
  const int index = find_type_index(keyspace, pending.type_name());
  if (index < 0) return nullptr;
  const auto& fields = keyspace.user_types(index).fields();
  const auto field =
      absl::c_find_if(fields, [&](const TypeField& other) { return other.name() == pending.field().name(); });
  return field == fields.end() ? nullptr : &*field;
}

bool is_field_added(const KeyspaceDescriptor& keyspace, const PendingField& pending) {
  const TypeField* field = find_field(keyspace, pending);
  return field != nullptr && field->cql_type() == pending.field().cql_type();
}

absl::Status make_refusal(const PendingField& pending, std::string_view reason) {
  return absl::InvalidArgumentError(
      fmt::format("Cannot add field {} to type {}: {}", pending.field().name(), pending.type_name(), reason));
}

// Validates the pending field of `keyspace` against the keyspace's types.
absl::Status validate_against_types(const Environment& environment, const KeyspaceDescriptor& keyspace) {
  const PendingField& pending = keyspace.pending_field();
  if (find_type_index(keyspace, pending.type_name()) < 0)
    return make_missing_type_error(keyspace.name(), pending.type_name());
  if (find_field(keyspace, pending) != nullptr) {
    return make_refusal(pending, fmt::format("a field with name {} already exists", pending.field().name()));
  }
  TIDEMARK_RETURN_IF_ERROR(check_types_usable(keyspace, pending.field().user_type_names()));
  const TypeUses uses{.type_names = list_containing_types(keyspace, pending.type_name())};
  for (const std::string& used_name : pending.field().user_type_names()) {
    if (uses.type_names.contains(used_name)) return make_refusal(pending, "it would create a circular reference");
  }
  const absl::Status status = environment.validate_types(apply_pending_field(keyspace), uses);
  return status.ok() ? status : make_refusal(pending, std::string(status.message()));
}

absl::Status validate_against_tables(const Environment& environment, const KeyspaceDescriptor& keyspace,
                                     const std::vector<TableDescriptor>& tables) {
  const std::set<std::string> type_names = list_containing_types(keyspace, keyspace.pending_field().type_name());
  TypeUses uses;
  for (const TableDescriptor& table : tables) {
    for (const Attribute& attribute : table.attributes()) {
      if (absl::c_any_of(attribute.user_type_names(),
                         [&](const std::string& name) { return type_names.contains(name); })) {
        uses.attributes.emplace_back(&table, &attribute);
      }
    }
  }
  const absl::Status status = environment.validate_types(apply_pending_field(keyspace), uses);
  return status.ok() ? status : make_refusal(keyspace.pending_field(), std::string(status.message()));
}

// Ends the addition of `pending`, unless another node has ended it. `is_copied` means that the shards have its
// definition copy as of the revision of this edit.
Edit apply_verdict(const Environment& environment, const PendingField& pending, bool is_valid, bool is_copied,
                   KeyspaceDescriptor& keyspace) {
  Edit edit;
  if (is_visible(keyspace) && keyspace.has_pending_field() &&
      keyspace.pending_field().addition_id() == pending.addition_id()) {
    if (!is_valid || !validate_against_types(environment, keyspace).ok()) {
      keyspace.clear_pending_field();
      return make_silent_edit();
    }
    keyspace = apply_pending_field(keyspace);
    edit = make_event_edit(EventMessage::CHANGE_UPDATED, EventMessage::TARGET_TYPE, keyspace.keyspace_id(),
                           pending.type_name());
  }
  if (is_field_added(keyspace, pending)) {
    edit.enforcement = {keyspace.keyspace_id()};
    if (is_copied) return edit;
    edit.enforcement.definition_copy = make_type_copy(keyspace, pending.type_name());
  }
  return edit;
}

// Stores the definition copy of the pending field of `keyspace` at `revision`. This precedes the verdict, after which
// clients can write values of the field even if this node fails.
void copy_pending_field(const Environment& environment, const KeyspaceDescriptor& keyspace, uint64_t revision,
                        StatusCallback on_done) {
  const PendingField& pending = keyspace.pending_field();
  if (pending.addition_id() == 0 || !validate_against_types(environment, keyspace).ok())
    return on_done(absl::OkStatus());
  const std::string copy = make_type_copy(apply_pending_field(keyspace), pending.type_name());
  write_to_all_shards(environment, make_copy_mutation(copy, revision + 1), std::move(on_done));
}

// Adds the pending field of `keyspace` if `verdict` is OK, and discards it otherwise.
void decide_pending_field(Context& context, const KeyspaceDescriptor& keyspace, const absl::Status& verdict,
                          ChangeCallback on_done, FirstBallot first_ballot = {}) {
  const PendingField& pending = keyspace.pending_field();
  update_descriptor<KeyspaceDescriptor>(
      context, make_descriptor_key(DescriptorKind::kKeyspace, keyspace.name()),
      [&context, pending, is_valid = verdict.ok(), change_micros = keyspace.change_micros()](
          KeyspaceDescriptor& current, const RegisterRecord& /*parent*/) {
        const bool is_copied = pending.addition_id() != 0 && current.change_micros() == change_micros;
        return apply_verdict(context.environment, pending, is_valid, is_copied, current);
      },
      [pending, verdict, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const bool is_added = is_field_added(result->descriptor, pending);
        is_added || verdict.ok() ? on_done(is_added) : on_done(verdict);
      },
      {}, std::move(first_ballot));
}

struct Addition {
  std::string keyspace_name;
  uint64_t keyspace_id = 0;
  PendingField pending;
  Conditional conditional{};
  StatementPointer statement;
};

void run_addition(Context& context, const Addition& addition, ChangeCallback on_done) {
  const auto is_being_dropped = std::make_shared<bool>();  // As of the editor's last run.
  auto record_field = [&context, addition, is_being_dropped](KeyspaceDescriptor& keyspace) -> absl::StatusOr<Edit> {
    *is_being_dropped = is_type_marked(keyspace, addition.pending.type_name());
    if (*is_being_dropped) return Edit{};
    if (addition.conditional == Conditional::kYes && find_field(keyspace, addition.pending) != nullptr) {
      return Edit{.enforcement = {keyspace.keyspace_id()}};
    }
    if (keyspace.has_pending_field()) return Edit{};
    *keyspace.mutable_pending_field() = addition.pending;
    keyspace.mutable_pending_field()->set_addition_id(generate_object_id(context));
    TIDEMARK_RETURN_IF_ERROR(validate_against_types(context.environment, keyspace));
    return make_silent_edit();
  };
  auto finish_pending_field = [&context, addition, is_being_dropped,
                               on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
    if (!result.ok()) return on_done(result.status());
    if (!result->is_changed && *is_being_dropped) {
      return settle_type_drop(context, *result, addition.pending.type_name(),
                              [&context, addition, on_done = std::move(on_done)](const absl::Status& status) mutable {
                                status.ok() ? run_addition(context, addition, std::move(on_done)) : on_done(status);
                              });
    }
    KeyspaceDescriptor keyspace = result->descriptor;
    const bool is_own = result->is_changed;
    if (!is_own && addition.conditional == Conditional::kYes && find_field(keyspace, addition.pending) != nullptr) {
      return on_done(false);
    }
    const PendingField& pending = keyspace.pending_field();
    if (is_own && (pending.type_name() != addition.pending.type_name() ||
                   pending.field().name() != addition.pending.field().name())) {
      // Another node has ended it. Without an addition id, the steps below only report the result.
      *keyspace.mutable_pending_field() = addition.pending;
    }
    finish_field_addition(
        context, keyspace, result->revision,
        [&context, addition, is_own, on_done = std::move(on_done)](const absl::StatusOr<bool>& is_added) mutable {
          const bool is_refused = absl::IsInvalidArgument(is_added.status());
          if (!is_added.ok() && !is_refused) return report_completion(true, std::move(on_done))(is_added.status());
          if (is_own && (is_refused || *is_added)) return on_done(is_added);
          run_addition(context, addition, std::move(on_done));
        },
        result->first_ballot);
  };
  update_descriptor<KeyspaceDescriptor>(
      context, make_descriptor_key(DescriptorKind::kKeyspace, addition.keyspace_name),
      require_keyspace(addition.keyspace_name, addition.keyspace_id, std::move(record_field)),
      std::move(finish_pending_field),
      {.statement = addition.statement,
       .kind = ChangeKind::kAddition,
       .subject_id = get_type_subject(addition.pending.type_name())});
}

}  // namespace

void add_type_field(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                    const std::string& type_name, TypeField field, Conditional conditional,
                    const StatementPointer& statement, ChangeCallback on_done) {
  Addition addition{keyspace_name, keyspace_id, {}, conditional, statement};
  addition.pending.set_type_name(type_name);
  *addition.pending.mutable_field() = std::move(field);
  run_addition(context, addition, std::move(on_done));
}

void finish_field_addition(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                           ChangeCallback on_done, const FirstBallot& first_ballot) {
  TIDEMARK_CHECK(keyspace.has_pending_field(), "keyspace {} has no pending field at revision={}", keyspace.name(),
                 revision);
  const auto table_status = std::make_shared<absl::Status>();
  list_settled_tables(
      context, keyspace, revision,
      [&context, table_status,
       definition = std::make_shared<const KeyspaceDescriptor>(keyspace)](const std::vector<TableDescriptor>& tables) {
        if (table_status->ok()) *table_status = validate_against_tables(context.environment, *definition, tables);
      },
      [&context, keyspace, revision, table_status, first_ballot,
       on_done = std::move(on_done)](const absl::Status& status) mutable {
        if (!status.ok()) return on_done(status);
        if (!table_status->ok()) return decide_pending_field(context, keyspace, *table_status, std::move(on_done));
        copy_pending_field(
            context.environment, keyspace, revision,
            [&context, keyspace, first_ballot, on_done = std::move(on_done)](const absl::Status& copy_status) mutable {
              if (!copy_status.ok()) return on_done(copy_status);
              decide_pending_field(context, keyspace, absl::OkStatus(), std::move(on_done), first_ballot);
            });
      });
}

}  // namespace tidemark::catalog
