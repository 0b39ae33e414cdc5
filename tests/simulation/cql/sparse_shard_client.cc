#include "simulation/cql/sparse_shard_client.h"

#include "cluster/scrub/scrub_call.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::simulation::application {
namespace {

// The answer to an export, by which a delayed TRUNCATE or DROP searches every shard for later writes.
std::string encode_empty_export(ShardId shard_id) {
  cluster::ScrubReply reply;
  reply.set_chunk(storage::encode_records(shard_id, {}));
  reply.mutable_applied_before()->Resize(kReplicaCount, 0);
  reply.mutable_applied_after()->Resize(kReplicaCount, 0);
  return reply.SerializeAsString();
}

}  // namespace

void SparseShardClient::write_mutation(ShardId shard_id, replication::WriteRequest request,
                                       Callback<replication::WriteResult> on_done) {
  if (has_replicas(shard_id)) return boot_.host->write_mutation(shard_id, std::move(request), std::move(on_done));
  on_done({replication::Outcome::kSuccess});
}

void SparseShardClient::read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                                  Callback<replication::ReadResult> on_done) {
  if (has_replicas(shard_id)) return boot_.host->read_rows(shard_id, level, std::move(request), std::move(on_done));
  if (request.empty()) return on_done({replication::Outcome::kSuccess});
  empty_store_.read_rows(shard_id, request, [on_done = std::move(on_done)](absl::StatusOr<std::string> rows) mutable {
    on_done({replication::Outcome::kSuccess, std::move(rows).value()});
  });
}

void SparseShardClient::read_after_entries(ShardId shard_id, const replication::Vector& positions, std::string request,
                                           Callback<replication::ReadResult> on_done) {
  if (!has_replicas(shard_id))
    return read_rows(shard_id, replication::ReadLevel::kUnprobed, std::move(request), std::move(on_done));
  boot_.host->read_after_entries(shard_id, positions, std::move(request), std::move(on_done));
}

void SparseShardClient::call_replica(ShardId shard_id, replication::CallRequest request,
                                     Callback<absl::StatusOr<replication::CallReply>> on_done) {
  if (has_replicas(shard_id)) return boot_.host->call_replica(shard_id, std::move(request), std::move(on_done));
  if (request.service_id == replication::ServiceId::kScrub)
    return on_done(replication::CallReply{.payload = encode_empty_export(shard_id)});
  const CallKey key(request.replica, request.service_id, request.payload);
  auto& callbacks = running_calls_[key];
  callbacks.push_back(std::move(on_done));
  if (callbacks.size() > 1) return;
  boot_.host->call_replica(ShardId{}, std::move(request),
                           [this, key](const absl::StatusOr<replication::CallReply>& reply) {
                             const auto call = running_calls_.extract(key);
                             for (auto& callback : call.mapped()) callback(reply);
                           });
}

}  // namespace tidemark::simulation::application
