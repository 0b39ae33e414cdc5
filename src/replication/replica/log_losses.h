#pragma once

#include <set>

#include "base/log.h"
#include "replication/control.pb.h"
#include "replication/replica/log_writer.h"

namespace tidemark::replication {

// What one replica has lost with damaged log records, compared with the losses of its peers. An entry that two
// replicas had logged may have been acknowledged, so its loss must be noticed even if no copy of it remains (P12).
class LogLosses {
 public:
  // Replay. An unindexed gap may have held any entry.
  void add_lost_entry(EntryId entry_id) { lost_entries_.insert(entry_id); }
  void add_unindexed_gap(LogPosition end_position) { gap_position_ = std::max(gap_position_, end_position); }

  void load_state(const proto::ShardState& state);
  void store_state(proto::ShardState& state) const { state.set_repaired_gap_position(repaired_gap_position_); }

  void store_status(proto::Status& status) const;
  void record_peer_status(const proto::Status& status);

  // The highest lost sequences that may have been on two replicas.
  [[nodiscard]] const Vector& get_possible_commits() const { return possible_commits_; }
  // Whether this replica and a peer both have an unindexed gap, so that only the operator can continue the shard.
  [[nodiscard]] bool may_lack_unknown_entries() const { return may_lack_unknown_entries_; }
  [[nodiscard]] bool has_unindexed_gap() const { return gap_position_ > repaired_gap_position_; }

  // Forgets the losses. Once store_state is durable, a replay ignores the same gaps.
  void mark_repaired();

 private:
  void add_possible_commit(EntryId entry_id);

  std::set<EntryId> lost_entries_;
  LogPosition gap_position_ = 0;
  LogPosition repaired_gap_position_ = 0;
  Vector possible_commits_{};
  bool may_lack_unknown_entries_ = false;
};

}  // namespace tidemark::replication
