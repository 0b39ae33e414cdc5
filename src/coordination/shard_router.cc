#include "coordination/shard_router.h"

#include <memory>
#include <optional>

#include "base/loop_assignment.h"

namespace tidemark::coordination {

using replication::ShardClient;

template <auto kSend, typename Result, typename Starter>
void ShardRouter::route_request(ShardId shard_id, Callback<Result> on_done, Starter start_request) {
  const ShardOwner& owner = owners_[get_loop_index(shard_id, owners_.size())];
  if (owner.loop == &loop_) {
    start_request(*owner.client, std::move(on_done));
    return;
  }
  // The only allocation: each lambda below holds just this pointer, which a Callback stores inline.
  struct Request {
    net::EventLoop& origin;
    ShardOwner owner;
    Starter start_request;
    Callback<Result> on_done;
    std::optional<Result> result;
  };
  std::unique_ptr<Request> request(new Request{loop_, owner, std::move(start_request), std::move(on_done)});
  (loop_.*kSend)(*owner.loop, [request = std::move(request)]() mutable {
    Request& started = *request;
    started.start_request(*started.owner.client, [request = std::move(request)](Result result) mutable {
      Request& finished = *request;
      finished.result = std::move(result);
      (finished.owner.loop->*kSend)(finished.origin,
                                    [request = std::move(request)] { request->on_done(*std::move(request->result)); });
    });
  });
}

void ShardRouter::write_mutation(ShardId shard_id, replication::WriteRequest request,
                                 Callback<replication::WriteResult> on_done) {
  route_request(shard_id, std::move(on_done),
                [shard_id, request = std::move(request)](ShardClient& client, auto on_result) mutable {
                  client.write_mutation(shard_id, std::move(request), std::move(on_result));
                });
}

void ShardRouter::read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                            Callback<replication::ReadResult> on_done) {
  route_request<&net::EventLoop::send_task_with_priority>(
      shard_id, std::move(on_done),
      [shard_id, level, request = std::move(request)](ShardClient& client, auto on_result) mutable {
        client.read_rows(shard_id, level, std::move(request), std::move(on_result));
      });
}

void ShardRouter::read_after_entries(ShardId shard_id, const replication::Vector& positions, std::string request,
                                     Callback<replication::ReadResult> on_done) {
  route_request(shard_id, std::move(on_done),
                [shard_id, positions, request = std::move(request)](ShardClient& client, auto on_result) mutable {
                  client.read_after_entries(shard_id, positions, std::move(request), std::move(on_result));
                });
}

void ShardRouter::call_replica(ShardId shard_id, replication::CallRequest request,
                               Callback<absl::StatusOr<replication::CallReply>> on_done) {
  route_request(shard_id, std::move(on_done),
                [shard_id, request = std::move(request)](ShardClient& client, auto on_result) mutable {
                  client.call_replica(shard_id, std::move(request), std::move(on_result));
                });
}

}  // namespace tidemark::coordination
