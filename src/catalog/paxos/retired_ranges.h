#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "catalog/paxos/register_client.h"
#include "lifecycle/store_observer.h"
#include "storage/rows/key_range_set.h"

namespace tidemark::catalog {

// The key of the register's row in the descriptor store. It orders the registers of both system stores.
std::string make_order_key(ShardId shard_id, const RegisterKey& key);

// The ranges of order keys in which scans of one loop's replicas have found only retired registers (RegisterScanner).
// Every write removes its key, so a range is never stale, and any range may be forgotten.
class RetiredRanges final : public lifecycle::StoreObserver {
 public:
  // The changes of a shard during one read.
  struct Watch {
    ShardId shard_id{};
    std::vector<std::string> written_keys;
    bool has_bulk_change = false;
  };
  using WatchHandle = std::list<Watch>::iterator;

  // The ranges that are valid for `scan`: one without a partition has seen only the rows in its names.
  const storage::KeyRangeSet& get_ranges(const RegisterScan& scan) { return ranges_[get_scope(scan)]; }

  WatchHandle begin_read(ShardId shard_id) { return watches_.insert(watches_.end(), {shard_id}); }
  // Adds `found_ranges`, except what has changed since begin_read.
  void finish_read(WatchHandle watch, const RegisterScan& scan, std::vector<storage::KeyRange> found_ranges);

  void handle_system_mutation(ShardId shard_id, std::string_view mutation) override;
  void handle_user_mutation(ShardId /*shard_id*/, std::string_view /*mutation*/) override {}
  void handle_bulk_change(ShardId shard_id) override;

 private:
  using Scope = std::optional<std::pair<std::string, std::string>>;

  static Scope get_scope(const RegisterScan& scan) {
    return scan.partition ? std::nullopt : Scope({scan.names.start, scan.names.end});
  }
  void limit_size(ShardId shard_id);

  std::map<Scope, storage::KeyRangeSet> ranges_;
  std::list<Watch> watches_;
};

}  // namespace tidemark::catalog
