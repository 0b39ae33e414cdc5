#pragma once

#include <vector>

#include "model/read_request.h"
#include "storage/indexes/shard_index.h"

namespace tidemark::storage {

// A lookup of a request, in an index that is built.
struct ResolvedLookup {
  ShardIndex index;
  IndexLookup lookup;
  KeyRange stale_entries;  // Assigned: includes those that the read has met.
};
using ResolvedLookups = std::vector<ResolvedLookup>;

// As read_page, and at no more than about its cost, but examines only the rows that have an entry of one lookup. It
// scans where most rows have one, or if all lookups are ranges with very many. Its resume positions are those of
// read_page, so any replica can continue the read with or without an index.
absl::StatusOr<std::string> read_indexed_page(RecordSource& source, ShardId shard_id, const ReadRequest& request,
                                              ResolvedLookups& lookups);

}  // namespace tidemark::storage
