#include "cluster/scrub/scrub_call.h"

#include <algorithm>

namespace tidemark::cluster {
namespace {

absl::StatusOr<ScrubReply> decode_reply(const absl::StatusOr<replication::CallReply>& result) {
  if (!result.ok()) return result.status();
  ScrubReply reply;
  const bool is_parsed = reply.ParseFromString(result->payload);
  if (is_parsed && reply.has_no_copy()) return absl::NotFoundError(reply.error());
  if (is_parsed && reply.is_not_closed()) return absl::OutOfRangeError(reply.error());
  if (is_parsed && !reply.error().empty()) return absl::UnavailableError(reply.error());
  if (!is_parsed || reply.applied_before_size() != kReplicaCount || reply.applied_after_size() != kReplicaCount) {
    return absl::InternalError("malformed scrub reply");
  }
  reply.set_epoch(result->epoch);
  return reply;
}

}  // namespace

void call_scrub_service(replication::ShardClient& client, ShardId shard_id, RegionIndex replica,
                        const ScrubRequest& request, ScrubCallback on_done, Duration timeout) {
  client.call_replica(shard_id,
                      {.replica = replica,
                       .service_id = replication::ServiceId::kScrub,
                       .payload = request.SerializeAsString(),
                       .timeout = timeout},
                      [on_done = std::move(on_done)](const absl::StatusOr<replication::CallReply>& result) mutable {
                        on_done(decode_reply(result));
                      });
}

bool covers_vector(absl::Span<const uint64_t> applied, absl::Span<const uint64_t> other_applied) {
  return other_applied.empty() ||
         std::equal(applied.begin(), applied.end(), other_applied.begin(), other_applied.end(), std::greater_equal<>());
}

bool covers_reply(absl::Span<const uint64_t> applied, const ScrubReply& reply) {
  return covers_vector(applied, reply.applied_after()) && covers_vector(applied, reply.visible());
}

}  // namespace tidemark::cluster
