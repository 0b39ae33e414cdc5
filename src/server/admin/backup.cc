#include "server/admin/backup.h"

#include <fmt/format.h>

#include "backup/backup_files.h"
#include "backup/row_block.h"
#include "backup/store.h"
#include "backup/timeouts.h"
#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "catalog/descriptor_records.h"
#include "catalog/paxos/register_client.h"
#include "server/admin/loop_call.h"
#include "server/admin/node_snapshot.h"

namespace tidemark::server {
namespace {

using catalog::DescriptorKind;
using replication::ReadLevel;

// A reply ends after the page that reaches this size, less on a small node, or backup::kBlockDuration.
constexpr size_t kBlockBytes = size_t{2} << 20;
// Each of the concurrent requests holds several copies of its reply: the block, its compression and its JSON.
constexpr size_t kMemoryPerPageByte = 512;

template <typename Request>
absl::StatusOr<std::shared_ptr<const backup::ShardView>> find_view(const NodeHandles& node, const Request& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(request.shard()));
  TIDEMARK_ASSIGN_OR_RETURN(const auto snapshot, node.backup_snapshots->renew_snapshot(request.snapshot_id()));
  return snapshot->get_view(shard_id);
}

template <typename Descriptor>
absl::Status append_descriptor(const catalog::RegisterRow& row, DescriptorKind kind, bool lists_unfinished_drops,
                               google::protobuf::RepeatedPtrField<Descriptor>& descriptors) {
  if (!catalog::has_kind(row.key.name, kind)) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(Descriptor descriptor, catalog::parse_descriptor<Descriptor>(row.record));
  const bool is_listed_drop = lists_unfinished_drops && descriptor.state() == catalog::OBJECT_STATE_DROPPING;
  if (catalog::is_visible(descriptor) || is_listed_drop) descriptors.Add(std::move(descriptor));
  return absl::OkStatus();
}

bool is_dropped_role(const catalog::RegisterRow& row) {
  if (!catalog::has_kind(row.key.name, DescriptorKind::kRole)) return false;
  const auto role = catalog::parse_descriptor<catalog::RoleDescriptor>(row.record);
  return role.ok() && !catalog::is_visible(*role) && role->role_id() != 0;
}

absl::StatusOr<catalog::RegisterPage> read_registers(const NodeHandles& node, const catalog::RegisterScan& scan,
                                                     uint64_t snapshot_id) {
  if (snapshot_id == 0) {
    const LoopHandles& handles = node.loops[get_loop_index(scan.shard_id, node.loops.size())];
    return wait_for_callback<absl::StatusOr<catalog::RegisterPage>>(handles.loop, [&](auto on_done) {
      catalog::RegisterClient(handles.loop, handles.router)
          .list_registers(scan, ReadLevel::kStrong, std::move(on_done));
    });
  }
  TIDEMARK_ASSIGN_OR_RETURN(const auto snapshot, node.backup_snapshots->renew_snapshot(snapshot_id));
  return snapshot->read_descriptors(scan);
}

absl::StatusOr<std::unique_ptr<backup::ShardCopier>> create_copier(const NodeHandles& node,
                                                                   const backup::FileRequest& request) {
  const uint32_t node_id = to_underlying(node.config.node_id);
  const auto selected_stores = backup::read_selected_stores(request.directory(), request.snapshot_id());
  if (!selected_stores.ok()) {
    return absl::FailedPreconditionError(
        fmt::format("node {} does not share the backup's directory with the command: {}", node_id,
                    std::string(selected_stores.status().message())));
  }
  backup::StoresRequest source;
  source.set_shard(request.shard());
  source.set_snapshot_id(request.snapshot_id());
  TIDEMARK_ASSIGN_OR_RETURN(const backup::StoresReply listing, list_shard_stores(node, source));
  const std::string directory = backup::get_staging_directory(request.directory(), node_id);
  TIDEMARK_RETURN_IF_ERROR(storage::get_posix_file_system().create_directory(directory));
  return std::make_unique<backup::ShardCopier>(directory, source, listing, *selected_stores);
}

}  // namespace

