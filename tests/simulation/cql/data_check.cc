#include "simulation/cql/data_check.h"

#include <algorithm>

#include "simulation/cql/order_search.h"

namespace tidemark::simulation::application {
namespace {

// By then, a replica has finished or cancelled a removal whose coordinator failed.
constexpr Duration kRemovalResumptionTime = std::chrono::seconds(15);
// Of about 50 partitions in a run.
constexpr size_t kMaxUndecidedCount = 1;

// Derives the outcome and the effect of a part from the answer to its call.
Operation interpret_answer(const Record& record, const Record::Part& part) {
  Operation operation = part.operation;
  operation.call = &record.call;
  operation.outcome = record.call.get_outcome();
  const auto may_have_default_ttl = [&](bool value) {
    const Duration end_time = operation.outcome == Outcome::kSuccess ? record.call.end_time : kNever;
    return part.table->has_default_ttl.may_have_value(value, record.call.start_time, end_time);
  };
  if (!operation.ttl && may_have_default_ttl(true)) {
    operation.ttl = kDefaultTtl;
    operation.may_lack_ttl = may_have_default_ttl(false);
  }
  const Attempt* answer = record.call.find_answer();
  if (answer == nullptr) return operation;
  const Response& response = *answer->response;
  operation.is_committed = response.write_type == "BATCH" && record.parts.size() > 1;
  // These change nothing, and are checked as reads.
  if (response.is_index_error() && operation.kind == Operation::Kind::kPlainWrite && !record.call.request.batch_type) {
    operation.outcome = Outcome::kSuccess;
    operation.is_view_valid = [edits = operation.edits](const PartitionState& view) {
      return !resolve_edits(edits, 0, view);
    };
  } else if (!response.is_refutation()) {
    return operation;
  }
  operation.is_refutation = response.is_refutation();
  operation.kind = Operation::Kind::kRead;
  operation.edits.clear();
  return operation;
}

FieldSet select_fields(const Operation& write, bool (*predicate)(const Edit&)) {
  FieldSet fields = 0;
  for (const Edit& edit : write.edits) fields |= predicate(edit) ? edit.get_written_fields() : 0;
  return fields;
}

bool is_overwrite(const Edit& edit) {
  return !edit.adds_element() && !edit.reads_list() && edit.kind != Edit::Kind::kIncrement;
}

// Two writes make no other equal change.
bool may_be_repeated(const Edit& edit) {
  return is_overwrite(edit) && (edit.value == kNull || edit.field == Field::kRowMarker);
}

// The write can be ordered immediately before one plain write that replaces all of it, apart from the changes that
// other writes repeat.
bool may_be_superseded(const Operation& write, const std::vector<Operation>& operations) {
  if (write.kind != Operation::Kind::kPlainWrite) return false;
  const auto is_later = [&write](const Operation& other) {
    const Call& call = *other.call;
    return other.outcome != Outcome::kRefused && call.start_time <= write.call->end_time &&
           call.start_time + call.clock_error > write.call->start_time + write.call->clock_error;
  };
  FieldSet repeated_fields = 0;
  for (const Operation& other : operations)
    repeated_fields |= is_later(other) ? select_fields(other, may_be_repeated) : 0;
  repeated_fields &= ~select_fields(write, [](const Edit& edit) { return !may_be_repeated(edit); });
  return std::ranges::any_of(operations, [&](const Operation& other) {
    const FieldSet replaced_fields = write.get_written_fields() & select_fields(other, is_overwrite);
    return is_later(other) && other.kind != Operation::Kind::kConditionalWrite && replaced_fields != 0 &&
           write.get_written_fields() == (replaced_fields | (write.get_written_fields() & repeated_fields));
  });
}

std::vector<Operation> collect_operations(const History& history, const Partition& partition) {
  std::vector<Operation> operations;
  Duration first_time = kNever;
  for (const Record& record : history.records) {
    for (const Record::Part& part : record.parts) {
      if (part.partition == &partition) first_time = std::min(first_time, record.call.start_time);
      if (part.partition == &partition || (part.partition == nullptr && part.table == &partition.table))
        operations.push_back(interpret_answer(record, part));
    }
  }
  std::erase_if(operations, [first_time](const Operation& operation) {
    const Duration delay = operation.outcome == Outcome::kUnknown ? kRemovalResumptionTime : Duration{};
    return operation.call->end_time + delay < first_time;
  });
  for (Operation& operation : operations) {
    operation.may_be_discarded = std::ranges::any_of(operations, [&](const Operation& other) {
      return other.removes_table_data() && other.outcome != Outcome::kRefused &&
             other.call->start_time <= operation.call->end_time &&
             (other.outcome == Outcome::kUnknown || operation.call->start_time < other.call->end_time);
    });
    operation.may_be_superseded = may_be_superseded(operation, operations);
  }
  return operations;
}

// Leaves out the reads, and then the last calls, without which the history remains unexplained.
std::vector<Operation> reduce_history(std::vector<Operation> operations, const Promises& promises) {
  for (size_t index = operations.size(); index-- > 0;) {
    const Operation& operation = operations[index];
    const bool is_after_all_others = std::ranges::all_of(operations, [&](const Operation& other) {
      return &other == &operation || other.call->end_time < operation.call->start_time;
    });
    if (!operation.edits.empty() && operation.outcome != Outcome::kRefused && !is_after_all_others) continue;
    std::vector<Operation> remaining = operations;
    remaining.erase(remaining.begin() + static_cast<ptrdiff_t>(index));
    if (search_order(remaining, promises) == Verdict::kUnexplained) operations = std::move(remaining);
  }
  return operations;
}

std::string describe_history(const Partition& partition, const std::vector<Operation>& operations,
                             const Promises& promises) {
  std::string text = fmt::format("\n  partition {} of {}:", partition.key, partition.table.get_qualified_name());
  for (const Operation& operation : reduce_history(operations, promises))
    text += "\n    " + operation.call->describe_call();
  return text;
}

// Describes a partition that contradicts the assumed outcome of the batch, or returns an empty string.
std::string find_contradiction(const History& history, const Record& batch, bool is_committed,
                               const Promises& promises) {
  for (const Record::Part& part : batch.parts) {
    std::vector<Operation> operations = collect_operations(history, *part.partition);
    Operation& operation = *std::ranges::find(operations, &batch.call, &Operation::call);
    operation.is_committed = is_committed;
    if (!is_committed) operation.outcome = Outcome::kRefused;
    if (search_order(operations, promises) == Verdict::kUnexplained)
      return describe_history(*part.partition, operations, promises);
  }
  return "";
}

void check_batch(const History& history, const Record& batch, const Promises& promises) {
  const std::string missing_part = find_contradiction(history, batch, true, promises);
  if (missing_part.empty()) return;
  const std::string applied_part = find_contradiction(history, batch, false, promises);
  if (applied_part.empty()) return;
  throw Violation("P2: the logged batch of {:.6f} is partial. It is missing from{}\n  but took effect in{}",
                  std::chrono::duration<double>(batch.call.start_time).count(), missing_part, applied_part);
}

}  // namespace

void check_data(const History& history, const Promises& promises, Simulator& simulator) {
  size_t undecided_count = 0;
  for (const Partition& partition : history.partitions) {
    const std::vector<Operation> operations = collect_operations(history, partition);
    const Verdict verdict = search_order(operations, promises);
    simulator.count_event(verdict == Verdict::kUndecided ? "partition undecided" : "partition checked");
    if (verdict == Verdict::kUndecided && ++undecided_count > kMaxUndecidedCount)
      throw Violation("the search exceeds its limit for {} partitions, which leaves them unchecked", undecided_count);
    if (verdict == Verdict::kUnexplained)
      throw Violation("no order of the writes explains the answers{}",
                      describe_history(partition, operations, promises));
  }
  for (const Record& record : history.records) {
    if (record.call.request.batch_type != BatchType::kLogged || record.parts.size() < 2) continue;
    if (record.call.get_outcome() != Outcome::kUnknown) continue;
    simulator.count_event("logged batch with an unknown outcome");
    check_batch(history, record, promises);
  }
}

}  // namespace tidemark::simulation::application
