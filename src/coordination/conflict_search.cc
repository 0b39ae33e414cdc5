#include "coordination/conflict_search.h"

#include <algorithm>
#include <deque>
#include <functional>

#include "base/check.h"
#include "base/concurrent_steps.h"
#include "base/counter.h"
#include "cluster/scrub/scrub_call.h"
#include "model/mutation.h"
#include "model/partition_tombstones.h"
#include "model/record.h"
#include "model/write_conflict.h"
#include "model/write_mark.h"
#include "replication/partition_hash.h"
#include "serial/footprint.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::coordination {
namespace {

constexpr size_t kMaxConcurrentPartCount = 1024;
constexpr size_t kMaxChunkBytes = size_t{256} << 10;
constexpr size_t kChunkGrowthFactor = 16;

// A replica may stop before it sends a chunk. After this timeout, another read selects the replica again.
constexpr Duration kChunkTimeout = std::chrono::seconds(1);
constexpr int kMaxFailoverCount = 2;

// The conditional writes of a partition wait for its search.
constexpr size_t kMaxLaterWriteChunkCount = 512;

// A search of a store gives up after this many chunks of one shard, which limits it to about 128 MiB.
constexpr size_t kMaxStoreChunkCount = 8;
constexpr size_t kStoreChunkBytes = size_t{64} << 10;
constexpr size_t kMaxConcurrentShardCount = 64;

const Counter kSearches("conflict_searches_total", "Searches of one shard for writes with higher versions.");

struct SearchRequest {
  ShardId shard_id{};
  std::deque<storage::KeyRange> key_ranges;  // Those that remain, ordered by their starts.
  std::function<bool(const storage::ChunkRecord&)> has_conflict;
  std::function<bool()> is_unnecessary = [] { return false; };
  // Advances a cursor past data that cannot conflict.
  std::function<std::string(const std::string&)> advance_cursor = [](const std::string& cursor) { return cursor; };
  size_t chunk_bytes = 64;  // Of the next chunk.
  size_t max_chunk_bytes = kMaxChunkBytes;
  size_t max_chunk_count = SIZE_MAX;
  bool has_distant_ranges = false;  // A chunk ends with its range, instead of including the records up to the next.
  replication::ReadLevel read_level = replication::ReadLevel::kStrong;
  // The search ends early if the replica knows that all versions in `partition` are below `min_version_micros`.
  std::optional<replication::PartitionHash> partition;
  ClockMicros min_version_micros = 0;
};

// Searches the stored records of one shard. Reads return no tombstones, so it fetches the records as the scrub does.
class RecordSearch : public std::enable_shared_from_this<RecordSearch> {
 public:
  RecordSearch(replication::ShardClient& shard_client, SearchRequest request, StatusCallback on_done)
      : shard_client_(shard_client), search_(std::move(request)), on_done_(std::move(on_done)) {}

  void start_search() {
    end_key_ = std::ranges::max_element(search_.key_ranges, {}, &storage::KeyRange::end)->end;
    select_replica("");
  }

 private:
  // The replica that answers an empty strong read has applied every acknowledged write.
  void select_replica(std::string cursor) {
    shard_client_.read_rows(
        search_.shard_id, search_.read_level, {},
        [this, self = shared_from_this(), cursor = std::move(cursor)](const replication::ReadResult& result) {
          if (result.outcome != replication::Outcome::kSuccess) return on_done_(absl::UnavailableError("no quorum"));
          const bool is_replica_slow = failover_count_ > 0 && result.replica_region == region_;
          chunk_timeout_ = is_replica_slow ? cluster::kScrubCallTimeout : kChunkTimeout;
          region_ = result.replica_region;
          fetch_chunk(cursor);
        });
  }

  void handle_fetch_error(const absl::Status& error, const std::string& cursor) {
    const bool is_unanswered = absl::IsDeadlineExceeded(error) && chunk_timeout_ == kChunkTimeout;
    if ((!is_unanswered && error != replication::make_unsent_call_error()) || failover_count_++ == kMaxFailoverCount)
      return on_done_(error);
    --chunk_count_;
    select_replica(cursor);
  }

