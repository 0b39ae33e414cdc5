// The sequential specification of one partition of `(k int, c int, a int, b int, l list<int>, PRIMARY KEY (k, c))`,
// to which ALTER TABLE may add `x int`. In a counter table, `a`, `b` and `x` are counters, and there is no `l`.
// Other tables may have the static columns `sa`, `sb` and `sl`, which the model keeps as a further row.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>

#include "simulation/cql/protocol.h"

namespace tidemark::simulation::application {

inline constexpr int kRowCount = 3;  // The values of `c` start at zero.
inline constexpr int kStaticRow = kRowCount;
// Every written value is positive and unique in its run.
inline constexpr int kNull = 0;

enum class Field : uint8_t { kA, kB, kX, kRowMarker, kList };
inline constexpr std::array<const char*, 3> kScalarNames{"a", "b", "x"};  // By Field.

// A set of fields of a partition's rows.
using FieldSet = uint32_t;
FieldSet select_field(int row, Field field);
FieldSet select_row(int row);

struct RowState {
  [[nodiscard]] bool exists() const { return !elements.empty() || cells != decltype(cells){}; }
  [[nodiscard]] int get_cell(Field field) const { return cells.at(static_cast<size_t>(field)); }
  [[nodiscard]] Value get_list() const;
  // Whether each of the regular columns in `result`, or each of the static ones, has this row's value.
  [[nodiscard]] bool matches_result(const ResultRow& result, bool is_static = false) const;
  bool operator==(const RowState&) const = default;

  std::array<int, static_cast<size_t>(Field::kList)> cells{};
  absl::InlinedVector<std::pair<int, int>, 4> elements;  // Positions and values, sorted.
};
using PartitionState = std::array<RowState, kRowCount + 1>;

// One change of a statement to one row.
struct Edit {
  enum class Kind : uint8_t {
    kDeleteRow,
    kSetCell,
    kIncrement,
    kClearList,
    kAppend,
    kPrepend,
    kRemoveValue,
    kSetIndex,     // The value kNull deletes the element.
    kSetPosition,  // What resolve_edits makes of the previous four.
  };

  [[nodiscard]] FieldSet get_written_fields() const;
  [[nodiscard]] bool adds_element() const { return kind == Kind::kAppend || kind == Kind::kPrepend; }
  [[nodiscard]] bool reads_list() const { return kind == Kind::kRemoveValue || kind == Kind::kSetIndex; }
  // Whether both orders give the same data, if both edits are valid in either.
  [[nodiscard]] bool commutes_with(const Edit& other) const;
  bool operator==(const Edit&) const = default;

  Kind kind{};
  int row = 0;
  Field field = Field::kList;
  int value = kNull;
  int index = 0;  // Or the position.
};
using Edits = std::vector<Edit>;

// Fixes the list positions of a write that has `rank` predecessors in the order of writes, and has read `view`. Returns
// nullopt if an index is out of bounds.
std::optional<Edits> resolve_edits(const Edits& edits, size_t rank, const PartitionState& view);

// `edits` are resolved. An expired value acts as a deletion.
void apply_edits(const Edits& edits, bool is_expired, PartitionState& state);

}  // namespace tidemark::simulation::application
