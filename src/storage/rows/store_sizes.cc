#include "storage/rows/store_sizes.h"

#include <algorithm>
#include <deque>

#include "base/status_macros.h"

namespace tidemark::storage {
namespace {

// A range is divided into about this many parts of equal size in the files, and each is sampled by itself.
constexpr uint64_t kPartCount = 8;
constexpr int kMaxSplitCount = 64;
// Eight blocks, since the estimate of a range is off by up to one block per level.
constexpr uint64_t kSampleFileBytes = uint64_t{32} << 10;
// The records after a sample that compresses better than this are read too, because the error of an extrapolation can
// reach its ratio.
constexpr uint64_t kMaxSampleRatio = 3;

// Returns an empty string if `range` has no record.
absl::StatusOr<std::string> find_outer_key(RecordSource& source, const KeyRange& range, ScanDirection direction) {
  std::string outer_key;
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(range, direction, [&](std::string_view key, std::string_view /*record*/) {
        outer_key = key;
        return false;
      }));
  return outer_key;
}

// Returns a key with records of `range` on both sides, or an empty string if there are fewer than two.
absl::StatusOr<std::string> find_split_key(RecordSource& source, const KeyRange& range) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string first_key, find_outer_key(source, range, ScanDirection::kAscending));
  TIDEMARK_ASSIGN_OR_RETURN(std::string last_key, find_outer_key(source, range, ScanDirection::kDescending));
  const auto [low, high] = std::ranges::mismatch(first_key, last_key);
  if (high == last_key.end()) return std::string();
  if (low != first_key.end())
    *high = static_cast<char>((static_cast<uint8_t>(*low) + static_cast<uint8_t>(*high) + 1) / 2);
  return std::string(last_key.begin(), high + 1);
}

// Reads `range` up to the end of its first usable sample, or with `is_exact` to its end.
absl::StatusOr<uint64_t> sample_range(RecordSource& source, const KeyRange& range, bool is_exact,
                                      FileSizeEstimator estimate_file_bytes) {
  uint64_t size_bytes = 0;
  KeyRange sample{range.start};
  uint64_t sample_bytes = 0;
  uint64_t next_check_bytes = is_exact ? UINT64_MAX : kSampleFileBytes;
  TIDEMARK_RETURN_IF_ERROR(
      source.scan_records(range, ScanDirection::kAscending, [&](std::string_view key, std::string_view record) {
        if (size_bytes >= next_check_bytes) {
          next_check_bytes = size_bytes + kSampleFileBytes;
          sample.end = key;
          const uint64_t file_bytes = estimate_file_bytes(sample);
          if (file_bytes >= kSampleFileBytes && sample_bytes <= kMaxSampleRatio * file_bytes) {
            const double ratio = static_cast<double>(sample_bytes) / static_cast<double>(file_bytes);
            size_bytes +=
                static_cast<uint64_t>(ratio * static_cast<double>(estimate_file_bytes({sample.end, range.end})));
            return false;
          }
          if (sample_bytes > kMaxSampleRatio * std::max(file_bytes, kSampleFileBytes)) {
            sample.start = key;
            sample_bytes = 0;
          }
        }
        size_bytes += key.size() + record.size();
        sample_bytes += key.size() + record.size();
        return true;
      }));
  return size_bytes;
}

absl::StatusOr<uint64_t> measure_range(RecordSource& source, const KeyRange& range,
                                       FileSizeEstimator estimate_file_bytes) {
  const uint64_t total_file_bytes = estimate_file_bytes(range);
  if (total_file_bytes <= kMaxScannedFileBytes)
    return sample_range(source, range, /*is_exact=*/true, estimate_file_bytes);
  uint64_t size_bytes = 0;
  int split_count = 0;
  for (std::deque<KeyRange> parts{range}; !parts.empty(); parts.pop_front()) {
    const KeyRange& part = parts.front();
    const uint64_t file_bytes = estimate_file_bytes(part);
    const bool is_exact = file_bytes <= 2 * kSampleFileBytes;
    std::string split_key;
    if (!is_exact && file_bytes > total_file_bytes / kPartCount && ++split_count <= kMaxSplitCount) {
      TIDEMARK_ASSIGN_OR_RETURN(split_key, find_split_key(source, part));
    }
    if (split_key.empty()) {
      TIDEMARK_ASSIGN_OR_RETURN(const uint64_t part_bytes, sample_range(source, part, is_exact, estimate_file_bytes));
      size_bytes += part_bytes;
    } else {
      parts.push_back({part.start, split_key});
      parts.push_back({split_key, part.end});
    }
  }
  return size_bytes;
}

}  // namespace

absl::StatusOr<std::vector<uint64_t>> measure_stores(RecordSource& source, ShardId shard_id,
                                                     std::span<const StoreName> store_names,
                                                     FileSizeEstimator estimate_file_bytes) {
  std::vector<uint64_t> sizes(store_names.size());
  const std::string shard_end = get_shard_range(shard_id).end;
  std::string next_key;  // The first key at or above the start of the latest seek.
  for (size_t index = 0; index < store_names.size(); ++index) {
    const KeyRange range = get_store_range(shard_id, store_names[index]);
    if (next_key < range.start) {
      TIDEMARK_ASSIGN_OR_RETURN(next_key, find_outer_key(source, {range.start, shard_end}, ScanDirection::kAscending));
      if (next_key.empty()) break;
    }
    if (next_key >= range.end) continue;
    TIDEMARK_ASSIGN_OR_RETURN(sizes[index], measure_range(source, range, estimate_file_bytes));
  }
  return sizes;
}

}  // namespace tidemark::storage