  void fetch_chunk(const std::string& cursor) {
    const std::string_view next_key = storage::decode_record_cursor(cursor).key;
    while (!search_.key_ranges.empty() && search_.key_ranges.front().end <= next_key) search_.key_ranges.pop_front();
    if (search_.key_ranges.empty() || search_.is_unnecessary()) return on_done_(absl::OkStatus());
    if (chunk_count_++ == search_.max_chunk_count)
      return on_done_(absl::ResourceExhaustedError("max_chunk_count reached"));
    cluster::ScrubRequest request;
    request.set_operation(cluster::ScrubRequest::OPERATION_EXPORT);
    const std::string& start_key = search_.key_ranges.front().start;
    request.mutable_range()->set_start_cursor(next_key < start_key ? storage::encode_record_cursor({.key = start_key})
                                                                   : cursor);
    if (search_.has_distant_ranges) end_key_ = search_.key_ranges.front().end;
    request.mutable_range()->set_end_cursor(storage::encode_record_cursor({.key = end_key_}));
    if (search_.partition) request.set_partition_hash(*search_.partition);
    request.set_max_bytes(search_.chunk_bytes);
    search_.chunk_bytes = std::min(search_.chunk_bytes * kChunkGrowthFactor, search_.max_chunk_bytes);
    cluster::call_scrub_service(
        shard_client_, search_.shard_id, region_, request,
        [self = shared_from_this(), cursor](const absl::StatusOr<cluster::ScrubReply>& reply) {
          reply.ok() ? self->search_chunk(*reply) : self->handle_fetch_error(reply.status(), cursor);
        },
        chunk_timeout_);
  }

  void search_chunk(const cluster::ScrubReply& reply) {
    const auto records = storage::decode_chunk(search_.shard_id, reply.chunk());
    if (!records.ok()) return on_done_(records.status());
    if (reply.has_max_version_micros() && reply.max_version_micros() < search_.min_version_micros)
      return on_done_(absl::OkStatus());
    if (std::ranges::any_of(*records, std::cref(search_.has_conflict)))
      return on_done_(absl::AbortedError("a later write conflicts"));
    fetch_chunk(reply.next_cursor().empty() ? storage::encode_record_cursor({.key = end_key_})
                                            : search_.advance_cursor(reply.next_cursor()));
  }

  replication::ShardClient& shard_client_;
  SearchRequest search_;
  StatusCallback on_done_;
  std::string end_key_;
  RegionIndex region_ = 0;
  size_t chunk_count_ = 0;
  int failover_count_ = 0;
  Duration chunk_timeout_{};
};

// Advances a cursor within a large record to the next cell in `list_ranges(record_key)`.
template <typename RangeLister>
std::string skip_other_cells(const std::string& cursor, RangeLister list_ranges) {
  const auto [key, position] = storage::decode_record_cursor(cursor);
  const std::optional<storage::RecordKey> parsed_key = storage::parse_record_key(key);
  if (position.empty() || !parsed_key) return cursor;
  const std::vector<CellRange> ranges = list_ranges(*parsed_key);
  for (const storage::FragmentKind kind : {storage::FragmentKind::kCell, storage::FragmentKind::kTombstone}) {
    const std::string prefix(1, static_cast<char>(kind));
    for (const CellRange& range : ranges) {
      if (position >= (range.end.empty() ? get_prefix_end(prefix) : prefix + range.end)) continue;
      return storage::encode_record_cursor({key, std::max(std::string(position), prefix + range.start)});
    }
  }
  return storage::encode_record_cursor({.key = std::string(key) + '\0'});
}

// Adds the partition's tombstones, its static row and `rows`. Returns its key prefix.
std::string add_partition_ranges(SearchRequest& search, const StoreName& store_name, std::string_view partition_key,
                                 absl::Span<const ClusteringRange> rows) {
  std::string prefix;
  storage::append_partition_prefix(prefix, search.shard_id, store_name, partition_key);
  search.key_ranges.push_back({storage::make_record_key(prefix, RecordKind::kPartitionTombstones),
                               storage::make_record_key(prefix, RecordKind::kRow)});
  for (const ClusteringRange& range : rows)
    search.key_ranges.push_back(storage::get_row_range(prefix, range.start, range.end));
  return prefix;
}

SearchRequest make_partition_search(const batch::Part& part, const std::shared_ptr<ConflictDetector>& detector) {
  const MutationHeader header = read_mutation_header(part.mutation).value_or(MutationHeader{});
  SearchRequest search{part.shard_id};
  if (!is_system_store(header.store_name)) search.partition = replication::hash_written_partition(header);
  search.min_version_micros = header.version.clock_micros;
  const std::string prefix =
      add_partition_ranges(search, header.store_name, header.partition_key, detector->list_row_ranges());
  search.advance_cursor = [detector](const std::string& cursor) {
    return skip_other_cells(cursor, [&](const storage::RecordKey& key) {
      return detector->list_cell_ranges(key.kind, key.clustering_key);
    });
  };
  search.has_conflict = [prefix, detector](const storage::ChunkRecord& stored) {
    const storage::RecordKey& key = stored.parsed_key;
    if (key.partition_prefix == prefix) detector->add_stored_record(key.kind, key.clustering_key, stored.record);
    return detector->has_concurrent_write();
  };
  return search;
}

// Tombstones count: once the store is removed, they no longer shadow an earlier write that enters its successor.
bool has_later_version(const storage::ChunkRecord& stored, ClockMicros start_micros) {
  RecordReader reader(stored.record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.version.clock_micros > start_micros) return true;
  }
  return !reader.is_ok() || reader.get_delete_version().clock_micros > start_micros;
}

