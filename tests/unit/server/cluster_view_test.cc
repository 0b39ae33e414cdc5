#include "server/cluster_view.h"

#include <gtest/gtest.h>

#include "cluster/member_changes.h"
#include "support/cluster_records.h"

namespace tidemark::server {
namespace {

TEST(ClusterViewTest, HidesAddedNodeThatIsDownBeforeItsFirstMove) {
  constexpr NodeId kAddedId{4};
  const auto is_up = [&](NodeId node_id) { return node_id != kAddedId; };
  cluster::ClusterRecord record = test::make_record(3);
  const auto previous = make_topology(record, NodeId{1}, is_up);
  ASSERT_TRUE(cluster::register_member(record, test::make_members(4).back()).ok());
  ASSERT_TRUE(cluster::change_members(record, {kAddedId}, {}).ok());
  EXPECT_EQ(make_topology(record, NodeId{1}, is_up, previous.get())->nodes.size(), 3);
}

}  // namespace
}  // namespace tidemark::server