absl::StatusOr<ShardId> parse_shard_id(uint32_t shard) {
  if (shard < kShardCount) return static_cast<ShardId>(shard);
  return absl::InvalidArgumentError(fmt::format("shard={} is not below {}", shard, kShardCount));
}

absl::StatusOr<ClockMicros> read_cluster_time(const NodeHandles& node) {
  if (const std::optional<ClockMicros> now_micros = node.clock.read_clock()) return *now_micros;
  return absl::UnavailableError("the node's clock is not synchronized");
}

absl::StatusOr<backup::SchemaPage> read_schema_page(const NodeHandles& node, const backup::SchemaRequest& request) {
  catalog::RegisterScan scan{.cursor = request.cursor()};
  TIDEMARK_ASSIGN_OR_RETURN(scan.shard_id, parse_shard_id(request.shard()));
  if (!request.keyspace_name().empty()) scan.partition = request.keyspace_name();
  if (request.reads_only_roles()) scan.names = make_row_range(std::string(1, to_underlying(DescriptorKind::kRole)));
  const auto registers = read_registers(node, scan, request.snapshot_id());
  TIDEMARK_RETURN_IF_ERROR(registers.status());
  backup::SchemaPage page;
  backup::Schema& schema = *page.mutable_schema();
  const bool lists_drops = request.lists_unfinished_drops();
  for (const catalog::RegisterRow& row : registers->rows) {
    TIDEMARK_RETURN_IF_ERROR(
        append_descriptor(row, DescriptorKind::kKeyspace, lists_drops, *schema.mutable_keyspaces()));
    TIDEMARK_RETURN_IF_ERROR(append_descriptor(row, DescriptorKind::kTable, lists_drops, *schema.mutable_tables()));
    TIDEMARK_RETURN_IF_ERROR(append_descriptor(row, DescriptorKind::kRole, false, *schema.mutable_roles()));
    if (request.lists_dropped_roles() && is_dropped_role(row)) schema.add_dropped_role_names(row.key.partition);
    if (request.max_removal_micros() != 0 && backup::get_removal_micros(row) > request.max_removal_micros())
      page.set_removed_name(catalog::describe_key(row.key));
  }
  page.set_next_cursor(registers->next_cursor);
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  page.set_clock_micros(now_micros);
  return page;
}

absl::StatusOr<backup::SnapshotReply> handle_snapshot_request(const NodeHandles& node,
                                                              const backup::SnapshotRequest& request) {
  SnapshotLeases& leases = *node.backup_snapshots;
  const uint64_t snapshot_id = request.snapshot_id();
  if (request.step() == backup::SnapshotRequest::RECORD_INTENTS) {
    net::EventLoop& loop = node.loops.front().loop;
    loop.run_task_and_wait([&] {
      leases.add_snapshot(snapshot_id, std::make_shared<NodeSnapshot>(), loop, node.data_directory.get_log(0));
    });
  }
  TIDEMARK_ASSIGN_OR_RETURN(const auto snapshot, leases.renew_snapshot(snapshot_id));
  if (request.step() == backup::SnapshotRequest::RENEW) return backup::SnapshotReply();
  const bool is_release = request.step() == backup::SnapshotRequest::RELEASE;
  auto reply = is_release ? backup::SnapshotReply() : snapshot->run_step(node, request);
  if (is_release || !reply.ok()) leases.release_snapshot(snapshot_id);
  return reply;
}

absl::StatusOr<backup::StoresReply> list_shard_stores(const NodeHandles& node, const backup::StoresRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto view, find_view(node, request));
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<StoreName> store_names, view->list_stores());
  backup::StoresReply reply;
  for (const StoreName& store_name : store_names) *reply.add_stores() = backup::make_store(store_name);
  return reply;
}

