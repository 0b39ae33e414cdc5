// The part of an Origin in write barriers (docs/conditional-writes.md).
#include "replication/replica/origin.h"
#include "replication/replica/write_reply.h"

namespace tidemark::replication {

bool Origin::refuse_below_barrier(const WriteRequestMessage& request, const Requester& requester) {
  if (request.version_micros == 0 || context_.barrier_source == nullptr) return false;
  const std::optional<std::string> barriers =
      context_.barrier_source->find_barriers(state_.shard_id, request.mutation, request.checked_barriers.value_or(""),
                                             state_.streams.get_inherited_barrier_micros());
  if (!barriers) return false;
  send_write_reply(state_, requester,
                   {.state = WriteState::kBelowBarrier,
                    .region = context_.region,
                    .attempt = request.attempt,
                    .ballot_micros = 0,
                    .barriers = *barriers});
  return true;
}

std::optional<Sequence> Origin::find_position(std::span<const PartitionHash> partitions) const {
  const StreamSet& streams = state_.streams;
  const Sequence end = std::max(streams.get_logged()[context_.region], pending_.empty() ? 0 : pending_.back().sequence);
  // Until the stream has jumped over its tail fence, a later boot may take further entries from a peer.
  const Sequence fence = streams.get_tail_fences()[context_.region];
  if (streams.is_own_tail_open() || streams.is_fetching_own_entries() || (fence != 0 && end <= fence))
    return std::nullopt;
  return streams.skip_unrelated_own_entries(end, partitions);
}

}  // namespace tidemark::replication
