#include "replication/replica/replica_slot.h"

#include "base/check.h"

namespace tidemark::replication {

ReplicaSlot::ReplicaSlot(HostContext& context, ShardId shard_id, const ShardAssignment& assignment,
                         std::function<void()> request_transfers)
    : context_(context),
      shard_id_(shard_id),
      assignment_(assignment),
      request_transfers_(std::move(request_transfers)) {
  create_replica();
}

void ReplicaSlot::create_replica() {
  const auto replace_replica = [this](const std::string& checkpoint) {
    create_replica();
    TIDEMARK_CHECK(replica_->load_checkpoint(checkpoint), "malformed checkpoint of {} bytes", checkpoint.size());
    replica_->finish_recovery();
  };
  replica_ = std::make_unique<Replica>(
      context_, shard_id_, assignment_, request_transfers_, [this, replace_replica](const std::string& checkpoint) {
        // Deferred, because the caller is the object that this destroys.
        context_.scheduler.defer_task([replace_replica, checkpoint] { replace_replica(checkpoint); });
      });
}

void ReplicaSlot::handle_call(NodeId sender_id, const CallRequestMessage& call) {
  // The snapshots of a resynchronization or a rebuild may depend on the repair of a damaged range, and so may the
  // deletion of an outdated copy.
  const auto can_answer = [this, service_id = call.service_id] {
    const Lifecycle& lifecycle = get_state().lifecycle;
    if (service_id != ServiceId::kScrub) return lifecycle.is_active();
    return lifecycle.is_replicating() || lifecycle.get_phase() == ReplicaPhase::kJoining ||
           lifecycle.get_phase() == ReplicaPhase::kOutdated;
  };
  const auto send_reply = [this, can_answer, sender_id, request_id = call.request_id,
                           epoch = get_state().peers.get_epoch()](bool is_refused, std::string_view payload) {
    // A new holder may have taken its snapshot before the service's write, so a reply never spans an epoch change.
    is_refused |= !can_answer() || epoch != get_state().peers.get_epoch();
    context_.send_message(sender_id, shard_id_, MessageType::kCallReply,
                          CallReplyMessage{request_id, is_refused, epoch, payload});
  };
  const size_t service_index = to_underlying(call.service_id);
  if (!can_answer() || service_index >= kServiceCount || context_.services[service_index] == nullptr) {
    return send_reply(true, {});
  }
  context_.services[service_index]->handle_call(*this, sender_id, call.payload,
                                                [send_reply](const std::string& reply) { send_reply(false, reply); });
}

}  // namespace tidemark::replication
