#include "backup/shard_copier.h"

#include "backup/shard_view.h"
#include "backup/store.h"
#include "base/status_macros.h"

namespace tidemark::backup {
namespace {

constexpr size_t kMaxStoresPerRequest = 2000;

}  // namespace

ShardCopier::ShardCopier(const std::string& directory, const StoresRequest& source, const StoresReply& listing,
                         const StoreSelection& selected_stores)
    : source_(source), writer_(directory, source.shard()) {
  for (const Store& store : listing.stores()) {
    const auto selected = selected_stores.find(get_store_name(store));
    if (selected != selected_stores.end()) stores_.push_back(selected->second);
  }
}

RowsRequest ShardCopier::make_request() const {
  RowsRequest request;
  request.set_shard(source_.shard());
  request.set_snapshot_id(source_.snapshot_id());
  request.set_separates_tables(true);
  const size_t end_index = std::min(stores_.size(), progress_.store_index + kMaxStoresPerRequest);
  for (size_t index = progress_.store_index; index < end_index; ++index) *request.add_stores() = stores_[index];
  if (progress_.position) *request.mutable_position() = *progress_.position;
  return request;
}

absl::Status ShardCopier::append_reply(const RowsReply& reply) {
  // The replicas were pinned at different instants, so a partition must come from one of them.
  if (is_inside_partition() && reply.node_id() != progress_.node_id) {
    progress_ = checkpoint_;
    return writer_.truncate_file(progress_.file_position);
  }
  for (const RowBlock& block : reply.preceding_blocks()) TIDEMARK_RETURN_IF_ERROR(writer_.append_block(block));
  TIDEMARK_RETURN_IF_ERROR(writer_.append_block(reply.block()));
  progress_ = {progress_.store_index + reply.finished_store_count(), reply.position(), reply.node_id(),
               writer_.get_position()};
  if (!is_inside_partition()) checkpoint_ = progress_;
  return absl::OkStatus();
}

bool ShardCopier::is_inside_partition() const {
  return progress_.position && backup::is_inside_partition(*progress_.position);
}

}  // namespace tidemark::backup
