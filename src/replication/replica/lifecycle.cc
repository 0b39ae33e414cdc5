#include "replication/replica/lifecycle.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"

namespace tidemark::replication {
namespace {

using enum ReplicaPhase;

// Every start takes each of up to 256 replicas through the routine phases.
spdlog::level::level_enum get_log_level(ReplicaPhase phase) {
  if (phase == kConflicting) return spdlog::level::warn;
  return phase == kOutdated || phase == kRemoving ? spdlog::level::info : spdlog::level::debug;
}

}  // namespace

bool is_transition_allowed(ReplicaPhase from, ReplicaPhase to) {
  const bool is_current = from == kVerifying || from == kResynchronizing || from == kActive;
  switch (to) {
    case kRecovering:
      return false;
    case kAbsent:
      return from == kRecovering;
    case kJoining:
      return from == kRecovering || from == kAbsent;
    case kVerifying:
      return from != kAbsent && from != kRemoving && from != kVerifying;
    case kResynchronizing:
      return from == kVerifying;
    case kActive:
      return from == kVerifying || from == kResynchronizing;
    case kSuperseded:
      return from == kVerifying || from == kActive;
    case kOutdated:
    case kConflicting:
      return from != to && (is_current || from == kSuperseded || from == kOutdated);
    case kRemoving:
      return from != kAbsent && from != kRemoving;
  }
  return false;
}

void Lifecycle::enter_phase(ReplicaPhase phase, std::string_view reason) {
  const bool needs_complete_copy = phase != kAbsent && phase != kJoining;
  TIDEMARK_CHECK(is_transition_allowed(phase_, phase) && (phase == kRemoving || is_joined_ == needs_complete_copy),
                 "invalid transition: shard={} from={} to={} is_joined={} reason={:?}", to_underlying(shard_id_),
                 get_phase_name(phase_), get_phase_name(phase), is_joined_, reason);
  spdlog::log(get_log_level(phase), "replica phase changed: shard={} from={} to={} reason={:?}",
              to_underlying(shard_id_), get_phase_name(phase_), get_phase_name(phase), reason);
  phase_ = phase;
  is_removing_ = phase == kRemoving;
}

void Lifecycle::allow_catch_up() {
  TIDEMARK_CHECK(phase_ == kJoining, "shard={} phase={}", to_underlying(shard_id_), get_phase_name(phase_));
  has_snapshot_ = true;
}

void Lifecycle::mark_joined() {
  TIDEMARK_CHECK(phase_ == kJoining && !is_joined_, "shard={} phase={} is_joined={}", to_underlying(shard_id_),
                 get_phase_name(phase_), is_joined_);
  is_joined_ = true;
}

void Lifecycle::begin_holder_change() {
  TIDEMARK_CHECK((phase_ == kJoining || phase_ == kVerifying || phase_ == kActive) && !is_changing_holder_,
                 "shard={} phase={} is_changing_holder={}", to_underlying(shard_id_), get_phase_name(phase_),
                 is_changing_holder_);
  is_changing_holder_ = true;
}

void Lifecycle::load_state(const proto::ShardState& state) {
  TIDEMARK_CHECK(phase_ == kRecovering, "shard={} phase={}", to_underlying(shard_id_), get_phase_name(phase_));
  is_joined_ |= state.is_joined();
  is_removing_ |= state.is_removing();
  start_position_ = std::max(start_position_, state.start_position());
}

void Lifecycle::store_state(proto::ShardState& state) const {
  state.set_is_joined(is_joined_);
  state.set_is_removing(is_removing_);
  state.set_start_position(start_position_);
}

bool Lifecycle::is_running() const { return phase_ != kRecovering && phase_ != kAbsent && phase_ != kRemoving; }

bool Lifecycle::can_catch_up() const {
  return phase_ == kJoining ? has_snapshot_ : phase_ == kVerifying || is_replicating();
}

}  // namespace tidemark::replication
