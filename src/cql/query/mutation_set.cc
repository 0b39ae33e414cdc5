#include "cql/query/mutation_set.h"

#include "cql/error.h"
#include "cql/query/limits.h"
#include "cql/types/json.h"
#include "model/explicit_timestamp.h"
#include "model/read_result.h"
#include "model/secondary_index.h"
#include "model/token.h"

namespace tidemark::cql {
namespace {

constexpr size_t kWorkBytesPerRow = 64;
// A write with more counts as one access to all partitions, which bounds the cost of comparing two writes.
constexpr size_t kMaxListAccessCount = 32;

constexpr size_t kStaticBitCount = 16;
constexpr size_t kRegularBitCount = 47;
constexpr uint64_t kRowMarkerMask = uint64_t{1} << (kStaticBitCount + kRegularBitCount);
constexpr uint64_t kFullMask = ~uint64_t{0};
constexpr uint64_t kRowMask = kFullMask << kStaticBitCount;
constexpr uint64_t kStaticMask = ~kRowMask;

uint64_t get_static_bit(AttributeId attribute_id) { return uint64_t{1} << attribute_id % kStaticBitCount; }

size_t estimate_work_bytes(const EvaluatedOperation& evaluated) {
  const size_t value_bytes = evaluated.key.bytes.size() + evaluated.value.bytes.size();
  const bool is_copied = !evaluated.operation->column->type->is_multi_cell();
  return Evaluator::kWorkBytesPerValue + (is_copied ? value_bytes / Evaluator::kCopiedBytesPerWorkByte : value_bytes);
}

// Of its index entries, or of the fragment that an increment of a busy counter becomes. `key_bytes` is the size of the
// row's primary key, which each entry repeats.
size_t estimate_derived_bytes(const TableSchema& schema, const EvaluatedOperation& evaluated, size_t key_bytes) {
  constexpr size_t kEntryOverheadBytes = 160;  // In the write buffers of a replica.
  using Kind = ColumnOperation::Kind;
  const ColumnOperation& operation = *evaluated.operation;
  if (operation.column->type->is_counter) return kEntryOverheadBytes + key_bytes;
  const size_t index_count = std::ranges::count_if(schema.secondary_indexes, [&](const SecondaryIndex& index) {
    return index.index_id && index.column_index == operation.column->index;
  });
  if (index_count == 0 || !evaluated.value.is_present() || operation.kind == Kind::kRemove) return 0;
  const bool has_elements = operation.column->type->is_multi_cell() && operation.kind != Kind::kSetElement;
  const size_t cell_count = has_elements ? count_components(*operation.value.type, evaluated.value.bytes) : 1;
  const size_t term_bytes =
      std::min(evaluated.key.bytes.size() + evaluated.value.bytes.size(), cell_count * kMaxTermBytes);
  return index_count * (cell_count * (kEntryOverheadBytes + key_bytes) + term_bytes);
}

// Without the table id, which changes if the table is created again while the request waits (K870).
int64_t hash_partition(const PartitionWrite& partition) { return compute_token(partition.key); }

std::optional<int64_t> hash_row(std::optional<std::string_view> clustering_key) {
  return clustering_key ? std::optional(compute_token(*clustering_key)) : std::nullopt;
}

ListAccess::Kind combine_kinds(ListAccess::Kind left, ListAccess::Kind right) {
  return left == right ? left : ListAccess::Kind::kOtherEdit;
}

std::optional<ListAccess::Kind> classify_list_access(absl::Span<const EvaluatedOperation> operations) {
  std::optional<ListAccess::Kind> combined;
  for (const EvaluatedOperation& evaluated : operations) {
    const ColumnOperation& operation = *evaluated.operation;
    if (operation.column->type->kind != TypeKind::kList) continue;
    ListAccess::Kind kind = ListAccess::Kind::kBlindWrite;
    if (operation.kind == ColumnOperation::Kind::kRemove) kind = ListAccess::Kind::kRemovalByValue;
    if (operation.kind == ColumnOperation::Kind::kSetElement)
      kind = evaluated.value.is_null() ? ListAccess::Kind::kOtherEdit : ListAccess::Kind::kUpdateByIndex;
    combined = combine_kinds(combined.value_or(kind), kind);
  }
  return combined;
}

// Counts only the cells that `read_request` selects.
size_t count_rows_with_cells(const ReadRequest& read_request, std::string_view rows) {
  size_t row_count = 0;
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    RecordReader cells(row.cells);
    Cell cell;
    if (read_request.reads_newest_prefix) cells.read_cell(cell);
    if (cells.read_cell(cell)) ++row_count;
  }
  return row_count;
}

}  // namespace

