#include "simulation/cql/read_generator.h"

#include <algorithm>

namespace tidemark::simulation::application {
namespace {

std::vector<int> list_rows(const Call& call) {
  std::vector<int> rows;
  rows.reserve(kRowCount);
  for (int row = 0; row < kRowCount; ++row) rows.push_back(row);
  if (call.request.statements.front().text.ends_with("DESC")) std::ranges::reverse(rows);
  return rows;
}

// The result of an unfiltered partition without rows is its static row.
bool shows_static_row(const PartitionState& view) {
  return view[kStaticRow].exists() &&
         std::none_of(view.begin(), view.begin() + kRowCount, std::mem_fn(&RowState::exists));
}

// Whether the result holds those of `selected_rows` that exist, or a prefix of them if another page follows.
bool are_rows_valid(const Response& result, int key, const std::vector<int>& selected_rows, const PartitionState& view,
                    bool is_filtered = false) {
  if (!is_filtered && selected_rows.size() == kRowCount && shows_static_row(view)) {
    const auto has_key = [key](const ResultRow& row) { return row.at("k") == Value{key}; };
    const auto row = std::ranges::find_if(result.rows, has_key);
    return std::ranges::count_if(result.rows, has_key) == 1 && row->at("c").empty() &&
           RowState().matches_result(*row) && view[kStaticRow].matches_result(*row, /*is_static=*/true);
  }
  auto expected = selected_rows.begin();
  const auto skip_absent_rows = [&] {
    while (expected != selected_rows.end() && !view.at(*expected).exists()) ++expected;
  };
  for (const ResultRow& row : result.rows) {
    if (row.at("k") != Value{key}) continue;
    skip_absent_rows();
    if (expected == selected_rows.end() || row.at("c") != Value{*expected}) return false;
    if (!view.at(*expected++).matches_result(row) || !view[kStaticRow].matches_result(row, /*is_static=*/true))
      return false;
  }
  skip_absent_rows();
  return expected == selected_rows.end() || !result.paging_state.empty();
}

bool are_aggregates_valid(const Response& result, const PartitionState& view) {
  int64_t sum = 0;
  int64_t count = shows_static_row(view) ? 1 : 0;
  for (int row = 0; row < kRowCount; ++row) {
    sum += view.at(row).get_cell(Field::kA);
    count += view.at(row).exists() ? 1 : 0;
  }
  return result.rows == std::vector<ResultRow>{{{"row_count", {count}}, {"total", {sum}}}};
}

void add_part(Record& record, const Partition& partition,
              std::function<bool(const Response&, const PartitionState&)> is_result_valid) {
  record.call.is_idempotent = true;
  const auto is_view_valid = [&call = record.call, is_result_valid = std::move(is_result_valid)](
                                 const PartitionState& view) { return is_result_valid(*call.find_result(), view); };
  record.parts.push_back(
      {&partition.table, &partition, {.kind = Operation::Kind::kRead, .is_view_valid = is_view_valid}});
}

void add_rows_part(Record& record, const Partition& partition, std::vector<int> selected_rows) {
  record.selected_rows = selected_rows;
  add_part(record, partition,
           [key = partition.key, rows = std::move(selected_rows)](const Response& result, const PartitionState& view) {
             return are_rows_valid(result, key, rows, view);
           });
}

void generate_aggregate(Record& record, const Partition& partition) {
  record.call.request.statements = {{fmt::format("SELECT count(*) AS row_count, sum(a) AS total FROM {} WHERE k = ?",
                                                 partition.table.get_qualified_name()),
                                     {partition.key}}};
  add_part(record, partition, are_aggregates_valid);
}

// Checks the rows of `partitions` that are in the table of the first.
void generate_multiple_read(Record& record, const std::vector<const Partition*>& partitions, bool is_scan) {
  const Table& table = partitions.front()->table;
  Statement& statement = record.call.request.statements.emplace_back();
  statement.text = "SELECT * FROM " + table.get_qualified_name();
  for (const Partition* partition : partitions) {
    if (&partition->table != &table) continue;
    add_rows_part(record, *partition, list_rows(record.call));
    if (is_scan) continue;
    statement.text += statement.arguments.empty() ? " WHERE k IN (?" : ", ?";
    statement.arguments.emplace_back(partition->key);
  }
  if (!is_scan) statement.text += ")";
}

void generate_rows_read(Record& record, const Partition& partition, const std::string& order_clause) {
  record.call.request.statements = {
      {fmt::format("SELECT * FROM {} WHERE k = ?{}", partition.table.get_qualified_name(), order_clause),
       {partition.key}}};
  add_rows_part(record, partition, list_rows(record.call));
}

int draw_written_value(const History& history, const Partition& partition, Field field, Simulator& simulator) {
  std::vector<int> values;
  for (const Record& record : history.records) {
    for (const Record::Part& part : record.parts) {
      for (const Edit& edit : part.operation.edits) {
        if (part.partition == &partition && edit.field == field && edit.value != kNull) values.push_back(edit.value);
      }
    }
  }
  // The last values are the likeliest to be present.
  return values.empty() ? 1 : values[values.size() - 1 - simulator.draw_index(std::min<size_t>(values.size(), 4))];
}

// Appends a condition to `statement`, and returns its meaning.
std::function<bool(const RowState&)> draw_filter(Statement& statement, const History& history,
                                                 const Partition& partition, Simulator& simulator) {
  const bool is_list = simulator.draw_chance(0.3);
  const int value = draw_written_value(history, partition, is_list ? Field::kList : Field::kA, simulator);
  statement.arguments.emplace_back(value);
  if (is_list) {
    statement.text += "l CONTAINS ?";
    return [value](const RowState& row) { return std::ranges::count(row.get_list(), value) > 0; };
  }
  const bool is_range = simulator.draw_chance(0.5);
  const int min_value = is_range ? std::max(value - static_cast<int>(simulator.draw_index(40)), 1) : value;
  statement.text += is_range ? "a <= ? AND a > ?" : "a = ?";
  if (is_range) statement.arguments.emplace_back(min_value - 1);
  return [=](const RowState& row) { return row.get_cell(Field::kA) >= min_value && row.get_cell(Field::kA) <= value; };
}

}  // namespace

void generate_index_read(Record& record, const History& history, const std::vector<const Partition*>& partitions,
                         Simulator& simulator) {
  using enum Consistency;
  record.call.request.consistency = std::array{kLocalOne, kLocalQuorum, kQuorum}.at(simulator.draw_index(3));
  const Partition& partition = *partitions[simulator.draw_index(partitions.size())];
  Statement& statement = record.call.request.statements.emplace_back();
  statement.text = fmt::format("SELECT * FROM {} WHERE ", partition.table.get_qualified_name());
  const auto matches_filter = draw_filter(statement, history, partition, simulator);
  const bool has_key = simulator.draw_chance(0.2);
  if (has_key) {
    statement.text += " AND k = ?";
    statement.arguments.emplace_back(partition.key);
  }
  if (partition.table.has_indexes.get_value() == false) {
    statement.text += " ALLOW FILTERING";
  } else {
    record.requirements.push_back({&partition.table.has_indexes, cql::ErrorCode::kInvalid});
  }
  for (const Partition* selected : partitions) {
    if (has_key ? selected != &partition : &selected->table != &partition.table) continue;
    add_part(record, *selected, [=, rows = list_rows(record.call)](const Response& result, PartitionState view) {
      std::replace_if(view.begin(), view.begin() + kRowCount, std::not_fn(matches_filter), RowState{});
      return are_rows_valid(result, selected->key, rows, view, /*is_filtered=*/true);
    });
  }
}

void generate_read(Record& record, const std::vector<const Partition*>& partitions, const Features& features,
                   Simulator& simulator) {
  using enum Consistency;
  Request& request = record.call.request;
  const size_t level_count = features.contains(Feature::kConditions) ? 4 : 3;
  request.consistency = std::array{kLocalOne, kLocalQuorum, kQuorum, kSerial}.at(simulator.draw_index(level_count));
  const Partition& partition = *partitions[simulator.draw_index(partitions.size())];
  if (!features.contains(Feature::kPaging) || simulator.draw_chance(0.3))
    return generate_rows_read(record, partition, "");
  if (simulator.draw_chance(0.25))
    return generate_multiple_read(record, partitions, request.consistency != kSerial && simulator.draw_chance(0.2));
  request.page_size = 1 + static_cast<int>(simulator.draw_index(2));
  if (simulator.draw_chance(0.3)) return generate_aggregate(record, partition);
  generate_rows_read(record, partition, simulator.draw_chance(0.3) ? " ORDER BY c DESC" : "");
}

void generate_partition_read(Record& record, const Partition& partition, Consistency consistency) {
  record.call.request.consistency = consistency;
  generate_rows_read(record, partition, "");
}

void generate_next_page(Record& record, const Record& previous) {
  const Response& page = *previous.call.find_result();
  record.call.request = previous.call.request;
  record.call.request.paging_state = page.paging_state;
  std::vector<int> rows = previous.selected_rows;
  if (!page.rows.empty()) {
    const Value& last_key = page.rows.back().at("c");
    const auto last_row = std::ranges::find(rows, last_key.empty() ? kStaticRow : last_key.front());
    rows.erase(rows.begin(), last_row == rows.end() ? last_row : last_row + 1);
  }
  add_rows_part(record, *previous.parts.front().partition, std::move(rows));
}

}  // namespace tidemark::simulation::application
