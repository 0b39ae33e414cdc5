// A conditional write is stored with the version of its ballot, which is chosen after the request has started and
// before its rows are read. These rules keep that version consistent with both events.
#pragma once

#include "model/ballot_version.h"
#include "model/write_conflict.h"
#include "serial/instance_rows.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// The version that a plain write would have in place of `operation`.
Version get_start_version(const Operation& operation);

// Returns by how much the version of a write that starts kConcurrencyWindow after `operation` is higher, at least.
ClockMicros get_concurrency_micros(const Operation& operation);

enum class OrderCheck : uint8_t {
  kPassed,
  kBallotTooLow,  // The mutation would precede a write that the condition may have read.
  kSuperseded,    // It would undo a write, or contradict a SERIAL read, that started after it.
};

struct OrderResult {
  OrderCheck check = OrderCheck::kPassed;
  ClockMicros conflict_micros = 0;  // With kBallotTooLow: the next ballot must exceed it.
};

// Decides whether `ballot` may apply the mutation of `operation`. `later_writes` are those above its start version,
// and were searched after its rows were read.
OrderResult check_order(const Operation& operation, const Version& ballot, const LatestStarts& latest_starts,
                        const LaterWrites& later_writes);

}  // namespace tidemark::serial
