#include "serial/claim_table.h"

#include <algorithm>
#include <set>

#include "base/counter.h"
#include "model/token.h"
#include "model/write_conflict.h"
#include "serial/commutation.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::PartitionHash;

constexpr size_t kEntryOverheadBytes = 224;
constexpr size_t kChangeBytes = 36;             // In a B-tree node that is two thirds full.
constexpr size_t kMaxEvictedClaimCount = 2048;  // Per shard.
constexpr Duration kExpiryInterval = std::chrono::seconds(1);

const Counter kComparisons("claim_comparisons_total", "Comparisons of a write with a claim that it may conflict with.");

}  // namespace

Footprint compute_claimed_cells(const Claim& claim) {
  Footprint cells = claim.footprint();
  if (!claim.mutation().empty()) add_to_footprint(cells, claim.mutation());
  return cells;
}

Footprint ClaimTable::Entry::compute_footprint() const {
  Footprint cells;
  cells.ParseFromString(footprint);
  if (!mutation.empty()) add_to_footprint(cells, mutation);
  return cells;
}

size_t ClaimTable::Entry::get_size_bytes(size_t change_count) const {
  return kEntryOverheadBytes + mutation.size() + footprint.size() + kChangeBytes * change_count;
}

ClaimTable::RowHash ClaimTable::hash_changed_row(std::string_view mutation) {
  RowHash row = kAnyRow;
  size_t record_count = 0;
  const bool is_well_formed =
      expand_mutation(mutation, [&](RecordKind kind, std::string_view clustering_key, std::string_view /*record*/) {
        if (++record_count == 1 && kind == RecordKind::kRow)
          row = static_cast<RowHash>(compute_token(clustering_key)) | 1;
      });
  return is_well_formed && record_count == 1 ? row : kAnyRow;
}

bool ClaimTable::has_conflict(const Entry& write, const std::vector<ChangeKey>& changes, bool is_claim) const {
  std::set<const Entry*> compared_entries;
  const auto conflicts_with = [&](const auto& element) {
    const Entry& other = *element.second;
    if (other.version.clock_micros < write.min_micros || other.min_micros > write.version.clock_micros) return false;
    if (is_claim && other.version.writer_id == write.version.writer_id && other.connection_id == write.connection_id)
      return false;
    if (!compared_entries.insert(&other).second) return false;
    kComparisons.add_count();
    if (write.mutation.empty() || other.mutation.empty())
      return do_footprints_overlap(write.compute_footprint(), other.compute_footprint());
    // At the start of its interval the write is below all others, and none of them is a successor.
    std::string mutation = write.mutation;
    stamp_mutation(mutation, {write.min_micros, write.version.logical_counter, write.version.writer_id});
    ConflictDetector detector(mutation, UINT64_MAX);
    const auto add_record = [&detector](RecordKind kind, std::string_view clustering_key, std::string_view record) {
      detector.add_stored_record(kind, clustering_key, record);
    };
    return !expand_mutation(other.mutation, add_record) || detector.has_conflict();
  };
  return std::ranges::any_of(changes, [&](const ChangeKey& change) {
    auto position = changes_.lower_bound({{change.target, 0}, nullptr});
    while (position != changes_.end() && position->first.target == change.target) {
      if (position->first.effect == change.effect) {
        position = changes_.lower_bound({{change.target, change.effect + 1}, nullptr});
      } else if (conflicts_with(*position++)) {
        return true;
      }
    }
    return false;
  });
}

ClaimTable::EntryList ClaimTable::find_overlaps(ShardId shard_id, PartitionHash partition, ClockMicros min_micros,
                                                ClockMicros max_micros) const {
  EntryList overlaps;
  const auto end = entries_.upper_bound({shard_id, partition, Version{UINT64_MAX}});
  for (auto position = entries_.lower_bound({shard_id, partition, Version{min_micros}}); position != end; ++position) {
    if (position->second.min_micros <= max_micros) overlaps.push_back(&position->second);
  }
  return overlaps;
}

AcceptorReply::ReservationState ClaimTable::add_claim(ShardId shard_id, const Claim& claim,
                                                      uint32_t commutation_class) {
  Entry entry{decode_version(claim.version()),
              claim.min_micros(),
              claim.connection_id(),
              commutation_class,
              claim.mutation(),
              claim.footprint().SerializeAsString()};
  const Key key{shard_id, claim.partition_hash(), entry.version};
  const auto is_repeated = [&entry](const auto& element) {
    return element.second.mutation == entry.mutation && element.second.footprint == entry.footprint;
  };
  if (const auto [first, end] = entries_.equal_range(key); std::any_of(first, end, is_repeated))
    return AcceptorReply::GRANTED;
  const std::vector<ChangeKey> changes = list_change_keys(shard_id, claim.partition_hash(), entry.mutation);
  if (has_conflict(entry, changes, /*is_claim=*/true)) return AcceptorReply::OVERTAKEN;
  if (has_evicted_higher_claim(key, entry.mutation)) return AcceptorReply::OVERLOADED;
  add_entry(key, std::move(entry), changes);
  return AcceptorReply::GRANTED;
}

