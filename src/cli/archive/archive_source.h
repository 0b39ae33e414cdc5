// What `tidemark archive` needs of a cluster. All methods block and are thread-safe.
#pragma once

#include <memory>

#include "backup/archive.pb.h"
#include "backup/backup.pb.h"
#include "cli/backup/cluster_client.h"

namespace tidemark::cli {

class ArchiveSource {
 public:
  virtual ~ArchiveSource() = default;

  // Asks a node for the cluster time.
  virtual absl::StatusOr<ClockMicros> read_clock() = 0;
  virtual void wait_until(ClockMicros time_micros) = 0;

  virtual absl::StatusOr<cluster::ClusterRecord> fetch_record() = 0;

  // A strong read, which includes unfinished drops.
  virtual absl::StatusOr<backup::Schema> read_schema() = 0;

  // Returns a time after which no write that was planned with an earlier revision of `keyspace` is accepted.
  virtual absl::StatusOr<ClockMicros> enforce_history(const catalog::KeyspaceDescriptor& keyspace) = 0;

  virtual absl::StatusOr<backup::ArchiveReadReply> read_records(const backup::ArchiveReadRequest& request) = 0;
};

// `client` must outlive the result. An empty `keyspace_name` selects all.
std::unique_ptr<ArchiveSource> create_archive_source(ClusterClient& client, std::string keyspace_name);

}  // namespace tidemark::cli
