#include "replication/replica/absence_monitor.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {
namespace {

const Counter kEvictions("replica_evictions_total", "Absent replicas that this node has evicted, so as to purge");

}  // namespace

void AbsenceMonitor::check_peers() {
  state_.evictable_peers.reset();
  if (!context_.format_gate.is_active(format::kFormat5)) return;
  const MonotonicTime now = context_.scheduler.get_time();
  for (const RegionIndex region : get_other_regions(context_.region)) {
    record_contact(region, now);
    if (!is_closure_behind(region)) closing_times_[region] = now;
    // The copy that `tidemark recover` has left out may still be merged, with writes of any version.
    if (state_.peers.get_holder(region).disk_id == kVacantDiskId) continue;
    const RegionIndex partner_region = get_third_region(region, context_.region);
    const Peer& partner = state_.peers[partner_region];
    const Duration timeout = context_.options.closed_timestamp_lag / 2;
    const bool is_absent = now - contacts_[region]->voting_time >= timeout && !partner.voting_peers[region];
    const bool is_stalled = now - closing_times_[region] >= timeout + state_.get_status_timeout();
    if ((!is_absent && !is_stalled) || !state_.is_peer_voting(partner_region)) continue;
    const std::optional<ClockMicros> now_micros = context_.read_clock();
    if (!now_micros) continue;
    sealer_.close_stream(region, *now_micros);
    if (!is_absent) continue;
    sealer_.commit_tail(region, *now_micros);
    state_.evictable_peers[region] = is_evictable(region, now);
    // A status that has waited for a paused process may be older than this replica's own eviction.
    const bool is_report_recent = partner.clock_micros + to_micros(state_.get_status_timeout()) > *now_micros;
    if (state_.evictable_peers[region] && partner.evictable_peers[region] && is_report_recent &&
        partner.holders[region] == state_.peers.get_holder(region)) {
      evict_peer(region);
    }
  }
}

void AbsenceMonitor::record_contact(RegionIndex region, MonotonicTime now) {
  std::optional<Contact>& contact = contacts_[region];
  const Peer& peer = state_.peers[region];
  const bool starts_again = !contact || !state_.lifecycle.is_active() || state_.is_peer_voting(region);
  const bool is_heard = peer.boot_id != 0 && now - peer.status_time <= state_.get_status_timeout();
  // The holder that follows a vacant one has a full period.
  if (!starts_again && !is_heard && !state_.peers.get_holder(region).is_vacant()) return;
  contact = {starts_again ? now : contact->voting_time, now, context_.log.get_end_position(),
             state_.seals.get_settled_term(region)};
}

// The closable times of healthy replicas differ by up to one step, which is the lag. A peer's stream that the others
// have closed still counts as behind while its own closable time is, so that later steps need no timeout.
bool AbsenceMonitor::is_closure_behind(RegionIndex region) const {
  if (!state_.lifecycle.is_active() || !state_.is_peer_voting(region)) return false;
  ClockMicros peer_micros = state_.peers[region].closable_micros;
  if (!state_.streams.is_behind(region))
    peer_micros = std::min(peer_micros, state_.streams[region].get_closed_micros());
  const Peer& partner = state_.peers[get_third_region(region, context_.region)];
  return std::min(state_.streams.get_closable_micros(), partner.closable_micros) >
         peer_micros + to_micros(context_.options.closed_timestamp_lag * 3 / 2 + context_.options.status_interval);
}

bool AbsenceMonitor::is_evictable(RegionIndex region, MonotonicTime now) const {
  const Contact& contact = *contacts_[region];
  // After the seal, both remaining replicas hold every committed entry of the peer's stream. The peer may still hold
  // the only intact copy of a damaged range.
  return now - contact.time > context_.options.min_eviction_delay &&
         context_.log.get_end_position() - contact.log_position > context_.options.log_cap_bytes &&
         state_.seals.get_settled_term(region) > contact.settled_term &&
         state_.streams.get_flushed_closed_micros() > state_.get_purge_horizon() &&
         !context_.store.is_shard_damaged(state_.shard_id);
}

void AbsenceMonitor::evict_peer(RegionIndex region) {
  const Holder holder = state_.peers.get_holder(region);
  spdlog::info("evicting an absent replica, which must be rebuilt: shard={} node={} log_cap_bytes={}",
               to_underlying(state_.shard_id), to_underlying(holder.node_id), context_.options.log_cap_bytes);
  kEvictions.add_count();
  state_.peers.adopt_holder(region, {holder.generation + 1, holder.node_id, kEvictedDiskId, holder.move_count});
  state_.evictable_peers.reset();
  state_.log_state([this] { peer_tracker_.broadcast_status(); });
}

}  // namespace tidemark::replication
