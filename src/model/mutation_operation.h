#pragma once

#include <cstdint>

namespace tidemark {

// The first byte of each change in a mutation. The values are part of the log and wire formats.
enum class MutationOperation : uint8_t {
  kDeletePartition = 1,
  kDeleteRange = 2,
  kBeginRow = 3,
  kBeginStaticRow = 4,
  kBeginVersionedRow = 5,
  kDeleteRow = 6,
  kSetRowMarker = 7,
  kSetCell = 8,
  kDeleteCell = 9,
  kOverwriteCollection = 10,
  kSetElement = 11,
  kDeleteElement = 12,
  kAppendListElement = 13,
  kPrependListElement = 14,
  // Since format 3.
  kRevisionGuards = 15,
  kAttachment = 16,
  kSetVersion = 17,
  kAdvanceVersion = 18,
  kBeginVersionedStaticRow = 19,
  // Since format 5.
  kKeepHistory = 25,
  kSetTimestamp = 31,
  // Since format 6.
  kSetTtlStart = 32,
};

}  // namespace tidemark
