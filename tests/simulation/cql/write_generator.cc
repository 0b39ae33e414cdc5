#include "simulation/cql/write_generator.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using enum Edit::Kind;

Statement make_update(const Partition& partition, int row, const std::string& assignments,
                      decltype(Statement::arguments) arguments) {
  arguments.insert(arguments.end(), {partition.key, row});
  return {fmt::format("UPDATE {}{{using}} SET {} WHERE k = ? AND c = ?{{condition}}",
                      partition.table.get_qualified_name(), assignments),
          std::move(arguments)};
}

Statement make_deletion(const Partition& partition, int row, const std::string& selection) {
  return {fmt::format("DELETE {}FROM {}{{using}} WHERE k = ? AND c = ?{{condition}}", selection,
                      partition.table.get_qualified_name()),
          {partition.key, row}};
}

// Makes a statement for kStaticRow name the static columns, and no clustering key. That is its last argument.
void convert_to_static(Statement& statement) {
  static const std::regex kColumnName(R"(\b[abl]\b)");
  statement.text = std::regex_replace(absl::StrReplaceAll(statement.text, {{" AND c = ?", ""}}), kColumnName, "s$&");
  statement.arguments.pop_back();
}

// A batch returns other columns and rows, which are not checked.
bool is_result_valid(const Call& call, bool is_met, const RowState& row, bool is_static) {
  const Response* result = call.find_result();
  if (result == nullptr || !result->is_refutation()) return is_met;
  return !is_met && (call.request.batch_type || row.matches_result(result->rows[0], is_static));
}

}  // namespace

WriteGenerator::WriteGenerator(Simulator& simulator, const Features& features, std::vector<const Partition*> partitions,
                               int& last_value)
    : simulator_(simulator),
      features_(features),
      partitions_(std::move(partitions)),
      last_value_(last_value),
      row_count_(simulator.draw_chance(0.6) ? 1 : kRowCount) {
  for (const Partition* partition : partitions_) guesses_[partition].emplace_back();
}

double WriteGenerator::draw_probability(Feature feature) const {
  if (has_counters() && feature != Feature::kBatches) return 0;
  return features_.contains(feature) ? std::array{0.0, 0.2, 0.5, 0.8}.at(simulator_.draw_index(4)) : 0;
}

RowState WriteGenerator::guess_row(const Partition& partition, int row) {
  const std::vector<PartitionState>& states = guesses_[&partition];
  return states[states.size() - 1 - simulator_.draw_index(std::min<size_t>(states.size(), 2))].at(row);
}

WriteGenerator::Write WriteGenerator::draw_increment(const Partition& partition, int row) {
  const int amount = ++last_value_;
  if (simulator_.draw_chance(0.7))
    return {make_update(partition, row, "a = a + ?", {int64_t{amount}}), {{kIncrement, row, Field::kA, amount}}};
  const bool uses_added_column = partition.table.has_added_column.get_value() != false && simulator_.draw_chance(0.5);
  const Field field = uses_added_column ? Field::kX : Field::kB;
  const std::string assignments = fmt::format("a += ?, {} -= ?", kScalarNames.at(static_cast<size_t>(field)));
  return {make_update(partition, row, assignments, {int64_t{amount}, int64_t{-amount}}),
          {{kIncrement, row, Field::kA, amount}, {kIncrement, row, field, amount}}};
}

WriteGenerator::Write WriteGenerator::draw_insert(const Partition& partition, int row) {
  if (has_counters()) return draw_increment(partition, row);
  const int value = ++last_value_;
  Write write{{"", {partition.key, row, value, value}}};
  for (const Field field : {Field::kRowMarker, Field::kA, Field::kB})
    write.edits.push_back({kSetCell, row, field, value});
  std::string more_columns;
  if (partition.table.has_added_column.get_value() != false && simulator_.draw_chance(0.5)) {
    more_columns = ", x";
    write.statement.arguments.emplace_back(value);
    write.edits.push_back({kSetCell, row, Field::kX, value});
  }
  if (list_probability_ > 0) {
    more_columns += ", l";
    write.statement.arguments.emplace_back(Value{value, ++last_value_});
    write.edits.insert(
        write.edits.end(),
        {{kClearList, row}, {kAppend, row, Field::kList, value}, {kAppend, row, Field::kList, last_value_}});
  }
  std::string markers = "?";
  for (size_t index = 1; index < write.statement.arguments.size(); ++index) markers += ", ?";
  write.statement.text = fmt::format("INSERT INTO {} (k, c, a, b{}) VALUES ({}){{condition}}{{using}}",
                                     partition.table.get_qualified_name(), more_columns, markers);
  return write;
}

