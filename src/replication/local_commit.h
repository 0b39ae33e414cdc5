#pragma once

#include "replication/messages.h"

namespace tidemark::replication {

// Counts the writes that a loop's coordinator has passed to its own replicas without a message, from 1.
using LocalWriteIndex = uint64_t;

// Replaces the reply WriteState::kCommitted to such a write.
struct LocalCommit {
  LocalWriteIndex index;
  RequestId request_id;
  Sequence sequence;
  ClockMicros clock_micros;
};

}  // namespace tidemark::replication
