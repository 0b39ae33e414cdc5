#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/concurrent_steps.h"
#include "base/timer.h"
#include "catalog/environment.h"
#include "catalog/paxos/register_client.h"
#include "model/store_name.h"

namespace tidemark::catalog {

// Like make_fence_mutation, but the fence also proves that its table or keyspace was dropped. A truncation and a
// recovery write plain fences, and so does a drop by release 0.6.
std::string make_drop_fence_mutation(const StoreName& store_name);

// Removes the drop fences that no request can meet any more, the revision floors of their tables and keyspaces, and the
// definition copies of dropped tables, types and keyspaces.
//
// 1. A fence is a candidate if no descriptor that is read after it names its store. A copy is one if its table or
//    keyspace has no descriptor and such a fence proves its drop, or if its keyspace's descriptor lacks its type.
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
    std::string clustering_key;  // Empty unless it is a definition copy.
    uint64_t revision = 0;       // Of a definition copy.
    bool is_drop_fence = false;
  };

  void start_pass();
  void finish_pass();
  // Appends the live rows of a system store in kCollectorShard to rows_.
  void list_rows(const StoreName& store_name, std::string resume_position, Task on_done);
  void read_keyspaces(const std::string& cursor);
  void record_type_names(const KeyspaceDescriptor& keyspace);
  [[nodiscard]] bool is_copy_needed(const Row& row, const std::set<uint64_t>& dropped_ids) const;
  void select_candidates(const std::set<StoreName>& described_stores);
  void wait_for_replicas(ClockMicros clock_micros);
  void remove_rows();
  void remove_row(const Row& row, ShardId shard_id, StatusCallback on_done);

  const Environment& environment_;
  const RegisterClient registers_{environment_};
  bool is_enabled_ = false;
  bool is_running_ = false;  // A pass is scheduled or under way.
  size_t pass_count_ = 0;
  std::vector<Row> rows_;
  // By the object id of each definition copy: the types of the keyspace with that id, if it exists.
  std::map<uint64_t, std::optional<std::set<std::string>>> type_names_;
};

}  // namespace tidemark::catalog
