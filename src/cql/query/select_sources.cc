#include "cql/query/select_sources.h"

#include <algorithm>

namespace tidemark::cql {

SelectSources::SelectSources(const SelectPlan& select, Evaluator& evaluator, ReadRequest& request)
    : tokens_(evaluate_token_range(select.restrictions, evaluator)),
      is_scan_(select.restrictions.partition_key.empty()),
      is_virtual_(select.schema->is_virtual) {
  const Restrictions& restrictions = select.restrictions;
  request.first_token = tokens_.first;
  request.last_token = tokens_.last;
  evaluate_cell_selection(select.cell_selection, evaluator, request);
  if (is_scan_) {
    const size_t shard_count =
        to_underlying(get_token_shard(tokens_.last)) - to_underlying(get_token_shard(tokens_.first)) + 1;
    count_ = tokens_.first > tokens_.last ? 0 : is_virtual_ ? 1 : shard_count;
  } else {
    partition_keys_ = evaluate_partition_keys(restrictions, evaluator);
    if (!restrictions.token_bounds.empty()) {
      const auto is_excluded = [this](const std::string& key) { return !is_in_token_range(key); };
      partition_keys_.erase(std::remove_if(partition_keys_.begin(), partition_keys_.end(), is_excluded),
                            partition_keys_.end());
    }
    count_ = partition_keys_.size();
  }
  if (restrictions.has_clustering_key_condition() || (!is_scan_ && select.schema->clustering_count == 0)) {
    request.ranges = evaluate_clustering_ranges(restrictions, *select.schema, evaluator);
    if (request.ranges.empty()) count_ = 0;
  }
  for (const std::string& key : partition_keys_) key_bytes_ += sizeof(std::string) + key.size();
  for (const ClusteringRange& range : request.ranges)
    key_bytes_ += sizeof(range) + range.start.size() + range.end.size();
  if (!request.cell_ranges) return;
  for (const CellRange& range : *request.cell_ranges)
    key_bytes_ += sizeof(range) + range.start.size() + range.end.size();
}

ShardId SelectSources::get_shard(size_t index) const {
  return is_scan_ ? static_cast<ShardId>(to_underlying(get_token_shard(tokens_.first)) + index)
                  : get_partition_shard(partition_keys_[index]);
}

bool SelectSources::contains_partition(size_t index, std::string_view partition_key) const {
  if (index >= count_) return false;
  if (!is_scan_) return partition_key == partition_keys_[index];
  return is_virtual_ || (is_in_token_range(partition_key) && get_partition_shard(partition_key) == get_shard(index));
}

bool SelectSources::is_in_token_range(std::string_view partition_key) const {
  const tidemark::Token token = compute_token(partition_key);
  return token >= tokens_.first && token <= tokens_.last;
}

}  // namespace tidemark::cql
