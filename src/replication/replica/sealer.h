#pragma once

#include <array>
#include <optional>
#include <vector>

#include "replication/replica/origin.h"
#include "replication/replica/peer_tracker.h"
#include "replication/replica/replica_state.h"
#include "replication/replica/tail_recovery.h"

namespace tidemark::replication {

// Lets the two peers of an origin decide, without it, where its stream ends for the versions up to a term. Statuses
// carry all steps. journal/stream-seals.md has the invariants.
//
// 1. Fence: each peer durably raises the stream's term, and reports what it had logged by then.
// 2. Accept: a peer that has both reports records the higher position as final. No later entry can be committed.
// 3. Vote: a peer votes once the acceptance is durable and it holds the final entry. Two votes are a seal.
//
// A peer may abandon the attempt until it votes. The origin adopts the term from either peer: with an acceptance it
// voids its entries after the final one, and from an abandoned attempt it keeps them.
class Sealer {
 public:
  Sealer(ReplicaState& state, Origin& origin, TailRecovery& tail_recovery, PeerTracker& peer_tracker)
      : state_(state),
        context_(state.context),
        origin_(origin),
        tail_recovery_(tail_recovery),
        peer_tracker_(peer_tracker) {}

  // Seals the stream of the peer in `region` together with the third replica, and reports a position of that stream.
  // The entries up to it are committed. No later entry with a version up to `version_micros` ever takes effect, unless
  // it is a batch part. Reports nullopt if there is no such seal within Options::request_timeout, or if this replica
  // cannot seal. May call `on_done` inside the call.
  void seal_stream(RegionIndex region, ClockMicros version_micros, Callback<std::optional<Sequence>> on_done);

  // Starts a seal of that stream up to `now_micros` if one is needed to commit its tail.
  void commit_tail(RegionIndex stream, ClockMicros now_micros);
  // The same if one is needed to raise its closed timestamp. Closing takes two: the first settles the intents in the
  // stream, and the second closes it as far as they and both peers' own permit.
  void close_stream(RegionIndex stream, ClockMicros now_micros);

  // Call after each status, before the phase can change.
  void merge_reports();
  // Call when the peers' reports, the phase or the streams have changed, and once per status interval.
  void advance_seals();
  // Whether advance_seals waits for the progress of a stream.
  [[nodiscard]] bool is_waiting() const;

 private:
  struct Request {
    ClockMicros version_micros = 0;
    MonotonicTime deadline;
    Callback<std::optional<Sequence>> on_done;
  };

  // Of one peer's stream.
  struct Progress {
    std::vector<Request> requests;
    SealRecord seal;  // The latest one for which this replica has seen both votes.
    // These describe the start of the latest attempt.
    MonotonicTime start_time;
    uint32_t partner_boot_id = 0;
    Sequence tail_fence = 0;
    bool has_sent_offers = false;
  };

  // The other peer of the stream's origin.
  [[nodiscard]] RegionIndex get_partner(RegionIndex stream) const { return get_third_region(stream, context_.region); }
  [[nodiscard]] ClockMicros get_closable_micros(RegionIndex stream) const;
  [[nodiscard]] ClockMicros choose_term(RegionIndex stream, ClockMicros version_micros) const;
  void request_attempt(RegionIndex stream, ClockMicros term);
  void open_attempt(RegionIndex stream, ClockMicros term);
  void advance_attempt(RegionIndex stream);
  [[nodiscard]] bool must_abandon(RegionIndex stream) const;
  void try_accepting(RegionIndex stream, const Vector& own_logged, const Vector& partner_logged);
  void settle_seal(RegionIndex stream);
  void answer_requests(RegionIndex stream);
  void adopt_term();
  void log_records();

  ReplicaState& state_;
  HostContext& context_;
  Origin& origin_;
  TailRecovery& tail_recovery_;
  PeerTracker& peer_tracker_;
  std::array<Progress, kReplicaCount> progress_;  // By stream.
  bool is_adopting_term_ = false;                 // On an overloaded disk.
};

}  // namespace tidemark::replication
