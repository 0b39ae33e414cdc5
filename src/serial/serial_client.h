// The coordinator's side of conditional writes and SERIAL reads (docs/conditional-writes.md).
#pragma once

#include <map>
#include <string>
#include <utility>

#include "model/read_request.h"
#include "model/version.h"
#include "replication/shard_client.h"
#include "serial/element_hashes.h"

namespace tidemark::serial {

struct SerialRequest {
  // Of one partition. With a mutation, it keeps row markers and either has a row_limit or must fit into one page.
  ReadRequest read_request;
  std::string condition;  // For the ConditionEvaluator.
  // Of the same partition. Its only extension may be one append_later_mutation. Empty for a read.
  std::string mutation;
  // Of a write: the version of its request. Zero stands for RequestTimes::start_micros.
  Version start_version;
  // Of a read: each write that started before this time is applied before the read, or never.
  ClockMicros fence_micros = 0;
  // Of a read: it has not waited for kSettlementDelay, and fails with is_busy if it has to.
  bool needs_idle_partition = false;
  ElementHashes stored_element_hashes;  // These two are of a write.
  ElementHashes removed_element_hashes;
  ClockMicros min_start_micros = 0;  // For these two, see Operation.
  bool is_overtaken = false;
};

struct SerialResult {
  // After kTimeout the mutation may still take effect. After the other failures it never does.
  replication::Outcome outcome = replication::Outcome::kTimeout;
  bool is_busy = false;  // With kOverloaded.

  // The other members are set on success.
  bool is_applied = false;
  bool is_too_large = false;  // The condition was not evaluated, because its rows exceed one page.
  std::string rows;           // Unless is_applied: the result of the read request.
  Version version;            // The caller answers only once the cluster time has passed it (P6).
};

// Whether `rows`, a result of `request`, holds all that the request selects.
bool is_complete_result(const ReadRequest& request, std::string_view rows);

// Upper bounds on the cluster time at two events of the client's request.
struct RequestTimes {
  ClockMicros start_micros = 0;
  ClockMicros arrival_micros = 0;
  // See clock::AssignedVersion. A ballot above it can still precede the next plain write of the connection.
  ClockMicros max_visible_micros = arrival_micros;
  bool is_in_ramp = false;  // See Operation.
};

struct PendingWrite {
  uint64_t operation_id = 0;
  bool has_successor = false;  // A later write has listed it as a predecessor.
  // An earlier write has been returned to its caller, which may repeat it. This one must not be decided first.
  bool follows_returned_write = false;
};
// An event loop's undecided writes, by instance key and start version.
using PendingWrites = std::multimap<std::pair<std::string, Version>, PendingWrite>;

// A cheap value, bound to one event loop.
struct SerialClient {
  RegionIndex region = 0;
  Scheduler& scheduler;
  replication::ShardClient& shard_client;  // For all shards.
  // If set, a partition's writes are decided in the order of their starts. After one has got kFenced or is_too_large,
  // the undecided later ones get kFenced, so that the caller can repeat all in order.
  PendingWrites* pending_writes = nullptr;

  // Atomically reads, and applies the mutation if the condition holds. Linearizable with all such requests, and with
  // the plain writes that do not overlap it. Later reads see an applied mutation as they see an acknowledged write,
  // and those of this node see all that the request has read.
  void run_request(ShardId shard_id, SerialRequest request, const RequestTimes& times,
                   Callback<SerialResult> on_done) const;
};

}  // namespace tidemark::serial
