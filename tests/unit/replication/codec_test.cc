#include "replication/codec.h"

#include <gtest/gtest.h>

#include "replication/messages.h"

namespace tidemark::replication {
namespace {

using namespace std::string_view_literals;

TEST(CodecTest, EncodesEntryAsDocumented) {
  std::string bytes;
  encode_body(bytes, Entry{.stream = 2, .sequence = 300, .span = 1, .uncommitted_span = 5, .mutation = "ab"});
  EXPECT_EQ(bytes,
            "\x02\xac\x02\x01\x05\x00\x02"
            "ab"sv);
}

TEST(CodecTest, RoundTripsListsAndRejectsEveryTruncation) {
  const ReadRequestMessage original{7, {1, 2, 3}, {{4, 5, 6}, {7, 8, uint64_t{1} << 60}}, "request"};
  std::string bytes;
  encode_body(bytes, original);
  ReadRequestMessage decoded;
  ASSERT_TRUE(decode_body(bytes, decoded));
  EXPECT_EQ(std::tie(decoded.request_id, decoded.floor, decoded.probed, decoded.request),
            std::tie(original.request_id, original.floor, original.probed, original.request));
  EXPECT_FALSE(decoded.mode || decoded.committed || decoded.floor_age_millis || decoded.regional);
  for (size_t size_bytes = 0; size_bytes < bytes.size(); ++size_bytes) {
    ReadRequestMessage truncated;
    EXPECT_FALSE(decode_body(std::string_view(bytes).substr(0, size_bytes), truncated)) << size_bytes;
  }
}

TEST(CodecTest, RejectsIntegerThatExceedsItsField) {
  Entry entry;
  EXPECT_FALSE(decode_body("\x80\x02\x01\x01\x00\x00\x00"sv, entry));
}

}  // namespace
}  // namespace tidemark::replication
