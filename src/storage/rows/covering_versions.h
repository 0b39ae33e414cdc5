#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "storage/rows/cell_scan.h"

namespace tidemark::storage {

// For each counter of a row, the version up to which a tombstone or the total covers its increments.
class CoveringVersions {
 public:
  explicit CoveringVersions(const StoredRow& row) {
    RecordReader reader(row.record);
    row_version_ = std::max(row.covering_version, reader.get_delete_version());
    for (Cell cell; reader.read_cell(cell);) {
      if (!cell.is_element) own_cell_versions_.emplace(cell.attribute_id, cell.version);
    }
  }

  [[nodiscard]] Version get_version(AttributeId attribute_id) const {
    const auto own_cell = own_cell_versions_.find(attribute_id);
    return own_cell == own_cell_versions_.end() ? row_version_ : std::max(row_version_, own_cell->second);
  }

 private:
  Version row_version_;
  absl::flat_hash_map<AttributeId, Version> own_cell_versions_;
};

}  // namespace tidemark::storage
