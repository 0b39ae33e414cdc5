#include "replication/replica/follower.h"

#include <algorithm>

#include "replication/replica/write_reply.h"

namespace tidemark::replication {

void Follower::handle_append(const AppendMessage& append) {
  if (!check_append(append)) return;
  handle_confirmation(append.entry.get_previous());
  handle_confirmation(append.entry.sequence);
  if (!accept_entry(append, append.get_coordinator_region())) return;
  log_entry<RecordType::kEntry>(append, Duration{});
}

void Follower::handle_early_append(const EarlyAppendMessage& early) {
  const AppendMessage& append = early.append;
  if (!check_append(append) || append.entry.span != 1 || early.unconfirmed_span > append.entry.uncommitted_span) return;
  handle_confirmation(append.entry.get_previous() - early.unconfirmed_span);
  if (append.entry.sequence <= state_.streams.get_tail_fences()[origin_region_]) return;
  if (!accept_entry(append, append.get_coordinator_region().value_or(origin_region_))) return;
  log_entry<RecordType::kUnconfirmedEntry>(append, std::chrono::microseconds(early.sync_delay_micros));
}

void Follower::handle_confirmation(Sequence sequence) {
  if (!state_.lifecycle.is_replicating()) return;
  state_.streams.confirm_entries(origin_region_, sequence);
  answer_home_writes();
}

bool Follower::check_append(const AppendMessage& append) {
  const Entry& entry = append.entry;
  if (!entry.is_valid() || !state_.lifecycle.is_replicating() || entry.stream != origin_region_ ||
      !state_.accept_header(append.header)) {
    return false;
  }
  state_.peers.record_commit_index(origin_region_, entry.get_committed());
  return append.term.value_or(0) >= state_.seals[origin_region_].term;
}

bool Follower::accept_entry(const AppendMessage& append, std::optional<RegionIndex> coordinator_region) {
  const Entry& entry = append.entry;
  if (context_.is_disk_overloaded()) return false;
  // An applied entry is still acknowledged, because the repair of the fences waits until its origin has applied it too.
  if (context_.store.may_lack_fences(state_.shard_id) && !entry.mutation.empty() &&
      entry.sequence > state_.streams[origin_region_].get_visible()) {
    return false;
  }
  if (entry.get_previous() > std::max(entry.get_committed(), accepted_through_)) {
    has_gap_ = true;
    defer_acknowledgement();
    return false;
  }
  if (entry.sequence <= accepted_through_) {
    // Logging a resent entry again would slow down the disk whose slowness caused the resend.
    if (entry.sequence <= durable_through_) defer_acknowledgement();
    return false;
  }
  accepted_through_ = entry.sequence;
  state_.streams.record_arrival(entry, {append.requester.node_id, append.requester.request_id, coordinator_region});
  return true;
}

template <RecordType kType>
void Follower::log_entry(const AppendMessage& append, Duration max_sync_delay) {
  LogWriter::Completion on_durable;
  if (append.requester.node_id == NodeId{}) {
    // Small enough for the callback's inline storage.
    on_durable = [this](LogPosition position, std::string_view body) {
      handle_durable_entry(kType, position, body, {});
    };
  } else {
    on_durable = [this, requester = append.requester](LogPosition position, std::string_view body) {
      handle_durable_entry(kType, position, body, requester);
    };
  }
  context_.log_writer.append_record(kType, state_.shard_id, append.entry, std::move(on_durable), max_sync_delay);
}

void Follower::handle_durable_entry(RecordType type, LogPosition position, std::string_view body,
                                    const Requester& requester) {
  const Entry entry = decode_logged_entry(body, position);
  StreamSet& streams = state_.streams;
  streams.index_entry(entry, position);
  const bool is_confirmed = type == RecordType::kEntry;
  const bool is_fenced =
      (is_confirmed ? streams.hold_entry(entry) : streams.add_unconfirmed_entry(entry)) == ApplyResult::kFenced;
  if (!fenced_sequences_.empty()) {
    fenced_sequences_.erase(
        fenced_sequences_.begin(),
        std::upper_bound(fenced_sequences_.begin(), fenced_sequences_.end(), entry.get_committed()));
  }
  if (entry.sequence > durable_through_) {
    durable_through_ = entry.sequence;
    if (is_fenced) fenced_sequences_.push_back(entry.sequence);
  }
  defer_acknowledgement();
  if (requester.node_id == NodeId{}) return;
  if (is_fenced) return send_reply(requester, WriteState::kFenced, entry.sequence);
  if (requester.region == context_.region) {
    home_writes_.push_back({entry.sequence, requester});
    return answer_home_writes();
  }
  send_reply(requester, is_confirmed ? WriteState::kCommitted : WriteState::kCopied, entry.sequence);
}

void Follower::answer_home_writes() {
  for (; !home_writes_.empty(); home_writes_.pop_front()) {
    const auto& [sequence, requester] = home_writes_.front();
    if (state_.streams.get_unconfirmed_entries(origin_region_).contains_entry(sequence)) return;
    state_.streams.apply_held_entries(origin_region_);
    if (state_.streams[origin_region_].has_entry(sequence)) send_reply(requester, WriteState::kCommitted, sequence);
  }
}

void Follower::send_reply(const Requester& requester, WriteState state, Sequence sequence) {
  send_write_reply(state_, requester,
                   {.state = state,
                    .region = origin_region_,
                    .sequence = sequence,
                    .clock_micros = context_.read_clock().value_or(0)});
}

void Follower::defer_acknowledgement() {
  if (!std::exchange(is_acknowledgement_deferred_, true))
    context_.due_acknowledgements.add_item({state_.shard_id, origin_region_});
}

void Follower::send_acknowledgement(ClockMicros clock_micros) {
  if (!std::exchange(is_acknowledgement_deferred_, false) || !state_.peers[origin_region_].is_verified) return;
  context_.send_message(
      state_.peers.get_holder(origin_region_).node_id, state_.shard_id, MessageType::kAcknowledgement,
      AcknowledgementMessage{state_.make_header(origin_region_), durable_through_, std::exchange(has_gap_, false),
                             clock_micros, fenced_sequences_, state_.streams.get_ballot_micros()});
}

}  // namespace tidemark::replication
