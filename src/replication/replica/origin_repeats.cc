// How an Origin checks and watches late writes, and lets a repeated attempt share the entry of the first one
// (docs/write-order.md).
#include <algorithm>

#include "replication/lease/floor_lease.h"
#include "replication/replica/origin.h"
#include "replication/replica/write_reply.h"

namespace tidemark::replication {
namespace {

// Bounds the memory of the attempts that wait while the shard has no quorum.
constexpr size_t kMaxRepeatedAttemptsPerEntry = 4;

}  // namespace

void Origin::check_late_write(NodeId sender_id, const LateWriteCheckMessage& check, bool is_retry) {
  const WriteRequestMessage& request = check.write;
  const Requester requester{sender_id, request.request_id, request.coordinator_region};
  const auto send_state = [&](WriteState state, Sequence sequence = 0) {
    send_write_reply(state_, requester, {.state = state, .region = context_.region, .sequence = sequence});
  };
  const std::chrono::microseconds age(check.max_visible_micros - request.version_micros);
  if (is_retry && request.coordinator_region == context_.region &&
      !context_.retry_gate.try_admit_retry(age, context_.scheduler.get_time())) {
    return send_state(WriteState::kOverloaded);
  }
  const RecentWrites* writes = state_.streams.find_recent_writes();
  if (writes == nullptr || !state_.lifecycle.is_active() || state_.streams.is_own_tail_open() ||
      !is_well_formed_mutation(request.mutation) || !writes->covers_version(request.version_micros)) {
    return send_state(WriteState::kUnavailable);
  }
  const RelatedWrites related = writes->find_related_writes(request.mutation, check.max_visible_micros);
  const Sequence sequence = related.attempt_sequence;
  if (sequence == 0 || !may_join_attempts(request))
    return send_state(related.has_concurrent_write ? WriteState::kContested : WriteState::kUncontested);
  if (related.has_later_write) return send_state(WriteState::kContested, sequence);
  if (std::ranges::binary_search(pending_, sequence, {}, &PendingEntry::sequence) &&
      repeated_attempts_.size() < kMaxRepeatedAttemptsPerEntry * pending_.size()) {
    repeated_attempts_.emplace(sequence, requester);
  } else {
    answer_repeated_attempt(requester, sequence);
  }
}

void Origin::watch_for_successor(NodeId sender_id, const LateWriteCheckMessage& check) {
  const WriteRequestMessage& request = check.write;
  if (!state_.lifecycle.is_active() || !is_well_formed_mutation(request.mutation)) return;
  state_.streams.get_successor_watches().add_watch(
      request.mutation, check.max_visible_micros, context_.scheduler.get_time() + context_.options.request_timeout,
      [this, requester = Requester{sender_id, request.request_id}](const Entry& successor) {
        if (!state_.lifecycle.is_active()) return;
        send_write_reply(
            state_, requester,
            {.state = WriteState::kSuperseded, .region = successor.stream, .sequence = successor.sequence});
      });
}

bool Origin::may_join_attempts(const WriteRequestMessage& request) {
  return request.coordinator_region == context_.region &&
         find_refusal(context_.read_clock()) != WriteState::kUnavailable &&
         !is_write_fenced(request, state_.shard_id, context_.store) &&
         !exceeds_floor_lease(request, context_.floor_sync_micros);
}

void Origin::answer_repeated_attempts(const PendingEntry& committed, bool is_fenced) {
  const Sequence sequence = committed.sequence;
  if (is_fenced || sequence != unfenced_commits_.through + 1) unfenced_commits_.after = sequence - (is_fenced ? 0 : 1);
  unfenced_commits_.through = sequence;
  while (!repeated_attempts_.empty() && repeated_attempts_.begin()->first <= sequence) {
    const auto attempt = repeated_attempts_.extract(repeated_attempts_.begin());
    answer_repeated_attempt(attempt.mapped(), attempt.key());
  }
}

void Origin::answer_repeated_attempt(const Requester& requester, Sequence sequence) {
  const bool is_committed = unfenced_commits_.contains_successor(sequence - 1);
  send_write_reply(state_, requester,
                   {.state = is_committed ? WriteState::kCommitted : WriteState::kContested,
                    .region = context_.region,
                    .sequence = sequence});
}

}  // namespace tidemark::replication