uint64_t compute_column_mask(const WritePlan& plan) {
  const bool tests_existence = plan.if_clause && plan.if_clause->expects_row.has_value();
  const bool has_operations = !plan.row_operations.empty() || !plan.static_operations.empty();
  if (plan.json || (plan.kind == WriteKind::kDelete && !has_operations) ||
      (tests_existence && (plan.is_static_only || plan.writes_static_columns()))) {
    return kFullMask;
  }
  uint64_t mask = tests_existence ? kRowMask : 0;
  if (plan.if_clause || plan.kind == WriteKind::kInsert) mask |= kRowMarkerMask;
  const auto add_columns = [&mask](const auto& entries) {
    for (const auto& entry : entries) {
      const AttributeId id = entry.column->attribute_id;
      const bool is_static = entry.column->kind == ColumnKind::kStatic;
      mask |= is_static ? get_static_bit(id) : uint64_t{1} << (kStaticBitCount + id % kRegularBitCount);
    }
  };
  add_columns(plan.static_operations);
  add_columns(plan.row_operations);
  if (plan.if_clause) add_columns(plan.if_clause->conditions);
  return mask;
}

ListAccesses cover_whole_rows(ListAccesses accesses) {
  for (ListAccess& access : accesses) {
    if (access.row && access.is_written) access.column_mask |= kRowMask;
    if ((access.column_mask & kStaticMask) != 0) access.column_mask |= kStaticMask;
  }
  return accesses;
}

ListAccesses make_refuted_accesses(const ListAccesses& accesses, const ReadRequest& read_request,
                                   std::string_view rows) {
  // The result shows whether a row exists, which a write to any column can change unless the row has a selected cell.
  const bool may_read_any_row = read_request.ranges.empty();
  const bool has_cells_in_all_rows =
      !may_read_any_row && count_rows_with_cells(read_request, rows) == read_request.ranges.size();
  ListAccesses refuted_accesses;
  for (ListAccess access : has_cells_in_all_rows ? accesses : cover_whole_rows(accesses)) {
    access.kind = ListAccess::Kind::kRefutedWrite;
    if (may_read_any_row) access.row.reset();
    if (has_cells_in_all_rows) access.column_mask &= ~kRowMarkerMask;
    if (access.is_written || (access.column_mask & ~kRowMask) != 0) refuted_accesses.push_back(access);
  }
  return refuted_accesses;
}

uint64_t find_existence_columns(uint64_t column_mask, const ReadRequest& read_request, std::string_view rows) {
  uint64_t present_static_mask = 0;
  if (ResultRow row; ReadResultReader(rows).read_row(row)) {
    RecordReader reader(row.static_cells);
    for (Cell cell; reader.read_cell(cell);) present_static_mask |= get_static_bit(cell.attribute_id);
  }
  const bool lacks_static_cell = (column_mask & kStaticMask) != 0 && (column_mask & present_static_mask) == 0;
  const bool lacks_row_cell = read_request.ranges.empty()
                                  ? (column_mask & kRowMask & ~kRowMarkerMask) != 0
                                  : count_rows_with_cells(read_request, rows) < read_request.ranges.size();
  return ((lacks_static_cell ? kStaticMask : 0) | (lacks_row_cell ? kRowMask : 0)) & ~column_mask;
}

