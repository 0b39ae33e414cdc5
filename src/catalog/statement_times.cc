#include "catalog/statement_times.h"

#include <algorithm>

namespace tidemark::catalog {

absl::Status check_statement_order(const StatementPointer& statement, ClockMicros other_micros, Duration tolerance) {
  if (statement == nullptr || other_micros == 0) return absl::OkStatus();
  const std::optional<ClockMicros> start_micros = statement->find_start_micros();
  const ClockMicros tolerance_micros = statement->is_delayed() ? 0 : tolerance / std::chrono::microseconds(1);
  if (start_micros ? other_micros <= *start_micros + tolerance_micros
                   : !statement->is_delayed() && statement->get_age() <= kRemovalTolerance) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError(
      "The statement was delayed and could undo a later change; an earlier attempt may have taken effect");
}

absl::Status check_statement_times(const Ordering& ordering, const StatementTimes& times) {
  return check_statement_order(ordering.statement,
                               std::max(ordering.kind == ChangeKind::kAddition ? 0 : times.addition_micros(),
                                        ordering.kind == ChangeKind::kRemoval ? 0 : times.removal_micros()),
                               ordering.tolerance);
}

StatementTimes complete_statement_times(StatementTimes times, ClockMicros change_micros) {
  if (times.change_micros() == change_micros) return times;
  if (times.change_micros() == 0) times.set_creation_micros(change_micros);
  times.set_addition_micros(std::max(times.addition_micros(), change_micros));
  times.set_removal_micros(std::max(times.removal_micros(), change_micros));
  return times;
}

Duration record_statement(const Ordering& ordering, StatementTimes& times) {
  const ClockMicros start_micros = ordering.statement ? ordering.statement->find_start_micros().value_or(0) : 0;
  ClockMicros advance_micros = 0;
  if (ordering.kind != ChangeKind::kRemoval && start_micros > times.addition_micros()) {
    advance_micros = start_micros - times.addition_micros();
    times.set_addition_micros(start_micros);
  }
  if (ordering.kind != ChangeKind::kAddition && start_micros > times.removal_micros()) {
    advance_micros = std::max(advance_micros, start_micros - times.removal_micros());
    times.set_removal_micros(start_micros);
  }
  return std::chrono::microseconds(advance_micros);
}

}  // namespace tidemark::catalog
