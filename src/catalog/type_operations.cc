#include "catalog/type_operations.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "base/check.h"
#include "catalog/keyspace_operations.h"
#include "catalog/type_usage.h"

namespace tidemark::catalog {
namespace {

using UpdatedKeyspace = absl::StatusOr<Updated<KeyspaceDescriptor>>;

absl::Status make_type_in_use_error(const std::string& keyspace_name, const std::string& type_name,
                                    const std::string& user) {
  return absl::InvalidArgumentError(
      fmt::format("Cannot drop user type '{}.{}' as it is still used by {}", keyspace_name, type_name, user));
}

Edit make_type_edit(EventMessage::Change change, const KeyspaceDescriptor& keyspace, const std::string& type_name) {
  return make_event_edit(change, EventMessage::TARGET_TYPE, keyspace.keyspace_id(), type_name);
}

Ordering make_type_ordering(const StatementPointer& statement, ChangeKind kind, const std::string& type_name) {
  return {.statement = statement,
          .kind = kind,
          .subject_id = get_type_subject(type_name),
          .group_subject_id = kAllTypesSubject};
}

// Returns how long `statement`, a creation without effect, must wait before it records its start. Each revision of
// `keyspace` restarts its tables' proposals, so the recording pauses for kCreationRecordingInterval once per period.
Duration get_recording_delay(const Context& context, const KeyspaceDescriptor& keyspace,
                             const StatementPointer& statement) {
  constexpr ClockMicros kPauseMicros = kCreationRecordingInterval / std::chrono::microseconds(1);
  constexpr ClockMicros kPeriodMicros = kPauseMicros * 3 / 2;
  const auto& subjects = keyspace.statement_times().subjects();
  const auto group =
      absl::c_find_if(subjects, [](const SubjectTimes& subject) { return subject.subject_id() == kAllTypesSubject; });
  if (statement == nullptr || group == subjects.end()) return {};
  const ClockMicros recorded_micros = group->addition_micros();
  if (statement->find_start_micros() <= recorded_micros + kRecordingInterval / std::chrono::microseconds(1)) return {};
  const ClockMicros now_micros = context.environment.read_clock().value_or(0);
  const ClockMicros resume_micros = recorded_micros + kPauseMicros;
  if (now_micros / kPeriodMicros <= recorded_micros / kPeriodMicros || now_micros >= resume_micros) return {};
  return std::chrono::microseconds(resume_micros - now_micros);
}

absl::StatusOr<Edit> mark_type(KeyspaceDescriptor& keyspace, const std::string& type_name, uint64_t drop_id,
                               Conditional conditional) {
  const int index = find_type_index(keyspace, type_name);
  if (index < 0) return skip_or_fail(conditional, make_missing_type_error(keyspace.name(), type_name));
  for (const UserType& other : keyspace.user_types()) {
    if (uses_type(other.fields(), type_name)) {
      return make_type_in_use_error(keyspace.name(), type_name, "user type " + other.name());
    }
  }
  const PendingField& pending = keyspace.pending_field();
  if (pending.type_name() == type_name || absl::c_linear_search(pending.field().user_type_names(), type_name)) {
    return make_type_in_use_error(keyspace.name(), type_name, "a concurrent ALTER TYPE");
  }
  if (keyspace.user_types(index).drop_id() == 0) keyspace.mutable_user_types(index)->set_drop_id(drop_id);
  return make_silent_edit();
}

}  // namespace

void create_type(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, UserType type,
                 Conditional conditional, const StatementPointer& statement, ChangeCallback on_done) {
  type.clear_drop_id();
  const Ordering ordering = make_type_ordering(statement, ChangeKind::kAddition, type.name());
  const auto is_being_dropped = std::make_shared<bool>();  // As of the editor's last run.
  const auto recording_delay = std::make_shared<Duration>();
  auto add_type = [&context, type, statement, is_being_dropped, recording_delay,
                   conditional](KeyspaceDescriptor& keyspace) -> absl::StatusOr<Edit> {
    const int index = find_type_index(keyspace, type.name());
    *is_being_dropped = conditional == Conditional::kYes && is_type_marked(keyspace, type.name());
    const bool is_skipped = conditional == Conditional::kYes && index >= 0 && !*is_being_dropped;
    *recording_delay = is_skipped ? get_recording_delay(context, keyspace, statement) : Duration::zero();
    if (*is_being_dropped || *recording_delay > Duration::zero()) return Edit{};
    if (index >= 0) {
      return skip_or_fail(
          conditional, absl::AlreadyExistsError(fmt::format("A user type with name '{}' already exists", type.name())));
    }
    for (const TypeField& field : type.fields()) {
      TIDEMARK_RETURN_IF_ERROR(check_types_usable(keyspace, field.user_type_names()));
    }
    (*keyspace.add_user_types() = type).set_type_id(generate_object_id(context));
    TIDEMARK_RETURN_IF_ERROR(validate_new_uses(context.environment, keyspace, {.type_names = {type.name()}}));
    return make_type_edit(EventMessage::CHANGE_CREATED, keyspace, type.name());
  };
  update_descriptor<KeyspaceDescriptor>(
      context, make_descriptor_key(DescriptorKind::kKeyspace, keyspace_name),
      require_keyspace(keyspace_name, keyspace_id, std::move(add_type)),
      [=, &context, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const bool is_deferred = *recording_delay > Duration::zero();
        if (result->is_changed || (!*is_being_dropped && !is_deferred)) return on_done(result->is_changed);
        StatusCallback repeat_creation = [=, &context,
                                          on_done = std::move(on_done)](const absl::Status& status) mutable {
          if (!status.ok()) return on_done(status);
          create_type(context, keyspace_name, keyspace_id, type, conditional, statement, std::move(on_done));
        };
        if (is_deferred) {
          context.environment.scheduler.schedule_task(
              *recording_delay,
              [repeat_creation = std::move(repeat_creation)]() mutable { repeat_creation(absl::OkStatus()); });
          return;
        }
        settle_type_drop(context, *result, type.name(), std::move(repeat_creation));
      },
      ordering);
}

void drop_type(Context& context, const std::string& keyspace_name, uint64_t keyspace_id, const std::string& type_name,
               Conditional conditional, const StatementPointer& statement, ChangeCallback on_done) {
  const uint64_t drop_id = generate_object_id(context);
  update_descriptor<KeyspaceDescriptor>(
      context, make_descriptor_key(DescriptorKind::kKeyspace, keyspace_name),
      [=](KeyspaceDescriptor& keyspace, const RegisterRecord& /*parent*/) {
        if (is_expected_keyspace(keyspace, keyspace_id)) return mark_type(keyspace, type_name, drop_id, conditional);
        return skip_or_fail(conditional, make_missing_type_error(keyspace_name, type_name));
      },
      [&context, type_name, on_done = std::move(on_done)](const UpdatedKeyspace& result) mutable {
        if (!result.ok()) return on_done(result.status());
        const KeyspaceDescriptor& keyspace = result->descriptor;
        const int index = find_type_index(keyspace, type_name);
        if (!result->is_changed || index < 0) return on_done(result->is_changed);
        if (keyspace.user_types(index).drop_id() == 0) {
          return on_done(absl::DeadlineExceededError("a concurrent DROP TYPE finished first; its result is unknown"));
        }
        finish_type_drop(context, keyspace, result->revision, keyspace.user_types(index),
                         [on_done = std::move(on_done)](const absl::Status& status) mutable {
                           if (absl::IsInvalidArgument(status)) return on_done(status);
                           report_completion(true, std::move(on_done))(status);
                         });
      },
      make_type_ordering(statement, ChangeKind::kRemoval, type_name));
}

const UserType* find_marked_type(const KeyspaceDescriptor& keyspace) {
  const auto iterator =
      absl::c_find_if(keyspace.user_types(), [](const UserType& type) { return type.drop_id() != 0; });
  return is_visible(keyspace) && iterator != keyspace.user_types().end() ? &*iterator : nullptr;
}

void settle_type_drop(Context& context, const Updated<KeyspaceDescriptor>& keyspace, const std::string& type_name,
                      StatusCallback on_done) {
  if (!is_type_marked(keyspace.descriptor, type_name)) return on_done(absl::OkStatus());
  const UserType& type = keyspace.descriptor.user_types(find_type_index(keyspace.descriptor, type_name));
  finish_type_drop(context, keyspace.descriptor, keyspace.revision, type,
                   [type_name, on_done = std::move(on_done)](const absl::Status& status) mutable {
                     const bool has_ended = status.ok() || absl::IsInvalidArgument(status) || absl::IsAborted(status);
                     on_done(has_ended
                                 ? absl::OkStatus()
                                 : absl::UnavailableError(fmt::format("Type {} is still being dropped", type_name)));
                   });
}

void finish_type_drop(Context& context, const KeyspaceDescriptor& keyspace, uint64_t revision, const UserType& type,
                      StatusCallback on_done) {
  TIDEMARK_CHECK(type.drop_id() != 0, "type {} is not marked at revision={}", type.name(), revision);
  const auto verdict = std::make_shared<absl::Status>();
  // If another node has finished the drop, a later use may be that of a new type with this name.
  const auto has_earlier_use = std::make_shared<bool>(false);
  auto apply_verdict = [verdict, has_earlier_use, type](KeyspaceDescriptor& current,
                                                        const RegisterRecord& /*parent*/) -> absl::StatusOr<Edit> {
    const int index = find_type_index(current, type.name());
    if (index < 0 && verdict->ok()) return Edit{};
    if (index < 0 || current.user_types(index).drop_id() != type.drop_id()) {
      if (index >= 0 && *has_earlier_use) return Edit{};
      return absl::AbortedError("a concurrent DROP TYPE finished first");
    }
    if (!verdict->ok()) {
      current.mutable_user_types(index)->clear_drop_id();
      return make_silent_edit();
    }
    current.mutable_user_types()->DeleteSubrange(index, 1);
    return make_type_edit(EventMessage::CHANGE_DROPPED, current, type.name());
  };
  list_settled_tables(
      context, keyspace, revision,
      [verdict, has_earlier_use, revision, type_name = type.name()](const std::vector<TableDescriptor>& tables) {
        for (const TableDescriptor& table : tables) {
          if (!uses_type(table.attributes(), type_name)) continue;
          *has_earlier_use |= table.keyspace_revision() <= revision;
          verdict->Update(make_type_in_use_error(table.keyspace_name(), type_name, "table " + table.name()));
        }
      },
      [&context, key = make_descriptor_key(DescriptorKind::kKeyspace, keyspace.name()), apply_verdict, verdict,
       on_done = std::move(on_done)](const absl::Status& status) mutable {
        if (!status.ok()) return on_done(status);
        change_descriptor<KeyspaceDescriptor>(
            context, key, apply_verdict,
            [verdict, on_done = std::move(on_done)](const absl::StatusOr<bool>& result) mutable {
              on_done(result.ok() ? *verdict : result.status());
            });
      });
}

}  // namespace tidemark::catalog
