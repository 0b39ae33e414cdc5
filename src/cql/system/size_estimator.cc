#include "cql/system/size_estimator.h"

#include <cmath>
#include <memory>

#include "base/fan_in.h"
#include "cql/query/outcome_error.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "model/resume_position.h"

namespace tidemark::cql {
namespace {

using replication::Outcome;
using replication::ReadResult;

constexpr size_t kShardsPerRound = 16;
constexpr uint32_t kPartitionsPerShard = 64;
// Further shards are read until this many partitions are found, which makes the standard error about 6%.
constexpr size_t kSufficientPartitionCount = 256;
// A request for more tables reads one round of each.
constexpr size_t kMaxExhaustiveTableCount = 32;
// The size is that of the first partitions of one shard.
constexpr uint32_t kSizeSampleBytes = uint32_t{256} << 10;
constexpr uint32_t kLargeSizeSampleBytes = uint32_t{4} << 20;
constexpr int64_t kReadCost = 16;

class SizeEstimator : public std::enable_shared_from_this<SizeEstimator> {
 public:
  SizeEstimator(coordination::Database& database, WorkScheduler& work, std::vector<StoreName> store_names,
                Callback<absl::StatusOr<std::vector<SizeEstimate>>> on_done)
      : database_(database), work_(work), store_names_(std::move(store_names)), on_done_(std::move(on_done)) {}

  void continue_estimation() {
    if (outcome_ != Outcome::kSuccess) return on_done_(make_outcome_error(Consistency::kLocalOne, outcome_));
    if (estimates_.size() == store_names_.size()) return on_done_(std::move(estimates_));
    const size_t max_shard_count = store_names_.size() <= kMaxExhaustiveTableCount ? kShardCount : kShardsPerRound;
    if (sample_.shard_count < max_shard_count && sample_.partition_count < kSufficientPartitionCount) {
      for (size_t index = 0; index < kShardsPerRound; ++index)
        count_partitions(static_cast<ShardId>(sample_.shard_count++));
    } else {
      measure_partitions();
    }
    finish_read();
  }

 private:
  struct Sample {
    size_t shard_count = 0;
    size_t partition_count = 0;
    double ring_fraction = 0;  // In which those partitions were found.
    ShardId fullest_shard_id{};
    size_t fullest_partition_count = 0;
    uint32_t size_sample_bytes = kSizeSampleBytes;
  };

  void count_partitions(ShardId shard_id) {
    const ReadRequest request{
        .cell_ranges = std::vector<CellRange>(), .row_limit = kPartitionsPerShard, .partition_row_limit = 1};
    read_shard(shard_id, request, [this, shard_id](std::string_view rows) {
      const ReadResultReader reader(rows);
      const std::optional<ResumePosition> position = decode_resume_position(reader.get_resume_position());
      const tidemark::Token last_token = position ? compute_token(position->partition_key) : get_last_token(shard_id);
      sample_.ring_fraction += std::ldexp(static_cast<double>(last_token - get_first_token(shard_id) + 1), -64);
      sample_.partition_count += reader.get_row_count();
      if (reader.get_row_count() <= sample_.fullest_partition_count) return;
      sample_.fullest_partition_count = reader.get_row_count();
      sample_.fullest_shard_id = shard_id;
    });
  }

  void measure_partitions() {
    const uint32_t max_bytes = sample_.size_sample_bytes;
    read_shard(
        sample_.fullest_shard_id, {.row_cost_limit = max_bytes, .byte_limit = max_bytes},
        [this, max_bytes](std::string_view rows) {
          size_t partition_count = 0;
          std::string_view partition_key;
          ReadResultReader reader(rows);
          for (ResultRow row; reader.read_row(row);) {
            partition_count += std::exchange(partition_key, row.partition_key) == row.partition_key ? 0 : 1;
          }
          const size_t size_bytes = rows == kOversizedResult ? max_bytes : partition_count == 0 ? 0 : rows.size();
          if (size_bytes >= max_bytes && partition_count < 8 && max_bytes < kLargeSizeSampleBytes) {
            sample_.size_sample_bytes = kLargeSizeSampleBytes;
            return;
          }
          estimates_.push_back({std::llround(static_cast<double>(sample_.partition_count) / sample_.ring_fraction),
                                static_cast<int64_t>(size_bytes / std::max<size_t>(1, partition_count))});
          sample_ = {};
        });
  }

  // A table that has been dropped or truncated meanwhile has no rows.
  void read_shard(ShardId shard_id, ReadRequest request, Callback<std::string_view> on_rows) {
    request.store_name = store_names_[estimates_.size()];
    request.reads_static_cells = request.returns_static_only_rows = true;
    request.now_micros = database_.read_clock().value_or(0);
    work_.charge_cost(kReadCost);
    reads_.add_operation();
    database_.read_rows(shard_id, replication::ReadLevel::kUnprobed, encode_read_request(request),
                        [self = shared_from_this(), on_rows = std::move(on_rows)](const ReadResult& result) mutable {
                          if (result.outcome == Outcome::kSuccess || result.outcome == Outcome::kFenced) {
                            self->work_.charge_cost(static_cast<int64_t>(result.rows.size() >> 12));
                            on_rows(result.rows);
                          } else {
                            self->outcome_ = result.outcome;
                          }
                          self->finish_read();
                        });
  }

  void finish_read() {
    if (reads_.finish_operation()) work_.schedule_step([self = shared_from_this()] { self->continue_estimation(); });
  }

  coordination::Database& database_;
  WorkScheduler& work_;
  const std::vector<StoreName> store_names_;
  Callback<absl::StatusOr<std::vector<SizeEstimate>>> on_done_;
  std::vector<SizeEstimate> estimates_;
  Sample sample_;  // Of the first store without an estimate.
  FanIn reads_;
  Outcome outcome_ = Outcome::kSuccess;
};

}  // namespace

void estimate_sizes(coordination::Database& database, WorkScheduler& work, std::vector<StoreName> store_names,
                    Callback<absl::StatusOr<std::vector<SizeEstimate>>> on_done) {
  std::make_shared<SizeEstimator>(database, work, std::move(store_names), std::move(on_done))->continue_estimation();
}

}  // namespace tidemark::cql
