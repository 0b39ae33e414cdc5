#include "catalog/keyspace_operations.h"

#include "catalog/fence_collector.h"
#include "catalog/removal_notice.h"
#include "catalog/restore_mark.h"
#include "catalog/role_operations.h"
#include "catalog/table_operations.h"
#include "catalog/type_operations.h"
#include "catalog/write_block.h"
#include "catalog/write_pause.h"

namespace tidemark::catalog {
namespace {

using UpdatedKeyspace = absl::StatusOr<Updated<KeyspaceDescriptor>>;

// A dropped table has one fence write in flight per shard.
constexpr size_t kMaxConcurrentTables = 64;

RegisterKey make_keyspace_key(const std::string& name) { return make_descriptor_key(DescriptorKind::kKeyspace, name); }

Edit make_keyspace_edit(EventMessage::Change change, const KeyspaceDescriptor& keyspace) {
  return make_event_edit(change, EventMessage::TARGET_KEYSPACE, keyspace.keyspace_id());
}

// Tells an archiver up to which time the history is complete.
void record_history_change(const Environment& environment, uint32_t previous_seconds, KeyspaceOptions& options) {
  constexpr int kMaxChangeCount = 8;
  // The entry with change_count 0 holds the retention at the creation.
  if (options.history_change_count() == 0 && previous_seconds != 0)
    options.add_history_changes()->set_retention_seconds(previous_seconds);
  options.set_history_change_count(options.history_change_count() + 1);
  if (options.history_changes_size() == kMaxChangeCount) options.mutable_history_changes()->DeleteSubrange(0, 1);
  HistoryChange& change = *options.add_history_changes();
  change.set_change_count(options.history_change_count());
  change.set_clock_micros(environment.read_clock().value_or(0));
  change.set_retention_seconds(options.history_retention_seconds());
}

// Always writes a new revision, so that no proposal from before the keyspace's drop can still take effect.
void drop_proposed_table(Context& context, const RegisterKey& key, uint64_t keyspace_id, ClockMicros removal_micros,
                         bool is_announced, StatusCallback on_done) {
  update_descriptor<TableDescriptor>(
      context, key,
      [&context, keyspace_id, removal_micros](TableDescriptor& table, const RegisterRecord& /*parent*/) {
        if (is_visible(table) && table.keyspace_id() == keyspace_id)
          begin_removal(context.environment, OBJECT_STATE_DROPPING, removal_micros, table);
        return make_silent_edit();
      },
      [=, &context, on_done = std::move(on_done)](const absl::StatusOr<Updated<TableDescriptor>>& result) mutable {
        if (!result.ok()) return on_done(result.status());
        finish_table_operation(context, result->descriptor, std::move(on_done),
                               is_announced && result->descriptor.keyspace_id() == keyspace_id);
      });
}

// Drops every table that was ever proposed in `keyspace`, whose `revision` is published.
void drop_tables(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision, bool is_announced,
                 StatusCallback on_done) {
  context.registers.list_children(
      make_keyspace_key(keyspace.name()), revision,
      [&context, keyspace_name = keyspace.name(), keyspace_id = keyspace.keyspace_id(),
       removal_micros = keyspace.removal_micros(), is_announced,
       on_done = std::move(on_done)](const absl::StatusOr<ProposedRevisions>& proposals) mutable {
        if (!proposals.ok()) return on_done(proposals.status());
        std::vector<RegisterKey> keys;
        for (const auto& [name, proposed_revision] : *proposals) {
          if (has_kind(name, DescriptorKind::kTable)) keys.push_back({keyspace_name, name});
        }
        const auto drop_table = [=, &context](size_t index, StatusCallback on_dropped) {
          drop_proposed_table(context, keys[index], keyspace_id, removal_micros, is_announced, std::move(on_dropped));
        };
        run_steps(keys.size(), kMaxConcurrentTables, drop_table, std::move(on_done));
      });
}

struct KeyspaceCreation {
  std::shared_ptr<const KeyspaceDescriptor> definition;
  RolePointer creator;
  Conditional conditional{};
  StatementPointer statement;
  std::optional<Grant> reservation;  // From reserve_keyspace_id.

