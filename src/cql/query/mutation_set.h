#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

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

// Builds the mutations of one statement or batch: one per partition and table. Errors go to the evaluator.
class MutationSet {
 public:
  struct Partition {
    StoreName store_name;
    std::string key;
    MutationBuilder builder;
  };

  // Adds an empty element to `list_rows` for each row that it lacks. If that happens, the caller reads those rows and
  // builds a new set.
  MutationSet(Evaluator& evaluator, ListRows& list_rows) : evaluator_(evaluator), list_rows_(list_rows) {}

  // Uses evaluator.values.
  void add_write(const WritePlan& plan);

  absl::InlinedVector<Partition, 1>& get_partitions() { return partitions_; }

 private:
  ValueList evaluate_json_columns(const WritePlan& plan);
  uint32_t evaluate_ttl(const WritePlan& plan);
  Partition& find_partition(const StoreName& store_name, std::string key);
  // Returns false once the mutations exceed their limit or an error has occurred.
  bool update_size(const Partition& partition, size_t& counted_bytes);
  void add_deletion(const WritePlan& plan, Partition& partition, size_t& counted_bytes);
  void add_rows(const WritePlan& plan, uint32_t ttl_seconds, Partition& partition, size_t& counted_bytes);

  Evaluator& evaluator_;
  ListRows& list_rows_;
  absl::InlinedVector<Partition, 1> partitions_;
  absl::flat_hash_map<std::pair<StoreName, std::string>, size_t> partition_indexes_;  // Omits the first partition.
  size_t size_bytes_ = 0;
};

}  // namespace tidemark::cql
