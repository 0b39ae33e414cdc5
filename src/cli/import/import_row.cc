#include "cli/import/import_row.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>

#include "cli/import/import_version.h"
#include "cql/query/limits.h"
#include "cql/types/wire.h"
#include "model/mutation.h"

namespace tidemark::cli {
namespace {

constexpr ClockMicros kMicrosPerSecond = 1'000'000;
// An application's two writes, and the reads of both sides, are not simultaneous.
constexpr ClockMicros kExpiryToleranceMicros = 60 * kMicrosPerSecond;
// TTLs are rounded to seconds, and the nodes of the source have their own clocks.
constexpr ClockMicros kImportedExpiryToleranceMicros = (kMaxTtlReadLatency.count() + 4) * kMicrosPerSecond;
constexpr size_t kMutationBytes = size_t{64} << 10;

bool is_list_cell(const cql::TableSchema& table, const Cell& cell) {
  const cql::Column* column = table.find_attribute(cell.attribute_id);
  return cell.is_element && column != nullptr && column->type->kind == cql::TypeKind::kList;
}

bool are_same_cells(const cql::TableSchema& table, const Cell& first, const Cell& second, bool has_element_ttls) {
  const auto [earlier_expiry, later_expiry] = std::minmax(first.expiry_micros, second.expiry_micros);
  const bool are_imported = is_import_version(first.version) && is_import_version(second.version);
  const ClockMicros tolerance_micros = are_imported ? kImportedExpiryToleranceMicros : kExpiryToleranceMicros;
  return first.attribute_id == second.attribute_id && first.value == second.value &&
         (first.element_key == second.element_key || is_list_cell(table, first)) &&
         (later_expiry - earlier_expiry <= tolerance_micros || (first.is_element && !has_element_ttls));
}

std::vector<Cell> list_cells(const ImportRow& row) {
  std::vector<Cell> cells;
  RecordReader reader(row.record);
  for (Cell cell; reader.read_cell(cell);) cells.push_back(cell);
  return cells;
}

std::vector<Cell> list_column_cells(const ImportRow& row) {
  std::vector<Cell> cells = list_cells(row);
  std::erase_if(cells, [](const Cell& cell) {
    return cell.attribute_id == kRowMarkerId || cell.attribute_id == cql::kScaledRowMarkerId;
  });
  return cells;
}

// The time in the key of a list element. Zero if it was prepended, or if a live write has assigned the list.
ClockMicros get_append_micros(const Cell& cell) {
  if (!cell.element_key.starts_with('\1')) return 0;
  return cql::decode_number<ClockMicros>(cell.element_key.substr(1, sizeof(ClockMicros)));
}

bool is_prepended(const Cell& cell) { return !is_import_version(cell.version) && cell.element_key.starts_with('\0'); }

bool is_appended(const Cell& cell) {
  return !is_import_version(cell.version) && !is_import_time(get_append_micros(cell));
}

// Returns for each of `live_cells` the highest index of a cell of `source` that it can match without reordering.
std::vector<size_t> find_last_matches(const cql::TableSchema& table, const ImportRow& source,
                                      const std::vector<Cell>& live_cells) {
  const std::vector<Cell> source_cells = list_cells(source);
  std::vector<size_t> indexes(live_cells.size());
  size_t unmatched_count = live_cells.size();
  for (size_t end_index = source_cells.size(); end_index > 0 && unmatched_count > 0; --end_index) {
    if (are_same_cells(table, source_cells[end_index - 1], live_cells[unmatched_count - 1], source.has_element_ttls)) {
      indexes[--unmatched_count] = end_index - 1;
    }
  }
  return indexes;
}

// `elements` start at one end of a list. The period is at most the number of those that were added above `version`.
bool has_periodic_start(const std::vector<Cell>& elements, const Version& version, bool (*is_added)(const Cell&)) {
  const auto added_end = std::ranges::find_if_not(elements, is_added);
  const ptrdiff_t added_count = added_end - elements.begin();
  const ptrdiff_t max_period =
      std::count_if(elements.begin(), added_end, [&](const Cell& cell) { return cell.version > version; });
  const auto have_same_value = [](const Cell& first, const Cell& second) { return first.value == second.value; };
  for (ptrdiff_t period = 1; period <= max_period; ++period) {
    const ptrdiff_t length = period < added_count ? added_count : 2 * period;
    if (length <= std::ssize(elements) &&
        std::equal(elements.begin() + period, elements.begin() + length, elements.begin(), have_same_value)) {
      return true;
    }
  }
  return false;
}

MutationBuilder begin_mutation(const cql::TableSchema& table, const ImportRowKey& key, const Version& version) {
  MutationBuilder builder(table.store_name, key.partition_key);
  key.clustering_key ? builder.begin_versioned_row(*key.clustering_key, version)
                     : builder.begin_versioned_static_row(version);
  return builder;
}

}  // namespace

bool have_same_cells(const cql::TableSchema& table, const ImportRow& left, const ImportRow& right) {
  const auto is_same_cell = [&](const Cell& first, const Cell& second) {
    return are_same_cells(table, first, second, left.has_element_ttls && right.has_element_ttls);
  };
  const std::vector<Cell> left_cells = list_column_cells(left);
  const std::vector<Cell> right_cells = list_column_cells(right);
  return std::equal(left_cells.begin(), left_cells.end(), right_cells.begin(), right_cells.end(), is_same_cell);
}

bool has_list_column(const cql::TableSchema& table) {
  return std::ranges::any_of(table.columns, [](const cql::Column& column) {
    return column.type->kind == cql::TypeKind::kList && column.type->is_multi_cell();
  });
}

bool has_imported_list(const cql::TableSchema& table, const ImportRow& target) {
  return std::ranges::any_of(list_cells(target), [&](const Cell& cell) {
    const ClockMicros key_micros = is_list_cell(table, cell) ? get_append_micros(cell) : 0;
    return key_micros != 0 && is_import_time(key_micros);
  });
}

bool has_mixed_list_elements(const cql::TableSchema& table, const ImportRow& target) {
  bool has_imported_element = false;
  bool has_live_element = false;
  for (const Cell& cell : list_cells(target)) {
    if (is_list_cell(table, cell)) (is_import_version(cell.version) ? has_imported_element : has_live_element) = true;
  }
  return has_imported_element && has_live_element;
}

Version get_max_list_version(const cql::TableSchema& table, const ImportRow& target) {
  Version version;
  for (const Cell& cell : list_cells(target)) {
    if (is_list_cell(table, cell)) version = std::max(version, cell.version);
  }
  return version;
}

bool has_periodic_list_growth(const cql::TableSchema& table, const ImportRow& target, const Version& version) {
  std::map<AttributeId, std::vector<Cell>> lists;
  for (const Cell& cell : list_cells(target)) {
    if (is_list_cell(table, cell)) lists[cell.attribute_id].push_back(cell);
  }
  return std::ranges::any_of(lists, [&](const auto& entry) {
    const std::vector<Cell>& elements = entry.second;
    return has_periodic_start(elements, version, is_prepended) ||
           has_periodic_start({elements.rbegin(), elements.rend()}, version, is_appended);
  });
}

bool align_list_elements(const cql::TableSchema& table, ImportRow& source, const ImportRow& target) {
  std::vector<Cell> live_cells = list_cells(target);
  std::erase_if(live_cells,
                [&](const Cell& cell) { return !is_list_cell(table, cell) || is_import_version(cell.version); });
  const std::vector<size_t> last_match_indexes = find_last_matches(table, source, live_cells);
  auto next_live = live_cells.begin();
  std::deque<std::string> keys;
  std::vector<Cell> cells;
  for (Cell cell : list_cells(source)) {
    const bool has_next = next_live != live_cells.end() && next_live->attribute_id == cell.attribute_id;
    if (has_next && are_same_cells(table, cell, *next_live, source.has_element_ttls)) {
      // Without the source's TTLs, only the key of an expiring element shows which of several equal values it is:
      // the first if it was prepended, and the last if it was appended.
      const auto live_index = static_cast<size_t>(next_live - live_cells.begin());
      const size_t source_index = cells.size() + live_index;
      const bool is_ambiguous =
          !source.has_element_ttls && next_live->expiry_micros != 0 && source_index < last_match_indexes[live_index];
      if (!is_ambiguous || is_prepended(*next_live)) {
        ++next_live;
        continue;
      }
      if (!is_appended(*next_live)) return false;
    }
    if (is_list_cell(table, cell)) {
      const bool has_previous = next_live != live_cells.begin() && next_live[-1].attribute_id == cell.attribute_id;
      // No key precedes a prepended element and also follows all that will be prepended.
      if (!has_previous && has_next && next_live->element_key.starts_with('\0')) return false;
      // The inverted time sorts it before the keys that earlier imports derived from the same prefix.
      std::string& key = keys.emplace_back(has_previous ? std::string(next_live[-1].element_key)
                                                        : '\1' + cql::encode_number(ClockMicros{0}));
      key +=
          cql::encode_number(~get_import_time(cell.version)) + cql::encode_number(static_cast<uint32_t>(cells.size()));
      cell.element_key = key;
    }
    cells.push_back(cell);
  }
  if (next_live != live_cells.end()) return false;
  std::string record;
  append_record(record, kCompactStoreFormat, Version{}, cells);
  source.record = std::move(record);
  return true;
}

bool has_dated_import_version(const ImportRow& target) {
  return std::ranges::any_of(list_cells(target), [](const Cell& cell) {
    return cell.version.clock_micros != 0 && is_import_version(cell.version);
  });
}

void convert_to_dated_versions(ImportRow& source) {
  std::vector<Cell> cells = list_cells(source);
  for (Cell& cell : cells) cell.version = make_dated_import_version(get_import_time(cell.version));
  std::string record;
  append_record(record, kCompactStoreFormat, Version{}, cells);
  source.record = std::move(record);
}

absl::Status append_row_mutations(const cql::TableSchema& table, const ImportRow& row,
                                  std::vector<std::string>& mutations) {
  std::optional<MutationBuilder> builder;
  std::optional<AttributeId> list_id;
  for (const Cell& cell : list_cells(row)) {
    if (cell.element_key.size() + cell.value.size() > cql::kMaxWriteBytes) {
      return absl::InvalidArgumentError(fmt::format("table {:?}, token {}: a value exceeds the limit of {} bytes",
                                                    table.name, row.key.token, cql::kMaxWriteBytes));
    }
    if (!builder) builder = begin_mutation(table, row.key, cell.version);
    const auto ttl_seconds = static_cast<uint32_t>(
        cell.expiry_micros == 0 ? 0 : (cell.expiry_micros - cell.version.clock_micros) / kMicrosPerSecond);
    // A repeated copy has other list keys.
    if (is_list_cell(table, cell) && std::exchange(list_id, cell.attribute_id) != cell.attribute_id) {
      builder->overwrite_collection(cell.attribute_id);
    }
    if (cell.attribute_id == kRowMarkerId) {
      builder->set_row_marker(ttl_seconds);
    } else if (cell.is_element) {
      builder->set_element(cell.attribute_id, cell.element_key, cell.value, ttl_seconds);
    } else {
      builder->set_cell(cell.attribute_id, cell.value, ttl_seconds);
    }
    if (builder->get_size_bytes() < kMutationBytes) continue;
    mutations.push_back(builder->finish_mutation());
    builder.reset();
  }
  if (builder) mutations.push_back(builder->finish_mutation());
  return absl::OkStatus();
}

std::string make_removal_mutation(const cql::TableSchema& table, const ImportRowKey& key, const Version& version) {
  MutationBuilder builder = begin_mutation(table, key, get_previous_version(version));
  builder.delete_row();
  return builder.finish_mutation();
}

}  // namespace tidemark::cli
