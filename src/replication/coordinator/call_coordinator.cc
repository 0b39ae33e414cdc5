#include "replication/coordinator/call_coordinator.h"

namespace tidemark::replication {

CallCoordinator::CallCoordinator(HostContext& context, CoordinatedShards& shards)
    : context_(context), shards_(shards), calls_(context.scheduler, [this](RequestId id, Call& call) {
        finish_call(id, call, absl::DeadlineExceededError("the replica did not answer in time"));
      }) {}

void CallCoordinator::start_call(ShardId shard_id, const CallRequest& request,
                                 Callback<absl::StatusOr<CallReply>> on_done) {
  const RequestId id = context_.allocate_request_id();
  if (!context_.send_message(shards_[to_underlying(shard_id)].select_route(context_, request.replica), shard_id,
                             MessageType::kCallRequest, CallRequestMessage{id, request.service_id, request.payload})) {
    return on_done(make_unsent_call_error());
  }
  calls_.set_timer(id, calls_.insert_request(id, {std::move(on_done)}),
                   context_.scheduler.get_time() + request.timeout);
}

void CallCoordinator::handle_reply(NodeId sender_id, ShardId shard_id, const CallReplyMessage& reply) {
  Call* call = calls_.find_request(reply.request_id);
  // After a pause, a reply can be handled before the overdue timer. kLostVoteTimeout relies on the timeout.
  if (call == nullptr || context_.scheduler.get_time() > call->timer_time) return;
  if (reply.is_refused) shards_[to_underlying(shard_id)].avoid_node(sender_id);
  if (reply.is_refused)
    return finish_call(reply.request_id, *call, absl::UnavailableError("the replica does not vote"));
  finish_call(reply.request_id, *call, CallReply{reply.epoch, std::string(reply.payload)});
}

void CallCoordinator::finish_call(RequestId id, Call& call, absl::StatusOr<CallReply> result) {
  Callback<absl::StatusOr<CallReply>> on_done = std::move(call.on_done);
  calls_.erase_request(id);
  on_done(std::move(result));
}

}  // namespace tidemark::replication
