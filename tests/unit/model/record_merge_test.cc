#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <vector>

#include "model/partition_tombstones.h"
#include "model/record.h"
#include "model/record_filter.h"

namespace tidemark {
namespace {

// Few versions, keys and values make ties and covered cells frequent.
template <typename Value>
Value generate_choice(std::vector<Value> values) {
  return *rc::gen::elementOf(std::move(values));
}

Version generate_version() {
  return {generate_choice<ClockMicros>({1, 2, 3, 4}), 0, generate_choice<uint64_t>({0, 1, UINT64_MAX})};
}

Cell generate_cell() {
  Cell cell{.attribute_id = generate_choice<AttributeId>({0, 1, 2, 70000, kRowMarkerId}),
            .is_element = *rc::gen::arbitrary<bool>(),
            .is_tombstone = generate_choice<int>({0, 0, 1}) == 1,
            .version = generate_version()};
  if (cell.is_element) cell.element_key = generate_choice<std::string_view>({"", "a", "\xff"});
  if (!cell.is_tombstone) {
    cell.value = generate_choice<std::string_view>({"", "x", "y"});
    cell.expiry_micros = generate_choice<ClockMicros>({0, 0, 5, 6});
  }
  return cell;
}

std::string make_record(const Version& delete_version, std::vector<Cell> cells,
                        StoreFormat format = kPlainStoreFormat) {
  std::string record;
  append_record(record, format, delete_version, cells);
  return record;
}

std::string generate_record() {
  std::vector<Cell> cells(generate_choice<size_t>({0, 1, 2, 4, 12}));
  for (Cell& cell : cells) cell = generate_cell();
  return make_record(generate_choice<int>({0, 0, 0, 1}) == 1 ? generate_version() : Version{}, cells,
                     generate_choice<StoreFormat>({kPlainStoreFormat, kCompactStoreFormat}));
}

std::string merge_all(const std::vector<std::string>& records) {
  const std::vector<std::string_view> views(records.begin(), records.end());
  std::string merged;
  EXPECT_TRUE(merge_records(views, merged));
  return merged;
}

std::vector<Cell> list_cells(std::string_view record) {
  std::vector<Cell> cells;
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) cells.push_back(cell);
  return cells;
}

// RapidCheck runs 100 cases per call.
template <typename Property>
void check_property(Property property) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    const auto result =
        rc::detail::checkTestable(property, rc::detail::TestMetadata{}, rc::detail::TestParams{.seed = seed});
    ASSERT_TRUE(result.template is<rc::detail::SuccessResult>()) << result;
  }
}

TEST(RecordMergeTest, IsCommutative) {
  check_property([] {
    const std::string left = generate_record();
    const std::string right = generate_record();
    RC_ASSERT(merge_all({left, right}) == merge_all({right, left}));
  });
}

TEST(RecordMergeTest, IsAssociative) {
  check_property([] {
    const std::string first = generate_record();
    const std::string second = generate_record();
    const std::string third = generate_record();
    RC_ASSERT(merge_all({merge_all({first, second}), third}) == merge_all({first, merge_all({second, third})}));
  });
}

TEST(RecordMergeTest, IsIdempotent) {
  check_property([] {
    const std::string record = generate_record();
    RC_ASSERT(is_valid_record(record));
    RC_ASSERT(merge_all({record, record, ""}) == record);
  });
}

TEST(RecordMergeTest, MergesManyRecordsAsPairwiseMergesDo) {
  check_property([] {
    std::vector<std::string> records(generate_choice<size_t>({3, 8, 9, 20}));
    std::string expected;
    for (std::string& record : records) {
      record = generate_record();
      expected = merge_all({expected, record});
    }
    RC_ASSERT(merge_all(records) == expected);
  });
}

TEST(RecordMergeTest, ResultHasNewestFormatOfInputs) {
  check_property([] {
    const std::string left = generate_record();
    const std::string right = generate_record();
    RC_ASSERT(get_record_format(merge_all({left, right})) ==
              std::max(get_record_format(left), get_record_format(right)));
  });
}

