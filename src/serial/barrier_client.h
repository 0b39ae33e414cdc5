// The reader's side of a write barrier (docs/conditional-writes.md).
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <vector>

#include "replication/partition_hash.h"
#include "serial/acceptor_quorum.h"

namespace tidemark::serial {

struct RaisedBarrier {
  std::vector<AcceptorReply> replies;  // Empty after a failure. The other members are set unless one is not GRANTED.
  replication::Vector positions{};
  ClockMicros start_micros = UINT64_MAX;   // A lower bound on the cluster time at which each position was taken.
  ClockMicros closed_micros = UINT64_MAX;  // The lowest closed timestamp of the replies.
};

// Sends `request`, which has a barrier, to the three replicas until each stream has a position in one epoch, or two
// replicas have answered and one has not granted the reservation. `observe_call` may be null.
void raise_barrier(const SerialClient& client, ShardId shard_id, Request request, CallObserver observe_call,
                   Callback<RaisedBarrier> on_done);

using CellsByPartition = std::map<replication::PartitionHash, Footprint>;

// Raises this node's read floor above every write below `barrier` that changes its cells and will ever take effect,
// except for unfinished logged batches. Yields the cells that those change in its partitions. May be repeated.
void pass_barrier(const SerialClient& client, ShardId shard_id, const Barrier& barrier, const RaisedBarrier& raised,
                  Callback<absl::StatusOr<CellsByPartition>> on_done);

}  // namespace tidemark::serial
