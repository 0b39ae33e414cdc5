#include "serial/reservation_table.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "serial/claim_table.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

constexpr size_t kEntryOverheadBytes = 240;
constexpr Duration kExpiryInterval = std::chrono::seconds(1);
// No write with a lower version can start after this time.
constexpr Duration kFinishedReaderLifetime = replication::Options{}.closed_timestamp_lag;

// Returns the iterators around the entries of `shard_id` with a version in [first_micros, end_micros).
template <typename Entries>
auto find_versions(Entries& entries, ShardId shard_id, ClockMicros first_micros, ClockMicros end_micros = UINT64_MAX) {
  return std::pair(entries.lower_bound({shard_id, first_micros, 0}), entries.lower_bound({shard_id, end_micros, 0}));
}

}  // namespace

bool ReservationTable::Entry::has_partition(std::string_view instance_key,
                                            const std::function<bool(const Reservation::Partition&)>& predicate) const {
  for (ByteReader reader(partitions); !reader.is_at_end();) {
    const bool is_same_instance = reader.read_sized() == instance_key;
    const std::string_view bytes = reader.read_sized();
    if (!is_same_instance) continue;
    Reservation::Partition partition;
    if (partition.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) && predicate(partition)) return true;
  }
  return false;
}

bool ReservationTable::Entry::conflicts_with(const Reservation& other, bool is_other_reader) const {
  if (!is_other_reader && !reads_cells) return false;
  return std::ranges::any_of(other.partitions(), [&](const Reservation::Partition& other_partition) {
    return has_partition(other_partition.instance_key(), [&](const Reservation::Partition& partition) {
      return is_other_reader ? do_footprints_overlap(partition.footprint(), other_partition.read_footprint())
                             : do_footprints_overlap(partition.read_footprint(), other_partition.footprint());
    });
  });
}

bool ReservationTable::has_other_attempt(const Entries& entries, ShardId shard_id, const Reservation& reservation) {
  if (!reservation.excludes_other_attempts()) return false;
  const std::pair<uint64_t, uint64_t> sender(reservation.sender().writer_id(), reservation.sender().connection_id());
  const auto [first, end] =
      find_versions(entries, shard_id, reservation.version_micros(), reservation.version_micros() + 1);
  return std::any_of(first, end, [&](const auto& element) {
    const Entry& other = element.second;
    return other.commutation.class_id == reservation.commutation_class() && other.sender != sender &&
           other.conflicts_with(reservation, /*is_other_reader=*/false);
  });
}

AcceptorReply::ReservationState ReservationTable::add_reservation(ShardId shard_id, const Reservation& reservation) {
  const ClockMicros version_micros = reservation.version_micros();
  const MonotonicTime now = scheduler_.get_time();
  const Commutation commutation = decode_commutation(reservation);
  const auto has_conflict = [&](const auto& range, bool is_reader) {
    return std::any_of(range.first, range.second, [&](const auto& element) {
      const Entry& other = element.second;
      const bool is_commuting = is_reader
                                    ? other.commutation.commutes_with(commutation.class_id, version_micros)
                                    : commutation.commutes_with(other.commutation.class_id, std::get<1>(element.first));
      return !is_commuting && (!is_reader || now < other.lease_end_time) &&
             other.conflicts_with(reservation, is_reader);
    });
  };
  Entry entry{commutation, std::ranges::any_of(reservation.partitions(), &Reservation::Partition::has_read_footprint),
              now + kReservationLifetime};
  if (has_other_attempt(finished_readers_, shard_id, reservation)) return AcceptorReply::OVERTAKEN;
  const bool is_blocked =
      (entry.reads_cells && has_conflict(find_versions(entries_, shard_id, 0, version_micros), true)) ||
      has_other_attempt(entries_, shard_id, reservation);
  const Entries::key_type key{shard_id, version_micros, reservation.id()};
  if (!entries_.contains(key)) {
    if (has_conflict(find_versions(entries_, shard_id, version_micros + 1), false) ||
        has_conflict(find_versions(finished_readers_, shard_id, version_micros + 1), false)) {
      return AcceptorReply::OVERTAKEN;
    }
    const TenantId tenant_id{reservation.tenant_id()};
    if (budget_.is_exhausted(tenant_id)) return AcceptorReply::OVERLOADED;
    for (Reservation::Partition partition : reservation.partitions()) {
      append_sized(entry.partitions, partition.instance_key());
      partition.clear_instance_key();
      append_sized(entry.partitions, partition.SerializeAsString());
    }
    if (reservation.has_sender())
      entry.sender.emplace(reservation.sender().writer_id(), reservation.sender().connection_id());
    entry.charge = budget_.charge_bytes(tenant_id, kEntryOverheadBytes + entry.partitions.capacity());
    entries_.emplace(key, std::move(entry));
    schedule_expiry();
  }
  entries_.at(key).lease_end_time = now + kReservationLease;
  return is_blocked ? AcceptorReply::BLOCKED : AcceptorReply::GRANTED;
}

