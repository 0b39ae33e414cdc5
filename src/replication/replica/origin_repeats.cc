// How an Origin lets a client's repeated attempt share the entry of the first one (docs/write-order.md).
#include <algorithm>

#include "replication/lease/floor_lease.h"
#include "replication/replica/origin.h"
#include "replication/replica/write_reply.h"

namespace tidemark::replication {
namespace {

// Bounds the memory of the attempts that wait while the shard has no quorum.
constexpr size_t kMaxRepeatedAttemptsPerEntry = 4;

}  // namespace

void Origin::handle_repeated_attempt(NodeId sender_id, const WriteRequestMessage& request) {
  const Requester requester{sender_id, request.request_id, request.coordinator_region};
  const FirstAttempt first = find_first_attempt(request);
  if (!first.is_overwritten && std::ranges::binary_search(pending_, first.sequence, {}, &PendingEntry::sequence) &&
      repeated_attempts_.size() < kMaxRepeatedAttemptsPerEntry * pending_.size()) {
    repeated_attempts_.emplace(first.sequence, requester);
  } else {
    answer_repeated_attempt(requester, first);
  }
}

FirstAttempt Origin::find_first_attempt(const WriteRequestMessage& request) {
  const RecentWrites* writes = state_.streams.find_recent_writes();
  if (writes == nullptr || find_refusal(context_.read_clock()) == WriteState::kUnavailable ||
      !is_well_formed_mutation(request.mutation) || is_write_fenced(request, state_.shard_id, context_.store) ||
      exceeds_floor_lease(request, context_.floor_sync_micros)) {
    return {};
  }
  return writes->find_first_attempt(request.mutation);
}

void Origin::answer_repeated_attempts(const PendingEntry& committed, bool is_fenced) {
  const Sequence sequence = committed.sequence;
  if (is_fenced || sequence != unfenced_commits_.through + 1) unfenced_commits_.after = sequence - (is_fenced ? 0 : 1);
  unfenced_commits_.through = sequence;
  while (!repeated_attempts_.empty() && repeated_attempts_.begin()->first <= sequence) {
    const auto attempt = repeated_attempts_.extract(repeated_attempts_.begin());
    answer_repeated_attempt(attempt.mapped(), {attempt.key()});
  }
}

void Origin::answer_repeated_attempt(const Requester& requester, FirstAttempt first) {
  const bool is_committed =
      first.sequence != 0 && !first.is_overwritten && unfenced_commits_.contains_successor(first.sequence - 1);
  send_write_reply(state_, requester,
                   {.state = is_committed ? WriteState::kCommitted : WriteState::kUnmatched,
                    .region = context_.region,
                    .sequence = first.sequence});
}

}  // namespace tidemark::replication
