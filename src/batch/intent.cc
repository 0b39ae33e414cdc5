#include "batch/intent.h"

#include "model/big_endian.h"
#include "model/mutation.h"
#include "model/read_result.h"

namespace tidemark::batch {
namespace {

constexpr std::string_view kPartitionKey = "batches";
constexpr AttributeId kIntentAttributeId = 0;
// Follows the rows of all intents. The version of its cell is that of the latest removal, until that is purged.
constexpr std::string_view kRemovalRow = "r";
constexpr uint32_t kRemovalTtlSeconds = 1;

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
  builder.begin_row(kRemovalRow);
  builder.set_cell(kIntentAttributeId, {}, kRemovalTtlSeconds);
  // The version lead can put the batch ahead of the clock.
  return finish_request(builder, std::max(removal_version, batch_version));
}

replication::WriteRequest make_part_probe(const Version& batch_version) {
  MutationBuilder builder = begin_intent_row(/*batch_version=*/{});
  builder.delete_row();
  replication::WriteRequest request = finish_request(builder, batch_version);
  request.is_batch_part = true;
  return request;
}

std::optional<Intent> decode_intent_write(ShardId shard_id, std::string_view mutation) {
  if (read_mutation_header(mutation).value_or(MutationHeader{}).store_name != kIntentStore) return std::nullopt;
  std::optional<Intent> intent;
  const auto decode_row = [&](RecordKind /*kind*/, std::string_view clustering_key, std::string_view record) {
    if (clustering_key != kRemovalRow) intent = decode_intent(shard_id, clustering_key, record);
  };
  return expand_mutation(mutation, decode_row) ? intent : std::nullopt;
}

std::vector<std::string> list_user_mutations(std::string_view mutation) {
  const std::optional<MutationHeader> header = read_mutation_header(mutation);
  if (header && !is_system_store(header->store_name)) return {std::string(mutation)};
  std::vector<std::string> mutations;
  Intent intent = decode_intent_write(ShardId{}, mutation).value_or(Intent{});
  for (Part& part : intent.parts) {
    if (is_well_formed_mutation(part.mutation)) mutations.push_back(std::move(part.mutation));
  }
  return mutations;
}

replication::PartitionHash hash_intent_partition() { return replication::hash_partition(kIntentStore, kPartitionKey); }

ReadRequest make_intent_read(const Version& batch_version) {
  return make_range_read(make_row_range(make_row_key(batch_version)));
}

ReadRequest make_intent_scan(ClockMicros first_micros, ClockMicros last_micros) {
  return make_range_read(
      make_clustering_range({make_key_prefix(first_micros + 1)}, {make_key_prefix(last_micros + 1)}));
}

std::optional<std::vector<Intent>> decode_intents(ShardId shard_id, std::string_view rows) {
  std::optional<Progress> progress = decode_progress(shard_id, rows);
  return progress ? std::optional(std::move(progress->intents)) : std::nullopt;
}

ReadRequest make_progress_scan(ClockMicros first_micros, ClockMicros last_micros) {
  ReadRequest request = make_intent_scan(first_micros, last_micros);
  request.ranges.push_back(make_row_range(kRemovalRow));
  return request;
}

std::optional<Progress> decode_progress(ShardId shard_id, std::string_view rows) {
  Progress progress;
  ReadResultReader reader(rows);
  for (ResultRow row; reader.read_row(row);) {
    if (Cell cell; row.clustering_key == kRemovalRow && RecordReader(row.cells).read_cell(cell)) {
      progress.removal_micros = cell.version.clock_micros;
      continue;
    }
    std::optional<Intent> intent = decode_intent(shard_id, row.clustering_key, row.cells);
    if (!intent) return std::nullopt;
    progress.intents.push_back(*std::move(intent));
  }
  return reader.is_ok() ? std::optional(std::move(progress)) : std::nullopt;
}

}  // namespace tidemark::batch
