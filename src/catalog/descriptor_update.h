#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/status_macros.h"
#include "catalog/catalog.h"
#include "catalog/change_notifier.h"
#include "catalog/change_publisher.h"
#include "catalog/descriptor_records.h"
#include "catalog/environment.h"
#include "catalog/fence_queue.h"
#include "catalog/node_cache.h"
#include "catalog/paxos/register_client.h"
#include "catalog/statement_times.h"

namespace tidemark::catalog {

// What the operations of one loop share. It outlives them.
struct Context {
  const Environment& environment;
  RegisterClient registers;
  NodeCache& cache;
  ChangeNotifier& notifier;
  ChangePublisher& publisher;
  FenceQueue fence_queue{environment};
};

// What an edit did to its descriptor. The default value is "nothing".
struct Edit {
  bool is_changed = false;
  std::optional<Notification> notification;  // Announced after the change; its key and revision are filled in then.
  std::optional<uint32_t> max_table_count;   // For a new table.
  // Also applies without a change: the statement may repeat one that timed out before its floor was raised.
  Enforcement enforcement;
  bool is_awaited = true;  // The statement returns only after the caches have been invalidated.
  // Set if the statement succeeds without a change. It still writes a revision if that advances the recorded start by
  // more than this, so that no earlier statement or open proposal can undo it.
  std::optional<Duration> recording_interval;
  bool is_recorded = false;  // Assigned: it writes that revision.
  // The first attribute in enforcement.definition_copy, which extends to the table's last one.
  std::optional<uint32_t> first_copied_index;
  bool releases_tombstones = false;  // release_backfill_store follows the floor.
  // It commutes with all other alterations, so check_statement_times accepts it after a later one.
  bool is_deferrable = false;
};

// A change that no other node needs to hear of.
inline Edit make_silent_edit() { return {.is_changed = true}; }

// A change that clients see as a schema event.
Edit make_event_edit(EventMessage::Change change, EventMessage::Target target, uint64_t keyspace_id,
                     const std::string& object_name = {});

// Returns no change for a conditional statement, and `error` otherwise.
absl::StatusOr<Edit> skip_or_fail(Conditional conditional, absl::Status error,
                                  Duration recording_interval = kRecordingInterval);

// Returns ResourceExhausted if no statement may grow a descriptor to `size_bytes`.
absl::Status check_definition_size(size_t size_bytes);

// Returns a random id for a keyspace, table or role, outside the ids of system stores.
uint64_t generate_object_id(Context& context);

template <typename Descriptor>
struct Updated {
  bool is_changed = false;
  uint64_t revision = 0;
  Descriptor descriptor;  // At least as recent as the change.
  FirstBallot first_ballot;
};

// `parent` is the keyspace's record for a table, and empty otherwise. Like a RegisterUpdater, it may run several times.
template <typename Descriptor>
using DescriptorEditor = std::function<absl::StatusOr<Edit>(Descriptor& descriptor, const RegisterRecord& parent)>;

// As a RegisterUpdater that returns the new value in `change`.
using RecordEditor = std::function<absl::StatusOr<Edit>(const RegisterRecord& current, const RegisterRecord& parent,
                                                        RegisterChange& change)>;

// Updates the register, then this node's cache, then runs the steps of the edit (catalog/pending_steps.h).
void update_record(Context& context, RegisterKey key, const RecordEditor& editor, UpdateCallback on_done,
                   FirstBallot first_ballot = {}, UpdatePriority priority = UPDATE_PRIORITY_NORMAL);

inline UpdatePriority get_update_priority(const Ordering& ordering) {
  if (ordering.role_authority == RoleAuthority::kDelegated) return UPDATE_PRIORITY_LOW;
  const bool may_restrict =
      ordering.role_authority == RoleAuthority::kSuperuser && ordering.kind != ChangeKind::kAddition;
  return may_restrict ? UPDATE_PRIORITY_HIGH : UPDATE_PRIORITY_NORMAL;
}

// As update_record, on the parsed descriptor, whose unknown fields are preserved.
template <typename Descriptor>
void update_descriptor(Context& context, RegisterKey key, DescriptorEditor<Descriptor> editor,
                       ResultCallback<Updated<Descriptor>> on_done, const Ordering& ordering = {},
                       FirstBallot first_ballot = {}) {
  auto edit_record = [&context, ordering, editor = std::move(editor)](const RegisterRecord& current,
                                                                      const RegisterRecord& parent,
                                                                      RegisterChange& change) -> absl::StatusOr<Edit> {
    TIDEMARK_ASSIGN_OR_RETURN(Descriptor descriptor, parse_descriptor<Descriptor>(current));
    StatementTimes times = complete_statement_times(descriptor.statement_times(), descriptor.change_micros());
    const bool was_visible = is_visible(descriptor);
    TIDEMARK_ASSIGN_OR_RETURN(Edit edit, editor(descriptor, parent));
    if (edit.is_changed) TIDEMARK_RETURN_IF_ERROR(check_statement_times(ordering, times));
    if (edit.is_changed && ordering.statement != nullptr && ordering.statement->is_size_limited() &&
        ordering.kind != ChangeKind::kRemoval && descriptor.ByteSizeLong() > current.value().size()) {
      TIDEMARK_RETURN_IF_ERROR(check_definition_size(descriptor.ByteSizeLong()));
    }
    descriptor.set_change_micros(context.environment.read_clock().value_or(descriptor.change_micros()));
    const Duration advance = record_statement(ordering, edit.is_changed, descriptor.change_micros(), times);
    edit.is_recorded = edit.recording_interval && advance > *edit.recording_interval;
    if (!was_visible && is_visible(descriptor)) times.set_creation_micros(times.addition_micros());
    times.set_change_micros(descriptor.change_micros());
    *descriptor.mutable_statement_times() = std::move(times);
    change.value = descriptor.SerializeAsString();
    change.is_counted = std::is_same_v<Descriptor, TableDescriptor> && is_visible(descriptor);
    // A value that cannot be parsed again would make the name unusable.
    if (edit.is_changed && !descriptor.ParseFromString(change.value)) {
      return absl::InvalidArgumentError("a name, type or option is not valid UTF-8");
    }
    return edit;
  };
  update_record(
      context, std::move(key), std::move(edit_record),
      [on_done = std::move(on_done)](const absl::StatusOr<UpdateResult>& result) mutable {
        if (!result.ok()) return on_done(result.status());
        absl::StatusOr<Descriptor> descriptor = parse_descriptor<Descriptor>(result->record);
        if (!descriptor.ok()) return on_done(descriptor.status());
        on_done(Updated<Descriptor>{result->is_changed, result->record.revision(), *std::move(descriptor),
                                    result->first_ballot});
      },
      std::move(first_ballot), get_update_priority(ordering));
}

// As update_descriptor, for a statement that consists of this one update.
template <typename Descriptor>
void change_descriptor(Context& context, RegisterKey key, DescriptorEditor<Descriptor> editor, ChangeCallback on_done,
                       const Ordering& ordering = {}) {
  update_descriptor<Descriptor>(
      context, std::move(key), std::move(editor),
      [on_done = std::move(on_done)](const absl::StatusOr<Updated<Descriptor>>& result) mutable {
        result.ok() ? on_done(result->is_changed) : on_done(result.status());
      },
      ordering);
}

// Returns the callback for the later steps of an operation whose first step has taken effect. It yields `result` on
// success; a failure becomes DeadlineExceeded, since a replica will finish the operation.
Callback<absl::Status> report_completion(absl::StatusOr<bool> result, ChangeCallback on_done);

}  // namespace tidemark::catalog
