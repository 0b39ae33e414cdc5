#include "cql/feed/feed_reader.h"

#include "base/status_macros.h"
#include "catalog/catalog.h"
#include "clock/request_start.h"
#include "cql/error.h"
#include "cql/feed/change_decoder.h"
#include "cql/feed/log_keys.h"
#include "cql/query/outcome_error.h"
#include "model/feed_entry.h"
#include "model/history.h"
#include "model/read_result.h"
#include "model/resume_position.h"
#include "model/revision_floor.h"

namespace tidemark::cql {
namespace {

using replication::Outcome;
using replication::ReadResult;

static_assert(std::chrono::microseconds(kMaxPlanningDelayMicros) > clock::kMaxWriteAge);

constexpr ClockMicros kMicrosPerSecond = 1'000'000;
// Calls share a connection with live writes.
constexpr uint32_t kMaxReadBytes = uint32_t{256} << 10;
constexpr size_t kMaxDecodedBytes = size_t{2} << 20;
// Stands for a whole change in a key.
constexpr int32_t kLastSequenceNumber = INT32_MAX;

const TableSchema& get_logged_table(const PlannedTable& log_table) {
  return *static_cast<const TableSchema*>(log_table.cached_table->compiled_schema.get());
}

// Returns the lowest clustering key that a read may return.
std::string find_start_key(std::span<const ClusteringRange> ranges, std::string_view resume_position) {
  const std::optional<ResumePosition> position = decode_resume_position(resume_position);
  return std::max(ranges.empty() ? "" : ranges.front().start,
                  position ? make_row_range(position->clustering_key).end : "");
}

// Yields the entries of a window, under the key of the last row that each may have.
class StreamReader {
 public:
  StreamReader(QueryContext& context, const PlannedTable& log_table, ShardId shard_id, Consistency consistency)
      : context_(context), log_table_(log_table), shard_id_(shard_id), consistency_(consistency) {}

  Coroutine<absl::StatusOr<ReadResult>> read_changes(const ReadRequest& selection) {
    TIDEMARK_CO_RETURN_IF_ERROR(select_window(selection));
    bool has_more = true;
    while (has_more && writer_.get_row_count() == 0) {
      const auto start_read = [&](auto on_done) {
        context_.database.read_closed_rows(shard_id_, std::max<ClockMicros>(end_micros_.value_or(0), 2) - 1,
                                           encode_read_request(request_), std::move(on_done));
      };
      const auto result = co_await await_callback<coordination::ClosedReadResult>(start_read);
      if (result.outcome == Outcome::kTimeout) co_return make_open_window_error(result.closed_micros);
      if (result.outcome != Outcome::kSuccess) co_return ReadResult{result.outcome};
      closed_micros_ = std::min(result.closed_micros, end_micros_.value_or(UINT64_MAX));
      TIDEMARK_CO_ASSIGN_OR_RETURN(has_more, add_entries(result.rows));
    }
    const Outcome outcome = co_await confirm_descriptor();
    if (outcome != Outcome::kSuccess) co_return ReadResult{outcome};
    TIDEMARK_CO_RETURN_IF_ERROR(co_await check_losses());
    const ResumePosition position{.partition_key = get_stream_id(shard_id_), .clustering_key = last_key_};
    co_return ReadResult{Outcome::kSuccess, writer_.finish_result(has_more ? encode_resume_position(position) : "")};
  }

