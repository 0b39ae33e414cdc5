#include <gtest/gtest.h>

#include "replication/lease/lease_grants.h"
#include "replication/lease/lease_wait.h"
#include "replication/lease/read_lease.h"

namespace tidemark::replication {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStart{1h};
constexpr RegionIndex kHome = 0;
constexpr uint64_t kEpoch = 7;

WriteReplyMessage make_reply(WriteState state, RegionIndex sender_region, uint32_t remaining_micros,
                             uint64_t epoch = kEpoch) {
  return {.state = state, .epoch = epoch, .lease = LeaseReport{sender_region, remaining_micros}};
}

TEST(ReadLeaseTest, IsValidFromApplyingBothVectorsUntilExpiry) {
  ReadLease lease;
  lease.start_renewal(1, kEpoch, {5, 0, 0}, kStart, 400ms);
  EXPECT_FALSE(lease.is_valid(kStart, {9, 9, 9}));
  ASSERT_TRUE(lease.record_reply({.request_id = 1, .region = 1, .epoch = kEpoch, .logged = {4, 3, 0}}));
  EXPECT_FALSE(lease.is_valid(kStart, {4, 3, 0}));
  EXPECT_FALSE(lease.is_valid(kStart, {5, 2, 0}));
  EXPECT_TRUE(lease.is_valid(kStart + 399ms, {5, 3, 0}));
  EXPECT_FALSE(lease.is_valid(kStart + 400ms, {5, 3, 0}));
}

TEST(ReadLeaseTest, IgnoresRefusalsAndOtherEpochsAndRequests) {
  ReadLease lease;
  lease.start_renewal(1, kEpoch, {}, kStart, 400ms);
  EXPECT_TRUE(lease.record_reply({.request_id = 1, .region = 1, .is_refused = true, .epoch = kEpoch}));
  EXPECT_TRUE(lease.record_reply({.request_id = 1, .region = 2, .epoch = kEpoch + 1}));
  EXPECT_FALSE(lease.record_reply({.request_id = 2, .region = 2, .epoch = kEpoch}));
  EXPECT_FALSE(lease.is_valid(kStart, {}));
}

TEST(LeaseGrantsTest, AssumesLongestLeaseAfterBootAndNeverShortensOne) {
  LeaseGrants grants;
  EXPECT_GE(grants.get_remaining_time(kHome, kStart), kMaxLeaseDuration);
  grants.record_grant(kHome, kStart, 100ms);
  EXPECT_GE(grants.get_remaining_time(kHome, kStart), kMaxLeaseDuration);
  grants.record_grant(kHome, kStart + 2s, 100ms);
  EXPECT_GE(grants.get_remaining_time(kHome, kStart + 2s), 100ms);
  EXPECT_EQ(grants.get_remaining_time(2, kStart + 2s), 0ms);
}

TEST(LeaseWaitTest, EndsWithCommitOfHomeReplicaButNotWithItsReceipt) {
  LeaseWait wait;
  wait.record_reply(make_reply(WriteState::kLogged, kHome, 0), kHome, kStart);
  wait.record_reply(make_reply(WriteState::kCommitted, 1, 0), kHome, kStart);
  EXPECT_GE(wait.get_end_time(kStart), kStart + kMaxLeaseDuration);
  wait.record_reply(make_reply(WriteState::kCommitted, kHome, 0), kHome, kStart);
  EXPECT_EQ(wait.get_end_time(kStart), kStart);
}

TEST(LeaseWaitTest, EndsWithLaterLeaseOfBothPeersInOneEpoch) {
  LeaseWait wait;
  wait.record_reply(make_reply(WriteState::kCommitted, 1, 200'000), kHome, kStart);
  wait.record_reply(make_reply(WriteState::kCommitted, 2, 0, kEpoch - 1), kHome, kStart);
  EXPECT_GE(wait.get_end_time(kStart), kStart + kMaxLeaseDuration);
  wait.record_reply(make_reply(WriteState::kCommitted, 2, 100'000), kHome, kStart);
  EXPECT_EQ(wait.get_end_time(kStart), kStart + add_drift_allowance(200ms));
}

// K681
TEST(LeaseWaitTest, CountsReportOfReceiptOnlyOnceItsEntryIsConfirmed) {
  LeaseWait wait;
  wait.record_reply(make_reply(WriteState::kLogged, 1, 100'000), kHome, kStart);
  wait.record_reply(make_reply(WriteState::kCommitted, 2, 0), kHome, kStart);
  wait.confirm_receipt(1, /*sequence=*/5, kHome);
  EXPECT_GE(wait.get_end_time(kStart), kStart + kMaxLeaseDuration);
  wait.record_reply(make_reply(WriteState::kCommitted, 1, 500'000), kHome, kStart);
  EXPECT_EQ(wait.get_end_time(kStart), kStart + add_drift_allowance(500ms));
  wait.confirm_receipt(1, /*sequence=*/0, kHome);
  EXPECT_EQ(wait.get_end_time(kStart), kStart + add_drift_allowance(100ms));
}

TEST(ReadLeaseTest, IsNotCompletedByVoidedEntry) {
  ReadLease lease;
  lease.start_renewal(1, kEpoch, {}, kStart, 400ms);
  lease.record_reply({.request_id = 1, .region = 1, .epoch = kEpoch, .logged = {0, 3, 0}});
  lease.discard_voided_grants(kStart, [](const Vector& target) { return target[1] == 3; });
  EXPECT_FALSE(lease.is_valid(kStart, {0, 9, 0}));
}

// K762
TEST(ReadLeaseTest, SkipsEntriesOfOtherRegionsOnlyBrieflyAndAboveThePublishedVector) {
  ReadLease lease;
  lease.start_renewal(1, kEpoch, {}, kStart, 700ms);
  lease.record_reply({1, 1, false, kEpoch, {}});
  const MonotonicTime end_time = kStart + kMaxLeasedWriteLag;
  lease.start_renewal(2, kEpoch, {}, end_time - 200ms, 700ms);
  lease.record_reply({2, 1, false, kEpoch, {0, 5, 0}, Vector{0, 3, 0}});
  EXPECT_FALSE(lease.is_valid(end_time - 1ms, {0, 3, 0}));
  EXPECT_FALSE(lease.is_valid_for_region(end_time - 1ms, {0, 2, 0}, {0, 5, 0}));
  EXPECT_TRUE(lease.is_valid_for_region(end_time - 1ms, {0, 3, 0}, {0, 5, 0}));
  EXPECT_FALSE(lease.is_valid_for_region(end_time, {0, 3, 0}, {0, 5, 0}));
}

}  // namespace
}  // namespace tidemark::replication
