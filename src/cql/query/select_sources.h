#pragma once

#include "cql/query/plan.h"
#include "cql/query/row_selection.h"
#include "model/read_request.h"

namespace tidemark::cql {

// What a SELECT reads, in the order of its result. A source is one selected partition, or the part of a token range in
// one shard.
class SelectSources {
 public:
  SelectSources() = default;

  // Also sets the tokens, clustering ranges and cell ranges of `request`. Errors go to the evaluator.
  SelectSources(const SelectPlan& select, Evaluator& evaluator, ReadRequest& request);

  [[nodiscard]] size_t get_count() const { return count_; }
  [[nodiscard]] bool is_scan() const { return is_scan_; }
  // The memory of the partition keys, clustering ranges and cell ranges.
  [[nodiscard]] size_t get_key_bytes() const { return key_bytes_; }
  [[nodiscard]] ShardId get_shard(size_t index) const;

  // Requires !is_scan().
  [[nodiscard]] const std::string& get_partition_key(size_t index) const { return partition_keys_[index]; }

  // Accepts any `index`.
  [[nodiscard]] bool contains_partition(size_t index, std::string_view partition_key) const;

 private:
  [[nodiscard]] bool is_in_token_range(std::string_view partition_key) const;

  TokenRange tokens_;
  KeyList partition_keys_;
  size_t count_ = 0;
  size_t key_bytes_ = 0;
  bool is_scan_ = false;
  bool is_virtual_ = false;
};

}  // namespace tidemark::cql
