#include "replication/repair/backlog.h"

#include "replication/replica/log_writer.h"

namespace tidemark::replication {

void Backlog::add_old_entry(const Entry& entry) {
  if (old_sequences_.contains(entry.sequence)) return;
  old_sequences_.add_range(entry.get_previous(), entry.sequence);
  append_entry(old_block_, entry);
}

void Backlog::finish_old_entries() {
  store_block(old_block_);
  old_sequences_ = {};
}

void Backlog::append_entry(OpenBlock& block, const Entry& entry) {
  thread_local std::string body;
  if (entry.span > 1) jumps_[entry.sequence] = entry.get_previous();
  body.clear();
  encode_value(body, entry);
  if (entry.get_previous() != block.range.through || block.records.size() + body.size() > block_bytes_) {
    store_block(block);
  }
  if (block.records.empty()) block.range.after = entry.get_previous();
  block.range.through = entry.sequence;
  encode_value(block.records, ShardRecord{RecordType::kEntry, shard_id_, body});
  if (block.records.size() >= block_bytes_) store_block(block);
}

void Backlog::store_block(OpenBlock& block) {
  if (block.records.empty()) return;
  auto [range, records] = std::exchange(block, {});
  // After a fork, the first entry of a boot may be added both as an old and as a new entry.
  if (stored_blocks_.contains(range.through)) return;
  stored_blocks_[range.through] = {range.after, scratch_space_.write_block(std::move(records))};
}

void Backlog::release_through(Sequence sequence) {
  jumps_.erase(jumps_.begin(), jumps_.upper_bound(sequence));
  while (!stored_blocks_.empty() && stored_blocks_.begin()->first <= sequence) {
    scratch_space_.release_block(stored_blocks_.begin()->second.location);
    stored_blocks_.erase(stored_blocks_.begin());
  }
}

Backlog::StoredBlocks::const_iterator Backlog::find_successor(Sequence after) const {
  const auto block = stored_blocks_.upper_bound(after);
  return block != stored_blocks_.end() && block->second.after <= after ? block : stored_blocks_.end();
}

SequenceRange Backlog::get_first_run() {
  if (stored_blocks_.empty()) return new_block_.range;
  const Sequence after = stored_blocks_.begin()->second.after;
  stored_run_ = {after, stored_run_.contains_successor(after) ? stored_run_.through : after};
  for (auto block = find_successor(stored_run_.through); block != stored_blocks_.end();
       block = find_successor(stored_run_.through)) {
    stored_run_.through = block->first;
  }
  return {after,
          new_block_.range.contains_successor(stored_run_.through) ? new_block_.range.through : stored_run_.through};
}

std::vector<SequenceRange> Backlog::list_jumps(Sequence after, size_t max_count) const {
  std::vector<SequenceRange> jumps;
  for (auto jump = jumps_.upper_bound(after); jump != jumps_.end() && jumps.size() < max_count; ++jump)
    jumps.push_back({jump->second, jump->first});
  return jumps;
}

Backlog::Excerpt Backlog::select_entries(SequenceRange range, size_t max_bytes) const {
  Excerpt excerpt;
  for (size_t size_bytes = 0; !range.is_empty() && size_bytes < max_bytes;) {
    const auto block = find_successor(range.after);
    if (block == stored_blocks_.end()) {
      if (new_block_.range.contains_successor(range.after)) excerpt.tail = new_block_.records;
      break;
    }
    excerpt.blocks.push_back(block->second.location);
    size_bytes += block->second.location.size_bytes;
    range.after = block->first;
  }
  return excerpt;
}

}  // namespace tidemark::replication
