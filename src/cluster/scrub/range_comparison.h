#pragma once

#include <array>
#include <string>

#include "cluster/scrub/scrub_service.h"

namespace tidemark::cluster {

enum class Verdict : uint8_t {
  kEqual,
  kDifferent,    // The difference persists although every replica has applied the writes that could explain it.
  kChanging,     // The digests differ, but writes to the range or replication lag may be the cause.
  kUnavailable,  // A replica returned no digest.
};

struct RangeComparison {
  Verdict verdict = Verdict::kUnavailable;
  KeyRange range;  // The part that was compared.
  // By region. The last reply of each replica.
  std::array<absl::StatusOr<ScrubReply>, kReplicaCount> replies;
};

// Compares the live data of a shard's three replicas, in about the first `max_bytes` of `range`. Rechecks a
// mismatch for a few seconds. Changes nothing. `environment` must outlive the call of `on_done`.
void compare_range(const ScrubEnvironment& environment, ShardId shard_id, KeyRange range, size_t max_bytes,
                   Callback<RangeComparison> on_done);

}  // namespace tidemark::cluster
