#pragma once

#include <map>
#include <optional>

#include "cli/backup/cluster_client.h"
#include "cli/import/source_table.h"
#include "model/read_request.h"

namespace tidemark::cli {

// The stores that are being imported, each with the token from which its copy continues. Absent: it is complete.
using ImportProgress = std::map<StoreName, std::optional<Token>>;

// One shard of the cluster into which a keyspace is imported. The methods block.
class ImportTarget {
 public:
  // `client` must outlive the object.
  ImportTarget(ClusterClient& client, uint64_t keyspace_id, ShardId shard_id)
      : client_(client), keyspace_id_(keyspace_id), shard_id_(shard_id) {}

  [[nodiscard]] ShardId get_shard_id() const { return shard_id_; }
  [[nodiscard]] ClockMicros get_cluster_time() const { return client_.estimate_cluster_time(); }

  // Suspends the purging of the stores. Keeps the progress of those that are being imported already.
  [[nodiscard]] absl::Status begin_import(const std::vector<StoreName>& store_names) const;
  [[nodiscard]] absl::Status end_import() const;

  [[nodiscard]] absl::StatusOr<ImportProgress> read_progress() const;
  [[nodiscard]] absl::Status save_progress(const StoreName& store_name, std::optional<Token> next_token) const;

  // `mutations` are of one store.
  [[nodiscard]] absl::Status write_mutations(std::vector<std::string> mutations) const;

  // As SourceTable::read_page.
  absl::StatusOr<std::vector<ImportRow>> read_page(const StoreName& store_name, RangeCursor& cursor) const;

  // Returns the version of the row's own tombstone on one replica, or the zero version.
  [[nodiscard]] absl::StatusOr<Version> read_delete_version(const StoreName& store_name, const ImportRowKey& key) const;

 private:
  struct Page {
    std::vector<ImportRow> rows;
    std::string resume_position;
  };

  // Returns OutOfRange if the selected cells of a row are too large for one result.
  [[nodiscard]] absl::StatusOr<Page> read_rows(const ReadRequest& read) const;
  // Reads the next row of `request` and its static row, in as many cell ranges as they need.
  [[nodiscard]] absl::StatusOr<Page> read_large_row(ReadRequest request) const;

  ClusterClient& client_;
  uint64_t keyspace_id_;
  ShardId shard_id_;
};

}  // namespace tidemark::cli
