#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/store_name.h"

namespace tidemark::cql {

// Where the next page of a SELECT starts (docs/formats/keys.md). Any node accepts it. It comes from the client, so it
// can only skip rows that the statement selects.
struct PagingState {
  uint64_t source_index = 0;    // Into the statement's partition keys, or into the shards of its token range.
  std::string resume_position;  // Within that source; empty at its start.
  uint64_t returned_count = 0;  // The result rows of all earlier pages.
  // The partition of the last result row, and its number of result rows. Maintained under PER PARTITION LIMIT only.
  std::string partition_key;
  uint64_t partition_row_count = 0;
  uint64_t parallel_read_count = 0;  // How many sources the next page should read at once.
};

std::string encode_paging_state(const PagingState& state, const StoreName& store_name);

// Fails with kProtocolError for malformed bytes, and with NotFound for a state of another table or generation.
absl::StatusOr<PagingState> decode_paging_state(std::string_view bytes, const StoreName& store_name);

absl::Status make_paging_state_error();

}  // namespace tidemark::cql
