#include <gtest/gtest.h>

#include <limits>

#include "model/store_name.h"
#include "model/token.h"
#include "model/version.h"

namespace tidemark {
namespace {

using std::string_view_literals::operator""sv;

// The expected values come from the Python driver's cassandra.murmur3.
TEST(TokenTest, MatchesCassandraIncludingSignExtendedTail) {
  EXPECT_EQ(compute_token("a"sv), -8839064797231613815);
  EXPECT_EQ(compute_token("\000\000\000\001"sv), -4069959284402364209);
  EXPECT_EQ(compute_token("\377\377\377\377\377\377\377"sv), 4860178782003914630);
  EXPECT_EQ(compute_token("\200\201\202\203\204\205\206\207\210\211\212"sv), 4237241090754518618);
  EXPECT_EQ(compute_token("0123456789abcdef"sv), 5467490433528156583);
  EXPECT_EQ(compute_token("tenant-0123456789-\360\361\362\363\364\365\366\367\370\371\372\373\374"sv),
            -2786738255770701119);
}

TEST(TokenTest, ShardsPartitionTheRingInOrder) {
  EXPECT_EQ(get_first_token(ShardId{0}), std::numeric_limits<Token>::min());
  EXPECT_EQ(get_last_token(ShardId{255}), std::numeric_limits<Token>::max());
  for (uint8_t index = 0; index < 255; ++index) {
    EXPECT_EQ(get_token_shard(get_last_token(ShardId{index})), ShardId{index});
    EXPECT_EQ(get_last_token(ShardId{index}) + 1, get_first_token(static_cast<ShardId>(index + 1)));
  }
}

TEST(StoreNameTest, ParsesOnlyCanonicalText) {
  const StoreName name{.table_id = 1234, .generation = 2};
  EXPECT_EQ(format_store_name(name), "00000000000004d2-g2-f1");
  EXPECT_EQ(parse_store_name("00000000000004d2-g2-f1").value(), name);
  for (const std::string_view text : {"", "--", "4d2-g2-f1", "00000000000004d2-x2-f1", "00000000000004d2-g2-f257"}) {
    EXPECT_FALSE(parse_store_name(text).ok()) << text;
  }
}

TEST(VersionTest, PreviousVersionBorrowsAcrossMembers) {
  EXPECT_EQ(get_previous_version({5, 3, 1}), (Version{5, 3, 0}));
  EXPECT_EQ(get_previous_version({5, 0, 0}), (Version{4, UINT32_MAX, UINT64_MAX}));
  EXPECT_EQ(get_previous_version({}), Version{});
}

}  // namespace
}  // namespace tidemark
