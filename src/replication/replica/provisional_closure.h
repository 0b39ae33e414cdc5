#pragma once

#include <optional>
#include <string_view>

#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// A shard from which `tidemark recover` has left out a replica closes no timestamp, because a later recovery may merge
// that copy and finish its batches. Its two voting replicas derive a **provisional** closed timestamp instead, which
// holds until the shard's next recovery. Nothing is purged, refused or aborted on its account. Needs format 6.
//
// journal/closing-with-two-replicas.md has the safety argument.
class ProvisionalClosure {
 public:
  explicit ProvisionalClosure(const ReplicaState& state) : state_(state), context_(state.context) {}

  // Called once per status interval.
  void advance_timestamp();

  // This replica has applied every write with a version up to the result that takes effect before the next recovery.
  [[nodiscard]] ClockMicros get_closed_micros() const;

  // Whether the local write `mutation` could store a decision that the closable time has already passed.
  [[nodiscard]] bool is_late_ballot(std::string_view mutation) const;

 private:
  // `closed_micros` holds once the entries up to `logged` are applied.
  struct Candidate {
    ClockMicros closed_micros = 0;
    Vector logged{};
  };

  [[nodiscard]] std::optional<Candidate> find_candidate() const;

  const ReplicaState& state_;
  const HostContext& context_;
  std::optional<Candidate> candidate_;
  ClockMicros closed_micros_ = 0;
  uint64_t epoch_ = 0;  // Of both.
};

}  // namespace tidemark::replication
