#include "model/row_key.h"

namespace tidemark {

std::string get_prefix_end(std::string_view prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.remove_suffix(1);
  std::string end(prefix);
  if (!end.empty()) end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

ClusteringRange make_clustering_range(ClusteringBound lower, ClusteringBound upper) {
  ClusteringRange range{.start = lower.is_inclusive ? std::string(lower.prefix) : get_prefix_end(lower.prefix),
                        .end = upper.is_inclusive ? get_prefix_end(upper.prefix) : std::string(upper.prefix)};
  const bool excludes_all_keys =
      (!lower.is_inclusive && range.start.empty()) || (!upper.is_inclusive && range.end.empty());
  if (excludes_all_keys) return {.start = std::string(1, '\0'), .end = std::string(1, '\0')};
  return range;
}

ClusteringRange make_row_range(std::string_view clustering_key) {
  ClusteringRange range{.start = std::string(clustering_key), .end = std::string(clustering_key)};
  range.end.push_back('\0');
  return range;
}

}  // namespace tidemark
