#include "cql/feed/change_decoder.h"

#include <fmt/format.h>

#include <deque>
#include <map>

#include "cql/feed/log_keys.h"
#include "cql/feed/range_bounds.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/value.h"
#include "model/mutation.h"

namespace tidemark::cql {
namespace {

constexpr ClockMicros kMicrosPerSecond = 1'000'000;
constexpr std::string_view kTrue = "\1";

struct ColumnChange {
  bool is_deleted = false;
  ValueList components;  // The value of one cell, or else as in split_value.
  ValueList deleted_elements;
};

// The cells of one row that have one TTL. Deletions have none.
struct CellGroup {
  bool has_row_marker = false;
  std::map<uint16_t, ColumnChange> columns;  // By index.
};

class ChangeDecoder {
 public:
  ChangeDecoder(const TableSchema& table, const MutationHeader& header) : table_(table), header_(header) {}

  bool decode_rows(std::string_view mutation) {
    std::map<std::pair<RecordKind, std::string>, std::vector<std::string_view>> records;
    is_ok_ = expand_mutation(mutation, [&](RecordKind kind, std::string_view key, std::string_view record) {
      records[{kind, std::string(key)}].push_back(keep_bytes(std::string(record)));
    });
    for (const auto& [key, parts] : records) {
      std::string merged;
      if (!merge_records(parts, merged)) return false;
      const std::string_view record = keep_bytes(std::move(merged));
      key.first == RecordKind::kPartitionTombstones ? add_tombstones(record)
                                                    : add_record(key.first, key.second, record);
    }
    return is_ok_;
  }

  void emit_rows(absl::FunctionRef<bool(std::string_view record)> consume_row) {
    std::vector<Cell> shared_cells{
        make_cell(kGenerationAttribute, keep_number<int64_t>(header_.store_name.generation))};
    ByteReader key(header_.partition_key);
    for (size_t index = 0; index < table_.partition_key_count; ++index) {
      const bool is_composite = table_.partition_key_count > 1;
      const std::string_view value =
          is_composite ? key.read_bytes(read_big_endian<uint16_t>(key)) : header_.partition_key;
      if (is_composite) key.read_bytes(1);
      shared_cells.push_back(make_cell(get_log_columns(index).value->attribute_id, value));
    }
    if (!rows_.empty()) rows_.back().push_back(make_cell(kEndOfBatchAttribute, kTrue));
    for (std::vector<Cell>& cells : rows_) {
      cells.insert(cells.end(), shared_cells.begin(), shared_cells.end());
      std::string record;
      append_record(record, kPlainStoreFormat, {}, cells);
      if (!consume_row(record)) return;
    }
  }

 private:
  std::string_view keep_bytes(std::string bytes) { return kept_bytes_.emplace_back(std::move(bytes)); }
  template <typename Number>
  std::string_view keep_number(Number number) {
    return keep_bytes(encode_number(number));
  }

  [[nodiscard]] const ChangeFeed::LogColumns& get_log_columns(size_t index) const {
    return table_.change_feed->log_columns[index];
  }
  [[nodiscard]] Cell make_cell(AttributeId attribute_id, std::string_view value) const {
    return {.attribute_id = attribute_id, .value = value, .version = header_.version};
  }
  void add_cell(AttributeId attribute_id, std::string_view value) {
    rows_.back().push_back(make_cell(attribute_id, value));
  }

  void begin_row(LogOperation operation, const std::vector<std::string>& clustering_values) {
    rows_.emplace_back();
    add_cell(kOperationAttribute, keep_number(static_cast<uint8_t>(operation)));
    for (size_t index = 0; index < clustering_values.size(); ++index)
      add_cell(get_log_columns(table_.partition_key_count + index).value->attribute_id,
               keep_bytes(clustering_values[index]));
  }

  void add_tombstones(std::string_view record) {
    using enum LogOperation;
    is_ok_ &= tombstones_.load_record(record);
    if (tombstones_.get_partition_version() != Version{}) begin_row(kPartitionDelete, {});
    for (const RangeTombstone& range : tombstones_.get_ranges()) {
      const auto bounds = decode_range_bounds(table_, range);
      is_ok_ &= bounds.has_value();
      if (!bounds) return;
      begin_row(bounds->first.is_inclusive ? kInclusiveRangeStart : kExclusiveRangeStart, bounds->first.values);
      begin_row(bounds->second.is_inclusive ? kInclusiveRangeEnd : kExclusiveRangeEnd, bounds->second.values);
    }
  }

