#include "catalog/descriptor_update.h"

#include <fmt/format.h>

namespace tidemark::catalog {

Edit make_event_edit(EventMessage::Change change, EventMessage::Target target, uint64_t keyspace_id,
                     const std::string& object_name) {
  Notification notification;
  EventMessage& event = *notification.mutable_event();
  event.set_change(change);
  event.set_target(target);
  event.set_keyspace_id(keyspace_id);
  event.set_object_name(object_name);
  // A new type changes the descriptor of its keyspace, which caches hold.
  notification.set_is_creation(change == EventMessage::CHANGE_CREATED && target != EventMessage::TARGET_TYPE);
  return {.is_changed = true, .notification = std::move(notification)};
}

absl::StatusOr<Edit> skip_or_fail(Conditional conditional, absl::Status error) {
  if (conditional == Conditional::kYes) return Edit{};
  return error;
}

uint64_t generate_object_id(Context& context) {
  return context.environment.scheduler.generate_random() | kFirstUserTableId;
}

void update_record(Context& context, RegisterKey key, RecordEditor editor, UpdateCallback on_done) {
  if (!is_valid_key(key)) {
    return on_done(absl::InvalidArgumentError(fmt::format("a name must have 1 to {} bytes", kMaxNameBytes)));
  }
  const auto notification = std::make_shared<std::optional<Notification>>();
  RegisterUpdate update{.key = key};
  if (has_kind(key.name, DescriptorKind::kTable)) update.parent_name = to_underlying(DescriptorKind::kKeyspace);
  update.updater = [editor = std::move(editor), notification](
                       const RegisterRecord& current,
                       const RegisterRecord& parent) -> absl::StatusOr<std::optional<RegisterChange>> {
    RegisterChange change;
    TIDEMARK_ASSIGN_OR_RETURN(Edit edit, editor(current, parent, change));
    if (!edit.is_changed) return std::nullopt;
    *notification = std::move(edit.notification);
    change.max_counted_records = edit.max_table_count;
    return change;
  };
  context.registers.update_register(std::move(update), [&context, key = std::move(key), notification,
                                                        on_done = std::move(on_done)](
                                                           absl::StatusOr<UpdateResult> result) mutable {
    if (absl::IsOutOfRange(result.status())) {
      return on_done(absl::ResourceExhaustedError(
          fmt::format("Keyspace {} has too many tables: {}", key.partition, std::string(result.status().message()))));
    }
    if (!result.ok()) return on_done(result.status());
    const uint64_t revision = result->record.revision();
    if (revision != 0) context.cache.invalidate_descriptor(make_cache_key(key), revision);
    std::optional<Notification>& message = *notification;
    if (!result->is_changed || !message) return on_done(std::move(result));
    message->set_partition(key.partition);
    message->set_name(key.name);
    message->set_revision(revision);
    if (message->is_creation()) {
      context.notifier.announce_change(*message, [] {});
      return on_done(std::move(result));
    }
    // Waiting lets the client's next request, on any node, normally find the old descriptor invalidated.
    context.notifier.announce_change(
        *message, [result = std::move(result), on_done = std::move(on_done)]() mutable { on_done(std::move(result)); });
  });
}

Callback<absl::Status> report_completion(absl::StatusOr<bool> result, ChangeCallback on_done) {
  return [result = std::move(result), on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (status.ok()) return on_done(std::move(result));
    on_done(absl::DeadlineExceededError(
        fmt::format("the operation has begun and will finish in the background ({})", std::string(status.message()))));
  };
}

}  // namespace tidemark::catalog
