// `tidemark repair --accept-loss` can remove entries from a shard's history. It first writes one row, which an archiver
// reads after all entries, and whose version tells it that its series has a gap (docs/formats/archive.md). A recovery
// that may lose writes dates itself with such a row in the recovered shard.
#pragma once

#include <array>

#include "model/history.h"
#include "model/mutation.h"

namespace tidemark {

inline constexpr std::string_view kHistoryLossPartitionKey = "loss";
// The row is in any of these, because the damaged shard may refuse writes.
inline constexpr std::array kHistoryLossShards{ShardId{0}, ShardId{85}, ShardId{170}};

inline constexpr std::string_view kHistoryRecoveryPartitionKey = "recovery";

// Returns a stamped mutation.
inline std::string make_history_loss_mutation(ClockMicros now_micros,
                                              std::string_view partition_key = kHistoryLossPartitionKey) {
  MutationBuilder builder(kHistoryStore, partition_key);
  builder.begin_row("");
  builder.set_cell(1, {});
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {.clock_micros = now_micros});
  return mutation;
}

}  // namespace tidemark
