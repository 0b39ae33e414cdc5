#include "replication/replica/successor_watches.h"

#include <utility>

#include "model/write_conflict.h"

namespace tidemark::replication {
namespace {

// Bounds the work for one watch, which is done while applying entries, outside the limits of searches.
constexpr size_t kMaxComparedBytes = 2 * kMaxRemoteCheckBytes;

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
  const MutationSummary summary = summarize_mutation(entry.mutation);
  // A backdated change can lie below a concurrent write, which only the stored rows show.
  if (summary.has_other_versions) return;
  for (Watch& watch : watches_) {
    if (watch.partition != partition || !watch.cells.may_overlap(summary.cells)) continue;
    watch.compared_bytes += watch.mutation.size() + entry.mutation.size();
    if (is_successor(entry.mutation, header, watch.mutation, watch.max_visible_micros))
      std::exchange(watch.on_successor, nullptr)(entry);
  }
  std::erase_if(watches_,
                [](const Watch& watch) { return !watch.on_successor || watch.compared_bytes >= kMaxComparedBytes; });
}

}  // namespace tidemark::replication
