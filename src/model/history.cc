#include "model/history.h"

#include <xxhash.h>

#include "model/big_endian.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"

namespace tidemark {
namespace {

constexpr AttributeId kEntryId = 1;

}  // namespace

std::string make_history_mutation(const HistoryTag& tag, const Version& version, HistoryKind kind,
                                  std::string_view payload) {
  std::string value;
  value.reserve(sizeof(tag.keyspace_id) + sizeof(kind) + payload.size());
  append_fixed(value, tag.keyspace_id);
  value.append(1, static_cast<char>(kind)).append(payload);
  std::string clustering_key = make_history_bound(version.clock_micros);
  const XXH128_hash_t hash = XXH3_128bits(value.data(), value.size());
  append_fixed(clustering_key, hash.low64);
  append_fixed(clustering_key, hash.high64);
  MutationBuilder builder(kHistoryStore, kHistoryPartitionKey);
  builder.begin_row(clustering_key);
  builder.set_cell(kEntryId, value, tag.retention_seconds);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  return mutation;
}

std::optional<std::string> make_history_mutation(std::string_view mutation, HistoryKind kind) {
  const MutationExtensions extensions = read_mutation_extensions(mutation);
  if (!extensions.history_tag) return std::nullopt;
  const std::string changes = make_guarded_header(mutation, {}).append(extensions.tagged_operations);
  const Version version = read_mutation_header(mutation).value_or(MutationHeader{}).version;
  return make_history_mutation(*extensions.history_tag, version, kind, changes);
}

std::string make_history_bound(ClockMicros clock_micros) {
  std::string key;
  append_big_endian(key, clock_micros);
  return key;
}

std::optional<HistoryEntry> read_history_entry(std::string_view record) {
  Cell cell;
  if (!RecordReader(record).read_cell(cell) || cell.attribute_id != kEntryId) return std::nullopt;
  ByteReader reader(cell.value);
  const HistoryEntry entry{reader.read_fixed<uint64_t>(), static_cast<HistoryKind>(reader.read_fixed<uint8_t>()),
                           reader.get_remaining()};
  return reader.is_ok() ? std::optional(entry) : std::nullopt;
}

}  // namespace tidemark
