// How an Origin sends, resends and confirms its entries.
#include <algorithm>

#include "base/backoff.h"
#include "base/counter.h"
#include "replication/replica/origin.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {
namespace {

// Bounds what a peer keeps unconfirmed, and how far a crash can set the stream back.
constexpr size_t kMaxUnsyncedBytes = size_t{8} << 20;
static_assert(kMaxUnsyncedBytes / kPendingOverheadBytes < kRunDistance / 2);

// A larger entry fills a packet by itself.
constexpr size_t kMaxQueuedEntryBytes = 1024;

// For this long after the farther peer has completed a quorum, it syncs at once too.
constexpr Duration kFarUrgencyDuration = std::chrono::milliseconds(250);

const Counter kResentEntries("resent_entries_total", "Entries that were sent to a peer again.");

bool is_farther_peer(const std::array<Duration, kReplicaCount>& round_trips, RegionIndex region) {
  return round_trips[region] >= std::ranges::min(round_trips) + kFarPeerSyncDelay;
}

}  // namespace

// The first entry of a run is synced first, so that a tail always continues the origin's log. So is a drop fence, whose
// acknowledgement says that the peer has applied it.
bool Origin::can_send_early(const PendingEntry& pending) const {
  return has_appended_since_boot_ && pending.sequence == pending.previous + 1 && !pending.is_unversioned &&
         unsynced_bytes_ <= kMaxUnsyncedBytes;
}

void Origin::measure_peers() {
  round_trips_.fill(kMaxResendTimeout);
  for (const RegionIndex region : get_other_regions(context_.region)) {
    if (!state_.peers[region].accepts_entries()) continue;
    const LinkStatus link = context_.get_link_status(state_.peers.get_holder(region).node_id);
    if (link.state == LinkState::kUp) round_trips_[region] = link.round_trip;
  }
}

void Origin::send_new_entries() {
  for (; sent_count_ < pending_.size(); ++sent_count_) {
    PendingEntry& pending = pending_[sent_count_];
    if (!is_synced(pending)) {
      if (!can_send_early(pending)) return;
      sent_early_through_ = pending.sequence;
    }
    pending.send_time = context_.coarse_clock.get_time();
    for (const RegionIndex region : get_other_regions(context_.region)) send_entry(pending, region);
    if (pending.reply_mode >= ReplyMode::kAcceptance) send_reply(pending, WriteState::kAccepted, 0);
    if (!is_resend_check_scheduled_) schedule_resend_check(get_resend_timeout());
  }
}

void Origin::defer_confirmation() {
  if (std::min(get_confirmed(), sent_early_through_) <= announced_through_ ||
      std::exchange(is_confirmation_deferred_, true))
    return;
  context_.due_confirmations.add_item(state_.shard_id);
}

void Origin::send_confirmation() {
  if (!std::exchange(is_confirmation_deferred_, false)) return;
  const bool is_prompt = std::exchange(announced_through_, get_confirmed()) < prompt_through_;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    context_.queue_message(state_.peers.get_holder(region).node_id, state_.shard_id, MessageType::kConfirmation,
                           ConfirmationMessage{context_.region, announced_through_},
                           is_prompt ? Duration{} : get_confirmation_delay(round_trips_[region]));
  }
}

void Origin::handle_acknowledgement(const AcknowledgementMessage& acknowledgement) {
  if (!state_.accept_header(acknowledgement.header)) return;
  const RegionIndex region = acknowledgement.header.region;
  if (sent_count_ > 0 && acknowledgement.through >= pending_.front().sequence) {
    context_.delivery_progress[state_.peers.get_holder(region).node_id] = {get_last_send_time(region),
                                                                           context_.coarse_clock.get_time()};
  }
  record_acknowledgement(acknowledgement);
  const size_t pending_count = pending_.size();
  commit_entries();
  if (pending_.size() < pending_count && is_farther_peer(round_trips_, acknowledgement.header.region)) {
    context_.far_commit_time = context_.coarse_clock.get_time();
  }
  if (!acknowledgement.has_gap) return;
  // The entries that were in flight behind the gap are refused too; one resend per round trip serves them all.
  const Duration round_trip = context_.get_link_status(state_.peers.get_holder(region).node_id).round_trip;
  const Duration interval = round_trip + kMinResendTimeout / 2 + get_transfer_allowance(context_.pending_bytes);
  if (context_.scheduler.get_time() - resend_times_[region] > std::min(interval, kMaxResendTimeout)) {
    resend_pending(region);
  }
}

