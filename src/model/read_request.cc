#include "model/read_request.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/big_endian.h"
#include "model/read_header.h"

namespace tidemark {
namespace {

constexpr uint8_t kHasPartitionKey = 0x01;
constexpr uint8_t kIsReversed = 0x02;
constexpr uint8_t kReadsStaticCells = 0x04;
constexpr uint8_t kReturnsStaticOnlyRows = 0x08;
constexpr uint8_t kHasRevisionGuards = 0x40;  // Format 3.
constexpr uint8_t kKeepsRowMarkers = 0x80;
constexpr uint8_t kKnownFlags = 0xcf;

constexpr uint64_t kReadsNewestPrefix = 0x01;     // A flag of the extension.
constexpr uint64_t kHasPackedCollections = 0x02;  // Likewise.
constexpr uint64_t kOpensSnapshot = 0x04;
constexpr uint64_t kHasSnapshotId = 0x08;
constexpr uint64_t kHasIndexLookups = 0x10;
constexpr uint64_t kReadsIndexState = 0x20;
constexpr uint64_t kHasTenantId = 0x40;

constexpr size_t kInitialCapacityBytes = 191;

// The cell selection and the extension are each sent as the start of a leading clustering range with one of these ends,
// in this order. Such a range is empty, so a release that does not know it drops it and returns a valid result.
constexpr std::string_view kSelectionEnd = "cells";
constexpr std::string_view kExtensionEnd = "extension";
constexpr char kCarrierTag = '\xff';

// Whether a leading range carries the fields that `carrier_end` names. A request's own empty ranges have that form only
// behind such a range.
bool is_carrier(std::string_view start, std::string_view end, std::string_view carrier_end) {
  return end == carrier_end && start.starts_with(kCarrierTag);
}

void append_cell_ranges(std::string& output, const std::vector<CellRange>& ranges) {
  append_varint(output, ranges.size());
  for (const CellRange& range : ranges) {
    append_sized(output, range.start);
    append_sized(output, range.end);
  }
}

// Fails `reader` if the ranges overlap or descend.
void read_cell_ranges(ByteReader& reader, std::vector<CellRange>& ranges) {
  for (uint64_t count = reader.read_varint(); count > 0; --count) {
    CellRange range{.start = std::string(reader.read_sized()), .end = std::string(reader.read_sized())};
    if (range.start >= range.end || (!ranges.empty() && ranges.back().end > range.start)) return reader.set_failed();
    ranges.push_back(std::move(range));
  }
}

void append_selection(std::string& output, const ReadRequest& request) {
  std::string selection(1, kCarrierTag);
  append_varint(selection, request.row_cost_limit);
  if (request.cell_ranges) append_cell_ranges(selection, *request.cell_ranges);
  append_sized(output, selection);
  append_sized(output, kSelectionEnd);
}

// Returns false if `selection` is malformed, or its ranges overlap or descend.
bool read_selection(std::string_view selection, ReadRequest& request) {
  ByteReader reader(selection.substr(1));
  request.row_cost_limit = static_cast<uint32_t>(std::min<uint64_t>(reader.read_varint(), kMaxRowCostBytes));
  if (!reader.is_at_end()) read_cell_ranges(reader, request.cell_ranges.emplace());
  return reader.is_ok() && reader.is_at_end();
}

void append_extension(std::string& output, const ReadRequest& request) {
  std::string extension(1, kCarrierTag);
  append_sized(extension, "");  // The revision guards before format 3.
  append_cell_ranges(extension, request.list_ranges);
  const uint64_t flags =
      (request.reads_newest_prefix ? kReadsNewestPrefix : 0) |
      (request.packed_collections.empty() ? 0 : kHasPackedCollections) | (request.opens_snapshot ? kOpensSnapshot : 0) |
      (request.snapshot_id != 0 ? kHasSnapshotId : 0) | (request.index_lookups.empty() ? 0 : kHasIndexLookups) |
      (request.reads_index_state ? kReadsIndexState : 0) | (request.tenant_id != TenantId{} ? kHasTenantId : 0);
  if (flags != 0) append_varint(extension, flags);
  if (!request.packed_collections.empty()) append_varint(extension, request.packed_collections.size());
  for (const PackedCollection& collection : request.packed_collections)
    append_varint(extension, uint64_t{collection.attribute_id} * 2 + (collection.omits_keys ? 1 : 0));
  if (request.snapshot_id != 0) append_fixed(extension, request.snapshot_id);
  if (!request.index_lookups.empty()) append_varint(extension, request.index_lookups.size());
  for (const IndexLookup& lookup : request.index_lookups) {
    append_fixed(extension, lookup.index_id);
    append_varint(extension, lookup.is_single_term ? 1 : 0);
    append_sized(extension, lookup.start_term);
    append_sized(extension, lookup.end_term);
  }
  if (request.tenant_id != TenantId{}) append_fixed(extension, to_underlying(request.tenant_id));
  append_sized(output, extension);
  append_sized(output, kExtensionEnd);
}

// Returns false as read_selection does. Ignores the fields that a later release appends.
bool read_extension(std::string_view extension, ReadRequest& request) {
  ByteReader reader(extension.substr(1));
  request.revision_guards += reader.read_sized();
  read_cell_ranges(reader, request.list_ranges);
  if (!request.cell_ranges) request.list_ranges.clear();
  const uint64_t flags = reader.is_at_end() ? 0 : reader.read_varint();
  request.reads_newest_prefix = request.cell_ranges && (flags & kReadsNewestPrefix) != 0;
  for (uint64_t count = (flags & kHasPackedCollections) != 0 ? reader.read_varint() : 0; count > 0 && reader.is_ok();
       --count) {
    const uint64_t field = reader.read_varint();
    request.packed_collections.push_back({static_cast<AttributeId>(field / 2), field % 2 != 0});
  }
  request.opens_snapshot = (flags & kOpensSnapshot) != 0;
  if ((flags & kHasSnapshotId) != 0) request.snapshot_id = reader.read_fixed<uint64_t>();
  for (uint64_t count = (flags & kHasIndexLookups) != 0 ? reader.read_varint() : 0; count > 0 && reader.is_ok();
       --count) {
    request.index_lookups.push_back({reader.read_fixed<uint64_t>(), reader.read_varint() != 0,
                                     std::string(reader.read_sized()), std::string(reader.read_sized())});
  }
  request.reads_index_state = !request.index_lookups.empty() && (flags & kReadsIndexState) != 0;
  if ((flags & kHasTenantId) != 0) request.tenant_id = TenantId{reader.read_fixed<uint64_t>()};
  return reader.is_ok();
}

void append_ranges(std::string& output, const ReadRequest& request) {
  const auto starts_with_carrier = [&ranges = request.ranges](std::string_view carrier_end) {
    return !ranges.empty() && is_carrier(ranges.front().start, ranges.front().end, carrier_end);
  };
  const bool has_selection = request.row_cost_limit != 0 || request.cell_ranges || starts_with_carrier(kSelectionEnd);
  const bool has_extension = !request.list_ranges.empty() || request.reads_newest_prefix ||
                             !request.packed_collections.empty() || request.opens_snapshot ||
                             request.snapshot_id != 0 || !request.index_lookups.empty() ||
                             request.tenant_id != TenantId{} || starts_with_carrier(kExtensionEnd);
  const size_t carrier_count = (has_selection ? 1 : 0) + (has_extension ? 1 : 0);
  const bool needs_unbounded_range = carrier_count > 0 && request.ranges.empty();
  append_varint(output, request.ranges.size() + carrier_count + (needs_unbounded_range ? 1 : 0));
  if (has_selection) append_selection(output, request);
  if (has_extension) append_extension(output, request);
  if (needs_unbounded_range) output.append(2, '\0');
  for (const ClusteringRange& range : request.ranges) {
    append_sized(output, range.start);
    append_sized(output, range.end);
  }
}

// Returns false if the ranges overlap or descend.
bool read_ranges(ByteReader& reader, ReadRequest& request) {
  const uint64_t range_count = reader.read_varint();
  uint64_t extension_index = 0;
  for (uint64_t index = 0; index < range_count && reader.is_ok(); ++index) {
    const std::string_view start = reader.read_sized();
    const std::string_view end = reader.read_sized();
    if (index == 0 && range_count > 1 && is_carrier(start, end, kSelectionEnd)) {
      if (!read_selection(start, request)) reader.set_failed();
      extension_index = 1;
      continue;
    }
    if (index == extension_index && index + 1 < range_count && is_carrier(start, end, kExtensionEnd)) {
      if (!read_extension(start, request)) reader.set_failed();
      continue;
    }
    ClusteringRange range{.start = std::string(start), .end = std::string(end)};
    if (is_empty_range(range) && (!request.ranges.empty() || index + 1 < range_count)) continue;
    if (!request.ranges.empty() && (request.ranges.back().end.empty() || request.ranges.back().end > range.start)) {
      return false;
    }
    request.ranges.push_back(std::move(range));
  }
  return true;
}

}  // namespace

std::string encode_list_index(uint32_t index) {
  std::string key;
  append_big_endian(key, index);
  return key;
}

uint32_t get_list_index(const Cell& cell, size_t offset) {
  ByteReader reader(cell.element_key);
  return cell.element_key.size() == sizeof(uint32_t) ? read_big_endian<uint32_t>(reader) : offset;
}

std::string encode_read_request(const ReadRequest& request) {
  const bool has_guards = !request.revision_guards.empty();
  std::string bytes;
  bytes.reserve(kInitialCapacityBytes);
  bytes.push_back(
      static_cast<char>((request.partition_key ? kHasPartitionKey : 0) | (request.is_reversed ? kIsReversed : 0) |
                        (request.reads_static_cells ? kReadsStaticCells : 0) |
                        (request.returns_static_only_rows ? kReturnsStaticOnlyRows : 0) |
                        (has_guards ? kHasRevisionGuards : 0) | (request.keeps_row_markers ? kKeepsRowMarkers : 0)));
  append_store_name(bytes, request.store_name);
  if (has_guards) append_sized(bytes, request.revision_guards);
  if (request.partition_key) {
    append_sized(bytes, *request.partition_key);
  } else {
    append_fixed(bytes, request.first_token);
    append_fixed(bytes, request.last_token);
  }
  append_fixed(bytes, request.now_micros);
  for (const uint32_t limit :
       {request.row_limit, request.byte_limit, request.dead_row_limit, request.partition_row_limit}) {
    append_fixed(bytes, limit);
  }
  append_sized(bytes, request.resume_position);
  append_ranges(bytes, request);
  return bytes;
}

std::optional<ReadHeader> read_request_header(std::string_view request) {
  ByteReader reader(request);
  const auto flags = reader.read_fixed<uint8_t>();
  ReadHeader header{read_store_name(reader)};
  if ((flags & kHasRevisionGuards) != 0) reader.read_sized();
  if ((flags & kHasPartitionKey) != 0) header.partition_key = reader.read_sized();
  return reader.is_ok() ? std::optional(header) : std::nullopt;
}

absl::StatusOr<ReadRequest> decode_read_request(std::string_view bytes) {
  ByteReader reader(bytes);
  absl::StatusOr<ReadRequest> result(absl::in_place);
  ReadRequest& request = *result;
  const auto flags = reader.read_fixed<uint8_t>();
  request.is_reversed = (flags & kIsReversed) != 0;
  request.reads_static_cells = (flags & kReadsStaticCells) != 0;
  request.returns_static_only_rows = (flags & kReturnsStaticOnlyRows) != 0;
  request.keeps_row_markers = (flags & kKeepsRowMarkers) != 0;
  request.store_name = read_store_name(reader);
  if ((flags & kHasRevisionGuards) != 0) request.revision_guards = reader.read_sized();
  if ((flags & kHasPartitionKey) != 0) {
    request.partition_key.emplace(reader.read_sized());
  } else {
    request.first_token = reader.read_fixed<Token>();
    request.last_token = reader.read_fixed<Token>();
  }
  request.now_micros = reader.read_fixed<ClockMicros>();
  bool has_zero_limit = false;
  for (uint32_t* limit :
       {&request.row_limit, &request.byte_limit, &request.dead_row_limit, &request.partition_row_limit}) {
    *limit = reader.read_fixed<uint32_t>();
    has_zero_limit |= *limit == 0;
  }
  request.resume_position = reader.read_sized();

  const char* error = nullptr;
  if (!read_ranges(reader, request)) {
    error = "has clustering ranges that overlap or descend";
  } else if (!reader.is_ok() || !reader.is_at_end() || (flags & ~kKnownFlags) != 0 ||
             request.store_name.table_id == 0) {
    error = "is malformed";
  } else if (has_zero_limit) {
    error = "has a limit of zero";
  } else if (request.is_reversed && !request.partition_key) {
    error = "is reversed but has no partition key";
  }
  if (error != nullptr)
    result = absl::InvalidArgumentError(fmt::format("read request of {} bytes {}", bytes.size(), error));
  return result;
}

}  // namespace tidemark
