#include "replication/replica/log_repair.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace tidemark::replication {

bool LogRepair::advance_repair() {
  // The peers' vectors then count the entries of the successor, which may have skipped those that are pending here.
  if (!state_.peers.is_own_holder_current()) return false;
  const RegionIndex own_region = state_.context.region;
  StreamSet& streams = state_.streams;
  streams.record_past_commits(state_.log_losses.get_possible_commits());
  Vector target = streams.get_past_commits();
  Sequence replicated = target[own_region];
  bool has_both_peers = true;
  for (const RegionIndex region : get_other_regions(own_region)) {
    const Peer& peer = state_.peers[region];
    // A peer may still be syncing entries of the previous boot. It reports the tail fence only after them.
    const bool may_log_more =
        peer.accepts_entries() && peer.tail_fences[own_region] < streams.get_tail_fences()[own_region];
    has_both_peers &= peer.is_verified && !may_log_more;
    if (!peer.is_verified) continue;
    if (!first_applied_[region]) first_applied_[region] = peer.applied;
    raise_vector(target, *first_applied_[region]);
    replicated = std::max(replicated, origin_.exclude_skipped_entries(peer.logged[own_region]));
  }
  origin_.commit_through(replicated);
  // Only both peers together prove that a lost entry was not committed.
  const Sequence visible = streams.get_visible()[own_region];
  target[own_region] =
      has_both_peers || origin_.get_contiguous_end() >= visible ? replicated : std::max(replicated, visible);
  spdlog::debug("log repair: shard={} region={} applied={} target={} committed={}", to_underlying(state_.shard_id),
                own_region, streams.get_applied(), target, streams.get_committed());
  streams.mark_overdue(target);
  return covers_vector(streams.get_applied(), target) && !state_.log_losses.may_lack_unknown_entries();
}

void LogRepair::finish_repair() {
  state_.streams.set_log_damaged(false);
  origin_.close_gaps();
  const bool had_unindexed_gap = state_.log_losses.has_unindexed_gap();
  state_.log_losses.mark_repaired();
  if (had_unindexed_gap) state_.log_state([] {});
}

}  // namespace tidemark::replication
