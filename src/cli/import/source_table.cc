#include "cli/import/source_table.h"

#include <fmt/format.h>

#include <deque>

#include "base/status_macros.h"
#include "cli/import/import_version.h"
#include "cql/query/generic_functions.h"
#include "cql/syntax/lexer.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/value.h"

namespace tidemark::cli {
namespace {

using cql::Column;
using cql::ColumnKind;
using cql::TypeKind;

// The n-th read of a page with TTLs may take n times this long.
constexpr Duration kTtlLatencyStep = std::chrono::seconds(2);

// Encodes the values of one row as docs/formats/keys.md describes.
class RecordBuilder {
 public:
  // `clustering_scales` is absent unless the row's cells store them.
  RecordBuilder(const StoreName& store_name, ClockMicros now_micros,
                const std::optional<std::string>& clustering_scales)
      : now_micros_(now_micros), version_(make_import_version(store_name, now_micros)) {
    if (clustering_scales) append_sized(value_prefix_, *clustering_scales);
  }

  // `ttl` is the result of ttl(column): an int, or a list of them for a column with elements.
  void add_column(const Column& column, std::string_view value, std::string_view ttl) {
    const cql::Type& type = *column.type;
    if (!type.is_multi_cell())
      return add_cell({.attribute_id = column.attribute_id}, cql::normalize_value(type, value), ttl);
    const cql::ValueList components = cql::split_value(type, value);
    cql::ValueList ttls = cql::split_value({.kind = TypeKind::kList}, ttl);
    const size_t stride = type.kind == TypeKind::kMap ? 2 : 1;
    ttls.resize(components.size() / stride);
    for (size_t index = 0; index < ttls.size(); ++index) {
      const cql::Value& last_component = components[index * stride + stride - 1];
      if (!last_component.is_present()) continue;
      const bool has_key = type.kind == TypeKind::kSet || type.kind == TypeKind::kMap;
      const std::string key =
          has_key ? cql::normalize_value(*type.parameters[0], components[index * stride].bytes) : "";
      std::string bytes;
      if (column.has_key_scales) {
        std::string scales;
        cql::append_decimal_scales(scales, *type.parameters[0], key);
        append_sized(bytes, scales);
      }
      if (type.kind != TypeKind::kSet) {
        bytes +=
            cql::normalize_value(*cql::get_component_type(type, index * stride + stride - 1), last_component.bytes);
      }
      add_cell({.attribute_id = column.attribute_id,
                .is_element = true,
                .element_key = strings_.emplace_back(make_element_key(type, index, key))},
               bytes, ttls[index].bytes);
    }
  }

  // CQL does not show the marker. It gets the latest expiry of the row's cells, as after an INSERT.
  void add_row_marker(uint32_t default_ttl_seconds) {
    const uint32_t ttl_seconds = cells_.empty() ? default_ttl_seconds : has_permanent_cell_ ? 0 : max_ttl_seconds_;
    add_cell({.attribute_id = value_prefix_.empty() ? kRowMarkerId : cql::kScaledRowMarkerId}, "",
             cql::encode_number(ttl_seconds));
  }

  // Returns nullopt if two elements have the same key.
  std::optional<std::string> finish_record() {
    const auto get_position = [](const Cell& cell) { return std::pair(cell.attribute_id, cell.element_key); };
    std::ranges::sort(cells_, {}, get_position);
    if (std::ranges::adjacent_find(cells_, {}, get_position) != cells_.end()) return std::nullopt;
    std::string record;
    append_record(record, kCompactStoreFormat, Version{}, cells_);
    return record;
  }

 private:
  [[nodiscard]] std::string make_element_key(const cql::Type& type, size_t index, std::string_view key) const {
    if (type.kind == TypeKind::kUserType) return cql::encode_number(static_cast<uint16_t>(index));
    if (type.kind != TypeKind::kList) return cql::encode_ordered(*type.parameters[0], key);
    // Sorts after the elements that live writes prepend, and before those that they append.
    return '\1' + cql::encode_number(get_import_time(version_)) + cql::encode_number(static_cast<uint32_t>(index));
  }