storage::KeyRange make_write_mark_range(ShardId shard_id, const StoreName& store_name) {
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id, kImportStore, kWriteMarkPartitionKey);
  const std::string mark_key = storage::make_record_key(prefix, RecordKind::kRow, make_import_row_key(store_name));
  return {mark_key, storage::get_next_key(mark_key)};
}

StatusCallback report_success(Callback<bool> on_done) {
  return [on_done = std::move(on_done)](const absl::Status& status) mutable { on_done(status.ok()); };
}

// Returns a mutation with `version` for each row of `probe`, which only sets cells.
std::vector<std::string> split_probe(std::string_view probe, const Version& version) {
  const MutationHeader header = read_mutation_header(probe).value_or(MutationHeader{});
  std::vector<std::string> row_probes;
  const auto add_row = [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    MutationBuilder builder(header.store_name, header.partition_key);
    kind == RecordKind::kStaticRow ? builder.begin_static_row() : builder.begin_row(clustering_key);
    RecordReader reader(record);
    for (Cell cell; reader.read_cell(cell);) builder.set_cell(cell.attribute_id, "");
    stamp_mutation(row_probes.emplace_back(builder.finish_mutation()), version);
  };
  TIDEMARK_CHECK(expand_mutation(probe, add_row), "a probe of {} bytes is malformed", probe.size());
  return row_probes;
}

// Reports true if two replicas confirm from memory that no request with a version of at least `min_micros` has changed
// the cells of `probe` with an explicit timestamp. Requires format 5, as such requests do.
void rule_out_backdated_requests(replication::ShardClient& shard_client, const batch::Part& probe,
                                 ClockMicros min_micros, Callback<bool> on_done) {
  // A replica would compare a mutation of several rows with the writes of all rows.
  std::vector<std::string> row_probes = split_probe(probe.mutation, Version{min_micros});
  const size_t row_count = row_probes.size();
  auto check_row = [&shard_client, shard_id = probe.shard_id, row_probes = std::move(row_probes), min_micros](
                       size_t index, StatusCallback on_checked) {
    // Above max_visible_micros, only a write whose cells do not have its request's version contests the check.
    shard_client.write_mutation(
        shard_id, {.mutation = row_probes[index], .version_micros = min_micros, .max_visible_micros = min_micros - 1},
        [on_checked = std::move(on_checked)](const replication::WriteResult& result) mutable {
          const bool is_uncontested = result.late_check == replication::LateCheck::kUncontested;
          on_checked(is_uncontested ? absl::OkStatus()
                                    : absl::AbortedError("a later request may have changed the cells"));
        });
  };
  run_steps(row_count, kMaxConcurrentPartCount, std::move(check_row), report_success(std::move(on_done)));
}

// Whether `cell` of a record of `kind` can affect the condition that has read `tested`.
bool is_tested_cell(const serial::TestedCells& tested, RecordKind kind, const Cell& cell) {
  const ReadRequest& request = tested.read_request;
  if (kind == RecordKind::kPartitionTombstones) {
    const std::optional<RangeTombstone> range = read_range_tombstone(cell);
    return !range || std::ranges::any_of(request.ranges, [&range](const ClusteringRange& row) {
      return range->start <= row.start && (range->end.empty() || row.start < range->end);
    });
  }
  uint64_t column_mask = kind == RecordKind::kStaticRow ? tested.footprint.static_column_mask() : 0;
  for (const serial::Footprint::Range& range : tested.footprint.ranges())
    column_mask |= kind == RecordKind::kRow ? range.column_mask() : 0;
  if ((column_mask & serial::get_column_bit(cell.attribute_id)) == 0) return false;
  if (tested.includes_unread_cells && column_mask == serial::kAllColumns) return true;
  // Attribute 0 is the marker of a row whose key has decimal scales.
  if (cell.attribute_id == kRowMarkerId || cell.attribute_id == 0) return false;
  return !request.cell_ranges || std::ranges::any_of(*request.cell_ranges, [&cell](const CellRange& range) {
    return !is_cell_below(cell, range.start) && is_cell_below(cell, range.end);
  });
}

