#include "simulation/cql/model.h"

#include <algorithm>

namespace tidemark::simulation::application {
namespace {

constexpr int kFieldCount = static_cast<int>(Field::kList) + 1;
constexpr int kMaxEditCount = 64;

void set_element(RowState& row, int position, int value) {
  auto element = std::lower_bound(row.elements.begin(), row.elements.end(), std::pair(position, kNull));
  if (element != row.elements.end() && element->first == position) element = row.elements.erase(element);
  if (value != kNull) row.elements.insert(element, {position, value});
}

}  // namespace

FieldSet select_field(int row, Field field) { return FieldSet{1} << (row * kFieldCount + static_cast<int>(field)); }

FieldSet select_row(int row) { return ((FieldSet{1} << kFieldCount) - 1) << (row * kFieldCount); }

Value RowState::get_list() const {
  Value values;
  for (const auto& [position, value] : elements) values.push_back(value);
  return values;
}

bool RowState::matches_result(const ResultRow& result, bool is_static) const {
  const std::string prefix = is_static ? "s" : "";
  for (size_t index = 0; index < kScalarNames.size(); ++index) {
    const auto column = result.find(prefix + kScalarNames[index]);
    if (column != result.end() && (column->second.empty() ? kNull : column->second[0]) != cells[index]) return false;
  }
  return !result.contains(prefix + "l") || result.at(prefix + "l") == get_list();
}

FieldSet Edit::get_written_fields() const {
  return kind == Kind::kDeleteRow ? select_row(row) : select_field(row, field);
}

bool Edit::commutes_with(const Edit& other) const {
  using enum Kind;
  if ((get_written_fields() & other.get_written_fields()) == 0) return true;
  if (other.kind < kind) return other.commutes_with(*this);
  if (other.kind == kIncrement) return kind == kIncrement;
  if (other.kind < kAppend) return value == kNull && other.value == kNull;
  if (kind < kAppend) return other.kind == kRemoveValue;
  if (other.kind == kRemoveValue) return kind == kRemoveValue || value != other.value;
  return kind == kAppend && other.kind != kAppend;
}

std::optional<Edits> resolve_edits(const Edits& edits, size_t rank, const PartitionState& view) {
  using enum Edit::Kind;
  Edits resolved;
  int next_position = static_cast<int>(rank + 1) * kMaxEditCount;
  for (const Edit& edit : edits) {
    const auto add_change = [&](int position, int value) {
      resolved.push_back({.kind = kSetPosition, .row = edit.row, .value = value, .index = position});
    };
    const auto& elements = view.at(edit.row).elements;
    if (edit.adds_element()) {
      add_change(edit.kind == kAppend ? ++next_position : -++next_position, edit.value);
    } else if (edit.kind == kSetIndex) {
      if (edit.index >= std::ssize(elements)) return std::nullopt;
      add_change(elements[edit.index].first, edit.value);
    } else if (edit.kind == kRemoveValue) {
      for (const auto& [position, value] : elements) {
        if (value == edit.value) add_change(position, kNull);
      }
    } else {
      resolved.push_back(edit);
    }
  }
  return resolved;
}

void apply_edits(const Edits& edits, bool is_expired, PartitionState& state) {
  using enum Edit::Kind;
  for (const Edit& edit : edits) {
    RowState& row = state.at(edit.row);
    const int value = is_expired ? kNull : edit.value;
    if (edit.kind == kDeleteRow) row = {};
    if (edit.kind == kSetCell) row.cells.at(static_cast<size_t>(edit.field)) = value;
    if (edit.kind == kIncrement) row.cells.at(static_cast<size_t>(edit.field)) += value;
    if (edit.kind == kClearList) row.elements.clear();
    if (edit.kind == kSetPosition) set_element(row, edit.index, value);
  }
}

}  // namespace tidemark::simulation::application
