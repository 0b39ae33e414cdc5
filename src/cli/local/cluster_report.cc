#include "cli/local/cluster_report.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/local/emulator_process.h"
#include "cli/local/readiness_probe.h"

namespace tidemark::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kProbeTimeout = std::chrono::seconds(5);

Json describe_pid(const BackgroundProcess& process) { return process.has_exited() ? Json() : Json(process.get_pid()); }

Json describe_cluster(const LocalCluster& cluster) {
  const ClusterSettings& settings = cluster.get_settings();
  const int admin_port = settings.topology.cql_port + kAdminPortOffset;
  Json nodes = Json::array();
  std::vector<size_t> running_indexes;
  for (const size_t index : cluster.list_nodes()) {
    const BackgroundProcess process = cluster.find_node_process(index);
    const bool is_throttled = !process.has_exited() && !cluster.find_throttle_process(index).has_exited();
    const ProcessState state = is_throttled ? ProcessState::kRunning : process.get_state();
    if (state == ProcessState::kRunning) running_indexes.push_back(index);
    nodes.push_back({{"index", index},
                     {"node_id", index + 1},
                     {"region", settings.region_names.at(index % kReplicaCount)},
                     {"cql_host", get_node_host(index)},
                     {"cql_port", settings.topology.cql_port},
                     {"admin_url", fmt::format("http://{}:{}", get_node_host(index), admin_port)},
                     {"pid", describe_pid(process)},
                     {"data_directory", cluster.get_node_directory(index) / "data"},
                     {"log_file", process.get_log_path()},
                     {"state", state == ProcessState::kPaused ? "paused" : "stopped"}});
  }
  const std::vector<Readiness> results = probe_nodes(running_indexes, admin_port, kProbeTimeout);
  for (size_t position = 0; position < results.size(); ++position) {
    nodes[running_indexes[position]]["state"] = results[position] == Readiness::kReady ? "serving" : "starting";
  }

  Json report = {{"nodes", nodes},
                 {"wan", settings.topology.profile},
                 {"wan_emulator_pid", describe_pid(find_emulator_process(cluster.get_directory()))},
                 {"is_partitioned", !settings.topology.cuts.empty()}};
  if (!settings.admin_password.empty()) {
    report["admin_user"] = kLocalAdminUser;
    report["admin_password"] = settings.admin_password;
  }
  if (const auto token = settings.config_values.find(kAdminTokenKey); token != settings.config_values.end()) {
    const std::string quoted_token(absl::StripAsciiWhitespace(token->second));
    if (quoted_token.size() > 2) report["admin_token"] = quoted_token.substr(1, quoted_token.size() - 2);
  }
  return report;
}

void print_table(const Json& report) {
  constexpr std::string_view kRowFormat = "{:<5} {:<7} {:<9} {:<8} {:<18} {}\n";
  fmt::print(kRowFormat, "NODE", "REGION", "STATE", "PID", "CQL", "ADMIN");
  for (const Json& node : report["nodes"]) {
    fmt::print(kRowFormat, node["index"].dump(), node["region"].get<std::string>(), node["state"].get<std::string>(),
               node["pid"].is_null() ? "-" : node["pid"].dump(),
               fmt::format("{}:{}", node["cql_host"].get<std::string>(), node["cql_port"].dump()),
               node["admin_url"].get<std::string>());
  }
  fmt::print("WAN: {}{}\n", report["wan"].get<std::string>(), report["is_partitioned"] ? ", partitioned" : "");
  if (report.contains("admin_password")) {
    fmt::print("User: {}\nPassword: {}\n", kLocalAdminUser, report["admin_password"].get<std::string>());
  }
  if (report.contains("admin_token")) fmt::print("Admin token: {}\n", report["admin_token"].get<std::string>());
}

}  // namespace

void print_cluster_report(const LocalCluster& cluster, bool is_json) {
  const Json report = describe_cluster(cluster);
  if (is_json) {
    fmt::print("{}\n", report.dump(2));
  } else {
    print_table(report);
  }
}

}  // namespace tidemark::cli