void MutationSet::add_write(const WritePlan& plan, const TableSchema* later_schema) {
  column_mask_ |= compute_column_mask(plan);
  EvaluatedWrite write{.plan = plan, .ttl_seconds = evaluate_ttl(plan, later_schema)};
  const std::optional<ClockMicros> timestamp_micros =
      plan.timestamp ? evaluate_timestamp(plan, later_schema != nullptr ? *later_schema : *plan.schema) : std::nullopt;
  (timestamp_micros ? timestamp_use_.has_explicit : timestamp_use_.has_implicit) = true;
  const Arguments bound_values = evaluator_.values;
  const ValueList json_values = plan.json ? evaluate_json_columns(plan) : ValueList();
  if (plan.json) evaluator_.values = json_values;
  KeyList partition_keys = evaluate_partition_keys(plan.restrictions, evaluator_);
  const bool deletes_rows =
      plan.kind == WriteKind::kDelete && plan.row_operations.empty() && plan.static_operations.empty();
  if (deletes_rows) {
    write.ranges = evaluate_clustering_ranges(plan.restrictions, *plan.schema, evaluator_);
  } else if (plan.schema->has_clustering_scales) {
    write.clustering_keys = evaluate_scaled_clustering_prefixes(plan.restrictions, evaluator_, write.clustering_scales);
  } else {
    write.clustering_keys = evaluate_clustering_prefixes(plan.restrictions, evaluator_);
  }
  for (const auto* operations : {&plan.static_operations, &plan.row_operations}) {
    for (const ColumnOperation& operation : *operations) {
      const bool has_key = operation.kind == ColumnOperation::Kind::kSetElement;
      write.operations.push_back({&operation, evaluator_.evaluate_expression(operation.value),
                                  has_key ? evaluator_.evaluate_expression(operation.key) : Value{}});
    }
  }
  evaluator_.values = bound_values;
  write.static_operation_count = plan.static_operations.size();
  const TableSchema& latest_schema = later_schema != nullptr ? *later_schema : *plan.schema;
  const Value omitted_value = plan.is_default_unset ? Value::make_unset() : Value::make_null();
  std::vector<ColumnOperation> json_operations(plan.json ? latest_schema.columns.size() : 0);
  for (size_t index = latest_schema.get_key_count(); index < json_operations.size(); ++index) {
    const Column& column = latest_schema.columns[index];
    const Column* planned = &latest_schema == plan.schema ? &column : plan.schema->find_column(column.name);
    json_operations[index].column = &column;
    json_operations[index].value.type = column.type;
    write.operations.push_back(
        {&json_operations[index], planned != nullptr ? json_values[planned->index] : omitted_value});
    write.static_operation_count += column.kind == ColumnKind::kStatic;
  }
  const size_t row_count = write.ranges.size() + write.clustering_keys.size();
  row_count_ += partition_keys.size() * row_count;
  operation_count_ += partition_keys.size() * row_count * write.operations.size();
  if (row_count_ > kMaxWriteRowCount || operation_count_ > kMaxWriteOperationCount) {
    evaluator_.record_error(make_invalid_error("The write has more than {} rows or {} column updates",
                                               kMaxWriteRowCount, kMaxWriteOperationCount));
  }
  for (std::string& key : partition_keys) {
    if (row_count == 0 || !evaluator_.charge_work(kWorkBytesPerRow + key.size())) break;
    if (!evaluator_.charge_written_cells(row_count * key.size())) break;
    derived_bytes_ += row_count * key.size();
    PartitionWrite& partition = find_partition(latest_schema, std::move(key));
    if (partition.timestamp_micros != timestamp_micros) [[unlikely]] {
      partition.timestamp_micros = timestamp_micros;
      partition.has_explicit_timestamps = true;
      partition.builder.set_timestamp(timestamp_micros);
    }
    if (ttl_start_micros_ && write.ttl_seconds != 0) partition.builder.set_ttl_start(*ttl_start_micros_);
    deletes_rows ? add_deletion(write, partition) : add_rows(write, partition);
    update_size(partition);
  }
}

