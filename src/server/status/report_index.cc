#include "server/status/report_index.h"

#include <absl/algorithm/container.h>

#include <optional>

#include "replication/environment.h"
#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

// A conditional write needs two synced round trips within the timeout.
constexpr double kMaxCommitMillis =
    std::chrono::duration<double, std::milli>(replication::Options{}.request_timeout).count() / 2;

}  // namespace

ReportIndex::ReportIndex(const cluster::ClusterRecord& record, const std::vector<absl::StatusOr<NodeReport>>& reports) {
  for (const cluster::ShardPlacement& placement : record.shards()) {
    auto& replicas = shards_.emplace_back();
    for (int region = 0; region < placement.node_ids_size(); ++region)
      replicas[region].node_id = placement.node_ids(region);
  }
  for (const absl::StatusOr<NodeReport>& report : reports) {
    if (!report.ok()) continue;
    reports_[report->node_id()] = &*report;
    add_links(*report);
  }
  for (const cluster::Member& member : record.members()) {
    const NodeReport* report = find_report(member.node_id());
    if (report == nullptr) continue;
    add_replicas(record, member.region(), *report);
    if (!report->unready_reason().empty() || is_isolated(member.node_id())) continue;
    for (const uint32_t node_id : report->unreachable_node_ids()) {
      if (reports_.contains(node_id)) cut_off_coordinator_ids_[node_id].push_back(member.node_id());
    }
  }
}

void ReportIndex::add_links(const NodeReport& report) {
  for (const uint32_t node_id : report.silent_node_ids()) {
    ++silence_counts_[node_id];
    down_links_.emplace(report.node_id(), node_id);
  }
  for (const LinkReport& link : report.links()) {
    if (link.is_down()) down_links_.emplace(report.node_id(), link.node_id());
    uint32_t& micros =
        round_trip_micros_[std::pair<uint32_t, uint32_t>(std::minmax({report.node_id(), link.node_id()}))];
    micros = std::max(micros, link.round_trip_micros());
  }
}

void ReportIndex::add_replicas(const cluster::ClusterRecord& record, size_t region, const NodeReport& report) {
  const auto get_assignee = [&](uint32_t shard) {
    return to_underlying(cluster::get_assignment(record, static_cast<ShardId>(shard)).get_assignee(region));
  };
  const auto mark_handover = [&](uint32_t shard) {
    if (shard >= shards_.size() || find_report(get_assignee(shard)) == nullptr || is_isolated(get_assignee(shard)))
      return;
    shards_[shard][region].is_in_handover = shards_[shard][region].report == nullptr;
  };
  absl::c_for_each(report.handed_over_shards(), mark_handover);
  for (const ReplicaReport& replica : report.replicas()) {
    if (replica.shard() >= shards_.size()) continue;
    Replica& current = shards_[replica.shard()][region];
    const bool is_assignee = get_assignee(replica.shard()) == report.node_id();
    if (replica.is_voting() && (is_assignee || current.node_id == report.node_id())) {
      current = {.node_id = report.node_id(), .report = &replica};
    } else if (replica.is_moving() && !is_assignee && replica.is_voting()) {
      // The report is older than the record.
      mark_handover(replica.shard());
    }
  }
}

const NodeReport* ReportIndex::find_report(uint32_t node_id) const {
  const auto found = reports_.find(node_id);
  return found == reports_.end() ? nullptr : found->second;
}

bool ReportIndex::are_connected(uint32_t first_id, uint32_t second_id) const {
  return reports_.contains(first_id) && reports_.contains(second_id) && !down_links_.contains({first_id, second_id}) &&
         !down_links_.contains({second_id, first_id});
}

std::span<const uint32_t> ReportIndex::list_cut_off_coordinators(uint32_t node_id) const {
  const auto found = cut_off_coordinator_ids_.find(node_id);
  return found == cut_off_coordinator_ids_.end() ? std::span<const uint32_t>() : found->second;
}

bool ReportIndex::is_reached_by_peer(uint32_t node_id) const {
  return absl::c_any_of(reports_, [&](const auto& entry) {
    const auto& links = entry.second->links();
    return std::ranges::find(links, node_id, &LinkReport::node_id) != links.end() &&
           !down_links_.contains({entry.first, node_id});
  });
}

// One probe is too small a sample for the lower thresholds of the diagnosis.
std::optional<double> ReportIndex::compute_sync_millis(uint32_t node_id) const {
  const NodeReport* report = find_report(node_id);
  if (report == nullptr) return std::nullopt;
  const std::optional<double> mean_millis = server::compute_sync_millis(report->traffic());
  if (report->probe_sync_millis() < kMaxCommitMillis) return mean_millis;
  return std::max<double>(mean_millis.value_or(0), report->probe_sync_millis());
}

double ReportIndex::get_round_trip_millis(uint32_t first_id, uint32_t second_id) const {
  const auto found = round_trip_micros_.find(std::pair<uint32_t, uint32_t>(std::minmax(first_id, second_id)));
  return found == round_trip_micros_.end() ? 0 : found->second / 1e3;
}

// An entry waits for the sync in progress, and then for its own.
bool ReportIndex::can_commit_in_time(uint32_t first_id, uint32_t second_id) const {
  const double sync_millis = std::max(compute_sync_millis(first_id), compute_sync_millis(second_id)).value_or(0);
  return get_round_trip_millis(first_id, second_id) + 2 * sync_millis < kMaxCommitMillis;
}

bool ReportIndex::is_isolated(uint32_t node_id) const {
  const NodeReport* report = find_report(node_id);
  if (report == nullptr) return false;
  const auto silence = silence_counts_.find(node_id);
  if (silence != silence_counts_.end() && 2 * silence->second > reports_.size() - 1) return true;
  return absl::c_any_of(report->links(), [&](const LinkReport& link) { return reports_.contains(link.node_id()); }) &&
         absl::c_none_of(report->links(),
                         [&](const LinkReport& link) { return are_connected(node_id, link.node_id()); });
}

// A peer without a link knows only an old position, which gives an upper bound.
uint32_t ReportIndex::compute_lag_millis(size_t shard, size_t region) const {
  const Replica& replica = shards_[shard][region];
  std::optional<uint32_t> current_millis;
  std::optional<uint32_t> max_millis;
  for (const Replica& peer : shards_[shard]) {
    if (peer.report == nullptr || peer.report->peer_lag_millis_size() != kReplicaCount || is_isolated(peer.node_id))
      continue;
    const int32_t millis = peer.report->peer_lag_millis(static_cast<int>(region));
    if (millis < 0) continue;
    if (are_connected(peer.node_id, replica.node_id)) {
      current_millis = std::max<uint32_t>(current_millis.value_or(0), millis);
    } else {
      max_millis = std::min<uint32_t>(max_millis.value_or(millis), millis);
    }
  }
  // The peers do not resolve short lags.
  const uint32_t millis = current_millis.value_or(max_millis.value_or(0));
  return millis == 0 && replica.report != nullptr ? replica.report->lag_millis() : millis;
}

}  // namespace tidemark::server
