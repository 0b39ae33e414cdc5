#pragma once

#include <absl/status/statusor.h>

#include <span>

#include "catalog/descriptors.pb.h"
#include "server/admin/node_handles.h"
#include "server/usage/usage.pb.h"

// The functions block, and must not be called on an event loop.
namespace tidemark::server {

struct KeyspaceSize {
  std::string name;
  uint64_t keyspace_id = 0;
  std::optional<uint64_t> max_stored_bytes;
  bool is_over_quota = false;
  uint64_t stored_bytes = 0;  // Set by measure_keyspaces.
};

// Returns all keyspaces in name order.
absl::StatusOr<std::vector<KeyspaceSize>> list_keyspaces(const NodeHandles& node, replication::ReadLevel level);

// Measures one voting replica of each shard, and returns the CPU time that this took on the busiest node. Returns
// Unavailable if a shard has no replica that answers.
absl::StatusOr<Duration> measure_keyspaces(const NodeHandles& node, replication::ReadLevel level,
                                           std::span<KeyspaceSize> keyspaces);

// This node's part of measure_keyspaces.
absl::StatusOr<SizeReply> measure_local_stores(const NodeHandles& node, const SizeRequest& request);

absl::StatusOr<UsageReport> collect_usage(const NodeHandles& node);

}  // namespace tidemark::server
