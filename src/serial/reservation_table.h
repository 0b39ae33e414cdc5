#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "base/byte_budget.h"
#include "base/ids.h"
#include "base/scheduler.h"
#include "serial/commutation.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// The reservations that one event loop's acceptors hold, in memory only (docs/conditional-writes.md). Must outlive the
// scheduler's last task.
class ReservationTable {
 public:
  ReservationTable(Scheduler& scheduler, size_t budget_bytes) : scheduler_(scheduler), budget_(budget_bytes) {}

  // May be repeated, which renews the lease. Adds nothing if the result is OVERLOADED or OVERTAKEN.
  AcceptorReply::ReservationState add_reservation(ShardId shard_id, const Reservation& reservation);
  void remove_reservation(ShardId shard_id, const Reservation& release);
  // Removes those whose writes the replica has applied if they ever take effect.
  void remove_closed_reservations(ShardId shard_id, ClockMicros closed_micros);

  struct Selection {
    bool has_lower_writes = false;    // Those with a version up to the ballot.
    bool has_higher_readers = false;  // The later writes that read.
  };
  // Adds to `cells` what the selected writes have reserved in the instance.
  void find_reserved_cells(ShardId shard_id, std::string_view instance_key, ClockMicros ballot_micros,
                           Selection selection, Footprint& cells) const;

  // Whether a write that makes no claim, from another connection, has reserved cells of `claim` within its interval.
  [[nodiscard]] bool blocks_claim(ShardId shard_id, const Claim& claim) const;

 private:
  struct Entry {
    Commutation commutation;
    bool reads_cells = false;
    MonotonicTime expiry_time;
    MonotonicTime lease_end_time;  // See kReservationLease.
    std::string partitions;        // The sized instance key and the sized Reservation::Partition of each.
    ByteBudget::Charge charge;
    std::optional<std::pair<uint64_t, uint64_t>> sender;  // The writer id and connection id of Reservation::sender.

    // Whether `predicate` holds for a partition with `instance_key`.
    bool has_partition(std::string_view instance_key,
                       const std::function<bool(const Reservation::Partition&)>& predicate) const;
    // Whether one of the two writes changes what the other reads.
    [[nodiscard]] bool conflicts_with(const Reservation& other, bool is_other_reader) const;
  };
  using Entries = std::map<std::tuple<ShardId, ClockMicros, uint64_t>, Entry>;  // By shard, version and id.

  // Whether `reservation` excludes other attempts, and `entries` may hold one: an edit of its lists from another
  // connection, with its clock reading and commutation class.
  static bool has_other_attempt(const Entries& entries, ShardId shard_id, const Reservation& reservation);
  void schedule_expiry();

  Scheduler& scheduler_;
  ByteBudget budget_;
  Entries entries_;
  Entries finished_readers_;  // Released, but a write with a lower version must not change what they have read.
  bool is_expiry_scheduled_ = false;
};

}  // namespace tidemark::serial
