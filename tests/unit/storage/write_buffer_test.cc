#include "storage/engine/write_buffer.h"

#include <gtest/gtest.h>

#include <random>

#include "model/record.h"

namespace tidemark::storage {
namespace {

std::string merge_all(const std::vector<std::string_view>& records) {
  std::string merged;
  EXPECT_TRUE(merge_records(records, merged));
  return merged;
}

// Mostly small updates, between empty records, row tombstones and values of every size class of the buffer.
std::string draw_record(std::mt19937& random) {
  const Version version{.clock_micros = 1 + random() % 1000, .writer_id = random() % 3};
  const std::string value(random() % 20 == 0 ? size_t{64} << random() % 10 : random() % 60, 'v');
  std::vector<Cell> cells;
  for (size_t count = random() % 3; count > 0; --count)
    cells.push_back({.attribute_id = static_cast<AttributeId>(random() % 12), .value = value, .version = version});
  std::string record;
  append_record(record, kCompactStoreFormat, random() % 100 == 0 ? version : Version{}, cells);
  return record;
}

TEST(WriteBufferTest, RowHoldsTheMergeOfItsWritesAfterEachOne) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): reproducible.
  WriteBuffer buffer;
  size_t append_count = 0;
  for (int row_index = 0; row_index < 200; ++row_index) {
    const std::string key = "key" + std::to_string(row_index);
    std::string expected;
    for (int write_index = 0; write_index < 100; ++write_index) {
      const std::string record = draw_record(random);
      buffer.merge_record(key, record);
      expected = merge_all({expected, record});
      const WriteBuffer::Row& row = *buffer.find_row(key);
      append_count += row.appended.count > 0 ? 1 : 0;

      std::vector<std::string_view> read_records;
      row.visit_records([&](std::string_view buffered) { read_records.push_back(buffered); });
      ASSERT_EQ(merge_all(read_records), expected) << key << " write_index=" << write_index;

      std::string storage;
      std::vector sealed_records{WriteBuffer::merge_latest_records(row, storage)};
      for (const WriteBuffer::Operand* operand = row.operand.larger; operand != nullptr; operand = operand->larger)
        sealed_records.push_back(operand->get_record());
      ASSERT_EQ(merge_all(sealed_records), expected) << key << " write_index=" << write_index;
    }
  }
  EXPECT_GT(append_count, 0);
}

std::string make_update(AttributeId attribute_id, ClockMicros clock_micros, size_t value_bytes) {
  const std::string value(value_bytes, 'v');
  std::array<Cell, 1> cells{{{.attribute_id = attribute_id, .value = value, .version = {clock_micros}}}};
  std::string record;
  append_record(record, kCompactStoreFormat, {}, cells);
  return record;
}

TEST(WriteBufferTest, RepeatedUpdatesOfFewAttributesNeedNoMergeAndBoundedMemory) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): reproducible.
  WriteBuffer buffer;
  const std::string first_record = make_update(0, 1, 10);
  buffer.merge_record("key", first_record);
  std::string expected = first_record;
  for (ClockMicros index = 0; index < 5000; ++index) {
    // The clock readings are distinct and slightly out of order, and the values grow.
    const std::string record =
        make_update(random() % AppendedRecords::kMaxCount, (index ^ 15) + 2, random() % (1 + index / 25));
    buffer.merge_record("key", record);
    expected = merge_all({expected, record});
    std::string storage;
    ASSERT_EQ(WriteBuffer::merge_latest_records(*buffer.find_row("key"), storage), expected) << "index=" << index;
  }
  EXPECT_EQ(buffer.find_row("key")->operand.get_record(), first_record);
  EXPECT_LT(buffer.get_size_bytes(), 16384);
}

}  // namespace
}  // namespace tidemark::storage
