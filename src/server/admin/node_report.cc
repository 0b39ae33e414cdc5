#include "server/admin/node_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "format/release.h"
#include "server/admin/cluster_status.h"
#include "server/admin/json.h"
#include "server/admin/loop_call.h"
#include "server/admin/member_calls.h"
#include "server/status/node_monitor.h"
#include "server/status/traffic.h"
#include "storage/file_system.h"

namespace tidemark::server {
namespace {

template <typename Unit>
uint32_t count_units(Duration duration) {
  return std::min<int64_t>(duration / Unit(1), UINT32_MAX);
}

void add_clock(const clock::VersionClock& clock, NodeReport& report) {
  const std::optional<Duration> uncertainty = clock.get_uncertainty();
  if (!uncertainty) return;
  report.set_clock_uncertainty_micros(count_units<std::chrono::microseconds>(*uncertainty));
  const clock::ClockBounds bounds = clock.get_bounds();
  const MonotonicTime now = clock.get_hardware_time();
  const ClockMicros midpoint = (bounds.get_earliest(now) + bounds.get_latest(now)) / 2;
  report.set_wall_clock_offset_seconds(static_cast<double>(static_cast<int64_t>(clock::read_wall_clock() - midpoint)) /
                                       1e6);
}

bool refuses_writes(const NodeHandles& node) {
  lifecycle::DataDirectory& directory = node.data_directory;
  for (size_t index = 0; index < node.loops.size(); ++index) {
    const auto is_overloaded = [&] {
      return directory.get_log(index).is_overloaded() || directory.get_replica_store(index).is_overloaded();
    };
    if (call_on_loop(node.loops[index].loop, is_overloaded)) return true;
  }
  return false;
}

std::string describe_waiting_replicas(const NodeReport& report) {
  size_t waiting_count = 0;
  std::set<std::string_view> phases;
  std::set<uint32_t> awaited_node_ids;
  for (const ReplicaReport& replica : report.replicas()) {
    if (replica.is_voting() || replica.is_moving()) continue;
    ++waiting_count;
    phases.insert(replica.phase());
    awaited_node_ids.insert(replica.awaited_node_ids().begin(), replica.awaited_node_ids().end());
  }
  if (waiting_count == 0) return "";
  std::string text = fmt::format("{} of {} replicas do not vote yet ({})", waiting_count, report.replicas_size(),
                                 fmt::join(phases, ", "));
  if (phases.contains(get_phase_name(replication::ReplicaPhase::kConflicting)))
    return text + "; see `tidemark recover`";
  if (awaited_node_ids.empty()) return text;
  return text + fmt::format(" and wait for node {}; if one is lost, see `tidemark recover`",
                            fmt::join(awaited_node_ids, ", "));
}

std::string get_unready_reason(const NodeHandles& node, const NodeReport& report, bool is_clock_ready) {
  if (node.clock_synchronizer.get_status().time_jump) return "the wall clocks are far ahead; see `tidemark recover`";
  if (std::string reason = describe_waiting_replicas(report); !reason.empty()) return reason;
  if (!is_clock_ready) return "the clock is not synchronized";
  return node.is_accepting_clients() ? "" : "the node does not accept clients";
}

}  // namespace

cluster::ClusterRecord copy_record(const NodeHandles& node) {
  return call_on_loop(node.loops.front().loop, [&] { return node.membership.get_record(); });
}

absl::StatusOr<cluster::ClusterRecord> change_record(const NodeHandles& node, const cluster::RecordEditor& editor) {
  using Result = absl::StatusOr<cluster::ClusterRecord>;
  const LoopHandles& handles = node.loops.front();
  return wait_for_callback<Result>(handles.loop, [&](Callback<Result> on_done) {
    cluster::update_record({handles.loop, handles.router}, node.membership.get_record(), editor,
                           [&node, on_done = std::move(on_done)](Result record) mutable {
                             if (record.ok()) node.membership.adopt_record(*record);
                             on_done(std::move(record));
                           });
  });
}

NodeReport collect_node_report(const NodeHandles& node) {
  NodeReport report;
  report.set_node_id(to_underlying(node.config.node_id));
  report.set_release(std::string(format::kReleaseName));
  report.set_newest_format(format::kNewestFormat);
  const format::Manifest manifest = node.data_directory.get_manifest();
  report.set_active_format(manifest.active_format);
  report.set_is_rollback_possible(format::upgrade_manifest(manifest, format::kNewestFormat).features !=
                                  manifest.features);
  report.set_required_format(format::get_required_format(manifest));
  node.monitor->describe_node(copy_record(node), report);
  if (const auto time = node.security.get_certificate_expiry_time())
    report.set_certificate_expiry_time(static_cast<double>(*time));
  const storage::RowStoreStatistics store = node.data_directory.get_row_store().get_statistics();
  report.set_damaged_range_count(store.damaged_range_count);
  report.set_store_bytes(static_cast<double>(store.disk_bytes));
  if (const auto space = storage::get_posix_file_system().get_volume_space(node.config.data_directory); space.ok())
    report.set_free_disk_bytes(static_cast<double>(space->free_bytes));
  report.set_is_log_overloaded(refuses_writes(node));
  add_clock(node.clock, report);
  const clock::ClockStatus clock_status = node.clock_synchronizer.get_status();
  report.set_is_time_service_failing(clock_status.is_time_service_failing);
  for (const NodeId server_id : clock_status.failed_server_ids)
    report.add_failed_time_server_ids(to_underlying(server_id));
  const bool is_clock_ready = call_on_loop(node.loops.front().loop, [&] {
    report.set_cluster_id(node.membership.get_record().cluster_id());
    report.set_is_log_damaged(node.data_directory.get_log(0).has_damage());
    for (const cluster::Member& member : node.membership.get_record().members()) {
      if (!node.membership.is_live(NodeId{member.node_id()})) report.add_silent_node_ids(member.node_id());
    }
    return node.clock_synchronizer.get_status().is_ready;
  });
  report.set_unready_reason(get_unready_reason(node, report, is_clock_ready));
  return report;
}

NodeReport collect_probed_report(const NodeHandles& node) {
  const uint32_t sync_millis = node.monitor->measure_sync_millis();
  NodeReport report = collect_node_report(node);
  report.set_probe_sync_millis(sync_millis);
  return report;
}

HttpCredentials get_credentials(const Config& config) {
  const auto [tokens, ca_file] =
      config.reloaded_credentials->get_value().value_or(ReloadedCredentials{config.admin_tokens, config.tls.ca_file});
  return {.token = tokens.token, .ca_file = ca_file, .alternate_token = tokens.alternate_token};
}

HttpCall make_member_call(const cluster::Member& member, std::string path) {
  return {.address = cluster::parse_address(member.admin_address()).value(), .path = std::move(path)};
}

std::vector<absl::StatusOr<NodeReport>> collect_member_reports(const NodeHandles& node,
                                                               const cluster::ClusterRecord& record) {
  std::vector<HttpCall> calls;
  for (const cluster::Member& member : record.members()) calls.push_back(make_member_call(member, "/v1/node"));
  std::vector<absl::StatusOr<NodeReport>> reports;
  for (const absl::StatusOr<std::string>& body : call_members(node, calls)) {
    const cluster::Member& member = record.members(static_cast<int>(reports.size()));
    absl::StatusOr<NodeReport>& report = reports.emplace_back(decode_json<NodeReport>(body));
    if (report.ok() && (report->node_id() != member.node_id() || report->cluster_id() != record.cluster_id())) {
      report = absl::FailedPreconditionError(fmt::format("another node answers at {}", member.admin_address()));
    }
  }
  return reports;
}

ClusterStatus collect_cluster_status(const NodeHandles& node) {
  const cluster::ClusterRecord record = copy_record(node);
  return summarize_cluster(record, node.config.node_id, collect_member_reports(node, record),
                           node.monitor->count_finished_moves(record));
}

TrafficHistory collect_traffic_history(const NodeHandles& node, const ClusterStatus& status) {
  std::vector<HttpCall> calls;
  for (const NodeStatus& member : status.nodes()) {
    if (member.has_traffic())
      calls.push_back({cluster::parse_address(member.admin_address()).value(), "/v1/node/history"});
  }
  TrafficHistory sum;
  for (const absl::StatusOr<std::string>& body : call_members(node, std::move(calls))) {
    TrafficHistory history;
    if (!body.ok() || !history.ParseFromString(*body)) continue;
    while (sum.windows_size() < history.windows_size()) sum.add_windows();
    for (int index = 0; index < history.windows_size(); ++index)
      add_traffic(history.windows(index), *sum.mutable_windows(index));
  }
  return sum;
}

}  // namespace tidemark::server
