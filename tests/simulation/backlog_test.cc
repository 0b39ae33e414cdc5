#include "replication/messages.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::MessageType;

// Node 3 is cut off while node 1 takes writes. Each of them has a sync, and so a block of the log, of its own.
class BacklogTest : public ScriptedCluster {
 protected:
  static constexpr int kWriteCount = 1500;
  static constexpr size_t kValueBytes = 100;

  explicit BacklogTest(const replication::Options& options = {.log_read_bytes = 16 << 10, .entry_reply_bytes = 2 << 10})
      : ScriptedCluster({.replication = options, .log = {.max_delay = 200us}}) {}

  void write_during_outage(int write_count = kWriteCount) {
    set_isolated(3, true);
    for (int index = 0; index < write_count; ++index) {
      start_write(1, std::to_string(index), std::string(kValueBytes, 'x'), [](const Answer&) {});
      simulator_.run_for(20ms);
    }
  }

  // Returns the time until convergence.
  Duration heal_partition() {
    cluster_.network.edit_message = [this](const Route& route, std::string& message) {
      if (route.protocol != Protocol::kReplication) return;
      const auto type = static_cast<MessageType>(message.front());
      ++message_counts_[type];
      if (type == MessageType::kBacklogRequest) ++request_counts_[to_underlying(route.node_id)];
    };
    const Duration start_time = simulator_.get_time();
    set_isolated(3, false);
    EXPECT_TRUE(simulator_.run_until([this] { return cluster_.find_divergence().empty(); }, 30s))
        << cluster_.find_divergence();
    return simulator_.get_time() - start_time;
  }

  std::vector<std::string> list_scratch_files(uint32_t node_id) {
    std::vector<std::string> names = get_node(node_id).get_files().list_directory("/log").value();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("segment-scratch-"); });
    return names;
  }

  uint64_t get_read_bytes() {
    return get_node(1).get_files().get_read_bytes() + get_node(2).get_files().get_read_bytes();
  }

  std::map<MessageType, int> message_counts_;
  std::map<uint32_t, int> request_counts_;  // By source.
};

TEST_F(BacklogTest, SourcesReadTheEntriesAndNotThePadding) {
  write_during_outage();
  const uint64_t read_bytes = get_read_bytes();
  heal_partition();
  EXPECT_LT(get_read_bytes() - read_bytes, kWriteCount * storage::kBlockBytes / 4);
}

TEST_F(BacklogTest, OneStreamIsFetchedFromBothPeersWithSeveralRequestsPerRoundTrip) {
  write_during_outage();
  const Duration duration = heal_partition();
  EXPECT_GT(request_counts_[1], 20);
  EXPECT_GT(request_counts_[2], 20);
  EXPECT_LT(duration, request_counts_[1] * 80ms / 2);
}

TEST_F(BacklogTest, FilesAreRemovedAfterCatchUp) {
  write_during_outage();
  ASSERT_FALSE(list_scratch_files(1).empty());
  heal_partition();
  simulator_.run_for(2s);
  EXPECT_TRUE(list_scratch_files(1).empty());
  EXPECT_TRUE(list_scratch_files(2).empty());
}

TEST_F(BacklogTest, RestartedSourcesRefillTheirBacklogsFromTheLog) {
  write_during_outage();
  for (const uint32_t node_id : {1, 2}) {
    get_node(node_id).crash_node(false);
    get_node(node_id).start_node();
    simulator_.run_for(10s);
  }
  const uint64_t read_bytes = get_read_bytes();
  heal_partition();
  EXPECT_LT(get_read_bytes() - read_bytes, kWriteCount * storage::kBlockBytes / 4);
}

class ManyBacklogsTest : public ScriptedCluster {
 protected:
  static constexpr size_t kTestShardCount = 32;

  ManyBacklogsTest() : ScriptedCluster({.log = {.max_delay = 200us}}, /*node_count=*/6, kTestShardCount) {}

