#include "cluster/scrub/scrub_service.h"

#include "base/status_macros.h"
#include "cluster/scrub/scrub_timeouts.h"
#include "storage/rows/record_pieces.h"

namespace tidemark::cluster {
namespace {

using storage::decode_record_cursor;

// Small, because calls share a connection with live writes.
constexpr size_t kRepairChunkBytes = size_t{256} << 10;
constexpr int kMaxCatchUpPollCount = kCatchUpTimeout / kCatchUpPollInterval;

ScrubReply make_error_reply(const absl::Status& status) {
  ScrubReply reply;
  reply.set_error(std::string(status.message()));
  return reply;
}

absl::Status check_chunk(const ScrubEnvironment& environment, std::string_view chunk_data) {
  TIDEMARK_ASSIGN_OR_RETURN(const storage::ChunkStores stores, storage::list_chunk_stores(chunk_data));
  for (const StoreName& store_name : stores.written_stores) {
    if (environment.is_store_explained(store_name)) continue;
    return absl::FailedPreconditionError("the source holds the quarantined store " + format_store_name(store_name));
  }
  return absl::OkStatus();
}

// A comparison also needs a store that holds a prefix of every stream.
absl::StatusOr<replication::ReplicaStatus> get_comparable_status(const ScrubEnvironment& environment,
                                                                 ShardId shard_id) {
  absl::StatusOr<replication::ReplicaStatus> status = get_replicating_status(environment, shard_id);
  if (status.ok() && status->is_receiving_snapshot)
    return absl::UnavailableError("the replica is receiving a snapshot");
  return status;
}

// It suffices for an archive, whose series end with the next ScrubReply.recovery_number.
ClockMicros get_provisional_closed_micros(const ScrubEnvironment& environment, ShardId shard_id) {
  const std::optional<replication::ReplicaStatus> status = environment.find_replica_status(shard_id);
  return status ? status->provisional_closed_micros : 0;
}

std::string make_first_user_key(ShardId shard_id) {
  return storage::make_store_prefix(shard_id, {.table_id = kFirstUserTableId, .format = 0});
}

// An outdated copy may have rows whose tombstones are purged, so it is a source only where the operator has accepted a
// loss. It is never a source of system records, which would contradict the fences and floors of the other shards.
bool may_export_outdated_copy(ShardId shard_id, const ScrubRequest& request) {
  const std::string_view end_key = decode_record_cursor(request.range().end_cursor()).key;
  return request.operation() == ScrubRequest::OPERATION_EXPORT &&
         request.damage_handling() == ScrubRequest::DAMAGE_HANDLING_EXPORT && end_key > make_first_user_key(shard_id);
}

void skip_system_stores(ShardId shard_id, KeyRange& range) {
  const std::string first_user_key = make_first_user_key(shard_id);
  if (decode_record_cursor(range.start_cursor()).key < first_user_key)
    range.set_start_cursor(storage::encode_record_cursor({.key = first_user_key}));
}

absl::StatusOr<replication::ReplicaStatus> get_source_status(const ScrubEnvironment& environment, ShardId shard_id,
                                                             bool may_be_outdated) {
  std::optional<replication::ReplicaStatus> status = environment.find_replica_status(shard_id);
  if (!may_be_outdated || !status || status->phase != replication::ReplicaPhase::kOutdated)
    return get_replicating_status(environment, shard_id);
  // The receiver would wait for entries that can no longer commit.
  status->logged = status->visible = status->applied;
  return *std::move(status);
}

std::vector<storage::KeyRange> list_damage(const ScrubEnvironment& environment, const ScrubRequest& request) {
  const auto ranges = environment.store.get_damage_repair().get_damage().ranges;
  if (!ranges) return {};
  return ranges->intersect_range({std::string(decode_record_cursor(request.range().start_cursor()).key),
                                  std::string(decode_record_cursor(request.range().end_cursor()).key)});
}

std::optional<storage::KeyRange> find_first_damage(const ScrubEnvironment& environment, const ScrubRequest& request) {
  if (request.damage_handling() != ScrubRequest::DAMAGE_HANDLING_STOP) return std::nullopt;
  const auto parts = list_damage(environment, request);
  return parts.empty() ? std::nullopt : std::optional(parts.front());
}

// Returns the damaged ranges whose loss the sender of `request` accepts. Paxos state is merged without an acceptance.
std::vector<storage::KeyRange> list_accepted_damage(const ScrubEnvironment& environment, ShardId shard_id,
                                                    const ScrubRequest& request) {
  if (request.damage_handling() != ScrubRequest::DAMAGE_HANDLING_EXPORT) return {};
  storage::KeyRangeSet ranges;
  for (const storage::KeyRange& range : list_damage(environment, request)) ranges.add_range(range);
  for (const StoreName& store_name : {kAcceptorStore, kSerialStore})
    ranges.remove_range(storage::get_store_range(shard_id, store_name));
  return ranges.intersect_range(storage::get_shard_range(shard_id));
}

}  // namespace

void ScrubService::handle_call(replication::LocalReplica& replica, NodeId /*caller_id*/, std::string_view payload,
                               Callback<std::string> reply) {
  ScrubRequest request;
  if (!request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  if (replica.get_closed_micros() < request.min_closed_micros() &&
      get_provisional_closed_micros(environment_, replica.get_shard_id()) < request.min_closed_micros()) {
    replica.request_closed_timestamp();
    ScrubReply refusal = make_error_reply(absl::OutOfRangeError("the closed timestamp is too low"));
    refusal.set_is_not_closed(true);
    return reply(refusal.SerializeAsString());
  }
  const auto partition_hash = request.has_partition_hash() ? std::optional(request.partition_hash()) : std::nullopt;
  handle_request(replica.get_shard_id(), std::move(request),
                 [&replica, partition_hash, reply = std::move(reply)](ScrubReply result) mutable {
                   if (partition_hash) result.set_max_version_micros(replica.get_max_version_micros(*partition_hash));
                   reply(result.SerializeAsString());
                 });
}

void ScrubService::handle_request(ShardId shard_id, ScrubRequest request, Callback<ScrubReply> on_done) {
  using enum replication::ReplicaPhase;
  const bool is_repair = request.damage_handling() != ScrubRequest::DAMAGE_HANDLING_FAIL;
  const auto get_status = [this, shard_id, is_repair, may_be_outdated = may_export_outdated_copy(shard_id, request)] {
    return is_repair ? get_source_status(environment_, shard_id, may_be_outdated)
                     : get_comparable_status(environment_, shard_id);
  };
  const absl::StatusOr<replication::ReplicaStatus> before = get_status();
  if (!before.ok()) {
    const std::optional<replication::ReplicaStatus> status = environment_.find_replica_status(shard_id);
    ScrubReply reply = make_error_reply(before.status());
    reply.set_has_no_copy(status && (status->phase == kJoining || (is_repair && status->phase == kOutdated)));
    return on_done(std::move(reply));
  }
  if (before->phase == kOutdated) skip_system_stores(shard_id, *request.mutable_range());
  ScrubCallback add_vectors = [get_status, applied = before->applied,
                               on_done = std::move(on_done)](absl::StatusOr<ScrubReply> reply) mutable {
    const absl::StatusOr<replication::ReplicaStatus> after = get_status();
    if (!reply.ok() || !after.ok()) return on_done(make_error_reply(reply.ok() ? after.status() : reply.status()));
    reply->mutable_applied_before()->Assign(applied.begin(), applied.end());
    reply->mutable_applied_after()->Assign(after->applied.begin(), after->applied.end());
    reply->mutable_visible()->Assign(after->visible.begin(), after->visible.end());
    reply->mutable_logged()->Assign(after->logged.begin(), after->logged.end());
    reply->set_recovery_number(std::ranges::max(after->holders, {}, &replication::Holder::generation).generation /
                               replication::kGenerationStep);
    on_done(*std::move(reply));
  };
  switch (request.operation()) {
    case ScrubRequest::OPERATION_DIGEST:
      if (request.now_micros() < before->purge_horizon)
        return add_vectors(absl::AbortedError("the request is too old"));
      return compute_digest(shard_id, request, std::move(add_vectors));
    case ScrubRequest::OPERATION_EXPORT:
      // Beside a running repair, this can undelete rows of the range, which the operator has accepted.
      if (const auto ranges = list_accepted_damage(environment_, shard_id, request); !ranges.empty()) {
        return environment_.store.get_damage_repair().restore_readable_records(
            ranges, [this, shard_id, request = std::move(request), on_exported = std::move(add_vectors)]() mutable {
              export_chunk(shard_id, request, std::move(on_exported));
            });
      }
      return export_chunk(shard_id, request, std::move(add_vectors));
    case ScrubRequest::OPERATION_REPAIR:
      if (request.source_region() >= kReplicaCount) break;
      return repair_range(shard_id, std::move(request), before->purge_horizon, std::move(add_vectors));
    default:
      break;
  }
  add_vectors(absl::InvalidArgumentError("unsupported scrub request"));
}

absl::StatusOr<replication::ReplicaStatus> get_replicating_status(const ScrubEnvironment& environment,
                                                                  ShardId shard_id) {
  using enum replication::ReplicaPhase;
  const std::optional<replication::ReplicaStatus> status = environment.find_replica_status(shard_id);
  if (status && (status->phase == kActive || status->phase == kResynchronizing)) return *status;
  return absl::UnavailableError("the replica does not vote");
}

void ScrubService::compute_digest(ShardId shard_id, const ScrubRequest& request, ScrubCallback on_done) {
  environment_.store.compute_digest(
      shard_id,
      {.start_cursor = request.range().start_cursor(),
       .end_cursor = request.range().end_cursor(),
       .max_bytes = request.max_bytes() == 0 ? SIZE_MAX : request.max_bytes(),
       .now_micros = request.now_micros()},
      [on_done = std::move(on_done)](absl::StatusOr<storage::DigestResult> result) mutable {
        if (!result.ok()) return on_done(result.status());
        ScrubReply reply;
        reply.set_digest(result->digest);
        reply.set_row_count(result->row_count);
        reply.set_next_cursor(std::move(result->next_cursor));
        on_done(std::move(reply));
      });
}

void ScrubService::export_chunk(ShardId shard_id, const ScrubRequest& request, ScrubCallback on_done) {
  const size_t max_bytes =
      request.max_bytes() == 0 ? kRepairChunkBytes : std::min(request.max_bytes(), kRepairChunkBytes);
  ChunkRequest chunk_request{.cursor = request.range().start_cursor(),
                             .max_bytes = max_bytes,
                             .end_cursor = request.range().end_cursor(),
                             .permits_damage = request.damage_handling() == ScrubRequest::DAMAGE_HANDLING_EXPORT};
  const std::optional<storage::KeyRange> damage = find_first_damage(environment_, request);
  if (damage && damage->start == decode_record_cursor(chunk_request.cursor).key) {
    ScrubReply reply;
    reply.set_is_damaged(true);
    reply.set_next_cursor(damage->end);
    return on_done(std::move(reply));
  }
  const std::string damage_cursor = damage ? storage::encode_record_cursor({.key = damage->start}) : "";
  if (damage) chunk_request.end_cursor = damage_cursor;
  environment_.store.export_chunk(
      shard_id, std::move(chunk_request),
      [this, damage_cursor, on_done = std::move(on_done)](absl::StatusOr<SnapshotChunk> chunk) mutable {
        if (!chunk.ok()) return on_done(chunk.status());
        if (const absl::Status status = check_chunk(environment_, chunk->data); !status.ok()) return on_done(status);
        ScrubReply reply;
        reply.set_chunk(std::move(chunk->data));
        reply.set_next_cursor(chunk->next_cursor.empty() ? damage_cursor : chunk->next_cursor);
        on_done(std::move(reply));
      });
}

void ScrubService::repair_range(ShardId shard_id, ScrubRequest request, ClockMicros purge_horizon,
                                ScrubCallback on_done) {
  request.set_operation(ScrubRequest::OPERATION_EXPORT);
  call_scrub_service(environment_.shard_client, shard_id, static_cast<RegionIndex>(request.source_region()), request,
                     [this, shard_id, request, purge_horizon,
                      on_done = std::move(on_done)](absl::StatusOr<ScrubReply> source) mutable {
                       if (!source.ok()) return on_done(source.status());
                       import_chunk(shard_id, std::move(request), purge_horizon, *std::move(source),
                                    kMaxCatchUpPollCount, std::move(on_done));
                     });
}

void ScrubService::import_chunk(ShardId shard_id, ScrubRequest request, ClockMicros purge_horizon, ScrubReply source,
                                int remaining_wait_count, ScrubCallback on_done) {
  const absl::StatusOr<replication::ReplicaStatus> status = get_comparable_status(environment_, shard_id);
  if (!status.ok()) return on_done(status.status());
  // The source had applied every tombstone up to the horizon at which the export was requested. Under a later horizon,
  // the chunk could restore a row whose tombstone has been purged here.
  if (status->purge_horizon != purge_horizon) return on_done(absl::AbortedError("the purge horizon has advanced"));
  // That does not hold for a source that has yet to learn of its eviction.
  if (source.epoch() != compute_epoch(status->holders))
    return on_done(absl::AbortedError("the source knows other holders of the shard"));
  if (!covers_reply(status->applied, source)) {
    if (remaining_wait_count == 0) return on_done(absl::AbortedError("the replica lags behind the source"));
    environment_.scheduler.schedule_task(
        kCatchUpPollInterval,
        [=, this, request = std::move(request), source = std::move(source), on_done = std::move(on_done)]() mutable {
          import_chunk(shard_id, std::move(request), purge_horizon, std::move(source), remaining_wait_count - 1,
                       std::move(on_done));
        });
    return;
  }
  const std::string& end_cursor = request.range().end_cursor();
  const bool is_last =
      source.next_cursor().empty() ||
      (!end_cursor.empty() && decode_record_cursor(source.next_cursor()) >= decode_record_cursor(end_cursor));
  request.mutable_range()->set_start_cursor(source.next_cursor());
  environment_.store.import_chunk(
      shard_id, std::move(*source.mutable_chunk()),
      [=, this, request = std::move(request), on_done = std::move(on_done)](const absl::Status& result) mutable {
        if (!result.ok()) return on_done(result);
        if (is_last) return on_done(ScrubReply{});
        repair_range(shard_id, std::move(request), purge_horizon, std::move(on_done));
      });
}

}  // namespace tidemark::cluster