void ClaimTable::add_entry(const Key& key, Entry entry, const std::vector<ChangeKey>& changes) {
  used_bytes_ += entry.get_size_bytes(changes.size());
  const auto position = entries_.emplace(key, std::move(entry));
  for (const ChangeKey& change : changes) changes_.emplace(change, &position->second);
  expiries_.emplace_back(scheduler_.get_time() + kBarrierLifetime, position);
  remove_old_entries();
}

bool ClaimTable::try_admit_write(ShardId shard_id, const MutationHeader& header, std::string_view mutation) {
  if (entries_.empty() && evictions_.empty()) return true;
  const Version& version = header.version;
  const PartitionHash partition = replication::hash_written_partition(header);
  const Key key{shard_id, partition, version};
  if (entries_.contains(key)) return true;
  const bool has_evicted_claim = is_evicted(key);
  if (!has_evicted_claim && has_evicted_higher_claim(key, mutation)) return false;
  const auto next = entries_.lower_bound({shard_id, partition, Version{version.clock_micros}});
  if (has_evicted_claim || next == entries_.end() || std::get<0>(next->first) != shard_id ||
      std::get<1>(next->first) != partition) {
    return true;
  }
  Entry entry{.version = version, .min_micros = version.clock_micros, .mutation = std::string(mutation)};
  if (has_conflict(entry, list_change_keys(shard_id, partition, mutation), /*is_claim=*/false)) return false;
  if (mutation.size() > kMaxClaimedMutationBytes) {
    entry.footprint = entry.compute_footprint().SerializeAsString();
    std::string().swap(entry.mutation);
  }
  const std::vector<ChangeKey> changes = list_change_keys(shard_id, partition, entry.mutation);
  add_entry(key, std::move(entry), changes);
  return true;
}

bool ClaimTable::are_cells_claimed(ShardId shard_id, PartitionHash partition, const Footprint& cells,
                                   const Version& version, uint64_t connection_id, uint32_t commutation_class) const {
  return std::ranges::any_of(
      find_overlaps(shard_id, partition, version.clock_micros, version.clock_micros), [&](const Entry* entry) {
        if (entry->version.writer_id == version.writer_id && entry->connection_id == connection_id) return false;
        if (commutation_class != 0 && entry->commutation_class == commutation_class) return false;
        return do_footprints_overlap(entry->compute_footprint(), cells);
      });
}

bool ClaimTable::refuses_edit(ShardId shard_id, const Barrier& barrier) const {
  return std::ranges::any_of(barrier.partitions(), [&](const Barrier::Partition& partition) {
    return std::ranges::any_of(partition.footprints(), [&](const Footprint& cells) {
      return are_cells_claimed(shard_id, partition.hash(), cells, decode_version(barrier.version()),
                               barrier.connection_id(), decode_commutation(barrier).get_unlimited_class());
    });
  });
}

bool ClaimTable::refuses_reservation(ShardId shard_id, const Reservation& reservation) const {
  if (entries_.empty() || !reservation.has_sender()) return false;
  const Version version{.clock_micros = reservation.version_micros(), .writer_id = reservation.sender().writer_id()};
  return std::ranges::any_of(reservation.partitions(), [&](const Reservation::Partition& partition) {
    return are_cells_claimed(shard_id, partition.hash(), partition.footprint(), version,
                             reservation.sender().connection_id(),
                             decode_commutation(reservation).get_unlimited_class());
  });
}

