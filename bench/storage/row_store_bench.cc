// Measures the row store alone, with one loop. CPU time covers all threads, flushes and compactions included, and
// excludes the generation of requests. Every read is checked against the version last written to its row.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <random>
#include <thread>

#include "base/check.h"
#include "model/big_endian.h"
#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "storage/row_store.h"
#include "support/task_queue.h"
#include "support/temporary_directory.h"

namespace tidemark::storage {
namespace {

ClockMicros find_highest_clock(std::string_view record) {
  ClockMicros highest_micros = 0;
  Cell cell;
  for (RecordReader reader(record); reader.read_cell(cell);)
    highest_micros = std::max(highest_micros, cell.version.clock_micros);
  return highest_micros;
}

using Clock = std::chrono::steady_clock;

constexpr StoreName kRowTable{.table_id = 1000};
constexpr StoreName kEventTable{.table_id = 1001};
constexpr StoreName kBlobTable{.table_id = 1002};
constexpr uint32_t kAttributeCount = 12;
constexpr size_t kValueBytes = 33;
constexpr size_t kBlobBytes = size_t{1} << 20;
constexpr uint64_t kBlobCount = 1000;
constexpr uint64_t kEventPartitionCount = 10'000;
constexpr uint32_t kRangeRowCount = 20;
constexpr size_t kBatchSize = 128;

struct Settings {
  uint64_t row_count = 2'000'000;
  uint64_t write_count = 10'000'000;
  uint64_t read_count = 500'000;
  uint64_t rate = 0;
  size_t memory_mib = 512;
  std::string distribution = "zipf";
  std::vector<std::string> workloads{"update", "read", "mixed", "hottest", "scan", "append", "range", "blob"};
};

struct Operation {
  ShardId shard_id{};
  std::string bytes;
  bool is_read = false;
  ClockMicros expected_clock = 0;  // Of the first row that a read returns.
  uint32_t expected_row_count = 1;
};

double get_cpu_seconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Returns a counter of /proc/self/io or /proc/self/status.
double read_process_counter(const char* path, std::string_view name) {
  std::ifstream file(path);
  double value = 0;
  for (std::string word; file >> word;) {
    if (word == name) file >> value;
  }
  return value;
}

class Benchmark {
 public:
  explicit Benchmark(Settings settings) : settings_(std::move(settings)), row_clocks_(settings_.row_count) {
    row_store_ = RowStore::open_store({.directory = directory_.get_path(),
                                       .creates_if_missing = true,
                                       .memory_budget_bytes = settings_.memory_mib << 20})
                     .value();
    store_ = row_store_->create_handle(loop_, loop_.get_post_function());
    double weight_sum = 0;
    for (uint64_t rank = 1; settings_.distribution == "zipf" && rank <= settings_.row_count; ++rank) {
      zipf_weights_.push_back(weight_sum += std::pow(rank, -0.99));
    }
  }

  void run_workloads() {
    fmt::print("{:8} {:>9} {:>8} {:>8} {:>10} {:>11} {:>9} {:>8} {:>8}\n", "workload", "count", "cpu_us", "loop_us",
               "read_p99", "disk_bytes", "refused_s", "wall_s", "rss_mib");
    measure("load", settings_.row_count, [this](uint64_t row) { return make_update(row, kAttributeCount); });
    for (const std::string& name : settings_.workloads) run_workload(name);
    fmt::print("stored_mib {}\n", row_store_->get_statistics().disk_bytes >> 20);
  }

 private:
  void run_workload(const std::string& name) {
    const uint64_t read_count = settings_.read_count;
    if (name == "update") measure(name, settings_.write_count, [this](uint64_t) { return make_update(draw_row(), 2); });
    if (name == "read") measure(name, read_count, [this](uint64_t) { return make_point_read(draw_row()); });
    if (name == "mixed")
      measure(name, 4 * read_count, [this](uint64_t index) { return make_mixed(index, draw_row()); });
    if (name == "hottest") measure(name, read_count, [this](uint64_t index) { return make_mixed(index, 0); });
    if (name == "append") measure(name, settings_.write_count / 2, [this](uint64_t) { return make_append(); });
    if (name == "range") measure(name, read_count / 5, [this](uint64_t) { return make_range_read(); });
    if (name == "blob")
      measure(name, 3 * kBlobCount, [this](uint64_t index) { return make_blob_write(index % kBlobCount); });
    if (name == "scan") report_costs(name, settings_.row_count, [this] { scan_table(); });
  }

  uint64_t draw_row() {
    if (zipf_weights_.empty()) return random_() % settings_.row_count;
    const double weight = std::uniform_real_distribution<double>(0, zipf_weights_.back())(random_);
    return std::lower_bound(zipf_weights_.begin(), zipf_weights_.end(), weight) - zipf_weights_.begin();
  }

  static std::string make_key(uint64_t index) { return fmt::format("user{:012}", index); }

