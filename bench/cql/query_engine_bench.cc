// Measures the CPU time of the CQL layer alone: replication and storage answer at once with a recorded result.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <limits>

#include "base/check.h"
#include "unit/cql/query_harness.h"

namespace tidemark::cql {
namespace {

using replication::Outcome;

class ReplayingHarness final : public QueryHarness {
 public:
  void write_mutation(const clock::AssignedVersion& assigned, ShardId shard_id, std::string mutation,
                      Callback<replication::WriteResult> on_done) override {
    if (is_replaying) return on_done({Outcome::kSuccess});
    QueryHarness::write_mutation(assigned, shard_id, std::move(mutation), std::move(on_done));
  }

  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override {
    if (!is_replaying) {
      QueryHarness::read_rows(shard_id, level, std::move(request),
                              [this](replication::ReadResult result) { recorded_result_ = std::move(result); });
    }
    on_done(recorded_result_);
  }

  bool is_replaying = false;

 private:
  replication::ReadResult recorded_result_;
};

// Prints the lowest mean time of several rounds, because other processes can only add to it.
void measure_statement(ReplayingHarness& harness, std::string_view name, std::string_view text,
                       const std::vector<Value>& values, int iteration_count) {
  const std::shared_ptr<Statement> prepared = harness.prepare_text(text).value();
  const QueryOptions options{.values = values, .page_size = 5000, .skip_metadata = !values.empty()};
  harness.is_replaying = false;
  TIDEMARK_CHECK(harness.execute_prepared(prepared, options).ok(), "{} failed", name);
  harness.is_replaying = true;
  double lowest_nanos = std::numeric_limits<double>::max();
  for (int round = 0; round < 20; ++round) {
    const auto start_time = std::chrono::steady_clock::now();
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      start_coroutine(
          harness.engine.execute_statement(harness, values.empty() ? harness.prepare_text(text).value() : prepared,
                                           options),
          [](const absl::StatusOr<QueryResult>& result) { TIDEMARK_CHECK(result.ok(), "the statement failed"); });
    }
    const std::chrono::duration<double, std::nano> elapsed = std::chrono::steady_clock::now() - start_time;
    lowest_nanos = std::min(lowest_nanos, elapsed.count() / iteration_count);
  }
  fmt::print("{:<32}{:>10.0f} ns\n", name, lowest_nanos);
}

void run_benchmarks() {
  ReplayingHarness harness;
  std::vector<std::string> columns = {"key k text", "desc c bigint"};
  std::string names;
  std::string markers;
  for (int index = 0; index < 12; ++index) {
    columns.push_back(fmt::format("v{} text", index));
    names += fmt::format(", v{}", index);
    markers += ", ?";
  }
  harness.define_table("t", columns, {1000, 1});
  const Value key{"tenant-0042/shipment-1234"};
  const Value text{"0123456789abcdef0123456789abcdef"};
  const std::string insert = fmt::format("INSERT INTO t (k, c{}) VALUES (?, ?{})", names, markers);
  std::vector<Value> row(14, text);
  row[0] = key;
  for (int64_t index = 0; index < 100; ++index) {
    const std::string clustering = encode_number(index);
    row[1] = {clustering};
    TIDEMARK_CHECK(harness.execute_text(insert, {.values = row}).ok(), "cannot insert row {}", index);
  }
  const std::string clustering = encode_number<int64_t>(7);
  row[1] = {clustering};
  measure_statement(harness, "prepared update, 2 columns", "UPDATE t SET v1 = ?, v2 = ? WHERE k = ? AND c = ?",
                    {text, text, key, row[1]}, 20'000);
  measure_statement(harness, "prepared insert, 12 columns", insert, row, 20'000);
  measure_statement(harness, "prepared read, 1 row", "SELECT * FROM t WHERE k = ? AND c = ?", {key, row[1]}, 20'000);
  measure_statement(harness, "prepared read, 100 rows", "SELECT * FROM t WHERE k = ?", {key}, 500);
  const std::string relations = fmt::format("WHERE k = '{}' AND c = 7", key.bytes);
  measure_statement(harness, "unprepared update, 2 columns",
                    fmt::format("UPDATE ks.t SET v1 = '{0}', v2 = '{0}' {1}", text.bytes, relations), {}, 5000);
  measure_statement(harness, "unprepared read, 1 row", "SELECT * FROM ks.t " + relations, {}, 5000);
}

}  // namespace
}  // namespace tidemark::cql

int main() { tidemark::cql::run_benchmarks(); }