ValueList MutationSet::evaluate_json_columns(const WritePlan& plan) {
  ValueList values(plan.schema->columns.size(), plan.is_default_unset ? Value::make_unset() : Value::make_null());
  const Value text = evaluator_.evaluate_expression(*plan.json);
  for (const Column& column : plan.schema->columns) evaluator_.charge_json(*column.type, text.bytes.size());
  if (!evaluator_.charge_work(text.bytes.size())) return values;
  const absl::StatusOr<Term> json =
      parse_json(text.is_present() ? text.bytes : "null", evaluator_.get_limits().get_max_token_count());
  if (json.ok() && json->kind == TermKind::kNull)
    evaluator_.record_error(make_invalid_error("Got null for INSERT JSON values"));
  if (!json.ok() || json->kind != TermKind::kMap) {
    evaluator_.record_error(json.ok() ? make_invalid_error("Could not decode JSON string as a map") : json.status());
    return values;
  }
  for (size_t index = 0; index < json->children.size() && evaluator_.get_status().ok(); index += 2) {
    const std::string name = decode_json_name(json->children[index].text);
    const Column* column = plan.schema->find_column(name);
    const auto bytes = column != nullptr
                           ? convert_json(*column->type, json->children[index + 1], plan.schema->conversion_rules)
                           : make_unknown_name_error("JSON values map contains unrecognized column: {}", name);
    evaluator_.record_error(bytes.status());
    if (bytes.ok()) values[column->index] = *bytes ? evaluator_.store_value(**bytes) : Value::make_null();
  }
  return values;
}

uint32_t MutationSet::evaluate_ttl(const WritePlan& plan, const TableSchema* later_schema) {
  const Value value = plan.ttl ? evaluator_.evaluate_expression(*plan.ttl) : Value::make_unset();
  if (value.is_unset()) {
    const TableSchema& table = *plan.schema;
    if (plan.kind == WriteKind::kDelete) return table.default_ttl_seconds;
    if (later_schema != nullptr && later_schema->default_ttl_seconds != table.default_ttl_seconds)
      evaluator_.record_error(make_changed_write_error());
    default_ttl_change_micros_ = std::max(default_ttl_change_micros_, table.default_ttl_change_micros);
    return table.default_ttl_seconds;
  }
  const auto ttl_seconds = decode_number<int32_t>(value.bytes);
  if (ttl_seconds < 0)
    evaluator_.record_error(make_invalid_error("A TTL must be greater or equal to 0, but was {}", ttl_seconds));
  if (ttl_seconds > kMaxTtlSeconds) {
    evaluator_.record_error(
        make_invalid_error("ttl is too large. requested ({}) maximum ({})", ttl_seconds, kMaxTtlSeconds));
  }
  return static_cast<uint32_t>(ttl_seconds);
}

std::optional<ClockMicros> MutationSet::evaluate_timestamp(const WritePlan& plan, const TableSchema& table) {
  const auto refuse_value = [this](const absl::Status& error) {
    evaluator_.record_error(error);
    return std::nullopt;
  };
  if (!versions_) return refuse_value(make_invalid_error("Cannot provide custom timestamp for conditional BATCH"));
  const Value value = evaluator_.evaluate_expression(*plan.timestamp);  // NOLINT(bugprone-unchecked-optional-access)
  if (value.is_unset()) return std::nullopt;
  if (value.bytes.size() != sizeof(int64_t)) return refuse_value(make_invalid_error("Invalid null value of timestamp"));
  const auto timestamp_micros = decode_number<int64_t>(value.bytes);
  const auto version_micros = static_cast<int64_t>(versions_->assigned.clock_micros);
  if (timestamp_micros < 0 || timestamp_micros > version_micros) {
    return refuse_value(make_invalid_error(
        "USING TIMESTAMP {} is {}: expected microseconds since 1970, up to the time of the request, {}",
        timestamp_micros, timestamp_micros < 0 ? "negative" : "in the future", version_micros));
  }
  if (version_micros - timestamp_micros <= kMaxBackdating.count()) return timestamp_micros;
  if (!table.is_in_backfill_mode) {
    return refuse_value(make_unknown_name_error(
        "USING TIMESTAMP {} is over {} s older than the request, so table {}.{} may have purged a later delete. A "
        "table "
        "that is created WITH tombstone_gc = {{'mode': 'disabled'}} accepts it",
        timestamp_micros, kMaxBackdating / std::chrono::seconds(1), table.keyspace, table.name));
  }
  std::vector<const TableSchema*>& tables = timestamp_use_.backfilled_tables;
  if (std::ranges::count(tables, &table) == 0) tables.push_back(&table);
  return timestamp_micros;
}

