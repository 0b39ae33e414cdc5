#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <functional>
#include <memory>

#include "base/scheduler.h"
#include "base/transport.h"
#include "catalog/descriptors.pb.h"
#include "replication/shard_client.h"

namespace tidemark::catalog {

struct Options {
  uint32_t default_max_table_count = 10'000;  // Per keyspace.
  // Per node and kind of descriptor.
  size_t max_cached_descriptor_count = 200'000;
  // A cached descriptor that is in use is read again after this interval, in case a notification was lost.
  Duration revalidation_interval = std::chrono::seconds(10);
  // A role that no strong read has confirmed for this long is not served from the cache.
  Duration max_role_staleness = std::chrono::seconds(60);
  // A replica resumes a drop or a truncation that it has seen unfinished for this long.
  Duration resume_delay = std::chrono::seconds(3);
};

// Converts a table into the form that requests use, once per node and revision. Called on any loop.
using TableCompiler =
    std::function<absl::StatusOr<std::shared_ptr<const void>>(const KeyspaceDescriptor&, const TableDescriptor&)>;

// Everything that the catalog on one event loop uses. The references must outlive the CatalogHost.
struct Environment {
  NodeId node_id{};
  RegionIndex region = 0;
  // Any shard that this loop owns; notifications for this loop are routed by it.
  ShardId loop_shard_id{};
  Scheduler& scheduler;
  Transport& transport;
  replication::ShardClient& shard_client;  // For all shards.
  // Returns the store format of new tables under the cluster's active format.
  std::function<uint32_t()> get_store_format;
  TableCompiler compile_table;
  Options options;
};

}  // namespace tidemark::catalog
