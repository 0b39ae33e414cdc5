// The steps that format 6 overlaps, or leaves to the background.
#include "catalog_fixture.h"

namespace tidemark::catalog {
namespace {

using absl::StatusCode;

class RoundTripTest : public CatalogTest {
 protected:
  RoundTripTest() : CatalogTest({}, format::kNewestFormat) {}

  void SetUp() override {
    CatalogTest::SetUp();
    ASSERT_THAT(create_table(3, "t"), Yields(true));
    get_cluster().run_for(1s);
    store_ = get_store_name(read_table("t").value());
    for (size_t node_index = 0; node_index < kReplicaCount; ++node_index) ASSERT_TRUE(load_table(node_index, "t").ok());
  }

  absl::Status load_keyspace(size_t node_index) {
    return get_cluster()
        .await_result<KeyspacePointer>(
            [&](auto on_done) { get_catalog(node_index).load_keyspace("shop", Freshness::kCached, on_done); })
        .status();
  }

  StoreName store_;
};

TEST_F(RoundTripTest, OnlyTheFirstDecisionOfTruncationIsPreparedBeforeItsFence) {
  std::vector<uint64_t> prepared_revisions;
  get_cluster().get_faults().drops_request = [&](RegionIndex region, const PaxosRequest& request) {
    if (region == 0 && request.has_prepare()) prepared_revisions.push_back(request.prepare().ballot().revision());
    return false;
  };
  ASSERT_THAT(run_change(2, &Catalog::truncate_table, make_reference("t")), Yields(true));
  EXPECT_THAT(prepared_revisions, testing::ElementsAre(2, 4));
}

TEST(FirstBallotTest, ServesOneProposalOfTheNextRevision) {
  const FirstBallot ballot(4);
  EXPECT_TRUE(FirstBallot(ballot).try_use(5));
  for (const uint64_t revision : {1, 5}) EXPECT_FALSE(ballot.try_use(revision));
  EXPECT_FALSE(FirstBallot(4).try_use(6));
  EXPECT_FALSE(FirstBallot().try_use(1));
}

TEST_F(RoundTripTest, VotesOfTwoEpochsPublishNothing) {
  get_cluster().get_faults().drops_request = [this](RegionIndex region, const PaxosRequest& request) {
    if (request.has_accept()) get_cluster().set_epoch(1, 7);
    return request.has_accept() && region == 2;
  };
  EXPECT_THAT(create_table(0, "other"), HasCode(StatusCode::kDeadlineExceeded));
  EXPECT_THAT(read_table("other"), HasCode(StatusCode::kNotFound));
}

TEST_F(RoundTripTest, AlterationReachesAllReplicasAndCaches) {
  ASSERT_THAT(add_attribute(0, "t", "note"), Yields(true));
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    EXPECT_TRUE(get_cluster().is_refused(region, store_, 1));
    EXPECT_EQ(get_catalog(region).find_table("shop", "t"), nullptr);
  }
}

TEST_F(RoundTripTest, AlterationGivesItsFloorToLaggingReplica) {
  get_cluster().get_faults().lagging_region = 2;
  ASSERT_THAT(add_attribute(0, "t", "note"), Yields(true));
  EXPECT_TRUE(get_cluster().is_refused(2, store_, 1));
}

TEST_F(RoundTripTest, DropReturnsBeforeItsFenceAndSendsOneEvent) {
  int event_count = 0;
  const Watch watch = get_catalog(4).watch_keyspace("shop", [&event_count](const SchemaEvent& event) {
    event_count += event.change == SchemaEvent::Change::kDropped ? 1 : 0;
  });
  ASSERT_THAT(drop_table(0, "t"), Yields(true));
  EXPECT_EQ(get_cluster().count_fenced_shards(store_), 0);
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    EXPECT_TRUE(get_cluster().is_refused(region, store_, 1));
    EXPECT_EQ(get_catalog(region).find_table("shop", "t"), nullptr);
  }
  get_cluster().run_for(60ms);
  EXPECT_EQ(event_count, 1);
  get_cluster().run_for(1s);
  EXPECT_EQ(get_cluster().count_fenced_shards(store_), kShardCount);
  EXPECT_EQ(event_count, 1);
}

