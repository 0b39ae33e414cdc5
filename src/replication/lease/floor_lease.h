// An origin logs a write with revision guards only if its loop recently held every revision floor. A schema statement
// that cannot deliver its floor to all replicas waits for that lease to end (docs/catalog.md).
// This lease is unrelated to read leases and to the read floor.
#pragma once

#include "model/mutation_extensions.h"
#include "replication/environment.h"
#include "replication/messages.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {

// Part of the protocol.
inline constexpr Duration kFloorLeaseDuration = std::chrono::milliseconds(1250);
static_assert(2 * Options{}.status_interval < kFloorLeaseDuration, "the lease must outlast one lost status");

// Whether a guard of `write` may be below a floor that the loop lacks. See HostContext for `floor_sync_micros`.
inline bool exceeds_floor_lease(const WriteRequestMessage& write, ClockMicros floor_sync_micros) {
  if (write.version_micros <= floor_sync_micros + to_micros(kFloorLeaseDuration)) return false;
  return !write.revision_guards.value_or("").empty() ||
         (is_well_formed_mutation(write.mutation) && !read_mutation_extensions(write.mutation).revision_guards.empty());
}

// Whether the store of `write` has a drop fence, or one of its guards is below a floor.
inline bool is_write_fenced(const WriteRequestMessage& write, ShardId shard_id, ReplicaStore& store) {
  if (write.revision_guards.value_or("").empty()) return store.is_fenced(shard_id, write.mutation);
  return store.is_fenced(shard_id, make_guarded_header(write.mutation, *write.revision_guards));
}

}  // namespace tidemark::replication
