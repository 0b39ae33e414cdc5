#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "base/scratch_space.h"
#include "replication/messages.h"
#include "replication/replica/sequence_set.h"

namespace tidemark::replication {

// A copy of the applied entries of one stream that a lagging peer lacks, packed into blocks of consecutive entries.
// The log holds the same entries, but between those of all other streams and the padding of each sync.
class Backlog {
 public:
  // The records of consecutive entries: first those in `blocks`, then `tail`.
  struct Excerpt {
    std::vector<ScratchBlock> blocks;
    std::string tail;
  };

  // `scratch_space` must outlive the backlog. It keeps at most two blocks of `block_bytes` in memory.
  Backlog(ScratchSpace& scratch_space, ShardId shard_id, size_t block_bytes)
      : scratch_space_(scratch_space), shard_id_(shard_id), block_bytes_(block_bytes) {}

  // Adds an entry that is being applied for the first time.
  void add_new_entry(const Entry& entry) { append_entry(new_block_, entry); }

  // Adds an entry that was applied before the backlog was created, unless it was added already.
  void add_old_entry(const Entry& entry);

  // Stores the last block of old entries.
  void finish_old_entries();

  // Releases the stored blocks that have no entry above `sequence`.
  void release_through(Sequence sequence);

  // The first run of consecutive entries. Empty if there is no entry.
  [[nodiscard]] SequenceRange get_first_run();

  // The first `max_count` entries above `after` that span several sequences, in ascending order.
  [[nodiscard]] std::vector<SequenceRange> list_jumps(Sequence after, size_t max_count) const;

  // Selects about `max_bytes` of consecutive entries from the start of `range`, in whole blocks. Empty if the entry
  // that follows `range.after` is missing.
  [[nodiscard]] Excerpt select_entries(SequenceRange range, size_t max_bytes) const;

  // The memory that locates the stored blocks and the jumps.
  [[nodiscard]] size_t get_index_bytes() const {
    return stored_blocks_.size() * sizeof(StoredBlocks::value_type) + jumps_.size() * sizeof(SequenceRange);
  }

 private:
  struct OpenBlock {
    SequenceRange range;
    std::string records;
  };
  struct StoredBlock {
    Sequence after = 0;
    ScratchBlock location;
  };
  using StoredBlocks = absl::btree_map<Sequence, StoredBlock>;  // By the sequence of their last entry.

  void append_entry(OpenBlock& block, const Entry& entry);
  void store_block(OpenBlock& block);
  [[nodiscard]] StoredBlocks::const_iterator find_successor(Sequence after) const;

  ScratchSpace& scratch_space_;
  const ShardId shard_id_;
  const size_t block_bytes_;
  StoredBlocks stored_blocks_;
  absl::btree_map<Sequence, Sequence> jumps_;  // An entry's sequence -> the previous one.
  OpenBlock new_block_;
  OpenBlock old_block_;
  SequenceSet old_sequences_;
  SequenceRange stored_run_;  // A prefix of the first run, from which get_first_run continues.
};

}  // namespace tidemark::replication
