#pragma once

#include <memory>
#include <vector>

#include "base/scheduler.h"
#include "storage/rows/key_range_set.h"

namespace tidemark::storage {

struct DamageReport {
  std::shared_ptr<const KeyRangeSet> ranges;  // Null if there are none.
  uint64_t addition_count = 0;                // Grows whenever the store finds further damage.
};

// The store's side of the repair of damaged key ranges, on the loop that owns their shard. In such a range, records may
// be missing, outdated or deleted. Writes to it are applied, reads fail, and its shard purges no further tombstones.
class DamageRepair {
 public:
  virtual ~DamageRepair() = default;

  // Covers the shards of all loops.
  [[nodiscard]] virtual DamageReport get_damage() const = 0;

  // Starts to remember the records that are merged into `range`. A shard has one replacement at a time.
  virtual void begin_replacement(ShardId shard_id, KeyRange range) = 0;

  // Ends the replacement, and removes what `range` held when it began; the caller then imports a peer's records.
  // Returns false and removes nothing if too many records were merged meanwhile, or if the shard was cleared.
  [[nodiscard]] virtual bool remove_replaced_records(ShardId shard_id, const KeyRange& range) = 0;
  virtual void cancel_replacement(ShardId shard_id) = 0;

  // Merges the records in the damaged `ranges` whose blocks have become readable again. The ranges stay damaged, since
  // those records may have been deleted and purged. Each range lies in one shard. No repair may run until `on_done`.
  virtual void restore_readable_records(const std::vector<KeyRange>& /*ranges*/, Task on_done) { on_done(); }

  // Flushes the store, and then treats `ranges` as intact, unless `addition_count` is outdated. Each range lies in one
  // shard. The store restores the records with table id 0 itself.
  virtual void finish_repair(std::vector<KeyRange> ranges, uint64_t addition_count, Task on_done) = 0;
};

}  // namespace tidemark::storage
