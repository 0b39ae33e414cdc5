#include "server/admin/status_page.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "server/admin/cluster_status.h"
#include "server/status/diagnosis.h"
#include "server/status/traffic.h"
#include "server/status/traffic_charts.h"

namespace tidemark::server {
namespace {

constexpr std::string_view kHead = R"(<!DOCTYPE html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width"><meta http-equiv="refresh" content="5"><style>
body { font: 14px/1.4 system-ui, sans-serif; margin: 24px auto; padding: 0 16px; max-width: 1200px; color: #1c2530;
       overflow-wrap: break-word }
h1 { font-size: 22px; margin: 0 } h2 { font-size: 16px; margin: 24px 0 8px } h3 { font-size: 14px; margin: 0 0 6px }
p { margin: 4px 0 } .note { color: #5a6775 }
.summary { padding: 10px 14px; margin-top: 14px; border-radius: 4px; font-size: 16px }
.regions { display: grid; grid-template-columns: repeat(auto-fit, minmax(260px, 1fr)); gap: 20px }
.cells { display: grid; grid-template-columns: repeat(auto-fill, minmax(33px, 1fr)); gap: 2px }
.cells span { text-align: center; font-size: 12px; padding: 3px 0; border-radius: 2px }
.good { background: #d5eddb } .warning { background: #ffd666 } .bad { background: #c62f2f; color: #fff }
.plot { display: grid; grid-template-columns: minmax(110px, 45%) 1fr 56px; overflow-wrap: anywhere; gap: 2px 6px; font-size: 12px; text-align: right }
.plot div { background: #4a7fb5; min-width: 1px; height: 16px }
table { border-collapse: collapse; width: 100% } td.text { white-space: normal; overflow-wrap: anywhere }
th, td { text-align: left; white-space: nowrap; padding: 3px 8px; border-bottom: 1px solid #dde2e8 }
.figure { font-size: 24px; margin: 0 } .charts { margin-top: 18px } ul { margin: 8px 0; padding-left: 22px }
progress { width: 100% } svg { width: 100% } svg text { font-size: 11px; fill: #5a6775 }
path { fill: none; stroke: currentColor; stroke-width: 2; stroke-linecap: round; stroke-linejoin: round }
.grid { color: #dde2e8; stroke-width: 1 } .requests, .write { color: #2f66a0 } .read { color: #a85f00 }
.failures { color: #c62f2f }
/* Without a script, an animation covers the summary of a page that has not been reloaded in time. */
.banner { display: grid } .banner p { grid-area: 1 / 1 }
.stale { background: #3c4652; color: #fff; visibility: hidden; animation: reveal 0s 15s forwards }
@keyframes reveal { to { visibility: visible } }
</style>)";

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

const char* get_node_class(const ClusterStatus& status, const NodeStatus& node) {
  if (node.state() != kServingState) return node.state() == kUnreadyState ? "warning" : "bad";
  const bool has_down_link = std::ranges::any_of(status.down_links(), [&](const DownLink& link) {
    return (link.lower_node_id() == node.node_id() || link.higher_node_id() == node.node_id()) &&
           !link.has_isolated_end();
  });
  return has_down_link || has_frequent_failures(node.traffic()) || node.is_log_overloaded() ? "warning" : "good";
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
  const char* css_class = status.health() == kHealthy ? "good" : status.health() == kUnavailable ? "bad" : "warning";
  std::string html = fmt::format(
      R"(<title>{0} - Tidemark</title><h1>{0}</h1><p class="note">As of {1} &middot; reported by node {2} &middot; )"
      R"(format {3}{4}</p><div class="banner"><p class="summary {5}">{6}</p><p class="summary stale">Out of date: )"
      R"(node {2} has sent no status since {1}. Ask another node.</p></div>)",
      escape_html(status.cluster_name()), format_unix_time(status.collection_time()), status.reporting_node_id(),
      status.active_format(), releases, css_class, escape_html(status.summary()));
  if (!status.problems().empty()) {
    html += "<ul>";
    for (const std::string& problem : status.problems()) html += "<li>" + escape_html(problem);
    html += "</ul>";
  }
  if (const std::string rebalance = describe_rebalance(status); !rebalance.empty()) {
    html +=
        fmt::format(R"(<p>{}</p><progress value="{}" max="{}"></progress>)", rebalance, status.finished_move_count(),
                    status.finished_move_count() + status.running_move_count() + status.waiting_move_count());
  }
  return html;
}

std::string render_traffic(const ClusterStatus& status, const TrafficHistory& history) {
  const auto reporting_count = std::ranges::count_if(status.nodes(), &NodeStatus::has_traffic);
  return fmt::format(
      R"(<div class="regions charts">{}</div><p class="note">Figures cover the last {} s, on {} of {} nodes.</p>)",
      render_traffic_charts(status.traffic(), history), kTrafficWindow.count(), reporting_count, status.nodes_size());
}

std::string render_region(const ClusterStatus& status, const std::string& region) {
  std::string cells;
  int node_count = 0;
  int serving_count = 0;
  for (const NodeStatus& node : status.nodes()) {
    if (node.region() != region) continue;
    ++node_count;
    serving_count += node.state() == kServingState ? 1 : 0;
    cells += fmt::format(R"(<span class="{}" title="{} {}">{}</span>)", get_node_class(status, node),
                         escape_html(node.cql_address()), escape_html(node.state()), node.node_id());
  }
  return fmt::format(R"(<div><h3>{}: {} of {} serving</h3><div class="cells">{}</div></div>)", escape_html(region),
                     serving_count, node_count, cells);
}

std::string render_shards(const ClusterStatus& status) {
  std::string cells;
  for (const ShardStatus& shard : status.shards()) {
    cells += fmt::format(R"(<span class="{}" title="nodes {}; voting: {}; lag {} ms">{}</span>)",
                         get_tolerance_class(shard.tolerated_failure_count()), fmt::join(shard.node_ids(), ", "),
                         fmt::join(shard.voting_node_ids(), ", "), shard.lag_millis(), shard.shard());
  }
  return fmt::format(R"(<h2>Shards</h2><p class="note">{} healthy, {} degraded, {} without a quorum; )"
                     R"(highest lag {}</p><div class="cells">{}</div>)",
                     status.healthy_shard_count(), status.degraded_shard_count(), status.unavailable_shard_count(),
                     format_lag(status.max_lag_millis()), cells);
}

std::string render_bar(const std::string& label, double share, const std::string& figure) {
  return fmt::format(R"(<span>{}</span><div style="width: {:.1f}%"></div><span>{}</span>)", label, 100 * share, figure);
}

std::string render_plot(const std::string& title, const std::string& bars) {
  return fmt::format(R"(<div><h3>{}</h3><div class="{}">{}</div></div>)", title, bars.empty() ? "note" : "plot",
                     bars.empty() ? "None" : bars);
}

// Shows the nodes with the highest nonzero values.
template <typename Getter, typename Formatter>
std::string render_node_bars(const ClusterStatus& status, Getter get_value, Formatter format_value, double min_scale) {
  constexpr size_t kMaxBarCount = 8;
  std::vector<NodeStatus> nodes(status.nodes().begin(), status.nodes().end());
  std::ranges::stable_sort(nodes, std::greater(), get_value);
  std::string bars;
  for (size_t index = 0; index < std::min(nodes.size(), kMaxBarCount) && get_value(nodes[index]) > 0; ++index) {
    const NodeStatus& node = nodes[index];
    bars += render_bar(fmt::format("node {} ({})", node.node_id(), escape_html(node.region())),
                       static_cast<double>(get_value(node)) / std::max<double>(min_scale, get_value(nodes.front())),
                       format_value(get_value(node)));
  }
  return bars;
}

std::string render_rankings(const ClusterStatus& status) {
  std::string tenant_bars;
  for (const TenantTraffic& tenant : status.busiest_tenants()) {
    const double rate = tenant.requests_per_second();
    tenant_bars += render_bar(escape_html(tenant.tenant()), rate / status.busiest_tenants(0).requests_per_second(),
                              format_number(rate));
  }
  const auto get_rate = [](const NodeStatus& node) { return node.traffic().requests_per_second(); };
  const auto get_lag = [](const NodeStatus& node) { return node.lag_millis(); };
  return fmt::format(
      R"(<div class="regions charts">{}{}{}</div>)",
      render_plot("Busiest nodes (requests/s)", render_node_bars(status, get_rate, format_number, 1)),
      render_plot("Busiest tenants (requests/s)", tenant_bars),
      render_plot("Replication lag", render_node_bars(status, get_lag, format_lag, kMaxHealthyLagMillis)));
}

std::string render_latency_plot(const ActivityReport::Latencies& latencies) {
  double total_count = 0;
  for (const ActivityReport::Bucket& bucket : latencies.buckets()) total_count += bucket.request_count();
  std::string bars;
  for (const ActivityReport::Bucket& bucket : latencies.buckets()) {
    if (bucket.request_count() == 0) continue;
    bars += render_bar(bucket.has_max_millis() ? fmt::format("&le; {} ms", bucket.max_millis()) : "slower",
                       bucket.request_count() / total_count, format_number(bucket.request_count()));
  }
  return render_plot(fmt::format("{}: {:.0f} requests", escape_html(latencies.kind()), total_count), bars);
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
      "<th>Requests/s<th>Failed<th>Write p99<th>Clock uncertainty<th>Problem";
  for (const NodeStatus& node : nodes) {
    const std::string uncertainty =
        node.has_clock_uncertainty_micros() ? fmt::format("{:.1f} ms", node.clock_uncertainty_micros() / 1e3) : "";
    const Traffic& traffic = node.traffic();
    const std::string traffic_cells =
        !node.has_traffic()
            ? "<td><td><td>"
            : fmt::format("<td>{}<td>{}%<td>{}", format_number(traffic.requests_per_second()),
                          format_number(traffic.failure_percent()),
                          traffic.has_write_p99_millis() ? fmt::format("{:.0f} ms", traffic.write_p99_millis()) : "");
    html += fmt::format(R"(<tr><td>{}<td>{}<td class="{}">{}<td>{}<td>{}<td>{}/{}<td>{}{}<td>{}<td class="text">{})",
                        node.node_id(), escape_html(node.region()), get_node_class(status, node),
                        escape_html(node.state()), escape_html(node.cql_address()), escape_html(node.release()),
                        node.voting_replica_count(), node.replica_count(), format_lag(node.lag_millis()), traffic_cells,
                        uncertainty, escape_html(node.detail()));
  }
  return html + "</table>";
}

}  // namespace

std::string render_status_page(const ClusterStatus& status, const TrafficHistory& history,
                               const ActivityReport& activity) {
  std::string regions;
  for (const std::string& region : status.regions()) regions += render_region(status, region);
  return fmt::format(R"({}{}{}{}<h2>Nodes</h2><div class="regions">{}</div>{}{}{}</html>)", kHead,
                     render_summary(status), render_traffic(status, history), render_rankings(status), regions,
                     render_shards(status), render_activity(activity), render_node_table(status));
}

}  // namespace tidemark::server