  // Omits the cells that the same mutation deletes.
  void add_record(RecordKind kind, std::string_view clustering_key, std::string_view record) {
    const bool is_static = kind == RecordKind::kStaticRow;
    const Version covering_version =
        is_static ? tombstones_.get_partition_version() : tombstones_.find_covering_version(clustering_key);
    std::map<uint32_t, CellGroup> groups;  // By TTL.
    std::string_view scales;
    RecordReader reader(record);
    for (Cell cell; reader.read_cell(cell);) {
      if (cell.version <= covering_version) continue;
      if (table_.has_clustering_scales && !is_static && !cell.is_tombstone) scales = take_scales(cell.value);
      const ClockMicros ttl_micros = cell.expiry_micros == 0 ? 0 : cell.expiry_micros - cell.version.clock_micros;
      add_to_group(cell, groups[static_cast<uint32_t>(ttl_micros / kMicrosPerSecond)]);
    }
    std::vector<std::string> clustering_values;
    ByteReader scale_reader(scales);
    for (size_t index = table_.partition_key_count; index < table_.get_key_count() && !is_static; ++index) {
      const Column& column = table_.columns[index];
      ByteReader* column_scales = column.has_key_scales && !scales.empty() ? &scale_reader : nullptr;
      clustering_values.push_back(decode_key(clustering_key, *column.type, column.is_descending, column_scales));
    }
    if (reader.get_delete_version() != Version{}) begin_row(LogOperation::kRowDelete, clustering_values);
    for (const auto& [ttl_seconds, group] : groups) {
      begin_row(group.has_row_marker ? LogOperation::kInsert : LogOperation::kUpdate, clustering_values);
      if (ttl_seconds != 0) add_cell(kTtlAttribute, keep_number<int64_t>(ttl_seconds));
      for (const auto& [index, change] : group.columns) add_column_change(get_log_columns(index), change);
    }
  }

  std::string decode_key(std::string_view& input, const Type& type, bool is_descending, ByteReader* scales) {
    std::optional<std::string> value = decode_ordered(input, type, is_descending, scales);
    is_ok_ &= value.has_value();
    return std::move(value).value_or("");
  }

  void add_to_group(const Cell& cell, CellGroup& group) {
    if (cell.attribute_id == kRowMarkerId || cell.attribute_id == kScaledRowMarkerId) {
      group.has_row_marker = true;
      return;
    }
    const Column* column = table_.find_attribute(cell.attribute_id);
    is_ok_ &= column != nullptr;
    if (column == nullptr) return;
    ColumnChange& change = group.columns[column->index];
    if (cell.is_element) return add_element(*column, cell, change);
    change.is_deleted = cell.is_tombstone;
    if (!cell.is_tombstone) change.components = {Value{cell.value}};
  }

  void add_element(const Column& column, Cell cell, ColumnChange& change) {
    const Type& type = *column.type;
    std::string_view key = cell.element_key;
    if (type.kind == TypeKind::kList) {
      key = keep_bytes(make_list_element_id(key));
    } else if (type.kind != TypeKind::kUserType) {
      const bool has_scales = column.has_key_scales && !cell.is_tombstone;
      ByteReader scales(has_scales ? take_scales(cell.value) : std::string_view());
      key = keep_bytes(decode_key(cell.element_key, *type.parameters[0], false, has_scales ? &scales : nullptr));
    }
    if (cell.is_tombstone) {
      change.deleted_elements.push_back({key});
    } else if (type.kind != TypeKind::kUserType) {
      change.components.push_back({key});
      if (type.kind != TypeKind::kSet) change.components.push_back({cell.value});
    } else if (const size_t index = decode_number<uint16_t>(key); index < type.parameters.size()) {
      change.components.resize(type.parameters.size(), Value::make_null());
      change.components[index] = {cell.value};
    } else {
      is_ok_ = false;
    }
  }

  void add_column_change(const ChangeFeed::LogColumns& columns, const ColumnChange& change) {
    const auto add_composite = [this](const Column& column, const ValueList& components) {
      if (!components.empty()) add_cell(column.attribute_id, keep_bytes(join_value(*column.type, components)));
    };
    if (change.is_deleted) add_cell(columns.is_deleted->attribute_id, kTrue);
    if (columns.deleted_elements != nullptr) {
      add_composite(*columns.value, change.components);
      add_composite(*columns.deleted_elements, change.deleted_elements);
    } else if (!change.components.empty()) {
      add_cell(columns.value->attribute_id, change.components.front().bytes);
    }
  }

  const TableSchema& table_;
  const MutationHeader header_;
  PartitionTombstones tombstones_;
  std::deque<std::string> kept_bytes_;  // What the cells of rows_ refer to.
  std::vector<std::vector<Cell>> rows_;
  bool is_ok_ = true;
};

}  // namespace

absl::Status decode_change(const TableSchema& table, std::string_view mutation,
                           absl::FunctionRef<bool(std::string_view record)> consume_row) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  ChangeDecoder decoder(table, header);
  if (!decoder.decode_rows(mutation)) {
    return absl::DataLossError(fmt::format("the change at {} does not match the schema of table {}.{}",
                                           header.version.clock_micros, table.keyspace, table.name));
  }
  decoder.emit_rows(consume_row);
  return absl::OkStatus();
}

}  // namespace tidemark::cql
