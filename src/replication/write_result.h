#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>

#include "base/ids.h"

namespace tidemark::replication {

// Why a read or write ended. The values are part of the wire format.
enum class Outcome : uint8_t {
  kSuccess = 0,
  kFenced = 1,       // The store was dropped or truncated: refresh the descriptor.
  kUnavailable = 2,  // Too few replicas are reachable.
  kOverloaded = 3,
  kTimeout = 4,
};

// What a write did to the data. A client may be told that its write was refused only after kNone.
enum class Effect : uint8_t {
  kNone,       // No read has returned any part of it, and none ever will.
  kUnknown,    // Reads may return, or may have returned, all or a part of it.
  kCommitted,  // All of it takes effect.
};

// What the check of a late write has found, if it did not succeed.
enum class LateCheck : uint8_t {
  kUnknown,
  kRedundant,          // The home replica has logged an earlier attempt that it cannot join.
  kContestedRemotely,  // A remote replica has found a possible conflict before the home replica gave a verdict.
  kUncontested,        // No write of its cells with an equal or higher timestamp was visible at its arrival.
};

constexpr Effect get_usual_effect(Outcome outcome) {
  if (outcome == Outcome::kSuccess) return Effect::kCommitted;
  return outcome == Outcome::kTimeout ? Effect::kUnknown : Effect::kNone;
}

// The result of a mutation, a batch or a statement, in every layer from the coordinator to the CQL response.
struct WriteResult {
  Outcome outcome = Outcome::kTimeout;
  // Also kUnknown with kFenced, if a replica may have logged the write before the fence reached it, and kCommitted
  // with kTimeout, if only the acknowledgement is not permitted yet.
  Effect effect = get_usual_effect(outcome);
  // On success: the highest version clock reading of the replicas that logged the write, taken during the request.
  ClockMicros replica_clock_micros = 0;
  // The mutation: with `barriers`, and on success in format 4 if one of those replicas may have promised a higher
  // ballot to a conditional write.
  std::shared_ptr<const std::string> contended_mutation;
  LateCheck late_check = LateCheck::kUnknown;
  // With kTimeout and kNone: the write may be repeated once its caller has checked these barriers.
  std::shared_ptr<const std::string> barriers;
};

// The result of a request that consists of two independent writes. Commutative, associative and idempotent.
inline WriteResult combine_results(const WriteResult& left, const WriteResult& right) {
  return {std::max(left.outcome, right.outcome), left.effect == right.effect ? left.effect : Effect::kUnknown,
          std::max(left.replica_clock_micros, right.replica_clock_micros)};
}

}  // namespace tidemark::replication
