#pragma once

#include "base/vector_queue.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Receives the live entries of one peer's stream. It accepts an entry only if it holds all entries between the origin's
// commit index and that entry, so an acknowledged entry has no predecessor that one disk loss could remove. Committed
// entries that it lacks are left to catch-up, so a replica that is far behind still acknowledges.
class Follower {
 public:
  Follower(ReplicaState& state, RegionIndex origin_region)
      : state_(state), context_(state.context), origin_region_(origin_region) {}

  // The header's region is this follower's origin.
  void handle_append(const AppendMessage& append);
  // The entry is acknowledged like any other, but applied only after its confirmation.
  void handle_early_append(const EarlyAppendMessage& early);
  void handle_confirmation(Sequence sequence);

  // For HostContext::due_acknowledgements. `clock_micros` was read after the latest entry's arrival.
  void send_acknowledgement(ClockMicros clock_micros);

 private:
  [[nodiscard]] bool check_append(const AppendMessage& append);
  [[nodiscard]] bool accept_entry(const AppendMessage& append, std::optional<RegionIndex> coordinator_region);
  template <RecordType kType>
  void log_entry(const AppendMessage& append, Duration max_sync_delay);
  void handle_durable_entry(RecordType type, LogPosition position, std::string_view body, const Requester& requester);
  void answer_home_writes();
  void send_reply(const Requester& requester, WriteState state, Sequence sequence);
  void defer_acknowledgement();

  ReplicaState& state_;
  HostContext& context_;
  const RegionIndex origin_region_;
  // These restart at zero with each boot, so that the origin resends its pending entries and each is checked against
  // the drop fences.
  Sequence accepted_through_ = 0;
  Sequence durable_through_ = 0;
  List<Sequence> fenced_sequences_;  // Ascending.
  // Durable writes of this region's coordinators. The reply to one says that this replica's reads show it.
  VectorQueue<std::pair<Sequence, Requester>> home_writes_;
  bool has_gap_ = false;
  bool is_acknowledgement_deferred_ = false;
};

}  // namespace tidemark::replication
