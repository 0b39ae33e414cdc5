#include "serial/footprint.h"

#include <gtest/gtest.h>

#include <functional>

#include "model/mutation.h"

namespace tidemark::serial {
namespace {

Footprint make_footprint(const std::function<void(MutationBuilder&)>& add_changes) {
  MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
  add_changes(builder);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {.clock_micros = 1, .writer_id = 1});
  Footprint footprint;
  add_to_footprint(footprint, mutation);
  return footprint;
}

Footprint make_cell_footprint(const std::optional<std::string>& clustering_key, AttributeId attribute_id) {
  return make_footprint([&](MutationBuilder& builder) {
    clustering_key ? builder.begin_row(*clustering_key) : builder.begin_static_row();
    builder.set_cell(attribute_id, "value");
  });
}

TEST(FootprintTest, CellsOverlapInOneRowAndColumn) {
  EXPECT_TRUE(do_footprints_overlap(make_cell_footprint("a", 1), make_cell_footprint("a", 1)));
  EXPECT_TRUE(do_footprints_overlap(make_cell_footprint(std::nullopt, 1), make_cell_footprint(std::nullopt, 1)));
  EXPECT_FALSE(do_footprints_overlap(make_cell_footprint("a", 1), make_cell_footprint("a", 2)));
  EXPECT_FALSE(do_footprints_overlap(make_cell_footprint("a", 1), make_cell_footprint("ab", 1)));
  EXPECT_FALSE(do_footprints_overlap(make_cell_footprint("", 1), make_cell_footprint(std::nullopt, 1)));
}

TEST(FootprintTest, DeletionsCoverAllColumnsOfTheirRows) {
  const Footprint row = make_footprint([](MutationBuilder& builder) {
    builder.begin_row("b");
    builder.delete_row();
  });
  const Footprint range = make_footprint([](MutationBuilder& builder) { builder.delete_range({"b", "d"}); });
  const Footprint partition = make_footprint(&MutationBuilder::delete_partition);
  for (const std::string key : {"a", "b", "c", "d"}) {
    EXPECT_EQ(do_footprints_overlap(row, make_cell_footprint(key, 7)), key == "b") << key;
    EXPECT_EQ(do_footprints_overlap(range, make_cell_footprint(key, 7)), key == "b" || key == "c") << key;
    EXPECT_TRUE(do_footprints_overlap(partition, make_cell_footprint(key, 7))) << key;
  }
  EXPECT_FALSE(do_footprints_overlap(range, make_cell_footprint(std::nullopt, 7)));
  EXPECT_TRUE(do_footprints_overlap(partition, make_cell_footprint(std::nullopt, 7)));
}

TEST(FootprintTest, StaysSmallAndCoversManyRowsWithLongKeys) {
  std::vector<Footprint> cells;
  Footprint merged;
  for (int index = 0; index < 500; ++index) {
    const std::string key = std::to_string(index * 7919 % 500) + std::string(1000, index % 2 == 0 ? '\xff' : 'x');
    merge_footprints(merged, cells.emplace_back(make_cell_footprint(key, index % 5)));
  }
  EXPECT_LT(merged.ByteSizeLong(), 8192);
  for (const Footprint& cell : cells) EXPECT_TRUE(do_footprints_overlap(merged, cell));
}

TEST(FootprintTest, DistinguishesRowsWithLongCommonPrefix) {
  const auto make_rows = [](int first_index, int row_count) {
    Footprint rows;
    for (int index = first_index; index < first_index + row_count; ++index)
      add_row_to_footprint(rows, std::string(60, 'x') + std::to_string(index), kAllColumns);
    Footprint merged;
    merge_footprints(merged, rows);
    return merged;
  };
  EXPECT_FALSE(do_footprints_overlap(make_rows(0, 3), make_rows(3, 3)));
  EXPECT_TRUE(do_footprints_overlap(make_rows(0, 3), make_rows(2, 3)));
  // Too many rows become one range, which must still cover each.
  for (const int index : {0, 63, 64, 99}) EXPECT_TRUE(do_footprints_overlap(make_rows(0, 100), make_rows(index, 1)));
}

}  // namespace
}  // namespace tidemark::serial