 private:
  absl::Status select_window(const ReadRequest& selection) {
    const ClockMicros now_micros = selection.now_micros;
    const ClockMicros first_micros = feed_.has_gap ? feed_.start_micros : 0;
    start_key_ = find_start_key(selection.ranges, selection.resume_position);
    ClockMicros start_micros = find_first_reaching_micros(start_key_);
    if (start_key_.empty())
      start_micros = std::max(first_micros, now_micros - std::min(now_micros, feed_.ttl_seconds * kMicrosPerSecond));
    if (start_micros < first_micros) {
      return make_invalid_error("The window of {} begins at {}, but cdc was disabled until {} (in microseconds)",
                                log_table_.schema->name, start_micros, first_micros);
    }
    const ClockMicros max_age_micros = (feed_.ttl_seconds + kFeedGraceSeconds) * kMicrosPerSecond;
    if (std::max(start_micros, feed_.start_micros) + max_age_micros < now_micros) {
      return make_invalid_error(
          "The window of {} begins at {}, but the changes before {} have expired (in microseconds)",
          log_table_.schema->name, start_micros, now_micros - max_age_micros);
    }
    if (!selection.ranges.empty() && !selection.ranges.back().end.empty())
      end_micros_ = find_first_excluded_micros(selection.ranges.back().end);
    if (end_micros_.value_or(0) + kMaxPlanningDelayMicros > now_micros) return make_open_window_error(0);
    request_ = {
        .store_name = kHistoryStore,
        .partition_key = make_feed_partition_key(table_.store_name.table_id),
        .ranges = {{make_history_bound(start_micros), end_micros_ ? make_history_bound(*end_micros_) : ""}},
        .row_limit = std::min(selection.row_limit, kMaxReadBytes) + 1,
        .byte_limit = std::min(selection.byte_limit, kMaxReadBytes),
        .now_micros = now_micros,
        .revision_guards = convert_revision_guards(selection.revision_guards, selection.store_name, kHistoryStore)};
    return absl::OkStatus();
  }

  [[nodiscard]] absl::Status make_open_window_error(ClockMicros closed_micros) const {
    return make_unavailable_error(
        consistency_,
        fmt::format("The window of {} is not complete yet{}; read it again later. A window is normally "
                    "complete 25 s after its end",
                    log_table_.schema->name, closed_micros == 0 ? "" : fmt::format(", only up to {}", closed_micros)));
  }

  // Returns whether the window may have further entries. A read starts at a whole microsecond, so that it can count.
  absl::StatusOr<bool> add_entries(std::string_view rows) {
    ReadResultReader reader(rows);
    for (ResultRow row; reader.read_row(row);) {
      const auto version_micros = decode_number<ClockMicros>(row.clustering_key);
      if (version_micros > closed_micros_) return false;
      rank_ = std::exchange(last_micros_, version_micros) == version_micros ? rank_ + 1 : 0;
      last_key_ = make_log_key(version_micros, rank_, kLastSequenceNumber);
      if (last_key_ < start_key_) continue;
      writer_.append_row({get_stream_id(shard_id_), {}, last_key_, row.cells}, writer_.get_row_count() == 0);
    }
    if (!reader.is_ok()) return absl::InternalError("a replica returned a malformed read result");
    request_.resume_position = reader.get_resume_position();
    request_.row_limit = std::min(2 * request_.row_limit, kMaxReadBytes);
    const auto position = decode_resume_position(request_.resume_position);
    return position && decode_number<ClockMicros>(position->clustering_key) <= closed_micros_;
  }

  // Every write of the window was planned before the strong read. So it had the feed's tag, and no unknown column.
  Coroutine<Outcome> confirm_descriptor() {
    if (feed_.confirmed_micros >= closed_micros_ + kMaxPlanningDelayMicros) co_return Outcome::kSuccess;
    const ClockMicros now_micros = context_.database.read_clock().value_or(0);
    const auto loaded = co_await await_callback<absl::StatusOr<catalog::TablePointer>>([&](auto on_done) {
      context_.catalog.load_table(table_.keyspace, table_.name, catalog::Freshness::kStrong, std::move(on_done));
    });
    if (!loaded.ok()) co_return absl::IsNotFound(loaded.status()) ? Outcome::kFenced : Outcome::kUnavailable;
    const auto get_revisions = [](const catalog::CachedTable& table) {
      return std::tuple(table.revision, table.update_id, table.keyspace->revision);
    };
    if (get_revisions(**loaded) != get_revisions(*log_table_.cached_table)) co_return Outcome::kFenced;
    feed_.confirmed_micros = now_micros;
    co_return Outcome::kSuccess;
  }