PartitionWrite& MutationSet::find_partition(const TableSchema& schema, std::string key) {
  const StoreName& store_name = schema.store_name;
  if (!partitions_.empty()) {
    if (partitions_[0].store_name == store_name && partitions_[0].key == key) return partitions_[0];
    const auto [entry, is_new] = partition_indexes_.try_emplace({store_name, key}, partitions_.size());
    if (!is_new) return partitions_[entry->second];
  }
  if (partitions_.size() == kMaxWritePartitionCount) {
    evaluator_.record_error(make_invalid_error("The write changes more than {} partitions", kMaxWritePartitionCount));
  }
  MutationBuilder builder(store_name, key);
  if (schema.history_retention_seconds != 0) builder.keep_history(schema.keyspace_id, schema.history_retention_seconds);
  return partitions_.emplace_back(PartitionWrite{store_name, std::move(key), std::move(builder), versions_});
}

bool MutationSet::update_size(PartitionWrite& partition) {
  const size_t partition_bytes = partition.builder.get_size_bytes();
  size_bytes_ += partition_bytes - std::exchange(partition.counted_bytes, partition_bytes);
  if (const size_t max_bytes = std::min(kMaxWriteBytes, evaluator_.get_limits().max_row_bytes);
      size_bytes_ > max_bytes) {
    evaluator_.record_error(
        make_invalid_error("Write or batch too large: it exceeds the limit of {} bytes", max_bytes));
  }
  return evaluator_.get_status().ok();
}

void MutationSet::add_deletion(const EvaluatedWrite& write, PartitionWrite& partition) {
  const Restrictions& restrictions = write.plan.restrictions;
  const bool selects_rows = restrictions.clustering_prefix_size == write.plan.schema->clustering_count;
  if (!selects_rows) {
    add_list_access(ListAccess::Kind::kBlindWrite, partition, std::nullopt);
    add_row_access(partition, std::nullopt);
    add_timestamp_access(write, partition, std::nullopt,
                         restrictions.has_clustering_key_condition() ? kRowMask : kFullMask);
  }
  if (!selects_rows && !restrictions.has_clustering_key_condition()) return partition.builder.delete_partition();
  for (const ClusteringRange& range : write.ranges) {
    evaluator_.charge_work(kWorkBytesPerRow + range.start.size() + range.end.size());
    if (!update_size(partition)) return;
    if (selects_rows) {
      add_list_access(ListAccess::Kind::kBlindWrite, partition, range.start);
      add_row_access(partition, range.start);
      add_timestamp_access(write, partition, range.start, kRowMask);
      partition.builder.begin_row(range.start);
      partition.builder.delete_row();
    } else {
      partition.builder.delete_range(range);
    }
  }
}

ListAccesses MutationSet::make_row_accesses(ListAccess::Kind kind) const {
  if (partitions_.size() > kMaxListAccessCount) return {{kind}};
  ListAccesses accesses;
  if (row_accesses_.size() > kMaxListAccessCount) {
    for (const PartitionWrite& partition : partitions_) accesses.push_back({kind, hash_partition(partition)});
    return accesses;
  }
  for (const ListAccess& access : row_accesses_) accesses.push_back({kind, access.partition, access.row});
  // Any condition may read the static row. This access also orders all conditional writes of the partition.
  if (kind == ListAccess::Kind::kConditionalWrite && !row_accesses_.empty())
    accesses.push_back(
        {.kind = kind, .partition = row_accesses_[0].partition, .row = hash_row(""), .is_written = false});
  return accesses;
}

void MutationSet::add_list_access(ListAccess::Kind kind, const PartitionWrite& partition,
                                  std::optional<std::string_view> clustering_key) {
  if (list_accesses_.size() == kMaxListAccessCount || (!list_accesses_.empty() && !list_accesses_[0].partition)) {
    ListAccess combined{kind, hash_partition(partition)};
    for (const ListAccess& access : list_accesses_) {
      combined.kind = combine_kinds(combined.kind, access.kind);
      if (access.partition != combined.partition) combined.partition.reset();
    }
    list_accesses_ = {combined};
    return;
  }
  list_accesses_.push_back({kind, hash_partition(partition), hash_row(clustering_key)});
}