std::string extract_live_cells(std::string_view record, const Version& covering_version, ClockMicros now_micros) {
  std::string cells;
  const auto is_live = [&](const Cell& cell) { return is_live_cell(cell, covering_version, now_micros); };
  RC_ASSERT(filter_cells(record, is_live, cells));
  std::vector<Cell> live_cells = list_cells(cells);
  std::string output;
  append_record(output, kCompactStoreFormat, Version{}, live_cells);
  return output;
}

TEST(RecordMergeTest, PurgingChangesNoReadAtOrAfterHorizon) {
  check_property([] {
    const std::string record = generate_record();
    const auto horizon = generate_choice<ClockMicros>({1, 3, 5, 6});
    std::string purged;
    RC_ASSERT(purge_record(record, horizon, purged));
    RC_ASSERT(summarize_record(purged).purge_time > horizon);
    RC_ASSERT(extract_live_cells(purged, {}, horizon) == extract_live_cells(record, {}, horizon));
  });
}

TEST(RecordMergeTest, RecordThatOverwritesAnotherIsTheirMerge) {
  // Mostly such records as have an attribute mask.
  const auto generate_update = [] {
    const auto is_exception = [] { return generate_choice<int>({0, 0, 0, 0, 0, 0, 0, 1}) == 1; };
    const Version version = generate_version();
    std::vector<Cell> cells(generate_choice<size_t>({1, 1, 2, 6}));
    for (Cell& cell : cells) {
      cell = generate_cell();
      if (!is_exception()) cell.attribute_id = generate_choice<AttributeId>({0, 62, 63, kRowMarkerId});
      if (!is_exception()) cell.version = version;
      if (is_exception()) continue;
      cell.is_element = false;
      cell.element_key = {};
    }
    return make_record(is_exception() ? generate_version() : Version{}, cells,
                       is_exception() ? kPlainStoreFormat : kCompactStoreFormat);
  };
  size_t overwrite_count = 0;
  check_property([&] {
    std::vector<std::string> records(8);
    std::ranges::generate(records, generate_update);
    for (const std::string& newer : records) {
      for (const std::string& older : records) {
        if (!summarize_record(newer).coverage.overwrites(summarize_record(older).coverage)) continue;
        ++overwrite_count;
        RC_ASSERT(merge_all({newer, older}) == newer);
      }
    }
  });
  EXPECT_GT(overwrite_count, 1000);
}

TEST(RecordMergeTest, LivePrefixHoldsTheLiveCells) {
  check_property([] {
    const std::string record = generate_record();
    const auto now_micros = generate_choice<ClockMicros>({0, 3, 6});
    const Version covering_version{generate_choice<ClockMicros>({0, 0, 2})};
    const std::string prefix(find_live_prefix(record, covering_version, now_micros));
    std::string expected_cells;
    const auto is_attribute = [](const Cell& cell) { return cell.attribute_id != kRowMarkerId; };
    RC_ASSERT(filter_cells(extract_live_cells(record, covering_version, now_micros), is_attribute, expected_cells));
    RC_ASSERT(prefix.empty() || list_cells(prefix) == list_cells(expected_cells));
  });
}

TEST(RecordMergeTest, LivePrefixOmitsTheRowMarker) {
  const Cell cell{.attribute_id = 1, .value = "a", .version = {10}};
  const std::string record = make_record({}, {cell, {.attribute_id = kRowMarkerId, .version = {20}}});
  const std::string prefix(find_live_prefix(record, {}, 30));
  EXPECT_THAT(list_cells(prefix), testing::ElementsAre(cell));
  EXPECT_EQ(find_live_prefix(record, {10}, 30), "");
}

TEST(RecordMergeTest, LatePartialUpdateKeepsEveryField) {
  const Cell newer{.attribute_id = 1, .value = "new", .version = {20}};
  const Cell older{.attribute_id = 1, .value = "old", .version = {10}};
  const Cell other{.attribute_id = 2, .value = "other", .version = {10}};
  const std::string merged = merge_all({make_record({}, {newer}), make_record({}, {older, other})});
  EXPECT_THAT(list_cells(merged), testing::ElementsAre(newer, other));
}

