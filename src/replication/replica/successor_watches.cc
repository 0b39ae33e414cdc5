#include "replication/replica/successor_watches.h"

#include "model/write_conflict.h"

namespace tidemark::replication {
namespace {

bool is_successor(std::string_view candidate, const MutationHeader& candidate_header, std::string_view mutation,
                  ClockMicros max_visible_micros) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  if (header.store_name != candidate_header.store_name || header.partition_key != candidate_header.partition_key)
    return false;
  ConflictDetector detector(mutation, max_visible_micros);
  const auto add_record = [&detector](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    detector.add_stored_record(kind, clustering_key, record);
  };
  return expand_mutation(candidate, add_record) && !detector.has_conflict() && detector.is_overwritten();
}

}  // namespace

void SuccessorWatches::add_watch(std::string_view mutation, ClockMicros max_visible_micros, MonotonicTime deadline,
                                 SuccessorCallback on_successor) {
  if (watches_.size() == kMaxWatchCount) return;
  watches_.push_back({hash_written_partition(read_mutation_header(mutation).value_or(MutationHeader{})),
                      summarize_mutation(mutation).cells, max_visible_micros, deadline, std::string(mutation),
                      std::move(on_successor)});
}

void SuccessorWatches::remove_expired_watches(MonotonicTime now) {
  std::erase_if(watches_, [now](const Watch& watch) { return watch.deadline <= now; });
  if (watches_.empty()) watches_.shrink_to_fit();
}

void SuccessorWatches::handle_applied_entry(const Entry& entry, const MutationHeader& header) {
  if (entry.mutation.size() > kMaxRemoteCheckBytes) return;  // Each watch would expand it again.
  const PartitionHash partition = hash_written_partition(header);
  const ChangedCells cells = summarize_mutation(entry.mutation).cells;
  std::erase_if(watches_, [&](Watch& watch) {
    if (watch.partition != partition || !watch.cells.may_overlap(cells) ||
        !is_successor(entry.mutation, header, watch.mutation, watch.max_visible_micros)) {
      return false;
    }
    watch.on_successor(entry);
    return true;
  });
}

}  // namespace tidemark::replication
