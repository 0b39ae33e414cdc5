#include "replication/recovery_planner.h"

#include <absl/algorithm/container.h>

#include <vector>

#include "replication/holder.h"
#include "replication/recovery_history.h"
#include "replication/replica/unconfirmed_entries.h"
#include "replication/replica_phase.h"

namespace tidemark::replication {
namespace {

enum class CopyKind : uint8_t { kIncomplete, kCurrent, kOutdated, kConflicting };

struct Copy {
  explicit Copy(const proto::CopyReport& source)
      : report(&source),
        region(source.region()),
        phase(static_cast<ReplicaPhase>(source.phase())),
        holder(make_holder(source.holder())),
        holders(make_holders(source.holders())),
        applied(make_vector(source.applied())),
        logged(make_vector(source.logged())),
        fork_counts(make_vector(source.fork_counts())) {}

  [[nodiscard]] uint32_t get_node_id() const { return to_underlying(holder.node_id); }
  // Equal for two copies if they follow the same recovery, or none.
  [[nodiscard]] uint64_t get_recovery_number() const { return holder.generation / kGenerationStep; }

  const proto::CopyReport* report;
  RegionIndex region;
  ReplicaPhase phase;
  Holder holder;
  Holders holders;
  Vector applied;
  Vector logged;
  Vector fork_counts;
  CopyKind kind = CopyKind::kIncomplete;
};

void store_frozen_copy(const Copy& copy, std::string_view reason, proto::FrozenCopy& output) {
  output.set_node_id(copy.get_node_id());
  output.set_reason(std::string(reason));
}

class Planner {
 public:
  Planner(const ShardAssignment& assignment, std::span<const proto::CopyReport> reports, const ExcludedCopies& excluded)
      : assignment_(assignment), excluded_(excluded) {
    for (const proto::CopyReport& report : reports) {
      if (report.region() >= kReplicaCount) continue;
      const Copy& copy = copies_.emplace_back(report);
      history_.merge_recoveries(report.recoveries());
      for (RegionIndex region = 0; region < kReplicaCount; ++region)
        latest_[region].adopt_successor(copy.holders[region]);
    }
    history_.store_recoveries(recoveries_);
    for (Copy& copy : copies_) copy.kind = classify_copy(copy);
    // A copy that holds everything of another precedes it.
    absl::c_stable_sort(copies_, [](const Copy& left, const Copy& right) { return left.applied > right.applied; });
  }

  std::optional<proto::RecoveryPlan> make_plan(ShardId shard_id) {
    const auto votes = [](const Copy& copy) {
      return copy.kind == CopyKind::kCurrent && copy.phase == ReplicaPhase::kActive;
    };
    const bool has_quorum = absl::c_count_if(copies_, votes) >= 2;
    if (has_quorum && count_copies(CopyKind::kConflicting) == 0) return std::nullopt;
    plan_.set_shard_id(to_underlying(shard_id));
    plan_.set_has_quorum(has_quorum);
    select_kept_copies();
    select_discarded_copies();
    describe_loss();
    if (!kept_.empty() && (!has_quorum || has_displaced_kept_copy())) {
      assign_holders();
      plan_streams();
      plan_.mutable_recovery()->set_may_lack_writes(plan_.may_lack_writes());
      // With a zero `kept` vector, every other copy that has entries becomes conflicting instead of being deleted.
      if (has_incomplete_merge() || plan_.accepts_damage())
        store_vector(Vector{}, plan_.mutable_recovery()->mutable_kept());
      plan_.mutable_recovery()->set_complete_through_micros(plan_.complete_through_micros());
      if (plan_.fork_count() != 0) check_merged_copies();
    }
    // The closed timestamps of the kept copies have passed the writes that only a conflicting copy holds.
    if (discards_frozen_copy_) {
      plan_.set_may_lack_writes(true);
      plan_.clear_complete_through_micros();
    }
    return std::move(plan_);
  }

 private:
  // Whether an interrupted recovery that merged nothing kept this copy, which missed the plan.
  [[nodiscard]] bool has_missed_plan(const Copy& copy) const {
    const Holder& latest = latest_[copy.region];
    const auto is_merged = [&](const Copy& other) {
      return other.fork_counts[other.region] <= copy.fork_counts[other.region];
    };
    return latest.supersedes(copy.holder) && latest.disk_id == copy.holder.disk_id &&
           history_.contains_generation(latest.generation) && absl::c_all_of(copies_, is_merged);
  }

