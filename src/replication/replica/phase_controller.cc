#include "replication/replica/phase_controller.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "replication/replica/displacement.h"

namespace tidemark::replication {

using enum ReplicaPhase;

void PhaseController::start_replica() {
  if (state_.lifecycle.is_joined()) return start_verifying(Verifier::Cause::kRestart, "the log is replayed");
  if (state_.peers.get_own_holder().disk_id != context_.disk_evidence.get_disk_id()) {
    return remove_replica_("the incomplete copy is on an old disk");
  }
  join_ = std::make_unique<Join>(state_, origin_);
  enter_phase(kJoining, "the copy is empty or incomplete");
}

void PhaseController::handle_status(const proto::Status& status) {
  if (join_) join_->handle_status(status);
  if (verifier_) verifier_->handle_status(status);
}

void PhaseController::handle_snapshot(RegionIndex source, const CompletedSnapshot& snapshot) {
  if (join_) join_->handle_snapshot(source, snapshot);
  if (verifier_) verifier_->handle_snapshot(source, snapshot);
}

void PhaseController::enter_phase(ReplicaPhase phase, std::string_view reason) {
  state_.lifecycle.enter_phase(phase, reason);
  context_.disk_evidence.set_current(state_.shard_id, phase == kActive || phase == kSuperseded);
  if (phase != kResynchronizing) verifier_.reset();
  if (is_displaced(phase)) state_.snapshot_demand.clear_requests();
  peer_tracker_.broadcast_status();
  for (const RegionIndex region : get_other_regions(context_.region)) origin_.resend_pending(region);
}

void PhaseController::advance_phase() {
  if (state_.lifecycle.is_changing_holder()) return;
  if (join_) return advance_join();
  advance_displacement();
  if (verifier_) advance_verification();
  if (!can_adopt_move(state_)) return;
  state_.lifecycle.begin_holder_change();
  state_.peers.adopt_move_count(state_.assignment.move_counts[context_.region]);
  state_.log_state([this] {
    state_.lifecycle.end_holder_change();
    peer_tracker_.broadcast_status();
  });
}

void PhaseController::advance_join() {
  switch (join_->advance_join()) {
    case Join::Step::kWait:
      return;
    case Join::Step::kSendClaim:
      // After a power loss, the peers need to hear from the replica whose claim they stored.
      return state_.log_state([this] { peer_tracker_.broadcast_status(); });
    case Join::Step::kJoined:
      state_.lifecycle.begin_holder_change();
      return join_->complete_join([this] {
        state_.lifecycle.end_holder_change();
        context_.disk_evidence.set_current(state_.shard_id, true);
        start_verifying(Verifier::Cause::kJoin, "the copy is complete");
      });
    case Join::Step::kRestart:
      return remove_replica_("the incomplete copy is overtaken by another disk, or has pending entries");
  }
}

void PhaseController::start_verifying(Verifier::Cause cause, std::string_view reason) {
  if (state_.lifecycle.is_removing()) return;
  if (state_.lifecycle.get_phase() != kVerifying) state_.lifecycle.enter_phase(kVerifying, reason);
  state_.streams.become_origin();
  join_.reset();
  log_repair_.reset();
  if (state_.streams.is_log_damaged()) {
    // A founder that joins again has lost the record of its first join.
    const bool is_copied = cause == Verifier::Cause::kJoin && state_.peers.get_own_holder().generation != 0;
    if (is_copied || cause == Verifier::Cause::kRecovery) {
      LogRepair(state_, origin_).finish_repair();
    } else {
      log_repair_.emplace(state_, origin_);
    }
  }
  verifier_ = std::make_unique<Verifier>(state_, log_repair_ ? Verifier::Cause::kLogDamage : cause);
  advance_phase();
  if (state_.lifecycle.get_phase() == kVerifying) peer_tracker_.broadcast_status();
}

void PhaseController::advance_verification() {
  if (state_.lifecycle.get_phase() == kVerifying) {
    const std::optional<ReplicaPhase> phase = verifier_->find_next_phase();
    if ((log_repair_ && !log_repair_->advance_repair()) || !phase) return;
    if (log_repair_) log_repair_->finish_repair();
    enter_phase(*phase, "the disk is confirmed");
  }
  if (state_.lifecycle.get_phase() == kResynchronizing && verifier_->advance_resynchronization()) {
    enter_phase(kActive, "the peers' votes are merged");
  }
}

void PhaseController::advance_displacement() {
  const Lifecycle& lifecycle = state_.lifecycle;
  if (lifecycle.get_phase() == kConflicting) return;
  if (peer_tracker_.are_peers_foreign()) return enter_phase(kConflicting, "both peers have other founders");
  if (lifecycle.get_phase() != kOutdated) {
    if (const auto reason = find_displacement(state_)) {
      enter_phase(kOutdated, *reason);
    } else if (peer_tracker_.is_generation_contested()) {
      enter_phase(kOutdated, "a peer has stored another disk's claim of this generation");
    } else if (lifecycle.is_active() && !state_.peers.is_own_holder_current()) {
      enter_phase(kSuperseded, "the target of a move has claimed the replica");
    } else if (lifecycle.get_phase() == kResynchronizing && !state_.peers.is_own_holder_current()) {
      start_verifying(Verifier::Cause::kRestart, "the target of a move has claimed the replica");
    }
  }
  if (lifecycle.get_phase() != kOutdated) return;
  const Redundancy redundancy = get_redundancy(state_);
  if (redundancy == Redundancy::kUnique) enter_phase(kConflicting, "the peers continued without some of its entries");
  if (redundancy == Redundancy::kRedundant) remove_replica_("two voting replicas hold all its entries");
}

absl::Status PhaseController::apply_plan(const proto::RecoveryPlan& plan) {
  Lifecycle& lifecycle = state_.lifecycle;
  const Holders holders = make_holders(plan.holders());
  const Holder& holder = holders[context_.region];
  if (absl::c_linear_search(plan.discarded_node_ids(), to_underlying(context_.node_id))) {
    if (lifecycle.is_running() && !lifecycle.is_verified() && !join_) remove_replica_("recover discards the copy");
    return absl::OkStatus();
  }
  if (holder.node_id != context_.node_id || holder.is_vacant() || holder == state_.peers.get_own_holder()) {
    return absl::OkStatus();
  }
  if (holder == promoted_holder_) return absl::OkStatus();
  // The plan would fence the target of a later move, whose source may have deleted its copy.
  const bool includes_known_moves = std::ranges::equal(holders, state_.peers.get_holders(), std::greater_equal(),
                                                       &Holder::move_count, &Holder::move_count);
  if (!includes_known_moves || !lifecycle.is_running() || lifecycle.is_changing_holder() ||
      !holder.supersedes(state_.peers.get_own_holder()) || holder.disk_id != context_.disk_evidence.get_disk_id() ||
      state_.peers.get_holder(context_.region).supersedes(holder)) {
    return absl::FailedPreconditionError(
        fmt::format("the replica of shard {} on node {} has changed since its report; run recover again",
                    plan.shard_id(), to_underlying(context_.node_id)));
  }
  promoted_holder_ = holder;
  context_.disk_evidence.set_current(state_.shard_id, false);
  if (!join_ && lifecycle.get_phase() != kVerifying) lifecycle.enter_phase(kVerifying, "recover keeps the copy");
  lifecycle.begin_holder_change();
  // The entries that are being logged complete first.
  state_.log_state([this, plan] { promote_copy(plan); });
  return absl::OkStatus();
}

void PhaseController::promote_copy(const proto::RecoveryPlan& plan) {
  if (state_.lifecycle.is_removing()) return;
  StreamSet& streams = state_.streams;
  const bool merges_copies = plan.fork_count() != 0;
  spdlog::info("recovering a replica: shard={} generation={} merges_copies={}", plan.shard_id(),
               plan.recovery().generation(), merges_copies);
  const Holders holders = make_holders(plan.holders());
  for (const RegionIndex stream : get_other_regions(context_.region)) {
    // The other copy of an unconfirmed entry may be among the lost ones.
    if (merges_copies || holders[stream].is_vacant()) streams.confirm_entries(stream, streams.get_logged()[stream]);
    streams.apply_held_entries(stream);
  }
  if (merges_copies) streams.close_own_tail();
  state_.log_state([] {});  // Lets a replay apply those entries before the sealed vector covers them.
  if (merges_copies) origin_.apply_pending();
  proto::Recovery recovery = plan.recovery();
  // The plan sets `kept` only if this copy's vectors may cover entries that it lacks.
  if (!join_ && recovery.kept().empty())
    store_vector(plan.may_lack_writes() ? streams.get_applied() : streams.get_logged(), recovery.mutable_kept());
  if (!merges_copies) state_.recoveries.add_kept_copy(state_.peers.get_own_holder().generation, streams.get_logged());
  state_.recoveries.merge_recovery(recovery);

  proto::ShardState sealed;
  *sealed.mutable_applied() = plan.sealed();
  streams.merge_state(sealed);
  Vector fork_counts{};
  fork_counts[context_.region] = plan.fork_count();
  streams.raise_fork_counts(fork_counts);
  streams.request_closed_timestamp();

  state_.peers.install_holders(holders);
  state_.snapshot_demand.clear_requests();
  peer_tracker_.forget_conflicts();
  if (join_) state_.lifecycle.mark_joined();
  context_.log_writer.append_atomically([&] {
    for (const std::string& mutation : plan.mutations()) {
      context_.log_writer.append_record(RecordType::kLocal, state_.shard_id, LocalRecord{mutation},
                                        [this, mutation](LogPosition, std::string_view) {
                                          context_.store.apply_mutation(state_.shard_id, mutation);
                                        });
    }
    state_.log_state([this, accepts_damage = plan.accepts_damage()] { finish_promotion(accepts_damage); });
  });
}

void PhaseController::finish_promotion(bool accepts_damage) {
  if (accepts_damage && !state_.lifecycle.is_removing() && context_.store.is_shard_damaged(state_.shard_id)) {
    return context_.store.accept_damage(
        state_.shard_id, state_.lifetime.guard_callback([this] { finish_promotion(/*accepts_damage=*/false); }));
  }
  const auto resume_replica = [this] {
    state_.lifecycle.end_holder_change();
    start_verifying(Verifier::Cause::kRecovery, "recover keeps the copy");
  };
  if (!state_.streams.is_log_damaged() || state_.lifecycle.is_removing()) return resume_replica();
  // A replay trusts no logged vector after the damage, and would wait for the lost entries again.
  context_.store.put_checkpoint(state_.shard_id, state_.capture_state().SerializeAsString());
  context_.store.wait_for_flush(FlushUrgency::kImmediate, state_.lifetime.guard_callback(resume_replica));
}

void PhaseController::apply_logged_entries() {
  StreamSet& streams = state_.streams;
  for (const RegionIndex stream : get_other_regions(context_.region)) {
    streams.confirm_entries(stream, streams.get_logged()[stream]);
    streams.apply_held_entries(stream);
  }
  origin_.apply_pending();
}

std::optional<NodeId> PhaseController::find_awaited_node(RegionIndex region) const {
  if (verifier_) return verifier_->find_awaited_node(region);
  const bool is_awaited = join_ ? !state_.can_copy_from(region)
                                : state_.lifecycle.get_phase() == kOutdated && !is_covered_by(state_, region);
  if (!is_awaited) return std::nullopt;
  const Holder& holder = state_.peers.get_holder(region);
  return holder.disk_id != 0 ? holder.node_id : state_.assignment.placement[region];
}

std::vector<NodeId> PhaseController::list_awaited_nodes() const {
  std::vector<NodeId> node_ids;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    if (const std::optional<NodeId> node_id = find_awaited_node(region)) node_ids.push_back(*node_id);
  }
  absl::c_sort(node_ids);
  return node_ids;
}

}  // namespace tidemark::replication