  void add_cell(Cell cell, const std::string& value, std::string_view ttl) {
    // A cell in its last second may report a TTL of zero, and one without a TTL reports null.
    const bool is_marker = cell.attribute_id == kRowMarkerId || cell.attribute_id == cql::kScaledRowMarkerId;
    const auto ttl_seconds =
        static_cast<uint32_t>(std::max(cql::decode_number<int32_t>(ttl), ttl.empty() || is_marker ? 0 : 1));
    has_permanent_cell_ |= ttl_seconds == 0;
    max_ttl_seconds_ = std::max(max_ttl_seconds_, ttl_seconds);
    cell.value = strings_.emplace_back(value_prefix_ + value);
    cell.version = version_;
    cell.expiry_micros = ttl_seconds == 0 ? 0 : now_micros_ + ttl_seconds * ClockMicros{1'000'000};
    cells_.push_back(cell);
  }

  ClockMicros now_micros_;
  Version version_;
  std::string value_prefix_;
  std::deque<std::string> strings_;  // Owns what the cells point to.
  std::vector<Cell> cells_;
  bool has_permanent_cell_ = false;
  uint32_t max_ttl_seconds_ = 0;
};

// Returns FailedPrecondition if no statement could name the row's primary key here.
absl::Status check_key(const cql::TableSchema& schema, const SourcePage::Row& values) {
  const bool is_static_row = std::ranges::none_of(schema.columns, [&](const Column& column) {
    return (column.kind == ColumnKind::kClustering || column.kind == ColumnKind::kRegular) && values.at(column.index);
  });
  for (const Column& column : std::span(schema.columns).first(schema.get_key_count())) {
    const std::optional<std::string>& value = values.at(column.index);
    if (!value && is_static_row) continue;
    const absl::Status status = value ? cql::validate_value(*column.type, *value)
                                      : absl::InvalidArgumentError("null, as in a COMPACT STORAGE table");
    if (status.ok()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "table {:?}, token {}: key column {:?} has a value that is not valid here ({}); give that row another key in "
        "the source",
        schema.name, cql::decode_number<Token>(values.back().value_or("")), column.name,
        std::string(status.message())));
  }
  return absl::OkStatus();
}

// The clustering key is absent for a partition that has only static cells.
ImportRowKey encode_key(const cql::TableSchema& schema, const SourcePage::Row& values, std::string& clustering_scales) {
  ImportRowKey key;
  for (size_t index = 0; index < schema.partition_key_count; ++index) {
    cql::append_partition_component(key.partition_key, *schema.columns[index].type, values[index].value_or(""),
                                    schema.partition_key_count);
  }
  key.token = compute_token(key.partition_key);
  std::string clustering_key;
  for (size_t index = schema.partition_key_count; index < schema.get_key_count(); ++index) {
    const Column& column = schema.columns[index];
    const std::optional<std::string>& source_value = values[index];
    if (!source_value) return key;
    const std::string value = cql::normalize_value(*column.type, *source_value);
    cql::append_ordered(clustering_key, *column.type, value, column.is_descending);
    if (column.has_key_scales) cql::append_decimal_scales(clustering_scales, *column.type, value);
  }
  key.clustering_key = std::move(clustering_key);
  return key;
}

// As the kind, position and clustering_order of system_schema.columns.
SourcePage::Row describe_column(const cql::TableSchema& schema, const Column& column) {
  constexpr std::array kKindNames{"partition_key", "clustering", "static", "regular"};
  const bool is_clustering = column.kind == ColumnKind::kClustering;
  const auto position = static_cast<int32_t>(column.index - (is_clustering ? schema.partition_key_count : 0));
  return {kKindNames[static_cast<size_t>(column.kind)], cql::encode_number(column.is_primary_key() ? position : -1),
          !is_clustering         ? "none"
          : column.is_descending ? "desc"
                                 : "asc"};
}

}  // namespace

