#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/read_request.h"
#include "serial/environment.h"
#include "serial/instance_rows.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// Runs the operations of one ballot one after another in memory, and collects their effects into one decision.
class DecisionBuilder {
 public:
  // `earlier_verdicts` are those of the committed decisions.
  DecisionBuilder(const ConditionEvaluator& evaluate_condition, const Version& ballot, Verdicts earlier_verdicts)
      : evaluate_condition_(evaluate_condition), ballot_(ballot), known_verdicts_(std::move(earlier_verdicts)) {}

  [[nodiscard]] bool has_rows(const Operation& operation) const { return views_.contains(operation.read_request()); }

  // Whether the operation would be evaluated on `rows`. Requires has_rows.
  [[nodiscard]] bool has_equal_rows(const Operation& operation, const std::string& rows) const {
    return views_.at(operation.read_request()).rows == rows;
  }

  // Whether the operation's rows have a cell below its start that `earlier_rows` lack. Requires has_rows.
  [[nodiscard]] bool has_missed_write(const Operation& operation, std::string_view earlier_rows) const;

  // `rows` is the stored result of `request`, which is the operation's read request at the ballot's time.
  void add_rows(const Operation& operation, ReadRequest request, std::string rows);

  // Requires has_rows. Returns nullopt, having changed nothing, if the operation has to wait for the next ballot, or if
  // it would be applied and `may_apply` is false. A result is valid only once the decision is committed.
  std::optional<OperationResult> run_operation(const Operation& operation, bool may_apply);

  // Records that an applied operation replaces the version of a plain write, so that later ballots cannot find that.
  void record_overwritten_write(ClockMicros version_micros);

  // Whether the condition would be false after the operation, as the first of the decision. Requires has_rows.
  [[nodiscard]] bool refutes_own_condition(const Operation& operation) const;

  // Returns the rows after all mutations so far, if they refute the operation's condition too. Requires has_rows.
  std::optional<std::string> find_refuting_rows(const Operation& operation);

  // Records that the operation is not applied if its condition is false for `rows`, which are the result of a strong
  // read during the operation. Returns nullopt otherwise.
  std::optional<OperationResult> refute_operation(const Operation& operation, const std::string& rows);

  // Records that the operation is not applied, whatever its condition says.
  void record_refusal(const Operation& operation);

  // Returns null if neither this decision nor a committed one has decided `operation_id`.
  [[nodiscard]] const Verdict* find_verdict(uint64_t operation_id) const;

  // Returns the result of an operation that is known to be applied.
  [[nodiscard]] std::optional<OperationResult> find_applied_result(const Operation& operation) const;

  // `tested_cells` are those of the applied operations.
  [[nodiscard]] std::string build_decision(std::string_view instance_key, const Footprint& tested_cells) const;

 private:
  struct View {
    ReadRequest request;
    std::string rows;
    size_t mutation_count = 0;  // `rows` reflects this many of mutations_.
  };

  // Returns false if the view cannot reflect all of mutations_.
  bool update_view(View& view) const;

  const ConditionEvaluator& evaluate_condition_;
  const Version ballot_;
  Verdicts known_verdicts_;  // Includes new_verdicts_.
  Verdicts new_verdicts_;
  LatestStarts latest_starts_;         // Of this decision.
  std::map<std::string, View> views_;  // By Operation.read_request.
  std::vector<std::string> mutations_;
  size_t work_bytes_ = 0;
};

}  // namespace tidemark::serial
