#pragma once

#include "replication/replica/origin.h"
#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Settles the entries that an origin sent before its own sync and never confirmed, because it stopped.
//
// While it is away, a peer offers them to the other, whose copy commits them. A restarted origin first raises its
// stream's tail fence, which ends that. Then it takes every entry that one fenced peer holds: those include all that
// are committed, because they are on both peers. Its next entry jumps over whatever only the other peer holds.
//
// Log damage can take an unconfirmed entry from its only copy. The entries after it are then orphaned: no replica can
// accept them, so their holder discards them.
class TailRecovery {
 public:
  TailRecovery(ReplicaState& state, Origin& origin) : state_(state), context_(state.context), origin_(origin) {}

  // Call after the replay, before any status is sent.
  void fence_own_tail();
  // Call when the peers' reports or the streams have changed.
  void advance_recovery();

  // Called once per status interval.
  void send_offers();
  // Offers the entries of `stream` that have been unconfirmed for at least `min_age`.
  void send_offers(RegionIndex stream, RegionIndex recipient, Duration min_age);
  void handle_offer(NodeId sender_id, const OfferMessage& offer);

 private:
  void discard_orphaned_entries(RegionIndex stream);
  void handle_own_entry(const Entry& entry);
  void commit_entry(const Entry& entry);

  ReplicaState& state_;
  HostContext& context_;
  Origin& origin_;
  Vector accepted_through_{};  // Of the offers, which may still await their sync.
};

}  // namespace tidemark::replication
