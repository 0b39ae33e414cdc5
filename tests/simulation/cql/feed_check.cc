#include "simulation/cql/feed_check.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "cql/feed/change_decoder.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/wire.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using cql::LogOperation;

std::string make_stream_query(const Table& table, ShardId shard_id) {
  return fmt::format(
      R"(SELECT "cdc$time", "cdc$batch_seq_no", "cdc$operation", "cdc$ttl", k, c, a, "cdc$deleted_a", b, "cdc$deleted_b", )"
      R"(l, "cdc$deleted_l", "cdc$deleted_elements_l" FROM {}_scylla_cdc_log WHERE "cdc$stream_id" = 0x{})",
      table.get_qualified_name(), absl::BytesToHexString(cql::get_stream_id(shard_id)));
}

// Returns the entries of a map<timeuuid, int> or set<timeuuid>, by the ordered encoding of their keys.
std::map<std::string, int> decode_elements(const Value& value, bool is_map) {
  const std::string bytes(value.begin(), value.end());
  ByteReader reader(bytes);
  std::map<std::string, int> elements;
  for (auto count = read_big_endian<int32_t>(reader); count > 0; --count) {
    const std::string key =
        cql::encode_ordered(*cql::get_scalar_type(cql::TypeKind::kTimeuuid), cql::read_value(reader).bytes);
    elements[key] = is_map ? cql::decode_number<int>(cql::read_value(reader).bytes) : 0;
  }
  return elements;
}

// The copy of a table that a consumer keeps. All TTLs have passed.
class Mirror {
 public:
  void apply_change(const ResultRow& change) {
    const auto operation = static_cast<LogOperation>(change.at("cdc$operation").at(0));
    std::map<int64_t, Row>& rows = partitions_[change.at("k").at(0)];
    const Value& key = change.at("c");
    if (operation <= LogOperation::kInsert) return update_row(change, rows[key.at(0)]);
    if (operation == LogOperation::kRowDelete) rows.erase(key.at(0));
    if (operation == LogOperation::kPartitionDelete) rows.clear();
    if (operation == LogOperation::kInclusiveRangeStart || operation == LogOperation::kExclusiveRangeStart)
      first_key_ = key.empty() ? INT64_MIN : key[0] + (operation == LogOperation::kExclusiveRangeStart ? 1 : 0);
    if (operation < LogOperation::kInclusiveRangeEnd) return;
    const int64_t last_key = key.empty() ? INT64_MAX : key[0] - (operation == LogOperation::kExclusiveRangeEnd ? 1 : 0);
    rows.erase(rows.lower_bound(first_key_), rows.upper_bound(last_key));
  }

  [[nodiscard]] std::vector<ResultRow> list_rows() const {
    std::vector<ResultRow> results;
    for (const auto& [partition_key, rows] : partitions_) {
      for (const auto& [key, row] : rows) {
        ResultRow& result = results.emplace_back(row.cells);
        result.insert({{"k", {partition_key}}, {"c", {key}}});
        for (const auto& [element_key, value] : row.elements) result["l"].push_back(value);
      }
    }
    return results;
  }

 private:
  struct Row {
    ResultRow cells{{"a", {}}, {"b", {}}, {"l", {}}};
    std::map<std::string, int> elements;
  };

  static void update_row(const ResultRow& change, Row& row) {
    const bool is_expired = !change.at("cdc$ttl").empty();
    for (const std::string name : {"a", "b"}) {
      if (!change.at("cdc$deleted_" + name).empty()) row.cells[name] = {};
      if (!change.at(name).empty()) row.cells[name] = is_expired ? Value() : change.at(name);
    }
    if (!change.at("cdc$deleted_l").empty()) row.elements.clear();
    for (const auto& [key, value] : decode_elements(change.at("cdc$deleted_elements_l"), /*is_map=*/false))
      row.elements.erase(key);
    for (const auto& [key, value] : decode_elements(change.at("l"), /*is_map=*/true)) {
      row.elements[key] = value;
      if (is_expired) row.elements.erase(key);
    }
  }

  std::map<int64_t, std::map<int64_t, Row>> partitions_;
  int64_t first_key_ = 0;
};