void run_search(replication::ShardClient& shard_client, SearchRequest search, StatusCallback on_done) {
  kSearches.add_count();
  std::make_shared<RecordSearch>(shard_client, std::move(search), std::move(on_done))->start_search();
}

}  // namespace

void search_conflicts(replication::ShardClient& shard_client,
                      const std::shared_ptr<const std::vector<batch::Part>>& parts, DetectorFactory create_detector,
                      Callback<ConflictReport> on_done) {
  const auto report = std::make_shared<ConflictReport>();
  report->superseded_parts.resize(parts->size());
  auto search_part = [&shard_client, weak_parts = std::weak_ptr(parts), create_detector = std::move(create_detector),
                      report](size_t index, StatusCallback on_searched) {
    const auto live_parts = weak_parts.lock();
    if (!live_parts) return on_searched(absl::CancelledError("the write no longer needs the search"));
    const batch::Part& part = (*live_parts)[index];
    const std::shared_ptr<ConflictDetector> detector = create_detector(part.mutation);
    SearchRequest search = make_partition_search(part, detector);
    search.is_unnecessary = [weak_parts] { return weak_parts.expired(); };
    run_search(shard_client, std::move(search),
               [detector, report, index, shard_id = part.shard_id,
                on_searched = std::move(on_searched)](const absl::Status& status) mutable {
                 report->has_conflict |= detector->has_conflict();
                 report->overwrites_tied_write |= detector->overwrites_tied_write();
                 if (detector->has_higher_version()) report->overwritten_shard_ids.insert(shard_id);
                 report->superseded_parts[index] = detector->is_superseded();
                 on_searched(status);
               });
  };
  run_steps(parts->size(), kMaxConcurrentPartCount, std::move(search_part),
            [report, on_done = std::move(on_done)](const absl::Status& status) mutable {
              if (!status.ok() && !report->has_conflict) report->outcome = replication::Outcome::kUnavailable;
              on_done(std::move(*report));
            });
}

void rule_out_overwrites(replication::ShardClient& shard_client, const batch::Part& part, replication::ReadLevel level,
                         const std::shared_ptr<ConflictDetector>& detector, ClockMicros min_backdated_micros,
                         Callback<bool> on_done) {
  SearchRequest search = make_partition_search(part, detector);
  search.read_level = level;
  search.min_version_micros = std::min(search.min_version_micros, min_backdated_micros);
  // The request of a backdated deletion is above neither the write mark nor the partition's highest version.
  const StoreName store_name = read_mutation_header(part.mutation).value_or(MutationHeader{}).store_name;
  SearchRequest mark_search{.shard_id = part.shard_id,
                            .key_ranges = {make_write_mark_range(part.shard_id, store_name)},
                            .has_conflict =
                                [min_backdated_micros](const storage::ChunkRecord& stored) {
                                  return has_later_version(stored, min_backdated_micros - 1);
                                },
                            .read_level = level,
                            .partition = search.partition,
                            .min_version_micros = min_backdated_micros};
  run_search(shard_client, std::move(search),
             [&shard_client, part = part, detector, mark_search = std::move(mark_search),
              on_done = std::move(on_done)](const absl::Status& status) mutable {
               if (!status.ok() || detector->has_conflict()) return on_done(false);
               const ClockMicros min_micros = mark_search.min_version_micros;
               if (min_micros == UINT64_MAX || !detector->has_backdated_deletion(min_micros)) return on_done(true);
               run_search(shard_client, std::move(mark_search),
                          [&shard_client, part = std::move(part), min_micros,
                           on_done = std::move(on_done)](const absl::Status& mark_status) mutable {
                            if (!absl::IsAborted(mark_status)) return on_done(mark_status.ok());
                            // The writes of other rows and columns raise both bounds.
                            rule_out_backdated_requests(shard_client, part, min_micros, std::move(on_done));
                          });
             });
}

