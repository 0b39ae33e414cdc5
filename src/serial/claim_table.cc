#include "serial/claim_table.h"

#include <algorithm>

#include "model/token.h"
#include "model/write_conflict.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::PartitionHash;

constexpr size_t kEntryOverheadBytes = 224;
constexpr size_t kMaxEvictedClaimCount = 2048;  // Per shard.
constexpr Duration kExpiryInterval = std::chrono::seconds(1);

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

size_t ClaimTable::Entry::get_size_bytes() const { return kEntryOverheadBytes + mutation.size() + footprint.size(); }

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

bool ClaimTable::has_conflict(const Entry& write, const EntryList& others) {
  if (others.empty()) return false;
  // At the start of its interval the write is below all others, and none of them is a successor.
  std::optional<ConflictDetector> detector;
  if (std::string mutation = write.mutation; !mutation.empty()) {
    stamp_mutation(mutation, {write.min_micros, write.version.logical_counter, write.version.writer_id});
    detector.emplace(mutation, UINT64_MAX);
  }
  const auto add_record = [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    detector->add_stored_record(kind, clustering_key, record);
  };
  return std::ranges::any_of(others, [&](const Entry* other) {
    if (!detector || other->mutation.empty())
      return do_footprints_overlap(write.compute_footprint(), other->compute_footprint());
    return !expand_mutation(other->mutation, add_record) || detector->has_conflict();
  });
}

ClaimTable::EntryList ClaimTable::find_overlaps(ShardId shard_id, PartitionHash partition, RowHash row,
                                                ClockMicros min_micros, ClockMicros max_micros) const {
  EntryList overlaps;
  const auto add_range = [&](RowHash first_row, RowHash last_row) {
    const auto end = entries_.upper_bound({shard_id, partition, last_row, UINT64_MAX});
    for (auto position = entries_.lower_bound({shard_id, partition, first_row, min_micros}); position != end;
         ++position) {
      const Entry& entry = position->second;
      if (entry.version.clock_micros >= min_micros && entry.min_micros <= max_micros) overlaps.push_back(&entry);
    }
  };
  add_range(kAnyRow, row == kAnyRow ? UINT32_MAX : kAnyRow);
  if (row != kAnyRow) add_range(row, row);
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
  const Version& version = entry.version;
  const RowHash row = hash_changed_row(entry.mutation);
  const Key key{shard_id, claim.partition_hash(), row, version.clock_micros};
  EntryList others = find_overlaps(shard_id, claim.partition_hash(), row, entry.min_micros, version.clock_micros);
  const auto is_repeated = [&](const Entry* other) {
    return other->version == version && other->mutation == entry.mutation && other->footprint == entry.footprint;
  };
  if (std::ranges::any_of(others, is_repeated)) return AcceptorReply::GRANTED;
  std::erase_if(others, [&](const Entry* other) {
    return other->version.writer_id == version.writer_id && other->connection_id == entry.connection_id;
  });
  if (has_conflict(entry, others)) return AcceptorReply::OVERTAKEN;
  if (has_evicted_higher_claim(key)) return AcceptorReply::OVERLOADED;
  used_bytes_ += entry.get_size_bytes();
  expiries_.emplace_back(scheduler_.get_time() + kBarrierLifetime, entries_.emplace(key, std::move(entry)));
  remove_old_entries();
  return AcceptorReply::GRANTED;
}

bool ClaimTable::refuses_write(ShardId shard_id, const MutationHeader& header, std::string_view mutation) const {
  if (entries_.empty()) return false;
  const Version& version = header.version;
  const PartitionHash partition = replication::hash_written_partition(header);
  const RowHash row = hash_changed_row(mutation);
  for (const RowHash claimed_row : {row, kAnyRow}) {
    const auto [first, end] = entries_.equal_range({shard_id, partition, claimed_row, version.clock_micros});
    if (std::any_of(first, end, [&](const auto& element) { return element.second.version == version; })) return false;
  }
  const EntryList others = find_overlaps(shard_id, partition, row, version.clock_micros, version.clock_micros);
  return !others.empty() &&
         has_conflict({.version = version, .min_micros = version.clock_micros, .mutation = std::string(mutation)},
                      others);
}

