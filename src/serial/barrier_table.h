#pragma once

#include <array>
#include <deque>
#include <map>
#include <string>
#include <tuple>

#include "base/scheduler.h"
#include "model/version.h"
#include "replication/environment.h"
#include "replication/partition_hash.h"
#include "serial/claim_table.h"
#include "serial/commutation.h"
#include "serial/element_hashes.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// The write barriers at one event loop's origins (docs/conditional-writes.md). A barrier that exceeds the budget, or is
// too old for any write, is replaced by one that covers its whole shard. Must outlive the scheduler's last task.
class BarrierTable final : public replication::BarrierSource {
 public:
  BarrierTable(Scheduler& scheduler, size_t budget_bytes) : scheduler_(scheduler), budget_bytes_(budget_bytes) {}

  // May be repeated. Omits the footprints that overlap `reserved_cells`, which the caller reports to the reader.
  void add_barrier(ShardId shard_id, const Barrier& barrier, const Footprint& reserved_cells);
  // For a list edit that has had no effect.
  void remove_barrier(ShardId shard_id, const Barrier& barrier);

  // As ClaimTable::add_claim, and refuses `claim` if a barrier within its interval covers cells that its write
  // changes or reads.
  AcceptorReply::ReservationState add_claim(ShardId shard_id, const Claim& claim);
  void report_overtaken_claims(ShardId shard_id, const Barrier& barrier, AcceptorReply& reply) {
    claims_.report_overtaken_claims(shard_id, barrier, reply);
  }
  [[nodiscard]] const ClaimTable& get_claims() const { return claims_; }

  // Adds to `cells` what the list edits above `ballot_micros` may have read in the partition.
  void find_edited_cells(ShardId shard_id, replication::PartitionHash partition, ClockMicros ballot_micros,
                         ClockMicros inherited_micros, Footprint& cells) const;

  // Adds the partition's removals from lists with a version of at least `first_micros` to `reply`.
  void report_removals(ShardId shard_id, replication::PartitionHash partition, ClockMicros first_micros,
                       ClockMicros inherited_micros, AcceptorReply& reply) const;

  [[nodiscard]] std::optional<std::string> find_barriers(ShardId shard_id, std::string_view mutation,
                                                         std::string_view checked_barriers,
                                                         ClockMicros inherited_micros) const override;

 private:
  struct Entry {
    Version version;
    bool is_list_edit = false;
    Commutation commutation;
    uint64_t connection_id = 0;
    std::string footprint;  // Serialized. Empty once the barrier is removed.
    ElementHashes removed_element_hashes;

    bool operator==(const Entry&) const = default;
  };
  using Entries = std::multimap<std::tuple<ShardId, replication::PartitionHash, ClockMicros>, Entry>;

  void add_entry(ShardId shard_id, replication::PartitionHash partition, Entry entry);
  // Returns the barrier of the write with `version`, or null unless that is a list edit.
  [[nodiscard]] const Entry* find_own_entry(ShardId shard_id, replication::PartitionHash partition,
                                            const Version& version) const;
  // Returns false if no check can admit `mutation`. Otherwise adds the ballot that it has yet to check, if any.
  bool check_mutation(ShardId shard_id, std::string_view mutation, const BallotList& checked,
                      ClockMicros inherited_micros, BallotList& unchecked) const;
  void remove_old_entries();

  Scheduler& scheduler_;
  const size_t budget_bytes_;
  size_t used_bytes_ = 0;
  mutable ClaimTable claims_{scheduler_, budget_bytes_};  // find_barriers adds the writes that it admits below a claim.
  Entries entries_;
  struct Expiry {
    MonotonicTime time;
    size_t size_bytes = 0;
    Entries::iterator entry;
  };
  std::deque<Expiry> expiries_;                            // Ascending.
  std::array<ClockMicros, kShardCount> removed_micros_{};  // By shard: the highest version that has left entries_.
  std::array<ClockMicros, kShardCount> forgotten_removal_micros_{};  // The same for removals from lists.
  bool is_expiry_scheduled_ = false;
};

// Returns zero if `ballots` has none for `partition`.
ClockMicros find_highest_ballot(const BallotList& ballots, replication::PartitionHash partition);

}  // namespace tidemark::serial
