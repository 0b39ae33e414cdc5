#include "cli/archive/history_fetcher.h"

#include <fmt/format.h>

#include "cli/archive/object_writer.h"
#include "cli/archive/record_scan.h"
#include "cli/backup/parallel_steps.h"
#include "model/history.h"
#include "model/history_loss.h"
#include "model/mutation.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::cli {
namespace {

// The segments of all keyspaces share the first size, and each has at most the second.
constexpr size_t kBufferedBytes = size_t{1} << 30;
constexpr size_t kMaxSegmentBytes = size_t{16} << 20;

// Selects the versions above `start_micros` and up to `end_micros`.
RecordScan make_history_scan(ShardId shard_id, ClockMicros start_micros, ClockMicros end_micros) {
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id, kHistoryStore, kHistoryPartitionKey);
  return {shard_id,
          {storage::get_row_range(prefix, make_history_bound(start_micros + 1), make_history_bound(end_micros + 1))},
          end_micros};
}

RecordScan make_loss_scan(ShardId shard_id, std::string_view partition_key, ClockMicros min_closed_micros) {
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id, kHistoryStore, partition_key);
  return {shard_id, {storage::get_row_range(prefix, "", std::string(1, '\0'))}, min_closed_micros};
}

class HistoryFetcher {
 public:
  HistoryFetcher(ArchiveSource& source, backup::ArchiveStore& store,
                 const std::map<uint64_t, backup::Series>& all_series, ClockMicros search_start_micros,
                 ClockMicros end_micros)
      : source_(source),
        start_micros_(std::min(search_start_micros, end_micros)),
        end_micros_(end_micros),
        segment_bytes_(std::min(kMaxSegmentBytes, kBufferedBytes / std::max<size_t>(all_series.size(), 1))) {
    for (const auto& [keyspace_id, series] : all_series) {
      const auto get_name = [&series = series](uint64_t index) { return get_segment_name(series, index); };
      Target& target = targets_[keyspace_id];
      target.start_key = make_history_bound(series.fetched_micros() + 1);
      target.writer = std::make_unique<ObjectWriter>(store, get_name, series.segment_count(), series.fetched_micros());
      result_.histories[keyspace_id];
      has_new_series_ |= !series.has_recovery_sum();
      start_micros_ = std::min<ClockMicros>(start_micros_, series.fetched_micros());
    }
  }

