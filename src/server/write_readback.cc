#include "server/write_readback.h"

#include <set>
#include <tuple>

#include "base/concurrent_steps.h"
#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "model/write_conflict.h"

namespace tidemark::server {
namespace {

constexpr size_t kMaxConcurrentReadCount = 256;
constexpr uint32_t kMaxResultBytes = uint32_t{256} << 10;

// The kind and clustering key of a record, and the attribute and element key of a cell.
using CellKeys = std::set<std::tuple<RecordKind, std::string, AttributeId, std::string>>;

void add_live_cells(RecordKind kind, std::string_view clustering_key, std::string_view record,
                    const Version& min_version, CellKeys& keys) {
  if (kind == RecordKind::kPartitionTombstones) return;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (!cell.is_tombstone && cell.version >= min_version)
      keys.emplace(kind, clustering_key, cell.attribute_id, cell.element_key);
  }
}

bool is_confirmed_by(std::string_view rows, std::string_view mutation, const Version& version, ClockMicros max_micros) {
  CellKeys written_keys;
  const bool is_expanded =
      expand_mutation(mutation, [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
        add_live_cells(kind, clustering_key, record, {}, written_keys);
      });
  ConflictDetector detector(mutation, max_micros);
  CellKeys stored_keys;
  const auto add_stored_record = [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    if (record.empty()) return;
    detector.add_stored_record(kind, clustering_key, record);
    add_live_cells(kind, clustering_key, record, version, stored_keys);
  };
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    add_stored_record(RecordKind::kStaticRow, "", row.static_cells);
    add_stored_record(RecordKind::kRow, row.clustering_key, row.cells);
  }
  return is_expanded && reader.is_ok() && reader.get_resume_position().empty() && !detector.has_conflict() &&
         std::ranges::includes(stored_keys, written_keys);
}

ReadRequest make_read_request(std::string_view mutation, const MutationHeader& header, ClockMicros max_micros) {
  ReadRequest request{.store_name = header.store_name,
                      .partition_key = std::string(header.partition_key),
                      .reads_static_cells = true,
                      .returns_static_only_rows = true,
                      .keeps_row_markers = true,
                      .row_cost_limit = kMaxResultBytes,
                      .byte_limit = kMaxResultBytes,
                      .now_micros = max_micros};
  // Overlapping ranges make the read fail.
  for (ClusteringRange& range : ConflictDetector(mutation, max_micros).list_row_ranges())
    request.ranges.push_back(std::move(range));
  if (request.ranges.empty()) request.ranges.push_back(make_row_range(""));
  return request;
}

}  // namespace

void read_back_write(replication::ShardClient& shard_client,
                     const std::shared_ptr<const std::vector<batch::Part>>& parts, ClockMicros max_micros,
                     Callback<bool> on_done) {
  const auto read_part = [&shard_client, parts, max_micros](size_t index, StatusCallback on_read) {
    const batch::Part& part = (*parts)[index];
    const MutationHeader header = read_mutation_header(part.mutation).value_or(MutationHeader{});
    shard_client.read_rows(
        part.shard_id, replication::ReadLevel::kStrong,
        encode_read_request(make_read_request(part.mutation, header, max_micros)),
        [parts, index, version = header.version, max_micros,
         on_read = std::move(on_read)](const replication::ReadResult& result) mutable {
          const bool is_confirmed = result.outcome == replication::Outcome::kSuccess &&
                                    is_confirmed_by(result.rows, (*parts)[index].mutation, version, max_micros);
          on_read(is_confirmed ? absl::OkStatus() : absl::AbortedError("the rows do not confirm the write"));
        });
  };
  run_steps(parts->size(), kMaxConcurrentReadCount, read_part,
            [on_done = std::move(on_done)](const absl::Status& status) mutable { on_done(status.ok()); });
}

}  // namespace tidemark::server
