#include "server/admin/node_snapshot.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

using backup::ShardView;
using backup::SnapshotRequest;
using replication::ReadLevel;
using PinnedPointer = std::unique_ptr<storage::PinnedShard>;

// Another replica answers a read for which this one is briefly too slow.
constexpr int kReadAttemptCount = 2;
// Of the memory limit.
constexpr size_t kIntentMemoryDivisor = 8;

// Returns the shards whose replica on this node serves an empty strong read, so that its store holds every
// acknowledged write.
std::set<ShardId> select_serving_shards(const NodeHandles& node, std::set<ShardId> shard_ids) {
  std::set<ShardId> serving_ids;
  for (int attempt = 0; attempt < kReadAttemptCount; ++attempt) {
    std::map<ShardId, std::future<replication::ReadResult>> results;
    for (const ShardId shard_id : shard_ids) {
      const LoopHandles& handles = node.loops[get_loop_index(shard_id, node.loops.size())];
      results[shard_id] = start_on_loop<replication::ReadResult>(handles.loop, [&handles, shard_id](auto on_done) {
        handles.router.read_rows(shard_id, ReadLevel::kStrong, {}, std::move(on_done));
      });
    }
    for (auto& [shard_id, future] : results) {
      const replication::ReadResult result = future.get();
      if (result.outcome != replication::Outcome::kSuccess || result.replica_id != node.config.node_id) continue;
      serving_ids.insert(shard_ids.extract(shard_id));
    }
  }
  return serving_ids;
}

// The result holds what the replica had applied when its status was taken.
struct PinningReplica {
  replication::ReplicaStatus status;
  std::future<PinnedPointer> shard;
};

// Starts to pin the voting replicas that `is_selected`.
std::vector<PinningReplica> pin_replicas(const NodeHandles& node, absl::FunctionRef<bool(ShardId)> is_selected) {
  std::vector<PinningReplica> replicas;
  for (size_t index = 0; index < node.loops.size(); ++index) {
    node.loops[index].loop.run_task_and_wait([&] {
      for (const replication::ReplicaStatus& status : node.loops[index].shard_host.get_replica_statuses()) {
        if (status.phase != replication::ReplicaPhase::kActive || !is_selected(status.shard_id)) continue;
        std::promise<PinnedPointer> promise;
        replicas.push_back({status, promise.get_future()});
        node.data_directory.get_replica_store(index).pin_shard(status.shard_id,
                                                               make_promise_callback(std::move(promise)));
      }
    });
  }
  return replicas;
}

std::shared_ptr<ShardView> make_view(PinningReplica& replica) {
  return std::make_shared<ShardView>(replica.status.shard_id, replica.shard.get(), replica.status.closed_micros);
}

absl::Status make_stale_error(const NodeHandles& node) {
  return absl::UnavailableError(
      fmt::format("node {} has no current replica, or reaches no second one", to_underlying(node.config.node_id)));
}

}  // namespace

absl::StatusOr<backup::SnapshotReply> NodeSnapshot::run_step(const NodeHandles& node, const SnapshotRequest& request) {
  const MutexLock lock(mutex_);
  if (request.step() != finished_step_ + 1) {
    return absl::FailedPreconditionError(
        fmt::format("step={} does not follow step {}", static_cast<int>(request.step()), finished_step_));
  }
  backup::SnapshotReply reply;
  switch (request.step()) {
    case SnapshotRequest::RECORD_INTENTS:
      TIDEMARK_RETURN_IF_ERROR(record_intents(node));
      break;
    case SnapshotRequest::PIN_SHARDS:
      pin_shards(node);
      break;
    case SnapshotRequest::LIST_BATCHES:
      TIDEMARK_RETURN_IF_ERROR(list_batches(node, reply));
      break;
    default:
      TIDEMARK_RETURN_IF_ERROR(merge_batches(request));
  }
  if (views_.empty()) return make_stale_error(node);
  ++finished_step_;
  for (const auto& [shard_id, view] : views_) reply.add_shards(to_underlying(shard_id));
  return reply;
}

