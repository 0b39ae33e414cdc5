#include "storage/engine/growth_limiter.h"

#include <spdlog/spdlog.h>

#include "model/mutation.h"
#include "storage/engine/engine_source.h"
#include "storage/rows/split_policy.h"

namespace tidemark::storage {
namespace {

// A merge holds its operands and its result, and a read may run beside a compaction.
constexpr size_t kRowsPerMemoryBudget = 10;
// On average, while a row grows to its limit. Each check reads the row.
constexpr size_t kChecksPerRow = 8;
constexpr Duration kRecheckInterval = std::chrono::seconds(2);

enum class Growth : uint8_t { kBounded, kTombstones, kData };

// The cells that are neither elements nor large values are bounded by the schema.
Growth classify_growth(std::string_view record) {
  Growth growth = Growth::kBounded;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.is_element && (cell.is_tombstone || cell.attribute_id == kRangeTombstoneId)) {
      growth = Growth::kTombstones;
    } else if (cell.is_element || cell.value.size() >= SplitLimits().min_moved_value_bytes) {
      return Growth::kData;
    }
  }
  return growth;
}

}  // namespace

GrowthLimiter::GrowthLimiter(Engine& engine, WritePipeline& pipeline, const LoopChannel& channel)
    : engine_(engine),
      pipeline_(pipeline),
      channel_(channel),
      max_row_bytes_(engine.get_options().memory_budget_bytes / kRowsPerMemoryBudget) {}

void GrowthLimiter::check_written_row(ShardId shard_id, std::string_view key) {
  unsampled_bytes_ =
      std::uniform_int_distribution<int64_t>(0, static_cast<int64_t>(2 * max_row_bytes_ / kChecksPerRow))(random_);
  if (!is_enabled() || !is_splittable_key(key)) return;
  pipeline_.add_follow_up(shard_id, key, make_check_task(key));
  pipeline_.request_seal(shard_id);
}

bool GrowthLimiter::grows_oversized_row(ShardId shard_id, std::string_view mutation) {
  if (oversized_rows_.empty() || !is_enabled()) return false;
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  std::string prefix;
  append_partition_prefix(prefix, shard_id, header.store_name, header.partition_key);
  bool grows_row = false;
  const auto check_record = [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    const auto row = oversized_rows_.find(make_record_key(prefix, kind, clustering_key));
    if (row == oversized_rows_.end()) return;
    const Growth growth = classify_growth(record);
    if (growth == Growth::kBounded || (growth == Growth::kTombstones && row->second.accepts_tombstones)) return;
    grows_row = true;
    // Deletions or purging may have made room.
    if (const MonotonicTime now = std::chrono::steady_clock::now(); now - row->second.check_time > kRecheckInterval) {
      row->second.check_time = MonotonicTime::max();  // Until the result arrives.
      pipeline_.seal_shard(shard_id);
      pipeline_.submit_task(make_check_task(row->first));
    }
  };
  return expand_mutation(mutation, check_record) && grows_row;
}

Task GrowthLimiter::make_check_task(std::string_view key) {
  return [this, &engine = engine_, &channel = channel_, key = std::string(key)] {
    EngineSource source(engine, nullptr);
    source.bypass_cache();
    const size_t size_bytes = source.get_record(key).value_or("").size();
    channel.post_task([this, key, size_bytes] { record_size(key, size_bytes); });
  };
}

void GrowthLimiter::record_size(const std::string& key, size_t size_bytes) {
  if (size_bytes <= max_row_bytes_) {
    oversized_rows_.erase(key);
    return;
  }
  const auto [entry, is_new] = oversized_rows_.try_emplace(key);
  OversizedRow& row = entry->second;
  row.check_time = std::chrono::steady_clock::now();
  row.min_size_bytes = std::min(row.min_size_bytes, size_bytes);
  row.accepts_tombstones = size_bytes <= row.min_size_bytes + max_row_bytes_ / 2;
  if (is_new) {
    spdlog::warn(
        "shard {}, store {}: a row has {} bytes, above the limit of {} before format 3; writes that enlarge it are "
        "refused until 'tidemark upgrade finalize'",
        static_cast<uint8_t>(key.front()), format_store_name(parse_record_key(key).value_or(RecordKey{}).store_name),
        size_bytes, max_row_bytes_);
  }
}

}  // namespace tidemark::storage
