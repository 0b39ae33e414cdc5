#include "catalog/paxos/retired_ranges.h"

#include "model/mutation.h"

namespace tidemark::catalog {
namespace {

// About 3 MiB. The default quota of tables divides a keyspace's names into fewer ranges.
constexpr size_t kMaxRangeCount = 16'384;

}  // namespace

std::string make_order_key(ShardId shard_id, const RegisterKey& key) {
  std::string prefix;
  storage::append_partition_prefix(prefix, shard_id, kDescriptorStore, key.partition);
  return storage::make_record_key(prefix, RecordKind::kRow, key.name);
}

void RetiredRanges::finish_read(WatchHandle watch, const RegisterScan& scan,
                                std::vector<storage::KeyRange> found_ranges) {
  if (!watch->has_bulk_change) {
    storage::KeyRangeSet& ranges = ranges_[get_scope(scan)];
    for (storage::KeyRange& range : found_ranges) ranges.add_range(std::move(range));
    for (const std::string& key : watch->written_keys) ranges.remove_range({key, storage::get_next_key(key)});
    limit_size(watch->shard_id);
  }
  watches_.erase(watch);
}

void RetiredRanges::handle_system_mutation(ShardId shard_id, std::string_view mutation) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader());
  if (header.store_name != kDescriptorStore && header.store_name != kAcceptorStore) return;
  const auto remove_key = [&](RecordKind /*kind*/, std::string_view name, std::string_view /*record*/) {
    const std::string key = make_order_key(shard_id, {std::string(header.partition_key), std::string(name)});
    for (auto& [scope, ranges] : ranges_) {
      if (!scope || (name >= scope->first && (scope->second.empty() || name < scope->second)))
        ranges.remove_range({key, storage::get_next_key(key)});
    }
    for (Watch& watch : watches_) {
      if (watch.shard_id == shard_id) watch.written_keys.push_back(key);
    }
  };
  if (!expand_mutation(mutation, remove_key)) handle_bulk_change(shard_id);
  limit_size(shard_id);
}

void RetiredRanges::handle_bulk_change(ShardId shard_id) {
  for (auto& [scope, ranges] : ranges_) ranges.remove_range(storage::get_shard_range(shard_id));
  for (Watch& watch : watches_) watch.has_bulk_change |= watch.shard_id == shard_id;
}

// The shard that has exceeded the limit loses its ranges.
void RetiredRanges::limit_size(ShardId shard_id) {
  size_t range_count = 0;
  for (const auto& [scope, ranges] : ranges_) range_count += ranges.get_range_count();
  if (range_count > kMaxRangeCount) handle_bulk_change(shard_id);
}

}  // namespace tidemark::catalog
