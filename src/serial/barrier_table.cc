#include "serial/barrier_table.h"

#include <algorithm>

#include "batch/intent.h"
#include "model/logical_counter.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::PartitionHash;

constexpr size_t kEntryOverheadBytes = 208;
constexpr Duration kExpiryInterval = std::chrono::seconds(1);

// Clang cannot compile the std::ranges::subrange of libstdc++ 12.
template <typename Iterator>
struct IteratorRange {
  [[nodiscard]] Iterator begin() const { return first; }
  [[nodiscard]] Iterator end() const { return last; }

  Iterator first;
  Iterator last;
};

// Returns the entries of the partition with a version in [first_micros, last_micros].
template <typename Entries>
auto find_entries(Entries& entries, ShardId shard_id, PartitionHash partition, ClockMicros first_micros,
                  ClockMicros last_micros = UINT64_MAX) {
  return IteratorRange<decltype(entries.begin())>{entries.lower_bound({shard_id, partition, first_micros}),
                                                  entries.upper_bound({shard_id, partition, last_micros})};
}

Footprint parse_footprint(const std::string& bytes) {
  Footprint footprint;
  footprint.ParseFromString(bytes);
  return footprint;
}

Footprint merge_unreserved_footprints(const Barrier::Partition& partition, const Footprint& reserved_cells) {
  Footprint merged;
  for (const Footprint& footprint : partition.footprints()) {
    if (reserved_cells.ByteSizeLong() == 0) {
      merge_footprints(merged, footprint);
    } else if (!do_footprints_overlap(footprint, reserved_cells)) {
      // merge_footprints could widen the ranges to reserved cells, and so starve their write.
      merged.mutable_ranges()->MergeFrom(footprint.ranges());
      merged.set_static_column_mask(merged.static_column_mask() | footprint.static_column_mask());
    }
  }
  return merged;
}

}  // namespace

void BarrierTable::add_barrier(ShardId shard_id, const Barrier& barrier, const Footprint& reserved_cells) {
  const Version version = decode_version(barrier.version());
  for (const Barrier::Partition& partition : barrier.partitions()) {
    add_entry(shard_id, partition.hash(),
              {version, barrier.is_list_edit(), decode_commutation(barrier), barrier.connection_id(),
               merge_unreserved_footprints(partition, reserved_cells).SerializeAsString(),
               ElementHashes(partition.removed_element_hashes().begin(), partition.removed_element_hashes().end())});
    // These have no footprint, and so refuse no plain write.
    for (const Barrier::Removal& removal : partition.conditional_removals()) {
      add_entry(shard_id, partition.hash(),
                {.version = decode_version(removal.start_version()),
                 .removed_element_hashes = {removal.element_hashes().begin(), removal.element_hashes().end()}});
    }
  }
  remove_old_entries();
}

void BarrierTable::add_entry(ShardId shard_id, PartitionHash partition, Entry entry) {
  const ClockMicros version_micros = entry.version.clock_micros;
  const auto equal = find_entries(entries_, shard_id, partition, version_micros, version_micros);
  if (std::ranges::any_of(equal, [&entry](const auto& other) { return other.second == entry; })) return;
  const size_t size_bytes =
      kEntryOverheadBytes + entry.footprint.size() + sizeof(uint32_t) * entry.removed_element_hashes.size();
  used_bytes_ += size_bytes;
  expiries_.push_back({scheduler_.get_time() + kBarrierLifetime, size_bytes,
                       entries_.emplace(std::tuple(shard_id, partition, version_micros), std::move(entry))});
}

void BarrierTable::remove_barrier(ShardId shard_id, const Barrier& barrier) {
  const Version version = decode_version(barrier.version());
  for (const Barrier::Partition& partition : barrier.partitions()) {
    for (auto& [key, entry] :
         find_entries(entries_, shard_id, partition.hash(), version.clock_micros, version.clock_micros)) {
      if (entry.version != version) continue;
      entry.footprint.clear();
      entry.removed_element_hashes.clear();
    }
  }
}

void BarrierTable::find_edited_cells(ShardId shard_id, PartitionHash partition, ClockMicros ballot_micros,
                                     ClockMicros inherited_micros, Footprint& cells) const {
  if (ballot_micros <= std::max(inherited_micros, removed_micros_[to_underlying(shard_id)]))
    return add_partition_to_footprint(cells);
  for (const auto& [key, entry] : find_entries(entries_, shard_id, partition, ballot_micros)) {
    if (entry.is_list_edit) merge_footprints(cells, parse_footprint(entry.footprint));
  }
}

void BarrierTable::report_removals(ShardId shard_id, PartitionHash partition, ClockMicros first_micros,
                                   ClockMicros inherited_micros, AcceptorReply& reply) const {
  std::map<uint32_t, ClockMicros> last_micros_by_hash;
  for (const auto& [key, entry] : find_entries(entries_, shard_id, partition, first_micros)) {
    for (const uint32_t hash : entry.removed_element_hashes) last_micros_by_hash[hash] = entry.version.clock_micros;
  }
  const ClockMicros forgotten_micros = std::max(inherited_micros, forgotten_removal_micros_[to_underlying(shard_id)]);
  if (forgotten_micros >= first_micros)
    last_micros_by_hash[kAnyElementHash] = std::max(last_micros_by_hash[kAnyElementHash], forgotten_micros);
  for (const auto& [hash, version_micros] : last_micros_by_hash) {
    AcceptorReply::Removal& removal = *reply.add_removals();
    removal.set_element_hash(hash);
    removal.set_version_micros(version_micros);
  }
}