  absl::StatusOr<FetchResult> fetch_segments(size_t thread_count) {
    TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Fetching history", kShardCount, thread_count, [this](size_t index) {
      return fetch_shard(static_cast<ShardId>(index));
    }));
    for (const ShardId shard_id : kHistoryLossShards)
      TIDEMARK_RETURN_IF_ERROR(
          add_records(shard_id, make_loss_scan(shard_id, kHistoryLossPartitionKey, end_micros_)).status());
    TIDEMARK_ASSIGN_OR_RETURN(result_.clock_micros, source_.read_clock());
    std::vector<uint64_t> keyspace_ids;
    for (const auto& [keyspace_id, target] : targets_) keyspace_ids.push_back(keyspace_id);
    const auto flush_segment = [&](size_t index) -> absl::Status {
      TIDEMARK_ASSIGN_OR_RETURN(result_.histories.at(keyspace_ids[index]).segment_count,
                                targets_.at(keyspace_ids[index]).writer->flush_items(end_micros_));
      return absl::OkStatus();
    };
    TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Writing history", keyspace_ids.size(), thread_count, flush_segment));
    return std::move(result_);
  }

 private:
  struct Target {
    std::string start_key;  // The series has the entries below it.
    std::unique_ptr<ObjectWriter> writer;
  };

  // Returns the shard's recovery number.
  absl::StatusOr<uint64_t> add_records(ShardId shard_id, RecordScan scan) {
    uint64_t recovery_number = 0;
    while (!scan.is_finished()) {
      TIDEMARK_ASSIGN_OR_RETURN(const backup::ArchiveReadReply reply, scan.read_chunks(source_));
      recovery_number = std::max(recovery_number, reply.recovery_number());
      for (const std::string& chunk : reply.chunks()) {
        TIDEMARK_ASSIGN_OR_RETURN(const auto records, storage::decode_chunk(shard_id, chunk));
        for (const storage::ChunkRecord& record : records) TIDEMARK_RETURN_IF_ERROR(add_record(shard_id, record));
      }
    }
    return recovery_number;
  }

  absl::Status fetch_shard(ShardId shard_id) {
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t recovery_number,
                              add_records(shard_id, make_history_scan(shard_id, start_micros_, end_micros_)));
    if (has_new_series_ && recovery_number != 0) {
      TIDEMARK_RETURN_IF_ERROR(
          add_records(shard_id, make_loss_scan(shard_id, kHistoryRecoveryPartitionKey, end_micros_)).status());
    }
    const MutexLock lock(mutex_);
    result_.recovery_sum += recovery_number;
    return absl::OkStatus();
  }

  void record_write(uint64_t keyspace_id, const StoreName& store_name, ClockMicros version_micros) {
    const MutexLock lock(mutex_);
    auto& first_write_micros = result_.histories.at(keyspace_id).first_write_micros;
    ClockMicros& first_micros = first_write_micros.try_emplace(store_name, version_micros).first->second;
    first_micros = std::min(first_micros, version_micros);
  }

  void record_dropped_keyspace(std::string_view payload) {
    catalog::RemovalNotice notice;
    if (!notice.ParseFromString(std::string(payload)) || notice.has_table()) return;
    const MutexLock lock(mutex_);
    result_.dropped_keyspaces[notice.keyspace().keyspace_id()] = notice.keyspace();
  }

  absl::Status add_record(ShardId shard_id, const storage::ChunkRecord& record) {
    if (record.parsed_key.store_name != kHistoryStore) return absl::OkStatus();
    const bool is_loss = record.parsed_key.partition_key == kHistoryLossPartitionKey;
    if (is_loss || record.parsed_key.partition_key == kHistoryRecoveryPartitionKey) {
      Cell cell;
      const MutexLock lock(mutex_);
      if (!RecordReader(record.record).read_cell(cell)) return absl::OkStatus();
      if (is_loss) result_.recovery_sum += cell.version.clock_micros;
      ClockMicros& last_micros = is_loss ? result_.last_loss_micros : result_.last_recovery_micros;
      last_micros = std::max(last_micros, cell.version.clock_micros);
      return absl::OkStatus();
    }
    const std::optional<HistoryEntry> entry = read_history_entry(record.record);
    if (!entry)
      return absl::DataLossError(fmt::format("shard {} has a malformed history entry", to_underlying(shard_id)));
    const auto target = targets_.find(entry->keyspace_id);
    if (target == targets_.end()) {
      if (entry->kind == HistoryKind::kRemovalNotice) record_dropped_keyspace(entry->payload);
      return absl::OkStatus();
    }
    if (record.parsed_key.clustering_key < target->second.start_key) return absl::OkStatus();
    if (entry->kind != HistoryKind::kRemovalNotice) {
      const bool is_movable_part = entry->kind == HistoryKind::kMovablePart;
      const MutationHeader header = read_mutation_header(entry->payload).value_or(MutationHeader{});
      record_write(entry->keyspace_id, is_movable_part ? StoreName{} : header.store_name, header.version.clock_micros);
      return target->second.writer->add_item(shard_id, std::string(entry->payload), segment_bytes_, is_movable_part);
    }
    const MutexLock lock(mutex_);
    const bool is_parsed =
        result_.histories.at(entry->keyspace_id).notices.emplace_back().ParseFromString(std::string(entry->payload));
    return is_parsed
               ? absl::OkStatus()
               : absl::DataLossError(fmt::format("shard {} has a malformed removal notice", to_underlying(shard_id)));
  }

  ArchiveSource& source_;
  ClockMicros start_micros_;
  const ClockMicros end_micros_;
  const size_t segment_bytes_;
  bool has_new_series_ = false;
  std::map<uint64_t, Target> targets_;
  Mutex mutex_;
  FetchResult result_;
};

}  // namespace

absl::Status request_closure(ArchiveSource& source, ClockMicros end_micros, size_t thread_count) {
  return run_parallel_steps("Closing timestamps", kShardCount, thread_count, [&](size_t index) {
    return make_history_scan(static_cast<ShardId>(index), end_micros - 1, end_micros).request_closure(source);
  });
}

absl::StatusOr<FetchResult> fetch_history(ArchiveSource& source, backup::ArchiveStore& store,
                                          const std::map<uint64_t, backup::Series>& all_series,
                                          ClockMicros search_start_micros, ClockMicros end_micros,
                                          size_t thread_count) {
  return HistoryFetcher(source, store, all_series, search_start_micros, end_micros).fetch_segments(thread_count);
}

}  // namespace tidemark::cli