  [[nodiscard]] bool needs_reservation(const KeyspaceDescriptor& current) const {
    return creator != nullptr && current.state() == OBJECT_STATE_ABSENT &&
           (!reservation || reservation->previous_keyspace_id() != current.keyspace_id());
  }
};

// The grant precedes the keyspace, so that no interruption leaves a keyspace without it.
void run_creation(Context& context, const KeyspaceCreation& creation, ChangeCallback on_done) {
  const RegisterKey key = make_keyspace_key(creation.definition->name());
  const auto awaits_drop = std::make_shared<bool>();  // As of the editor's last run.
  update_descriptor<KeyspaceDescriptor>(
      context, key,
      [&context, key, creation, awaits_drop](KeyspaceDescriptor& current,
                                             const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
        *awaits_drop = creation.conditional == Conditional::kYes && follows_pending_drop(current, creation.statement);
        if (*awaits_drop) return Edit{};
        if (is_visible(current))
          return skip_or_fail(creation.conditional, make_already_exists_error(key), kCreationRecordingInterval);
        if (current.state() != OBJECT_STATE_ABSENT || creation.needs_reservation(current)) return Edit{};
        current = *creation.definition;
        // The history lacks the rows that a restore writes.
        if (get_restore_mark(current.options()).phase != RestorePhase::kNone)
          current.mutable_options()->set_history_change_count(1);
        current.mutable_options()->clear_history_changes();
        current.clear_write_block();
        current.clear_pending_field();
        current.set_keyspace_id(creation.reservation ? creation.reservation->keyspace_id()
                                                     : generate_object_id(context));
        current.set_state(OBJECT_STATE_LIVE);
        return make_keyspace_edit(EventMessage::CHANGE_CREATED, current);
      },
      [&context, key, creation, awaits_drop, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        if (!result->is_changed && *awaits_drop) {
          return poll_write_block(
              context, key, result->descriptor,
              [&context, creation, on_done = std::move(on_done)](const absl::Status& status) mutable {
                status.ok() ? run_creation(context, creation, std::move(on_done)) : on_done(status);
              });
        }
        if (result->is_changed || is_visible(result->descriptor)) return on_done(result->is_changed);
        if (creation.needs_reservation(result->descriptor)) {
          return reserve_keyspace_id(
              context, creation.creator, key.partition, result->descriptor.keyspace_id(),
              [&context, creation = creation, on_done = std::move(on_done)](absl::StatusOr<Grant> grant) mutable {
                if (!grant.ok()) return on_done(grant.status());
                creation.reservation = *std::move(grant);
                run_creation(context, creation, std::move(on_done));
              });
        }
        finish_keyspace_drop(
            context, result->descriptor, result->revision,
            [&context, key, creation, on_done = std::move(on_done)](const absl::Status& status) mutable {
              if (status.ok()) return run_creation(context, creation, std::move(on_done));
              on_done(absl::UnavailableError(describe_key(key) + " is still being dropped"));
            });
      },
      {creation.statement, ChangeKind::kAddition});
}

struct KeyspaceDrop {
  RegisterKey key;
  uint64_t keyspace_id = 0;
  Conditional conditional{};
  StatementPointer statement;
  std::optional<EnforcedBlock> block;
  FirstBallot first_ballot;
};

// The listing fails if a table has a statement that started after `statement`.
StoreLister make_store_lister(Context& context, const Updated<KeyspaceDescriptor>& keyspace,
                              const StatementPointer& statement) {
  return [&context, keyspace, statement](ResultCallback<std::vector<StoreName>> on_done) {
    const auto store_names = std::make_shared<std::vector<StoreName>>();
    const auto order_status = std::make_shared<absl::Status>();
    const Ordering ordering{statement, ChangeKind::kRemoval, kRemovalTolerance};
    list_settled_tables(
        context, keyspace.descriptor, keyspace.revision,
        [store_names, order_status, ordering](const std::vector<TableDescriptor>& tables) {
          for (const TableDescriptor& table : tables) {
            store_names->push_back(get_store_name(table));
            order_status->Update(check_statement_times(
                ordering, complete_statement_times(table.statement_times(), table.change_micros())));
          }
        },
        [store_names, order_status, on_done = std::move(on_done)](const absl::Status& status) mutable {
          order_status->Update(status);
          order_status->ok() ? on_done(std::move(*store_names)) : on_done(*order_status);
        });
  };
}

// Blocks the writes of all tables, marks the keyspace as dropping, and completes the drop.
void run_drop(Context& context, const KeyspaceDrop& drop, ChangeCallback on_done) {
  const auto needs_block = std::make_shared<bool>();  // As of the editor's last run.
  update_descriptor<KeyspaceDescriptor>(
      context, drop.key,
      [&context, drop, needs_block](KeyspaceDescriptor& keyspace,
                                    const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
        *needs_block = false;
        if (!is_expected_keyspace(keyspace, drop.keyspace_id)) {
          const bool is_satisfied = drop.conditional == Conditional::kYes && !is_visible(keyspace);
          return is_satisfied ? Edit{.recording_interval = kRecordingInterval} : Edit{};
        }
        *needs_block = !drop.block || get_block_id(keyspace) != drop.block->block_id;
        if (*needs_block && drop.block) TIDEMARK_RETURN_IF_ERROR(check_unblocked_drop(drop.statement, keyspace));
        if (*needs_block) return add_write_block(context, keyspace);
        keyspace.clear_write_block();
        keyspace.set_state(OBJECT_STATE_DROPPING);
        keyspace.set_removal_micros(drop.block->removal_micros);
        return make_silent_edit();
      },
      [&context, drop, needs_block, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        if (!*needs_block) {
          absl::StatusOr<bool> outcome = result->is_changed;
          if (!result->is_changed && drop.conditional == Conditional::kNo) outcome = make_not_found_error(drop.key);
          // No node can use the tables any more, so the statement need not wait for their drops.
          if (drop.block && drop.block->announced_revision == result->revision &&
              result->descriptor.state() == OBJECT_STATE_DROPPING) {
            announce_drop(context, drop.key, result->revision,
                          make_keyspace_edit(EventMessage::CHANGE_DROPPED, result->descriptor));
            finish_keyspace_drop(
                context, result->descriptor, result->revision, [](const absl::Status& /*status*/) {},
                /*is_announced=*/true);
            return on_done(std::move(outcome));
          }
          return finish_keyspace_drop(context, result->descriptor, result->revision,
                                      report_completion(std::move(outcome), std::move(on_done)));
        }
        const KeyspaceDescriptor& keyspace = result->descriptor;
        if (get_block_id(keyspace) == 0) return run_drop(context, drop, std::move(on_done));
        enforce_write_block(context, drop.key, keyspace.keyspace_id(), {keyspace.keyspace_id(), result->revision},
                            get_block_id(keyspace), drop.statement, make_store_lister(context, *result, drop.statement),
                            [&context, drop = drop, first_ballot = result->first_ballot,
                             on_done = std::move(on_done)](const absl::StatusOr<EnforcedBlock>& block) mutable {
                              if (!block.ok()) return on_done(block.status());
                              drop.block = *block;
                              drop.first_ballot = first_ballot;
                              run_drop(context, drop, std::move(on_done));
                            });
      },
      {drop.statement, ChangeKind::kRemoval, drop.block ? kRemovalTolerance : kStatementTolerance}, drop.first_ballot);
}

}  // namespace

DescriptorEditor<KeyspaceDescriptor> require_keyspace(const std::string& keyspace_name, uint64_t keyspace_id,
                                                      std::function<absl::StatusOr<Edit>(KeyspaceDescriptor&)> editor) {
  return [keyspace_name, keyspace_id, editor = std::move(editor)](
             KeyspaceDescriptor& keyspace, const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
    if (!is_expected_keyspace(keyspace, keyspace_id)) return make_not_found_error(make_keyspace_key(keyspace_name));
    return editor(keyspace);
  };
}

void create_keyspace(Context& context, KeyspaceDescriptor keyspace, const RolePointer& creator, Conditional conditional,
                     const StatementPointer& statement, ChangeCallback on_done) {
  run_creation(context,
               {std::make_shared<const KeyspaceDescriptor>(std::move(keyspace)), creator, conditional, statement},
               std::move(on_done));
}

void alter_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id,
                    Editor<KeyspaceOptions> editor, const StatementPointer& statement, ChangeCallback on_done) {
  auto edit_options = [&context, editor = std::move(editor)](KeyspaceDescriptor& keyspace) -> absl::StatusOr<Edit> {
    KeyspaceOptions& options = *keyspace.mutable_options();
    const uint32_t previous_seconds = options.history_retention_seconds();
    TIDEMARK_RETURN_IF_ERROR(editor(options));
    if (options.history_retention_seconds() != previous_seconds)
      record_history_change(context.environment, previous_seconds, options);
    Edit edit = make_keyspace_edit(EventMessage::CHANGE_UPDATED, keyspace);
    // A write that was planned earlier may lack its tag.
    if (options.history_retention_seconds() != 0) edit.enforcement = {keyspace.keyspace_id()};
    return edit;
  };
  change_descriptor<KeyspaceDescriptor>(context, make_keyspace_key(keyspace_name),
                                        require_keyspace(keyspace_name, keyspace_id, std::move(edit_options)),
                                        std::move(on_done), {statement, ChangeKind::kReplacement});
}