std::optional<std::string> BarrierTable::find_barriers(ShardId shard_id, std::string_view mutation,
                                                       std::string_view checked_barriers,
                                                       ClockMicros inherited_micros) const {
  BallotList checked;
  if (!checked.ParseFromArray(checked_barriers.data(), static_cast<int>(checked_barriers.size()))) return "";
  BallotList unchecked;
  for (const std::string& part : batch::list_user_mutations(mutation)) {
    if (!check_mutation(shard_id, part, checked, inherited_micros, unchecked)) return "";
  }
  return unchecked.ballots().empty() ? std::nullopt : std::optional(unchecked.SerializeAsString());
}

// A repetition changes only the high bits of its counter.
const BarrierTable::Entry* BarrierTable::find_own_entry(ShardId shard_id, PartitionHash partition,
                                                        const Version& version) const {
  const Entry* own_entry = nullptr;
  for (const auto& [key, entry] :
       find_entries(entries_, shard_id, partition, version.clock_micros, version.clock_micros)) {
    if (entry.is_list_edit && entry.version.writer_id == version.writer_id &&
        entry.version.logical_counter % kTimelyRank == version.logical_counter % kTimelyRank) {
      own_entry = &entry;
    }
  }
  return own_entry;
}

AcceptorReply::ReservationState BarrierTable::add_claim(ShardId shard_id, const Claim& claim) {
  if (claim.min_micros() <= removed_micros_[to_underlying(shard_id)]) return AcceptorReply::OVERLOADED;
  const Version version = decode_version(claim.version());
  const Entry* own_entry = find_own_entry(shard_id, claim.partition_hash(), version);
  const uint32_t commutation_class = own_entry != nullptr ? own_entry->commutation.get_unlimited_class() : 0;
  std::optional<Footprint> cells;
  for (const auto& [key, entry] : find_entries(entries_, shard_id, claim.partition_hash(), claim.min_micros())) {
    // A higher barrier judges the write itself, but a ballot does not show when its operations started.
    if (entry.version > version && (entry.is_list_edit || !claim.is_conditional())) continue;
    if (entry.version.writer_id == version.writer_id && entry.connection_id == claim.connection_id()) continue;
    if (commutation_class != 0 && entry.commutation.get_unlimited_class() == commutation_class) continue;
    if (!cells) {
      cells = compute_claimed_cells(claim);
      if (own_entry != nullptr) merge_footprints(*cells, parse_footprint(own_entry->footprint));
    }
    if (do_footprints_overlap(parse_footprint(entry.footprint), *cells)) return AcceptorReply::OVERTAKEN;
  }
  return claims_.add_claim(shard_id, claim, commutation_class);
}

bool BarrierTable::check_mutation(ShardId shard_id, std::string_view mutation, const BallotList& checked,
                                  ClockMicros inherited_micros, BallotList& unchecked) const {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  const Version& version = header.version;
  if (version.clock_micros <= std::max(inherited_micros, removed_micros_[to_underlying(shard_id)])) return false;
  if (!claims_.try_admit_write(shard_id, header, mutation)) return false;
  const PartitionHash partition = replication::hash_written_partition(header);
  const auto entries = find_entries(entries_, shard_id, partition, version.clock_micros);
  if (entries.first == entries.last) return true;

  const Entry* own_entry = find_own_entry(shard_id, partition, version);
  const auto commutes_with = [own_entry](const Entry& edit) {
    return own_entry != nullptr &&
           (edit.version.clock_micros == own_entry->version.clock_micros ||
            own_entry->commutation.commutes_with(edit.commutation.class_id, edit.version.clock_micros));
  };
  const ClockMicros checked_micros = find_highest_ballot(checked, partition);
  Footprint footprint;
  add_to_footprint(footprint, mutation);
  ClockMicros ballot_micros = 0;
  for (const auto& [key, entry] : entries) {
    const bool is_exempt = entry.is_list_edit ? commutes_with(entry) : entry.version.clock_micros <= checked_micros;
    if (is_exempt || entry.version < version || !do_footprints_overlap(parse_footprint(entry.footprint), footprint))
      continue;
    if (entry.is_list_edit) return false;
    ballot_micros = entry.version.clock_micros;
  }
  if (ballot_micros == 0) return true;
  BallotList::Ballot& ballot = *unchecked.add_ballots();
  ballot.set_partition_hash(partition);
  ballot.set_ballot_micros(ballot_micros);
  return true;
}

void BarrierTable::remove_old_entries() {
  const MonotonicTime now = scheduler_.get_time();
  for (; !expiries_.empty() && (expiries_.front().time <= now || used_bytes_ > budget_bytes_); expiries_.pop_front()) {
    const auto [shard_id, partition, version_micros] = expiries_.front().entry->first;
    ClockMicros& removed_micros = removed_micros_[to_underlying(shard_id)];
    removed_micros = std::max(removed_micros, version_micros);
    if (!expiries_.front().entry->second.removed_element_hashes.empty()) {
      ClockMicros& forgotten_micros = forgotten_removal_micros_[to_underlying(shard_id)];
      forgotten_micros = std::max(forgotten_micros, version_micros);
    }
    used_bytes_ -= expiries_.front().size_bytes;
    entries_.erase(expiries_.front().entry);
  }
  if (expiries_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  scheduler_.schedule_task(kExpiryInterval, [this] {
    is_expiry_scheduled_ = false;
    remove_old_entries();
  });
}

ClockMicros find_highest_ballot(const BallotList& ballots, PartitionHash partition) {
  ClockMicros ballot_micros = 0;
  for (const BallotList::Ballot& ballot : ballots.ballots()) {
    if (ballot.partition_hash() == partition)
      ballot_micros = std::max<ClockMicros>(ballot_micros, ballot.ballot_micros());
  }
  return ballot_micros;
}

}  // namespace tidemark::serial
