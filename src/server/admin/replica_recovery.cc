#include "server/admin/replica_recovery.h"

#include <spdlog/spdlog.h>

#include <set>

#include "backup/store.h"
#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "model/mutation.h"
#include "server/admin/loop_call.h"
#include "server/admin/node_report.h"
#include "server/recovery/copy_access.h"

namespace tidemark::server {
namespace {

using cluster::ClusterRecord;

// Far above the number of decisions that every running member can have missed.
constexpr uint64_t kForcedRevisionStep = 100'000;
// Well below the command's request timeout.
constexpr Duration kTaskSliceDuration = std::chrono::seconds(5);
// In the binary encoding. Every copy lists every table that has rows or a revision floor in it.
constexpr size_t kTargetCatalogReplyBytes = size_t{4} << 20;

CopyAccess get_copy_access(const NodeHandles& node, size_t loop_index) {
  const LoopHandles& handles = node.loops[loop_index];
  return make_copy_access(handles.loop, handles.shard_host, node.data_directory.get_replica_store(loop_index));
}

absl::StatusOr<size_t> find_loop_index(const NodeHandles& node, uint32_t shard_id) {
  if (shard_id >= kShardCount) return absl::InvalidArgumentError(fmt::format("shard_id={} does not exist", shard_id));
  return get_loop_index(static_cast<ShardId>(shard_id), node.loops.size());
}

}  // namespace

absl::StatusOr<CopyCatalogs> report_copy_catalogs(const NodeHandles& node, const CopyCatalogRequest& request) {
  CopyCatalogs catalogs;
  std::set<std::tuple<uint64_t, uint64_t, std::string>> definition_keys;
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kTaskSliceDuration;
  for (const uint32_t shard_number : request.shard_ids()) {
    const bool is_full = catalogs.ByteSizeLong() >= kTargetCatalogReplyBytes;
    if (is_full || (!catalogs.catalogs().empty() && std::chrono::steady_clock::now() >= deadline)) {
      catalogs.add_remaining_shard_ids(shard_number);
      continue;
    }
    TIDEMARK_ASSIGN_OR_RETURN(const size_t loop_index, find_loop_index(node, shard_number));
    const CopyAccess access = get_copy_access(node, loop_index);
    const auto shard_id = static_cast<ShardId>(shard_number);
    const auto status =
        call_on_loop(node.loops[loop_index].loop, [&] { return access.shard_host.find_replica_status(shard_id); });
    if (!status) continue;
    TIDEMARK_RETURN_IF_ERROR(retry_store_reads([&]() -> absl::Status {
      TIDEMARK_ASSIGN_OR_RETURN(CopyCatalog catalog, read_copy_catalog(access, shard_id));
      for (CopyCatalog::Definition& definition : *catalog.mutable_definitions()) {
        if (!definition_keys.emplace(definition.object_id(), definition.revision(), definition.subject()).second)
          definition.clear_serialized_copy();
      }
      *catalogs.add_catalogs() = catalog;  // A move would retain the memory of the cleared fields.
      return absl::OkStatus();
    }));
  }
  return catalogs;
}

absl::StatusOr<CopyTasks> handle_scan_request(const NodeHandles& node, const CopyTasks& request) {
  std::map<size_t, CopyTasks> tasks_by_loop;
  for (const CopyTasks::CopyTask& task : request.tasks()) {
    TIDEMARK_ASSIGN_OR_RETURN(const size_t loop_index, find_loop_index(node, task.shard_id()));
    *tasks_by_loop[loop_index].add_tasks() = task;
  }
  const DeadlineCheck is_expired = [deadline = std::chrono::steady_clock::now() + kTaskSliceDuration] {
    return std::chrono::steady_clock::now() >= deadline;
  };
  CopyTasks remaining;
  for (auto& [loop_index, tasks] : tasks_by_loop) {
    const auto scan = std::bind_front(scan_copies, get_copy_access(node, loop_index), std::ref(tasks), is_expired);
    if (!is_expired()) TIDEMARK_RETURN_IF_ERROR(retry_store_reads(scan));
    remaining.MergeFrom(tasks);
  }
  return remaining;
}

absl::StatusOr<google::protobuf::Empty> fence_stores(const NodeHandles& node, const StoreFences& request) {
  std::vector<std::future<replication::WriteResult>> results;
  for (const StoreFences::Fence& fence : request.fences()) {
    TIDEMARK_ASSIGN_OR_RETURN(const size_t loop_index, find_loop_index(node, fence.shard_id()));
    const StoreName store_name = get_store_name(fence.store());
    if (is_system_store(store_name) || !is_supported_store_format(store_name.format))
      return absl::InvalidArgumentError(fmt::format("store {} is no user store", format_store_name(store_name)));
    const LoopHandles& handles = node.loops[loop_index];
    results.push_back(start_on_loop<replication::WriteResult>(
        handles.loop, [&handles, shard_id = static_cast<ShardId>(fence.shard_id()), store_name](auto on_done) {
          handles.shard_host.write_mutation(shard_id, {.mutation = make_fence_mutation(store_name)},
                                            std::move(on_done));
        }));
  }
  for (std::future<replication::WriteResult>& result : results) {
    if (result.get().outcome != replication::Outcome::kSuccess)
      return absl::UnavailableError("fewer than 2 replicas of a shard stored its fence; run the command again");
  }
  return google::protobuf::Empty();
}

absl::StatusOr<CopyReports> report_copies(const NodeHandles& node, const google::protobuf::Empty& /*request*/) {
  CopyReports reports;
  for (const LoopHandles& handles : node.loops) {
    for (auto& report : call_on_loop(handles.loop, [&] { return handles.shard_host.get_copy_reports(); })) {
      *reports.add_copies() = std::move(report);
    }
  }
  TIDEMARK_ASSIGN_OR_RETURN(const bool has_lost_data, node.data_directory.has_lost_data());
  reports.set_has_lost_data(has_lost_data);
  reports.set_clock_micros(node.clock.get_raw_reading());
  reports.set_has_clock(node.clock.get_uncertainty().has_value());
  return reports;
}

absl::StatusOr<CopyReports> recover_copies(const NodeHandles& node, const RecoveryPlans& request) {
  if (request.newest_format() < format::kNewestFormat) {
    return absl::FailedPreconditionError(
        fmt::format("use the `tidemark recover` of release {}, which this node runs", format::kReleaseName));
  }
  TIDEMARK_ASSIGN_OR_RETURN(CopyReports reports, report_copies(node, {}));
  if (reports.has_lost_data()) TIDEMARK_RETURN_IF_ERROR(node.data_directory.protect_lost_data());
  for (const replication::proto::CopyReport& copy : reports.copies()) {
    const auto plan = std::ranges::find(request.plans(), copy.shard_id(), &replication::proto::RecoveryPlan::shard_id);
    if (plan == request.plans().end()) continue;
    const LoopHandles& handles = node.loops[get_loop_index(static_cast<ShardId>(copy.shard_id()), node.loops.size())];
    if (!call_on_loop(handles.loop, [&] { return handles.shard_host.recover_replica(*plan); }).ok()) {
      reports.add_changed_shard_ids(copy.shard_id());
    }
  }
  if (!request.record().empty()) {
    TIDEMARK_ASSIGN_OR_RETURN(const ClusterRecord record, cluster::decode_record(request.record()));
    node.loops.front().loop.run_task_and_wait([&] { node.membership.adopt_record(record); });
  }
  node.catalog_cache->clear_descriptors();
  return reports;
}

absl::StatusOr<ClusterRecord> replace_record(const NodeHandles& node, const ClusterRecord& record) {
  TIDEMARK_RETURN_IF_ERROR(validate_record(record));
  const auto editor = [record](ClusterRecord& current) {
    if (current.revision() != record.revision() || current.cluster_id() != record.cluster_id() ||
        current.founding_id() != record.founding_id() || current.active_format() != record.active_format()) {
      return absl::FailedPreconditionError("the cluster record has changed meanwhile; run the command again");
    }
    current = record;
    return absl::OkStatus();
  };
  absl::StatusOr<ClusterRecord> decided = change_record(node, editor);
  if (!absl::IsUnavailable(decided.status()) && !absl::IsDeadlineExceeded(decided.status())) return decided;
  ClusterRecord forced = copy_record(node);
  TIDEMARK_RETURN_IF_ERROR(editor(forced));
  forced.set_revision(forced.revision() + kForcedRevisionStep);
  spdlog::warn("replacing the cluster record without a quorum: revision={}", forced.revision());
  node.loops.front().loop.run_task_and_wait([&] { node.membership.adopt_record(forced); });
  return forced;
}

}  // namespace tidemark::server
