#include "cli/archive/base_copier.h"

#include "cli/backup/parallel_steps.h"
#include "cql/types/wire.h"
#include "model/explicit_timestamp.h"
#include "model/import_state.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::cli {
namespace {

constexpr size_t kObjectBytes = size_t{16} << 20;
// Exceeds what an applied version can lead a node's clock by.
constexpr ClockMicros kVersionLeadMicros = 1'000'000;

backup::BaseCopy make_base(const backup::Series& series, const backup::StoreSelection& stores) {
  backup::BaseCopy base;
  base.set_start_micros(series.fetched_micros());
  base.set_first_segment_index(series.segment_count());
  base.set_first_generation_object_index(series.generation_object_count());
  base.set_closed_micros(base.start_micros() + std::max(kMaxBackdating, kBackfillLease).count());
  for (const auto& [store_name, store] : stores) *base.add_stores() = store;
  return base;
}

}  // namespace

BaseCopier::BaseCopier(ArchiveSource& source, backup::ArchiveStore& store, const backup::Series& series,
                       const backup::StoreSelection& stores)
    : source_(source),
      base_(make_base(series, stores)),
      writer_(
          store, [this, series](uint64_t index) { return get_base_object_name(series, base_, index); }, 0, 0) {
  for (size_t index = 0; index < kShardCount; ++index) {
    const auto shard_id = static_cast<ShardId>(index);
    std::vector<storage::KeyRange> ranges;
    for (const auto& [store_name, selected] : stores) ranges.push_back(storage::get_store_range(shard_id, store_name));
    scans_.emplace_back(shard_id, ranges, base_.closed_micros());
  }
}

absl::StatusOr<std::optional<backup::BaseCopy>> BaseCopier::continue_copy(ClockMicros deadline_micros,
                                                                          size_t thread_count) {
  is_deadline_reached_ = false;
  TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Copying a keyspace", kShardCount, thread_count, [&](size_t index) {
    return continue_scan(static_cast<ShardId>(index), deadline_micros);
  }));
  if (!std::ranges::all_of(scans_, &RecordScan::is_finished)) return std::nullopt;
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t object_count, writer_.flush_items(0));
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, source_.read_clock());
  base_.set_object_count(object_count);
  base_.set_end_micros(now_micros + kVersionLeadMicros);
  return base_;
}

absl::Status BaseCopier::continue_scan(ShardId shard_id, ClockMicros deadline_micros) {
  for (RecordScan& scan = scans_[to_underlying(shard_id)]; !scan.is_finished() && !is_deadline_reached_;) {
    TIDEMARK_ASSIGN_OR_RETURN(backup::ArchiveReadReply reply, scan.read_chunks(source_));
    for (std::string& chunk : *reply.mutable_chunks()) {
      TIDEMARK_ASSIGN_OR_RETURN(const auto records, storage::decode_chunk(shard_id, chunk));
      if (!records.empty()) TIDEMARK_RETURN_IF_ERROR(writer_.add_item(shard_id, std::move(chunk), kObjectBytes));
    }
    if (reply.clock_micros() >= deadline_micros) is_deadline_reached_ = true;
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> is_being_imported(ArchiveSource& source, uint64_t keyspace_id) {
  // An import stores its holds in every shard before its first row.
  for (RecordScan scan({}, {storage::get_store_range({}, kImportStore)}, 0); !scan.is_finished();) {
    TIDEMARK_ASSIGN_OR_RETURN(const backup::ArchiveReadReply reply, scan.read_chunks(source));
    for (const std::string& chunk : reply.chunks()) {
      TIDEMARK_ASSIGN_OR_RETURN(const auto records, storage::decode_chunk({}, chunk));
      for (const storage::ChunkRecord& record : records) {
        Cell hold;
        if (RecordReader(record.record).read_cell(hold) && hold.attribute_id == kImportHoldId &&
            is_live_cell(hold, {}, reply.clock_micros()) && hold.value == cql::encode_number(keyspace_id))
          return true;
      }
    }
  }
  return false;
}

}  // namespace tidemark::cli