  [[nodiscard]] CopyKind classify_copy(const Copy& copy) const {
    if (!copy.report->is_joined()) return CopyKind::kIncomplete;
    if (has_missed_plan(copy)) return CopyKind::kCurrent;
    if (copy.phase == ReplicaPhase::kConflicting ||
        history_.excludes_entries(copy.holder.generation, make_vector(copy.report->committed()), copy.logged,
                                  copy.report->is_disk_old())) {
      return CopyKind::kConflicting;
    }
    // A move that was redirected to its own source makes an intact copy outdated.
    const bool has_moved =
        copy.phase == ReplicaPhase::kOutdated && assignment_.placement[copy.region] != copy.holder.node_id;
    if (copy.report->is_disk_old() || has_moved) return CopyKind::kOutdated;
    const Holder& latest = latest_[copy.region];
    if (!latest.supersedes(copy.holder)) return CopyKind::kCurrent;
    // The outgoing replica of a move stays current until there is a sign that the target has joined: its own report, or
    // the jump of its first entry.
    const bool has_target_joined = absl::c_any_of(copies_, [&](const Copy& other) {
      return other.report->is_joined() &&
             (other.holder == latest || other.applied[copy.region] > copy.logged[copy.region] + kRunDistance / 2);
    });
    const bool is_outgoing = !latest.is_vacant() && latest.node_id != copy.holder.node_id;
    // The target's claim may have replaced an eviction of this copy.
    const bool is_below_purge_horizon = absl::c_any_of(
        copies_, [&](const Copy& other) { return other.report->purge_horizon() > copy.report->closed_micros(); });
    return is_outgoing && !has_target_joined && !is_below_purge_horizon ? CopyKind::kCurrent : CopyKind::kOutdated;
  }

  [[nodiscard]] size_t count_copies(CopyKind kind) const {
    return absl::c_count_if(copies_, [kind](const Copy& copy) { return copy.kind == kind; });
  }

  [[nodiscard]] const Copy* find_kept_copy(RegionIndex region) const {
    const auto found = absl::c_find_if(kept_, [region](const Copy* copy) { return copy->region == region; });
    return found == kept_.end() ? nullptr : *found;
  }

  // Whether the recovery that last kept `copy` also kept one in `region`, whose records no copy in kept_ holds.
  [[nodiscard]] bool is_merge_source_lost(const Copy& copy, RegionIndex region) const {
    const Holder& source = copy.holders[region];
    if (source.is_vacant() || source.generation != copy.holder.generation ||
        !history_.contains_generation(source.generation)) {
      return false;
    }
    return absl::c_none_of(kept_, [&](const Copy* kept) {
      return kept->holder.get_replica_id() == source.get_replica_id() ||
             kept->fork_counts[region] >= copy.fork_counts[copy.region];
    });
  }

  // Whether a kept copy's sealed vector may cover entries that the history counts as kept, but that it never received.
  [[nodiscard]] bool has_incomplete_merge() const {
    Vector fork_counts{};
    for (const Copy* copy : kept_) raise_vector(fork_counts, copy->fork_counts);
    if (!covers_vector(fork_counts, history_.get_last_fork_counts())) return true;
    return absl::c_any_of(kept_, [this](const Copy* copy) {
      return absl::c_any_of(get_other_regions(copy->region),
                            [&](RegionIndex region) { return is_merge_source_lost(*copy, region); });
    });
  }

  [[nodiscard]] bool is_covered(const Copy& copy) const {
    if (has_incomplete_merge()) return false;
    return absl::c_any_of(kept_, [&](const Copy* kept) {
      return !kept->report->has_damaged_ranges() && covers_vector(kept->applied, copy.logged) &&
             !have_different_founders(kept->holders, copy.holders) &&
             covers_vector(kept->fork_counts, copy.fork_counts);
    });
  }

  [[nodiscard]] bool has_displaced_kept_copy() const {
    return absl::c_any_of(kept_, [](const Copy* copy) { return copy->kind != CopyKind::kCurrent; });
  }

  [[nodiscard]] bool is_excluded(const Copy& copy) const {
    return excluded_.freezing_reasons.contains(copy.get_node_id());
  }

