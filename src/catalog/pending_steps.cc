#include "catalog/pending_steps.h"

#include <algorithm>
#include <vector>

#include "catalog/backfill_mode.h"
#include "catalog/definition_copies.h"
#include "catalog/pending_steps.pb.h"
#include "catalog/shard_broadcast.h"

namespace tidemark::catalog {
namespace {

PendingSteps parse_steps(const RegisterRecord& record) {
  PendingSteps steps;
  return steps.ParseFromString(record.pending_steps()) ? steps : PendingSteps();
}

TableDescriptor parse_table(const RegisterRecord& record) {
  return parse_descriptor<TableDescriptor>(record).value_or(TableDescriptor());
}

Notification address_notification(Notification notification, const RegisterKey& key, uint64_t revision) {
  notification.set_partition(key.partition);
  notification.set_name(key.name);
  notification.set_revision(revision);
  return notification;
}

void publish_edit(Context& context, const RegisterKey& key, uint64_t revision, const Edit& edit,
                  StatusCallback on_done) {
  const uint64_t object_id = edit.enforcement.object_id;
  const bool needs_floor = object_id != 0 && revision > 1 && !context.publisher.is_enforced({object_id, revision});
  if (!edit.notification && !needs_floor) return on_done(absl::OkStatus());
  const Notification notification = address_notification(edit.notification.value_or(Notification()), key, revision);
  if (edit.is_awaited) return context.publisher.publish_change(notification, edit.enforcement, std::move(on_done));
  context.publisher.notify_subscribers(notification);
  on_done(absl::OkStatus());
}

void copy_attributes(Context& context, const RegisterRecord& record, int first_index, StatusCallback on_done) {
  const TableDescriptor table = parse_table(record);
  if (!is_visible(table) || first_index >= table.attributes_size()) return on_done(absl::OkStatus());
  context.registers.read_register(
      make_descriptor_key(DescriptorKind::kKeyspace, table.keyspace_name()), replication::ReadLevel::kStrong,
      [&context, table, first_index, revision = record.revision(),
       on_done = std::move(on_done)](const absl::StatusOr<RegisterRecord>& parent) mutable {
        if (!parent.ok()) return on_done(parent.status());
        const auto keyspace = parse_descriptor<KeyspaceDescriptor>(*parent).value_or(KeyspaceDescriptor());
        const std::string copy = make_attribute_copy(keyspace, table, first_index, table.attributes_size());
        if (copy.empty() || !is_expected_keyspace(keyspace, table.keyspace_id())) return on_done(absl::OkStatus());
        write_to_all_shards(context.environment, make_copy_mutation(copy, revision), std::move(on_done));
      });
}

}  // namespace

PlannedSteps plan_steps(const Context& context, const RegisterRecord& current, const Edit& edit) {
  const uint64_t object_id = edit.enforcement.object_id;
  if (!edit.is_awaited || (!edit.notification && object_id == 0)) return {current.pending_steps()};
  PendingSteps steps = parse_steps(current);
  auto& floors = *steps.mutable_floors();
  const auto is_covered = [&](const PendingFloor& floor) {
    return floor.object_id() == object_id || context.publisher.is_enforced({floor.object_id(), floor.revision()});
  };
  floors.erase(std::remove_if(floors.begin(), floors.end(), is_covered), floors.end());
  const bool includes_earlier_steps = !floors.empty() || steps.has_first_copied_index() || steps.releases_tombstones();
  steps.set_revision(current.revision() + 1);
  steps.clear_event();
  if (edit.notification && edit.notification->has_event()) *steps.mutable_event() = edit.notification->event();
  if (object_id != 0) {
    PendingFloor& floor = *floors.Add();
    floor.set_object_id(object_id);
    floor.set_revision(steps.revision());
  }
  if (edit.first_copied_index &&
      (!steps.has_first_copied_index() || *edit.first_copied_index < steps.first_copied_index()))
    steps.set_first_copied_index(*edit.first_copied_index);
  if (edit.releases_tombstones) steps.set_releases_tombstones(true);
  return {steps.SerializeAsString(), includes_earlier_steps};
}

void run_edit_steps(Context& context, const RegisterKey& key, const RegisterRecord& record, const Edit& edit,
                    StatusCallback on_done) {
  if (!edit.releases_tombstones) return publish_edit(context, key, record.revision(), edit, std::move(on_done));
  publish_edit(
      context, key, record.revision(), edit,
      [&context, table = parse_table(record), on_done = std::move(on_done)](const absl::Status& status) mutable {
        status.ok() ? release_backfill_store(context, table, std::move(on_done)) : on_done(status);
      });
}

uint64_t get_pending_revision(const RegisterRecord& record) { return parse_steps(record).revision(); }

bool has_pending_floor(const RegisterRecord& record, uint64_t max_revision) {
  const PendingSteps steps = parse_steps(record);
  return std::ranges::any_of(steps.floors(),
                             [&](const PendingFloor& floor) { return floor.revision() <= max_revision; });
}

void finish_pending_steps(Context& context, const RegisterKey& key, const RegisterRecord& record,
                          StatusCallback on_done) {
  if (record.pending_steps().empty()) return on_done(absl::OkStatus());
  const PendingSteps steps = parse_steps(record);
  std::vector<std::function<void(StatusCallback)>> tasks;
  const auto add_publication = [&](uint64_t revision, uint64_t object_id) {
    Edit edit{.notification = Notification(), .enforcement = {object_id}};
    // Watchers that have subscribed since then must not get the event of an earlier revision.
    if (revision == record.revision() && revision == steps.revision() && steps.has_event())
      *edit.notification->mutable_event() = steps.event();
    tasks.emplace_back(
        [=, &context](StatusCallback on_step) { publish_edit(context, key, revision, edit, std::move(on_step)); });
  };
  for (const PendingFloor& floor : steps.floors()) {
    if (!context.publisher.is_enforced({floor.object_id(), floor.revision()}))
      add_publication(floor.revision(), floor.object_id());
  }
  if (std::ranges::count(steps.floors(), steps.revision(), &PendingFloor::revision) == 0)
    add_publication(steps.revision(), /*object_id=*/0);
  if (steps.has_first_copied_index()) {
    tasks.emplace_back(
        [&context, record, first_index = static_cast<int>(steps.first_copied_index())](StatusCallback on_step) {
          copy_attributes(context, record, first_index, std::move(on_step));
        });
  }
  if (steps.releases_tombstones()) {
    tasks.emplace_back([&context, table = parse_table(record)](StatusCallback on_step) {
      release_backfill_store(context, table, std::move(on_step));
    });
  }
  run_steps(
      tasks.size(), tasks.size(), [tasks](size_t index, StatusCallback on_step) { tasks[index](std::move(on_step)); },
      [&context, key, record, on_done = std::move(on_done)](const absl::Status& status) mutable {
        if (status.ok()) context.registers.clear_pending_steps(key, record);
        on_done(status);
      });
}

}  // namespace tidemark::catalog