void drop_keyspace(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, Conditional conditional,
                   const StatementPointer& statement, ChangeCallback on_done) {
  send_write_pause(context.environment, make_keyspace_key(keyspace_name), statement);
  run_drop(context, {make_keyspace_key(keyspace_name), keyspace_id, conditional, statement}, std::move(on_done));
}

void list_settled_tables(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                         std::function<void(const std::vector<TableDescriptor>&)> visit_tables,
                         StatusCallback on_done) {
  // The last step of a table's drop copies the keyspace's types into the history, so no type is dropped before it.
  const bool finishes_drops =
      keyspace.options().history_retention_seconds() != 0 && find_marked_type(keyspace) != nullptr;
  const auto dropping_tables = std::make_shared<std::vector<TableDescriptor>>();
  auto visit_records = [keyspace_id = keyspace.keyspace_id(), finishes_drops, dropping_tables,
                        visit_tables = std::move(visit_tables)](const RegisterRecords& records) -> absl::Status {
    std::vector<TableDescriptor> tables;
    for (const auto& [name, record] : records) {
      if (!has_kind(name, DescriptorKind::kTable)) continue;
      TIDEMARK_ASSIGN_OR_RETURN(TableDescriptor table, parse_descriptor<TableDescriptor>(record));
      if (finishes_drops && table.state() == OBJECT_STATE_DROPPING) dropping_tables->push_back(table);
      if (is_visible(table) && table.keyspace_id() == keyspace_id) tables.push_back(std::move(table));
    }
    visit_tables(tables);
    return absl::OkStatus();
  };
  auto finish_drops = [&context, dropping_tables, on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (!status.ok() || dropping_tables->empty()) return on_done(status);
    const auto finish_drop = [&context, dropping_tables](size_t index, StatusCallback on_finished) {
      finish_table_operation(context, (*dropping_tables)[index], std::move(on_finished));
    };
    run_steps(dropping_tables->size(), kMaxConcurrentTables, finish_drop, std::move(on_done));
  };
  context.registers.settle_children(make_keyspace_key(keyspace.name()), revision, std::move(visit_records),
                                    std::move(finish_drops));
}

