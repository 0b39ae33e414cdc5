// Published records stand in for the acceptor rows that damage or a recovery has lost (F16, F17).
#include "catalog/paxos/quorum_call.h"
#include "catalog_fixture.h"

namespace tidemark::catalog {
namespace {

class LostVotesTest : public CatalogTest {
 protected:
  absl::StatusOr<UpdateResult> append_value(const RegisterKey& key, const std::string& suffix) {
    const auto append_suffix = [suffix](const RegisterRecord& current, const RegisterRecord& /*parent*/) {
      return RegisterChange{current.value() + suffix};
    };
    return get_cluster().await_result<UpdateResult>([&](auto on_done) {
      get_cluster().get_registers(3).update_register({.key = key, .updater = append_suffix}, on_done);
    });
  }
};

TEST_F(LostVotesTest, DropOfKeyspaceFindsTable) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  const StoreName store = get_store_name(read_table("t").value());
  get_cluster().run_for(1s);
  get_cluster().lose_votes();
  ASSERT_THAT(drop_keyspace(3), Yields(true));
  get_cluster().run_for(10s);
  EXPECT_EQ(get_cluster().count_fenced_shards(store), kShardCount);
}

// K1161.
TEST_F(LostVotesTest, LaggingProposerDoesNotDecidePublishedRevisionAgain) {
  const RegisterKey key{"partition", "x"};
  get_cluster().get_faults().lagging_region = 0;
  ASSERT_TRUE(append_value(key, "a").ok());
  get_cluster().run_for(1s);
  get_cluster().lose_votes();
  PaxosRequest request = make_paxos_request(key);
  request.mutable_propose()->mutable_record()->set_revision(1);
  request.mutable_propose()->mutable_record()->set_value("b");
  for (const bool uses_first_ballot : {false, true}) {
    request.mutable_propose()->set_uses_first_ballot(uses_first_ballot);
    const auto result = get_cluster().await_result<replication::CallReply>([&](auto on_done) {
      get_cluster().get_registers(3).get_shard_client().call_replica(
          get_register_shard(key), {0, replication::ServiceId::kPaxos, request.SerializeAsString(), 3s}, on_done);
    });
    ProposeReply reply;
    ASSERT_TRUE(reply.ParseFromString(result.value().payload));
    EXPECT_EQ(reply.result(), ProposeReply::RESULT_UNKNOWN) << "uses_first_ballot=" << uses_first_ballot;
    get_cluster().lose_votes();
  }
  EXPECT_EQ(append_value(key, "c").value().record.value(), "ac");
}

TEST_F(LostVotesTest, CreationDropsTableThatOutlivedItsKeyspace) {
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  const StoreName store = get_store_name(read_table("t").value());
  // The state that release 0.6 left after a drop that missed the table. The last value of a protobuf field counts.
  KeyspaceDescriptor successor;
  successor.set_keyspace_id(read_keyspace().keyspace_id() + 1);
  ASSERT_TRUE(append_value(make_descriptor_key(DescriptorKind::kKeyspace, "shop"), successor.SerializeAsString()).ok());
  ASSERT_THAT(create_table(3, "t"), Yields(true));
  EXPECT_EQ(get_cluster().count_fenced_shards(store), kShardCount);
  EXPECT_EQ(read_table("t").value().keyspace_id(), successor.keyspace_id());
}

}  // namespace
}  // namespace tidemark::catalog