void MutationSet::add_row_access(const PartitionWrite& partition, std::optional<std::string_view> clustering_key) {
  if (row_accesses_.size() <= kMaxListAccessCount)
    row_accesses_.push_back({ListAccess::Kind::kPlainWrite, hash_partition(partition), hash_row(clustering_key)});
}

void MutationSet::add_timestamp_access(const EvaluatedWrite& write, const PartitionWrite& partition,
                                       std::optional<std::string_view> clustering_key, uint64_t column_scope) {
  if (timestamp_overlap_ == nullptr) return;
  const std::optional<ClockMicros>& timestamp_micros = partition.timestamp_micros;
  // A delete also wins a tie.
  if (timestamp_micros && *timestamp_micros + (write.plan.kind == WriteKind::kDelete ? 1 : 0) <= start_micros_) return;
  using Writer = TimestampOverlap::Writer;
  timestamp_overlap_->add_access(timestamp_micros ? Writer::kLaterExplicit : Writer::kOrdinary,
                                 &partition - partitions_.data(), hash_row(clustering_key),
                                 compute_column_mask(write.plan) & column_scope);
  if (!timestamp_overlap_->has_overlap()) return;
  evaluator_.record_error(make_invalid_error(
      "USING TIMESTAMP cannot override a statement of the same batch that has no such clause and the request's "
      "timestamp, {}. Give both statements the clause",
      start_micros_));
}

void MutationSet::add_rows(const EvaluatedWrite& write, PartitionWrite& partition) {
  const absl::Span<const EvaluatedOperation> operations = write.operations;
  const size_t static_count = write.static_operation_count;
  const auto apply_operations = [&](RowWriter& writer, absl::Span<const EvaluatedOperation> selected) {
    for (const EvaluatedOperation& operation : selected) {
      evaluator_.charge_work(estimate_work_bytes(operation));
      if (!update_size(partition)) return;
      writer.apply_operation(operation);
    }
    writer.finish_row();
  };
  // The conditions of a statement without a clustering key may read any row.
  if (write.plan.is_static_only) add_row_access(partition, std::nullopt);
  if (static_count > 0) {
    add_row_access(partition, "");
    add_timestamp_access(write, partition, std::nullopt, kStaticMask);
    if (const auto kind = classify_list_access(operations.first(static_count))) add_list_access(*kind, partition, "");
    partition.builder.begin_static_row();
    RowWriter writer(partition, nullptr, nullptr, write.ttl_seconds, evaluator_, list_rows_);
    apply_operations(writer, operations.first(static_count));
  }
  if (write.plan.is_static_only) return;
  const std::optional<ListAccess::Kind> list_access_kind = classify_list_access(operations.subspan(static_count));
  for (size_t index = 0; index < write.clustering_keys.size(); ++index) {
    const std::string& key = write.clustering_keys[index];
    check_clustering_size(key, evaluator_);
    evaluator_.charge_work(kWorkBytesPerRow + key.size());
    if (!update_size(partition)) return;
    if (list_access_kind) add_list_access(*list_access_kind, partition, key);
    add_row_access(partition, key);
    add_timestamp_access(write, partition, key, kRowMask);
    partition.builder.begin_row(key);
    const std::string* scales = write.clustering_scales.empty() ? nullptr : &write.clustering_scales[index];
    RowWriter writer(partition, &key, scales, write.ttl_seconds, evaluator_, list_rows_);
    if (write.plan.kind == WriteKind::kInsert) writer.set_row_marker();
    apply_operations(writer, operations.subspan(static_count));
    if ((write.plan.schema->secondary_indexes.empty() && !write.plan.schema->has_counters()) ||
        !evaluator_.get_status().ok())
      continue;
    for (const EvaluatedOperation& operation : operations.subspan(static_count))
      derived_bytes_ += estimate_derived_bytes(*write.plan.schema, operation, partition.key.size() + key.size());
  }
}

}  // namespace tidemark::cql
