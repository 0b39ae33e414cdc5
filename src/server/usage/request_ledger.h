#pragma once

#include <absl/status/statusor.h>

#include "base/mutex.h"
#include "cql/session/statistics.h"
#include "server/admin/node_handles.h"
#include "server/usage/usage.pb.h"

namespace tidemark::server {

// Counts the requests that this node has coordinated, by keyspace id, across restarts. A state file holds the counts,
// and a replicated register a copy that outlasts the node and its disk. Thread-safe. The methods block.
class RequestLedger {
 public:
  // Continues the ledger of the state file, or starts a new one if that is missing or damaged.
  explicit RequestLedger(lifecycle::DataDirectory& data_directory);

  // Adds the loops' counts, and writes the state file if that lacks any.
  absl::Status save_counts(const NodeHandles& node);

  // Updates the register if it lacks any saved counts. Does nothing before format 5.
  absl::Status publish_counts(const NodeHandles& node);

  [[nodiscard]] UsageLedger copy_ledger() const;

 private:
  // Adds what the register has beyond the state file of the start, which may be that of a restored disk.
  absl::Status recover_published_counts(const NodeHandles& node, const std::string& register_name)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(register_mutex_);

  Mutex register_mutex_;
  std::optional<cql::KeyspaceCounts> initial_counts_ ABSL_GUARDED_BY(register_mutex_);  // Until they are recovered.
  Mutex file_mutex_;  // Orders the writes of the state file.
  mutable Mutex mutex_;
  uint64_t ledger_id_ ABSL_GUARDED_BY(mutex_) = 0;
  cql::KeyspaceCounts counts_ ABSL_GUARDED_BY(mutex_);
  uint64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;  // Counts the changes of counts_.
  uint64_t saved_revision_ ABSL_GUARDED_BY(file_mutex_) = 0;
  uint64_t published_revision_ ABSL_GUARDED_BY(register_mutex_) = 0;
};

// Returns the sums over the ledgers of all nodes that the cluster has ever had, and appends the members that did not
// answer to `silent_node_ids`. Each other member saves and publishes its ledger first.
absl::StatusOr<cql::KeyspaceCounts> collect_request_counts(const NodeHandles& node,
                                                           std::vector<uint32_t>& silent_node_ids);

}  // namespace tidemark::server
