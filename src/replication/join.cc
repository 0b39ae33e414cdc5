#include "replication/join.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemark::replication {

bool Join::handle_status(NodeId sender_id, const proto::Status& status) {
  reports_[status.region()] = Report{sender_id, status, make_holders(status.holders())};
  return !find_founders() && advance_claim();
}

std::optional<Holders> Join::find_founders() const {
  if (claim_.disk_id != 0) return std::nullopt;
  Holders founders{};
  founders[context_.region] = {0, context_.node_id, context_.log.get_disk_id()};
  bool are_peers_new = true;
  for (const RegionIndex region : get_other_regions(context_.region)) {
    const std::optional<Report>& report = reports_[region];
    if (report && report->holders[context_.region] == founders[context_.region]) return report->holders;
    are_peers_new &= report && !report->status.is_joined() && report->holders[region].disk_id == 0;
    if (report) founders[region] = {0, report->node_id, report->status.disk_id()};
  }
  return are_peers_new ? std::optional(founders) : std::nullopt;
}

bool Join::advance_claim() {
  const RegionIndex own_region = context_.region;
  uint64_t highest_generation = 0;
  bool is_contested = claim_.disk_id == 0;
  bool is_fenced = true;
  Vector logged{};
  for (const RegionIndex region : get_other_regions(own_region)) {
    const std::optional<Report>& report = reports_[region];
    if (!report || !report->status.is_active() || report->status.disk_id() != state_.holders[region].disk_id) {
      return false;
    }
    const Holder& holder = report->holders[own_region];
    highest_generation = std::max(highest_generation, holder.generation);
    is_contested |= holder != claim_ && holder.generation >= claim_.generation;
    is_fenced &= holder == claim_;
    raise_vector(logged, make_vector(report->status.logged()));
    Sequence& own_fork_count = state_.fork_counts[own_region];
    own_fork_count = std::max(own_fork_count, make_vector(report->status.fork_counts())[own_region]);
  }
  if (is_contested && target_) {
    context_.stop_for_lost_disk(fmt::format("shard {}: generation {} superseded this disk's claim during its rebuild",
                                            to_underlying(state_.shard_id), highest_generation));
  } else if (is_contested) {
    claim_ = {highest_generation + 1, context_.node_id, context_.log.get_disk_id()};
  } else if (is_fenced && !target_) {
    target_ = logged;
    raise_vector(state_.overdue, logged);
    for (const RegionIndex region : get_other_regions(own_region)) state_.needs_snapshot[region] = true;
  }
  return is_contested;
}

bool Join::try_complete() {
  if (const std::optional<Holders> founders = find_founders()) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if ((*founders)[region].supersedes(state_.holders[region])) state_.holders[region] = (*founders)[region];
    }
  } else {
    if (!target_ || state_.is_snapshot_needed()) return false;
    state_.is_catch_up_allowed = true;
    if (!covers_vector(state_.get_applied(), *target_) || state_.is_behind(context_.region)) return false;
    state_.holders[context_.region] = claim_;
  }
  state_.is_joined = true;
  return true;
}

}  // namespace tidemark::replication