void ReservationTable::remove_reservation(ShardId shard_id, const Reservation& release) {
  auto node = entries_.extract({shard_id, release.version_micros(), release.id()});
  if (node.empty() || !node.mapped().reads_cells || !release.has_effect()) return;
  node.mapped().expiry_time = scheduler_.get_time() + kFinishedReaderLifetime;
  finished_readers_.insert(std::move(node));
}

void ReservationTable::remove_closed_reservations(ShardId shard_id, ClockMicros closed_micros) {
  const auto [first, end] = find_versions(entries_, shard_id, 0, closed_micros + 1);
  entries_.erase(first, end);
}

void ReservationTable::find_reserved_cells(ShardId shard_id, std::string_view instance_key, ClockMicros ballot_micros,
                                           Selection selection, Footprint& cells) const {
  for (auto [position, end] = find_versions(entries_, shard_id, 0); position != end; ++position) {
    const auto& [key, entry] = *position;
    if (scheduler_.get_time() >= entry.lease_end_time) continue;
    if (std::get<1>(key) <= ballot_micros ? !selection.has_lower_writes
                                          : !selection.has_higher_readers || !entry.reads_cells)
      continue;
    entry.has_partition(instance_key, [&cells](const Reservation::Partition& partition) {
      merge_footprints(cells, partition.footprint());
      return true;
    });
  }
}

// The lease does not count: a committed batch is finished without its coordinator.
bool ReservationTable::blocks_claim(ShardId shard_id, const Claim& claim) const {
  const Version version = decode_version(claim.version());
  const auto [first, end] = find_versions(
      entries_, shard_id, std::min<ClockMicros>(claim.min_micros(), version.clock_micros), version.clock_micros + 1);
  const auto has_claimed_cells = [&claim](const Reservation::Partition& partition) {
    return do_footprints_overlap(partition.footprint(), compute_claimed_cells(claim));
  };
  return std::any_of(first, end, [&](const auto& element) {
    const Entry& entry = element.second;
    return entry.sender && *entry.sender != std::pair<uint64_t, uint64_t>(version.writer_id, claim.connection_id()) &&
           entry.has_partition(claim.instance_key(), has_claimed_cells);
  });
}

void ReservationTable::schedule_expiry() {
  if ((entries_.empty() && finished_readers_.empty()) || std::exchange(is_expiry_scheduled_, true)) return;
  scheduler_.schedule_task(kExpiryInterval, [this] {
    is_expiry_scheduled_ = false;
    const MonotonicTime now = scheduler_.get_time();
    for (Entries* entries : {&entries_, &finished_readers_})
      std::erase_if(*entries, [now](const auto& element) { return element.second.expiry_time <= now; });
    schedule_expiry();
  });
}

}  // namespace tidemark::serial
