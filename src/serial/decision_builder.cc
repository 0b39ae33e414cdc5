#include "serial/decision_builder.h"

#include <algorithm>
#include <set>

#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/read_result.h"
#include "serial/operation_order.h"
#include "serial/result_overlay.h"

namespace tidemark::serial {
namespace {

// Bounds the time for which one ballot occupies the event loop.
constexpr size_t kMaxWorkBytes = size_t{1} << 20;
constexpr size_t kVersionsPerMutation = 2;

OperationResult make_result(OperationResult::Code code, const Version& version, const std::string& rows = {}) {
  OperationResult result;
  result.set_code(code);
  result.set_version(encode_version(version));
  result.set_rows(rows);
  return result;
}

// Returns the versions below `end_micros` of the cells in the read result `rows`.
std::set<Version> list_lower_versions(std::string_view rows, ClockMicros end_micros) {
  std::set<Version> versions;
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    for (const std::string_view record : {row.static_cells, row.cells}) {
      RecordReader cells(record);
      for (Cell cell; cells.read_cell(cell);) {
        if (cell.version.clock_micros < end_micros) versions.insert(cell.version);
      }
    }
  }
  return versions;
}

}  // namespace

bool DecisionBuilder::has_missed_write(const Operation& operation, std::string_view earlier_rows) const {
  return !std::ranges::includes(list_lower_versions(earlier_rows, operation.min_micros()),
                                list_lower_versions(views_.at(operation.read_request()).rows, operation.min_micros()));
}

void DecisionBuilder::add_rows(const Operation& operation, ReadRequest request, std::string rows) {
  views_[operation.read_request()] = {std::move(request), std::move(rows)};
}

std::optional<OperationResult> DecisionBuilder::find_applied_result(const Operation& operation) const {
  const Verdict* verdict = find_verdict(operation.id());
  if (verdict == nullptr || !verdict->is_applied) return std::nullopt;
  return make_result(OperationResult::APPLIED, verdict->version);
}

std::optional<OperationResult> DecisionBuilder::run_operation(const Operation& operation, bool may_apply) {
  if (std::optional<OperationResult> result = find_applied_result(operation)) return result;
  // A second evaluation could come after the writes that follow the operation on its connection.
  if (const Verdict* verdict = find_verdict(operation.id()))
    return make_result(OperationResult::ID_RETIRED, verdict->version);
  View& view = views_.at(operation.read_request());
  // Every ballot can apply at least one mutation.
  if ((work_bytes_ > kMaxWorkBytes && (!may_apply || !mutations_.empty())) || !update_view(view)) return std::nullopt;
  work_bytes_ += view.rows.size() + operation.condition().size();
  if (operation.mutation().empty()) {
    latest_starts_.read_micros = std::max<ClockMicros>(latest_starts_.read_micros, operation.fence_micros());
    return make_result(OperationResult::NOT_APPLIED, ballot_, view.rows);
  }

  Verdict verdict{evaluate_condition_(operation.condition(), view.rows), ballot_};
  if (verdict.is_applied) {
    if (!may_apply) return std::nullopt;
    verdict.version.logical_counter = static_cast<uint32_t>(kVersionsPerMutation * mutations_.size());
    stamp_mutation(mutations_.emplace_back(operation.mutation()), verdict.version);
    latest_starts_.write_micros = std::max(latest_starts_.write_micros, get_start_version(operation).clock_micros);
  }
  known_verdicts_[operation.id()] = new_verdicts_[operation.id()] = verdict;
  return verdict.is_applied ? make_result(OperationResult::APPLIED, verdict.version)
                            : make_result(OperationResult::NOT_APPLIED, ballot_, view.rows);
}

void DecisionBuilder::record_overwritten_write(ClockMicros version_micros) {
  // A write above the ballot remains, but may stand for a lower one.
  latest_starts_.write_micros = std::max(latest_starts_.write_micros, std::min(version_micros, ballot_.clock_micros));
}

bool DecisionBuilder::refutes_own_condition(const Operation& operation) const {
  const View& view = views_.at(operation.read_request());
  std::string mutation = operation.mutation();
  stamp_mutation(mutation, ballot_);
  const std::optional<std::string> rows = overlay_mutation(view.request, view.rows, mutation);
  return rows && !evaluate_condition_(operation.condition(), *rows);
}

std::optional<std::string> DecisionBuilder::find_refuting_rows(const Operation& operation) {
  View& view = views_.at(operation.read_request());
  if (mutations_.empty() || work_bytes_ > kMaxWorkBytes || !update_view(view)) return std::nullopt;
  work_bytes_ += view.rows.size() + operation.condition().size();
  return evaluate_condition_(operation.condition(), view.rows) ? std::nullopt : std::optional(view.rows);
}

std::optional<OperationResult> DecisionBuilder::refute_operation(const Operation& operation, const std::string& rows) {
  if (evaluate_condition_(operation.condition(), rows)) return std::nullopt;
  record_refusal(operation);
  return make_result(OperationResult::NOT_APPLIED, ballot_, rows);
}

void DecisionBuilder::record_refusal(const Operation& operation) {
  const Verdict verdict{.is_applied = false, .version = ballot_};
  // The round may hold two copies of the operation.
  if (!find_applied_result(operation)) known_verdicts_[operation.id()] = new_verdicts_[operation.id()] = verdict;
}

const Verdict* DecisionBuilder::find_verdict(uint64_t operation_id) const {
  const auto verdict = known_verdicts_.find(operation_id);
  return verdict == known_verdicts_.end() ? nullptr : &verdict->second;
}

bool DecisionBuilder::update_view(View& view) const {
  for (; view.mutation_count < mutations_.size(); ++view.mutation_count) {
    std::optional<std::string> rows = overlay_mutation(view.request, view.rows, mutations_[view.mutation_count]);
    if (!rows) return false;
    view.rows = *std::move(rows);
  }
  return true;
}

std::string DecisionBuilder::build_decision(std::string_view instance_key, const Footprint& tested_cells) const {
  std::string changes = mutations_.empty() ? "" : mutations_.front();
  for (size_t index = 1; index < mutations_.size(); ++index) append_mutation(changes, mutations_[index]);
  return make_decision(instance_key, ballot_, std::move(changes), new_verdicts_, latest_starts_, tested_cells);
}

}  // namespace tidemark::serial
