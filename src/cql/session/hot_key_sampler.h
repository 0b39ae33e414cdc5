#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/scheduler.h"
#include "cql/query/table_schema.h"
#include "cql/session/statistics.h"

namespace tidemark::cql {

// Counts the partitions of a random sample of statements in bounded memory (Misra-Gries).
class HotKeySampler {
 public:
  explicit HotKeySampler(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Whether the first partition of the next statement is to be counted.
  bool select_statement() {
    if (--skip_count_ > 0) return false;
    draw_skip_count();
    return true;
  }
  void count_partition(const TableSchema& table, std::string_view partition_key);

  std::vector<HotKey> get_hot_keys();

 private:
  using Counts = std::map<std::pair<int64_t, std::string>, uint64_t>;  // By token and table name.

  void draw_skip_count();
  void advance_window();

  Scheduler& scheduler_;
  uint64_t skip_count_ = 1;
  int64_t window_index_ = 0;
  Counts current_counts_;
  Counts previous_counts_;
};

}  // namespace tidemark::cql
