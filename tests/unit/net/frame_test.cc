#include "net/peer/frame.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace tidemark::net {
namespace {

constexpr int kFuzzSeedCount = 3000;

struct Message {
  FrameType type{};
  ShardId shard_id{};
  std::string payload;
  bool operator==(const Message&) const = default;
};

struct ParseResult {
  std::vector<Message> messages;
  absl::Status status;
};

std::string generate_bytes(std::mt19937_64& random, size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::vector<Message> generate_messages(std::mt19937_64& random) {
  std::vector<Message> messages(1 + random() % 8);
  for (Message& message : messages) {
    message = {static_cast<FrameType>(random()), static_cast<ShardId>(random()),
               generate_bytes(random, random() % (1U << random() % 11))};
  }
  return messages;
}

std::string encode_messages(const std::vector<Message>& messages) {
  std::string bytes;
  for (const Message& message : messages) append_frame(bytes, {message.type, message.shard_id, message.payload});
  return bytes;
}

ParseResult parse_in_random_pieces(std::mt19937_64& random, std::string_view bytes) {
  FrameParser parser(kMaxMessageBytes);
  ParseResult result;
  while (!bytes.empty() && result.status.ok()) {
    // A separate allocation, so that the sanitizers see a read past its end.
    const std::string piece(bytes.substr(0, 1 + random() % (1U << random() % 12)));
    bytes.remove_prefix(piece.size());
    result.status = parser.parse_frames(piece, [&](const Frame& frame) {
      result.messages.push_back({frame.type, frame.shard_id, std::string(frame.payload)});
      return absl::OkStatus();
    });
  }
  return result;
}

TEST(FrameTest, HasTheDocumentedEncoding) {
  std::string bytes;
  append_frame(bytes, {.type = FrameType{1}, .shard_id = ShardId{7}, .payload = "abc"});
  EXPECT_EQ(bytes, std::string("\x03\x00\x00\x00\x50\x39\x2f\x89\x01\x07\x30\x1f"
                               "abc",
                               15));
}

TEST(FrameFuzzTest, RestoresMessagesFromAnySplit) {
  for (int seed = 0; seed < kFuzzSeedCount; ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<Message> messages = generate_messages(random);
    const ParseResult result = parse_in_random_pieces(random, encode_messages(messages));
    ASSERT_TRUE(result.status.ok() && result.messages == messages) << "seed=" << seed;
  }
}

TEST(FrameFuzzTest, DeliversOnlyThePrefixBeforeDamage) {
  for (int seed = 0; seed < kFuzzSeedCount; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Message> messages = generate_messages(random);
    std::string bytes = encode_messages(messages);
    char& damaged_byte = bytes[random() % bytes.size()];
    damaged_byte = static_cast<char>(damaged_byte ^ (1 + random() % 255));
    const ParseResult result = parse_in_random_pieces(random, bytes);
    ASSERT_TRUE(absl::IsDataLoss(result.status)) << "seed=" << seed;
    ASSERT_LT(result.messages.size(), messages.size()) << "seed=" << seed;
    messages.resize(result.messages.size());
    ASSERT_TRUE(result.messages == messages) << "seed=" << seed;
  }
}

TEST(FrameFuzzTest, DeliversNothingFromRandomBytes) {
  for (int seed = 0; seed < kFuzzSeedCount; ++seed) {
    std::mt19937_64 random(seed);
    const ParseResult result = parse_in_random_pieces(random, generate_bytes(random, random() % 200));
    ASSERT_TRUE(result.messages.empty()) << "seed=" << seed;
  }
}

TEST(FrameTest, RefusesOversizedFrameFromItsHeader) {
  std::string bytes;
  append_frame(bytes, {.payload = std::string(101, 'x')});
  FrameParser parser(100);
  EXPECT_TRUE(absl::IsResourceExhausted(
      parser.parse_frames(bytes.substr(0, kFrameHeaderBytes), [](const Frame&) { return absl::OkStatus(); })));
}

}  // namespace
}  // namespace tidemark::net
