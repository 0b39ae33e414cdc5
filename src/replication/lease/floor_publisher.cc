#include "replication/lease/floor_publisher.h"

namespace tidemark::replication {

FloorPublisher::FloorPublisher(HostContext& context, CoordinatedShards& shards)
    : context_(context),
      shards_(shards),
      publications_(context.scheduler, std::bind_front(&FloorPublisher::wait_for_leases, this)) {}

void FloorPublisher::publish_floor(ShardId shard_id, Callback<ReadResult> on_done) {
  const RequestId id = context_.allocate_request_id();
  const MonotonicTime now = context_.scheduler.get_time();
  Publication& publication =
      publications_.insert_request(id, {shard_id, shards_[to_underlying(shard_id)].floor, std::move(on_done), now});
  if (!send_request(id, publication, context_.region)) return wait_for_leases(id, publication);
  publications_.set_timer(id, publication, now + kRevocationDelay);
}

bool FloorPublisher::send_request(RequestId id, const Publication& publication, RegionIndex region) {
  CoordinatedShard& shard = shards_[to_underlying(publication.shard_id)];
  const ReadRequestMessage message{
      .request_id = id, .floor = publication.floor, .mode = ReadMode::kReportsLeases, .committed = shard.committed};
  return context_.send_message(shard.select_route(context_, region), publication.shard_id, MessageType::kReadRequest,
                               message);
}

bool FloorPublisher::handle_reply(const ReadReplyMessage& reply) {
  Publication* publication = publications_.find_request(reply.request_id);
  if (publication == nullptr) return false;
  if (reply.outcome == Outcome::kSuccess && reply.region == context_.region) {
    publication->lease_wait.skip_wait();
  } else if (reply.lease_micros && reply.region < kReplicaCount) {
    publication->lease_wait.record_report({reply.region, (*reply.lease_micros)[context_.region]}, reply.probe->epoch,
                                          context_.region, context_.scheduler.get_time());
  } else if (reply.outcome == Outcome::kSuccess) {
    publication->max_wait = kMaxLeaseDuration;  // The peer runs release 0.5.
  }
  wait_for_leases(reply.request_id, *publication);
  return true;
}

void FloorPublisher::wait_for_leases(RequestId id, Publication& publication) {
  const MonotonicTime now = context_.scheduler.get_time();
  const MonotonicTime end_time = publication.lease_wait.get_end_time(publication.start_time, publication.max_wait);
  if (now >= end_time) {
    Callback<ReadResult> on_done = std::move(publication.on_done);
    publications_.erase_request(id);
    return on_done({Outcome::kSuccess});
  }
  if (!std::exchange(publication.has_asked_peers, true)) {
    shards_[to_underlying(publication.shard_id)].revoke_lease(context_, publication.shard_id, now);
    for (const RegionIndex region : get_other_regions(context_.region)) send_request(id, publication, region);
  }
  publications_.set_timer(id, publication, end_time);
}

}  // namespace tidemark::replication
