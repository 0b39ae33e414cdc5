#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "model/record.h"
#include "model/row_key.h"
#include "model/store_name.h"
#include "model/version.h"

// A mutation is a string that holds atomic changes to one partition of one store (docs/formats/records.md).
namespace tidemark {

// Encodes a mutation. All changes share the version that stamp_mutation sets, so their order does not matter and a
// delete beats a write, as in a Cassandra batch. A row may be begun several times. Arguments are copied.
class MutationBuilder {
 public:
  MutationBuilder(const StoreName& store_name, std::string_view partition_key);

  // Makes replicas copy the mutation to their history (model/history.h). Must precede every change.
  void keep_history(uint64_t keyspace_id, uint32_t retention_seconds);

  // The later changes get this explicit timestamp, or the mutation's version again. Their TTLs and list keys still
  // derive from that version. The next change of a row must begin it. Requires format 5.
  void set_timestamp(std::optional<ClockMicros> timestamp_micros);

  // The TTLs of the later changes count from `start_micros`, but no cell expires below its version. Requires format 6.
  void set_ttl_start(ClockMicros start_micros);

  void delete_partition();
  void delete_range(const ClusteringRange& range);

  // Selects the row that the methods below change.
  void begin_row(std::string_view clustering_key);
  void begin_static_row();

  // As begin_row, but the changes carry the nonzero `version` instead of the mutation's. For system stores and imports.
  void begin_versioned_row(std::string_view clustering_key, const Version& version);
  void begin_versioned_static_row(const Version& version);  // Requires format 3.

  void delete_row();

  // A nonzero `ttl_seconds` makes the cell expire that long after the clock reading of its version.
  void set_row_marker(uint32_t ttl_seconds = 0);
  void set_cell(AttributeId attribute_id, std::string_view value, uint32_t ttl_seconds = 0);

  // Deletes a value, or a whole collection including the elements that this mutation writes.
  void delete_cell(AttributeId attribute_id);

  // Deletes the elements of a collection that earlier mutations wrote; those of this mutation remain.
  void overwrite_collection(AttributeId attribute_id);

  // Elements are returned in the byte order of `element_key`.
  void set_element(AttributeId attribute_id, std::string_view element_key, std::string_view value,
                   uint32_t ttl_seconds = 0);
  void delete_element(AttributeId attribute_id, std::string_view element_key);

  // Adds a list element whose key derives from the version, so it follows (or precedes) the elements of all earlier
  // mutations. Within one mutation, too, each call adds an element at that end.
  void append_list_element(AttributeId attribute_id, std::string_view value, uint32_t ttl_seconds = 0);
  void prepend_list_element(AttributeId attribute_id, std::string_view value, uint32_t ttl_seconds = 0);

  [[nodiscard]] size_t get_size_bytes() const { return bytes_.size(); }

  // Returns the mutation, with the zero version. The builder must not be used afterwards.
  std::string finish_mutation() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

// Sets the nonzero version of a well-formed mutation in constant time.
void stamp_mutation(std::string& mutation, const Version& version);

// Returns the stamped mutation that permanently fences `store_name` in the shard to which it is written. Its own store
// is kFenceStore.
std::string make_fence_mutation(const StoreName& store_name);

struct MutationHeader {
  Version version;
  StoreName store_name;
  std::string_view partition_key;
};

// Decodes the header in constant time. Returns nullopt if it is malformed.
std::optional<MutationHeader> read_mutation_header(std::string_view mutation);

// Returns the store that the mutation fences, or nullopt if it is not a fence mutation.
std::optional<StoreName> get_fenced_store(const MutationHeader& header);

// Receives one record of a partition. `clustering_key` is empty unless `kind` is kRow. The views end with the call.
using RecordConsumer =
    absl::FunctionRef<void(RecordKind kind, std::string_view clustering_key, std::string_view record)>;

// Converts `mutation` to the records to merge, in `min_format` or its store's format, whichever is newer. Returns
// false, possibly after some calls of `consume_record`, if it is malformed or the format is unsupported. Not reentrant.
[[nodiscard]] bool expand_mutation(std::string_view mutation, RecordConsumer consume_record,
                                   StoreFormat min_format = kPlainStoreFormat);

// Whether a store can apply `mutation`. Encodes no record, so it is cheap enough for every replicated write.
[[nodiscard]] bool is_well_formed_mutation(std::string_view mutation);

// A superset of the cells that a mutation changes within its partition. Equal on all nodes.
struct ChangedCells {
  static constexpr uint32_t kAnyRow = 0;

  uint32_t row_hash = kAnyRow;
  uint32_t column_mask = 0;  // By attribute id, modulo its width.
  bool commutes = false;     // All changes are increments of counters, which replace no other increment.

  [[nodiscard]] bool may_overlap(const ChangedCells& other) const {
    return (column_mask & other.column_mask) != 0 && !(commutes && other.commutes) &&
           (row_hash == other.row_hash || row_hash == kAnyRow || other.row_hash == kAnyRow);
  }
};

struct MutationSummary {
  ChangedCells cells;
  bool has_list_addition = false;
  bool has_other_versions = false;  // Some changes do not carry the version of the header.
};

// `mutation` is well-formed. Costs as much as is_well_formed_mutation.
MutationSummary summarize_mutation(std::string_view mutation);

// Returns InvalidArgument if `mutation` is malformed, has an unsupported store format or exceeds a key size limit.
absl::Status validate_mutation(std::string_view mutation);

}  // namespace tidemark