  void keep_copies(CopyKind kind) {
    for (const Copy& copy : copies_) {
      const bool is_redundant = kind == CopyKind::kOutdated && is_covered(copy);
      const bool is_usable = kind != CopyKind::kIncomplete || copy.phase == ReplicaPhase::kJoining;
      if (copy.kind == kind && is_usable && !is_redundant && !is_excluded(copy) &&
          find_kept_copy(copy.region) == nullptr)
        kept_.push_back(&copy);
    }
  }

  void select_kept_copies() {
    keep_copies(CopyKind::kCurrent);
    const size_t current_count = kept_.size();
    keep_copies(CopyKind::kConflicting);
    if (current_count < 2 || has_incomplete_merge()) keep_copies(CopyKind::kOutdated);
    for (const Copy* copy : kept_) plan_.add_kept_node_ids(copy->get_node_id());
    if (kept_.empty()) keep_copies(CopyKind::kIncomplete);
  }

  [[nodiscard]] bool is_frozen(const Copy& copy) const {
    return find_kept_copy(copy.region) != &copy && (copy.kind == CopyKind::kConflicting || is_excluded(copy));
  }

  void select_discarded_copies() {
    const auto is_rebuild_target = [this](const Copy& copy) {
      return find_kept_copy(copy.region) == nullptr && assignment_.get_assignee(copy.region) == copy.holder.node_id;
    };
    bool has_second_replica = kept_.size() >= 2;
    bool has_frozen_target = false;
    for (const Copy& copy : copies_) {
      const bool is_discarded = is_frozen(copy) && excluded_.exported_node_ids.contains(copy.get_node_id());
      if (is_discarded) {
        plan_.add_discarded_node_ids(copy.get_node_id());
        discards_frozen_copy_ = true;
      } else if (is_frozen(copy)) {
        store_frozen_copy(copy,
                          is_excluded(copy) ? excluded_.freezing_reasons.at(copy.get_node_id())
                                            : "another copy is the replica of its region",
                          *plan_.add_frozen_copies());
        has_frozen_target |= is_rebuild_target(copy);
      }
      has_second_replica |= is_rebuild_target(copy) && (is_discarded || copy.kind == CopyKind::kIncomplete);
    }
    // An outdated copy waits for two voting replicas, so the oldest one must become the second. A kept copy covers it.
    for (auto copy = copies_.rbegin(); copy != copies_.rend() && !has_second_replica; ++copy) {
      has_second_replica = copy->kind == CopyKind::kOutdated && is_rebuild_target(*copy) && !is_frozen(*copy);
      if (has_second_replica) plan_.add_discarded_node_ids(copy->get_node_id());
    }
    plan_.set_needs_discard(!has_second_replica && has_frozen_target);
  }

  // Whether a kept copy has damage that no voting peer can repair. Two current copies first try to resynchronize.
  [[nodiscard]] bool has_blocking_damage() const {
    const auto can_vote = [](const Copy* copy) {
      return copy->kind == CopyKind::kCurrent && copy->phase != ReplicaPhase::kResynchronizing;
    };
    return absl::c_any_of(kept_, [](const Copy* copy) { return copy->report->has_damaged_ranges(); }) &&
           (kept_.size() < 2 || !absl::c_all_of(kept_, can_vote));
  }

  // Whether the shard may have taken writes without `copy`. That is not so after a merge whose plan it merely missed.
  [[nodiscard]] bool was_left_out(const Copy& copy) const {
    const Holder& latest = latest_[copy.region];
    if (latest.supersedes(copy.holder) && latest.disk_id == copy.holder.disk_id) {
      return history_.has_left_out_region(copy.holder.generation, copy.region);
    }
    return copy.kind == CopyKind::kConflicting || history_.may_lack_writes(copy.holder.generation);
  }

  // The history of the copies with the highest rank continues. The other kept copies are returning.
  [[nodiscard]] std::pair<bool, uint64_t> get_history_rank(const Copy& copy) const {
    // Two copies that missed its plan may have kept voting.
    const auto is_earlier_voter = [&](const Copy* other) {
      return other->holder.generation < copy.holder.generation && latest_[other->region].supersedes(other->holder) &&
             latest_[other->region].generation == copy.holder.generation && !was_left_out(*other);
    };
    const bool is_returning = was_left_out(copy) || absl::c_count_if(kept_, is_earlier_voter) >= 2;
    return {!is_returning, is_returning ? copy.holder.generation : 0};
  }

