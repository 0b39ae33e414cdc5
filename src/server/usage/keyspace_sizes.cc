#include "server/usage/keyspace_sizes.h"

#include <fmt/format.h>

#include <bitset>
#include <ctime>
#include <map>

#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "catalog/descriptor_records.h"
#include "server/admin/backup.h"
#include "server/admin/json.h"
#include "server/admin/loop_call.h"
#include "server/admin/member_calls.h"
#include "server/admin/node_report.h"
#include "server/usage/register_scan.h"
#include "server/usage/request_ledger.h"
#include "storage/rows/store_sizes.h"

namespace tidemark::server {
namespace {

using catalog::DescriptorKind;
using replication::ReadLevel;

// Bounds the size of a request, and the time for which it pins a shard.
constexpr size_t kMaxRequestStoreCount = 256;
constexpr Duration kSizeCallTimeout = std::chrono::seconds(60);

std::string get_name_prefix(DescriptorKind kind) { return {to_underlying(kind)}; }

Duration read_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Returns null unless this node's replica of the shard votes.
std::unique_ptr<storage::PinnedShard> pin_voting_replica(const NodeHandles& node, ShardId shard_id) {
  const size_t loop_index = get_loop_index(shard_id, node.loops.size());
  const LoopHandles& handles = node.loops[loop_index];
  return wait_for_callback<std::unique_ptr<storage::PinnedShard>>(handles.loop, [&](auto on_done) {
    const auto is_voting = [shard_id](const replication::ReplicaStatus& status) {
      return status.shard_id == shard_id && status.phase == replication::ReplicaPhase::kActive;
    };
    if (std::ranges::none_of(handles.shard_host.get_replica_statuses(), is_voting)) return on_done(nullptr);
    node.data_directory.get_replica_store(loop_index).pin_shard(shard_id, std::move(on_done));
  });
}

// Returns the size of each of `store_names`, which ascend. Asks each region in turn for the remaining shards. Adds the
// CPU time of the busiest node to `cpu_time`.
absl::StatusOr<std::vector<uint64_t>> measure_cluster_stores(const NodeHandles& node,
                                                             std::span<const StoreName> store_names,
                                                             Duration& cpu_time) {
  const cluster::ClusterRecord record = copy_record(node);
  const cluster::Member* own_member = cluster::find_member(record, node.config.node_id);
  const size_t own_region = own_member != nullptr ? own_member->region() : 0;
  std::string encoded_names;
  for (const StoreName& store_name : store_names) append_store_name(encoded_names, store_name);
  std::vector<uint64_t> sizes(store_names.size());
  std::bitset<kShardCount> measured_shards;
  for (size_t step = 0; step < kReplicaCount && !measured_shards.all(); ++step) {
    std::map<uint32_t, SizeRequest> requests;  // By node id.
    const auto region = static_cast<int>((own_region + step) % kReplicaCount);
    for (int shard = 0; shard < static_cast<int>(kShardCount); ++shard) {
      if (!measured_shards[shard]) requests[record.shards(shard).node_ids(region)].add_shards(shard);
    }
    std::vector<HttpCall> calls;
    for (auto& [node_id, request] : requests) {
      const cluster::Member* member = cluster::find_member(record, NodeId{node_id});
      const auto is_live = [&, id = NodeId{node_id}] { return node.membership.is_live(id); };
      if (member == nullptr || !call_on_loop(node.loops.front().loop, is_live)) continue;
      request.set_store_names(encoded_names);
      HttpCall& call = calls.emplace_back(make_member_call(*member, "/v1/node/sizes"));
      call.json_body = encode_json(request);
      call.timeout = kSizeCallTimeout;
    }
    uint64_t cpu_micros = 0;
    for (const absl::StatusOr<std::string>& body : call_members(node, std::move(calls))) {
      const absl::StatusOr<SizeReply> reply = decode_json<SizeReply>(body);
      if (!reply.ok() || reply->store_bytes_size() != std::ssize(sizes)) continue;
      for (const uint32_t shard : reply->measured_shards()) measured_shards.set(shard % kShardCount);
      std::ranges::transform(sizes, reply->store_bytes(), sizes.begin(), std::plus());
      cpu_micros = std::max(cpu_micros, reply->cpu_micros());
    }
    cpu_time += std::chrono::microseconds(cpu_micros);
  }
  if (measured_shards.all()) return sizes;
  return absl::UnavailableError(
      fmt::format("{} shards have no voting replica that reports its sizes", kShardCount - measured_shards.count()));
}

}  // namespace

absl::StatusOr<std::vector<KeyspaceSize>> list_keyspaces(const NodeHandles& node, ReadLevel level) {
  std::vector<catalog::RegisterScan> scans;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    scans.push_back(
        {.shard_id = static_cast<ShardId>(shard), .names = make_row_range(get_name_prefix(DescriptorKind::kKeyspace))});
  }
  std::vector<KeyspaceSize> keyspaces;
  TIDEMARK_RETURN_IF_ERROR(visit_registers(node, std::move(scans), level, [&](const catalog::RegisterRow& row) {
    const auto keyspace = catalog::parse_descriptor<catalog::KeyspaceDescriptor>(row.record);
    if (!keyspace.ok() || !catalog::is_visible(*keyspace)) return;
    const catalog::KeyspaceOptions& options = keyspace->options();
    KeyspaceSize& entry = keyspaces.emplace_back(
        KeyspaceSize{keyspace->name(), keyspace->keyspace_id(), std::nullopt, options.is_over_storage_quota()});
    if (options.max_stored_bytes() != 0) entry.max_stored_bytes = options.max_stored_bytes();
  }));
  std::ranges::sort(keyspaces, {}, &KeyspaceSize::name);
  return keyspaces;
}