absl::StatusOr<backup::RowsReply> read_row_block(const NodeHandles& node, const backup::RowsRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto view, find_view(node, request));
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));

  backup::ScanPosition start_position;
  start_position.set_first_token(get_first_token(static_cast<ShardId>(request.shard())));
  backup::ScanPosition position = request.has_position() ? request.position() : start_position;
  const size_t partition_page_bytes =
      std::min(backup::ShardView::kMaxPartitionPageBytes, node.config.memory_limit_bytes / kMemoryPerPageByte);
  backup::RowBlockWriter writer;
  const MonotonicTime end_time = std::chrono::steady_clock::now() + backup::kBlockDuration;
  backup::RowsReply reply;
  size_t preceding_bytes = 0;
  const auto finish_block = [&](backup::RowBlock& block) -> absl::Status {
    preceding_bytes += writer.get_size_bytes();
    TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros read_time_micros, read_cluster_time(node));
    TIDEMARK_ASSIGN_OR_RETURN(block, std::exchange(writer, {}).finish_block(read_time_micros));
    return absl::OkStatus();
  };
  int store_index = 0;
  while (store_index < request.stores_size() &&
         preceding_bytes + writer.get_size_bytes() < std::min(kBlockBytes, partition_page_bytes) &&
         std::chrono::steady_clock::now() < end_time) {
    TIDEMARK_ASSIGN_OR_RETURN(const bool is_exhausted, view->copy_page(request.stores(store_index), now_micros,
                                                                       position, writer, partition_page_bytes));
    if (!is_exhausted) continue;
    ++store_index;
    position = start_position;
    TIDEMARK_RETURN_IF_ERROR(finish_block(*reply.add_preceding_blocks()));
  }

  TIDEMARK_RETURN_IF_ERROR(finish_block(*reply.mutable_block()));
  reply.set_finished_store_count(store_index);
  reply.set_node_id(to_underlying(node.config.node_id));
  *reply.mutable_position() = std::move(position);
  return reply;
}

absl::StatusOr<backup::FileReply> write_shard_files(const NodeHandles& node, const backup::FileRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(request.shard()));
  TIDEMARK_ASSIGN_OR_RETURN(const auto snapshot, node.backup_snapshots->renew_snapshot(request.snapshot_id()));
  NodeSnapshot::FileJob& job = snapshot->get_file_job(shard_id);
  const MutexLock lock(job.mutex);
  // An error discards the copier, because its file may have lost unsynced blocks.
  std::unique_ptr<backup::ShardCopier> copier = std::move(job.copier);
  if (std::exchange(job.directory, request.directory()) != request.directory()) {
    copier = nullptr;
    job.file.reset();
  }
  backup::FileReply reply;
  reply.set_node_id(to_underlying(node.config.node_id));
  if (!job.file) {
    if (copier == nullptr) {
      TIDEMARK_ASSIGN_OR_RETURN(copier, create_copier(node, request));
    }
    const MonotonicTime end_time = std::chrono::steady_clock::now() + backup::kFileRequestDuration;
    while (!copier->is_exhausted() && std::chrono::steady_clock::now() < end_time) {
      TIDEMARK_ASSIGN_OR_RETURN(const backup::RowsReply rows, read_row_block(node, copier->make_request()));
      TIDEMARK_RETURN_IF_ERROR(copier->append_reply(rows));
    }
    if (!copier->is_exhausted()) {
      // One sync of the whole file could outlast the command's timeout.
      TIDEMARK_RETURN_IF_ERROR(copier->get_writer().sync_blocks());
      reply.set_row_count(copier->get_writer().get_position().row_count);
      job.copier = std::move(copier);
      return reply;
    }
    TIDEMARK_ASSIGN_OR_RETURN(job.file, copier->get_writer().finish_files());
  }
  reply.set_row_count(job.file->row_count());
  *reply.mutable_file() = *job.file;
  return reply;
}

}  // namespace tidemark::server
