#include "server/admin/status_page.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "server/admin/cluster_status.h"
#include "server/admin/page_assets.h"
#include "server/admin/query_string.h"
#include "server/status/diagnosis.h"
#include "server/status/diagnosis_tables.h"
#include "server/status/traffic.h"
#include "server/status/traffic_charts.h"

namespace tidemark::server {
namespace {

// A longer cell wraps.
constexpr size_t kMaxUnwrappedBytes = 24;
constexpr size_t kOtherNodeLinkCount = 3;

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string render_node_link(const NodeStatus& node, const std::string& html, const std::string& attributes = "") {
  return fmt::format(R"(<a href="//{}/"{}>{}</a>)", escape_html(node.admin_address()), attributes, html);
}

std::string render_tenant_link(const std::string& name) {
  return name.empty()
             ? ""
             : fmt::format(R"(<a href="?tenant={}#lookup">{}</a>)", encode_query_value(name), escape_html(name));
}

bool is_spare(const NodeStatus& node) { return node.membership() == "spare"; }

const char* get_node_class(const ClusterStatus& status, const NodeStatus& node) {
  if (is_spare(node) && node.state() != kDownState) return "spare";
  if (node.state() != kServingState) return node.state() == kUnreadyState ? "warning" : "bad";
  const bool has_down_link = std::ranges::any_of(status.down_links(), [&](const DownLink& link) {
    return (link.lower_node_id() == node.node_id() || link.higher_node_id() == node.node_id()) &&
           !link.has_isolated_end();
  });
  return has_down_link || node.has_slow_disk() || !list_node_problems(node).empty() ? "warning" : "good";
}

// `spare_count` is the number of failures that are still tolerated.
const char* get_tolerance_class(int spare_count) {
  return spare_count > 0 ? "good" : spare_count == 0 ? "warning" : "bad";
}

std::string describe_state(const NodeStatus& node) {
  return node.membership() == "active" ? node.state() : fmt::format("{} ({})", node.state(), node.membership());
}

// The script reveals it when a refresh fails.
std::string render_stale_notice(const ClusterStatus& status) {
  std::vector<std::string> links;
  for (const NodeStatus& node : status.nodes()) {
    if (links.size() < kOtherNodeLinkCount && node.state() == kServingState &&
        node.node_id() != status.reporting_node_id())
      links.push_back(render_node_link(node, fmt::format("node {}", node.node_id()), R"( style="color: inherit")"));
  }
  return fmt::format(
      R"(<p id="stale" class="summary" role="alert" hidden>Out of date: node {} has sent no status since {}. )"
      R"(Ask another: {}</p>)",
      status.reporting_node_id(), format_unix_time(status.collection_time()), fmt::join(links, ", "));
}

std::string render_summary(const ClusterStatus& status, const Diagnosis& diagnosis) {
  std::map<std::string, int> release_counts;
  for (const NodeStatus& node : status.nodes()) {
    if (node.state() != kDownState) ++release_counts[node.release()];
  }
  std::string releases;
  for (const auto& [release, count] : release_counts) {
    releases += fmt::format(" &middot; release {} on {} nodes", escape_html(release), count);
  }
  std::set<std::string> titles;
  for (const Problem& problem : diagnosis.problems()) {
    if (!problem.has_end_time()) titles.insert(problem.title());
  }
  const char* css_class = status.health() == kUnavailable                 ? "bad"
                          : status.health() == kHealthy && titles.empty() ? "good"
                                                                          : "warning";
  std::string summary = status.summary();
  if (!titles.empty()) {
    summary = fmt::format("{} Ongoing: {}.", status.health() == kHealthy ? "All replicas are up." : summary,
                          fmt::join(titles, ", "));
  }
  std::string html = fmt::format(
      R"(<h1>{}</h1><p class="note">As of {} &middot; reported by node {} &middot; format {}{}</p><p class="summary {}">{}</p>)",
      escape_html(status.cluster_name()), format_unix_time(status.collection_time()), status.reporting_node_id(),
      status.active_format(), releases, css_class, escape_html(summary));
  if (!status.problems().empty()) {
    html += "<ul>";
    for (const std::string& problem : status.problems()) html += "<li>" + escape_html(problem);
    html += "</ul>";
  }
  if (const std::string rebalance = describe_rebalance(status); !rebalance.empty()) {
    html += fmt::format(R"(<p>{}</p><progress value="{}" max="{}"></progress>)", rebalance,
                        status.finished_move_count(), status.finished_move_count() + count_remaining_moves(status));
  }
  return html;
}

// With `is_wide`, a phone shows each row as a card.
std::string render_table(const TextTable& table, bool is_wide = true) {
  std::string html = fmt::format("<h2>{}</h2>", escape_html(table.title));
  if (table.rows.empty()) return html + R"(<p class="note">None</p>)";
  html += fmt::format(R"(<div class="scroll"><table class="{}"><tr><th>{})", is_wide ? "cards" : "",
                      fmt::join(table.columns, "<th>"));
  for (const std::vector<std::string>& row : table.rows) {
    html += table.columns[1] == "End" && row[1] == "ongoing" ? R"(<tr class="ongoing">)" : "<tr>";
    for (size_t index = 0; index < row.size(); ++index) {
      const std::string& cell = row[index];
      html += fmt::format(R"(<td data-label="{}"{}>{})", table.columns[index],
                          cell.size() > kMaxUnwrappedBytes ? R"( class="text")" : "",
                          table.columns[index] == kTenantColumn ? render_tenant_link(cell) : escape_html(cell));
    }
  }
  return html + "</table></div>";
}

std::string render_tenant_form(const Diagnosis& diagnosis) {
  return fmt::format(R"(<form id="lookup" action="#lookup"><input name="tenant" value="{}" aria-label="Tenant" )"
                     R"(placeholder="Role or keyspace"><button>Look up tenant</button></form>)",
                     escape_html(diagnosis.tenant().name()));
}

std::string render_slow_requests(const Diagnosis& diagnosis) {
  return render_table(make_slow_request_table(diagnosis)) +
         (diagnosis.shows_values() ? "" : R"(<p class="note">The read-only token shows no keys and values.</p>)");
}

std::string render_traffic(const ClusterStatus& status, const Diagnosis& diagnosis) {
  const auto reporting_count = std::ranges::count_if(status.nodes(), &NodeStatus::has_traffic);
  return fmt::format(
      R"(<div class="panels">{}</div><p class="note">Figures cover the last {} s, on {} of {} nodes. Times are in UTC.</p>)",
      render_traffic_charts(status, diagnosis), kTrafficWindow.count(), reporting_count, status.nodes_size());
}

std::string render_region(const ClusterStatus& status, const std::string& region) {
  std::string cells;
  int node_count = 0;
  int serving_count = 0;
  int spare_count = 0;
  for (const NodeStatus& node : status.nodes()) {
    if (node.region() != region) continue;
    ++(is_spare(node) ? spare_count : node_count);
    serving_count += node.state() == kServingState && !is_spare(node) ? 1 : 0;
    cells += render_node_link(node, std::to_string(node.node_id()),
                              fmt::format(R"( class="{}" title="{} {}")", get_node_class(status, node),
                                          escape_html(node.cql_address()), escape_html(describe_state(node))));
  }
  return fmt::format(R"(<div><h3>{}: {} of {} serving{}</h3><div class="cells">{}</div></div>)", escape_html(region),
                     serving_count, node_count, spare_count > 0 ? fmt::format(", {} spare", spare_count) : "", cells);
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
    bars += render_bar(render_node_link(node, fmt::format("node {} ({})", node.node_id(), escape_html(node.region()))),
                       static_cast<double>(get_value(node)) / std::max<double>(min_scale, get_value(nodes.front())),
                       format_value(get_value(node)));
  }
  return bars;
}

std::string render_rankings(const ClusterStatus& status) {
  std::string tenant_bars;
  for (const TenantTraffic& tenant : status.busiest_tenants()) {
    const double rate = tenant.requests_per_second();
    tenant_bars += render_bar(render_tenant_link(tenant.tenant()),
                              rate / status.busiest_tenants(0).requests_per_second(), format_number(rate));
  }
  const auto get_rate = [](const NodeStatus& node) { return node.traffic().requests_per_second(); };
  const auto get_sync = [](const NodeStatus& node) { return node.sync_millis(); };
  const auto get_lag = [](const NodeStatus& node) { return node.lag_millis(); };
  return fmt::format(
      R"(<div class="panels">{}{}{}{}</div>)",
      render_plot("Busiest nodes (requests/s)", render_node_bars(status, get_rate, format_number, 1)),
      render_plot("Busiest tenants (requests/s)", tenant_bars),
      render_plot("Sync latency (ms)", render_node_bars(status, get_sync, format_number, 25)),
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
  std::string html = R"(<h2>Latency on this node since its start</h2><div class="panels">)";
  for (const ActivityReport::Latencies& latencies : activity.latencies()) html += render_latency_plot(latencies);
  return html + "</div>";
}

// The nodes that need attention come first.
std::string render_node_table(const ClusterStatus& status) {
  std::vector<NodeStatus> nodes(status.nodes().begin(), status.nodes().end());
  std::stable_partition(nodes.begin(), nodes.end(), [&](const NodeStatus& node) {
    return get_node_class(status, node) != std::string_view("good") && !is_spare(node);
  });
  std::string html =
      R"(<h2>Node details</h2><div class="scroll"><table><tr><th>Node<th>Region<th>State<th>CQL address<th>Release)"
      "<th>Voting<th>Lag<th>Requests/s<th>Failed<th>Write p99<th>Sync<th>Clock uncertainty<th>Problem";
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
    std::vector<std::string> problems;
    if (node.state() != kUnreadyState && !node.detail().empty()) problems.push_back(node.detail());
    if (node.has_slow_disk()) problems.emplace_back(kSlowDiskTitle);
    for (const auto& [title, detail] : list_node_problems(node)) problems.emplace_back(title);
    html += fmt::format(
        R"(<tr><td>{}<td>{}<td class="{}">{}<td>{}<td>{}<td>{}/{}<td>{}{}<td>{}<td>{}<td class="text">{})",
        render_node_link(node, std::to_string(node.node_id())), escape_html(node.region()),
        get_node_class(status, node), escape_html(describe_state(node)), escape_html(node.cql_address()),
        escape_html(node.release()), node.voting_replica_count(), node.replica_count(), format_lag(node.lag_millis()),
        traffic_cells, node.has_sync_millis() ? fmt::format("{:.1f} ms", node.sync_millis()) : "", uncertainty,
        escape_html(fmt::format("{}", fmt::join(problems, ", "))));
  }
  return html + "</table></div>";
}

// A refresh replaces each section by itself.
std::string render_section(const char* id, const std::string& html) {
  return fmt::format(R"(<section id="{}">{}</section>)", id, html);
}

}  // namespace

std::string render_status_page(const ClusterStatus& status, const Diagnosis& diagnosis,
                               const ActivityReport& activity) {
  std::string regions;
  for (const std::string& region : status.regions()) regions += render_region(status, region);
  std::string html = fmt::format("{}<title>{} - Tidemark</title>", kPageHead, escape_html(status.cluster_name()));
  html += render_stale_notice(status);
  html += render_section("summary", render_summary(status, diagnosis));
  html += render_section("problems", render_table(make_problem_table(diagnosis)));
  html += render_section("traffic", render_traffic(status, diagnosis));
  html += render_section("rankings", render_rankings(status));
  html += render_section("nodes", fmt::format(R"(<h2>Nodes</h2><div class="panels">{}</div>)", regions));
  html += render_section("partitions", render_table(make_partition_table(diagnosis)));
  html += render_section("statements", render_table(make_statement_table(diagnosis)));
  html += render_tenant_form(diagnosis);
  if (diagnosis.has_tenant())
    html += render_section("tenant", render_table(make_tenant_table(diagnosis), /*is_wide=*/false));
  html += render_section("slow-requests", render_slow_requests(diagnosis));
  html += render_section("shards", render_shards(status));
  html += render_section("latencies", render_activity(activity));
  html += render_section("details", render_node_table(status));
  return html + "</html>";
}

}  // namespace tidemark::server