  // Half of the bytes are random.
  std::string make_value(size_t size_bytes) {
    std::string value;
    while (value.size() < size_bytes / 2) append_fixed(value, random_());
    value.resize(size_bytes, 'v');
    return value;
  }

  Operation finish_write(MutationBuilder& builder, std::string_view key) {
    Operation operation{.shard_id = get_partition_shard(key), .bytes = builder.finish_mutation()};
    stamp_mutation(operation.bytes, {.clock_micros = clock_micros_ += 7, .writer_id = 0x100000001});
    return operation;
  }

  Operation make_update(uint64_t row, uint32_t attribute_count) {
    const std::string key = make_key(row);
    MutationBuilder builder(kRowTable, key);
    builder.begin_row("");
    const uint64_t first_attribute = random_();
    for (uint32_t index = 0; index < attribute_count; ++index) {
      builder.set_cell((first_attribute + index) % kAttributeCount, make_value(kValueBytes));
    }
    Operation operation = finish_write(builder, key);
    row_clocks_[row] = clock_micros_;
    return operation;
  }

  static Operation make_read(const ReadRequest& request, ClockMicros expected_clock, uint32_t expected_row_count) {
    return {.shard_id = get_partition_shard(request.partition_key.value_or("")),
            .bytes = encode_read_request(request),
            .is_read = true,
            .expected_clock = expected_clock,
            .expected_row_count = expected_row_count};
  }

  Operation make_point_read(uint64_t row) {
    return make_read({.store_name = kRowTable, .partition_key = make_key(row), .ranges = {make_row_range("")}},
                     row_clocks_[row], 1);
  }

  Operation make_mixed(uint64_t index, uint64_t row) {
    return index % 2 == 0 ? make_update(row, 2) : make_point_read(row);
  }

  // Events are stored newest first.
  Operation make_append() {
    const uint64_t partition = draw_row() % kEventPartitionCount;
    const std::string key = make_key(partition);
    std::string clustering_key;
    append_big_endian(clustering_key, ~clock_micros_);
    MutationBuilder builder(kEventTable, key);
    builder.begin_row(clustering_key);
    builder.set_row_marker();
    builder.set_cell(1, make_value(100));
    Operation operation = finish_write(builder, key);
    events_[partition] = {clock_micros_, std::min(events_[partition].second + 1, kRangeRowCount)};
    return operation;
  }

  Operation make_range_read() {
    const uint64_t partition = draw_row() % kEventPartitionCount;
    return make_read({.store_name = kEventTable, .partition_key = make_key(partition), .row_limit = kRangeRowCount},
                     events_[partition].first, events_[partition].second);
  }

  Operation make_blob_write(uint64_t index) {
    const std::string key = make_key(index);
    MutationBuilder builder(kBlobTable, key);
    builder.begin_row("");
    builder.set_cell(1, make_value(kBlobBytes));
    return finish_write(builder, key);
  }

  void scan_table() {
    uint64_t row_count = 0;
    for (size_t shard = 0; shard < kShardCount; ++shard) {
      ReadRequest request{.store_name = kRowTable, .row_limit = 5000};
      do {
        ++pending_read_count_;
        store_->read_rows(static_cast<ShardId>(shard), encode_read_request(request),
                          [&](absl::StatusOr<std::string> page) {
                            const ReadResultReader reader(page.value());
                            row_count += reader.get_row_count();
                            request.resume_position = reader.get_resume_position();
                            --pending_read_count_;
                          });
        loop_.run_until([this] { return pending_read_count_ == 0; });
      } while (!request.resume_position.empty());
    }
    TIDEMARK_CHECK(row_count == settings_.row_count, "the scan returned {} rows", row_count);
  }

  void start_read(const Operation& operation) {
    ++pending_read_count_;
    store_->read_rows(operation.shard_id, operation.bytes,
                      [this, &operation, start = Clock::now()](absl::StatusOr<std::string> page) {
                        read_latencies_.push_back(Clock::now() - start);
                        ReadResultReader reader(page.value());
                        ResultRow row;
                        reader.read_row(row);
                        TIDEMARK_CHECK(reader.get_row_count() == operation.expected_row_count &&
                                           find_highest_clock(row.cells) == operation.expected_clock,
                                       "a read returned a stale or missing row");
                        --pending_read_count_;
                      });
  }

  // Also runs the completions that the store has posted.
  void run_batch(const std::vector<Operation>& batch) {
    for (const Operation& operation : batch) {
      if (operation.is_read) {
        start_read(operation);
      } else {
        store_->apply_mutation(operation.shard_id, operation.bytes);
      }
    }
    bool has_run_tasks = false;
    loop_.defer_task([&] { has_run_tasks = true; });
    loop_.run_until([&] { return has_run_tasks && pending_read_count_ == 0; });
    if (!store_->is_overloaded()) return;
    const Clock::time_point start = Clock::now();
    loop_.run_until([this] { return !store_->is_overloaded(); });
    overloaded_time_ += Clock::now() - start;
  }