void find_later_writes(replication::ShardClient& shard_client, ShardId shard_id, std::string mutation,

                       Callback<absl::StatusOr<LaterWrites>> on_done) {
  const auto detector = std::make_shared<ConflictDetector>(mutation);
  // Each row and cell of the mutation may need chunks of its own.
  const size_t max_chunk_count = kMaxLaterWriteChunkCount + mutation.size();
  SearchRequest search = make_partition_search({shard_id, std::move(mutation)}, detector);
  search.read_level = replication::ReadLevel::kUnprobed;
  search.max_chunk_count = max_chunk_count;
  // The search continues after a conflict.
  search.has_conflict = [add_record = std::move(search.has_conflict)](const storage::ChunkRecord& stored) {
    add_record(stored);
    return false;
  };
  run_search(shard_client, std::move(search),
             [detector, on_done = std::move(on_done)](const absl::Status& status) mutable {
               if (!status.ok()) return on_done(status);
               if (detector->has_concurrent_write() && detector->get_later_writes().overriding_versions.empty())
                 return on_done(absl::DataLossError("a stored record is malformed"));
               on_done(detector->get_later_writes());
             });
}

void find_later_version(replication::ShardClient& shard_client, ShardId shard_id, serial::TestedCells cells,
                        Callback<absl::StatusOr<ClockMicros>> on_done) {
  const auto tested = std::make_shared<const serial::TestedCells>(std::move(cells));
  const ReadRequest& request = tested->read_request;
  const std::string partition_key = request.partition_key.value_or("");
  SearchRequest search{.shard_id = shard_id,
                       .max_chunk_count = kMaxLaterWriteChunkCount + request.ranges.size(),
                       .read_level = replication::ReadLevel::kUnprobed,
                       .partition = replication::hash_partition(request.store_name, partition_key),
                       .min_version_micros = tested->ballot_micros + 1};
  const std::string prefix = add_partition_ranges(search, request.store_name, partition_key, request.ranges);
  search.advance_cursor = [tested](const std::string& cursor) {
    return skip_other_cells(cursor, [&](const storage::RecordKey& key) {
      const std::optional<std::vector<CellRange>>& ranges = tested->read_request.cell_ranges;
      return ranges && key.kind != RecordKind::kPartitionTombstones ? *ranges : std::vector<CellRange>(1);
    });
  };
  const auto max_micros = std::make_shared<ClockMicros>(0);
  search.has_conflict = [prefix, tested, max_micros](const storage::ChunkRecord& stored) {
    if (stored.parsed_key.partition_prefix != prefix) return false;
    RecordReader reader(stored.record);
    const std::string_view row = stored.parsed_key.clustering_key;
    const auto is_selected = [row](const ClusteringRange& range) { return range.start == row; };
    if (stored.parsed_key.kind == RecordKind::kRow && std::ranges::none_of(tested->read_request.ranges, is_selected))
      return false;
    *max_micros = std::max(*max_micros, reader.get_delete_version().clock_micros);
    for (Cell cell; reader.read_cell(cell);) {
      if (cell.version.clock_micros > std::max(*max_micros, tested->ballot_micros) &&
          is_tested_cell(*tested, stored.parsed_key.kind, cell)) {
        *max_micros = cell.version.clock_micros;
      }
    }
    return !reader.is_ok();
  };
  run_search(shard_client, std::move(search),
             [tested, max_micros, on_done = std::move(on_done)](const absl::Status& status) mutable {
               if (!status.ok()) return on_done(status);
               on_done(*max_micros > tested->ballot_micros ? *max_micros : 0);
             });
}

void rule_out_store_writes(replication::ShardClient& shard_client, const StoreName& store_name,
                           ClockMicros start_micros, Callback<bool> on_done) {
  const auto make_search = [store_name, start_micros](size_t index) {
    const auto shard_id = static_cast<ShardId>(index);
    return SearchRequest{
        .shard_id = shard_id,
        .key_ranges = {make_write_mark_range(shard_id, store_name), storage::get_store_range(shard_id, store_name)},
        .has_conflict =
            [start_micros](const storage::ChunkRecord& stored) { return has_later_version(stored, start_micros); },
        .chunk_bytes = kStoreChunkBytes,
        .max_chunk_bytes = kStoreChunkBytes,
        .max_chunk_count = kMaxStoreChunkCount + 1,
        .has_distant_ranges = true};
  };
  run_steps(
      kShardCount, kMaxConcurrentShardCount,
      [&shard_client, make_search](size_t index, StatusCallback on_searched) {
        run_search(shard_client, make_search(index), std::move(on_searched));
      },
      report_success(std::move(on_done)));
}

}  // namespace tidemark::coordination
