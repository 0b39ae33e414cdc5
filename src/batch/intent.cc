#include "batch/intent.h"

#include "model/big_endian.h"
#include "model/mutation.h"
#include "model/read_result.h"

namespace tidemark::batch {
namespace {

constexpr std::string_view kPartitionKey = "batches";
constexpr AttributeId kIntentAttributeId = 0;

std::string make_key_prefix(ClockMicros batch_micros) {
  std::string key;
  append_big_endian(key, batch_micros);
  return key;
}

std::string make_row_key(const Version& batch_version) {
  std::string key = make_key_prefix(batch_version.clock_micros);
  append_big_endian(key, batch_version.logical_counter);
  append_big_endian(key, batch_version.writer_id);
  return key;
}

MutationBuilder begin_intent_row(const Version& batch_version) {
  MutationBuilder builder(kIntentStore, kPartitionKey);
  builder.begin_row(make_row_key(batch_version));
  return builder;
}

replication::WriteRequest finish_request(MutationBuilder& builder, const Version& version) {
  replication::WriteRequest request{builder.finish_mutation(), version.clock_micros};
  stamp_mutation(request.mutation, version);
  return request;
}

ReadRequest make_range_read(ClusteringRange range) {
  return {.store_name = kIntentStore, .partition_key = std::string(kPartitionKey), .ranges = {std::move(range)}};
}

// Returns nullopt if the row is malformed or has no cell.
std::optional<Intent> decode_intent(ShardId shard_id, std::string_view clustering_key, std::string_view record) {
  Cell cell;
  if (!RecordReader(record).read_cell(cell)) return std::nullopt;
  ByteReader key(clustering_key);
  ByteReader value(cell.value);
  Intent intent{{read_big_endian<ClockMicros>(key), read_big_endian<uint32_t>(key), read_big_endian<uint64_t>(key)}};
  for (const uint8_t shard_index : value.read_sized()) intent.shard_ids.push_back(ShardId{shard_index});
  while (!value.is_at_end()) intent.parts.push_back({shard_id, std::string(value.read_sized())});
  if (!key.is_ok() || !value.is_ok() || intent.shard_ids.empty()) return std::nullopt;
  return intent;
}

}  // namespace

replication::WriteRequest make_intent_write(const Intent& intent) {
  std::string value;
  append_varint(value, intent.shard_ids.size());
  for (const ShardId shard_id : intent.shard_ids) append_fixed(value, static_cast<uint8_t>(shard_id));
  for (const Part& part : intent.parts) append_sized(value, part.mutation);
  MutationBuilder builder = begin_intent_row(intent.version);
  builder.set_cell(kIntentAttributeId, value);
  return finish_request(builder, {.clock_micros = get_intent_micros(intent.version)});
}

replication::WriteRequest make_intent_removal(const Version& batch_version, const Version& removal_version) {
  MutationBuilder builder = begin_intent_row(batch_version);
  builder.delete_row();
  // The version lead can put the batch ahead of the clock.
  return finish_request(builder, std::max(removal_version, batch_version));
}

replication::WriteRequest make_part_probe(const Version& batch_version) {
  replication::WriteRequest request = make_intent_removal(/*batch_version=*/{}, /*removal_version=*/batch_version);
  request.is_batch_part = true;
  return request;
}

std::optional<Intent> decode_intent_write(ShardId shard_id, std::string_view mutation) {
  if (read_mutation_header(mutation).value_or(MutationHeader{}).store_name != kIntentStore) return std::nullopt;
  std::optional<Intent> intent;
  const auto decode_row = [&](RecordKind /*kind*/, std::string_view clustering_key, std::string_view record) {
    intent = decode_intent(shard_id, clustering_key, record);
  };
  return expand_mutation(mutation, decode_row) ? intent : std::nullopt;
}

ReadRequest make_intent_read(const Version& batch_version) {
  return make_range_read(make_row_range(make_row_key(batch_version)));
}

ReadRequest make_intent_scan(ClockMicros first_micros, ClockMicros last_micros) {
  return make_range_read(
      make_clustering_range({make_key_prefix(first_micros + 1)}, {make_key_prefix(last_micros + 1)}));
}

std::optional<std::vector<Intent>> decode_intents(ShardId shard_id, std::string_view rows) {
  std::vector<Intent> intents;
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    std::optional<Intent> intent = decode_intent(shard_id, row.clustering_key, row.cells);
    if (!intent) return std::nullopt;
    intents.push_back(*std::move(intent));
  }
  return reader.is_ok() ? std::optional(std::move(intents)) : std::nullopt;
}

}  // namespace tidemark::batch