  template <typename MakeOperation>
  void measure(std::string_view name, uint64_t count, MakeOperation make_operation) {
    report_costs(name, count, [&] {
      std::vector<Operation> batch;
      const Clock::time_point start = Clock::now();
      for (uint64_t index = 0; index < count;) {
        if (settings_.rate != 0 && name != "load") {
          std::this_thread::sleep_until(start + std::chrono::microseconds(index * 1'000'000 / settings_.rate));
        }
        const double start_seconds = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
        batch.clear();
        for (size_t batch_bytes = 0; index < count && batch.size() < kBatchSize && batch_bytes < kBlobBytes;) {
          batch_bytes += batch.emplace_back(make_operation(index++)).bytes.size();
        }
        generation_seconds_ += get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
        run_batch(batch);
      }
    });
  }

  void wait_for_compactions() {
    bool is_flushed = false;
    store_->wait_for_flush(FlushUrgency::kImmediate, [&] { is_flushed = true; });
    loop_.run_until([&] { return is_flushed && row_store_->get_statistics().pending_compaction_bytes == 0; });
  }

  void report_costs(std::string_view name, uint64_t count, const std::function<void()>& run) {
    generation_seconds_ = 0;
    overloaded_time_ = {};
    read_latencies_.clear();
    const Clock::time_point start = Clock::now();
    const double process_seconds = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
    const double loop_seconds = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
    const double written_bytes = read_process_counter("/proc/self/io", "wchar:");
    run();
    const auto get_cost_micros = [&](clockid_t clock, double start_seconds) {
      return (get_cpu_seconds(clock) - start_seconds - generation_seconds_) * 1e6 / static_cast<double>(count);
    };
    const double loop_micros = get_cost_micros(CLOCK_THREAD_CPUTIME_ID, loop_seconds);
    wait_for_compactions();
    const double process_micros = get_cost_micros(CLOCK_PROCESS_CPUTIME_ID, process_seconds);
    std::sort(read_latencies_.begin(), read_latencies_.end());
    const Duration read_p99 = read_latencies_.empty() ? Duration{} : read_latencies_[read_latencies_.size() * 99 / 100];
    using Seconds = std::chrono::duration<double>;
    fmt::print("{:8} {:9} {:8.2f} {:8.2f} {:8.0f}us {:11.0f} {:9.2f} {:8.1f} {:8.0f}\n", name, count, process_micros,
               loop_micros, Seconds(read_p99).count() * 1e6,
               (read_process_counter("/proc/self/io", "wchar:") - written_bytes) / static_cast<double>(count),
               Seconds(overloaded_time_).count(), Seconds(Clock::now() - start).count(),
               read_process_counter("/proc/self/status", "VmHWM:") / 1024);
    static_cast<void>(std::fflush(stdout));
  }

  Settings settings_;
  test::TemporaryDirectory directory_;
  test::TaskQueue loop_;
  std::unique_ptr<RowStore> row_store_;
  std::unique_ptr<StoreHandle> store_;

  std::mt19937_64 random_{std::random_device{}()};
  std::vector<double> zipf_weights_;  // Cumulative.
  ClockMicros clock_micros_ = 1'800'000'000'000'000;
  std::vector<ClockMicros> row_clocks_;
  std::vector<std::pair<ClockMicros, uint32_t>> events_{kEventPartitionCount};  // Newest clock, rows to read.

  size_t pending_read_count_ = 0;
  std::vector<Duration> read_latencies_;
  double generation_seconds_ = 0;
  Duration overloaded_time_{};
};

}  // namespace
}  // namespace tidemark::storage

int main(int argument_count, char** arguments) try {
  tidemark::storage::Settings settings;
  CLI::App app("Measures the CPU cost of row store operations, in a directory below TMPDIR.");
  app.option_defaults()->always_capture_default();
  app.add_option("--rows", settings.row_count, "Rows of 12 attributes to load")->check(CLI::PositiveNumber);
  app.add_option("--writes", settings.write_count, "Updates of 2 attributes")->check(CLI::PositiveNumber);
  app.add_option("--reads", settings.read_count, "Point reads")->check(CLI::PositiveNumber);
  app.add_option("--rate", settings.rate, "Operations per second after loading; 0 saturates the store");
  app.add_option("--memory-mib", settings.memory_mib, "Memory budget of the store")->check(CLI::PositiveNumber);
  app.add_option("--distribution", settings.distribution)->check(CLI::IsMember({"zipf", "uniform"}));
  app.add_option("--workloads", settings.workloads)->delimiter(',')->check(CLI::IsMember(settings.workloads));
  CLI11_PARSE(app, argument_count, arguments);
  tidemark::storage::Benchmark(std::move(settings)).run_workloads();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
