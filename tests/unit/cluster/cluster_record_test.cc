#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "cluster/address.h"
#include "format/release.h"
#include "support/cluster_records.h"

namespace tidemark::cluster {
namespace {

using testing::HasSubstr;

absl::StatusOr<ClusterRecord> create_record(std::vector<Member> members) {
  return create_founding_record("test", {"east", "west", "europe"}, std::move(members));
}

TEST(AddressTest, ParsesOnlyNumericHostsWithPorts) {
  EXPECT_EQ(format_address(parse_address("[0:0::1]:9042").value()), "[::1]:9042");
  EXPECT_TRUE(is_loopback(parse_address("127.3.0.1:1").value()));
  EXPECT_FALSE(is_loopback(parse_address("0.0.0.0:1").value()));
  for (const char* text : {"", "localhost:1", "127.0.0.1", "127.0.0.1:0", "127.0.0.1:65536", "::1:1", "127.0.0.1:1x"}) {
    EXPECT_FALSE(parse_address(text).ok()) << text;
  }
}

TEST(ClusterRecordTest, BalancesShardsWithinEachRegion) {
  for (const uint32_t node_count : {3, 4, 9, 31, 300, 900}) {
    const ClusterRecord record = test::make_record(node_count);
    ASSERT_TRUE(validate_record(record).ok());
    std::map<NodeId, size_t> shard_counts;
    for (size_t shard = 0; shard < kShardCount; ++shard) {
      for (const NodeId node_id : get_placement(record, ShardId(shard))) ++shard_counts[node_id];
    }
    for (const Member& member : record.members()) {
      const size_t region_size = (node_count - member.region() + 2) / 3;
      EXPECT_THAT(shard_counts[NodeId{member.node_id()}] - kShardCount / region_size, testing::AnyOf(0, 1));
    }
    EXPECT_EQ(record.time_servers().node_ids().size(), std::min(node_count / 3, 3U) * 3);
  }
}

// Founding members compute the record independently, possibly with different releases.
TEST(ClusterRecordTest, FoundingRecordIsFixed) {
  std::vector<Member> members = test::make_members(9);
  std::reverse(members.begin(), members.end());
  const ClusterRecord record = create_record(members).value();
  EXPECT_EQ(record.SerializeAsString(), test::make_record(9).SerializeAsString());
  EXPECT_EQ(record.cluster_id(), 12258606143171567413U);
  EXPECT_THAT(record.shards(4).node_ids(), testing::ElementsAre(4, 8, 3));
}

TEST(ClusterRecordTest, RefusesInvalidMembers) {
  EXPECT_THAT(create_record(test::make_members(2)).status().ToString(), HasSubstr(R"("europe" has no member)"));
  std::vector<Member> members = test::make_members(4);
  members[3].set_peer_address(members[0].cql_address());
  EXPECT_THAT(create_record(members).status().ToString(), HasSubstr("127.0.0.1:9042 is used twice"));
  members[3].set_node_id(1);
  EXPECT_FALSE(create_record(members).ok());
}

TEST(ClusterRecordTest, PreservesUnknownFields) {
  const std::string unknown_field = "\xa2\x06\x03new";  // Field 100.
  ClusterRecord record = decode_record(test::make_record(3).SerializeAsString() + unknown_field).value();
  record.set_revision(2);
  EXPECT_THAT(record.SerializeAsString(), HasSubstr(unknown_field));
}

TEST(ClusterRecordTest, RefusesLaterFormatAndNamesItsRelease) {
  ClusterRecord record = test::make_record(3);
  record.set_active_format(format::kNewestFormat + 1);
  record.set_required_release("7.5");
  EXPECT_THAT(decode_record(record.SerializeAsString()).status().ToString(), HasSubstr("use release 7.5"));
}

}  // namespace
}  // namespace tidemark::cluster
