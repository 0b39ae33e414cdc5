#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/scheduler.h"
#include "base/transport.h"
#include "catalog/descriptors.pb.h"
#include "format/format_gate.h"
#include "lifecycle/store_observer.h"
#include "replication/shard_client.h"

namespace tidemark::catalog {

struct Options {
  uint32_t default_max_table_count = 10'000;   // Per keyspace.
  size_t max_cache_bytes = size_t{256} << 20;  // Per node, by an estimate of each descriptor's size.
  // A cached descriptor that is in use is read again after this interval, in case a notification was lost.
  Duration revalidation_interval = std::chrono::seconds(20);
  // A descriptor that no read has confirmed for this long is not served. Only a strong read confirms a role.
  Duration max_staleness = std::chrono::seconds(60);
  // A replica resumes a drop or a truncation that it has seen unfinished for this long.
  Duration resume_delay = std::chrono::seconds(3);
  uint32_t scan_row_limit = 1000;  // Of one read of RegisterScanner. The simulation lowers it.
};

// Converts a table into the form that requests use, once per node and revision. Called on any loop.
using TableCompiler =
    std::function<absl::StatusOr<std::shared_ptr<const void>>(const KeyspaceDescriptor&, const TableDescriptor&)>;

// Types and attributes whose validity a change may affect.
struct TypeUses {
  std::set<std::string> type_names;
  std::vector<std::pair<const TableDescriptor*, const Attribute*>> attributes;
};

// Returns InvalidArgument if a statement that defines one of the uses would be refused in the keyspace.
using TypeValidator = std::function<absl::Status(const KeyspaceDescriptor&, const TypeUses&)>;

// Everything that the catalog on one event loop uses. The references must outlive the CatalogHost.
struct Environment {
  NodeId node_id{};
  RegionIndex region = 0;
  // Any shard that this loop owns; notifications for this loop are routed by it.
  ShardId loop_shard_id{};
  Scheduler& scheduler;
  Transport& transport;
  replication::ShardClient& shard_client;  // For all shards.
  const format::FormatGate& format_gate;
  TableCompiler compile_table;
  TypeValidator validate_types;
  Options options;
  // Reads the version clock; returns nullopt while it is not synchronized.
  std::function<std::optional<ClockMicros>()> read_clock = [] { return std::nullopt; };
  // As serial::Proposer::list_pending_tables. May be null.
  std::function<std::vector<uint64_t>()> list_pending_tables;
  // As JournaledStore::add_observer. If null, listings read the dropped names every time.
  std::function<void(std::weak_ptr<lifecycle::StoreObserver>)> observe_store;
};

}  // namespace tidemark::catalog
