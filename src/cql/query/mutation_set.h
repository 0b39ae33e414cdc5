#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>

#include "cql/query/list_access.h"
#include "cql/query/row_selection.h"
#include "cql/query/row_writer.h"
#include "cql/query/timestamp_overlap.h"
#include "model/read_request.h"

namespace tidemark::cql {

// Returns a bit for each column that `plan` writes or tests. Columns may share a bit, and all conditional writes do.
uint64_t compute_column_mask(const WritePlan& plan);

// Extends the `accesses` of a conditional write to all columns of its rows: a refutation shows whether a row
// exists, which a write to any of them can change.
ListAccesses cover_whole_rows(ListAccesses accesses);

// Returns the accesses of kind kRefutedWrite that cover what decides the result of a conditional write with `accesses`.
// `rows` is a result of its `read_request`.
ListAccesses make_refuted_accesses(const ListAccesses& accesses, const ReadRequest& read_request,
                                   std::string_view rows);

// Returns the columns beyond `column_mask` on which it depends whether a refutation shows a row. `rows` is the result
// of `read_request` for a conditional write with that mask.
uint64_t find_existence_columns(uint64_t column_mask, const ReadRequest& read_request, std::string_view rows);

// The error of a write that may have taken effect, and that its repetition would change.
inline absl::Status make_changed_write_error() { return absl::AbortedError("the schema changed during the write"); }

// How the statements of a write use explicit timestamps.
struct TimestampUse {
  bool has_explicit = false;
  bool has_implicit = false;
  // Those for which a timestamp is older than kMaxBackdating, which needs their backfill mode.
  std::vector<const TableSchema*> backfilled_tables;
};

// Builds the mutations of one statement or batch: one per partition and table. Errors go to the evaluator.
class MutationSet {
 public:
  // Adds an empty element to `list_rows` for each row that it lacks. If that happens, the caller reads those rows and
  // builds a new set.
  MutationSet(Evaluator& evaluator, ListRows& list_rows) : evaluator_(evaluator), list_rows_(list_rows) {}

  void set_versions(const PlainWriteVersions& versions) { versions_ = versions; }
  // For a conditional write, whose version is that of its decision.
  void set_ttl_start(ClockMicros start_micros) { ttl_start_micros_ = start_micros; }

  // Call it first for a request with a timestamp clause. `start_micros` is the request's timestamp on the cluster time.
  void check_timestamp_overlaps(ClockMicros start_micros) {
    start_micros_ = start_micros;
    timestamp_overlap_ = std::make_unique<TimestampOverlap>();
  }

  // Uses evaluator.values. `later_schema` is set for the repetition of a write whose table has changed: an INSERT JSON
  // also assigns the added columns, and a write that uses a changed default TTL fails.
  void add_write(const WritePlan& plan, const TableSchema* later_schema = nullptr);

  absl::InlinedVector<PartitionWrite, 1>& get_partitions() { return partitions_; }
  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] size_t get_row_count() const { return row_count_; }
  // An estimate of what each replica derives from the mutations: index entries, counter fragments, and each row's copy
  // of its partition key.
  [[nodiscard]] size_t get_derived_bytes() const { return derived_bytes_; }
  [[nodiscard]] const TimestampUse& get_timestamp_use() const { return timestamp_use_; }
  // Such a write needs no check, however late it is. Added list elements are ordered by the request's version.
  [[nodiscard]] bool is_ordered_by_explicit_timestamps() const {
    return timestamp_use_.has_explicit && !timestamp_use_.has_implicit &&
           std::ranges::none_of(partitions_, [](const PartitionWrite& partition) {
             return partition.has_prepended_element || !partition.appended_lists.empty();
           });
  }
  // The latest change of a default TTL that the mutations use, or zero.
  [[nodiscard]] ClockMicros get_default_ttl_change_micros() const { return default_ttl_change_micros_; }
  [[nodiscard]] uint64_t get_column_mask() const { return column_mask_; }
  [[nodiscard]] const ListAccesses& get_list_accesses() const { return list_accesses_; }
  // Returns accesses of `kind` that cover all written rows, and for a conditional write the static row.
  [[nodiscard]] ListAccesses make_row_accesses(ListAccess::Kind kind) const;

  // Returns the values of an INSERT JSON by column index, to which the plan's markers refer. Uses evaluator.values.
  ValueList evaluate_json_columns(const WritePlan& plan);

 private:
  // What a statement does to each of its partitions.
  struct EvaluatedWrite {
    const WritePlan& plan;
    uint32_t ttl_seconds = 0;
    RangeList ranges;  // Of a DELETE without columns.
    KeyList clustering_keys;
    KeyList clustering_scales;                               // Per key, if the table has_clustering_scales.
    absl::InlinedVector<EvaluatedOperation, 16> operations;  // Those on static columns come first.
    size_t static_operation_count = 0;
  };

  uint32_t evaluate_ttl(const WritePlan& plan, const TableSchema* later_schema);
  // `table` is the latest revision of the plan's.
  std::optional<ClockMicros> evaluate_timestamp(const WritePlan& plan, const TableSchema& table);
  PartitionWrite& find_partition(const TableSchema& schema, std::string key);
  // Returns false once the mutations exceed their limit or an error has occurred.
  bool update_size(PartitionWrite& partition);
  void add_deletion(const EvaluatedWrite& write, PartitionWrite& partition);
  void add_rows(const EvaluatedWrite& write, PartitionWrite& partition);
  // `clustering_key` is empty for the static row, and absent for all rows.
  void add_list_access(ListAccess::Kind kind, const PartitionWrite& partition,
                       std::optional<std::string_view> clustering_key);
  void add_row_access(const PartitionWrite& partition, std::optional<std::string_view> clustering_key);
  // `clustering_key` is absent for the static row or several rows. `column_scope` masks the columns of `write`.
  void add_timestamp_access(const EvaluatedWrite& write, const PartitionWrite& partition,
                            std::optional<std::string_view> clustering_key, uint64_t column_scope);

  Evaluator& evaluator_;
  ListRows& list_rows_;
  absl::InlinedVector<PartitionWrite, 1> partitions_;
  absl::flat_hash_map<std::pair<StoreName, std::string>, size_t> partition_indexes_;  // Omits the first partition.
  ListAccesses list_accesses_;
  ListAccesses row_accesses_;  // Incomplete once its size exceeds kMaxListAccessCount.
  std::optional<PlainWriteVersions> versions_;
  std::optional<ClockMicros> ttl_start_micros_;
  TimestampUse timestamp_use_;
  ClockMicros start_micros_ = 0;
  std::unique_ptr<TimestampOverlap> timestamp_overlap_;
  ClockMicros default_ttl_change_micros_ = 0;
  size_t size_bytes_ = 0;
  size_t row_count_ = 0;
  size_t derived_bytes_ = 0;
  uint64_t column_mask_ = 0;
  size_t operation_count_ = 0;
};

}  // namespace tidemark::cql
