#include "base/check.h"
#include "model/mutation.h"
#include "model/mutation_operation.h"

namespace tidemark {
namespace {

constexpr size_t kInitialCapacityBytes = 191;

void append_field(std::string& output, uint32_t number) { append_varint(output, number); }
void append_field(std::string& output, std::string_view bytes) { append_sized(output, bytes); }
void append_field(std::string& output, const Version& version) { append_version(output, version); }

template <typename... Fields>
void append_operation(std::string& output, MutationOperation operation, const Fields&... fields) {
  output.push_back(static_cast<char>(operation));
  (append_field(output, fields), ...);
}

}  // namespace

MutationBuilder::MutationBuilder(const StoreName& store_name, std::string_view partition_key) {
  bytes_.reserve(kInitialCapacityBytes);
  append_version(bytes_, Version{});
  append_store_name(bytes_, store_name);
  append_sized(bytes_, partition_key);
}

void MutationBuilder::keep_history(uint64_t keyspace_id, uint32_t retention_seconds) {
  append_operation(bytes_, MutationOperation::kKeepHistory);
  append_fixed(bytes_, keyspace_id);
  append_varint(bytes_, retention_seconds);
}

void MutationBuilder::set_timestamp(std::optional<ClockMicros> timestamp_micros) {
  append_operation(bytes_, MutationOperation::kSetTimestamp);
  append_varint(bytes_, timestamp_micros ? *timestamp_micros + 1 : 0);
}

void MutationBuilder::set_ttl_start(ClockMicros start_micros) {
  append_operation(bytes_, MutationOperation::kSetTtlStart);
  append_varint(bytes_, start_micros);
}

void MutationBuilder::delete_partition() { append_operation(bytes_, MutationOperation::kDeletePartition); }

void MutationBuilder::delete_range(const ClusteringRange& range) {
  if (!is_empty_range(range)) append_operation(bytes_, MutationOperation::kDeleteRange, range.start, range.end);
}

void MutationBuilder::begin_row(std::string_view clustering_key) {
  append_operation(bytes_, MutationOperation::kBeginRow, clustering_key);
}

void MutationBuilder::begin_static_row() { append_operation(bytes_, MutationOperation::kBeginStaticRow); }

void MutationBuilder::begin_versioned_row(std::string_view clustering_key, const Version& version) {
  append_operation(bytes_, MutationOperation::kBeginVersionedRow, clustering_key, version);
}

void MutationBuilder::begin_versioned_static_row(const Version& version) {
  append_operation(bytes_, MutationOperation::kBeginVersionedStaticRow, version);
}

void MutationBuilder::delete_row() { append_operation(bytes_, MutationOperation::kDeleteRow); }

void MutationBuilder::set_row_marker(uint32_t ttl_seconds) {
  append_operation(bytes_, MutationOperation::kSetRowMarker, ttl_seconds);
}

void MutationBuilder::set_cell(AttributeId attribute_id, std::string_view value, uint32_t ttl_seconds) {
  append_operation(bytes_, MutationOperation::kSetCell, attribute_id, value, ttl_seconds);
}

void MutationBuilder::delete_cell(AttributeId attribute_id) {
  append_operation(bytes_, MutationOperation::kDeleteCell, attribute_id);
}

void MutationBuilder::overwrite_collection(AttributeId attribute_id) {
  append_operation(bytes_, MutationOperation::kOverwriteCollection, attribute_id);
}

void MutationBuilder::set_element(AttributeId attribute_id, std::string_view element_key, std::string_view value,
                                  uint32_t ttl_seconds) {
  append_operation(bytes_, MutationOperation::kSetElement, attribute_id, element_key, value, ttl_seconds);
}

void MutationBuilder::delete_element(AttributeId attribute_id, std::string_view element_key) {
  append_operation(bytes_, MutationOperation::kDeleteElement, attribute_id, element_key);
}

void MutationBuilder::append_list_element(AttributeId attribute_id, std::string_view value, uint32_t ttl_seconds) {
  append_operation(bytes_, MutationOperation::kAppendListElement, attribute_id, value, ttl_seconds);
}

void MutationBuilder::prepend_list_element(AttributeId attribute_id, std::string_view value, uint32_t ttl_seconds) {
  append_operation(bytes_, MutationOperation::kPrependListElement, attribute_id, value, ttl_seconds);
}

void stamp_mutation(std::string& mutation, const Version& version) {
  TIDEMARK_CHECK(mutation.size() >= kVersionBytes, "mutation of {} bytes has no header", mutation.size());
  store_version(mutation.data(), version);
}

std::string make_fence_mutation(const StoreName& store_name) {
  std::string partition_key;
  append_store_name(partition_key, store_name);
  MutationBuilder builder(kFenceStore, partition_key);
  // A constant version makes every fence of a store identical, also if the mutation is stamped again.
  const Version version{.logical_counter = 1};
  builder.begin_versioned_row("", version);
  builder.set_row_marker();
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  return mutation;
}

}  // namespace tidemark
