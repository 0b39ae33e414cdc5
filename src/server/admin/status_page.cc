#include "server/admin/status_page.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "server/admin/cluster_status.h"

namespace tidemark::server {
namespace {

constexpr std::string_view kHead = R"(<!DOCTYPE html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width"><meta http-equiv="refresh" content="10"><style>
body { font: 14px/1.4 system-ui, sans-serif; margin: 24px auto; padding: 0 16px; max-width: 1200px; color: #1c2530;
       overflow-wrap: break-word }
h1 { font-size: 22px; margin: 0 } h2 { font-size: 16px; margin: 24px 0 8px } h3 { font-size: 14px; margin: 0 0 6px }
p { margin: 4px 0 } .note { color: #5a6775 }
.summary { padding: 10px 14px; margin-top: 14px; border-radius: 4px; font-size: 16px }
.regions { display: grid; grid-template-columns: repeat(auto-fit, minmax(260px, 1fr)); gap: 20px }
.cells { display: grid; grid-template-columns: repeat(auto-fill, minmax(33px, 1fr)); gap: 2px }
.cells span { text-align: center; font-size: 12px; padding: 3px 0; border-radius: 2px }
.good { background: #d5eddb } .warning { background: #ffd666 } .bad { background: #c62f2f; color: #fff }
.plot { display: grid; grid-template-columns: 90px 1fr 80px; gap: 2px 6px; font-size: 12px; text-align: right }
.plot div { background: #4a7fb5; min-width: 1px }
table { border-collapse: collapse; width: 100% } td.text { white-space: normal; overflow-wrap: anywhere }
th, td { text-align: left; white-space: nowrap; padding: 3px 8px; border-bottom: 1px solid #dde2e8 }
</style>)";

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

const char* get_node_class(const NodeStatus& node) {
  return node.state() == kServingState ? "good" : node.state() == kUnreadyState ? "warning" : "bad";
}

// `spare_count` is the number of failures that are still tolerated.
const char* get_tolerance_class(int spare_count) {
  return spare_count > 0 ? "good" : spare_count == 0 ? "warning" : "bad";
}

std::string render_summary(const ClusterStatus& status) {
  std::map<std::string, int> release_counts;
  for (const NodeStatus& node : status.nodes()) {
    if (node.state() != kDownState) ++release_counts[node.release()];
  }
  std::string releases;
  for (const auto& [release, count] : release_counts) {
    releases += fmt::format(" &middot; release {} on {} nodes", escape_html(release), count);
  }
  return fmt::format(
      R"(<title>{0} - Tidemark</title><h1>{0}</h1><p class="note">Tidemark &middot; format {1}{2} &middot; )"
      R"(record revision {3} &middot; reported by node {4}</p><p class="summary {5}">{6}</p>)",
      escape_html(status.cluster_name()), status.active_format(), releases, status.record_revision(),
      status.reporting_node_id(), get_tolerance_class(status.tolerated_failure_count()),
      describe_fault_tolerance(status));
}

std::string render_region(const ClusterStatus& status, const std::string& region) {
  std::string cells;
  int node_count = 0;
  int serving_count = 0;
  for (const NodeStatus& node : status.nodes()) {
    if (node.region() != region) continue;
    ++node_count;
    serving_count += node.state() == kServingState ? 1 : 0;
    cells += fmt::format(R"(<span class="{}" title="{} {}">{}</span>)", get_node_class(node),
                         escape_html(node.cql_address()), escape_html(node.state()), node.node_id());
  }
  return fmt::format(R"(<div><h3>{}: {} of {} serving</h3><div class="cells">{}</div></div>)", escape_html(region),
                     serving_count, node_count, cells);
}

std::string render_shards(const ClusterStatus& status) {
  std::string cells;
  for (const ShardStatus& shard : status.shards()) {
    cells += fmt::format(R"(<span class="{}" title="nodes {}; voting: {}; lag {} ms">{}</span>)",
                         get_tolerance_class(shard.voting_node_ids_size() - 2), fmt::join(shard.node_ids(), ", "),
                         fmt::join(shard.voting_node_ids(), ", "), shard.lag_millis(), shard.shard());
  }
  return fmt::format(
      R"(<h2>Shards</h2><p class="note">{} with three voting replicas, {} with two, {} without a quorum; )"
      R"(highest lag {} ms</p><div class="cells">{}</div>)",
      status.healthy_shard_count(), status.degraded_shard_count(), status.unavailable_shard_count(),
      status.max_lag_millis(), cells);
}

std::string render_bar(const std::string& label, double value, double full_value, const std::string& unit = "") {
  return fmt::format(R"(<span>{}</span><div style="width: {:.1f}%"></div><span>{:.0f}{}</span>)", label,
                     100 * value / full_value, value, unit);
}

// Shows the nodes that lag most in each region, on one scale.
std::string render_lag_plots(const ClusterStatus& status) {
  constexpr int kMaxBarCount = 8;
  constexpr uint32_t kMinScaleMillis = 1000;
  std::vector<NodeStatus> nodes(status.nodes().begin(), status.nodes().end());
  std::stable_sort(nodes.begin(), nodes.end(), [](const NodeStatus& left, const NodeStatus& right) {
    return left.lag_millis() > right.lag_millis();
  });
  const uint32_t scale_millis = std::max(kMinScaleMillis, nodes.empty() ? 0 : nodes.front().lag_millis());
  std::string html = R"(<h2>Replication lag</h2><div class="regions">)";
  for (const std::string& region : status.regions()) {
    std::string bars;
    int bar_count = 0;
    for (const NodeStatus& node : nodes) {
      if (node.region() != region || node.state() == kDownState || ++bar_count > kMaxBarCount) continue;
      bars += render_bar(fmt::format("node {}", node.node_id()), node.lag_millis(), scale_millis, " ms");
    }
    html += fmt::format(R"(<div><h3>{}: highest {} of {} running nodes</h3><div class="plot">{}</div></div>)",
                        escape_html(region), std::min(bar_count, kMaxBarCount), bar_count, bars);
  }
  return html + "</div>";
}

std::string render_latency_plot(const ActivityReport::Latencies& latencies) {
  double total_count = 0;
  for (const ActivityReport::Bucket& bucket : latencies.buckets()) total_count += bucket.request_count();
  std::string bars;
  for (const ActivityReport::Bucket& bucket : latencies.buckets()) {
    if (bucket.request_count() == 0) continue;
    bars += render_bar(bucket.has_max_millis() ? fmt::format("&le; {} ms", bucket.max_millis()) : "slower",
                       bucket.request_count(), total_count);
  }
  return fmt::format(R"(<div><h3>{}: {:.0f} requests</h3><div class="plot">{}</div></div>)",
                     escape_html(latencies.kind()), total_count, bars);
}

std::string render_activity(const ActivityReport& activity) {
  std::string html = R"(<h2>Latency on this node since its start</h2><div class="regions">)";
  for (const ActivityReport::Latencies& latencies : activity.latencies()) html += render_latency_plot(latencies);
  html += "</div>";
  if (!activity.hot_keys().empty()) {
    html += "<h2>Hot keys on this node</h2><table><tr><th>Table<th>Token<th>Requests per second";
    for (const ActivityReport::HotKey& key : activity.hot_keys()) {
      html += fmt::format(R"(<tr><td class="text">{}<td>{}<td>{})", escape_html(key.table()), key.token(),
                          key.requests_per_second());
    }
    html += "</table>";
  }
  if (!activity.slow_requests().empty()) {
    html += "<h2>Slow requests on this node</h2><table><tr><th>End<th>Latency<th>Kind<th>Tenant<th>Table<th>Result";
    for (const ActivityReport::SlowRequest& request : activity.slow_requests()) {
      html += fmt::format(R"(<tr><td>{}<td>{} ms<td>{}<td class="text">{}<td class="text">{}<td>{})",
                          escape_html(request.end_time()), request.latency_millis(), escape_html(request.kind()),
                          escape_html(request.tenant()), escape_html(request.table()),
                          request.has_failed() ? "error" : "success");
    }
    html += "</table>";
  }
  return html;
}

// The nodes that need attention come first.
std::string render_node_table(const ClusterStatus& status) {
  std::vector<NodeStatus> nodes(status.nodes().begin(), status.nodes().end());
  std::stable_partition(nodes.begin(), nodes.end(),
                        [](const NodeStatus& node) { return node.state() != kServingState; });
  std::string html =
      "<h2>Node details</h2><table><tr><th>Node<th>Region<th>State<th>CQL address<th>Release<th>Voting<th>Lag"
      "<th>Clock uncertainty<th>Problem";
  for (const NodeStatus& node : nodes) {
    const std::string uncertainty =
        node.has_clock_uncertainty_micros() ? fmt::format("{:.1f} ms", node.clock_uncertainty_micros() / 1e3) : "";
    html += fmt::format(R"(<tr><td>{}<td>{}<td class="{}">{}<td>{}<td>{}<td>{}/{}<td>{} ms<td>{}<td class="text">{})",
                        node.node_id(), escape_html(node.region()), get_node_class(node), escape_html(node.state()),
                        escape_html(node.cql_address()), escape_html(node.release()), node.voting_replica_count(),
                        node.replica_count(), node.lag_millis(), uncertainty, escape_html(node.detail()));
  }
  return html + "</table>";
}

}  // namespace

std::string describe_fault_tolerance(const ClusterStatus& status) {
  constexpr uint32_t kMaxHealthyLagMillis = 10'000;
  if (status.tolerated_failure_count() > 0 && status.max_lag_millis() > kMaxHealthyLagMillis) {
    return fmt::format("Catching up: a replica has lagged for {} s, and other regions may serve its reads.",
                       status.max_lag_millis() / 1000);
  }
  if (status.tolerated_failure_count() > 0) return "Healthy: any one node or region may fail.";
  if (status.tolerated_failure_count() == 0) return "Degraded: all writes succeed, but one more failure may stop some.";
  if (status.unavailable_shard_count() == 0) return "Unavailable: the time servers have no majority.";
  return fmt::format("Unavailable: {} shards have no quorum and refuse writes.", status.unavailable_shard_count());
}

std::string render_status_page(const ClusterStatus& status, const ActivityReport& activity) {
  std::string regions;
  for (const std::string& region : status.regions()) regions += render_region(status, region);
  return fmt::format(R"({}{}<h2>Nodes</h2><div class="regions">{}</div>{}{}{}{}</html>)", kHead, render_summary(status),
                     regions, render_shards(status), render_lag_plots(status), render_activity(activity),
                     render_node_table(status));
}

}  // namespace tidemark::server