void finish_keyspace_drop(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision,
                          StatusCallback on_done, bool is_announced) {
  if (keyspace.state() != OBJECT_STATE_DROPPING) return on_done(absl::OkStatus());
  const uint64_t keyspace_id = keyspace.keyspace_id();
  auto free_name = [keyspace_id, is_announced](KeyspaceDescriptor& current, const RegisterRecord& /*parent*/) {
    if (current.state() != OBJECT_STATE_DROPPING || current.keyspace_id() != keyspace_id) return Edit{};
    current.set_state(OBJECT_STATE_ABSENT);
    current.clear_options();
    current.clear_removal_micros();
    current.clear_user_types();
    current.clear_pending_field();
    if (is_announced) return Edit{.is_changed = true, .notification = Notification(), .is_awaited = false};
    return make_keyspace_edit(EventMessage::CHANGE_DROPPED, current);
  };
  const auto start_step = [&context, keyspace, revision, is_announced](size_t index, StatusCallback on_step) {
    if (index == 0) return drop_tables(context, keyspace, revision, is_announced, std::move(on_step));
    // No table has this id. The fence tells the FenceCollector that the keyspace's floor is obsolete.
    context.fence_queue.write_fence(keyspace.keyspace_id(),
                                    make_drop_fence_mutation({.table_id = keyspace.keyspace_id()}), std::move(on_step));
  };
  run_steps(2, 2, start_step,
            [&context, key = make_keyspace_key(keyspace.name()), free_name,
             on_done = std::move(on_done)](const absl::Status& status) mutable {
              if (!status.ok()) return on_done(status);
              finish_removal<KeyspaceDescriptor>(context, key, free_name, std::move(on_done));
            });
}

}  // namespace tidemark::catalog
