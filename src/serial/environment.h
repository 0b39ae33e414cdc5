#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "base/replica_store.h"
#include "base/scheduler.h"
#include "format/format_gate.h"
#include "model/read_request.h"
#include "model/write_conflict.h"
#include "replication/shard_client.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// Returns whether Operation.condition holds for `rows`, the result of the operation's read request.
using ConditionEvaluator = std::function<bool(std::string_view condition, std::string_view rows)>;

// Returns the cells on which the result of Operation.condition depends.
using TestedCellFinder = std::function<Footprint(std::string_view condition)>;

// Searches at least the writes below this node's read floor for the LaterWrites of the stamped `mutation`.
using LaterWriteFinder =
    std::function<void(ShardId shard_id, std::string mutation, Callback<absl::StatusOr<LaterWrites>> on_done)>;

// What a condition has read, and the ballot at which it must hold.
struct TestedCells {
  ReadRequest read_request;
  Footprint footprint;
  ClockMicros ballot_micros = 0;
  bool includes_unread_cells = false;  // A row's existence may be due to any of them, or to its marker.
};

// As LaterWriteFinder. Yields the highest clock reading above ballot_micros of those cells and their tombstones, or
// zero.
using LaterVersionFinder =
    std::function<void(ShardId shard_id, TestedCells cells, Callback<absl::StatusOr<ClockMicros>> on_done)>;

// Everything that the replica's side of conditional writes uses on one event loop. The references must outlive the
// SerialService.
struct Environment {
  RegionIndex region = 0;
  NodeId node_id{};
  Scheduler& scheduler;
  replication::ShardClient& shard_client;
  ReplicaStore& store;
  // Reads the version clock; returns nullopt while it is not synchronized.
  std::function<std::optional<ClockMicros>()> read_clock;
  ConditionEvaluator evaluate_condition;
  TestedCellFinder find_tested_cells;
  LaterWriteFinder find_later_writes;
  LaterVersionFinder find_later_version;
  const format::FormatGate& format_gate;
  // The limit of queued operations, and that of the rows that they have read. Both exist in several copies.
  size_t budget_bytes = size_t{1} << 20;
};

}  // namespace tidemark::serial