absl::StatusOr<std::shared_ptr<const ShardView>> NodeSnapshot::get_view(ShardId shard_id) {
  const MutexLock lock(mutex_);
  if (finished_step_ == SnapshotRequest::MERGE_BATCHES && views_.contains(shard_id)) return views_.at(shard_id);
  return absl::UnavailableError(fmt::format("the node's snapshot lacks shard {}", to_underlying(shard_id)));
}

absl::Status NodeSnapshot::record_intents(const NodeHandles& node) {
  recorder_ = std::make_shared<backup::IntentRecorder>(node.config.memory_limit_bytes / kIntentMemoryDivisor);
  for (size_t index = 0; index < node.loops.size(); ++index) {
    node.loops[index].loop.run_task_and_wait(
        [&, recorder = recorder_] { node.data_directory.get_replica_store(index).add_observer(recorder); });
  }
  for (PinningReplica& replica : pin_replicas(node, [](ShardId /*shard_id*/) { return true; })) {
    TIDEMARK_RETURN_IF_ERROR(recorder_->add_stored_intents(replica.status.shard_id, *replica.shard.get()));
    views_[replica.status.shard_id] = nullptr;
  }
  return absl::OkStatus();
}

void NodeSnapshot::pin_shards(const NodeHandles& node) {
  remove_stale_replicas(node);
  for (PinningReplica& replica : pin_replicas(node, [this](ShardId shard_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
         return views_.contains(shard_id);
       })) {
    views_[replica.status.shard_id] = make_view(replica);
  }
  std::erase_if(views_, [](const auto& entry) { return entry.second == nullptr; });
}

absl::Status NodeSnapshot::list_batches(const NodeHandles& node, backup::SnapshotReply& reply) {
  remove_stale_replicas(node);
  TIDEMARK_ASSIGN_OR_RETURN(backup::IntentRecorder::Recording recording,
                            std::exchange(recorder_, nullptr)->take_recording());
  std::erase_if(views_, [&](const auto& entry) { return recording.incomplete_shards[to_underlying(entry.first)]; });
  intents_ = std::move(recording.intents);
  for (const auto& [version, shard_intents] : intents_) {
    const std::vector<ShardId>& shard_ids = shard_intents.begin()->second.shard_ids;
    const auto lacks_intent = [this, &recorded = shard_intents](ShardId shard_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(
                                  mutex_) { return views_.contains(shard_id) && !recorded.contains(shard_id); };
    if (absl::c_any_of(shard_ids, lacks_intent)) continue;
    backup::Batch& batch = *reply.add_batches();
    append_version(*batch.mutable_version(), version);
    for (const ShardId shard_id : shard_ids) batch.add_shards(to_underlying(shard_id));
  }
  return absl::OkStatus();
}

absl::Status NodeSnapshot::merge_batches(const SnapshotRequest& request) {
  for (const std::string& version : request.batch_versions()) {
    ByteReader reader(version);
    const auto found = intents_.find(read_version(reader));
    if (found == intents_.end()) continue;
    for (const auto& [shard_id, intent] : found->second) {
      if (!views_.contains(shard_id)) continue;
      for (const batch::Part& part : intent.parts)
        TIDEMARK_RETURN_IF_ERROR(views_.at(shard_id)->merge_part(part.mutation));
    }
  }
  intents_.clear();
  return absl::OkStatus();
}

void NodeSnapshot::remove_stale_replicas(const NodeHandles& node) {
  std::set<ShardId> shard_ids;
  for (const auto& [shard_id, view] : views_) shard_ids.insert(shard_id);
  shard_ids = select_serving_shards(node, std::move(shard_ids));
  std::erase_if(views_, [&](const auto& entry) { return !shard_ids.contains(entry.first); });
}

}  // namespace tidemark::server