absl::StatusOr<Duration> measure_keyspaces(const NodeHandles& node, ReadLevel level,
                                           std::span<KeyspaceSize> keyspaces) {
  std::vector<catalog::RegisterScan> scans;
  std::map<uint64_t, KeyspaceSize*> keyspaces_by_id;
  for (KeyspaceSize& keyspace : keyspaces) {
    scans.push_back(make_partition_scan(keyspace.name, get_name_prefix(DescriptorKind::kTable)));
    keyspaces_by_id[keyspace.keyspace_id] = &keyspace;
  }
  std::map<StoreName, KeyspaceSize*> owners;
  TIDEMARK_RETURN_IF_ERROR(visit_registers(node, std::move(scans), level, [&](const catalog::RegisterRow& row) {
    const auto table = catalog::parse_descriptor<catalog::TableDescriptor>(row.record);
    if (table.ok() && catalog::is_visible(*table) && keyspaces_by_id.contains(table->keyspace_id()))
      owners[catalog::get_store_name(*table)] = keyspaces_by_id[table->keyspace_id()];
  }));
  Duration cpu_time{};
  for (auto owner = owners.begin(); owner != owners.end();) {
    std::vector<StoreName> store_names;
    for (; owner != owners.end() && store_names.size() < kMaxRequestStoreCount; ++owner)
      store_names.push_back(owner->first);
    TIDEMARK_ASSIGN_OR_RETURN(const std::vector<uint64_t> sizes, measure_cluster_stores(node, store_names, cpu_time));
    for (size_t index = 0; index < sizes.size(); ++index) owners[store_names[index]]->stored_bytes += sizes[index];
  }
  return cpu_time;
}

absl::StatusOr<SizeReply> measure_local_stores(const NodeHandles& node, const SizeRequest& request) {
  std::vector<StoreName> store_names(request.store_names().size() / kStoreNameBytes);
  ByteReader reader(request.store_names());
  for (StoreName& store_name : store_names) store_name = read_store_name(reader);
  if (!reader.is_at_end() || !std::ranges::is_sorted(store_names))
    return absl::InvalidArgumentError("store_names must hold whole store names in ascending order");
  const auto estimate_file_bytes = [&node](const storage::KeyRange& range) {
    return node.data_directory.get_row_store().estimate_file_bytes(range);
  };
  const Duration start_cpu_time = read_thread_cpu_time();
  SizeReply reply;
  reply.mutable_store_bytes()->Resize(static_cast<int>(store_names.size()), 0);
  for (const uint32_t shard : request.shards()) {
    TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(shard));
    const auto add_sizes = [&](storage::RecordSource& source) -> absl::Status {
      TIDEMARK_ASSIGN_OR_RETURN(const std::vector<uint64_t> sizes,
                                storage::measure_stores(source, shard_id, store_names, estimate_file_bytes));
      std::ranges::transform(sizes, reply.store_bytes(), reply.mutable_store_bytes()->begin(), std::plus());
      return absl::OkStatus();
    };
    const std::unique_ptr<storage::PinnedShard> pinned_shard = pin_voting_replica(node, shard_id);
    if (pinned_shard != nullptr && pinned_shard->read_records(add_sizes).ok()) reply.add_measured_shards(shard);
  }
  reply.set_cpu_micros((read_thread_cpu_time() - start_cpu_time) / std::chrono::microseconds(1));
  return reply;
}

absl::StatusOr<UsageReport> collect_usage(const NodeHandles& node) {
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<KeyspaceSize> keyspaces, list_keyspaces(node, ReadLevel::kStrong));
  TIDEMARK_RETURN_IF_ERROR(measure_keyspaces(node, ReadLevel::kStrong, keyspaces).status());
  std::vector<uint32_t> silent_node_ids;
  TIDEMARK_ASSIGN_OR_RETURN(cql::KeyspaceCounts counts, collect_request_counts(node, silent_node_ids));
  UsageReport report;
  report.mutable_silent_node_ids()->Assign(silent_node_ids.begin(), silent_node_ids.end());
  for (const KeyspaceSize& keyspace : keyspaces) {
    UsageReport::Keyspace& entry = *report.add_keyspaces();
    entry.set_name(keyspace.name);
    entry.set_stored_bytes(static_cast<double>(keyspace.stored_bytes));
    entry.set_read_count(static_cast<double>(counts[keyspace.keyspace_id].read_count));
    entry.set_write_count(static_cast<double>(counts[keyspace.keyspace_id].write_count));
    if (keyspace.max_stored_bytes) entry.set_max_stored_bytes(static_cast<double>(*keyspace.max_stored_bytes));
    entry.set_is_over_quota(keyspace.is_over_quota);
  }
  return report;
}

}  // namespace tidemark::server
