#include "server/admin/node_snapshot.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>
#include <thread>

#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "model/mutation.h"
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
constexpr Duration kVersionWaitTimeout = std::chrono::seconds(5);
constexpr Duration kVersionPollInterval = std::chrono::milliseconds(5);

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

absl::Status wait_for_cluster_time(const NodeHandles& node, ClockMicros clock_micros) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kVersionWaitTimeout;
  while (node.clock.read_clock().value_or(0) <= clock_micros) {
    if (std::chrono::steady_clock::now() > deadline)
      return absl::UnavailableError(fmt::format("the node's clock has not passed the version {}", clock_micros));
    std::this_thread::sleep_for(kVersionPollInterval);
  }
  return absl::OkStatus();
}

Version get_version(std::string_view mutation) {
  return read_mutation_header(mutation).value_or(MutationHeader{}).version;
}

std::string get_partition_prefix(ShardId shard_id, std::string_view mutation) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id, header.store_name, header.partition_key);
  return prefix;
}

// Removes the mutations above `max_version_micros`. A late write has a lower version than writes that preceded it, so
// a kept mutation raises the limit of its partition to the versions that were applied before it. The limit stays for a
// partition with a part of a later batch, which the snapshot omits.
void remove_later_mutations(backup::IntentRecorder::Recording& recording, ClockMicros max_version_micros) {
  struct Partition {
    bool has_later_batch = false;
    ClockMicros max_applied_micros = 0;
    ClockMicros max_kept_micros = 0;
  };
  std::map<std::string, Partition> partitions;
  for (const auto& [version, shard_intents] : recording.intents) {
    if (version.clock_micros <= max_version_micros) continue;
    for (const auto& [shard_id, intent] : shard_intents) {
      for (const batch::Part& part : intent.parts)
        partitions[get_partition_prefix(shard_id, part.mutation)].has_later_batch = true;
    }
  }
  for (auto& [shard_id, mutations] : recording.mutations) {
    const auto is_later = [&, shard = shard_id](const std::string& mutation) {
      return get_version(mutation).clock_micros >
             std::max(max_version_micros, partitions[get_partition_prefix(shard, mutation)].max_kept_micros);
    };
    for (const std::string& mutation : mutations) {
      Partition& partition = partitions[get_partition_prefix(shard_id, mutation)];
      partition.max_applied_micros = std::max(partition.max_applied_micros, get_version(mutation).clock_micros);
      if (!partition.has_later_batch && !is_later(mutation)) partition.max_kept_micros = partition.max_applied_micros;
    }
    std::erase_if(mutations, is_later);
  }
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
      reply.set_max_version_micros(recorder_->get_max_version_micros());
      break;
    case SnapshotRequest::LIST_BATCHES:
      TIDEMARK_RETURN_IF_ERROR(list_batches(node, request, reply));
      break;
    default:
      pin_schema(node);
      TIDEMARK_RETURN_IF_ERROR(merge_mutations());
      TIDEMARK_RETURN_IF_ERROR(merge_batches(request));
  }
  if (views_.empty()) return make_stale_error(node);
  ++finished_step_;
  reply.set_clock_micros(node.clock.read_clock().value_or(0));
  for (const auto& [shard_id, view] : views_) reply.add_shards(to_underlying(shard_id));
  return reply;
}

absl::StatusOr<std::shared_ptr<const ShardView>> NodeSnapshot::get_view(ShardId shard_id) {
  const MutexLock lock(mutex_);
  if (finished_step_ == SnapshotRequest::MERGE_BATCHES && views_.contains(shard_id)) return views_.at(shard_id);
  return absl::UnavailableError(fmt::format("the node's snapshot lacks shard {}", to_underlying(shard_id)));
}

absl::StatusOr<std::shared_ptr<storage::PinnedShard>> NodeSnapshot::get_schema_shard(ShardId shard_id) {
  TIDEMARK_RETURN_IF_ERROR(get_view(shard_id).status());
  const MutexLock lock(mutex_);
  return schema_shards_.at(shard_id);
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
  recorder_->start_mutations();
  for (PinningReplica& replica : pin_replicas(node, [this](ShardId shard_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
         return views_.contains(shard_id);
       })) {
    views_[replica.status.shard_id] = make_view(replica);
  }
  std::erase_if(views_, [](const auto& entry) { return entry.second == nullptr; });
}