TEST(RecordMergeTest, RowTombstoneCoversItsOwnVersion) {
  const Cell covered{.attribute_id = 1, .value = "a", .version = {10}};
  const Cell survivor{.attribute_id = 2, .value = "b", .version = {10, 1}};
  const std::string merged = merge_all({make_record({10}, {}), make_record({}, {covered, survivor})});
  EXPECT_THAT(list_cells(merged), testing::ElementsAre(survivor));
}

TEST(RecordMergeTest, EncodesFormat1AsDocumented) {
  const std::string record = make_record({}, {{.attribute_id = 1, .value = "v", .version = {2, 3, 4}}});
  const std::string version("\2\0\0\0\0\0\0\0\3\0\0\0\4\0\0\0\0\0\0\0", kVersionBytes);
  EXPECT_EQ(record, "\x10" + version + std::string("\0\2", 2) + version + "\1v");
}

TEST(RecordMergeTest, RejectsTruncatedRecordAndUnknownFormat) {
  const std::string record = make_record({}, {{.attribute_id = 1, .value = "value", .version = {2}}});
  std::string merged;
  for (const std::string& damaged :
       {record.substr(0, 5), record.substr(0, record.size() - 1), '\xf0' + record.substr(1)}) {
    EXPECT_FALSE(merge_records(std::array<std::string_view, 2>{record, damaged}, merged));
    EXPECT_FALSE(is_valid_record(damaged));
  }
}

TEST(PartitionTombstonesTest, MergesInAnyOrderAndFindsHighestCoveringVersion) {
  check_property([] {
    const std::vector<std::string_view> keys{"", "a", "b", "bb", "c", "d", "\xff"};
    const Version partition_version = generate_choice<int>({0, 0, 1}) == 1 ? generate_version() : Version{};
    std::vector<RangeTombstone> ranges(generate_choice<size_t>({1, 3, 9}));
    std::vector<std::string> records{make_record(partition_version, {})};
    for (RangeTombstone& range : ranges) {
      range = {.start = generate_choice(keys), .end = generate_choice(keys), .version = generate_version()};
      std::string key;
      append_range_tombstone_key(key, range.start, range.end);
      records.push_back(make_record({}, {{.attribute_id = kRangeTombstoneId,
                                          .is_element = true,
                                          .is_tombstone = true,
                                          .element_key = key,
                                          .version = range.version}}));
    }
    std::string merged;
    for (auto record = records.rbegin(); record != records.rend(); ++record)
      merged = merge_all({*record, merged, merged});
    RC_ASSERT(merge_all(records) == merged);
    PartitionTombstones tombstones;
    RC_ASSERT(tombstones.load_record(merged));
    for (size_t index = 0; index < 3 * keys.size(); ++index) {  // Covers the linear and the binary search.
      const std::string_view key = keys[index % keys.size()];
      Version expected = partition_version;
      for (const RangeTombstone& range : ranges) {
        if (range.start <= key && (range.end.empty() || key < range.end)) expected = std::max(expected, range.version);
      }
      RC_ASSERT(tombstones.find_covering_version(key) == expected);
    }
  });
}

TEST(PartitionTombstonesTest, GrowingRangeReplacesItsPredecessors) {
  std::string merged;
  for (ClockMicros time = 10; time < 100; ++time) {
    std::string key;
    append_range_tombstone_key(key, "", std::to_string(time));
    const Cell cell{.attribute_id = kRangeTombstoneId,
                    .is_element = true,
                    .is_tombstone = true,
                    .element_key = key,
                    .version = {time}};
    merged = merge_all({merged, make_record({}, {cell})});
    ASSERT_THAT(list_cells(merged), testing::ElementsAre(cell));
  }
}

}  // namespace
}  // namespace tidemark
