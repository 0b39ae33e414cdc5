#include "replication/replica/log_losses.h"

namespace tidemark::replication {

void LogLosses::load_state(const proto::ShardState& state) {
  repaired_gap_position_ = std::max(repaired_gap_position_, state.repaired_gap_position());
}

void LogLosses::store_status(proto::Status& status) const {
  status.set_has_unindexed_gap(has_unindexed_gap());
  for (const EntryId& entry_id : lost_entries_) {
    proto::EntryRange& range = *status.add_lost_entries();
    range.set_stream(entry_id.stream);
    range.set_through(entry_id.sequence);
  }
}

void LogLosses::record_peer_status(const proto::Status& status) {
  for (const proto::EntryRange& range : status.lost_entries()) {
    if (range.stream() >= kReplicaCount) continue;
    const EntryId entry_id{static_cast<RegionIndex>(range.stream()), range.through()};
    if (has_unindexed_gap() || lost_entries_.contains(entry_id)) add_possible_commit(entry_id);
  }
  if (!status.has_unindexed_gap()) return;
  for (const EntryId& entry_id : lost_entries_) add_possible_commit(entry_id);
  may_lack_unknown_entries_ |= has_unindexed_gap();
}

void LogLosses::add_possible_commit(EntryId entry_id) {
  possible_commits_[entry_id.stream] = std::max(possible_commits_[entry_id.stream], entry_id.sequence);
}

void LogLosses::mark_repaired() {
  const LogPosition position = std::max(gap_position_, repaired_gap_position_);
  *this = {};
  repaired_gap_position_ = position;
}

}  // namespace tidemark::replication
