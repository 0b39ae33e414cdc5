#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cql/query/plan.h"
#include "cql/types/value.h"
#include "model/mutation.h"

namespace tidemark::cql {

// A row whose lists a write addresses by index or by value.
struct ListRowKey {
  StoreName store_name;
  std::string partition_key;
  std::optional<std::string> clustering_key;  // nullopt for the static row.

  auto operator<=>(const ListRowKey&) const = default;
};

// The live cells of such rows, as a record; nullopt until the row has been read.
using ListRows = std::map<ListRowKey, std::optional<std::string>>;

struct PartitionWrite {
  StoreName store_name;
  std::string key;
  MutationBuilder builder;
  size_t counted_bytes = 0;  // The part of the builder's size that the limit of the write has seen.
};

struct EvaluatedOperation {
  const ColumnOperation* operation = nullptr;
  Value value;
  Value key;
};

// Applies operations to the row that a partition's builder has begun. Errors go to the evaluator.
class RowWriter {
 public:
  // `clustering_key` is null for the static row.
  RowWriter(PartitionWrite& partition, const std::string* clustering_key, uint32_t ttl_seconds, Evaluator& evaluator,
            ListRows& list_rows)
      : partition_(partition),
        builder_(partition.builder),
        clustering_key_(clustering_key),
        ttl_seconds_(ttl_seconds),
        evaluator_(evaluator),
        list_rows_(list_rows) {}

  void apply_operation(const EvaluatedOperation& evaluated);

 private:
  void add_elements(const Column& column, const ValueList& components, bool is_prepend);
  void remove_elements(const Column& column, const ValueList& elements);
  void set_element(const ColumnOperation& operation, const Value& key, const Value& value);
  std::optional<std::string> find_list_key(const Column& column, int32_t index, bool is_deletion);
  // Returns nullopt if the row has not been read yet.
  std::optional<std::vector<Cell>> read_list(const Column& column);

  const PartitionWrite& partition_;
  MutationBuilder& builder_;
  const std::string* clustering_key_;
  uint32_t ttl_seconds_;
  Evaluator& evaluator_;
  ListRows& list_rows_;
};

}  // namespace tidemark::cql
