#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/concurrent_steps.h"
#include "base/timer.h"
#include "catalog/environment.h"
#include "catalog/paxos/register_client.h"
#include "model/store_name.h"

namespace tidemark::catalog {

// Removes the drop fences that no request can meet any more, and the revision floors of their tables.
//
// 1. A fence is a candidate if no descriptor names its store.
// 2. Once every replica's closed timestamp has passed that check, no replica can return an older descriptor.
// 3. Once the cached descriptors and their requests have expired too, the fence row is deleted in every shard. Its
//    tombstone still fences until it is purged, which happens only when replicas refuse the versions of all earlier
//    writes.
//
// Any number of collectors may run or fail at any time: kCollectorShard lists the candidates and is cleared last.
class FenceCollector {
 public:
  static constexpr ShardId kCollectorShard{0};

  explicit FenceCollector(const Environment& environment) : environment_(environment) {}

  void set_enabled(bool is_enabled);

 private:
  struct Row {
    StoreName store_name;
    std::string partition_key;
  };

  void start_pass();
  void finish_pass();
  // Appends the live rows of a system store in kCollectorShard to rows_.
  void list_rows(const StoreName& store_name, std::string resume_position, Task on_done);
  void check_for_restores(const std::string& cursor);
  void select_candidates(const std::set<StoreName>& described_stores);
  void wait_for_replicas(ClockMicros clock_micros);
  void remove_rows();
  void remove_row(const Row& row, ShardId shard_id, StatusCallback on_done);

  const Environment& environment_;
  const RegisterClient registers_{environment_};
  bool is_enabled_ = false;
  bool is_running_ = false;  // A pass is scheduled or under way.
  std::vector<Row> rows_;
};

}  // namespace tidemark::catalog