WriteGenerator::Write WriteGenerator::draw_scalar_write(const Partition& partition, int row) {
  if (features_.contains(Feature::kEqualDeletions) && row != kStaticRow && simulator_.draw_chance(0.5))
    return {make_deletion(partition, row, ""), {{kDeleteRow, row}}};
  const size_t first_choice = row == kStaticRow || features_.contains(Feature::kEqualDeletions) ? 3 : 0;
  const size_t choice = first_choice + simulator_.draw_index(8 - first_choice);
  if (choice < 2) return draw_insert(partition, row);
  if (choice == 2) return {make_deletion(partition, row, ""), {{kDeleteRow, row}}};
  const Field field = simulator_.draw_chance(0.7) ? Field::kA : Field::kB;
  const std::string name = kScalarNames.at(static_cast<size_t>(field));
  if (choice == 3) return {make_deletion(partition, row, name + " "), {{kSetCell, row, field, kNull}}};
  if (has_counters()) return draw_increment(partition, row);
  const int value = ++last_value_;
  if (choice > 4) return {make_update(partition, row, name + " = ?", {value}), {{kSetCell, row, field, value}}};
  return {make_update(partition, row, "a = ?, b = ?", {value, value}),
          {{kSetCell, row, Field::kA, value}, {kSetCell, row, Field::kB, value}}};
}

WriteGenerator::Write WriteGenerator::draw_list_write(const Partition& partition, int row) {
  const int value = ++last_value_;
  const Value elements = guess_row(partition, row).get_list();
  const auto index = static_cast<int>(simulator_.draw_index(std::max<size_t>(elements.size(), 1)));
  const auto make_write = [&](const std::string& assignment, Edit::Kind kind, int element) {
    return Write{make_update(partition, row, assignment, {Value{element}}), {{kind, row, Field::kList, element}}};
  };
  if (conditional_element_ != kNull && simulator_.draw_chance(0.7))
    return make_write("l = l - ?", kRemoveValue, std::exchange(conditional_element_, kNull));
  switch (simulator_.draw_index(features_.contains(Feature::kListEdits) ? 7 : 4)) {
    case 0:
      return {make_update(partition, row, "l = ?", {Value{value}}),
              {{kClearList, row}, {kAppend, row, Field::kList, value}}};
    case 1:
      return make_write("l = ? + l", kPrepend, value);
    case 4:
      return make_write("l = l - ?", kRemoveValue, elements.empty() ? value : static_cast<int>(elements[index]));
    case 5:
      return {make_update(partition, row, "l[?] = ?", {index, value}), {{kSetIndex, row, Field::kList, value, index}}};
    case 6:
      return {make_deletion(partition, row, fmt::format("l[{}] ", index)),
              {{kSetIndex, row, Field::kList, kNull, index}}};
    default:
      return make_write("l = l + ?", kAppend, value);
  }
}

WriteGenerator::Write WriteGenerator::draw_range_deletion(const Partition& partition) {
  Write write{
      {fmt::format("DELETE FROM {}{{using}} WHERE k = ?", partition.table.get_qualified_name()), {partition.key}}};
  const auto last_row = static_cast<int>(simulator_.draw_index(kRowCount));
  for (int row = 0; row <= last_row; ++row) write.edits.push_back({kDeleteRow, row});
  if (last_row + 1 < kRowCount) {
    write.statement.text += " AND c <= ?";
    write.statement.arguments.emplace_back(last_row);
  } else {
    write.edits.push_back({kDeleteRow, kStaticRow});
  }
  return write;
}

