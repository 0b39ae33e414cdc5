#include "catalog/table_operations.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/check.h"
#include "catalog/backfill_mode.h"
#include "catalog/counter_tables.h"
#include "catalog/definition_copies.h"
#include "catalog/fence_collector.h"
#include "catalog/index_operations.h"
#include "catalog/recovery_ids.h"
#include "catalog/removal_notice.h"
#include "catalog/type_usage.h"
#include "catalog/write_block.h"
#include "catalog/write_pause.h"
#include "model/mutation.h"

namespace tidemark::catalog {
namespace {

using UpdatedTable = absl::StatusOr<Updated<TableDescriptor>>;

using catalog::make_table_key;

RegisterKey make_table_key(const TableDescriptor& table) {
  return make_descriptor_key(DescriptorKind::kTable, table.keyspace_name(), table.name());
}

Edit make_table_edit(EventMessage::Change change, const TableDescriptor& table) {
  return make_event_edit(change, EventMessage::TARGET_TABLE, table.keyspace_id(), table.name());
}

absl::StatusOr<KeyspaceDescriptor> parse_keyspace(const RegisterRecord& record, const std::string& keyspace_name,
                                                  uint64_t keyspace_id) {
  TIDEMARK_ASSIGN_OR_RETURN(KeyspaceDescriptor keyspace, parse_descriptor<KeyspaceDescriptor>(record));
  if (is_expected_keyspace(keyspace, keyspace_id)) return keyspace;
  return make_not_found_error(make_descriptor_key(DescriptorKind::kKeyspace, keyspace_name));
}

// Whether `parent` holds a visible keyspace other than the one with `keyspace_id`.
bool is_other_keyspace(const RegisterRecord& parent, uint64_t keyspace_id) {
  const KeyspaceDescriptor keyspace = parse_descriptor<KeyspaceDescriptor>(parent).value_or(KeyspaceDescriptor());
  return is_visible(keyspace) && !is_expected_keyspace(keyspace, keyspace_id);
}

// If the drop of its keyspace has hidden `table` and has yet to drop it, returns that drop's removal time.
std::optional<ClockMicros> find_keyspace_removal(const TableDescriptor& table, const RegisterRecord& parent) {
  const KeyspaceDescriptor keyspace = parse_descriptor<KeyspaceDescriptor>(parent).value_or(KeyspaceDescriptor());
  const bool is_hidden =
      is_visible(table) && keyspace.state() == OBJECT_STATE_DROPPING && keyspace.keyspace_id() == table.keyspace_id();
  return is_hidden ? std::optional(keyspace.removal_micros()) : std::nullopt;
}

// Appends those of `attributes` whose names are new, and assigns their ids.
template <typename Attributes>
absl::Status append_attributes(TableDescriptor& table, const Attributes& attributes, const KeyspaceDescriptor& keyspace,
                               Conditional conditional) {
  absl::flat_hash_set<std::string> names;
  for (const Attribute& attribute : table.attributes()) names.insert(attribute.name());
  for (const Attribute& attribute : attributes) {
    if (!names.insert(attribute.name()).second) {
      if (conditional == Conditional::kYes) continue;
      return absl::InvalidArgumentError(fmt::format("Column with name '{}' already exists", attribute.name()));
    }
    TIDEMARK_RETURN_IF_ERROR(check_types_usable(keyspace, attribute.user_type_names()));
    Attribute& added = *table.add_attributes() = attribute;
    added.set_attribute_id(static_cast<uint32_t>(table.attributes_size()));
    added.set_keeps_decimal_scales(true);
  }
  return absl::OkStatus();
}

// The caller resolved the types of the attributes from `first_index` on in a revision of the keyspace that may be
// older.
absl::Status validate_attributes(const Environment& environment, const KeyspaceDescriptor& keyspace,
                                 const TableDescriptor& table, int first_index) {
  if (table.attributes_size() > kMaxAttributeCount) {
    return absl::InvalidArgumentError(fmt::format("Table {} would have {} columns, above the limit of {}", table.name(),
                                                  table.attributes_size(), kMaxAttributeCount));
  }
  TypeUses uses;
  for (int index = first_index; index < table.attributes_size(); ++index) {
    const Attribute& attribute = table.attributes(index);
    if (!attribute.user_type_names().empty()) uses.attributes.emplace_back(&table, &attribute);
  }
  return uses.attributes.empty() ? absl::OkStatus() : validate_new_uses(environment, keyspace, uses);
}

// A restore passes the descriptor of a backed-up table, and writes keys and cell values in that table's encoding.
void copy_value_encodings(const TableDescriptor& source, TableDescriptor& table) {
  for (int index = 0; index < table.attributes_size(); ++index) {
    const Attribute& attribute = source.attributes(index);
    table.mutable_attributes(index)->set_keeps_decimal_scales(attribute.keeps_decimal_scales());
    if (attribute.attribute_id() >= kFirstDerivedId)
      table.mutable_attributes(index)->set_attribute_id(attribute.attribute_id());
  }
}

bool has_attribute_kind(const TableDescriptor& table, AttributeKind kind) {
  return std::any_of(table.attributes().begin(), table.attributes().end(),
                     [kind](const Attribute& attribute) { return attribute.kind() == kind; });
}

// Returns the version up to which the removals of `table`, finished or not, erase writes. Returns zero if that lies far
// in the future, because a recovery has set the cluster time back.
ClockMicros get_removal_time(const Environment& environment, const TableDescriptor& table) {
  const ClockMicros now_micros = environment.read_clock().value_or(0);
  const ClockMicros removal_micros = std::max(table.next_generation_start().clock_micros(),
                                              table.generation() > 1 ? find_generation_start(table).value_or(0) : 0);
  const ClockMicros max_micros = now_micros + kWriteBlockTimeout / std::chrono::microseconds(1);
  return now_micros != 0 && removal_micros > max_micros ? 0 : removal_micros;
}

// `start_micros` is zero if it is unknown.
void begin_generation(const Environment& environment, uint32_t generation, ClockMicros start_micros,
                      TableDescriptor& table) {
  TIDEMARK_CHECK(generation > 0 && table.table_id() >= kFirstUserTableId, "table {} has generation={} table_id={}",
                 table.name(), generation, table.table_id());
  table.set_state(OBJECT_STATE_LIVE);
  table.set_generation(generation);
  table.set_store_format(is_counter_table(table)              ? kCounterStoreFormat
                         : table.options().keeps_tombstones() ? kBackfillStoreFormat
                                                              : environment.format_gate.get_store_format());
  table.clear_write_block();
  table.clear_next_generation_start();
  table.clear_generation_start();
  if (start_micros == 0) return;
  table.mutable_generation_start()->set_generation(generation);
  table.mutable_generation_start()->set_clock_micros(start_micros);
}

absl::StatusOr<Edit> edit_new_table(Context& context, const TableDescriptor& definition, Conditional conditional,
                                    ClockMicros now_micros, TableDescriptor& table, const RegisterRecord& parent) {
  TIDEMARK_ASSIGN_OR_RETURN(const KeyspaceDescriptor keyspace,
                            parse_keyspace(parent, definition.keyspace_name(), definition.keyspace_id()));
  if (table.state() != OBJECT_STATE_ABSENT) {
    // The caller finishes a drop and tries again. A table of an earlier keyspace was read before its drop.
    if (!is_visible(table) || table.keyspace_id() != keyspace.keyspace_id()) return Edit{};
    return skip_or_fail(conditional, make_already_exists_error(make_table_key(table)), kCreationRecordingInterval);
  }
  const uint32_t generation = table.generation() + 1;
  const ClockMicros start_micros = std::max(get_removal_time(context.environment, table), now_micros);
  table = definition;
  table.clear_attributes();
  table.clear_index_claims();
  table.clear_default_ttl_change_micros();
  TIDEMARK_RETURN_IF_ERROR(append_attributes(table, definition.attributes(), keyspace, Conditional::kNo));
  const bool is_restored = definition.table_id() != 0;
  if (is_restored) {
    copy_value_encodings(definition, table);
    // A backup has neither tombstones nor write times.
    if (table.options().keeps_tombstones()) table.mutable_options()->clear_keeps_tombstones();
  } else {
    TIDEMARK_RETURN_IF_ERROR(validate_attributes(context.environment, keyspace, table, 0));
    table.set_unmaps_addresses(true);
    table.set_has_cassandra_conversions(true);
  }
  TIDEMARK_RETURN_IF_ERROR(check_counter_table(table, is_counter_table(table)));
  table.set_has_unpublished_indexes(!table.indexes().empty());
  table.set_uses_type_ids(context.environment.format_gate.is_active(format::kFormat6));
  table.set_table_id(generate_object_id(context));
  table.set_keyspace_id(keyspace.keyspace_id());
  table.set_keyspace_revision(parent.revision());
  begin_generation(context.environment, generation, start_micros, table);
  Edit edit = make_table_edit(EventMessage::CHANGE_CREATED, table);
  const KeyspaceOptions& options = keyspace.options();
  edit.max_table_count =
      options.has_max_table_count() ? options.max_table_count() : context.environment.options.default_max_table_count;
  // The quota may have been lowered below the number of tables before the backup.
  if (is_restored) edit.max_table_count = UINT32_MAX;
  return edit;
}

// Returns the id of the keyspace's write block if its drop may have checked the tables and then stalled, or else zero.
uint64_t find_stalled_block(const Environment& environment, const RegisterRecord& parent) {
  const KeyspaceDescriptor keyspace = parse_descriptor<KeyspaceDescriptor>(parent).value_or(KeyspaceDescriptor());
  if (get_block_id(keyspace) == 0) return 0;
  const std::optional<Duration> age = find_block_age(environment, keyspace.write_block());
  return age && *age > kRemovalTolerance ? get_block_id(keyspace) : 0;
}

// Continues the removal of the table that was read as `table`. One that has outlived its keyspace starts its drop.
void advance_name_release(Context& context, const TableDescriptor& table, StatusCallback on_done) {
  if (!is_visible(table)) return finish_table_operation(context, table, std::move(on_done));
  update_descriptor<TableDescriptor>(
      context, make_table_key(table),
      [&context](TableDescriptor& current, const RegisterRecord& parent) {
        if (!is_visible(current) || current.keyspace_revision() > parent.revision() ||
            parse_keyspace(parent, current.keyspace_name(), current.keyspace_id()).ok()) {
          return Edit{};
        }
        begin_removal(context.environment, OBJECT_STATE_DROPPING, /*removal_micros=*/0, current);
        return make_silent_edit();
      },
      [on_done = std::move(on_done)](const UpdatedTable& result) mutable { on_done(result.status()); });
}

// One TRUNCATE or DROP TABLE.
struct Removal {
  TableReference reference;
  ObjectState state{};  // OBJECT_STATE_TRUNCATING or OBJECT_STATE_DROPPING.
  Conditional conditional{};
  StatementPointer statement;
  std::optional<EnforcedBlock> block;
  StoreName blocked_store;
  FirstBallot
      first_ballot;  // After its own block. A removal adds no use of a type, and a keyspace's drop overtakes it.
  // As of the editor's last run: the statement's result, and what it must do before it can be decided.
  absl::StatusOr<bool> outcome = false;
  bool needs_block = false;
  // The last step copies the keyspace's types into its history, so a DROP TYPE must not follow before that.
  bool needs_types_in_history = false;
  ClockMicros awaited_micros = 0;
  StoreName proposed_block_store;  // Of the last block that any run of the editor proposed.
};

// Adds a write block, or moves the table to removal.state if its writes have stopped. A truncation that is under way
// has stopped them too: no write to the next generation is acknowledged yet.
absl::StatusOr<Edit> advance_removal(Context& context, Removal& removal, TableDescriptor& table,
                                     uint64_t keyspace_revision) {
  const Environment& environment = context.environment;
  const ClockMicros now_micros = environment.read_clock().value_or(0);
  const ClockMicros previous_micros = get_removal_time(environment, table);
  ClockMicros removal_micros = removal.statement ? removal.statement->find_start_micros().value_or(0) : now_micros;
  const bool is_live = table.state() == OBJECT_STATE_LIVE;
  if (is_live) {
    const bool is_blocked_store = removal.block && removal.blocked_store == get_store_name(table);
    // A concurrent statement has ended the generation.
    if (removal.state == OBJECT_STATE_TRUNCATING && removal.block && !is_blocked_store &&
        (removal.statement == nullptr || removal_micros <= previous_micros)) {
      return Edit{.notification = Notification()};
    }
    removal.needs_block = !is_blocked_store || get_block_id(table) != removal.block->block_id;
    if (removal.needs_block) {
      if (removal.block && removal.state == OBJECT_STATE_DROPPING)
        TIDEMARK_RETURN_IF_ERROR(check_unblocked_drop(removal.statement, table));
      removal.proposed_block_store = get_store_name(table);
      return add_write_block(context, table);
    }
    removal_micros = removal.block->removal_micros;
    table.mutable_next_generation_start()->set_generation(
        compute_next_generation(table.generation(), keyspace_revision));
  }
  // A statement without a start waits for the clock.
  const ClockMicros min_micros = std::max<ClockMicros>({removal_micros, previous_micros, removal.statement ? 1U : 0U});
  if (now_micros < min_micros) {
    removal.awaited_micros = min_micros;
    return Edit{};
  }
  if (table.state() == removal.state && removal_micros <= previous_micros) return Edit{};
  begin_removal(environment, removal.state, removal_micros, table);
  return make_silent_edit();
}

absl::StatusOr<Edit> edit_removed_table(Context& context, Removal& removal, TableDescriptor& table,
                                        const RegisterRecord& parent) {
  const absl::Status status = resolve_reference(removal.reference, table, parent).status();
  removal.outcome = true;
  removal.needs_block = false;
  removal.awaited_micros = 0;
  const auto keyspace = parse_descriptor<KeyspaceDescriptor>(parent).value_or(KeyspaceDescriptor());
  removal.needs_types_in_history =
      keyspace.options().history_retention_seconds() != 0 && !keyspace.user_types().empty();
  if (status.ok()) return advance_removal(context, removal, table, parent.revision());
  if (const auto removal_micros = find_keyspace_removal(table, parent);
      removal_micros && removal.state == OBJECT_STATE_DROPPING) {
    begin_removal(context.environment, OBJECT_STATE_DROPPING, *removal_micros, table);
    return make_silent_edit();
  }
  if (removal.conditional == Conditional::kNo || !absl::IsNotFound(status)) {
    removal.outcome = status;
    return Edit{};
  }
  removal.outcome = false;
  // The table may exist in a keyspace for which the caller has not checked permissions.
  if (is_other_keyspace(parent, removal.reference.keyspace_id)) removal.outcome = status;
  return Edit{.recording_interval = kRecordingInterval};
}

// Blocks the table's writes, moves it to removal->state unless it is there, and completes that operation.
void run_fenced_operation(Context& context, const std::shared_ptr<Removal>& removal, ChangeCallback on_done) {
  // A truncation commutes with the other statements; only writes order it.
  const Ordering ordering{removal->state == OBJECT_STATE_DROPPING ? removal->statement : nullptr, ChangeKind::kRemoval,
                          removal->block ? kRemovalTolerance : kStatementTolerance};
  update_descriptor<TableDescriptor>(
      context, make_table_key(removal->reference),
      [&context, removal](TableDescriptor& table, const RegisterRecord& parent) {
        return edit_removed_table(context, *removal, table, parent);
      },
      [&context, removal, on_done = std::move(on_done)](const UpdatedTable& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const TableDescriptor& table = result->descriptor;
        if (removal->awaited_micros != 0 && !result->is_changed) {
          return wait_for_removal_time(
              context.environment, removal->awaited_micros,
              [&context, removal, on_done = std::move(on_done)](const absl::Status& status) mutable {
                status.ok() ? run_fenced_operation(context, removal, std::move(on_done)) : on_done(status);
              });
        }
        if (!removal->needs_block) {
          // An earlier run's block was decided instead of the last run's edit.
          if (result->is_changed && table.state() == OBJECT_STATE_LIVE &&
              get_store_name(table) == std::exchange(removal->proposed_block_store, {})) {
            return run_fenced_operation(context, removal, std::move(on_done));
          }
          // No node can use the old store any more, so the statement need not wait for a drop's fence.
          const bool is_announced = removal->block && removal->block->announced_revision == result->revision &&
                                    table.state() == removal->state &&
                                    !(table.state() == OBJECT_STATE_DROPPING && removal->needs_types_in_history);
          if (is_announced && table.state() == OBJECT_STATE_DROPPING) {
            announce_drop(context, make_table_key(table), result->revision,
                          make_table_edit(EventMessage::CHANGE_DROPPED, table));
            finish_table_operation(
                context, table, [](const absl::Status& /*status*/) {}, is_announced);
            return on_done(removal->outcome);
          }
          // A concurrent drop is finished too, so that "does not exist" implies that no write is acknowledged any more.
          return finish_table_operation(context, table, report_completion(removal->outcome, std::move(on_done)),
                                        is_announced);
        }
        if (get_block_id(table) == 0) return run_fenced_operation(context, removal, std::move(on_done));
        const StoreName store_name = get_store_name(table);
        removal->first_ballot = result->first_ballot;
        enforce_write_block(
            context, make_table_key(table), table.keyspace_id(), {table.table_id(), result->revision},
            get_block_id(table), removal->statement,
            [store_name](ResultCallback<std::vector<StoreName>> on_listed) { on_listed(std::vector{store_name}); },
            [&context, removal, store_name,
             on_done = std::move(on_done)](const absl::StatusOr<EnforcedBlock>& block) mutable {
              if (!block.ok()) return on_done(block.status());
              removal->block = *block;
              removal->blocked_store = store_name;
              run_fenced_operation(context, removal, std::move(on_done));
            });
      },
      ordering, removal->first_ballot);
}

void remove_table(Context& context, Removal removal, ChangeCallback on_done) {
  send_write_pause(context.environment, make_table_key(removal.reference), removal.statement);
  run_fenced_operation(context, std::make_shared<Removal>(std::move(removal)), std::move(on_done));
}

}  // namespace

RegisterKey make_table_key(const TableReference& reference) {
  return make_descriptor_key(DescriptorKind::kTable, reference.keyspace_name, reference.table_name);
}

absl::StatusOr<KeyspaceDescriptor> resolve_reference(const TableReference& reference, const TableDescriptor& table,
                                                     const RegisterRecord& parent) {
  TIDEMARK_ASSIGN_OR_RETURN(KeyspaceDescriptor keyspace,
                            parse_keyspace(parent, reference.keyspace_name, reference.keyspace_id));
  if (is_visible(table) && table.keyspace_id() == keyspace.keyspace_id()) return keyspace;
  return make_not_found_error(make_table_key(reference));
}

Edit make_alteration_edit(const TableDescriptor& table, bool changes_mutations) {
  Edit edit = make_table_edit(EventMessage::CHANGE_UPDATED, table);
  edit.enforcement = {table.table_id(), changes_mutations};
  return edit;
}

void create_table(Context& context, TableDescriptor table, Conditional conditional, const StatementPointer& statement,
                  ChangeCallback on_done) {
  const auto definition = std::make_shared<const TableDescriptor>(std::move(table));
  const auto is_name_taken = std::make_shared<bool>();
  const auto keyspace_block_id = std::make_shared<uint64_t>();
  const auto needs_clock = std::make_shared<bool>(false);
  const auto awaits_drop = std::make_shared<bool>(false);
  update_descriptor<TableDescriptor>(
      context, make_table_key(*definition),
      [&context, definition, conditional, is_name_taken, keyspace_block_id, needs_clock, awaits_drop, statement](
          TableDescriptor& current, const RegisterRecord& parent) -> absl::StatusOr<Edit> {
        *keyspace_block_id = find_stalled_block(context.environment, parent);
        if (*keyspace_block_id != 0) return Edit{};
        *is_name_taken =
            is_visible(current) && parse_keyspace(parent, definition->keyspace_name(), current.keyspace_id()).ok();
        *awaits_drop = *is_name_taken && conditional == Conditional::kYes && follows_pending_drop(current, statement);
        if (*awaits_drop) return Edit{};
        // The new generation must start above every write that preceded a DROP TABLE IF EXISTS of the missing table.
        const ClockMicros now_micros = context.environment.read_clock().value_or(0);
        *needs_clock =
            now_micros == 0 && statement && current.generation() > 0 && current.state() == OBJECT_STATE_ABSENT;
        if (*needs_clock) return Edit{};
        return edit_new_table(context, *definition, conditional, now_micros, current, parent);
      },
      [&context, definition, conditional, is_name_taken, keyspace_block_id, needs_clock, awaits_drop, statement,
       on_done = std::move(on_done)](const UpdatedTable& result) mutable {
        if (!result.ok()) return on_done(result.status());
        if (!result->is_changed && (*keyspace_block_id != 0 || *awaits_drop || *needs_clock)) {
          auto try_again = [&context, definition, conditional, statement,
                            on_done = std::move(on_done)](const absl::Status& status) mutable {
            status.ok() ? create_table(context, *definition, conditional, statement, std::move(on_done))
                        : on_done(status);
          };
          if (*keyspace_block_id == 0 && *awaits_drop)
            return poll_write_block(context, make_table_key(*definition), result->descriptor, std::move(try_again));
          if (*keyspace_block_id == 0) return wait_for_removal_time(context.environment, 1, std::move(try_again));
          return cancel_write_block<KeyspaceDescriptor>(
              context, make_descriptor_key(DescriptorKind::kKeyspace, definition->keyspace_name()), *keyspace_block_id,
              std::move(try_again));
        }
        if (result->is_changed || *is_name_taken) return on_done(result->is_changed);
        advance_name_release(
            context, result->descriptor,
            [&context, definition, conditional, statement,
             on_done = std::move(on_done)](const absl::Status& status) mutable {
              if (status.ok()) return create_table(context, *definition, conditional, statement, std::move(on_done));
              on_done(absl::UnavailableError(describe_key(make_table_key(*definition)) + " is still being dropped"));
            });
      },
      {statement, ChangeKind::kAddition});
}

void add_attributes(Context& context, const TableReference& reference, std::vector<Attribute> attributes,
                    Conditional conditional, const StatementPointer& statement, ChangeCallback on_done) {
  change_descriptor<TableDescriptor>(
      context, make_table_key(reference),
      [&context, reference, attributes = std::move(attributes), conditional](
          TableDescriptor& table, const RegisterRecord& parent) -> absl::StatusOr<Edit> {
        TIDEMARK_ASSIGN_OR_RETURN(const KeyspaceDescriptor keyspace, resolve_reference(reference, table, parent));
        const int previous_count = table.attributes_size();
        TIDEMARK_RETURN_IF_ERROR(append_attributes(table, attributes, keyspace, conditional));
        if (table.attributes_size() == previous_count) return Edit{.enforcement = {table.table_id()}};
        TIDEMARK_RETURN_IF_ERROR(validate_attributes(context.environment, keyspace, table, previous_count));
        TIDEMARK_RETURN_IF_ERROR(check_counter_table(table, is_counter_store(get_store_name(table))));
        for (int index = previous_count; index < table.attributes_size(); ++index) {
          table.mutable_attributes(index)->set_attribute_id(derive_attribute_id(table, table.attributes(index)));
        }
        if (has_attribute_kind(table, ATTRIBUTE_KIND_STATIC) && !has_attribute_kind(table, ATTRIBUTE_KIND_CLUSTERING)) {
          return absl::InvalidArgumentError("Static columns are only allowed in a table with a clustering column");
        }
        table.set_keyspace_revision(parent.revision());
        Edit edit = make_alteration_edit(table, /*changes_mutations=*/false);
        edit.is_deferrable = true;
        edit.enforcement.definition_copy =
            make_attribute_copy(keyspace, table, previous_count, table.attributes_size());
        if (!edit.enforcement.definition_copy.empty()) edit.first_copied_index = previous_count;
        return edit;
      },
      std::move(on_done), {.statement = statement, .kind = ChangeKind::kAddition, .subject_id = kColumnsSubject});
}

void alter_table(Context& context, const TableReference& reference, Editor<TableOptions> editor,
                 const StatementPointer& statement, ChangeCallback on_done) {
  change_descriptor<TableDescriptor>(
      context, make_table_key(reference),
      [&context, reference, statement, editor = std::move(editor)](
          TableDescriptor& table, const RegisterRecord& parent) -> absl::StatusOr<Edit> {
        TIDEMARK_RETURN_IF_ERROR(resolve_reference(reference, table, parent).status());
        const uint32_t previous_ttl_seconds = table.options().default_ttl_seconds();
        TIDEMARK_ASSIGN_OR_RETURN(const bool needs_release, edit_table_options(table, editor));
        TIDEMARK_RETURN_IF_ERROR(check_counter_table(table, is_counter_store(get_store_name(table))));
        const bool changes_ttl = table.options().default_ttl_seconds() != previous_ttl_seconds;
        if (changes_ttl) {
          table.set_default_ttl_change_micros(std::max(context.environment.read_clock().value_or(0),
                                                       statement ? statement->find_start_micros().value_or(0) : 0));
        }
        Edit edit = make_alteration_edit(table, changes_ttl);
        edit.releases_tombstones = needs_release;
        return edit;
      },
      std::move(on_done), {.statement = statement, .kind = ChangeKind::kReplacement, .subject_id = kOptionsSubject});
}

void truncate_table(Context& context, const TableReference& reference, const StatementPointer& statement,
                    ChangeCallback on_done) {
  remove_table(context, {reference, OBJECT_STATE_TRUNCATING, Conditional::kNo, statement}, std::move(on_done));
}

void drop_table(Context& context, const TableReference& reference, Conditional conditional,
                const StatementPointer& statement, ChangeCallback on_done) {
  remove_table(context, {reference, OBJECT_STATE_DROPPING, conditional, statement}, std::move(on_done));
}

// A delayed statement must not admit the writes that a later removal has ordered before itself.
void begin_removal(const Environment& environment, ObjectState state, ClockMicros removal_micros,
                   TableDescriptor& table) {
  removal_micros = std::max(removal_micros, get_removal_time(environment, table));
  table.mutable_next_generation_start()->set_clock_micros(removal_micros);
  table.clear_write_block();
  table.set_state(state);
}

void finish_truncation(const Environment& environment, TableDescriptor& table) {
  // Release 0.5 leaves the removal time open if its coordinator has no clock.
  const GenerationStart next = table.next_generation_start();
  begin_generation(environment, std::max(table.generation() + 1, next.generation()),
                   next.clock_micros() != 0 ? next.clock_micros() : environment.read_clock().value_or(0), table);
  if (table.has_generation_start()) table.mutable_generation_start()->set_is_truncation(true);
}

void finish_table_operation(Context& context, const TableDescriptor& table, StatusCallback on_done, bool is_announced) {
  if (!is_unfinished_table(table)) return on_done(absl::OkStatus());
  // A drop may have overtaken a truncation of the fenced store; the fence serves either.
  auto edit_fenced_table = [&context, is_announced, state = table.state(), store_name = get_store_name(table)](
                               TableDescriptor& current, const RegisterRecord& parent) {
    // The drop of a keyspace invalidates all of its tables at once.
    const bool is_awaited =
        !is_announced && parse_keyspace(parent, current.keyspace_name(), current.keyspace_id()).ok();
    if (!is_unfinished_table(current) || get_store_name(current) != store_name) {
      // The node that finished the operation may not have notified the caches yet.
      return Edit{.notification = Notification(), .is_awaited = is_awaited};
    }
    if (current.state() == OBJECT_STATE_TRUNCATING) {
      finish_truncation(context.environment, current);
      return Edit{.is_changed = true, .notification = Notification(), .is_awaited = !is_announced};
    }
    current.set_state(OBJECT_STATE_ABSENT);
    current.clear_attributes();
    current.clear_options();
    current.clear_indexes();
    current.clear_index_claims();
    current.clear_has_unpublished_indexes();
    current.clear_write_block();
    Edit edit = make_table_edit(EventMessage::CHANGE_DROPPED, current);
    if (is_announced && state == OBJECT_STATE_DROPPING) edit.notification->clear_event();
    edit.is_awaited = is_awaited;
    return edit;
  };
  const auto make_fence = table.state() == OBJECT_STATE_DROPPING ? make_drop_fence_mutation : make_fence_mutation;
  context.fence_queue.write_fence(table.keyspace_id(), make_fence(get_store_name(table)),
                                  [&context, key = make_table_key(table), edit_fenced_table,
                                   on_done = std::move(on_done)](const absl::Status& status) mutable {
                                    if (!status.ok()) return on_done(status);
                                    finish_removal<TableDescriptor>(context, key, edit_fenced_table,
                                                                    std::move(on_done));
                                  });
}

}  // namespace tidemark::catalog
