#include "cql/feed/log_keys.h"

#include "cql/types/ordered_encoding.h"
#include "cql/types/temporal.h"
#include "cql/types/wire.h"
#include "model/list_element_key.h"
#include "model/token.h"

namespace tidemark::cql {
namespace {

constexpr int64_t kTicksPerMicro = 10;
constexpr ClockMicros kMaxMicros = ClockMicros{1} << 56;  // A timeuuid can hold it.

// Timeuuids with equal times compare their remaining bytes as signed numbers. `position` has at most 62 bits.
std::string make_ordered_uuid(int64_t ticks, uint64_t position) {
  return make_timeuuid(ticks, position ^ 0x8080808080808080);
}

// The search needs no decoding of `bound`, which may be the successor of a prefix.
ClockMicros search_micros(std::string_view bound, uint32_t rank, int32_t sequence_number) {
  ClockMicros low_micros = 0;
  for (ClockMicros high_micros = kMaxMicros; low_micros < high_micros;) {
    const ClockMicros middle_micros = (low_micros + high_micros) / 2;
    if (make_log_key(middle_micros, rank, sequence_number) < bound) {
      low_micros = middle_micros + 1;
    } else {
      high_micros = middle_micros;
    }
  }
  return low_micros;
}

}  // namespace

std::string make_log_key(ClockMicros version_micros, uint32_t rank, int32_t sequence_number) {
  // Position zero is that of minTimeuuid, which consumers use as an exclusive bound.
  const std::string time = make_ordered_uuid(static_cast<int64_t>(version_micros) * kTicksPerMicro, uint64_t{rank} + 1);
  std::string key = encode_ordered(*get_scalar_type(TypeKind::kTimeuuid), time);
  append_ordered(key, *get_scalar_type(TypeKind::kInt), encode_number(sequence_number));
  return key;
}

void set_sequence_number(std::string& log_key, int32_t sequence_number) {
  const std::string encoded = encode_ordered(*get_scalar_type(TypeKind::kInt), encode_number(sequence_number));
  log_key.replace(log_key.size() - encoded.size(), encoded.size(), encoded);
}

ClockMicros find_first_reaching_micros(std::string_view bound) { return search_micros(bound, UINT32_MAX, INT32_MAX); }

ClockMicros find_first_excluded_micros(std::string_view bound) { return search_micros(bound, 0, 0); }

// See docs/formats/records.md. Prepended elements get times before 1970, assigned ones just before, and appended ones
// that of their write.
std::string make_list_element_id(std::string_view element_key) {
  constexpr int64_t kAssignedTicks = -(int64_t{1} << 32);
  constexpr int kIndexBitCount = 20;   // Above the number of cells in one write.
  constexpr int kWriterBitCount = 10;  // What the logical counter and the index leave.
  ByteReader reader(element_key);
  const bool is_prepended = reader.read_fixed<uint8_t>() == 0;
  const auto micros = static_cast<int64_t>(read_big_endian<uint64_t>(reader));  // Inverted if it is prepended.
  const uint64_t counter = read_big_endian<uint32_t>(reader);
  const auto writer_hash = static_cast<uint64_t>(compute_token(reader.read_bytes(sizeof(uint64_t))));
  if (micros == 0) {
    // The counter is the element's index. An import may have stored further elements between those.
    const std::string_view assigned_key = get_assigned_element_key(element_key);
    const auto hash = static_cast<uint64_t>(compute_token(assigned_key.empty() ? element_key : assigned_key));
    return make_ordered_uuid(kAssignedTicks + static_cast<int64_t>(counter),
                             hash >> 3 << 1 | (assigned_key == element_key ? 0 : 1));
  }
  const uint64_t index = read_big_endian<uint32_t>(reader) % (uint32_t{1} << kIndexBitCount);
  const uint64_t position =
      (counter << kWriterBitCount | writer_hash >> (64 - kWriterBitCount)) << kIndexBitCount | index;
  return make_ordered_uuid(is_prepended ? kAssignedTicks + micros : micros * kTicksPerMicro, position);
}

}  // namespace tidemark::cql