WriteGenerator::Condition WriteGenerator::draw_condition(const Partition& partition, int row, bool is_insert) {
  if (is_insert) return {{" IF NOT EXISTS"}, select_row(row), [](const RowState& state) { return !state.exists(); }};
  if (features_.contains(Feature::kEqualDeletions))
    return {{" IF b != 0"}, select_field(row, Field::kB), [](const RowState& /*state*/) { return true; }};
  if (row != kStaticRow && simulator_.draw_chance(0.2)) return {{" IF EXISTS"}, select_row(row), &RowState::exists};
  const RowState guess = guess_row(partition, row);
  if (const Value elements = guess.get_list(); !elements.empty() && simulator_.draw_chance(list_probability_)) {
    return {{" IF l = ?", {elements}}, select_field(row, Field::kList), [elements](const RowState& state) {
              return state.get_list() == elements;
            }};
  }
  if (const int a = guess.get_cell(Field::kA), b = guess.get_cell(Field::kB);
      a != kNull && b != kNull && simulator_.draw_chance(0.4)) {
    return {{" IF a = ? AND b = ?", {a, b}},
            select_field(row, Field::kA) | select_field(row, Field::kB),
            [a, b](const RowState& state) { return state.get_cell(Field::kA) == a && state.get_cell(Field::kB) == b; }};
  }
  const Field field = simulator_.draw_chance(0.7) ? Field::kA : Field::kB;
  const std::string name = kScalarNames.at(static_cast<size_t>(field));
  const int value = guess.get_cell(field);
  return {value == kNull ? Statement{" IF " + name + " = null"} : Statement{" IF " + name + " = ?", {value}},
          select_field(row, field), [=](const RowState& state) { return state.get_cell(field) == value; }};
}

void WriteGenerator::add_statement(Record& record, Write write, bool is_conditional) {
  Operation& operation = record.parts.back().operation;
  const int row = write.edits.front().row;
  Condition condition;
  if (is_conditional) {
    condition = draw_condition(*record.parts.back().partition, row, write.statement.text.starts_with("INSERT"));
    operation.kind = Operation::Kind::kConditionalWrite;
    operation.read_fields |= condition.read_fields;
    operation.is_view_valid = [&call = record.call, row, is_met = condition.is_met](const PartitionState& view) {
      return is_result_valid(call, is_met(view.at(row)), view.at(row), row == kStaticRow);
    };
  }
  std::vector<std::string> options;
  if (operation.ttl && !write.statement.text.starts_with("DELETE"))
    options.push_back(fmt::format("TTL {}", *operation.ttl / 1s));
  if (operation.explicit_time)
    options.push_back(
        fmt::format("TIMESTAMP {}", simulator_.read_wall_clock(*operation.explicit_time - simulator_.get_time())));
  const std::string using_clause = options.empty() ? "" : fmt::format(" USING {}", fmt::join(options, " AND "));
  absl::StrReplaceAll({{"{using}", using_clause}, {"{condition}", condition.clause.text}}, &write.statement.text);
  if (row == kStaticRow) convert_to_static(write.statement);
  std::ranges::copy(condition.clause.arguments, std::back_inserter(write.statement.arguments));
  record.call.request.statements.push_back(std::move(write.statement));
  for (const Edit& edit : write.edits) {
    operation.edits.push_back(edit);
    if (is_conditional && edit.adds_element() && features_.contains(Feature::kDelayedConditions))
      conditional_element_ = edit.value;
    if (edit.reads_list()) operation.read_fields |= select_field(row, Field::kList);
  }
}

// The statements of a batch share one version, so each gets its own row.
void WriteGenerator::add_part(Record& record, const Partition& partition, int statement_count, bool is_conditional) {
  record.parts.push_back({&partition.table, &partition, {.kind = Operation::Kind::kPlainWrite}});
  if (simulator_.draw_chance(ttl_probability_))
    record.parts.back().operation.ttl = std::chrono::seconds(1 + simulator_.draw_index(4));
  if (simulator_.draw_chance(timestamp_probability_))
    record.parts.back().operation.explicit_time = draw_explicit_time(partition.table);
  if (statement_count == 1 && !is_conditional && simulator_.draw_chance(0.08))
    return add_statement(record, draw_range_deletion(partition), false);
  const auto first_row = static_cast<int>(simulator_.draw_index(row_count_));
  const int static_index =
      simulator_.draw_chance(static_probability_) ? static_cast<int>(simulator_.draw_index(statement_count)) : -1;
  for (int index = 0; index < statement_count; ++index) {
    const int row = index == static_index ? kStaticRow : (first_row + index) % kRowCount;
    add_statement(
        record,
        simulator_.draw_chance(list_probability_) ? draw_list_write(partition, row) : draw_scalar_write(partition, row),
        is_conditional && index == 0);
  }
}

