// The check of a write's final version against the other writes of its connection (P9).
#include <gtest/gtest.h>

#include "cql/session/request_stamper.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;

class ConnectionOrderTest : public ScriptedCluster {
 protected:
  using StampPointer = std::unique_ptr<cql::RequestStamp>;

  int64_t read_timestamp() { return static_cast<int64_t>(simulator_.read_wall_clock({})); }

  StampPointer receive_request(std::optional<int64_t> timestamp_micros, Duration arrival_uncertainty = {}) {
    if (!connection_) connection_.emplace(get_database(), [this] { return simulator_.read_wall_clock({}); });
    return std::make_unique<cql::RequestStamp>(*connection_, timestamp_micros, get_database().get_hardware_time(),
                                               arrival_uncertainty);
  }

  static bool try_write(cql::RequestStamp& stamp, uint64_t partition_hash = 0, bool is_delete = false) {
    clock::AssignedVersion assigned = stamp.get_version().value();
    if (is_delete) assigned.rank_as_delete();
    return stamp.try_order_write(assigned.version, {&partition_hash, 1});
  }

  coordination::Database& get_database() { return *get_node(4).get_boot()->database; }

  std::optional<cql::RequestStamper> connection_;
};

// F2.
TEST_F(ConnectionOrderTest, RepeatedBatchDoesNotOutrankLaterWrite) {
  const StampPointer batch = receive_request(read_timestamp());
  ASSERT_TRUE(try_write(*batch));
  ASSERT_TRUE(try_write(*receive_request(read_timestamp())));
  EXPECT_TRUE(try_write(*batch));
  clock::AssignedVersion repeated = batch->get_version().value();
  ASSERT_TRUE(repeated.prepare_repetition());
  EXPECT_FALSE(batch->try_order_write(repeated.version, std::array<uint64_t, 1>{0}));
  EXPECT_TRUE(batch->try_order_write(repeated.version, std::array<uint64_t, 1>{1}));
  EXPECT_FALSE(try_write(*receive_request(read_timestamp()), 1));
}

TEST_F(ConnectionOrderTest, DeleteWithUnknownOutcomeIsRemembered) {
  const int64_t timestamp_micros = read_timestamp();
  StampPointer deletion = receive_request(timestamp_micros);
  ASSERT_TRUE(try_write(*deletion, 0, /*is_delete=*/true));
  std::exchange(deletion, nullptr)->retain_write();
  simulator_.run_for(2s);
  ASSERT_TRUE(try_write(*receive_request(read_timestamp())));
  EXPECT_FALSE(try_write(*receive_request(timestamp_micros)));
}

// F4.
TEST_F(ConnectionOrderTest, SecondOfInvertedMixedWritesIsRefused) {
  const int64_t timestamp_micros = read_timestamp() - 5000;
  const StampPointer waiting = receive_request(std::nullopt);
  ASSERT_TRUE(try_write(*receive_request(std::nullopt), 1));
  EXPECT_FALSE(try_write(*receive_request(timestamp_micros), 1));
  ASSERT_TRUE(try_write(*receive_request(timestamp_micros + 1), 2));
  EXPECT_FALSE(try_write(*waiting, 2));
  EXPECT_TRUE(try_write(*waiting, 3));
}

TEST_F(ConnectionOrderTest, EvictedWritesRefuseOnlyMixedWrites) {
  const int64_t timestamp_micros = read_timestamp() - 5000;
  const StampPointer waiting = receive_request(std::nullopt);
  for (uint64_t hash = 0; hash < 1000; ++hash) ASSERT_TRUE(try_write(*receive_request(std::nullopt), hash));
  EXPECT_TRUE(try_write(*waiting));
  EXPECT_FALSE(try_write(*receive_request(timestamp_micros), 1));
}

// K1272.
TEST_F(ConnectionOrderTest, EvictedDeleteRefusesOnlyWritesOfItsPartition) {
  const int64_t timestamp_micros = read_timestamp();
  const StampPointer deletion = receive_request(timestamp_micros);
  ASSERT_TRUE(try_write(*deletion, 0, /*is_delete=*/true));
  for (uint64_t hash = 1; hash < 3000; ++hash) ASSERT_TRUE(try_write(*receive_request(timestamp_micros), hash)) << hash;
  EXPECT_FALSE(try_write(*receive_request(timestamp_micros), 0));
}

// K1275.
TEST_F(ConnectionOrderTest, RetainedWriteKeepsOnePositionForItsEvictedPartitions) {
  const int64_t timestamp_micros = read_timestamp();
  const StampPointer deletion = receive_request(timestamp_micros);
  for (uint64_t hash = 0; hash < 3000; ++hash) ASSERT_TRUE(try_write(*deletion, hash, /*is_delete=*/true));
  ASSERT_TRUE(try_write(*receive_request(timestamp_micros), 3000));
  deletion->retain_write();
  EXPECT_FALSE(try_write(*receive_request(timestamp_micros), 0));
  EXPECT_FALSE(try_write(*receive_request(timestamp_micros), 3001));
}

// F9.
TEST_F(ConnectionOrderTest, OnlyUnstampedRequestHasUncertainArrival) {
  const clock::AssignedVersion assigned = receive_request(std::nullopt, 200ms)->get_version().value();
  EXPECT_TRUE(assigned.has_uncertain_arrival());
  EXPECT_TRUE(assigned.is_certain());
  EXPECT_EQ(assigned.version.clock_micros - assigned.min_version_micros, 200'000);
  const clock::AssignedVersion prompt = receive_request(std::nullopt, 20ms)->get_version().value();
  EXPECT_FALSE(prompt.has_uncertain_arrival());
  EXPECT_TRUE(prompt.is_certain());
  const clock::AssignedVersion stamped = receive_request(read_timestamp(), 200ms)->get_version().value();
  EXPECT_FALSE(stamped.has_uncertain_arrival());
  EXPECT_TRUE(stamped.is_certain());
}

}  // namespace
}  // namespace tidemark::simulation
