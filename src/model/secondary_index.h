#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/record.h"

// What the CQL layer and the store share of secondary indexes (docs/formats/store.md). An index maps cells to
// **terms**. Its **definition** is a string that only an IndexCompiler decodes.
namespace tidemark {

// No term is a prefix of another term of its index.
inline constexpr size_t kMaxTermBytes = 200;

using IndexId = uint64_t;

IndexId compute_index_id(std::string_view definition);

// Thread-safe.
struct TermEncoder {
  AttributeId attribute_id = 0;
  // Takes a cell of that attribute which is no tombstone. Returns an empty string if it has no term.
  std::function<std::string(const Cell&)> encode_term;
};

// Returns nullopt for a definition that it does not understand.
using IndexCompiler = std::optional<TermEncoder> (*)(std::string_view definition);

// The cell of a table's row in kFloorStore that holds its sized definitions.
inline constexpr AttributeId kIndexDefinitionsId = 1;
// The cell that holds the id of its keyspace, whose share of the node's indexes they use. Release 0.6 ignores it.
inline constexpr AttributeId kIndexKeyspaceId = 2;

// Returns the stamped mutation that sets the table's definitions, as of `revision`, in the shard to which it is
// written.
std::string make_definitions_mutation(uint64_t table_id, uint64_t revision, std::span<const std::string> definitions,
                                      uint64_t keyspace_id = 0);

}  // namespace tidemark
