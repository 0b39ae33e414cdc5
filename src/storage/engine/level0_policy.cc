#include "storage/engine/level0_policy.h"

#include <algorithm>
#include <numeric>

namespace tidemark::storage {
namespace {

// A merge never includes a file that is this much larger than all newer ones. Otherwise two large files of similar
// sizes, which a heavy load left, would be rewritten for a few small flushes.
constexpr double kMaxMergeRatio = 64;

// Under a heavy load, a few large files have a quarter of the base level's size. Small files that follow them do not
// count, so that a light load never starts a compaction that its own bytes do not justify.
bool is_worth_compacting(std::span<const uint64_t> file_bytes, uint64_t base_level_bytes) {
  const uint64_t total_bytes = std::accumulate(file_bytes.begin(), file_bytes.end(), uint64_t{0});
  const auto large_file_count =
      std::ranges::count_if(file_bytes, [&](uint64_t size_bytes) { return size_bytes * 16 >= total_bytes; });
  return total_bytes > base_level_bytes / (large_file_count >= kLevel0CompactionFileCount ? 4 : 2);
}

}  // namespace

Level0Plan plan_level0(std::span<const uint64_t> file_bytes, uint64_t base_level_bytes) {
  if (is_worth_compacting(file_bytes, base_level_bytes)) return {.compacts_into_base = true};
  if (file_bytes.size() < kLevel0MergeFileCount) return {};
  // The merge ends with the file that is smallest relative to all newer ones, which keeps the ratios between the sizes
  // about equal.
  Level0Plan plan;
  double lowest_ratio = 0;
  uint64_t newer_bytes = file_bytes.front();
  for (size_t index = 1; index < file_bytes.size(); newer_bytes += file_bytes[index++]) {
    const double ratio = static_cast<double>(file_bytes[index]) / static_cast<double>(newer_bytes);
    if (ratio > kMaxMergeRatio) break;
    if (index > 1 && ratio > lowest_ratio) continue;
    lowest_ratio = ratio;
    plan.merged_file_count = index + 1;
  }
  return plan;
}

}  // namespace tidemark::storage