// A write that was acknowledged before one of the snapshot's writes started has a lower version, and the strong reads
// start after its acknowledgement. It is therefore pinned or recorded.
absl::Status NodeSnapshot::list_batches(const NodeHandles& node, const SnapshotRequest& request,
                                        backup::SnapshotReply& reply) {
  TIDEMARK_RETURN_IF_ERROR(wait_for_cluster_time(node, request.max_version_micros()));
  remove_stale_replicas(node);
  TIDEMARK_ASSIGN_OR_RETURN(recording_, recorder_->take_recording());
  const auto is_later = [&](const Version& version) { return version.clock_micros > request.max_version_micros(); };
  remove_later_mutations(recording_, request.max_version_micros());
  if (request.has_max_version_micros())
    std::erase_if(recording_.intents, [&](const auto& entry) { return is_later(entry.first); });
  const auto& incomplete_shards = recording_.incomplete_shards;
  std::erase_if(views_, [&](const auto& entry) { return incomplete_shards[to_underlying(entry.first)]; });
  for (const auto& [version, shard_intents] : recording_.intents) {
    for (const auto& [shard_id, intent] : shard_intents) {
      if (!request.has_max_version_micros() || !recording_.overflowed_shards[to_underlying(shard_id)]) continue;
      return absl::ResourceExhaustedError(
          "the writes beside logged batches during the snapshot exceed the node's buffer; raise memory_limit_mib");
    }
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

void NodeSnapshot::pin_schema(const NodeHandles& node) {
  remove_stale_replicas(node);
  for (PinningReplica& replica : pin_replicas(node, [](ShardId /*shard_id*/) { return true; }))
    schema_shards_[replica.status.shard_id] = replica.shard.get();
  std::erase_if(views_, [this](const auto& entry)
                            ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return !schema_shards_.contains(entry.first); });
}

// Merges the recorded mutations that are no batch parts. A replica can apply a part before its intent, but has applied
// the intent by the strong read of pin_schema.
absl::Status NodeSnapshot::merge_mutations() {
  TIDEMARK_ASSIGN_OR_RETURN(const auto later_recording, std::exchange(recorder_, nullptr)->take_recording());
  std::erase_if(views_,
                [&](const auto& entry) { return later_recording.incomplete_shards[to_underlying(entry.first)]; });
  for (const auto& [shard_id, view] : views_) {
    for (const std::string& mutation : std::exchange(recording_.mutations[shard_id], {})) {
      const Version version = get_version(mutation);
      if (!recording_.intents.contains(version) && !later_recording.intents.contains(version))
        TIDEMARK_RETURN_IF_ERROR(view->merge_part(mutation));
    }
  }
  return absl::OkStatus();
}

absl::Status NodeSnapshot::merge_batches(const SnapshotRequest& request) {
  for (const std::string& version : request.batch_versions()) {
    ByteReader reader(version);
    const auto found = recording_.intents.find(read_version(reader));
    if (found == recording_.intents.end()) continue;
    for (const auto& [shard_id, intent] : found->second) {
      if (!views_.contains(shard_id)) continue;
      for (const batch::Part& part : intent.parts)
        TIDEMARK_RETURN_IF_ERROR(views_.at(shard_id)->merge_part(part.mutation));
    }
  }
  recording_ = {};
  return absl::OkStatus();
}

void NodeSnapshot::remove_stale_replicas(const NodeHandles& node) {
  std::set<ShardId> shard_ids;
  for (const auto& [shard_id, view] : views_) shard_ids.insert(shard_id);
  shard_ids = select_serving_shards(node, std::move(shard_ids));
  std::erase_if(views_, [&](const auto& entry) { return !shard_ids.contains(entry.first); });
}

}  // namespace tidemark::server