Duration WriteGenerator::draw_explicit_time(const Table& table) const {
  const Duration max_age = table.is_in_backfill_mode ? 60s : 9500ms;
  const Duration age = simulator_.draw_chance(0.3)
                           ? simulator_.draw_duration(max_age - 500ms, max_age)
                           : simulator_.draw_duration(50ms, simulator_.draw_chance(0.5) ? 1s : max_age);
  return simulator_.get_time() + client_clock_error_ - age;
}

// A node handles a long batch in several steps.
void WriteGenerator::pad_batch(Record& record) {
  const Partition& partition = *record.parts.front().partition;
  const Statement padding{
      fmt::format("DELETE a FROM {} WHERE k = ? AND c = ?{:1000}", partition.table.get_qualified_name(), ""),
      {partition.key, kRowCount}};
  std::vector<Statement>& statements = record.call.request.statements;
  statements.insert(statements.begin(), 20 + simulator_.draw_index(20), padding);
}

void WriteGenerator::finish_record(Record& record) {
  record.call.is_idempotent = true;
  for (const auto& [table, partition, operation] : record.parts) {
    record.call.is_idempotent &= operation.kind == Operation::Kind::kPlainWrite;
    FieldSet cleared_lists = 0;
    for (const Edit& edit : operation.edits) {
      if (edit.kind == kClearList) cleared_lists |= edit.get_written_fields();
      if (edit.adds_element()) record.call.is_idempotent &= (cleared_lists & edit.get_written_fields()) != 0;
      if (edit.kind == kSetIndex && edit.value == kNull) record.call.is_idempotent = false;
      if (edit.field == Field::kX) record.requirements.push_back({&table->has_added_column, cql::ErrorCode::kInvalid});
    }
    std::vector<PartitionState>& states = guesses_[partition];
    states.push_back(states.back());
    apply_edits(resolve_edits(operation.edits, states.size(), states.back()).value_or(Edits()), false, states.back());
  }
}

void WriteGenerator::generate_initial_rows(Record& record, const Partition& partition) {
  record.parts.push_back({&partition.table, &partition, {.kind = Operation::Kind::kPlainWrite}});
  for (int row = 0; row < (features_.contains(Feature::kBatches) ? row_count_ : 1); ++row)
    add_statement(record, draw_insert(partition, row), false);
  if (record.call.request.statements.size() > 1) record.call.request.batch_type = BatchType::kUnlogged;
  finish_record(record);
}

void WriteGenerator::generate_write(Record& record, Duration client_clock_error) {
  client_clock_error_ = client_clock_error;
  const bool is_conditional = simulator_.draw_chance(condition_probability_ * 0.7);
  const bool is_batch = simulator_.draw_chance(batch_probability_ * (is_conditional ? 0.3 : 1));
  const size_t first_index = simulator_.draw_chance(0.7) ? 0 : simulator_.draw_index(partitions_.size());
  const bool has_all_partitions = is_batch && !is_conditional && simulator_.draw_chance(0.7);
  for (size_t offset = 0; offset < (has_all_partitions ? partitions_.size() : 1); ++offset) {
    const int statement_count = is_batch ? 1 + static_cast<int>(simulator_.draw_index(2)) : 1;
    add_part(record, *partitions_[(first_index + offset) % partitions_.size()], statement_count, is_conditional);
  }
  const BatchType usual_type = has_counters() ? BatchType::kCounter : BatchType::kLogged;
  if (is_batch) record.call.request.batch_type = simulator_.draw_chance(0.8) ? usual_type : BatchType::kUnlogged;
  if (is_batch && simulator_.draw_chance(0.15)) pad_batch(record);
  finish_record(record);
}

}  // namespace tidemark::simulation::application
