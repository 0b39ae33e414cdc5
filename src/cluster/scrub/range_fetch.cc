#include "cluster/scrub/range_fetch.h"

#include <fmt/ranges.h>

#include <memory>

#include "base/status_macros.h"
#include "cluster/scrub/scrub_timeouts.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::cluster {
namespace {

using storage::decode_record_cursor;
using storage::encode_record_cursor;

// Returns the lowest key of a record that starts at or after `cursor`.
std::string get_first_whole_key(std::string_view cursor) {
  const auto [key, position] = decode_record_cursor(cursor);
  return position.empty() ? std::string(key) : storage::get_next_key(key);
}

class RangeFetch : public std::enable_shared_from_this<RangeFetch> {
 public:
  RangeFetch(const ScrubEnvironment& environment, FetchRequest request, Callback<FetchResult> on_done)
      : environment_(environment),
        request_(std::move(request)),
        end_cursor_(encode_record_cursor({.key = request_.range.end})),
        cursor_(encode_record_cursor({.key = request_.range.start})),
        on_done_(std::move(on_done)) {}

  // The chunk holds the entries that are visible here now, and the store remembers the later ones.
  void start_chunk() {
    const absl::StatusOr<replication::ReplicaStatus> status = get_status();
    if (!status.ok()) return finish_fetch(status.status());
    required_vector_ = status->visible;
    poll_count_ = 0;
    keeps_records_ |= status->may_peer_lack_forks[request_.source];
    store_.begin_replacement(request_.shard_id, get_removed_range(end_cursor_));
    request_chunk();
  }

 private:
  [[nodiscard]] absl::StatusOr<replication::ReplicaStatus> get_status() const {
    return get_replicating_status(environment_, request_.shard_id);
  }

  // A record is removed before its first piece is imported.
  [[nodiscard]] storage::KeyRange get_removed_range(const std::string& end) const {
    if (request_.mode != FetchMode::kReplace || keeps_records_) return {};
    return {.start = get_first_whole_key(cursor_), .end = get_first_whole_key(end)};
  }

  void request_chunk() {
    ScrubRequest request;
    request.set_operation(ScrubRequest::OPERATION_EXPORT);
    request.mutable_range()->set_start_cursor(cursor_);
    request.mutable_range()->set_end_cursor(end_cursor_);
    request.set_damage_handling(request_.mode == FetchMode::kReplace ? ScrubRequest::DAMAGE_HANDLING_STOP
                                                                     : ScrubRequest::DAMAGE_HANDLING_EXPORT);
    call_scrub_service(environment_.shard_client, request_.shard_id, request_.source, request,
                       [self = shared_from_this()](absl::StatusOr<ScrubReply> reply) {
                         if (absl::IsNotFound(reply.status()) && self->request_.mode == FetchMode::kReplace) {
                           // A source that is being rebuilt lacks the whole range.
                           reply.emplace().set_is_damaged(true);
                           reply->set_next_cursor(self->request_.range.end);
                         }
                         if (!reply.ok()) return self->finish_fetch(reply.status());
                         self->reply_ = *std::move(reply);
                         self->handle_reply();
                       });
  }

  void handle_reply() {
    if (reply_.is_damaged()) return finish_fetch(absl::OkStatus());
    if (request_.mode == FetchMode::kReplace && !covers_vector(reply_.applied_before(), required_vector_)) {
      return poll_later(&RangeFetch::request_chunk);
    }
    import_chunk();
  }

