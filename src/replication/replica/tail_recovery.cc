#include "replication/replica/tail_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/write_timeouts.h"

namespace tidemark::replication {
namespace {

// Per stream, recipient and status interval.
constexpr size_t kMaxOfferBytes = size_t{1} << 20;

}  // namespace

void TailRecovery::fence_own_tail() {
  // The first entry of a boot is synced before it is sent, so an empty stream has no tail.
  const Sequence logged = state_.streams.get_logged()[context_.region];
  if (logged == 0 || !state_.lifecycle.is_joined()) return;
  Vector fences{};
  fences[context_.region] = logged + kRunDistance;
  state_.streams.raise_tail_fences(fences);
  state_.streams.mark_tail_fences_durable(fences);  // Every later boot derives at least this fence.
}

void TailRecovery::advance_recovery() {
  StreamSet& streams = state_.streams;
  if (!state_.lifecycle.is_replicating()) return;
  for (const RegionIndex stream : get_other_regions(context_.region)) discard_orphaned_entries(stream);
  if (!streams.is_own_tail_open()) return origin_.start_run();
  const RegionIndex own_region = context_.region;
  const Sequence end = origin_.get_contiguous_end();
  const auto [first, second] = get_other_regions(own_region);
  const auto get_applied = [&](const Peer& peer) { return peer.is_verified ? peer.applied[own_region] : 0; };
  const Sequence applied = std::max(get_applied(state_.peers[first]), get_applied(state_.peers[second]));
  if (applied > end) return streams.fetch_own_entries(applied);
  for (const RegionIndex region : {first, second}) {
    const Peer& peer = state_.peers[region];
    if (!peer.is_verified) continue;
    if (state_.lifecycle.is_active() && peer.phase == ReplicaPhase::kActive &&
        peer.tail_fences[own_region] >= streams.get_tail_fences()[own_region] &&
        end >= std::max(peer.logged[own_region], streams.get_logged()[own_region])) {
      spdlog::debug("stream tail recovered: shard={} stream={} end={} peer_region={}", to_underlying(state_.shard_id),
                    own_region, end, region);
      streams.close_own_tail();
      return origin_.start_run();
    }
  }
}

// A second copy of an orphaned entry would have come with its predecessors. Both peers have reported all that they can
// ever accept below the tail fence, and neither has lost such a copy: its LogRepair would not have finished.
void TailRecovery::discard_orphaned_entries(RegionIndex stream) {
  const UnconfirmedEntries& unconfirmed = state_.streams.get_unconfirmed_entries(stream);
  const Sequence last_sequence = unconfirmed.get_last_sequence();
  if (last_sequence == 0) return;
  Sequence reachable_end = state_.streams.get_confirmed()[stream];
  for (const RegionIndex region : get_other_regions(context_.region)) {
    const Peer& peer = state_.peers[region];
    if (!peer.is_verified || !peer.is_active || peer.tail_fences[stream] < last_sequence) return;
    reachable_end = std::max(reachable_end, peer.logged[stream]);
  }
  for (const OwnedEntry& element : unconfirmed.get_elements()) {
    const Entry entry = element.get_entry();
    if (entry.get_committed() > reachable_end) return;  // A committed entry is lost, which needs `tidemark recover`.
    if (entry.get_previous() == reachable_end) reachable_end = entry.sequence;
  }
  if (reachable_end >= last_sequence) return;
  spdlog::warn("discarding uncommitted entries after a damaged log record: shard={} stream={} after_sequence={}",
               to_underlying(state_.shard_id), stream, reachable_end);
  state_.streams.discard_unconfirmed_entries(stream, reachable_end);
}

void TailRecovery::send_offers() {
  if (!state_.lifecycle.is_joined() || is_displaced(state_.lifecycle.get_phase())) return;
  for (const RegionIndex stream : get_other_regions(context_.region)) {
    for (const RegionIndex recipient : get_other_regions(context_.region)) send_offers(stream, recipient, kOfferDelay);
  }
}

void TailRecovery::send_offers(RegionIndex stream, RegionIndex recipient, Duration min_age) {
  // A fenced copy would commit the entry, and then seem to hold a write that the others lack.
  if (state_.peers.get_holder(recipient).is_vacant()) return;
  size_t size_bytes = 0;
  const Sequence confirmed = state_.streams.get_confirmed()[stream];
  for (const UnconfirmedEntries::Element& element : state_.streams.get_unconfirmed_entries(stream).get_elements()) {
    if (size_bytes >= kMaxOfferBytes || context_.scheduler.get_time() - element.log_time < min_age) return;
    Entry entry = element.get_entry();
    // Raises the entry's commit index to what this replica has confirmed since.
    entry.uncommitted_span = entry.get_previous() - std::clamp(confirmed, entry.get_committed(), entry.get_previous());
    if (entry.sequence <= state_.peers[recipient].applied[stream]) continue;
    size_bytes += entry.mutation.size();
    context_.send_message(state_.peers.get_holder(recipient).node_id, state_.shard_id, MessageType::kOffer,
                          OfferMessage{context_.region, state_.peers.get_own_holder().generation, entry});
  }
}

void TailRecovery::handle_offer(NodeId sender_id, const OfferMessage& offer) {
  const Entry& entry = offer.entry;
  if (offer.region >= kReplicaCount || offer.region == context_.region || !entry.is_valid() || entry.span != 1 ||
      !state_.lifecycle.can_catch_up() || state_.lifecycle.is_changing_holder() || context_.is_disk_overloaded()) {
    return;
  }
  StreamSet& streams = state_.streams;
  const Holder& sender = state_.peers.get_holder(offer.region);
  if (sender.node_id != sender_id || sender.generation != offer.generation || !state_.peers[offer.region].is_verified ||
      streams[entry.stream].get_applied().contains(entry.sequence)) {
    return;
  }
  if (entry.stream == context_.region) return handle_own_entry(entry);
  if (streams.get_unconfirmed_entries(entry.stream).contains_entry(entry.sequence)) {
    return streams.confirm_entries(entry.stream, entry.sequence);
  }
  const bool has_predecessors =
      entry.get_previous() <=
      std::max({entry.get_committed(), accepted_through_[entry.stream], streams.get_logged()[entry.stream]});
  // An acceptance voids the jump with which a restarted origin may have skipped the entry.
  const bool is_fenced = entry.sequence <= streams.get_tail_fences()[entry.stream] &&
                         !state_.seals.is_being_sealed(entry.stream, entry.sequence);
  const bool is_lost_here =
      streams.is_log_damaged() && is_followed_in_run(entry.sequence, streams.get_past_commits()[entry.stream]);
  if (streams.is_known_committed(entry) || is_lost_here ||
      (state_.lifecycle.is_replicating() && has_predecessors && !is_fenced)) {
    commit_entry(entry);
  }
}

void TailRecovery::handle_own_entry(const Entry& entry) {
  const StreamSet& streams = state_.streams;
  if (state_.lifecycle.is_replicating()) {
    if (streams.is_own_tail_open() && entry.get_previous() == origin_.get_contiguous_end())
      origin_.inherit_entry(entry);
    return;
  }
  // A rebuild or a log repair continues the stream from the highest entry that either peer holds.
  const auto [first, second] = get_other_regions(context_.region);
  if ((!state_.lifecycle.is_joined() || streams.is_log_damaged()) && state_.peers[first].is_verified &&
      state_.peers[second].is_verified &&
      (streams.is_known_committed(entry) || is_followed_in_run(entry.sequence, streams.get_overdue()[entry.stream]))) {
    commit_entry(entry);
  }
}

void TailRecovery::commit_entry(const Entry& entry) {
  spdlog::debug("offer accepted: shard={} region={} stream={} sequence={}", to_underlying(state_.shard_id),
                context_.region, entry.stream, entry.sequence);
  accepted_through_[entry.stream] = std::max(accepted_through_[entry.stream], entry.sequence);
  context_.log_writer.append_record(RecordType::kEntry, state_.shard_id, entry,
                                    [this](LogPosition position, std::string_view body) {
                                      const Entry logged = decode_logged_entry(body, position);
                                      state_.streams.index_entry(logged, position);
                                      state_.streams.apply_live_entry(logged);
                                    });
}

}  // namespace tidemark::replication
