#include "model/secondary_index.h"

#include <xxhash.h>

#include "model/mutation.h"

namespace tidemark {

// Without its first bit, an id never resembles the tag of a fragment's key.
IndexId compute_index_id(std::string_view definition) { return XXH3_64bits(definition.data(), definition.size()) >> 1; }

std::string make_definitions_mutation(uint64_t table_id, uint64_t revision, std::span<const std::string> definitions,
                                      uint64_t keyspace_id) {
  std::string partition_key;
  append_fixed(partition_key, table_id);
  std::string value;
  for (const std::string& definition : definitions) append_sized(value, definition);
  MutationBuilder builder(kFloorStore, partition_key);
  builder.begin_row("");
  builder.set_cell(kIndexDefinitionsId, value);
  if (keyspace_id != 0) {
    value.clear();
    append_fixed(value, keyspace_id);
    builder.set_cell(kIndexKeyspaceId, value);
  }
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {.clock_micros = revision});
  return mutation;
}

}  // namespace tidemark