  void import_chunk() {
    const absl::StatusOr<replication::ReplicaStatus> status = get_status();
    if (!status.ok()) return finish_fetch(status.status());
    if (!covers_reply(status->applied, reply_) ||
        (request_.mode == FetchMode::kMergeRemnants && !covers_vector(status->applied, reply_.logged()))) {
      return poll_later(&RangeFetch::import_chunk);
    }
    if (request_.mode == FetchMode::kMergeRemnants) {
      if (const absl::Status result = filter_remnants(status->holders); !result.ok()) return finish_fetch(result);
    }
    std::string end = reply_.next_cursor();
    if (end.empty() || decode_record_cursor(end) >= decode_record_cursor(end_cursor_)) end = end_cursor_;
    if (!store_.remove_replaced_records(request_.shard_id, get_removed_range(end))) {
      return finish_fetch(absl::AbortedError("the range changed too much while a chunk was fetched"));
    }
    fetched_bytes_ += reply_.chunk().size();
    environment_.store.import_chunk(request_.shard_id, std::move(*reply_.mutable_chunk()),
                                    [self = shared_from_this(), end = std::move(end)](const absl::Status& result) {
                                      result.ok() ? self->advance_cursor(end) : self->finish_fetch(result);
                                    });
  }

  // Removes the records of dropped stores from the chunk: the source may lack a fence that the damage has taken here.
  absl::Status filter_remnants(const replication::Holders& holders) {
    // Until an evicted source has learned that it is outdated, it also exports system records.
    if (holders[request_.source].is_evicted() && reply_.epoch() != compute_epoch(holders))
      return absl::AbortedError("the evicted source knows other holders of the shard");
    TIDEMARK_ASSIGN_OR_RETURN(const auto records, storage::decode_chunk(request_.shard_id, reply_.chunk()));
    std::vector<std::pair<std::string, std::string>> kept_records;
    for (const auto& [key, parsed_key, record] : records) {
      if (!environment_.is_store_dropped(request_.shard_id, parsed_key.store_name))
        kept_records.emplace_back(key, record);
    }
    reply_.set_chunk(storage::encode_records(request_.shard_id, kept_records));
    return absl::OkStatus();
  }

  void advance_cursor(const std::string& cursor) {
    cursor_ = cursor;
    const bool is_within_record = !decode_record_cursor(cursor_).position.empty();
    if (cursor_ == end_cursor_ || (fetched_bytes_ >= request_.max_bytes && !is_within_record)) {
      return finish_fetch(absl::OkStatus());
    }
    start_chunk();
  }

  [[nodiscard]] absl::Status make_lag_error() const {
    return absl::DeadlineExceededError(fmt::format(
        "the replica or its source lags: shard={} applied={} visible={} source_applied={} source_visible={}",
        to_underlying(request_.shard_id), get_status().value_or(replication::ReplicaStatus{}).applied, required_vector_,
        reply_.applied_before(), reply_.visible()));
  }

  void poll_later(void (RangeFetch::*step)()) {
    if (++poll_count_ * kCatchUpPollInterval > kCatchUpTimeout) {
      return finish_fetch(make_lag_error());
    }
    environment_.scheduler.schedule_task(kCatchUpPollInterval, [self = shared_from_this(), step] { (*self.*step)(); });
  }

  void finish_fetch(absl::Status status) {
    store_.cancel_replacement(request_.shard_id);
    on_done_({.end_key = std::string(decode_record_cursor(cursor_).key),
              .damage_end_key = reply_.is_damaged() ? reply_.next_cursor() : "",
              .status = std::move(status)});
  }

  const ScrubEnvironment& environment_;
  storage::DamageRepair& store_ = environment_.store.get_damage_repair();
  const FetchRequest request_;
  const std::string end_cursor_;
  std::string cursor_;
  Callback<FetchResult> on_done_;
  size_t fetched_bytes_ = 0;
  bool keeps_records_ = false;  // Some may have no other copy, although the source's vector covers them.

  // Of the current chunk.
  std::array<uint64_t, kReplicaCount> required_vector_{};
  int poll_count_ = 0;
  ScrubReply reply_;
};

}  // namespace

void fetch_range(const ScrubEnvironment& environment, FetchRequest request, Callback<FetchResult> on_done) {
  std::make_shared<RangeFetch>(environment, std::move(request), std::move(on_done))->start_chunk();
}

}  // namespace tidemark::cluster