  void write_to_all_shards(uint32_t node_id, const std::string& key) {
    for (size_t index = 0; index < kTestShardCount; ++index)
      start_write(
          node_id, key, "value", [](const Answer&) {}, static_cast<ShardId>(index));
    simulator_.run_for(1s);
  }
};

// F62. Each restart makes a stream's sequence jump by millions.
TEST_F(ManyBacklogsTest, JumpsCostNoRequests) {
  constexpr int kRestartCount = 6;
  set_isolated(3, true);
  for (int index = 0; index < kRestartCount; ++index) {
    const uint32_t node_id = 1 + index % 2;
    get_node(node_id).crash_node(false);
    get_node(node_id).start_node();
    simulator_.run_for(5s);
    write_to_all_shards(node_id, std::to_string(index));
  }
  simulator_.run_for(5s);
  size_t request_count = 0;
  cluster_.network.edit_message = [&](const Route& route, std::string& message) {
    if (route.protocol != Protocol::kReplication) return;
    request_count += static_cast<MessageType>(message.front()) == MessageType::kBacklogRequest ? 1 : 0;
  };
  set_isolated(3, false);
  EXPECT_TRUE(simulator_.run_until([this] { return cluster_.find_divergence().empty(); }, 5s))
      << cluster_.find_divergence();
  EXPECT_GE(request_count, kTestShardCount);
  EXPECT_LE(request_count, 2 * kReplicaCount * kTestShardCount);
}

TEST_F(BacklogTest, DamagedBacklogsCostNeitherDiskNorSnapshot) {
  write_during_outage();
  for (const uint32_t node_id : {1, 2}) {
    for (const std::string& name : list_scratch_files(node_id)) {
      get_node(node_id).get_files().flip_byte("/log/" + name, 50);
    }
  }
  heal_partition();
  EXPECT_EQ(lost_disk_count_, 0);
  EXPECT_EQ(message_counts_[MessageType::kSnapshotRequest], 0);
}

TEST_F(BacklogTest, OutlastsTheLogOnASmallDisk) {
  for (const uint32_t node_id : {1, 2}) get_node(node_id).get_files().set_capacity(3 << 20);
  write_during_outage();
  heal_partition();
  EXPECT_EQ(message_counts_[MessageType::kSnapshotRequest], 0);
}

// The outage writes 6 MB of log, of which 0.25 MB are entries.
class SmallLogCapTest : public BacklogTest {
 protected:
  explicit SmallLogCapTest(Duration min_eviction_delay = 1h)
      : BacklogTest({.log_cap_bytes = 1500 << 10,
                     .min_eviction_delay = min_eviction_delay,
                     .log_read_bytes = 16 << 10,
                     .entry_reply_bytes = 2 << 10}) {}
};

TEST_F(SmallLogCapTest, PaddingDoesNotCountTowardsTheCap) {
  write_during_outage();
  EXPECT_LT(get_node(1).get_files().get_used_bytes(), 2500 << 10);
  heal_partition();
  EXPECT_EQ(message_counts_[MessageType::kSnapshotRequest], 0);
}

TEST_F(SmallLogCapTest, BacklogIsDiscardedAtTheCap) {
  for (int round = 0; round < 10; ++round) {
    write_during_outage();
    EXPECT_LT(get_node(1).get_files().get_used_bytes(), 2500 << 10);
  }
  // The backlog of node 2's stream, which has only closed timestamps, may remain.
  EXPECT_LT(get_node(1).get_boot()->log->get_scratch_space().get_size_bytes(), 500 << 10);
  heal_partition();
  EXPECT_GT(message_counts_[MessageType::kSnapshotRequest], 0);
}

