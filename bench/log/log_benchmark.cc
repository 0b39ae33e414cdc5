// Appends batches to a log from one event loop at Poisson arrival times, and prints the latency from each scheduled
// arrival to its completion and the CPU time of the process.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <future>
#include <random>

#include "base/status_macros.h"
#include "net/event_loop.h"
#include "storage/log/threaded_log.h"

namespace tidemark {
namespace {

struct BenchmarkOptions {
  std::string directory;
  size_t batch_bytes = 200;
  double batches_per_second = 600;
  double duration_seconds = 5;
  uint64_t retained_bytes = uint64_t{64} << 20;
  storage::LogOptions log;
};

class LoadGenerator {
 public:
  LoadGenerator(const BenchmarkOptions& options, Scheduler& scheduler, Log& log)
      : options_(options),
        scheduler_(scheduler),
        log_(log),
        batch_count_(static_cast<size_t>(options.batches_per_second * options.duration_seconds)),
        gap_seconds_(options.batches_per_second) {}

  std::future<std::vector<Duration>> get_latencies() { return result_.get_future(); }

  void append_due_batches() {
    for (; appended_count_ < batch_count_ && next_arrival_ <= scheduler_.get_time(); ++appended_count_) {
      log_.append_batch(std::string(options_.batch_bytes, 'x'), {}, {},
                        [this, arrival = next_arrival_](LogPosition position, const std::string& /*data*/) {
                          handle_completion(arrival, position);
                        });
      next_arrival_ += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(gap_seconds_(random_)));
    }
    if (appended_count_ == batch_count_) return;
    scheduler_.schedule_task(next_arrival_ - scheduler_.get_time(), [this] { append_due_batches(); });
  }

 private:
  void handle_completion(MonotonicTime arrival, LogPosition position) {
    latencies_.push_back(scheduler_.get_time() - arrival);
    log_.release_before(position - std::min(position, options_.retained_bytes));
    if (latencies_.size() == batch_count_) result_.set_value(std::move(latencies_));
  }

  const BenchmarkOptions& options_;
  Scheduler& scheduler_;
  Log& log_;
  const size_t batch_count_;
  std::exponential_distribution<double> gap_seconds_;
  std::mt19937_64 random_{std::random_device()()};
  MonotonicTime next_arrival_ = scheduler_.get_time();
  size_t appended_count_ = 0;
  std::vector<Duration> latencies_;
  std::promise<std::vector<Duration>> result_;
};

absl::Status run_benchmark(const BenchmarkOptions& options) {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  TIDEMARK_RETURN_IF_ERROR(storage::SegmentedLog::create_log(file_system, options.directory, 1));
  TIDEMARK_ASSIGN_OR_RETURN(auto core, storage::SegmentedLog::open_log(file_system, options.directory, 1, options.log));
  TIDEMARK_ASSIGN_OR_RETURN(const auto loop, net::EventLoop::create_loop());
  storage::ThreadedLog log(std::move(core), {[&](Task task) { loop->post_task(std::move(task)); }});
  LoadGenerator generator(options, *loop, log.get_handle(0));

  const MonotonicTime start_time = loop->get_time();
  const std::clock_t start_clock = std::clock();
  loop->post_task([&] { generator.append_due_batches(); });
  loop->start_thread("loop");
  std::vector<Duration> latencies = generator.get_latencies().get();
  const double cpu_micros = static_cast<double>(std::clock() - start_clock) * 1e6 / CLOCKS_PER_SEC;
  const double elapsed_seconds = std::chrono::duration<double>(loop->get_time() - start_time).count();
  loop->stop_thread();

  std::sort(latencies.begin(), latencies.end());
  const auto batch_count = static_cast<double>(latencies.size());
  const auto get_micros = [&](double fraction) {
    return latencies[static_cast<size_t>(batch_count * fraction)].count() / 1000;
  };
  fmt::print("mb_per_second={:.1f} cpu_micros_per_batch={:.1f} p50_micros={} p99_micros={} p999_micros={}\n",
             batch_count * static_cast<double>(options.batch_bytes) / elapsed_seconds / 1e6, cpu_micros / batch_count,
             get_micros(0.5), get_micros(0.99), get_micros(0.999));
  return absl::OkStatus();
}

}  // namespace
}  // namespace tidemark

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  tidemark::BenchmarkOptions options;
  CLI::App app("Measures the replication log in an open loop");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory, "Created, and removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--batch-bytes", options.batch_bytes);
  app.add_option("--rate", options.batches_per_second, "Batches per second")->check(CLI::Range(1.0, 1e7));
  app.add_option("--seconds", options.duration_seconds)->check(CLI::Range(1.0, 3600.0));
  app.add_option("--retained-bytes", options.retained_bytes);
  app.add_option("--zero-fill-bytes", options.log.zero_fill_bytes);
  app.add_option("--spare-segments", options.log.max_spare_segments);
  CLI11_PARSE(app, argument_count, arguments);

  absl::Status status = tidemark::run_benchmark(options);
  status.Update(tidemark::storage::get_posix_file_system().remove_entry(options.directory));
  if (!status.ok()) fmt::print(stderr, "error: {}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
