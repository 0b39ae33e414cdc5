#pragma once

#include "backup/shard_file.h"
#include "backup/store.h"

namespace tidemark::backup {

// Copies one shard of a snapshot to its file. Until is_exhausted, the owner has any replica answer make_request, and
// passes the answer to append_reply. Then it finishes the writer's files.
class ShardCopier {
 public:
  // Copies those stores of `listing`, the reply to `source`, that are in `selected_stores`.
  ShardCopier(const std::string& directory, const StoresRequest& source, const StoresReply& listing,
              const StoreSelection& selected_stores);

  [[nodiscard]] bool is_exhausted() const { return progress_.store_index >= stores_.size(); }
  [[nodiscard]] RowsRequest make_request() const;
  // Blocks. The copier must not be used after an error.
  absl::Status append_reply(const RowsReply& reply);

  ShardFileWriter& get_writer() { return writer_; }

 private:
  struct Progress {
    size_t store_index = 0;
    std::optional<ScanPosition> position;  // Absent: the start of the store.
    uint32_t node_id = 0;                  // Of the last reply.
    FilePosition file_position;
  };

  [[nodiscard]] bool is_inside_partition() const;

  StoresRequest source_;
  std::vector<Store> stores_;
  ShardFileWriter writer_;
  Progress progress_;
  Progress checkpoint_;  // The last one between two partitions.
};

}  // namespace tidemark::backup
