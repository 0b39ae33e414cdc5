#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "model/record.h"

namespace tidemark {
namespace {

using namespace std::string_literals;

std::string encode_cells(StoreFormat format, const Version& delete_version, std::vector<Cell> cells) {
  std::string record;
  append_record(record, format, delete_version, cells);
  return record;
}

// Favors the numbers at which a varint or a difference changes its size or wraps.
uint64_t draw_number(std::mt19937_64& random) {
  constexpr std::array<uint64_t, 8> kLimits{0, 1, 6, 128, UINT32_MAX, uint64_t{1} << 63, UINT64_MAX - 1, UINT64_MAX};
  return random() % 4 == 0 ? random() >> random() % 64 : kLimits.at(random() % kLimits.size());
}

std::string draw_plain_record(std::mt19937_64& random) {
  std::vector<Version> versions(1 + random() % 4);
  for (Version& version : versions) {
    version = {draw_number(random), static_cast<uint32_t>(draw_number(random)), draw_number(random)};
  }
  std::vector<Cell> cells(random() % 10);
  for (Cell& cell : cells) {
    cell = {.attribute_id = static_cast<AttributeId>(draw_number(random)),
            .is_element = random() % 2 == 0,
            .is_tombstone = random() % 3 == 0,
            .version = versions[random() % versions.size()],
            .expiry_micros = draw_number(random)};
    if (cell.attribute_id == kRangeTombstoneId) cell.attribute_id = 2;
    if (cell.is_element) cell.element_key = random() % 2 == 0 ? "key" : "";
    if (!cell.is_tombstone) cell.value = "value";
  }
  return encode_cells(kPlainStoreFormat, random() % 4 == 0 ? versions.front() : Version{}, cells);
}

TEST(RecordCodecTest, ConvertsToCompactFormatAndBackWithoutLoss) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the cases are reproducible.
  for (int index = 0; index < 50'000; ++index) {
    const std::string plain = draw_plain_record(random);
    std::string compact;
    std::string restored;
    ASSERT_TRUE(convert_record(plain, kCompactStoreFormat, compact));
    ASSERT_TRUE(is_valid_record(compact));
    ASSERT_TRUE(convert_record(compact, kPlainStoreFormat, restored));
    ASSERT_EQ(restored, plain);
  }
}

TEST(RecordCodecTest, EncodesFormat2AsDocumented) {
  const Version insert{0x100, 3, 0x5'00000004};
  const Version update{0x102, 0, 0x5'00000004};
  const std::string record = encode_cells(kCompactStoreFormat, {},
                                          {{.attribute_id = 1, .value = "a", .version = insert},
                                           {.attribute_id = 2, .value = "b", .version = insert},
                                           {.attribute_id = 9, .value = "c", .version = update, .expiry_micros = 0x109},
                                           {.attribute_id = kRowMarkerId, .version = insert}});
  EXPECT_EQ(record, "\x20"s + "\x38\0\1\0\0\0\0\0\0\3\4\0\0\0\5\1a"s + "\x20\1b" + "\xf4\7\4\0\7\1c"s + "\xc8\0"s);
}

TEST(RecordCodecTest, RejectsTruncatedCompactRecord) {
  const std::string record = encode_cells(
      kCompactStoreFormat, {}, {{.attribute_id = 900, .value = "v", .version = {7, 8, 9}, .expiry_micros = 99}});
  for (size_t size = 1; size < record.size(); ++size) EXPECT_FALSE(is_valid_record(record.substr(0, size))) << size;
}

}  // namespace
}  // namespace tidemark
