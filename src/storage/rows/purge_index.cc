#include "storage/rows/purge_index.h"

#include <algorithm>

#include "base/status_macros.h"
#include "model/big_endian.h"
#include "model/counter_cells.h"
#include "storage/rows/counter_rows.h"

namespace tidemark::storage {
namespace {

// Per step of a sweep.
constexpr size_t kMaxSeekCount = 256;
constexpr size_t kMaxRemovalCount = 4096;

std::string make_index_prefix(ShardId shard_id, ClockMicros index_time) {
  std::string prefix = make_store_prefix(shard_id, kPurgeIndexStore);
  append_big_endian(prefix, index_time);
  return prefix;
}

}  // namespace

ClockMicros get_purge_index_time(std::string_view key, std::string_view record, const RecordSummary& summary,
                                 ClockMicros interval_micros) {
  const ClockMicros purge_time =
      std::min(summary.purge_time, is_counter_key(key) ? get_fold_time(record) : kNeverPurged);
  if (purge_time > kNeverPurged - interval_micros) return kNeverPurged;
  return (purge_time + interval_micros - 1) / interval_micros * interval_micros;
}

std::string make_purge_index_key(ClockMicros index_time, std::string_view record_key) {
  return make_index_prefix(static_cast<ShardId>(record_key.front()), index_time).append(record_key);
}

KeyRange get_purge_index_range(ShardId shard_id, ClockMicros start_time) {
  return {.start = make_index_prefix(shard_id, start_time), .end = get_store_range(shard_id, kPurgeIndexStore).end};
}

ClockMicros read_index_time(std::string_view index_key) {
  ByteReader reader(index_key.substr(kStorePrefixBytes));
  return read_big_endian<ClockMicros>(reader);
}

std::string_view read_indexed_key(std::string_view index_key) {
  return index_key.substr(std::min(kStorePrefixBytes + sizeof(ClockMicros), index_key.size()));
}

std::string make_sweep_marker_key(ShardId shard_id, const StoreName& store_name) {
  return make_store_prefix(shard_id, kSweepMarkerStore) + make_store_prefix(shard_id, store_name);
}

absl::StatusOr<std::vector<std::string>> IndexSweep::run_step(RecordSource& source) {
  if (store_prefixes_.empty()) TIDEMARK_RETURN_IF_ERROR(load_markers(source));
  std::vector<std::string> keys;
  for (size_t count = 0; count < kMaxSeekCount && keys.size() < kMaxRemovalCount && !is_finished(); ++count) {
    TIDEMARK_RETURN_IF_ERROR(collect_entries(source, keys));
  }
  if (!is_finished()) return keys;
  for (const std::string& prefix : store_prefixes_) {
    keys.push_back(make_store_prefix(shard_id_, kSweepMarkerStore) + prefix);
  }
  return keys;
}

absl::Status IndexSweep::load_markers(RecordSource& source) {
  TIDEMARK_RETURN_IF_ERROR(source.scan_records(get_store_range(shard_id_, kSweepMarkerStore), ScanDirection::kAscending,
                                               [this](std::string_view key, std::string_view /*record*/) {
                                                 store_prefixes_.emplace_back(key.substr(kStorePrefixBytes));
                                                 return true;
                                               }));
  if (store_prefixes_.empty()) range_.start = range_.end;
  return absl::OkStatus();
}

absl::Status IndexSweep::collect_entries(RecordSource& source, std::vector<std::string>& keys) {
  std::string next_start = range_.end;
  const auto visit_entry = [&](std::string_view key, std::string_view /*record*/) {
    const std::string_view prefix = read_indexed_key(key).substr(0, kStorePrefixBytes);
    const auto next_prefix = std::lower_bound(store_prefixes_.begin(), store_prefixes_.end(), prefix);
    if (next_prefix == store_prefixes_.end()) {
      next_start = make_purge_index_key(read_index_time(key) + 1, store_prefixes_.front());
    } else if (*next_prefix != prefix) {
      next_start = make_purge_index_key(read_index_time(key), *next_prefix);
    } else if (keys.size() == kMaxRemovalCount) {
      next_start = key;
    } else {
      keys.emplace_back(key);
      return true;
    }
    return false;
  };
  TIDEMARK_RETURN_IF_ERROR(source.scan_records(range_, ScanDirection::kAscending, visit_entry));
  range_.start = std::move(next_start);
  return absl::OkStatus();
}

}  // namespace tidemark::storage