TEST_F(RoundTripTest, ReplicasFinishDropWhoseCoordinatorFailsAfterItsAnswer) {
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  get_cluster().stop_node(3);
  get_cluster().run_for(12s);
  EXPECT_EQ(get_cluster().count_fenced_shards(store_), kShardCount);
}

TEST_F(RoundTripTest, NamesCanBeUsedAgainAtOnce) {
  ASSERT_THAT(drop_table(3, "t"), Yields(true));
  ASSERT_THAT(create_table(4, "t"), Yields(true));
  EXPECT_EQ(get_cluster().count_fenced_shards(store_), kShardCount);
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  ASSERT_THAT(create_keyspace(5, "shop"), Yields(true));
  EXPECT_THAT(load_table(2, "t"), HasCode(StatusCode::kNotFound));
}

TEST_F(RoundTripTest, DropWaitsForItsFenceBesideLaggingReplica) {
  get_cluster().get_faults().lagging_region = 2;
  ASSERT_THAT(drop_table(0, "t"), Yields(true));
  EXPECT_EQ(get_cluster().count_fenced_shards(store_), kShardCount);
}

// K1220.
TEST_F(RoundTripTest, RegionThatIsCutOffDuringKeyspaceDropLoadsItsTablesForReads) {
  bool is_drop_proposed = false;
  get_cluster().get_faults().drops_request = [&](RegionIndex /*region*/, const PaxosRequest& request) {
    is_drop_proposed |= request.has_propose() && request.propose().uses_first_ballot();
    return is_drop_proposed;
  };
  start_change(0, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
  get_cluster().run_until([&] { return is_drop_proposed; });
  for (const size_t node_index : {0, 1}) get_cluster().stop_node(node_index);
  EXPECT_EQ(load_keyspace(2), absl::OkStatus());
  EXPECT_EQ(load_table(2, "t", Freshness::kReadable).status(), absl::OkStatus());
}

// K1221.
TEST_F(RoundTripTest, DroppedTableDoesNotCountOnLaggingProposer) {
  const Editor<KeyspaceOptions> set_quota = [](KeyspaceOptions& options) {
    options.set_max_table_count(1);
    return absl::OkStatus();
  };
  ASSERT_THAT(run_change(3, &Catalog::alter_keyspace, "shop", 0, set_quota), Yields(true));
  ASSERT_THAT(create_table(0, "other"), HasCode(StatusCode::kResourceExhausted));
  get_cluster().get_faults().lagging_region = 0;
  ASSERT_THAT(drop_table(1, "t"), Yields(true));
  EXPECT_THAT(create_table(1, "other"), Yields(true));
}

// K1222. A fenced write cannot be repeated with another TTL.
TEST_F(RoundTripTest, NewDefaultTtlLetsTheWritesInFlightCommit) {
  const Editor<TableOptions> set_ttl = [](TableOptions& options) {
    options.set_default_ttl_seconds(60);
    return absl::OkStatus();
  };
  start_change(0, &Catalog::alter_table, make_reference("t"), set_ttl);
  get_cluster().run_until([&] { return get_catalog(0).find_table("shop", "t") == nullptr; });
  get_cluster().run_for(200ms);
  EXPECT_FALSE(get_cluster().is_refused(0, store_, 1));
  get_cluster().run_for(1s);
  EXPECT_TRUE(get_cluster().is_refused(0, store_, 1));
}

TEST_F(RoundTripTest, NoCacheKeepsBlockedKeyspace) {
  get_cluster().get_faults().drops_notifications = true;
  const Result& result = start_change(0, &Catalog::drop_keyspace, "shop", 0, Conditional::kNo);
  while (absl::IsUnknown(result.status())) {
    get_catalog(2).load_keyspace("shop", Freshness::kCached, [](const absl::StatusOr<KeyspacePointer>&) {});
    get_cluster().run_for(5ms);
  }
  ASSERT_THAT(result, Yields(true));
  EXPECT_TRUE(absl::IsNotFound(load_keyspace(2)));
}

}  // namespace
}  // namespace tidemark::catalog
