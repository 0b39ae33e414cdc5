#pragma once

#include <map>
#include <string>

#include "backup/backup.pb.h"
#include "cli/backup/cluster_snapshot.h"
#include "model/store_name.h"

namespace tidemark::cli {

// The "keyspace.table" of each store.
using StoreTables = std::map<StoreName, std::string>;

// Copies the rows of `stores` into the backup's directory, and adds the files and the row count to `manifest`. If
// `snapshot` is null, each block is read at its own time.
absl::Status copy_shards(ClusterClient& client, const TransferOptions& options, const ClusterSnapshot* snapshot,
                         const StoreTables& stores, backup::Manifest& manifest);

}  // namespace tidemark::cli
