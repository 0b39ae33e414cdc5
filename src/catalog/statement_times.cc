#include "catalog/statement_times.h"

#include <algorithm>

#include "model/token.h"

namespace tidemark::catalog {
namespace {

constexpr int kMaxSubjectCount = 64;

// `Times` is StatementTimes or SubjectTimes.
template <typename Times>
ClockMicros get_conflict_time(ChangeKind kind, const Times& times) {
  return std::max(kind == ChangeKind::kAddition ? 0 : times.addition_micros(),
                  kind == ChangeKind::kRemoval ? 0 : times.removal_micros());
}

// Returns the larger of the two increases.
template <typename Times>
Duration raise_times(ClockMicros addition_micros, ClockMicros removal_micros, Times& times) {
  addition_micros = std::max(addition_micros, times.addition_micros());
  removal_micros = std::max(removal_micros, times.removal_micros());
  const std::chrono::microseconds advance(
      std::max(addition_micros - times.addition_micros(), removal_micros - times.removal_micros()));
  times.set_addition_micros(addition_micros);
  times.set_removal_micros(removal_micros);
  return advance;
}

SubjectTimes& find_or_add_subject(uint64_t subject_id, StatementTimes& times) {
  auto& subjects = *times.mutable_subjects();
  for (SubjectTimes& subject : subjects) {
    if (subject.subject_id() == subject_id) return subject;
  }
  if (subjects.size() >= kMaxSubjectCount) {
    const auto oldest =
        std::min_element(subjects.begin(), subjects.end(), [](const SubjectTimes& left, const SubjectTimes& right) {
          return get_conflict_time(ChangeKind::kReplacement, left) < get_conflict_time(ChangeKind::kReplacement, right);
        });
    raise_times(std::max(oldest->addition_micros(), oldest->delegated_micros()), oldest->removal_micros(), times);
    subjects.erase(oldest);
  }
  SubjectTimes& added = *subjects.Add();
  added.set_subject_id(subject_id);
  return added;
}

Duration record_delegation(ClockMicros start_micros, bool is_backdated, SubjectTimes& subject) {
  const ClockMicros backdating_micros = is_backdated ? kDelegationBackdating / std::chrono::microseconds(1) : 0;
  raise_times(start_micros - std::min(start_micros, backdating_micros), 0, subject);
  const ClockMicros advance_micros = start_micros - std::min(start_micros, subject.delegated_micros());
  subject.set_delegated_micros(subject.delegated_micros() + advance_micros);
  return std::chrono::microseconds(advance_micros);
}

}  // namespace

uint64_t get_type_subject(const std::string& type_name) { return static_cast<uint64_t>(compute_token(type_name)); }

absl::Status check_statement_order(const StatementPointer& statement, ClockMicros other_micros, Duration tolerance) {
  if (statement == nullptr || other_micros == 0) return absl::OkStatus();
  const std::optional<ClockMicros> start_micros = statement->find_start_micros();
  if (start_micros ? other_micros <= statement->compute_max_concurrent_micros(*start_micros, tolerance)
                   : !statement->is_delayed() && statement->get_age() <= kRemovalTolerance) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError(
      "The statement was delayed and could undo a later change; an earlier attempt may have taken effect");
}

absl::Status check_statement_times(const Ordering& ordering, const StatementTimes& times) {
  ClockMicros conflict_micros = get_conflict_time(ordering.kind, times);
  for (const SubjectTimes& subject : times.subjects()) {
    if (ordering.subject_id != kWholeObject && ordering.subject_id != subject.subject_id() &&
        ordering.group_subject_id != subject.subject_id()) {
      continue;
    }
    conflict_micros = std::max(conflict_micros, get_conflict_time(ordering.kind, subject));
    if (ordering.role_authority == RoleAuthority::kDelegated && ordering.kind != ChangeKind::kAddition)
      conflict_micros = std::max(conflict_micros, subject.delegated_micros());
  }
  return check_statement_order(ordering.statement, conflict_micros, ordering.tolerance);
}

StatementTimes complete_statement_times(StatementTimes times, ClockMicros change_micros) {
  if (times.change_micros() == change_micros) return times;
  if (times.change_micros() == 0) times.set_creation_micros(change_micros);
  raise_times(change_micros, change_micros, times);
  return times;
}

Duration record_statement(const Ordering& ordering, bool is_changed, ClockMicros now_micros, StatementTimes& times) {
  const ClockMicros start_micros = ordering.statement ? ordering.statement->find_start_micros().value_or(0) : 0;
  if (ordering.role_authority == RoleAuthority::kDelegated && ordering.kind != ChangeKind::kRemoval)
    return record_delegation(start_micros, ordering.is_backdated, find_or_add_subject(ordering.subject_id, times));
  // compute_restriction_digest must change, also if a later removal is recorded or the start is unknown.
  if (ordering.role_authority != RoleAuthority::kNotApplicable && ordering.kind != ChangeKind::kAddition &&
      ordering.subject_id != kWholeObject) {
    SubjectTimes& subject = find_or_add_subject(ordering.subject_id, times);
    subject.set_removal_micros(subject.removal_micros() + 1);
  }
  if (start_micros == 0) return {};
  const ClockMicros addition_micros = ordering.kind == ChangeKind::kRemoval ? 0 : start_micros;
  const ClockMicros removal_micros = ordering.kind == ChangeKind::kAddition ? 0 : start_micros;
  if (ordering.subject_id == kWholeObject) return raise_times(addition_micros, removal_micros, times);
  if (!is_changed && ordering.kind == ChangeKind::kAddition && ordering.group_subject_id) {
    SubjectTimes& group = find_or_add_subject(*ordering.group_subject_id, times);
    const Duration advance = raise_times(addition_micros, 0, group);
    raise_times(now_micros, 0, group);
    return advance;
  }
  return raise_times(addition_micros, removal_micros, find_or_add_subject(ordering.subject_id, times));
}

uint64_t compute_restriction_digest(const RoleDescriptor& role, uint64_t subject_id) {
  uint64_t digest = role.role_id() + role.statement_times().removal_micros();
  for (const SubjectTimes& subject : role.statement_times().subjects()) {
    const uint64_t id = subject.subject_id();
    if (id == subject_id || id == kAllKeyspacesSubject || id == kOptionsSubject) digest += subject.removal_micros();
  }
  return digest;
}

void record_replacement(uint64_t subject_id, ClockMicros start_micros, StatementTimes& times) {
  raise_times(start_micros, start_micros, find_or_add_subject(subject_id, times));
}

ClockMicros get_removal_micros(const StatementTimes& times, uint64_t subject_id) {
  const auto subject = std::ranges::find(times.subjects(), subject_id, &SubjectTimes::subject_id);
  return std::max(times.removal_micros(), subject == times.subjects().end() ? 0 : subject->removal_micros());
}

}  // namespace tidemark::catalog
