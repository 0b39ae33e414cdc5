#include "catalog/descriptor_update.h"

#include <fmt/format.h>

#include "catalog/pending_steps.h"

namespace tidemark::catalog {
namespace {

// The floor of each alteration of a table restarts the writes in flight, and a late write from another region takes
// longer than an alteration. So a series of them pauses before a write is too old to be repeated.
constexpr uint64_t kRevisionsPerPause = 12;
constexpr Duration kAlterationPause = std::chrono::seconds(1);

// Returns how long to delay `edit` of `current` if it is deferrable, or else its response. Zero means no pause.
// Stores the end of a pause in `change`, so that the alterations of other clients, which get later revisions, join it.
// Those that are queued for a decision take about as long as this one has waited for it, which is `queue_time`.
Duration plan_alteration_delay(const Environment& environment, const RegisterKey& key, const RegisterRecord& current,
                               const Edit& edit, Duration queue_time, RegisterChange& change) {
  if (!has_kind(key.name, DescriptorKind::kTable) || !edit.is_changed || edit.enforcement.object_id == 0) return {};
  const std::optional<ClockMicros> now_micros = environment.read_clock();
  if (!now_micros) return {};
  TableDescriptor table = parse_descriptor<TableDescriptor>(current).value_or(TableDescriptor());
  const auto get_time_until = [&](ClockMicros micros) -> Duration {
    return std::chrono::microseconds(micros - std::min(micros, *now_micros));
  };
  const Duration remaining_pause = get_time_until(table.statement_times().pause_end_micros());
  // A longer one is from before a recovery that has set the cluster time back.
  if (remaining_pause > Duration::zero() && remaining_pause <= 2 * kAlterationPause) return remaining_pause;
  if (current.revision() % kRevisionsPerPause != 0) return {};
  Duration pause =
      get_time_until(std::min(*now_micros, table.change_micros()) + kAlterationPause / std::chrono::microseconds(1));
  if (pause == Duration::zero() || edit.is_deferrable || !table.ParseFromString(change.value)) return pause;
  pause += std::min(queue_time, kAlterationPause);
  table.mutable_statement_times()->set_pause_end_micros(*now_micros + pause / std::chrono::microseconds(1));
  change.value = table.SerializeAsString();
  return pause;
}

void run_record_update(Context& context, RegisterKey key, const RecordEditor& editor, UpdateCallback on_done,
                       FirstBallot first_ballot, UpdatePriority priority, bool has_paused) {
  if (!is_valid_key(key)) {
    return on_done(absl::InvalidArgumentError(fmt::format("a name must have 1 to {} bytes", kMaxNameBytes)));
  }
  const auto last_edit = std::make_shared<Edit>();
  const auto proposed_edit = std::make_shared<Edit>();
  const auto proposed_steps = std::make_shared<PlannedSteps>();
  const auto delay = std::make_shared<Duration>();  // As of the editor's last run.
  const MonotonicTime start_time = context.environment.scheduler.get_time();
  RegisterUpdate update{
      .key = key, .first_ballot = std::move(first_ballot), .region = context.environment.region, .priority = priority};
  if (has_kind(key.name, DescriptorKind::kTable)) update.parent_name = to_underlying(DescriptorKind::kKeyspace);
  update.updater = [&context, key, editor, has_paused, start_time, delay, last_edit, proposed_edit, proposed_steps](
                       const RegisterRecord& current,
                       const RegisterRecord& parent) -> absl::StatusOr<std::optional<RegisterChange>> {
    RegisterChange change;
    TIDEMARK_ASSIGN_OR_RETURN(*last_edit, editor(current, parent, change));
    const Duration queue_time = context.environment.scheduler.get_time() - start_time;
    if (!has_paused) *delay = plan_alteration_delay(context.environment, key, current, *last_edit, queue_time, change);
    if (*delay > Duration::zero() && last_edit->is_deferrable) return std::nullopt;
    if (!last_edit->is_changed && !last_edit->is_recorded) return std::nullopt;
    *proposed_edit = *last_edit;
    *proposed_steps = plan_steps(context, current, *last_edit);
    change.pending_steps = proposed_steps->serialized_steps;
    change.max_counted_records = last_edit->max_table_count;
    return change;
  };
  context.registers.update_register(std::move(update), [&context, key = std::move(key), editor, priority, delay,
                                                        last_edit, proposed_edit, proposed_steps,
                                                        on_done = std::move(on_done)](
                                                           absl::StatusOr<UpdateResult> result) mutable {
    if (absl::IsOutOfRange(result.status())) {
      return on_done(absl::ResourceExhaustedError(
          fmt::format("Keyspace {} has too many tables: {}", key.partition, std::string(result.status().message()))));
    }
    if (!result.ok()) return on_done(result.status());
    if (!result->is_changed && *delay > Duration::zero() && last_edit->is_deferrable) {
      return context.environment.scheduler.schedule_task(*delay, [=, &context, on_done = std::move(on_done)]() mutable {
        run_record_update(context, key, editor, std::move(on_done), {}, priority, /*has_paused=*/true);
      });
    }
    const uint64_t revision = result->record.revision();
    if (revision != 0) context.cache.invalidate_descriptor(make_cache_key(key), revision);
    const Edit& edit = result->is_changed ? *proposed_edit : *last_edit;
    const RegisterRecord record = result->record;
    const bool finishes_steps = result->is_changed && !proposed_steps->includes_earlier_steps &&
                                record.pending_steps() == proposed_steps->serialized_steps;
    result->is_changed &= edit.is_changed;
    const Duration response_delay = edit.is_deferrable ? Duration::zero() : *delay;
    run_edit_steps(
        context, key, record, edit,
        [&context, key, finishes_steps, response_delay, result = std::move(result),
         on_done = std::move(on_done)](const absl::Status& status) mutable {
          if (status.ok() && finishes_steps) context.registers.clear_pending_steps(key, result->record);
          if (status.ok() && response_delay > Duration::zero()) {
            return context.environment.scheduler.schedule_task(
                response_delay,
                [result = std::move(result), on_done = std::move(on_done)]() mutable { on_done(std::move(result)); });
          }
          if (status.ok()) return on_done(std::move(result));
          on_done(absl::DeadlineExceededError(fmt::format(
              "the change is decided, but some nodes may not apply it yet; repeat the statement to wait for them ({})",
              std::string(status.message()))));
        });
  });
}

}  // namespace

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
  return {.is_changed = true, .notification = notification, .is_awaited = !notification.is_creation()};
}