  // Whether `copy` has applied every delete whose tombstone `other` may have purged.
  [[nodiscard]] bool has_purged_deletes(const Copy& copy, const Copy& other) const {
    ClockMicros complete_micros = copy.report->closed_micros();
    // The closed timestamp passes the writes that a recovery has left out.
    for (const proto::Recovery& recovery : recoveries_) {
      if (recovery.generation() <= copy.holder.generation && copy.get_recovery_number() != other.get_recovery_number())
        complete_micros = std::min(complete_micros, recovery.complete_through_micros());
    }
    // So it does after a restore of all disks, without a recovery.
    if (history_.is_empty() && copy.kind == CopyKind::kCurrent && other.kind == CopyKind::kConflicting)
      complete_micros = 0;
    return other.report->purge_horizon() <= complete_micros;
  }

  [[nodiscard]] bool has_lost_move(const Copy& copy) const {
    const bool is_assigned = assignment_.placement[copy.region] == copy.holder.node_id;
    return !is_assigned ||
           !std::ranges::equal(copy.holders, assignment_.move_counts, std::less_equal(), &Holder::move_count);
  }

  // Returns why merging `copy` with `preceding_copies` may be wrong, or an empty string.
  [[nodiscard]] std::string_view find_merge_obstacle(const Copy& copy, bool is_returning,
                                                     const std::vector<const Copy*>& preceding_copies) const {
    if (is_returning && has_lost_move(copy)) return "the replicas have moved on one side";
    if (copy.report->has_damaged_ranges()) return "it has damaged table files, which may have lost deletes";
    const bool has_all_deletes = absl::c_all_of(preceding_copies, [&](const Copy* other) {
      return has_purged_deletes(copy, *other) && has_purged_deletes(*other, copy);
    });
    return has_all_deletes ? "" : "one side has purged tombstones that the other may have missed";
  }

  void check_merged_copies() {
    const auto get_rank = [this](const Copy* copy) { return get_history_rank(*copy); };
    std::vector<const Copy*> ranked_copies = kept_;
    std::ranges::stable_sort(ranked_copies, std::greater(), get_rank);
    std::vector<const Copy*> preceding_copies;
    for (const Copy* copy : ranked_copies) {
      const bool is_returning = get_rank(copy) < get_rank(ranked_copies.front());
      if (is_returning) plan_.add_returning_node_ids(copy->get_node_id());
      const bool is_displaced = copy->kind == CopyKind::kOutdated || copy->kind == CopyKind::kConflicting;
      if (is_returning || (is_displaced && !preceding_copies.empty())) {
        plan_.add_merged_node_ids(copy->get_node_id());
        if (const auto obstacle = find_merge_obstacle(*copy, is_returning, preceding_copies); !obstacle.empty()) {
          store_frozen_copy(*copy, obstacle, *plan_.add_unmergeable_copies());
          continue;
        }
      }
      preceding_copies.push_back(copy);
    }
  }

  void describe_loss() {
    size_t current_count = 0;
    ClockMicros closed_micros = 0;
    for (const Copy* copy : kept_) {
      if (copy->kind == CopyKind::kCurrent) ++current_count;
      if (copy->kind != CopyKind::kIncomplete) closed_micros = std::max(closed_micros, copy->report->closed_micros());
    }
    plan_.set_accepts_damage(has_blocking_damage());
    plan_.set_may_lack_writes(current_count < 2 || plan_.accepts_damage() || has_incomplete_merge());
    plan_.set_complete_through_micros(plan_.accepts_damage() || has_incomplete_merge() ? 0 : closed_micros);
    for (const NodeId node_id : assignment_.placement) {
      const auto is_on_node = [node_id](const Copy& copy) { return copy.holder.node_id == node_id; };
      if (absl::c_none_of(copies_, is_on_node)) plan_.add_absent_node_ids(to_underlying(node_id));
    }
  }

