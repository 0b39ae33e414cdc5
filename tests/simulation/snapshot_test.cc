#include "replication/control.pb.h"
#include "replication/messages.h"
#include "replication/repair/snapshot_receiver.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::MessageType;
using replication::Outcome;
using replication::ReplicaPhase;

constexpr size_t kValueBytes = 4 << 10;
constexpr size_t kValueCount = 400;

// Each value fills one chunk.
class SnapshotTest : public ScriptedCluster {
 protected:
  SnapshotTest()
      : ScriptedCluster({.replication = {.log_cap_bytes = 16 << 10,
                                         .min_eviction_delay = 1h,
                                         .log_read_bytes = kValueBytes,
                                         .snapshot_chunk_bytes = kValueBytes,
                                         .max_staged_bytes = 64 * kValueBytes},
                         .log = {.max_delay = 200us}}) {}

  void write_values() {
    size_t success_count = 0;
    for (size_t index = 0; index < kValueCount; ++index) {
      start_write(1, std::to_string(index), std::string(kValueBytes, 'x'),
                  [&](const Answer& answer) { success_count += answer.outcome == Outcome::kSuccess ? 1 : 0; });
    }
    simulator_.run_for(3s);
    ASSERT_EQ(success_count, kValueCount);
  }

  // Returns the time until the replicas have converged.
  Duration rebuild_node(uint32_t node_id) {
    const Duration start_time = simulator_.get_time();
    get_node(node_id).crash_node(true);
    get_node(node_id).erase_disk();
    cluster_.start_nodes();
    EXPECT_TRUE(simulator_.run_until([this] { return cluster_.find_divergence().empty(); }, 120s));
    const Duration duration = simulator_.get_time() - start_time;
    simulator_.run_for(5s);
    for (size_t index = 0; index < kValueCount; ++index) {
      EXPECT_EQ(read_value(node_id, std::to_string(index), replication::ReadLevel::kLocal).value,
                std::string(kValueBytes, 'x'));
    }
    return duration;
  }

  uint64_t get_snapshot_bytes(uint32_t node_id) {
    return get_node(node_id).find_replica_status(kShardId)->snapshot_bytes;
  }

  template <typename Message>
  void edit_messages(MessageType type, std::function<void(Message&)> edit) {
    cluster_.network.edit_message = [type, edit](const Route& route, std::string& bytes) {
      Message message;
      if (route.protocol != Protocol::kReplication || bytes.front() != static_cast<char>(type)) return;
      ASSERT_TRUE(message.ParseFromString(bytes.substr(1)));
      edit(message);
      bytes = bytes.front() + message.SerializeAsString();
    };
  }
};

TEST_F(SnapshotTest, RebuildCopiesDataOnceWithManyChunksPerRoundTrip) {
  write_values();
  EXPECT_LT(rebuild_node(3), kValueCount * 80ms / 10);
  EXPECT_LT(get_snapshot_bytes(3), kValueCount * kValueBytes * 11 / 10);
}

TEST_F(SnapshotTest, RebuildCopiesSecondPeerIfItsLogLacksWhatTheFirstMissed) {
  get_node(1).crash_node(false);
  get_node(3).crash_node(false);
  cluster_.network.blocks_bulk_channel_to = NodeId{1};  // The peer nearest to node 3 cannot catch up.
  get_node(3).start_node();
  simulator_.run_for(3s);
  for (size_t index = 0; index < kValueCount; ++index) {
    ASSERT_EQ(write_value(2, std::to_string(index), std::string(kValueBytes, 'x')).outcome, Outcome::kSuccess);
  }
  simulator_.run_for(3s);
  get_node(3).crash_node(true);
  get_node(3).erase_disk();
  cluster_.start_nodes();
  const auto is_active = [this] { return get_node(3).find_replica_status(kShardId)->phase == ReplicaPhase::kActive; };
  ASSERT_TRUE(simulator_.run_until(is_active, 60s));
  EXPECT_GT(get_snapshot_bytes(3), kValueCount * kValueBytes / 2);
  EXPECT_EQ(get_node(3).find_replica_status(kShardId)->applied[1],
            get_node(2).find_replica_status(kShardId)->applied[1]);
}

// A join clears the need for a running snapshot, and catch-up may then set it again.
TEST_F(SnapshotTest, ImportsChunkThatArrivedWhileItsTransferWasNotNeeded) {
  auto& boot = *get_node(6).get_boot();
  replication::HostContext context({.node_id = NodeId{6},
                                    .region = 2,
                                    .scheduler = boot.process,
                                    .transport = boot.transport,
                                    .log = *boot.log,
                                    .store = *boot.store,
                                    .disk_evidence = *boot.disk_evidence});
  const replication::ShardAssignment assignment;
  replication::ReplicaState state(context, ShardId{1}, assignment);
  state.peers.adopt_holder(0, {.node_id = NodeId{1}, .disk_id = 1});
  replication::proto::Status status;
  status.set_region(0);
  store_holder(state.peers.get_holder(0), *status.mutable_sender());
  status.set_is_joined(true);
  status.set_is_active(true);
  state.peers.record_status(status, context.scheduler.get_time());
  replication::SnapshotReceiver receiver(state);
  bool is_complete = false;
  receiver.on_capacity = [] {};
  receiver.on_complete = [&](RegionIndex, const replication::CompletedSnapshot&) { is_complete = true; };

  replication::proto::SnapshotReply reply;
  store_holder(state.peers.get_holder(0), *reply.mutable_state()->mutable_own_holder());
  boot.store->export_chunk(state.shard_id, {}, [&](const auto& chunk) { reply.set_data(chunk->data); });
  edit_messages<replication::proto::SnapshotRequest>(
      MessageType::kSnapshotRequest, [&](auto& request) { reply.set_transfer_id(request.transfer_id()); });
  state.snapshot_demand.request_snapshot(0, replication::SnapshotScope::kAllRecords);
  receiver.start_transfers();
  simulator_.run_for(100ms);

  state.snapshot_demand.clear_request(0);
  receiver.handle_reply(reply);
  state.snapshot_demand.request_snapshot(0, replication::SnapshotScope::kAllRecords);
  receiver.check_timeouts();
  EXPECT_TRUE(simulator_.run_until([&] { return is_complete; }, 1s));
}

TEST_F(SnapshotTest, RequestsStagedChunksAgainAfterOneIsRejected) {
  write_values();
  size_t reply_count = 0;
  edit_messages<replication::proto::SnapshotReply>(MessageType::kSnapshotReply, [&](auto& reply) {
    if (++reply_count == 100) reply.mutable_data()->back() ^= 1;
  });
  rebuild_node(3);
  EXPECT_LT(get_snapshot_bytes(3), kValueCount * kValueBytes * 13 / 10);
}

}  // namespace
}  // namespace tidemark::simulation