absl::StatusOr<Edit> skip_or_fail(Conditional conditional, absl::Status error, Duration recording_interval) {
  if (conditional == Conditional::kYes) return Edit{.recording_interval = recording_interval};
  return error;
}

absl::Status check_definition_size(size_t size_bytes) {
  constexpr size_t kMaxDefinitionBytes = size_t{1} << 20;
  if (size_bytes <= kMaxDefinitionBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the definition would take {} bytes; the limit is {}", size_bytes, kMaxDefinitionBytes));
}

uint64_t generate_object_id(Context& context) {
  return context.environment.scheduler.generate_random() | kFirstUserTableId;
}

void update_record(Context& context, RegisterKey key, const RecordEditor& editor, UpdateCallback on_done,
                   FirstBallot first_ballot, UpdatePriority priority) {
  run_record_update(context, std::move(key), editor, std::move(on_done), std::move(first_ballot), priority,
                    /*has_paused=*/false);
}

Callback<absl::Status> report_completion(absl::StatusOr<bool> result, ChangeCallback on_done) {
  return [result = std::move(result), on_done = std::move(on_done)](const absl::Status& status) mutable {
    if (status.ok()) return on_done(std::move(result));
    on_done(absl::DeadlineExceededError(
        fmt::format("the operation has begun and will finish in the background ({})", std::string(status.message()))));
  };
}

}  // namespace tidemark::catalog
