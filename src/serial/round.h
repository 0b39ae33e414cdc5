#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/byte_budget.h"
#include "serial/ballot.h"
#include "serial/environment.h"
#include "serial/reservation_table.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// The result of a strong read that began when an operation was queued.
struct ArrivalRows {
  std::string rows;  // Empty until the read has succeeded.
  ByteBudget::Charge charge;
};

// An operation that a proposer has yet to answer.
struct PendingOperation {
  [[nodiscard]] TenantId get_tenant_id() const { return TenantId{operation.tenant_id()}; }

  Operation operation;  // Without a read request, it only causes a round.
  Callback<std::string> reply;
  bool is_local = false;              // This node is its coordinator.
  bool is_proposed = false;           // An acceptor may hold a decision that applies it.
  bool was_blocked = false;           // A round has left it undecided because of reserved cells.
  bool has_read_later_write = false;  // One above the ballot of a round.
  bool has_remote_rows = false;       // See OperationResult::has_remote_rows.
  std::vector<uint64_t> missing_ids;  // Of the predecessors that its latest round lacked.
  std::optional<OperationResult> result;
  std::optional<OperationResult> refutation;  // See OperationResult::refutation.
  ByteBudget::Charge charge;
  std::shared_ptr<ArrivalRows> arrival_rows;  // Null unless it had to wait for another round.
};

struct RoundInput {
  ShardId shard_id{};
  std::string instance_key;
  ClockMicros closed_micros = 0;    // An earlier result of LocalReplica::get_closed_micros.
  ClockMicros promised_micros = 0;  // The ballot is higher.
  Duration max_round_trip{};        // To the other regions.
  std::vector<PendingOperation> operations;
  // Returns the earliest start of the writes that wait for the next round, or UINT64_MAX.
  std::function<ClockMicros()> find_first_queued_start;
  std::optional<RegionIndex> favored_region;  // See RegionTurns.
};

struct RoundOutput {
  PhaseResult result{};
  ClockMicros promised_micros = 0;
  ClockMicros rival_micros = 0;  // Of the highest ballot that an acceptor has reported above the round's, or zero.
  std::vector<PendingOperation> operations;  // Those without a result need another round.
};

// Runs one ballot for the operations of one partition:
// 1. Prepares, while a barrier makes this node's read floor cover every lower write. For reads alone, and in format 4,
//    a strong read covers the acknowledged ones. Reads alone may also ask whether the proposers are idle.
// 2. If an earlier decision is unfinished, commits that one instead of going on.
// 3. Reads and evaluates the operations locally.
// 4. Checks the order of those whose conditions hold (serial/operation_order.h), and that they have tested no
//    higher write. Format 4 instead repeats the evaluation and the first check after a second strong read.
// 5. Has their decision chosen and committed. One that uses reserved cells waits for the next round.
void run_round(const Environment& environment, const ReservationTable& reservations, ByteBudget& row_budget,
               RoundInput input, Callback<RoundOutput> on_done);

}  // namespace tidemark::serial
