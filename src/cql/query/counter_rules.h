#pragma once

#include <absl/status/status.h>

#include "clock/version_clock.h"
#include "cql/query/plan.h"
#include "cql/query/statement.h"

// Which writes a counter table takes (docs/counters.md).
namespace tidemark::cql {

// `syntax` writes to a counter table.
absl::Status check_counter_write(const WriteSyntax& syntax);

// Checks the statements of a batch in turn.
class CounterBatchCheck {
 public:
  explicit CounterBatchCheck(BatchKind kind) : kind_(kind) {}

  absl::Status check_write(const WritePlan& write);

 private:
  BatchKind kind_;
  std::optional<bool> has_counters_;  // Of the earlier statements.
};

// Fails unless all attempts of an increment with a request id get the clock reading of `assigned`.
absl::Status check_repeatable_version(const clock::AssignedVersion& assigned, Consistency consistency);

}  // namespace tidemark::cql