// The row marker and the column `x` are not compared.
std::set<ResultRow> select_rows_with_values(std::vector<ResultRow> rows) {
  std::erase_if(rows,
                [](const ResultRow& row) { return row.at("a").empty() && row.at("b").empty() && row.at("l").empty(); });
  return {rows.begin(), rows.end()};
}

}  // namespace

FeedCheck::FeedCheck(ServerDirectory& servers, Workload& workload)
    : cluster_(servers.cluster), workload_(workload), client_(servers, ClientOptions()) {
  for (const Table& table : workload.history.tables) {
    if (!table.has_feed || (table.name != "stable" && workload.features.contains(Feature::kDrop))) continue;
    for (size_t index = 0; index < kUsedShardCount; ++index)
      read_next_window(streams_.emplace_back(Stream{table, static_cast<ShardId>(index)}));
  }
}

uint64_t FeedCheck::read_millis() const {
  ClockMicros now_micros = 0;
  for (const auto& node : cluster_.nodes) {
    if (node->get_boot() != nullptr)
      now_micros = std::max(now_micros, node->get_boot()->clock.read_clock().value_or(0));
  }
  return now_micros / 1000;
}

// Many windows end before the shard has closed them. A window that fails is repeated.
void FeedCheck::read_next_window(Stream& stream) {
  simulator_.schedule_event(simulator_.draw_duration({}, 2s), [this, &stream] {
    if (is_stopped_) return;
    const uint64_t now_millis = read_millis();
    const uint64_t lag_millis = simulator_.draw_duration(7s, 30s) / 1ms;
    if (stream.end_millis <= stream.next_millis) stream.end_millis = now_millis - std::min(now_millis, lag_millis);
    const uint64_t end_millis = stream.end_millis;
    if (end_millis <= stream.next_millis) return read_next_window(stream);
    const char* age = end_millis + 25'000 < now_millis ? "old" : "recent";
    const std::string window = fmt::format(R"( AND "cdc$time" > minTimeuuid({}) AND "cdc$time" <= maxTimeuuid({}))",
                                           stream.next_millis, end_millis - 1);
    const Request request{.statements = {{make_stream_query(stream.table, stream.shard_id) + window}},
                          .page_size = static_cast<int>(simulator_.draw_index(6))};
    read_pages(request, {}, [this, &stream, end_millis, age](const std::optional<Rows>& rows) {
      simulator_.count_event(fmt::format("feed window {}: {}", rows ? "read" : "refused", age));
      if (rows) {
        stream.rows.insert(stream.rows.end(), rows->begin(), rows->end());
        stream.next_millis = end_millis;
      }
      read_next_window(stream);
    });
  });
}

void FeedCheck::read_pages(const Request& request, Rows rows, const std::function<void(std::optional<Rows>)>& on_done) {
  const auto connection = client_.find_connection(workload_.draw_node_id());
  if (connection == nullptr) return on_done(std::nullopt);
  Call& call = calls_.emplace_back(Call{.request = request});
  client_.start_call(call, connection, [=, this, &call]() mutable {
    const Attempt* answer = call.find_answer();
    if (answer != nullptr && answer->response->error_code >= cql::ErrorCode::kSyntaxError)
      throw Violation("a read of a feed is invalid\n  {}", call.describe_call());
    const Response* result = call.find_result();
    if (result == nullptr) return on_done(std::nullopt);
    rows.insert(rows.end(), result->rows.begin(), result->rows.end());
    if (result->paging_state.empty()) return on_done(std::move(rows));
    Request next_request = request;
    next_request.paging_state = result->paging_state;
    read_pages(next_request, std::move(rows), on_done);
  });
}

FeedCheck::Rows FeedCheck::await_rows(const std::string& query) {
  const auto result = std::make_shared<std::optional<std::optional<Rows>>>();
  read_pages({.statements = {{query}}, .consistency = Consistency::kQuorum}, {},
             [result](std::optional<Rows> rows) { *result = std::move(rows); });
  if (!simulator_.run_until([&] { return result->has_value(); }, 30s) || !**result)
    throw Violation("a read fails without faults\n  {}", calls_.back().describe_call());
  return ***result;
}

