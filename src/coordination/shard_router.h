#pragma once

#include <vector>

#include "net/event_loop.h"
#include "replication/shard_client.h"

namespace tidemark::coordination {

// An event loop and the ShardClient for the shards that it owns.
struct ShardOwner {
  net::EventLoop* loop = nullptr;
  replication::ShardClient* client = nullptr;
};

// One event loop's client for all shards. Calls the owning loop's client directly if that is this loop, and otherwise
// on that loop, with the requests and replies of one iteration batched.
class ShardRouter final : public replication::ShardClient {
 public:
  // `owners` is indexed by get_loop_index. It must outlive the router, and be complete before a request.
  ShardRouter(net::EventLoop& loop, const std::vector<ShardOwner>& owners) : loop_(loop), owners_(owners) {}

  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::WriteResult> on_done) override;
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;
  void read_after_entries(ShardId shard_id, const replication::Vector& positions, std::string request,
                          Callback<replication::ReadResult> on_done) override;
  void call_replica(ShardId shard_id, replication::CallRequest request,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override;

 private:
  // `start_request` is called once on the owning loop, with its client and a Callback<Result>. `kSend` is the
  // method of EventLoop that carries the request and the reply.
  template <auto kSend = &net::EventLoop::send_task, typename Result, typename Starter>
  void route_request(ShardId shard_id, Callback<Result> on_done, Starter start_request);

  net::EventLoop& loop_;
  const std::vector<ShardOwner>& owners_;
};

}  // namespace tidemark::coordination