void Origin::resend_pending(RegionIndex peer_region) {
  resend_times_[peer_region] = context_.scheduler.get_time();
  for (size_t index = 0; index < sent_count_; ++index) {
    if (!send_entry(pending_[index], peer_region)) return;
    kResentEntries.add_count();
  }
}

bool Origin::send_entry(const PendingEntry& pending, RegionIndex peer_region) {
  const Peer& peer = state_.peers[peer_region];
  if (!state_.lifecycle.is_replicating() || !peer.is_verified || !peer.is_active) return false;
  const bool may_answer = !pending.is_unversioned && (pending.reply_mode == ReplyMode::kReceipt ||
                                                      pending.reply_mode == ReplyMode::kAcceptanceAndCopies);
  const NodeId peer_id = state_.peers.get_holder(peer_region).node_id;
  AppendMessage append{state_.make_header(peer_region), may_answer ? pending.requester : Requester{},
                       make_entry(pending)};
  append.set_term(state_.seals.get_durable_record(context_.region).term);
  if (is_synced(pending)) return context_.send_message(peer_id, state_.shard_id, MessageType::kAppend, append);
  const bool is_urgent = pending.is_awaited || !is_farther_peer(round_trips_, peer_region) ||
                         pending.send_time < context_.far_commit_time + kFarUrgencyDuration;
  const bool is_queued = !is_urgent && context_.append_interval.get_average() < kBusyAppendInterval &&
                         pending.mutation.size() <= kMaxQueuedEntryBytes;
  const Duration sync_delay = is_urgent ? Duration{} : kFarPeerSyncDelay - (is_queued ? kFarPeerSendDelay : Duration{});
  const EarlyAppendMessage early{pending.previous - std::min(pending.previous, get_confirmed()),
                                 static_cast<uint16_t>(to_micros(sync_delay)), append};
  if (!is_queued) return context_.send_message(peer_id, state_.shard_id, MessageType::kEarlyAppend, early);
  context_.queue_message(peer_id, state_.shard_id, MessageType::kEarlyAppend, early, kFarPeerSendDelay);
  return true;
}

void Origin::schedule_resend_check(Duration delay) {
  if (std::exchange(is_resend_check_scheduled_, true)) return;
  // Rounded up, so that the checks of all shards share a wake-up.
  delay += kMinResendTimeout - (context_.scheduler.get_time() + delay).time_since_epoch() % kMinResendTimeout;
  context_.scheduler.schedule_task(delay, state_.lifetime.guard_callback([this] { check_resend(); }));
}

void Origin::check_resend() {
  is_resend_check_scheduled_ = false;
  if (sent_count_ == 0) return;
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration remaining = pending_.front().send_time + get_resend_timeout() - now;
  if (remaining > Duration{}) return schedule_resend_check(remaining);
  const bool is_overdue =
      RetryBudget::is_overdue(now - pending_.front().send_time, context_.commit_latency.get_average());
  if (is_queued_behind_earlier_entries() || !(is_overdue || context_.retry_budget.try_take_retries(sent_count_, now)))
    return schedule_resend_check(kMinResendTimeout);
  for (const RegionIndex region : get_other_regions(context_.region)) {
    if (context_.relay_transport.has_unanswered_backlog(state_.peers.get_holder(region).node_id)) continue;
    if (now - resend_times_[region] >= get_resend_timeout()) resend_pending(region);
  }
  ++resend_count_;
  schedule_resend_check(get_resend_timeout());
}

MonotonicTime Origin::get_last_send_time(RegionIndex peer_region) const {
  return std::max(pending_.front().send_time, resend_times_[peer_region]);
}

// A link delivers in order. While a peer keeps acknowledging earlier transmissions of other shards, a resend would only
// add duplicates to the link's queue.
bool Origin::is_queued_behind_earlier_entries() const {
  return std::ranges::any_of(get_other_regions(context_.region), [this](RegionIndex region) {
    const auto found = context_.delivery_progress.find(state_.peers.get_holder(region).node_id);
    if (found == context_.delivery_progress.end() || !state_.peers[region].accepts_entries()) return false;
    const auto& [send_time, acknowledgement_time] = found->second;
    return send_time <= get_last_send_time(region) && acknowledgement_time > get_last_send_time(region) &&
           context_.scheduler.get_time() - acknowledgement_time < get_resend_timeout() / 2;
  });
}

Duration Origin::get_resend_timeout() const {
  const Duration timeout =
      kMinResendTimeout + 2 * context_.commit_latency.get_average() + get_transfer_allowance(context_.pending_bytes);
  return Backoff{timeout, kMaxResendTimeout}.get_delay(resend_count_);
}

}  // namespace tidemark::replication
