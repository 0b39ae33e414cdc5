#include "model/feed_entry.h"

#include <xxhash.h>

#include "model/big_endian.h"
#include "model/history.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"

namespace tidemark {
namespace {

constexpr AttributeId kEntryId = 1;

std::string make_row_mutation(std::string_view partition_key, std::string_view clustering_key, const Version& version,
                              std::string_view value, uint32_t ttl_seconds) {
  MutationBuilder builder(kHistoryStore, partition_key);
  builder.begin_row(clustering_key);
  builder.set_cell(kEntryId, value, ttl_seconds);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  return mutation;
}

}  // namespace

std::string make_feed_partition_key(uint64_t table_id) {
  std::string key = "feed";
  append_fixed(key, table_id);
  return key;
}

std::optional<std::string> make_feed_mutation(std::string_view change) {
  const MutationExtensions extensions = read_mutation_extensions(change);
  if (extensions.feed_retention_seconds == 0) return std::nullopt;
  const MutationHeader header = read_mutation_header(change).value_or(MutationHeader{});
  const std::string value = make_guarded_header(change, {}).append(extensions.tagged_operations);
  std::string clustering_key = make_history_bound(header.version.clock_micros);
  append_big_endian(clustering_key, header.version.logical_counter);
  append_big_endian(clustering_key, header.version.writer_id);
  const XXH128_hash_t hash = XXH3_128bits(value.data(), value.size());
  append_fixed(clustering_key, hash.low64);
  append_fixed(clustering_key, hash.high64);
  return make_row_mutation(make_feed_partition_key(header.store_name.table_id), clustering_key, header.version, value,
                           extensions.feed_retention_seconds);
}

std::string make_feed_loss_mutation(ClockMicros start_micros) {
  return make_row_mutation(kFeedLossPartitionKey, "", {.clock_micros = start_micros}, "", /*ttl_seconds=*/0);
}

}  // namespace tidemark