void FeedCheck::check_feeds() {
  // Versions lead the cluster time by up to a second.
  const uint64_t end_millis = read_millis() + 1000;
  const auto is_finished = [end_millis](const Stream& stream) { return stream.next_millis > end_millis; };
  if (!simulator_.run_until([&] { return std::ranges::all_of(streams_, is_finished); }, 60s))
    throw Violation("a feed does not advance without faults\n  {}", calls_.back().describe_call());
  is_stopped_ = true;
  std::map<std::string, std::pair<const Table*, Rows>> changes;
  for (const Stream& stream : streams_) {
    const Rows rows = await_rows(fmt::format(R"({} AND "cdc$time" <= maxTimeuuid({}))",
                                             make_stream_query(stream.table, stream.shard_id), end_millis));
    if (rows != stream.rows) {
      throw Violation("the windows of shard {} of {} had {} rows, but the stream has {}",
                      to_underlying(stream.shard_id), stream.table.get_qualified_name(), stream.rows.size(),
                      rows.size());
    }
    auto& [table, table_rows] = changes[stream.table.get_qualified_name()];
    table = &stream.table;
    table_rows.insert(table_rows.end(), rows.begin(), rows.end());
  }
  for (const auto& [name, entry] : changes) {
    const auto& [table, rows] = entry;
    if (table->name != "stable") continue;
    check_counts(*table, rows);
    check_replay(*table, rows);
  }
}

void FeedCheck::check_counts(const Table& table, const Rows& changes) const {
  using CellKey = std::tuple<int64_t, int64_t, std::string, int64_t>;  // The keys, the column and the value.
  struct Bounds {
    size_t min_count = 0;
    size_t max_count = 0;
    size_t count = 0;
  };
  std::map<CellKey, Bounds> cells;
  for (const Record& record : workload_.history.records) {
    const Call& call = record.call;
    const Response* result = call.find_result();
    const bool is_single_attempt = call.attempts.size() == 1;
    if (call.get_outcome() == Outcome::kRefused || (is_single_attempt && result != nullptr && result->is_refutation()))
      continue;
    for (const auto& [written_table, partition, operation] : record.parts) {
      if (written_table != &table) continue;
      // A late write may be acknowledged without being stored, if a later one has replaced it.
      const bool is_timely =
          is_single_attempt && call.clock_error == Duration{} && !workload_.features.contains(Feature::kFaults);
      const bool is_stored = result != nullptr && !result->is_refutation() &&
                             (is_timely || operation.kind == Operation::Kind::kConditionalWrite);
      for (const Edit& edit : operation.edits) {
        if (edit.kind != Edit::Kind::kSetCell || edit.field > Field::kB || edit.value == kNull) continue;
        const auto overlaps_edit = [&](const Edit& other) {
          return (other.get_written_fields() & edit.get_written_fields()) != 0;
        };
        Bounds& bounds =
            cells[{partition->key, edit.row, kScalarNames.at(static_cast<size_t>(edit.field)), edit.value}];
        bounds.max_count += call.attempts.size();
        if (is_stored && std::ranges::count_if(operation.edits, overlaps_edit) == 1) bounds.min_count = 1;
      }
    }
  }
  for (const ResultRow& change : changes) {
    for (const char* name : {"a", "b"}) {
      if (!change.at(name).empty())
        ++cells[{change.at("k").at(0), change.at("c").at(0), name, change.at(name)[0]}].count;
    }
  }
  for (const auto& [cell, bounds] : cells) {
    if (bounds.count >= bounds.min_count && bounds.count <= bounds.max_count) continue;
    throw Violation("the feed of {} has the cell {} {} times, expected {} to {}", table.get_qualified_name(), cell,
                    bounds.count, bounds.min_count, bounds.max_count);
  }
}

void FeedCheck::check_replay(const Table& table, const Rows& changes) {
  Mirror mirror;
  for (const ResultRow& change : changes) mirror.apply_change(change);
  const auto expected = select_rows_with_values(await_rows("SELECT k, c, a, b, l FROM " + table.get_qualified_name()));
  const auto replayed = select_rows_with_values(mirror.list_rows());
  if (replayed == expected) return;
  Rows differences;
  std::ranges::set_symmetric_difference(expected, replayed, std::back_inserter(differences));
  throw Violation("the feed of {} does not yield the table; they differ in {}", table.get_qualified_name(),
                  differences);
}

}  // namespace tidemark::simulation::application
