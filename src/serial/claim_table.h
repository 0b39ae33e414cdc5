#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/scheduler.h"
#include "model/version.h"
#include "replication/partition_hash.h"
#include "serial/change_keys.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// A larger mutation is claimed by its footprint, so it also conflicts with writes that commute with it.
inline constexpr size_t kMaxClaimedMutationBytes = size_t{64} << 10;

// The claims at one event loop's acceptors (docs/write-order.md). While a write claims the interval of its arrival, the
// acceptor refuses each conflicting request of another connection that may have arrived within it. Must outlive the
// scheduler's last task.
class ClaimTable {
 public:
  ClaimTable(Scheduler& scheduler, size_t budget_bytes) : scheduler_(scheduler), budget_bytes_(budget_bytes) {}

  // Returns OVERTAKEN if `claim` conflicts with another, and OVERLOADED if it may conflict with one that the budget has
  // evicted. May be repeated. `commutation_class` is that of the write's own barrier, or zero.
  AcceptorReply::ReservationState add_claim(ShardId shard_id, const Claim& claim, uint32_t commutation_class);

  // Returns false if the well-formed `mutation` has no claim, and conflicts with one whose interval contains its
  // version, or may conflict with an evicted one. A write that is admitted below a claim counts as a claim of its own
  // version, because the claimed write may overwrite it before the search of the next.
  bool try_admit_write(ShardId shard_id, const MutationHeader& header, std::string_view mutation);

  // Whether the list edit that raises `barrier` reads cells that are claimed at its version.
  [[nodiscard]] bool refuses_edit(ShardId shard_id, const Barrier& barrier) const;

  // Whether `reservation` has a sender, and cells that another connection has claimed at its version.
  [[nodiscard]] bool refuses_reservation(ShardId shard_id, const Reservation& reservation) const;

  // Adds to `reply` the operations of the ballot's `barrier` whose claims are evicted or overtaken. An operation
  // without a claim overtakes those of its cells at its start, because it is decided first although it may have been
  // sent later.
  void report_overtaken_claims(ShardId shard_id, const Barrier& barrier, AcceptorReply& reply);

  // Adds to `cells` those that are claimed at the version of `barrier`.
  void find_claimed_cells(ShardId shard_id, const Barrier& barrier, Footprint& cells) const;

 private:
  using RowHash = uint32_t;
  static constexpr RowHash kAnyRow = 0;  // Of a write that does not change exactly one row.

  struct Entry {
    Version version;
    ClockMicros min_micros = 0;
    uint64_t connection_id = 0;  // Zero for a write that try_admit_write has added.
    uint32_t commutation_class = 0;
    std::string mutation;       // Empty if it is too large.
    std::string footprint;      // Serialized. Replaces an empty mutation.
    bool is_overtaken = false;  // See report_overtaken_claims.

    [[nodiscard]] Footprint compute_footprint() const;
    [[nodiscard]] size_t get_size_bytes(size_t change_count) const;
  };
  using Key = std::tuple<ShardId, replication::PartitionHash, Version>;
  using Entries = std::multimap<Key, Entry>;
  using EntryList = std::vector<const Entry*>;

  struct EvictedClaim {
    replication::PartitionHash partition = 0;
    RowHash row = kAnyRow;
    ClockMicros version_micros = 0;
  };
  struct EvictedClaims {
    std::vector<EvictedClaim> claims;
    ClockMicros max_micros = 0;
    ClockMicros untracked_micros = 0;  // The highest version that has left `claims`.
  };

  static RowHash hash_changed_row(std::string_view mutation);
  // Whether the order of `write`, which has `changes`, and a claim with an overlapping interval affects the data. The
  // claims of its own connection count unless it `is_claim`.
  [[nodiscard]] bool has_conflict(const Entry& write, const std::vector<ChangeKey>& changes, bool is_claim) const;
  // Whether a write with `version`, `connection_id` and `commutation_class` conflicts with a claim of `cells`.
  [[nodiscard]] bool are_cells_claimed(ShardId shard_id, replication::PartitionHash partition, const Footprint& cells,
                                       const Version& version, uint64_t connection_id,
                                       uint32_t commutation_class) const;

  // Returns the claims whose intervals overlap [min_micros, max_micros].
  [[nodiscard]] EntryList find_overlaps(ShardId shard_id, replication::PartitionHash partition, ClockMicros min_micros,
                                        ClockMicros max_micros) const;
  void add_entry(const Key& key, Entry entry, const std::vector<ChangeKey>& changes);
  [[nodiscard]] bool has_evicted_higher_claim(const Key& key, std::string_view mutation) const;
  [[nodiscard]] bool is_evicted(const Key& key) const;
  void record_eviction(const Key& key, const Entry& entry);
  void remove_old_entries();

  Scheduler& scheduler_;
  const size_t budget_bytes_;
  size_t used_bytes_ = 0;
  Entries entries_;
  absl::btree_set<std::pair<ChangeKey, const Entry*>> changes_;       // Of entries_.
  std::deque<std::pair<MonotonicTime, Entries::iterator>> expiries_;  // Ascending.
  std::map<ShardId, EvictedClaims> evictions_;
  bool is_expiry_scheduled_ = false;
};

// Returns the cells that the write of `claim` changes.
Footprint compute_claimed_cells(const Claim& claim);

}  // namespace tidemark::serial