void ClaimTable::report_overtaken_claims(ShardId shard_id, const Barrier& barrier, AcceptorReply& reply) {
  if (entries_.empty()) return;
  for (const Barrier::Partition& partition : barrier.partitions()) {
    const auto make_key = [&](ClockMicros micros) { return Key{shard_id, partition.hash(), Version{micros}}; };
    const auto end = entries_.upper_bound(make_key(UINT64_MAX));
    for (int index = 0; index < std::min(partition.footprints_size(), partition.starts_size()); ++index) {
      const Barrier::Start& start = partition.starts(index);
      if (start.has_claim()) continue;
      for (auto position = entries_.lower_bound(make_key(start.clock_micros())); position != end; ++position) {
        Entry& entry = position->second;
        entry.is_overtaken =
            entry.is_overtaken || (entry.min_micros <= start.clock_micros() &&
                                   do_footprints_overlap(entry.compute_footprint(), partition.footprints(index)));
      }
    }
    for (const Barrier::Start& start : partition.starts()) {
      if (!start.has_claim()) continue;
      const Key key = make_key(start.clock_micros());
      const auto first = entries_.lower_bound(key);
      const auto last = entries_.lower_bound(make_key(start.clock_micros() + 1));
      if (first == last ? is_evicted(key)
                        : std::any_of(first, last, [](const auto& claim) { return claim.second.is_overtaken; }))
        reply.add_overtaken_start_micros(start.clock_micros());
    }
  }
}

void ClaimTable::find_claimed_cells(ShardId shard_id, const Barrier& barrier, Footprint& cells) const {
  const ClockMicros ballot_micros = decode_version(barrier.version()).clock_micros;
  for (const Barrier::Partition& partition : barrier.partitions()) {
    // The ballot of a conditional write can equal the end of its own interval.
    for (const Entry* entry : find_overlaps(shard_id, partition.hash(), ballot_micros + 1, ballot_micros))
      merge_footprints(cells, entry->compute_footprint());
  }
}

bool ClaimTable::is_evicted(const Key& key) const {
  const auto evicted = evictions_.find(std::get<ShardId>(key));
  const ClockMicros version_micros = std::get<Version>(key).clock_micros;
  return evicted != evictions_.end() && evicted->second.max_micros >= version_micros &&
         std::ranges::any_of(evicted->second.claims, [&](const EvictedClaim& claim) {
           return claim.partition == std::get<1>(key) && claim.version_micros == version_micros;
         });
}

// A lower claim is evicted after its write has been logged, unless a fault delays that, so the search finds the write.
bool ClaimTable::has_evicted_higher_claim(const Key& key, std::string_view mutation) const {
  const auto evicted = evictions_.find(std::get<ShardId>(key));
  const ClockMicros version_micros = std::get<Version>(key).clock_micros;
  if (evicted == evictions_.end() || evicted->second.max_micros < version_micros) return false;
  const EvictedClaim claim{std::get<1>(key), hash_changed_row(mutation), version_micros};
  return evicted->second.untracked_micros >= claim.version_micros ||
         std::ranges::any_of(evicted->second.claims, [&claim](const EvictedClaim& other) {
           return other.partition == claim.partition && other.version_micros >= claim.version_micros &&
                  (other.row == claim.row || other.row == kAnyRow || claim.row == kAnyRow);
         });
}

void ClaimTable::record_eviction(const Key& key, const Entry& entry) {
  const auto& [shard_id, partition, version] = key;
  EvictedClaims& evicted = evictions_[shard_id];
  if (evicted.claims.size() == kMaxEvictedClaimCount) {
    const auto middle = evicted.claims.begin() + kMaxEvictedClaimCount / 2;
    const auto highest = std::ranges::max_element(evicted.claims.begin(), middle, {}, &EvictedClaim::version_micros);
    evicted.untracked_micros = std::max(evicted.untracked_micros, highest->version_micros);
    evicted.claims.erase(evicted.claims.begin(), middle);
  }
  evicted.claims.push_back({partition, hash_changed_row(entry.mutation), version.clock_micros});
  evicted.max_micros = std::max(evicted.max_micros, version.clock_micros);
}

void ClaimTable::remove_old_entries() {
  const MonotonicTime now = scheduler_.get_time();
  for (; !expiries_.empty(); expiries_.pop_front()) {
    const auto [expiry_time, entry] = expiries_.front();
    if (expiry_time <= now) {
      evictions_.clear();  // The evicted claims are older than this one.
    } else if (used_bytes_ > budget_bytes_) {
      if (entry->second.connection_id != 0) record_eviction(entry->first, entry->second);
    } else {
      break;
    }
    const std::vector<ChangeKey> changes =
        list_change_keys(std::get<0>(entry->first), std::get<1>(entry->first), entry->second.mutation);
    for (const ChangeKey& change : changes) changes_.erase({change, &entry->second});
    used_bytes_ -= entry->second.get_size_bytes(changes.size());
    entries_.erase(entry);
  }
  if (expiries_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  scheduler_.schedule_task(kExpiryInterval, [this] {
    is_expiry_scheduled_ = false;
    remove_old_entries();
  });
}

}  // namespace tidemark::serial
