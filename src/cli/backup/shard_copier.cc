#include "cli/backup/shard_copier.h"

#include "backup/backup_files.h"
#include "backup/shard_view.h"
#include "backup/store.h"
#include "base/status_macros.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"

namespace tidemark::cli {
namespace {

constexpr int kMaxStoresPerRequest = 2000;

// Copies the rows of one shard to its file.
class ShardCopier {
 public:
  ShardCopier(ClusterClient& client, const ClusterSnapshot* snapshot, const std::string& directory, uint32_t shard,
              std::atomic<uint64_t>& total_row_count)
      : client_(client),
        snapshot_id_(snapshot == nullptr ? 0 : snapshot->get_id()),
        target_{shard, snapshot == nullptr ? nullptr : &snapshot->get_holders(shard)},
        writer_(directory, shard),
        total_row_count_(total_row_count) {}

  absl::StatusOr<backup::ShardFile> copy_shard(const StoreTables& selected_stores) {
    TIDEMARK_ASSIGN_OR_RETURN(listing_, client_.call_replica<backup::StoresReply>(
                                            target_, "/v1/backup/stores", make_request<backup::StoresRequest>()));
    keep_elements(*listing_.mutable_stores(),
                  [&](const backup::Store& store) { return selected_stores.contains(get_store_name(store)); });
    while (progress_.store_index < listing_.stores_size()) TIDEMARK_RETURN_IF_ERROR(copy_block());
    return writer_.finish_file();
  }

 private:
  struct Progress {
    int store_index = 0;
    std::optional<backup::ScanPosition> position;  // Absent: the start of the store.
    uint64_t row_count = 0;
    uint32_t node_id = 0;  // Of the last reply.

    [[nodiscard]] bool is_inside_partition() const { return position && backup::is_inside_partition(*position); }
  };

  template <typename Request>
  [[nodiscard]] Request make_request() const {
    Request request;
    request.set_shard(target_.shard);
    request.set_snapshot_id(snapshot_id_);
    return request;
  }

  absl::Status copy_block() {
    if (!progress_.is_inside_partition()) {
      checkpoint_ = progress_;
      writer_.set_checkpoint();
    }
    auto request = make_request<backup::RowsRequest>();
    const auto& stores = listing_.stores();
    request.mutable_stores()->Assign(
        stores.begin() + progress_.store_index,
        stores.begin() + std::min(stores.size(), progress_.store_index + kMaxStoresPerRequest));
    if (progress_.position) *request.mutable_position() = *progress_.position;
    TIDEMARK_ASSIGN_OR_RETURN(const auto reply,
                              client_.call_replica<backup::RowsReply>(target_, "/v1/backup/rows", request));
    // The replicas were pinned at different instants, so a partition must come from one of them.
    if (progress_.is_inside_partition() && reply.node_id() != progress_.node_id) {
      total_row_count_ -= progress_.row_count - checkpoint_.row_count;
      progress_ = checkpoint_;
      return writer_.restore_checkpoint();
    }
    total_row_count_ += reply.block().row_count();
    progress_ = {progress_.store_index + static_cast<int>(reply.finished_store_count()), reply.position(),
                 progress_.row_count + reply.block().row_count(), reply.node_id()};
    return reply.block().table_ids().empty() ? absl::OkStatus() : writer_.append_block(reply.block());
  }

  ClusterClient& client_;
  uint64_t snapshot_id_;
  RequestTarget target_;
  backup::ShardFileWriter writer_;
  std::atomic<uint64_t>& total_row_count_;
  backup::StoresReply listing_;
  Progress progress_;
  Progress checkpoint_;  // The last one between two partitions.
};

}  // namespace

absl::Status copy_shards(ClusterClient& client, const TransferOptions& options, const ClusterSnapshot* snapshot,
                         const StoreTables& stores, backup::Manifest& manifest) {
  std::vector<backup::ShardFile> files(kShardCount);
  std::atomic<uint64_t> row_count = 0;
  const auto copy_step = [&](size_t shard) -> absl::Status {
    ShardCopier copier(client, snapshot, options.directory, shard, row_count);
    TIDEMARK_ASSIGN_OR_RETURN(files[shard], copier.copy_shard(stores));
    return absl::OkStatus();
  };
  TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Copying", kShardCount, options.concurrency, copy_step, &row_count));
  for (backup::ShardFile& file : files) {
    if (file.size_bytes() > 0) *manifest.add_files() = std::move(file);
  }
  manifest.set_row_count(row_count);
  return absl::OkStatus();
}

}  // namespace tidemark::cli
