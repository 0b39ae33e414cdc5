#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

namespace tidemark::cql {

// How a write uses a row or its lists. An edit by value or by index reads them first. RequestSequencer orders them.
struct ListAccess {
  enum class Kind : uint8_t {
    kBlindWrite,
    kRemovalByValue,
    kUpdateByIndex,
    kOtherEdit,
    // The other kinds concern all columns.
    kPlainWrite,
    kConditionalWrite,
    kSubmittedWrite,  // A conditional write that has been sent to its proposer.
    kSubmittedEdit,   // One whose order the proposer does not keep, such as a list edit that may be sent again.
    kRefutedWrite,    // A conditional list edit that fails on a local read, and confirms that with a serial read.
    kRefutation,      // The answer of such an edit, which an earlier one can still outdate.
  };

  Kind kind{};
  std::optional<int64_t> partition;  // Hashes of the keys. Absent for all partitions, or all rows.
  std::optional<int64_t> row;
  uint64_t column_mask = ~uint64_t{0};  // Of the whole request; see compute_column_mask.
  bool is_written = true;               // False for the access to the static row that every conditional write has.

  [[nodiscard]] bool concerns_lists() const { return kind < Kind::kPlainWrite; }
  [[nodiscard]] bool reads_cells() const { return kind != Kind::kBlindWrite && kind != Kind::kPlainWrite; }
};

using ListAccesses = absl::InlinedVector<ListAccess, 1>;

}  // namespace tidemark::cql