SourceTable::SourceTable(SourceClient& client, std::shared_ptr<const cql::TableSchema> schema,
                         bool reads_collection_ttls)
    : client_(&client),
      schema_(std::move(schema)),
      reads_collection_ttls_(reads_collection_ttls),
      ttl_indexes_(schema_->columns.size()) {
  std::vector<std::string> selectors;
  for (const Column& column : schema_->columns) selectors.push_back(cql::quote_identifier(column.name));
  token_text_ = fmt::format("token({})", fmt::join(std::span(selectors).first(schema_->partition_key_count), ", "));
  for (const Column& column : schema_->columns) {
    if (column.is_primary_key() || (column.type->is_multi_cell() && !reads_collection_ttls)) continue;
    ttl_indexes_[column.index] = selectors.size();
    selectors.push_back(fmt::format("ttl({})", selectors[column.index]));
  }
  selectors.push_back(token_text_);
  needs_sorting_ = std::ranges::any_of(schema_->columns, [](const Column& column) {
    return column.kind == ColumnKind::kClustering && cql::needs_normalization(*column.type);
  });
  select_text_ = fmt::format("SELECT {} FROM {}.{}", fmt::join(selectors, ", "),
                             cql::quote_identifier(schema_->keyspace), cql::quote_identifier(schema_->name));
}

absl::StatusOr<SourceTable> SourceTable::open_table(SourceClient& client,
                                                    std::shared_ptr<const cql::TableSchema> schema,
                                                    bool reads_collection_ttls) {
  SourceTable table(client, std::move(schema), reads_collection_ttls);
  TIDEMARK_RETURN_IF_ERROR(table.check_schema());
  return table;
}

absl::Status SourceTable::check_columns() const {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<SourcePage::Row> rows,
                            client_->read_rows(fmt::format(
                                "SELECT column_name, type, kind, position, clustering_order FROM system_schema.columns "
                                "WHERE keyspace_name = {} AND table_name = {}",
                                cql::quote_string(schema_->keyspace), cql::quote_string(schema_->name))));
  std::vector<bool> is_in_source(schema_->columns.size());
  for (const SourcePage::Row& row : rows) {
    const std::string name = row.at(0).value_or("");
    const Column* column = schema_->find_column(name);
    if (column == nullptr ||
        (!column->type->is_scalar() && column->type->is_frozen != row.at(1).value_or("").starts_with("frozen<")) ||
        describe_column(*schema_, *column) != SourcePage::Row{row.at(2), row.at(3), row.at(4)}) {
      return make_mismatch_error(name);
    }
    is_in_source[column->index] = true;
  }
  const auto missing = std::find(is_in_source.begin(), is_in_source.end(), false);
  return missing == is_in_source.end() ? absl::OkStatus()
                                       : make_mismatch_error(schema_->columns[missing - is_in_source.begin()].name);
}

absl::Status SourceTable::check_schema() const {
  TIDEMARK_RETURN_IF_ERROR(check_columns());
  const absl::StatusOr<SourcePage> page = client_->read_page(fmt::format("{} WHERE {} = 0", select_text_, token_text_));
  if (absl::IsInvalidArgument(page.status())) {
    return absl::FailedPreconditionError(
        fmt::format("table {:?}: {}; before Cassandra 5, collections need --ignore-collection-ttls", schema_->name,
                    std::string(page.status().message())));
  }
  return page.ok() ? check_types(*page) : page.status();
}

absl::Status SourceTable::check_types(const SourcePage& page) const {
  for (const Column& column : schema_->columns) {
    std::string option;
    cql::append_type_option(option, *column.type);
    if (option != page.type_options.at(column.index)) return make_mismatch_error(column.name);
  }
  return absl::OkStatus();
}

absl::Status SourceTable::make_mismatch_error(std::string_view column_name) const {
  return absl::FailedPreconditionError(
      fmt::format("column {:?} of table {:?} is missing on one side, or has another type or role in the key",
                  column_name, schema_->name));
}

absl::Status SourceTable::make_duplicate_error(Token token) const {
  return absl::FailedPreconditionError(
      fmt::format("table {:?}, token {}: two rows or elements of the source have keys that are equal once the sets and "
                  "maps in them are sorted; delete one of them",
                  schema_->name, token));
}

absl::StatusOr<SourcePage> SourceTable::read_timely_page(const RangeCursor& cursor) const {
  const std::string text = fmt::format("{0} WHERE {1} >= {2} AND {1} <= {3}", select_text_, token_text_,
                                       cursor.first_token, cursor.last_token);
  const auto has_ttl = [this](const SourcePage::Row& values) {
    return std::ranges::any_of(schema_->columns, [&](const Column& column) {
      const size_t ttl_index = ttl_indexes_[column.index];
      const std::optional<std::string>& ttl = values.at(ttl_index);
      if (ttl_index == 0 || !ttl) return false;
      return !column.type->is_multi_cell() ||
             std::ranges::any_of(cql::split_value({.kind = TypeKind::kList}, *ttl), &cql::Value::is_present);
    });
  };
  for (Duration max_latency = kTtlLatencyStep; max_latency <= kMaxTtlReadLatency; max_latency += kTtlLatencyStep) {
    TIDEMARK_ASSIGN_OR_RETURN(SourcePage page, client_->read_page(text, cursor.paging_state));
    if (page.latency <= max_latency || std::ranges::none_of(page.rows, has_ttl)) return page;
  }
  return absl::UnavailableError(fmt::format(
      "table {:?}: the source answers too slowly to keep the TTLs; lower --page-size or --concurrency", schema_->name));
}

