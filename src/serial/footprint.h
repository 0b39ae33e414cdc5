// A footprint is a small superset of the cells that a write touches in one partition: ranges of rows, each with a mask
// of columns. Two writes whose footprints do not overlap commute.
#pragma once

#include <optional>
#include <string_view>

#include "serial/serial.pb.h"

namespace tidemark::serial {

inline constexpr uint64_t kAllColumns = ~uint64_t{0};

constexpr uint64_t get_column_bit(uint32_t attribute_id) { return uint64_t{1} << attribute_id % 64; }

// Adds the columns of `column_mask` in the row `clustering_key`, or in the static row if that is absent.
void add_row_to_footprint(Footprint& footprint, std::optional<std::string_view> clustering_key, uint64_t column_mask);

// Adds every cell.
void add_partition_to_footprint(Footprint& footprint);

// Adds the columns and rows that the stamped, well-formed `mutation` changes.
void add_to_footprint(Footprint& footprint, std::string_view mutation);

void merge_footprints(Footprint& target, const Footprint& other);

bool do_footprints_overlap(const Footprint& left, const Footprint& right);

}  // namespace tidemark::serial
