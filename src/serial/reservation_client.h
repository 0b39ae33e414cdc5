// The coordinator's side of a reservation (docs/conditional-writes.md). A reservation and a prepare each reach two of
// the three acceptors, so either the round sees the reservation and leaves its cells alone, or the write sees the
// ballot and waits for its decision. Two reservations meet in the same way.
#pragma once

#include <vector>

#include "serial/commutation.h"
#include "serial/decision_search.h"

namespace tidemark::serial {

struct ReservationRequest {
  Version version;  // Of the plain write.
  Commutation commutation;
  uint64_t connection_id = 0;  // See clock::RequestStart.
  std::vector<PartitionCells> partitions;
  bool meets_claims = false;    // See Reservation::sender.
  bool raises_barrier = false;  // For each read_footprint. Requires format 5.
  TenantId tenant_id{};
  bool excludes_other_attempts = false;  // See Reservation.
};

struct ReservationResult {
  // kTimeout if a write above `version` has already changed the cells conditionally or read them, or if a lower
  // one stays unfinished. After a failure, nothing stays reserved.
  replication::Outcome outcome = replication::Outcome::kSuccess;
  // On success: call it with true once the write is committed, or with false once it can never take effect. Otherwise
  // the reservation ends when the shard's closed timestamps have passed `version`, or after kReservationLifetime.
  Callback<bool> release_cells = [](bool /*has_effect*/) {};
  // On success: this node's read floor covers all that the three origins had accepted for the partitions with a
  // read_footprint, so a local read of those sees as much as a strong one that started with the reservation.
  bool has_raised_floor = false;
};

// After success and until the release, no conditional write that the plain write could miss, or be missed by, changes
// the cells. A strong read of a read_footprint sees all lower writes that ever take effect, or without a barrier the
// conditional and reserving ones. `now_micros` is an upper bound on the cluster time.
void reserve_cells(const SerialClient& client, ReservationRequest request, ClockMicros now_micros,
                   Callback<ReservationResult> on_done);

}  // namespace tidemark::serial