absl::StatusOr<std::vector<ImportRow>> SourceTable::read_page(RangeCursor& cursor, ClockMicros now_micros) const {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  TIDEMARK_ASSIGN_OR_RETURN(const SourcePage page, read_timely_page(cursor));
  TIDEMARK_RETURN_IF_ERROR(check_types(page));
  cursor.paging_state = page.paging_state;
  cursor.is_exhausted = page.paging_state.empty();
  std::vector<ImportRow> rows = std::exchange(cursor.pending_rows, {});
  TIDEMARK_RETURN_IF_ERROR(
      append_rows(page, now_micros + (page.request_time - start_time) / std::chrono::microseconds(1), rows));
  if (!needs_sorting_ || rows.empty()) return rows;
  if (!cursor.is_exhausted) {
    const auto last_partition =
        std::ranges::lower_bound(rows, rows.back().key.token, {}, [](const ImportRow& row) { return row.key.token; });
    std::vector<ImportRow> complete_rows(std::move_iterator(rows.begin()), std::move_iterator{last_partition});
    rows.erase(rows.begin(), last_partition);
    cursor.pending_rows = std::exchange(rows, std::move(complete_rows));
  }
  std::ranges::stable_sort(rows, {}, &ImportRow::key);
  const auto duplicate = std::ranges::adjacent_find(rows, [](const ImportRow& left, const ImportRow& right) {
    return left.key.clustering_key && left.key == right.key;
  });
  if (duplicate != rows.end()) return make_duplicate_error(duplicate->key.token);
  return rows;
}

absl::Status SourceTable::append_rows(const SourcePage& page, ClockMicros read_micros,
                                      std::vector<ImportRow>& rows) const {
  std::optional<std::string> partition_key;
  for (const SourcePage::Row& values : page.rows) {
    TIDEMARK_RETURN_IF_ERROR(check_key(*schema_, values));
    std::string scales;
    ImportRowKey key = encode_key(*schema_, values, scales);
    if (key.token != cql::decode_number<Token>(values.back().value_or(""))) {
      return absl::FailedPreconditionError(fmt::format(
          "table {:?} has a partition key that hashes differently here, such as a user type that ends with null",
          schema_->name));
    }
    const auto add_columns = [&](RecordBuilder& builder, ColumnKind kind) {
      for (const Column& column : schema_->columns) {
        const std::optional<std::string>& value = values.at(column.index);
        const size_t ttl_index = ttl_indexes_[column.index];
        if (column.kind == kind && value)
          builder.add_column(column, *value, ttl_index == 0 ? "" : values.at(ttl_index).value_or(""));
      }
    };
    if (std::exchange(partition_key, key.partition_key) != key.partition_key) {
      RecordBuilder builder(schema_->store_name, read_micros, std::nullopt);
      add_columns(builder, ColumnKind::kStatic);
      std::optional<std::string> record = builder.finish_record();
      if (!record) return make_duplicate_error(key.token);
      if (!record->empty())
        rows.push_back({{key.token, key.partition_key}, *std::move(record), reads_collection_ttls_});
    }
    if (!key.clustering_key) continue;
    RecordBuilder builder(schema_->store_name, read_micros,
                          schema_->has_clustering_scales ? std::optional(scales) : std::nullopt);
    add_columns(builder, ColumnKind::kRegular);
    builder.add_row_marker(schema_->default_ttl_seconds);
    std::optional<std::string> record = builder.finish_record();
    if (!record) return make_duplicate_error(key.token);
    rows.push_back({std::move(key), *std::move(record), reads_collection_ttls_});
  }
  return absl::OkStatus();
}

}  // namespace tidemark::cli
