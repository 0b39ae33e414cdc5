#include "storage/rows/range_replacement.h"

#include <algorithm>

#include "base/status_macros.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/fragment_removal.h"

namespace tidemark::storage {
namespace {

// The fragments of all records with the token of `key`.
KeyRange get_fragment_range(std::string_view key) {
  if (key.size() < kTokenPrefixBytes) return {};
  return {.start = std::string(key.substr(0, kTokenPrefixBytes)).append(kFragmentTag), .end = get_token_end(key)};
}

// As get_record, which can crash RocksDB in a block that release 0.4 has emptied (see encode_empty_block).
absl::StatusOr<std::string> scan_record(RecordSource& source, const std::string& key) {
  std::string result;
  TIDEMARK_RETURN_IF_ERROR(source.scan_records({key, get_next_key(key)}, ScanDirection::kAscending,
                                               [&](std::string_view, std::string_view record) {
                                                 result = record;
                                                 return false;
                                               }));
  return result;
}

// Whether the fragments with `prefix` remain when the `records` in `range` are replaced. `owner` may be empty.
absl::StatusOr<bool> should_keep_fragments(RecordSource& source, const std::string& prefix, std::string_view owner,
                                           const KeyRange& range, const KeyRangeSet& records) {
  const bool is_in_range = prefix < range.end && get_prefix_end(prefix) > range.start;
  std::string record_key(decode_owner_fragment(owner).record_key);
  if (record_key.empty()) {
    TIDEMARK_ASSIGN_OR_RETURN(record_key,
                              find_split_record(source, prefix, is_in_range ? KeyRange{.end = prefix} : range));
  }
  if (record_key.empty()) return !is_in_range;
  if (records.contains_key(record_key)) return false;
  if (!is_in_range) return true;
  // The damage may have uncovered the fragments of a purged record.
  TIDEMARK_ASSIGN_OR_RETURN(const std::string record, scan_record(source, record_key));
  return is_split_record(record);
}

// Removes from `stored_ranges` those of `fragments` that remain.
absl::Status exclude_other_fragments(RecordSource& source, KeyRange fragments, const KeyRange& range,
                                     const KeyRangeSet& records, KeyRangeSet& stored_ranges) {
  while (true) {
    std::string prefix;
    std::string owner;
    TIDEMARK_RETURN_IF_ERROR(
        source.scan_records(fragments, ScanDirection::kAscending, [&](std::string_view key, std::string_view fragment) {
          prefix = parse_fragment_key(key).value_or(FragmentKey{}).prefix;
          if (key == make_owner_key(prefix)) owner = fragment;
          return prefix.empty();
        }));
    if (prefix.empty()) return absl::OkStatus();
    fragments.start = get_prefix_end(prefix);
    TIDEMARK_ASSIGN_OR_RETURN(const bool is_kept, should_keep_fragments(source, prefix, owner, range, records));
    if (is_kept) stored_ranges.remove_range({.start = prefix, .end = fragments.start});
  }
}

// Returns the key of the partition and range tombstones that precede `bound` in its partition, or an empty string.
// `bound` need not be the key of a record.
std::string get_tombstone_key(std::string_view bound) {
  ByteReader reader(bound);
  reader.read_bytes(kTokenPrefixBytes);
  reader.read_sized();
  if (!reader.is_ok() || is_fragment_key(bound)) return {};
  std::string tombstone_key =
      make_record_key(bound.substr(0, bound.size() - reader.get_remaining().size()), RecordKind::kPartitionTombstones);
  return tombstone_key < bound ? tombstone_key : std::string();
}

bool may_hold_split_record(RecordSource& source, const KeyRange& range) {
  constexpr size_t kMaxScannedBytes = size_t{256} << 20;
  size_t scanned_bytes = 0;
  bool is_possible = false;
  const absl::Status status =
      source.scan_records(range, ScanDirection::kAscending, [&](std::string_view key, std::string_view record) {
        scanned_bytes += key.size() + record.size();
        is_possible = is_fragment_key(key) || is_split_record(record) || scanned_bytes > kMaxScannedBytes;
        return !is_possible;
      });
  return is_possible || !status.ok();
}

}  // namespace

KeyRange widen_lost_range(RecordSource& source, KeyRange lost_range) {
  // A token's fragments follow all of its records, and may belong to any of them.
  if (const KeyRange fragments = get_fragment_range(lost_range.start);
      !fragments.start.empty() && lost_range.end > fragments.start) {
    std::string token_start = lost_range.start.substr(0, kTokenPrefixBytes);
    if (may_hold_split_record(source, {token_start, lost_range.start})) lost_range.start = std::move(token_start);
  }
  // The peers may purge a lost tombstone, so the rows under it must be replaced too.
  const std::string tombstone_key = get_tombstone_key(lost_range.end);
  const bool has_lost_tombstones = !tombstone_key.empty() && tombstone_key >= lost_range.start &&
                                   !source.get_record(tombstone_key).value_or("unreadable").empty();
  if (has_lost_tombstones || is_fragment_key(lost_range.end)) lost_range.end = get_token_end(lost_range.end);
  return lost_range;
}

void add_shard_ranges(KeyRangeSet& ranges, const KeyRange& range) {
  for (size_t index = 0; index < kShardCount; ++index) {
    const KeyRange shard = get_shard_range(static_cast<ShardId>(index));
    ranges.add_range({std::max(shard.start, range.start), std::min(shard.end, range.end)});
  }
}

absl::StatusOr<std::vector<KeyRange>> list_stored_ranges(RecordSource& source, const KeyRange& range) {
  KeyRangeSet records;
  records.add_range(range);
  if (records.is_empty()) return records.list_ranges();
  if (const std::string key = get_tombstone_key(range.end); !key.empty())
    records.remove_range({key, get_next_key(key)});
  KeyRangeSet stored_ranges = records;
  for (const std::string& bound : {range.start, range.end}) {
    if (bound.size() <= kTokenPrefixBytes) continue;
    stored_ranges.add_range(get_fragment_range(bound));
    TIDEMARK_RETURN_IF_ERROR(exclude_other_fragments(source, get_fragment_range(bound), range, records, stored_ranges));
  }
  return stored_ranges.list_ranges();
}

KeyRange get_local_range(ShardId shard_id) {
  return {.start = get_shard_range(shard_id).start, .end = make_store_prefix(shard_id, kFenceStore)};
}

void MergeCapture::add_record(std::string_view key, std::string_view record) {
  if (key < range_.start || key >= range_.end) return;
  size_bytes_ += key.size() + record.size();
  if (is_complete()) records_.emplace_back(key, record);
}

}  // namespace tidemark::storage
