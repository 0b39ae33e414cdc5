#include "storage/rows/fragment_key.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace tidemark::storage {
namespace {

// A hash stands for the record's key, which may have 320 KiB. Clients choose that key, so the hash resists collisions.
constexpr size_t kHashBytes = 16;
constexpr size_t kFragmentPrefixBytes = kTokenPrefixBytes + kFragmentTag.size() + kHashBytes;

constexpr char kBoundedEnd = 0;
constexpr char kUnboundedEnd = 1;

constexpr AttributeId kVersionBoundId = 1;  // In an owner fragment.

std::string encode_single_cell(const Cell& cell) {
  std::string record;
  RecordWriter writer(record, kCompactStoreFormat, Version{}, cell.element_key.size() + cell.value.size());
  writer.append_cell(cell);
  writer.finish_record();
  return record;
}

}  // namespace

std::string get_token_end(std::string_view key) { return get_prefix_end(key.substr(0, kTokenPrefixBytes)); }

std::optional<FragmentKey> parse_fragment_key(std::string_view key) {
  if (!is_fragment_key(key) || key.size() <= kFragmentPrefixBytes) return std::nullopt;
  return FragmentKey{.prefix = key.substr(0, kFragmentPrefixBytes),
                     .kind = static_cast<FragmentKind>(key[kFragmentPrefixBytes]),
                     .position = key.substr(kFragmentPrefixBytes + 1)};
}

std::string make_owner_key(std::string_view fragment_prefix) {
  return std::string(fragment_prefix) + static_cast<char>(FragmentKind::kOwner);
}

FragmentKeys::FragmentKeys(std::string_view record_key) {
  static const EVP_MD* const kSha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  TIDEMARK_CHECK(EVP_Digest(record_key.data(), record_key.size(), hash.data(), nullptr, kSha256, nullptr) == 1,
                 "SHA-256 failed for a key of {} bytes", record_key.size());
  prefix_.reserve(kFragmentPrefixBytes);
  prefix_.append(record_key.substr(0, kTokenPrefixBytes)).append(kFragmentTag);
  prefix_.append(hash.begin(), hash.begin() + kHashBytes);
}

std::string FragmentKeys::make_cell_key(FragmentKind kind, const Cell& cell) const {
  std::string key = prefix_ + static_cast<char>(kind);
  append_cell_position(key, cell);
  return key;
}

KeyRange FragmentKeys::get_range(FragmentKind kind, const CellRange& positions) const {
  const std::string start = prefix_ + static_cast<char>(kind);
  return {.start = start + positions.start,
          .end = positions.end.empty() ? get_prefix_end(start) : start + positions.end};
}

std::string FragmentKeys::make_range_tombstone_key(std::string_view end) const {
  return (prefix_ + static_cast<char>(FragmentKind::kTombstone) + (end.empty() ? kUnboundedEnd : kBoundedEnd))
      .append(end);
}

KeyRange FragmentKeys::get_range_tombstones_after(std::string_view clustering_key) const {
  return get_range(FragmentKind::kTombstone, {.start = kBoundedEnd + get_next_key(clustering_key)});
}

std::string encode_split_mark() {
  std::string mark;
  RecordWriter writer(mark, kCompactStoreFormat, Version{}, 0);
  writer.mark_split();
  writer.finish_record();
  return mark;
}

std::string encode_cell_fragment(const Cell& cell) {
  return encode_single_cell({.is_tombstone = cell.is_tombstone,
                             .value = cell.value,
                             .version = cell.version,
                             .expiry_micros = cell.expiry_micros});
}

std::string encode_range_fragment(const RangeTombstone& range) {
  std::string element_key;
  append_range_tombstone_key(element_key, range.start, range.end);
  return encode_single_cell({.attribute_id = kRangeTombstoneId,
                             .is_element = true,
                             .is_tombstone = true,
                             .element_key = element_key,
                             .version = range.version});
}

std::optional<Cell> decode_cell_fragment(std::string_view key, std::string_view fragment) {
  const std::optional<FragmentKey> parsed = parse_fragment_key(key);
  Cell cell;
  if (!parsed || !RecordReader(fragment).read_cell(cell) || !read_cell_position(parsed->position, cell)) {
    return std::nullopt;
  }
  return cell;
}

std::optional<RangeTombstone> decode_range_fragment(std::string_view fragment) {
  Cell cell;
  return RecordReader(fragment).read_cell(cell) ? read_range_tombstone(cell) : std::nullopt;
}

std::string encode_owner_fragment(const FragmentOwner& owner) {
  std::string record;
  RecordWriter writer(record, kCompactStoreFormat, Version{}, owner.record_key.size());
  const Version version = std::max(owner.swept_version, {.writer_id = 1});
  writer.append_cell({.value = owner.record_key, .version = version});
  if (owner.version_bounds) {
    for (const auto& [attribute_id, bound] : *owner.version_bounds) {
      const std::string position = make_value_range(attribute_id).start;
      writer.append_cell(
          {.attribute_id = kVersionBoundId, .is_element = true, .element_key = position, .version = bound});
    }
    writer.append_cell({.attribute_id = kRowMarkerId, .version = version});
  }
  writer.finish_record();
  return record;
}

FragmentOwner decode_owner_fragment(std::string_view fragment) {
  RecordReader reader(fragment);
  Cell cell;
  if (!reader.read_cell(cell)) return {};
  FragmentOwner owner{.record_key = cell.value, .swept_version = cell.version};
  std::map<AttributeId, Version> bounds;
  for (Cell bounded; reader.read_cell(cell) && read_cell_position(cell.element_key, bounded);) {
    bounds[bounded.attribute_id] = cell.version;
  }
  if (reader.is_ok() && cell.attribute_id == kRowMarkerId) owner.version_bounds = std::move(bounds);
  return owner;
}

}  // namespace tidemark::storage
