#include "replication/lease/floor_publisher.h"

namespace tidemark::replication {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(400);

}  // namespace

FloorPublisher::FloorPublisher(HostContext& context, CoordinatedShards& shards)
    : context_(context),
      shards_(shards),
      publications_(context.scheduler, std::bind_front(&FloorPublisher::wait_for_leases, this)) {}

void FloorPublisher::publish_floor(ShardId shard_id, Callback<ReadResult> on_done) {
  const RequestId id = context_.allocate_request_id();
  const MonotonicTime now = context_.scheduler.get_time();
  Publication& publication =
      publications_.insert_request(id, {shard_id, shards_[to_underlying(shard_id)].floor, std::move(on_done), now});
  send_requests(id, publication);
  wait_for_leases(id, publication);
}

void FloorPublisher::send_requests(RequestId id, Publication& publication) {
  CoordinatedShard& shard = shards_[to_underlying(publication.shard_id)];
  const ReadRequestMessage message{
      .request_id = id, .floor = publication.floor, .mode = ReadMode::kReportsLeases, .committed = shard.committed};
  publication.send_time = context_.scheduler.get_time();
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    context_.send_message(shard.select_route(context_, region), publication.shard_id, MessageType::kReadRequest,
                          message);
  }
}

bool FloorPublisher::handle_reply(const ReadReplyMessage& reply) {
  Publication* publication = publications_.find_request(reply.request_id);
  if (publication == nullptr) return false;
  if (reply.outcome != Outcome::kSuccess || reply.region >= kReplicaCount) return true;
  publication->covering_regions.set(reply.region);
  if (reply.lease_micros) publication->epochs[reply.region] = reply.probe->epoch;
  if (reply.region != context_.region && reply.lease_micros) {
    publication->lease_wait.record_report({reply.region, (*reply.lease_micros)[context_.region]}, reply.probe->epoch,
                                          context_.region, context_.scheduler.get_time());
  } else if (reply.region != context_.region) {
    publication->max_wait = kMaxLeaseDuration;  // The peer runs release 0.5.
  }
  wait_for_leases(reply.request_id, *publication);
  return true;
}

bool FloorPublisher::is_covered_with_home(const Publication& publication) const {
  const std::optional<uint64_t>& home_epoch = publication.epochs[context_.region];
  return publication.covering_regions[context_.region] &&
         std::ranges::any_of(get_other_regions(context_.region), [&](RegionIndex region) {
           const std::optional<uint64_t>& epoch = publication.epochs[region];
           return publication.covering_regions[region] && (!epoch || !home_epoch || epoch == home_epoch);
         });
}

void FloorPublisher::wait_for_leases(RequestId id, Publication& publication) {
  const MonotonicTime now = context_.scheduler.get_time();
  const MonotonicTime end_time = publication.lease_wait.get_end_time(publication.start_time, publication.max_wait);
  if (now >= end_time || is_covered_with_home(publication)) {
    Callback<ReadResult> on_done = std::move(publication.on_done);
    publications_.erase_request(id);
    return on_done({Outcome::kSuccess});
  }
  const MonotonicTime revocation_time = publication.start_time + kRevocationDelay;
  if (now < revocation_time) return publications_.set_timer(id, publication, std::min(end_time, revocation_time));
  if (!publication.covering_regions[context_.region])
    shards_[to_underlying(publication.shard_id)].revoke_lease(context_, publication.shard_id, now);
  if (now >= publication.send_time + kResendInterval) send_requests(id, publication);
  publications_.set_timer(id, publication, std::min(end_time, publication.send_time + kResendInterval));
}

}  // namespace tidemark::replication
