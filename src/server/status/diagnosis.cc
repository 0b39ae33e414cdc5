#include "server/status/diagnosis.h"

#include <absl/algorithm/container.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <map>

#include "server/node_security.h"
#include "server/status/node_states.h"
#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

constexpr double kUnavailableFailurePercent = 25;
// A node is slow if its p99 exceeds its region's median by both this factor and this margin.
constexpr double kSlowNodeFactor = 2;
constexpr double kSlowNodeMarginMillis = 50;
// A disk is slow if its mean sync takes kSlowSyncMillis, or both the minimum and this multiple of the cluster's median.
constexpr double kSlowSyncMillis = 250;
constexpr double kMinOutlierSyncMillis = 25;
constexpr double kOutlierSyncFactor = 5;
constexpr size_t kMaxListedCount = 12;

std::string format_list(std::vector<std::string> items) {
  const size_t omitted_count = items.size() - std::min(items.size(), kMaxListedCount);
  items.resize(items.size() - omitted_count);
  return fmt::format("{}{}", fmt::join(items, ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

// Adds one problem for each region that has nodes for which `describe_node` returns a text.
template <typename Describer>
void add_node_problems(ClusterStatus& status, std::string_view title, Describer describe_node) {
  for (const std::string& region : status.regions()) {
    std::vector<std::string> node_ids;
    std::string first_detail;
    for (const NodeStatus& node : status.nodes()) {
      const std::string detail = node.region() == region && node.membership() != "departed" ? describe_node(node) : "";
      if (detail.empty()) continue;
      if (node_ids.empty()) first_detail = detail;
      node_ids.push_back(std::to_string(node.node_id()));
    }
    if (node_ids.size() == 1) {
      status.add_problems(fmt::format("{}: node {} in {} ({})", title, node_ids.front(), region, first_detail));
    } else if (!node_ids.empty()) {
      status.add_problems(fmt::format("{}: nodes {} in {} (node {}: {})", title, format_list(node_ids), region,
                                      node_ids.front(), first_detail));
    }
  }
}

const NodeStatus* find_node(const ClusterStatus& status, uint32_t node_id) {
  const auto found = std::ranges::find(status.nodes(), node_id, &NodeStatus::node_id);
  return found == status.nodes().end() ? nullptr : &*found;
}

void add_link_problems(ClusterStatus& status) {
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> links_by_regions;
  for (const DownLink& link : status.down_links()) {
    const NodeStatus& lower = *find_node(status, link.lower_node_id());
    const NodeStatus& higher = *find_node(status, link.higher_node_id());
    if (link.has_isolated_end()) continue;
    links_by_regions[std::minmax(lower.region(), higher.region())].push_back(
        fmt::format("{}-{}", lower.node_id(), higher.node_id()));
  }
  for (const auto& [regions, links] : links_by_regions) {
    status.add_problems(
        fmt::format("Links down between {} and {}: nodes {}", regions.first, regions.second, format_list(links)));
  }
  std::vector<std::string> slow_links;
  for (const SlowLink& link : status.slow_links()) {
    slow_links.push_back(
        fmt::format("{}-{} ({:.0f} ms)", link.lower_node_id(), link.higher_node_id(), link.round_trip_millis()));
  }
  if (!slow_links.empty()) status.add_problems("Slow links: nodes " + format_list(std::move(slow_links)));
}

void add_slow_nodes(ClusterStatus& status, std::string_view title, double (Traffic::*get_p99_millis)() const) {
  std::map<std::string, std::vector<double>> values_by_region;
  for (const NodeStatus& node : status.nodes()) {
    if (const double millis = (node.traffic().*get_p99_millis)(); millis > 0)
      values_by_region[node.region()].push_back(millis);
  }
  for (auto& [region, values] : values_by_region) absl::c_sort(values);
  add_node_problems(status, title, [&](const NodeStatus& node) -> std::string {
    const double millis = (node.traffic().*get_p99_millis)();
    if (millis == 0 || node.state() != kServingState) return "";
    const std::vector<double>& values = values_by_region.at(node.region());
    const double median = values[(values.size() - 1) / 2];
    if (millis <= std::max(kSlowNodeFactor * median, median + kSlowNodeMarginMillis)) return "";
    return fmt::format("p99 {:.0f} ms; the region's median is {:.0f} ms", millis, median);
  });
}

std::string describe_failures(const Traffic& traffic) {
  return fmt::format("{:.0f}% of requests fail, mostly with {}", traffic.failure_percent(), traffic.main_error());
}

void add_slow_disks(ClusterStatus& status) {
  std::vector<double> sync_millis;
  for (const NodeStatus& node : status.nodes()) {
    if (node.has_sync_millis()) sync_millis.push_back(node.sync_millis());
  }
  if (sync_millis.empty()) return;
  absl::c_sort(sync_millis);
  const double median = sync_millis[(sync_millis.size() - 1) / 2];
  add_node_problems(status, "Slow disk", [median](const NodeStatus& node) -> std::string {
    if (node.sync_millis() < std::clamp(kOutlierSyncFactor * median, kMinOutlierSyncMillis, kSlowSyncMillis)) return "";
    return fmt::format("a sync takes {:.0f} ms; the cluster's median is {:.1f} ms", node.sync_millis(), median);
  });
}

void add_problems(ClusterStatus& status) {
  for (const auto& [state, title] :
       {std::pair(kDownState, "Down"), {kIsolatedState, "Cut off"}, {kUnreadyState, "Not ready"}}) {
    add_node_problems(status, title,
                      [state = state](const NodeStatus& node) { return node.state() == state ? node.detail() : ""; });
  }
  add_link_problems(status);
  add_slow_disks(status);
  add_node_problems(status, "Refusing connections", [](const NodeStatus& node) -> std::string {
    return node.is_refusing_connections()
               ? "it lacks file descriptors or memory for them; raise the open file limit or memory_limit_mib"
               : "";
  });
  add_node_problems(status, "Failing requests", [](const NodeStatus& node) {
    return has_frequent_failures(node.traffic()) ? describe_failures(node.traffic()) : "";
  });
  add_node_problems(status, "Disk full or too slow", [](const NodeStatus& node) -> std::string {
    return node.is_log_overloaded() ? "its log or row store refuses writes" : "";
  });
  add_node_problems(status, "Failing time server", [](const NodeStatus& node) -> std::string {
    return node.is_time_server() && node.is_time_service_failing() && node.state() == kServingState
               ? "its leases lapse; check its disk"
               : "";
  });
  add_node_problems(status, "Damaged data", [](const NodeStatus& node) {
    return node.damaged_range_count() > 0
               ? fmt::format("{} ranges await repair; see `tidemark repair`", node.damaged_range_count())
               : "";
  });
  add_node_problems(status, "Lagging", [](const NodeStatus& node) {
    return node.lag_millis() > kMaxHealthyLagMillis ? format_lag(node.lag_millis()) + " behind" : "";
  });
  add_slow_nodes(status, "Slow writes", &Traffic::write_p99_millis);
  add_slow_nodes(status, "Slow reads", &Traffic::read_p99_millis);
  add_node_problems(status, "Certificate expires", [&](const NodeStatus& node) {
    const std::chrono::duration<double> remaining(node.certificate_expiry_time() - status.collection_time());
    return node.has_certificate_expiry_time() && remaining < kCertificateWarningPeriod
               ? format_unix_time(node.certificate_expiry_time())
               : "";
  });
}

// Returns the health and the summary.
std::pair<const char*, std::string> assess_health(const ClusterStatus& status) {
  if (status.unavailable_shard_count() > 0) {
    return {kUnavailable,
            fmt::format("Unavailable: {} shards have no quorum and refuse writes.", status.unavailable_shard_count())};
  }
  if (status.tolerated_failure_count() < 0) return {kUnavailable, "Unavailable: the time servers have no majority."};
  if (const NodeStatus* own = find_node(status, status.reporting_node_id());
      own != nullptr && own->state() == kIsolatedState) {
    return {kUnavailable,
            fmt::format("Unavailable through node {}: it is cut off from the other regions.", own->node_id())};
  }
  if (has_frequent_failures(status.traffic())) {
    const bool is_severe = status.traffic().failure_percent() >= kUnavailableFailurePercent;
    return {is_severe ? kUnavailable : kDegraded,
            fmt::format("{}: {}.", is_severe ? "Unavailable" : "Degraded", describe_failures(status.traffic()))};
  }
  // A slow disk also makes a time server fail, so it precedes that verdict.
  const auto slowest = std::ranges::max_element(status.nodes(), {}, &NodeStatus::sync_millis);
  if (slowest != status.nodes().end() && slowest->sync_millis() >= kSlowSyncMillis) {
    return {kDegraded, fmt::format("Degraded: node {} has a slow disk, whose syncs take {:.0f} ms.{}",
                                   slowest->node_id(), slowest->sync_millis(),
                                   status.tolerated_failure_count() == 0 ? " One more failure may stop writes." : "")};
  }
  if (status.tolerated_failure_count() == 0) {
    return {kDegraded, "Degraded: every shard has a quorum, but one more failure may stop writes."};
  }
  if (const auto refusing = std::ranges::find_if(status.nodes(), &NodeStatus::is_refusing_connections);
      refusing != status.nodes().end()) {
    return {kDegraded, fmt::format("Degraded: node {} refuses connections for lack of file descriptors or memory.",
                                   refusing->node_id())};
  }
  if (status.max_lag_millis() > kMaxHealthyLagMillis) {
    return {kCatchingUp, fmt::format("Catching up: a replica is {} behind, and other regions may serve its reads.",
                                     format_lag(status.max_lag_millis()))};
  }
  return {kHealthy, "Healthy: any one node or region may fail."};
}

}  // namespace

void diagnose_cluster(ClusterStatus& status) {
  add_problems(status);
  auto [health, summary] = assess_health(status);
  status.set_health(health);
  status.set_summary(std::move(summary));
}

std::string format_lag(uint32_t lag_millis) {
  const uint32_t seconds = lag_millis / 1000;
  if (seconds < 2) return fmt::format("{} ms", lag_millis);
  if (seconds < 300) return fmt::format("{} s", seconds);
  return seconds < 3 * 3600 ? fmt::format("{} min", seconds / 60) : fmt::format("{} h", seconds / 3600);
}

std::string format_unix_time(double unix_seconds) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<std::time_t>(unix_seconds)));
}

uint32_t count_remaining_moves(const ClusterStatus& status) {
  return status.running_move_count() + status.waiting_move_count() + status.blocked_move_count();
}

std::string describe_rebalance(const ClusterStatus& status) {
  if (count_remaining_moves(status) == 0) return "";
  const std::string progress = fmt::format("{} of {} replicas have moved", status.finished_move_count(),
                                           status.finished_move_count() + count_remaining_moves(status));
  if (!status.awaited_node_ids().empty()) {
    return fmt::format("Rebalancing waits for node {}, which is down; start or remove it. {}.",
                       fmt::join(status.awaited_node_ids(), ", "), progress);
  }
  return fmt::format("Rebalancing: {}; {} are moving, with {:.1f} MiB copied.", progress, status.running_move_count(),
                     status.move_received_bytes() / (1 << 20));
}

}  // namespace tidemark::server
