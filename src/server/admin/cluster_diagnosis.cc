#include "server/admin/cluster_diagnosis.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cql/session/request_description.h"
#include "server/admin/cluster_status.h"
#include "server/admin/member_calls.h"
#include "server/admin/node_report.h"
#include "server/admin/query_string.h"
#include "server/status/diagnosis.h"
#include "server/status/node_history.h"
#include "server/status/problem_finder.h"

namespace tidemark::server {
namespace {

constexpr int kMaxSlowRequestCount = 20;
// Of one tenant's statement, unless that tenant was named.
constexpr int kMaxStatementRequestCount = 2;
constexpr size_t kMaxTenantNameBytes = 1100;

void add_node_state(const NodeHandles& node, NodeWindow& window) {
  NodeReport report = collect_node_report(node);
  *report.mutable_traffic() = window.traffic();
  NodeStatus status;
  copy_report(report, /*is_node_isolated=*/false, status);
  status.set_is_time_server(report.is_time_service_failing());
  for (const ReplicaReport& replica : report.replicas())
    status.set_lag_millis(std::max(status.lag_millis(), replica.lag_millis()));
  for (const auto& [title, detail] : list_node_problems(status)) {
    NodeProblem& problem = *window.add_problems();
    problem.set_title(title);
    problem.set_detail(detail);
  }
  if (!node.is_accepting_clients()) return;  // A node that starts has not reached the others yet.
  *window.mutable_silent_node_ids() = report.silent_node_ids();
  for (const LinkReport& link : report.links()) {
    if (link.is_down()) window.add_down_link_node_ids(link.node_id());
  }
}

void add_slow_requests(const cluster::ClusterRecord& record, std::vector<SlowRequest> requests, Diagnosis& diagnosis) {
  std::ranges::sort(requests, std::greater(), &SlowRequest::end_time);
  std::map<std::pair<std::string, std::string>, int> counts;
  for (SlowRequest& request : requests) {
    if (diagnosis.slow_requests_size() == kMaxSlowRequestCount) break;
    if (!diagnosis.has_tenant() && ++counts[{request.tenant(), request.statement()}] > kMaxStatementRequestCount)
      continue;
    if (!diagnosis.shows_values()) {
      request.clear_key();
      request.clear_values();
      request.clear_error_message();
    }
    explain_slow_request(record, diagnosis.problems(), request);
    *diagnosis.add_slow_requests() = std::move(request);
  }
}

}  // namespace

void advance_node_history(const NodeHandles& node) {
  node.node_history->close_windows(std::chrono::steady_clock::now(),
                                   std::chrono::system_clock::now().time_since_epoch(),
                                   [&node](NodeWindow& window) { add_node_state(node, window); });
}

Diagnosis collect_diagnosis(const NodeHandles& node, const std::string& tenant_name, bool shows_values) {
  Diagnosis diagnosis;
  diagnosis.set_collection_time(static_cast<double>(std::time(nullptr)));
  diagnosis.set_shows_values(shows_values);
  const std::string name = cql::truncate_text(tenant_name, kMaxTenantNameBytes);
  if (!name.empty()) diagnosis.mutable_tenant()->set_name(name);
  const cluster::ClusterRecord record = copy_record(node);
  std::vector<HttpCall> calls;
  for (const cluster::Member& member : record.members()) {
    calls.push_back(make_member_call(
        member, fmt::format("/v1/node/windows?first={}&tenant={}",
                            node.cluster_history->get_next_index(member.node_id()), encode_query_value(name))));
  }
  std::vector<SlowRequest> slow_requests;
  std::map<double, TenantInterval, std::greater<>> tenant_minutes;
  int member_index = 0;
  for (const absl::StatusOr<std::string>& body : call_members(node, std::move(calls))) {
    const uint32_t node_id = record.members(member_index++).node_id();
    HistoryReply reply;
    if (!body.ok() || !reply.ParseFromString(*body)) {
      diagnosis.add_silent_node_ids(node_id);
      continue;
    }
    node.cluster_history->add_windows(node_id, reply, diagnosis.collection_time());
    for (SlowRequest& request : *reply.mutable_slow_requests())
      slow_requests.emplace_back(std::move(request)).set_coordinator_node_id(node_id);
    if (!name.empty()) add_interval(reply.tenant_window(), *diagnosis.mutable_tenant()->mutable_latest());
    for (const TenantInterval& minute : reply.tenant_minutes())
      add_interval(minute, tenant_minutes[minute.start_time()]);
  }
  for (const auto& [start_time, minute] : tenant_minutes) {
    if (minute.request_count() > 0) *diagnosis.mutable_tenant()->add_minutes() = minute;
  }
  node.cluster_history->describe_history(record, shows_values, diagnosis);
  add_slow_requests(record, std::move(slow_requests), diagnosis);
  return diagnosis;
}

}  // namespace tidemark::server