  void assign_holders() {
    uint64_t generation = 0;
    for (const Holder& holder : latest_) generation = std::max(generation, holder.generation);
    for (const Copy& copy : copies_) generation = std::max(generation, copy.holder.generation);
    // Recoveries on two sides of a partition keep different regions, and so take different generations.
    for (const Copy* copy : kept_) generation += kGenerationStep << copy->region;
    plan_.mutable_recovery()->set_generation(generation);
    plan_.mutable_recovery()->set_is_replicated(kept_.size() >= 2);
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      const Copy* copy = find_kept_copy(region);
      uint32_t move_count = assignment_.move_counts[region];
      for (const Copy& other : copies_) {
        // The cluster record lacks the moves of a copy that an earlier recovery has left out.
        if (find_kept_copy(other.region) == &other || (!is_frozen(other) && !was_left_out(other)))
          move_count = std::max(move_count, other.holders[region].move_count);
      }
      store_holder({.generation = generation,
                    .node_id = copy != nullptr ? copy->holder.node_id : assignment_.get_assignee(region),
                    .disk_id = copy != nullptr ? copy->holder.disk_id : kVacantDiskId,
                    .move_count = move_count},
                   *plan_.add_holders());
    }
  }

  // Whether catch-up from the other kept copies supplies the committed entries that `copy` lacks.
  [[nodiscard]] bool can_catch_up(const Copy& copy) const {
    // Two intact copies have no gap in common.
    const bool has_damage = absl::c_any_of(kept_, [](const Copy* kept) { return kept->report->is_log_damaged(); });
    Vector available{};
    for (const Copy* source : kept_) {
      if (source == &copy) continue;
      const Vector missing = make_vector(source->report->missing());
      for (RegionIndex stream = 0; stream < kReplicaCount; ++stream) {
        const bool may_share_gap = has_damage && missing[stream] != 0;
        available[stream] = std::max(available[stream], (may_share_gap ? source->applied : source->logged)[stream]);
      }
    }
    return covers_vector(available, make_vector(copy.report->missing()));
  }

  void plan_streams() {
    Vector missing{};
    bool has_lost_entries = false;
    bool needs_merge = plan_.may_lack_writes() || has_displaced_kept_copy();
    for (const Copy* copy : kept_) {
      raise_vector(missing, make_vector(copy->report->missing()));
      has_lost_entries |= !can_catch_up(*copy);
      needs_merge |= have_different_founders(copy->holders, kept_.front()->holders);
      // Sealed vectors are equal although only one of the copies has merged a third.
      needs_merge |= copy->fork_counts != kept_.front()->fork_counts;
    }
    if (!needs_merge && !has_lost_entries) return;
    if (has_lost_entries && kept_.size() == kReplicaCount) plan_.set_may_lack_writes(true);
    // An applied sequence confirms the earlier entries of its run, which an absent copy may hold uncommitted. So the
    // sealed sequence lies beyond the last run, also if no copy reports a clock reading.
    Vector sealed = missing;
    for (const Copy& copy : copies_) raise_vector(sealed, copy.logged);
    for (Sequence& sequence : sealed) sequence += kRunDistance + kRunDistance / 2;
    // A node's read floor may include lost entries, whose sequences lie below that of the present.
    uint64_t fork_count = 0;
    for (const Copy& copy : copies_) {
      const Sequence present = copy.report->clock_micros() * kSequencesPerMicrosecond;
      raise_vector(sealed, {present, present, present});
      for (const uint64_t count : copy.report->fork_counts()) fork_count = std::max(fork_count, count);
    }
    store_vector(sealed, plan_.mutable_sealed());
    plan_.set_fork_count(std::max(fork_count, std::ranges::max(history_.get_last_fork_counts())) + 1);
    Vector fork_counts{};
    for (const Copy* copy : kept_) fork_counts[copy->region] = plan_.fork_count();
    store_vector(fork_counts, plan_.mutable_recovery()->mutable_fork_counts());
  }

  const ShardAssignment& assignment_;
  const ExcludedCopies& excluded_;
  std::vector<Copy> copies_;
  Holders latest_{};
  RecoveryHistory history_;
  RecoveryHistory::Recoveries recoveries_;  // Those of history_.
  std::vector<const Copy*> kept_;           // At most one per region.
  bool discards_frozen_copy_ = false;
  proto::RecoveryPlan plan_;
};

}  // namespace

std::optional<proto::RecoveryPlan> plan_recovery(ShardId shard_id, const ShardAssignment& assignment,
                                                 std::span<const proto::CopyReport> reports,
                                                 const ExcludedCopies& excluded) {
  return Planner(assignment, reports, excluded).make_plan(shard_id);
}

}  // namespace tidemark::replication
