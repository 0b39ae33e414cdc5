#include "server/status/diagnosis_tables.h"

#include <fmt/format.h>

#include "server/status/diagnosis.h"
#include "server/status/problem_finder.h"
#include "server/status/traffic_charts.h"

namespace tidemark::server {
namespace {

std::string format_millis(double millis) { return fmt::format("{:.{}f} ms", millis, millis < 10 ? 1 : 0); }

std::string join_lines(std::vector<std::string> lines) {
  std::erase(lines, "");
  return fmt::format("{}", fmt::join(lines, "\n"));
}

std::string add_label(const char* label, const std::string& text) { return text.empty() ? "" : label + text; }

std::vector<std::string> format_interval(std::string label, const TenantInterval& interval) {
  const double count = interval.request_count();
  if (count == 0) return {std::move(label), "0", "", "", "", ""};
  return {std::move(label),
          format_number(count / interval.duration_seconds()),
          format_millis(interval.total_latency_millis() / count),
          format_millis(interval.max_latency_millis()),
          fmt::format("{:.1f}%", 100 * interval.failure_count() / count),
          fmt::format("{:.1f}%", 100 * interval.throttled_count() / count)};
}

}  // namespace

TextTable make_problem_table(const Diagnosis& diagnosis) {
  TextTable table{"Problems of the last 30 minutes",
                  {"Start", "End", "Problem", "Subject", std::string(kTenantColumn), "Evidence"}};
  for (const Problem& problem : diagnosis.problems()) {
    table.rows.push_back({(problem.may_be_older() ? "before " : "") + format_clock_time(problem.start_time()),
                          problem.has_end_time() ? format_clock_time(problem.end_time()) : "ongoing", problem.title(),
                          problem.subject(), problem.tenant(), problem.detail()});
  }
  return table;
}

TextTable make_tenant_table(const Diagnosis& diagnosis) {
  const Diagnosis::Tenant& tenant = diagnosis.tenant();
  TextTable table{"Requests of " + tenant.name() + " in the last 15 minutes",
                  {"From", "Requests/s", "Mean latency", "Highest latency", "Failed", "Throttled"}};
  if (tenant.minutes().empty()) return table;
  table.rows.push_back(format_interval("Last 5 s", tenant.latest()));
  for (const TenantInterval& minute : tenant.minutes())
    table.rows.push_back(format_interval(format_clock_time(minute.start_time()), minute));
  return table;
}

TextTable make_partition_table(const Diagnosis& diagnosis) {
  TextTable table{"Busiest partitions", {"Requests/s", "Partition", std::string(kTenantColumn), "Replicas"}};
  for (const PartitionLoad& load : diagnosis.hot_partitions()) {
    table.rows.push_back({format_number(load.requests_per_second()),
                          describe_partition(load.table(), load.token(), load.key()), load.tenant(),
                          fmt::format("{}", fmt::join(load.replica_node_ids(), ", "))});
  }
  return table;
}

TextTable make_statement_table(const Diagnosis& diagnosis) {
  TextTable table{"Costliest statements, in small writes",
                  {"Cost/s", "Requests/s", "Statement", std::string(kTenantColumn)}};
  for (const StatementLoad& load : diagnosis.costly_statements()) {
    table.rows.push_back({format_number(load.cost_per_second()), format_number(load.requests_per_second()),
                          load.statement(), load.tenant()});
  }
  return table;
}

TextTable make_slow_request_table(const Diagnosis& diagnosis) {
  TextTable table{"Slow and failed requests" + add_label(" of ", diagnosis.tenant().name()),
                  {"End", "Latency", std::string(kTenantColumn), "Statement", "Nodes", "Cause", "Error"}};
  for (const SlowRequest& request : diagnosis.slow_requests()) {
    const std::string partition =
        request.has_token() ? describe_partition(request.table(), request.token(), request.key()) : "";
    table.rows.push_back(
        {format_clock_time(request.end_time()), format_millis(request.latency_millis()), request.tenant(),
         join_lines(
             {request.statement(), add_label("Values: ", request.values()), add_label("Partition: ", partition)}),
         join_lines({fmt::format("Coordinator: {}", request.coordinator_node_id()),
                     add_label("Replicas: ", fmt::format("{}", fmt::join(request.replica_node_ids(), ", ")))}),
         request.cause(), join_lines({request.error(), request.error_message()})});
  }
  return table;
}

}  // namespace tidemark::server