  // Follows the reads of the entries, so that no recovery can come between.
  Coroutine<absl::Status> check_losses() {
    const ReadRequest request{.store_name = kHistoryStore,
                              .partition_key = std::string(kFeedLossPartitionKey),
                              .ranges = {make_row_range("")}};
    const auto result = co_await await_callback<coordination::ClosedReadResult>([&](auto on_done) {
      context_.database.read_closed_rows(shard_id_, 0, encode_read_request(request), std::move(on_done));
    });
    if (result.outcome != Outcome::kSuccess) co_return make_outcome_error(consistency_, Outcome::kUnavailable);
    ResultRow row;
    Cell cell;
    const bool has_loss = ReadResultReader(result.rows).read_row(row) && RecordReader(row.cells).read_cell(cell);
    if (!has_loss || cell.version.clock_micros < feed_.start_micros) co_return absl::OkStatus();
    co_return make_invalid_error(
        "{} may be incomplete, because the cluster was recovered after a loss of data. Disable cdc, enable it again, "
        "and read the table anew",
        log_table_.schema->name);
  }

  QueryContext& context_;
  const PlannedTable& log_table_;
  const TableSchema& table_ = get_logged_table(log_table_);
  const ChangeFeed& feed_ = *table_.change_feed;
  const ShardId shard_id_;
  const Consistency consistency_;

  std::string start_key_;
  std::optional<ClockMicros> end_micros_;  // Exclusive.
  ReadRequest request_;
  ClockMicros closed_micros_ = 0;  // As of the last read, and at most the end of the window.

  ClockMicros last_micros_ = 0;
  uint32_t rank_ = 0;
  std::string last_key_;
  ReadResultWriter writer_;
};

}  // namespace

Coroutine<absl::StatusOr<ReadResult>> read_feed_changes(QueryContext& context, const PlannedTable& log_table,
                                                        ShardId shard_id, ReadRequest request,
                                                        Consistency consistency) {
  if (request.partition_key && *request.partition_key != get_stream_id(shard_id))
    co_return ReadResult{Outcome::kSuccess};
  const tidemark::Token token = compute_token(get_stream_id(shard_id));
  if (token < request.first_token || token > request.last_token) co_return ReadResult{Outcome::kSuccess};
  StreamReader reader(context, log_table, shard_id, consistency);
  co_return co_await reader.read_changes(request);
}

absl::StatusOr<std::string> decode_feed_changes(const PlannedTable& log_table, std::span<const ClusteringRange> ranges,
                                                std::string_view resume_position, std::string_view changes) {
  const std::string start_key = find_start_key(ranges, resume_position);
  const auto is_selected = [&](const std::string& key) {
    const auto range = std::ranges::partition_point(
        ranges, [&](const ClusteringRange& candidate) { return !candidate.end.empty() && candidate.end <= key; });
    return key >= start_key && (ranges.empty() || (range != ranges.end() && range->start <= key));
  };
  ReadResultReader reader(changes);
  ReadResultWriter writer;
  for (ResultRow change; reader.read_row(change);) {
    Cell entry;
    RecordReader(change.cells).read_cell(entry);
    std::string key(change.clustering_key);
    int32_t sequence_number = 0;
    const auto add_row = [&](std::string_view record) {
      set_sequence_number(key, sequence_number++);
      if (is_selected(key)) writer.append_row({change.partition_key, {}, key, record}, writer.get_row_count() == 0);
      return writer.get_size_bytes() < kMaxDecodedBytes;
    };
    TIDEMARK_RETURN_IF_ERROR(decode_change(get_logged_table(log_table), entry.value, add_row));
    if (writer.get_size_bytes() < kMaxDecodedBytes) continue;
    return writer.finish_result(encode_resume_position({.partition_key = change.partition_key, .clustering_key = key}));
  }
  return writer.finish_result(reader.get_resume_position());
}

}  // namespace tidemark::cql