// K300. Recovery can need three snapshots in turn, which must together take under 30 s.
TEST_F(SmallLogCapTest, DamagedSnapshotSourceIsReplacedQuickly) {
  for (int round = 0; round < 10; ++round) write_during_outage();
  storage::MemoryStore& store = *get_node(1).get_boot()->store;
  store.lose_block(kShardId, 1, [](const auto&) { return true; });
  ASSERT_NE(store.get_damage_repair().get_damage().ranges, nullptr);
  EXPECT_LT(heal_partition() / 1ms, 10'000);
  EXPECT_GT(message_counts_[MessageType::kSnapshotRequest], 0);
}

class DefaultEvictionDelayTest : public SmallLogCapTest {
 protected:
  DefaultEvictionDelayTest() : SmallLogCapTest(replication::Options{}.min_eviction_delay) {}
};

// The outage lasts 18 s, and writes more than twice the cap.
TEST_F(DefaultEvictionDelayTest, PaddingDoesNotCountTowardsTheCapBeforeEviction) {
  write_during_outage(/*write_count=*/900);
  EXPECT_LT(get_node(1).get_files().get_used_bytes(), 2500 << 10);
  heal_partition();
  EXPECT_EQ(message_counts_[MessageType::kSnapshotRequest], 0);
}

TEST_F(DefaultEvictionDelayTest, PaddingCountsTowardsEviction) {
  write_during_outage();
  heal_partition();
  EXPECT_GT(message_counts_[MessageType::kSnapshotRequest], 0);
}

// Copying the store takes 30 s, in which the writes produce six times the log cap.
class SlowCopyTest : public BacklogTest {
 protected:
  static constexpr size_t kStoreBytes = 1500 << 10;

  SlowCopyTest()
      : BacklogTest({.log_cap_bytes = 1 << 20,
                     .log_read_bytes = 16 << 10,
                     .snapshot_chunk_bytes = 4 << 10,
                     .entry_reply_bytes = 2 << 10}) {}

  void SetUp() override {
    BacklogTest::SetUp();
    constexpr size_t kRowBytes = 4 << 10;
    for (size_t index = 0; index < kStoreBytes / kRowBytes; ++index) {
      ASSERT_EQ(write_value(1, std::to_string(index), std::string(kRowBytes, 'x')).outcome,
                replication::Outcome::kSuccess);
    }
    simulator_.run_for(2s);
    cluster_.network.bulk_time_per_byte = 20us;
  }

  void expect_join_after_one_copy(uint32_t node_id) {
    for (int step = 0; step < 2500; ++step) {
      start_write(2, "key", std::string(kValueBytes, 'x'), [](const Answer&) {});
      simulator_.run_for(20ms);
    }
    EXPECT_TRUE(cluster_.is_fully_replicated());
    const uint64_t snapshot_bytes = get_node(node_id).find_replica_status(kShardId)->snapshot_bytes;
    EXPECT_GT(snapshot_bytes, kStoreBytes);
    EXPECT_LT(snapshot_bytes, kStoreBytes * 5 / 4);
    check_convergence(cluster_);
    simulator_.run_for(2s);
    for (uint32_t source_id = 1; source_id <= 3; ++source_id) EXPECT_TRUE(list_scratch_files(source_id).empty());
  }
};

TEST_F(SlowCopyTest, MoveOutlastsTheLogCap) {
  cluster_.start_move(kShardId, NodeId{4});
  expect_join_after_one_copy(4);
}

TEST_F(SlowCopyTest, RebuildOutlastsTheLogCap) {
  get_node(3).crash_node(true);
  get_node(3).erase_disk();
  get_node(3).start_node();
  expect_join_after_one_copy(3);
}

class SmallTransferMemoryTest : public BacklogTest {
 protected:
  SmallTransferMemoryTest() : BacklogTest({.max_transfer_bytes = 16 << 10, .entry_reply_bytes = 2 << 10}) {}
};

TEST_F(SmallTransferMemoryTest, LogServesTheBacklogWhoseIndexDoesNotFit) {
  write_during_outage();
  EXPECT_TRUE(list_scratch_files(1).empty());
  heal_partition();
  EXPECT_EQ(message_counts_[MessageType::kSnapshotRequest], 0);
}

}  // namespace
}  // namespace tidemark::simulation
