#include "cli/local/cluster_settings.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "storage/file_system.h"

namespace tidemark::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkCut, sources, targets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkFault, node_index, delay_millis, jitter_millis, loss_percent,
                                                max_datagram_bytes, is_wan_only, direction)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WanTopology, revision, node_count, cql_port, profile, bandwidth_mbit,
                                                slow_nodes, cuts, link_faults, reset_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ClusterSettings, topology, founder_count, rack_count, is_direct,
                                                admin_password, needs_init, config_values, region_names, binaries)

namespace {

constexpr const char* kSettingsFileName = "cluster.json";

std::string quote_address(const ClusterSettings& settings, size_t node_index, int port_offset) {
  return fmt::format("\"{}:{}\"", get_node_host(node_index), settings.topology.cql_port + port_offset);
}

std::string format_founders(const ClusterSettings& settings) {
  std::string text = "[\n";
  for (size_t index = 0; index < settings.founder_count; ++index) {
    text +=
        fmt::format("  {{node_id = {}, region = \"{}\", cql_address = {}, peer_address = {}, admin_address = {}}},\n",
                    index + 1, kRegionNames[index % kReplicaCount], quote_address(settings, index, 0),
                    quote_address(settings, index, settings.get_advertised_peer_port_offset()),
                    quote_address(settings, index, kAdminPortOffset));
  }
  return text + "]";
}

std::string format_seeds(const ClusterSettings& settings, size_t node_index) {
  std::vector<std::string> addresses;
  for (size_t index = 0; index < node_index; ++index) {
    addresses.push_back(quote_address(settings, index, kAdminPortOffset));
  }
  return fmt::format("[{}]", fmt::join(addresses, ", "));
}

}  // namespace

absl::StatusOr<ClusterSettings> load_settings(const std::filesystem::path& directory) {
  const std::string path = directory / kSettingsFileName;
  const auto text = storage::read_file(storage::get_posix_file_system(), path);
  if (absl::IsNotFound(text.status())) {
    return absl::NotFoundError(
        fmt::format("{} holds no local cluster; create one with `tidemark local start`", directory.string()));
  }
  if (!text.ok()) return text.status();
  try {
    auto settings = nlohmann::json::parse(*text).get<ClusterSettings>();
    settings.binaries.resize(settings.topology.node_count);
    return settings;
  } catch (const nlohmann::json::exception& error) {
    return absl::DataLossError(fmt::format("{}: {}", path, error.what()));
  }
}

absl::Status save_settings(const std::filesystem::path& directory, const ClusterSettings& settings) {
  return storage::replace_file(storage::get_posix_file_system(), directory, kSettingsFileName,
                               nlohmann::json(settings).dump(2) + "\n");
}

std::string format_node_config(const ClusterSettings& settings, size_t node_index) {
  std::map<std::string, std::string> values = settings.config_values;
  values.insert({{"node_id", std::to_string(node_index + 1)},
                 {"data_directory", "\"data\""},
                 {"cql_address", quote_address(settings, node_index, 0)},
                 {"peer_address", quote_address(settings, node_index, kPeerPortOffset)},
                 {"admin_address", quote_address(settings, node_index, kAdminPortOffset)}});
  if (node_index < settings.founder_count) {
    values.insert({{"cluster.name", fmt::format("\"local-{}\"", settings.topology.cql_port)},
                   {"cluster.regions", fmt::format("[\"{}\"]", fmt::join(kRegionNames, "\", \""))},
                   {"cluster.members", format_founders(settings)}});
  } else {
    values.erase(kInitialFormatKey);
    values.insert(
        {{"cluster.seeds", format_seeds(settings, node_index)},
         {"region", fmt::format("{:?}", settings.region_names.at(node_index % kReplicaCount))},
         {"advertised_peer_address", quote_address(settings, node_index, settings.get_advertised_peer_port_offset())}});
  }
  if (settings.rack_count > 0)
    values.emplace("rack", fmt::format("\"rack{}\"", node_index / kReplicaCount % settings.rack_count + 1));
  if (!settings.admin_password.empty()) {
    values.insert({{"authentication.superuser_name", fmt::format("\"{}\"", kLocalAdminUser)},
                   {"authentication.superuser_password", fmt::format("\"{}\"", settings.admin_password)}});
  }
  std::string text = "# Written by `tidemark local start`, which replaces this file when its options change.\n";
  for (const auto& [key, value] : values) text += fmt::format("{} = {}\n", key, value);
  return text;
}

}  // namespace tidemark::cli