bool ClaimTable::refuses_edit(ShardId shard_id, const Barrier& barrier) const {
  const Version version = decode_version(barrier.version());
  for (const Barrier::Partition& partition : barrier.partitions()) {
    for (const Entry* entry :
         find_overlaps(shard_id, partition.hash(), kAnyRow, version.clock_micros, version.clock_micros)) {
      if (entry->version.writer_id == version.writer_id && entry->connection_id == barrier.connection_id()) continue;
      if (entry->commutation_class != 0 && entry->commutation_class == barrier.commutation_class()) continue;
      if (std::ranges::any_of(partition.footprints(),
                              std::bind_front(do_footprints_overlap, entry->compute_footprint())))
        return true;
    }
  }
  return false;
}

void ClaimTable::find_claimed_cells(ShardId shard_id, const Barrier& barrier, Footprint& cells) const {
  const ClockMicros ballot_micros = decode_version(barrier.version()).clock_micros;
  for (const Barrier::Partition& partition : barrier.partitions()) {
    // The ballot of a conditional write can equal the end of its own interval.
    for (const Entry* entry : find_overlaps(shard_id, partition.hash(), kAnyRow, ballot_micros + 1, ballot_micros))
      merge_footprints(cells, entry->compute_footprint());
  }
}

// A lower claim is evicted after its write has committed, unless a fault delays that, so the search finds the write.
bool ClaimTable::has_evicted_higher_claim(const Key& key) const {
  const auto evicted = evictions_.find(std::get<ShardId>(key));
  const EvictedClaim claim{std::get<1>(key), std::get<2>(key), std::get<3>(key)};
  if (evicted == evictions_.end() || evicted->second.max_micros < claim.version_micros) return false;
  return evicted->second.untracked_micros >= claim.version_micros ||
         std::ranges::any_of(evicted->second.claims, [&claim](const EvictedClaim& other) {
           return other.partition == claim.partition && other.version_micros >= claim.version_micros &&
                  (other.row == claim.row || other.row == kAnyRow || claim.row == kAnyRow);
         });
}

void ClaimTable::record_eviction(const Key& key) {
  const auto& [shard_id, partition, row, version_micros] = key;
  EvictedClaims& evicted = evictions_[shard_id];
  if (evicted.claims.size() == kMaxEvictedClaimCount) {
    const auto middle = evicted.claims.begin() + kMaxEvictedClaimCount / 2;
    const auto highest = std::ranges::max_element(evicted.claims.begin(), middle, {}, &EvictedClaim::version_micros);
    evicted.untracked_micros = std::max(evicted.untracked_micros, highest->version_micros);
    evicted.claims.erase(evicted.claims.begin(), middle);
  }
  evicted.claims.push_back({partition, row, version_micros});
  evicted.max_micros = std::max(evicted.max_micros, version_micros);
}

void ClaimTable::remove_old_entries() {
  const MonotonicTime now = scheduler_.get_time();
  for (; !expiries_.empty(); expiries_.pop_front()) {
    const auto [expiry_time, entry] = expiries_.front();
    if (expiry_time <= now) {
      evictions_.clear();  // The evicted claims are older than this one.
    } else if (used_bytes_ > budget_bytes_) {
      record_eviction(entry->first);
    } else {
      break;
    }
    used_bytes_ -= entry->second.get_size_bytes();
    entries_.erase(entry);
  }
  if (expiries_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  scheduler_.schedule_task(kExpiryInterval, [this] {
    is_expiry_scheduled_ = false;
    remove_old_entries();
  });
}

}  // namespace tidemark::serial
