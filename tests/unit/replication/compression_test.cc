#include "replication/compression.h"

#include <gtest/gtest.h>

#include "replication/messages.h"

namespace tidemark::replication {
namespace {

TEST(CompressionTest, RestoresMessage) {
  const std::string original = "\x0f" + std::string(10'000, 'x');
  std::string message = original;
  compress_message(message);
  ASSERT_EQ(message.front(), static_cast<char>(MessageType::kCompressed));
  EXPECT_LT(message.size(), 100);
  EXPECT_EQ(decompress_message(message.substr(1)), original);
}

TEST(CompressionTest, KeepsMessageThatDoesNotShrink) {
  for (const std::string original : {"\x0f", "\x0fno sequence repeats"}) {
    std::string message = original;
    compress_message(message);
    EXPECT_EQ(message, original);
  }
}

TEST(CompressionTest, RejectsTruncatedBlockAndWrongSize) {
  std::string message(100, 'x');
  compress_message(message);
  const std::string block = message.substr(2);
  EXPECT_FALSE(decompress_message(message.substr(1, message.size() - 2)));
  for (const uint64_t size_bytes : {uint64_t{0}, uint64_t{99}, uint64_t{101}, UINT64_MAX}) {
    std::string body;
    append_varint(body, size_bytes);
    EXPECT_FALSE(decompress_message(body + block)) << size_bytes;
  }
}

}  // namespace
}  // namespace tidemark::replication
