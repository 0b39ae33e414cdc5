#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cql/query/plan.h"
#include "cql/types/value.h"
#include "model/counter_cells.h"
#include "model/mutation.h"
#include "serial/element_hashes.h"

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

struct PlainWriteVersions {
  Version assigned;
  // A list edit ignores the elements that a higher version has prepended. Exceeds `assigned` for a late write.
  Version max_visible;
  // Lists are read at `assigned`. The client of a late write may have seen the expiries up to this time.
  ClockMicros max_expiry_micros = 0;
  IncrementId increment_id;
  // A request with a higher version may be the later one. Below `assigned` if the arrival is uncertain.
  Version max_predecessor;
};

struct PartitionWrite {
  StoreName store_name;
  std::string key;
  MutationBuilder builder;
  std::optional<PlainWriteVersions> versions;  // Absent for a conditional write, which is stored above all it reads.
  size_t counted_bytes = 0;                    // The part of the builder's size that the limit of the write has seen.
  // The lists with elements that the mutation appends, in any row. See RowWriter::finish_row.
  std::set<AttributeId> appended_lists;
  uint32_t assigned_element_count = 0;
  uint32_t increment_count = 0;
  std::optional<ClockMicros> timestamp_micros;  // The explicit one that the builder has.
  bool has_explicit_timestamps = false;
  bool has_prepended_element = false;
  // Sets a whole cell for each list that the mutation addresses by index; see ConflictDetector.
  std::optional<MutationBuilder> index_probe;
  // The same for each list from which it removes by value an element that was assigned with an explicit timestamp.
  std::optional<MutationBuilder> removal_probe;
  // A removal by value deletes an assigned element whose value was updated in place. A repetition of the assignment
  // would store another value under that key.
  bool removes_updated_element = false;
  // An edit resolves to an element that was added above versions->assigned, or an index is shifted by a later expiry.
  bool has_ambiguous_element = false;
  // An update by index sets an expiry that can pass before the write takes effect. That shifts indexes.
  bool sets_near_expiry = false;
  ClockMicros replaced_expiry_micros = UINT64_MAX;  // The first such expiry that an update by index replaces.
  std::optional<MutationBuilder> read_lists;        // Sets a whole cell for each list that the mutation reads.
  serial::ElementHashes removed_element_hashes;
  serial::ElementHashes stored_element_hashes;  // Only of a conditional write.
};

struct EvaluatedOperation {
  const ColumnOperation* operation = nullptr;
  Value value;
  Value key;
};

// Applies operations to the row that a partition's builder has begun. Errors go to the evaluator.
class RowWriter {
 public:
  // `clustering_key` is null for the static row. `clustering_scales` is null unless the row's cells store them.
  RowWriter(PartitionWrite& partition, const std::string* clustering_key, const std::string* clustering_scales,
            uint32_t ttl_seconds, Evaluator& evaluator, ListRows& list_rows)
      : partition_(partition),
        builder_(partition.builder),
        clustering_key_(clustering_key),
        clustering_scales_(clustering_scales),
        ttl_seconds_(ttl_seconds),
        evaluator_(evaluator),
        list_rows_(list_rows) {}

  void set_row_marker();
  // As in Cassandra, an operation on a list sees the statement's earlier operations on it.
  void apply_operation(const EvaluatedOperation& evaluated);
  // Writes the list elements that were added.
  void finish_row();

 private:
  enum class ElementState : uint8_t { kPrepended, kStored, kUpdated, kAppended };

  struct ListElement {
    ElementState state{};
    std::string_view value;
    std::string_view key;  // Empty for an added element.
    Version version;       // Of the stored cell.
    ClockMicros expiry_micros = 0;
  };

  struct List {
    std::deque<ListElement> elements;
    bool has_stored_elements = false;
    // Another event loop has prepended with the write's timestamp. Further attempts could order the two differently.
    bool has_tied_prepend = false;
    bool has_removal_probe = false;
    std::optional<int64_t> assigned_value_hash;  // Set if the statement assigns the whole list.
  };

  // Returns the cell value for `value`, valid until the next call. `key_type` is null unless `element_key` has scales.
  std::string_view prefix_scales(std::string_view value, const Type* key_type = nullptr,
                                 std::string_view element_key = {});
  void add_increment(const ColumnOperation& operation, const Value& value);
  void add_elements(const Column& column, const ValueList& components, bool is_prepend);
  void remove_elements(const Column& column, const ValueList& elements);
  void set_element(const ColumnOperation& operation, const Value& key, const Value& value);
  // Records an error and returns false if `key` exceeds kMaxKeyValueBytes.
  bool check_key_size(const Column& column, std::string_view key);
  void delete_keyed_element(const Column& column, std::string_view key);
  void set_keyed_element(const Column& column, std::string_view key, std::string_view value);
  void set_list_element(const Column& column, int32_t index, const Value& value, bool is_deletion);
  // Sets the members of partition_ that decide whether a plain write may change the element at `index`.
  void check_list_index(const PlainWriteVersions& versions, const List& list, size_t index, bool is_update);
  // The same for a removal by value. Its tombstone would beat an element that a later request has backdated.
  void check_removed_element(const Version& version, const Column& column, List& list, const ListElement& element);
  // `spares_assigned_key` keeps the value that a concurrent repetition of the list's assignment gives the element.
  void delete_list_element(const Column& column, std::string_view element_key, bool spares_assigned_key);
  // Adds to the element hashes of partition_. Without `value`, the hash stands for the indexes of the list.
  void record_element(const Column& column, std::optional<std::string_view> value, bool is_removed);
  void add_whole_cell(std::optional<MutationBuilder>& probe, const Column& column);
  [[nodiscard]] ListRowKey make_list_row_key() const;
  // Whether the write has read stored elements of this list, in order to edit them.
  bool has_read_elements(AttributeId attribute_id);
  // Returns null if the row has not been read yet.
  List* read_list(const Column& column);

  PartitionWrite& partition_;
  MutationBuilder& builder_;
  const std::string* clustering_key_;
  const std::string* clustering_scales_;
  uint32_t ttl_seconds_;
  Evaluator& evaluator_;
  ListRows& list_rows_;
  std::map<AttributeId, List> lists_;
  std::string value_buffer_;
};

}  // namespace tidemark::cql
