#include "cql/query/paging_state.h"

#include "base/bytes.h"
#include "cql/error.h"
#include "model/resume_position.h"

namespace tidemark::cql {
namespace {

constexpr uint8_t kPagingStateFormat = 1;

}  // namespace

std::string encode_paging_state(const PagingState& state, const StoreName& store_name) {
  std::string bytes(1, kPagingStateFormat);
  append_fixed(bytes, store_name.table_id);
  append_varint(bytes, store_name.generation);
  append_varint(bytes, state.source_index);
  append_sized(bytes, state.resume_position);
  append_varint(bytes, state.returned_count);
  append_sized(bytes, state.partition_key);
  append_varint(bytes, state.partition_row_count);
  append_varint(bytes, state.parallel_read_count);
  return bytes;
}

absl::StatusOr<PagingState> decode_paging_state(std::string_view bytes, const StoreName& store_name) {
  ByteReader reader(bytes);
  const auto format = reader.read_fixed<uint8_t>();
  const auto table_id = reader.read_fixed<uint64_t>();
  const uint64_t generation = reader.read_varint();
  PagingState state{reader.read_varint(), std::string(reader.read_sized()),
                    reader.read_varint(), std::string(reader.read_sized()),
                    reader.read_varint(), reader.read_varint()};
  if (!reader.is_ok() || format != kPagingStateFormat ||
      (!state.resume_position.empty() && !decode_resume_position(state.resume_position))) {
    return make_paging_state_error();
  }
  if (table_id != store_name.table_id || generation != store_name.generation) {
    return make_unknown_name_error(
        "The paging state belongs to another table, or the table was truncated or re-created");
  }
  return state;
}

absl::Status make_paging_state_error() {
  return make_error(ErrorCode::kProtocolError,
                    "Invalid value for the paging state: it is malformed or of another query");
}

}  // namespace tidemark::cql
