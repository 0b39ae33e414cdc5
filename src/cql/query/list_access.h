#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

namespace tidemark::cql {

// How a write uses the lists of a row. An edit by value or by index reads them first.
struct ListAccess {
  enum class Kind : uint8_t { kBlindWrite, kRemovalByValue, kOtherEdit };

  Kind kind{};
  std::optional<int64_t> partition;  // Hashes of the keys. Absent for all partitions, or all rows.
  std::optional<int64_t> row;

  // Whether the versions alone do not order the two accesses.
  [[nodiscard]] bool depends_on(const ListAccess& other) const {
    return (kind != other.kind || kind == Kind::kOtherEdit) &&
           (!partition || !other.partition || partition == other.partition) && (!row || !other.row || row == other.row);
  }
};

using ListAccesses = absl::InlinedVector<ListAccess, 1>;

}  // namespace tidemark::cql
