#pragma once

#include <absl/status/status.h>

#include <optional>
#include <string>

#include "base/concurrent_steps.h"
#include "serial/serial.pb.h"
#include "serial/serial_client.h"

namespace tidemark::serial {

// The cells of one partition that a plain write reads or changes.
struct PartitionCells {
  ShardId shard_id{};
  StoreName store_name;
  std::string partition_key;
  Footprint footprint;
  std::optional<Footprint> read_footprint;  // The part that it reads before it writes.
  ClockMicros barrier_micros = 0;           // A ballot whose barrier has refused the write.
  ElementHashes removed_element_hashes;
};

struct DecisionSearch {
  PartitionCells cells;
  ClockMicros promised_micros = 0;  // The ballots up to this one are settled first.
  // The ballots that are searched: [first_micros, end_micros).
  ClockMicros first_micros = 0;
  ClockMicros end_micros = UINT64_MAX;
  ClockMicros now_micros = 0;  // An upper bound on the cluster time at the call.
};

// Waits until this node's reads see every decision up to promised_micros that will ever be committed. Yields Aborted if
// one of the searched ballots has changed `cells`, and Unavailable if the search fails. It misses the decisions of
// release 0.5, which record no footprint.
void search_decisions(const SerialClient& client, DecisionSearch search, StatusCallback on_done);

}  // namespace tidemark::serial
