#include "cli/backup/snapshot_copier.h"

#include <filesystem>

#include "backup/backup_files.h"
#include "backup/shard_copier.h"
#include "base/status_macros.h"
#include "cli/backup/parallel_steps.h"

namespace tidemark::cli {
namespace {

struct ShardTask {
  ClusterClient& client;
  RequestTarget target;
  uint64_t snapshot_id;
  const std::string& directory;
  absl::FunctionRef<void(uint64_t)> report_row_count;
};

absl::StatusOr<backup::ShardFile> download_shard(const ShardTask& task, const backup::StoreSelection& stores) {
  backup::StoresRequest source;
  source.set_shard(task.target.shard);
  source.set_snapshot_id(task.snapshot_id);
  TIDEMARK_ASSIGN_OR_RETURN(const auto listing,
                            task.client.call_replica<backup::StoresReply>(task.target, "/v1/backup/stores", source));
  backup::ShardCopier copier(task.directory, source, listing, stores);
  while (!copier.is_exhausted()) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto reply, task.client.call_replica<backup::RowsReply>(
                                                    task.target, "/v1/backup/rows", copier.make_request()));
    TIDEMARK_RETURN_IF_ERROR(copier.append_reply(reply));
    task.report_row_count(copier.get_writer().get_position().row_count);
  }
  return copier.get_writer().finish_files();
}

absl::StatusOr<backup::ShardFile> write_shard_on_node(const ShardTask& task, const backup::StoreSelection& stores) {
  backup::FileRequest request;
  request.set_shard(task.target.shard);
  request.set_snapshot_id(task.snapshot_id);
  request.set_directory(std::filesystem::absolute(task.directory).string());
  backup::FileReply reply;
  while (!reply.has_file()) {
    TIDEMARK_ASSIGN_OR_RETURN(reply,
                              task.client.call_replica<backup::FileReply>(task.target, "/v1/backup/write", request));
    task.report_row_count(reply.row_count());
  }
  if (reply.file().size_bytes() > 0) {
    const std::string staging_directory = backup::get_staging_directory(task.directory, reply.node_id());
    const absl::Status status = backup::move_shard_files(staging_directory, task.directory, reply.file());
    // A node writes its file once. An interrupted run without --on-nodes may have replaced it after it was moved.
    if (absl::IsDataLoss(status)) return download_shard(task, stores);
    TIDEMARK_RETURN_IF_ERROR(status);
  }
  return reply.file();
}

}  // namespace

absl::Status copy_shards(ClusterClient& client, const TransferOptions& options, const ClusterSnapshot& snapshot,
                         FileWriter file_writer, backup::Manifest& manifest) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto stores, backup::read_selected_stores(options.directory, snapshot.get_id()));
  std::vector<backup::ShardFile> files(kShardCount);
  std::atomic<uint64_t> total_row_count = 0;
  const auto copy_shard = [&](uint32_t shard) -> absl::Status {
    uint64_t reported_count = 0;
    // A count decreases when another replica takes over, and the difference then wraps around.
    const auto report_row_count = [&](uint64_t row_count) {
      total_row_count += row_count - std::exchange(reported_count, row_count);
    };
    const ShardTask task{
        client, {shard, &snapshot.get_holders(shard)}, snapshot.get_id(), options.directory, report_row_count};
    if (const std::optional<backup::ShardFile> file = backup::find_finished_file(options.directory, shard)) {
      files[shard] = *file;
    } else {
      TIDEMARK_ASSIGN_OR_RETURN(files[shard], file_writer == FileWriter::kNodes ? write_shard_on_node(task, stores)
                                                                                : download_shard(task, stores));
    }
    report_row_count(files[shard].row_count());
    return absl::OkStatus();
  };
  TIDEMARK_RETURN_IF_ERROR(
      run_parallel_steps("Copying", kShardCount, options.concurrency, copy_shard, &total_row_count));
  for (backup::ShardFile& file : files) {
    if (file.size_bytes() > 0) *manifest.add_files() = std::move(file);
  }
  manifest.set_row_count(total_row_count);
  return absl::OkStatus();
}

}  // namespace tidemark::cli
