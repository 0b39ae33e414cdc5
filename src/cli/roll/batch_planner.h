#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "server/admin/admin.pb.h"

namespace tidemark::cli {

bool is_older_release(const std::string& left, const std::string& right);

// The nodes that run another release than `release`, and the active members that are down, whose release is unknown.
std::vector<server::NodeStatus> list_pending_nodes(const server::ClusterStatus& status, const std::string& release);

struct BatchLimits {
  size_t max_node_count = SIZE_MAX;
  // Of a region's nodes, whose clients move to the others, and of its time servers. One node is always allowed.
  uint32_t max_region_percent = 0;
  // The release that is rolled back may be the cause of failed requests, and of isolated nodes.
  bool is_rollback = false;
  bool is_by_rack = false;  // A batch lies in one rack, and a rack that has begun is finished first.
};

// Returns pending nodes that may restart together: those that are down, hold no vote while unready or are isolated in a
// rollback, or else nodes of one region without which every shard keeps two replicas and the time servers their
// majority. Returns an empty batch if no node is pending, and Unavailable, with the reason, if none may restart now.
absl::StatusOr<std::vector<server::NodeStatus>> plan_batch(const server::ClusterStatus& status,
                                                           const std::string& release, const BatchLimits& limits);

}  // namespace tidemark::cli
