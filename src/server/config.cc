#include "server/config.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <system_error>

#include "cluster/racks.h"
#include "server/config_table.h"
#include "server/memory_plan.h"

namespace tidemark::server {
namespace {

constexpr size_t kMaxConfigBytes = size_t{4} << 20;
constexpr int64_t kMaxLoopCount = kShardCount;
constexpr int64_t kMaxMebibytes = int64_t{1} << 30;
constexpr size_t kMinTokenLength = 16;

int64_t count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

void read_dedicated_cores(ConfigTable& root, Config& config) {
  config.dedicated_cores = root.read_integers("dedicated_cores", 0, CPU_SETSIZE - 1);
  const std::set<int> cores(config.dedicated_cores.begin(), config.dedicated_cores.end());
  if (cores.empty()) return;
  if (!root.has_key("loop_count")) config.loop_count = std::clamp<int64_t>(std::ssize(cores) - 1, 1, kMaxLoopCount);
  if (cores.size() != config.dedicated_cores.size() || cores.size() != config.loop_count + 1) {
    root.report_error(
        "dedicated_cores",
        fmt::format("must list {} different cores: one for each loop and one for the log", config.loop_count + 1));
  }
}

uint64_t read_size_bytes(ConfigTable& table, std::string_view key, int64_t min_mebibytes, uint64_t default_bytes) {
  return table.read_integer(key, min_mebibytes, kMaxMebibytes, default_bytes >> 20) << 20;
}

void read_resources(ConfigTable& root, Config& config) {
  config.memory_limit_bytes = read_size_bytes(root, "memory_limit_mib", 1, config.memory_limit_bytes);
  int64_t default_loop_count = std::min(count_usable_cores(), kMaxLoopCount);
  while (default_loop_count > 1 && get_min_memory_limit_bytes(default_loop_count) > config.memory_limit_bytes) {
    --default_loop_count;
  }
  config.loop_count = root.read_integer("loop_count", 1, kMaxLoopCount, default_loop_count);
  read_dedicated_cores(root, config);
  config.poll_duration = std::chrono::microseconds(root.read_integer("busy_poll_micros", 0, 100'000, 0));
  if (const size_t min_bytes = get_min_memory_limit_bytes(config.loop_count); config.memory_limit_bytes < min_bytes) {
    root.report_error("memory_limit_mib",
                      fmt::format("must be at least {} with loop_count = {}", min_bytes >> 20, config.loop_count));
  }
}

std::string read_path(ConfigTable& table, std::string_view key, const std::string& config_path) {
  return (std::filesystem::path(config_path).parent_path() / table.read_string(key)).lexically_normal();
}

cluster::Member read_member(ConfigTable& table, const std::vector<std::string>& region_names) {
  cluster::Member member;
  member.set_node_id(table.read_integer("node_id", 1, cluster::kMaxNodeId));
  const std::string region_name = table.read_string("region");
  const auto region = std::find(region_names.begin(), region_names.end(), region_name);
  if (region == region_names.end())
    table.report_error("region", fmt::format("is {:?}, which is not in cluster.regions", region_name));
  member.set_region(region - region_names.begin());
  member.set_cql_address(format_address(table.read_address("cql_address")));
  member.set_peer_address(format_address(table.read_address("peer_address")));
  member.set_admin_address(format_address(table.read_address("admin_address")));
  return member;
}

void read_cluster(ConfigTable& root, Config& config) {
  ConfigTable table = root.read_optional_table("cluster", {"name", "regions", "members", "initial_format", "seeds"});
  if (table.has_key("seeds")) {
    config.seeds = table.read_addresses("seeds");
    for (const std::string_view key : {"name", "regions", "members", "initial_format"}) {
      if (table.has_key(key)) table.report_error(key, "cannot be combined with cluster.seeds");
    }
    return;
  }
  std::string name = table.read_string("name");
  std::vector<std::string> regions = table.read_strings("regions");
  if (regions.size() != kReplicaCount) table.report_error("regions", "must name exactly three regions");
  regions.resize(kReplicaCount);
  std::vector<cluster::Member> members;
  for (ConfigTable& member :
       table.read_tables("members", {"node_id", "region", "cql_address", "peer_address", "admin_address"})) {
    members.push_back(read_member(member, regions));
  }
  config.initial_format = table.read_integer("initial_format", 1, format::kNewestFormat, config.initial_format);
  // Without the key, the configuration must have the hash that it had in releases whose default was the oldest format.
  auto record =
      cluster::create_founding_record(std::move(name), {regions[0], regions[1], regions[2]}, std::move(members),
                                      table.has_key("initial_format") ? config.initial_format : format::kOldestFormat);
  if (!record.ok()) {
    root.report_error("cluster", fmt::format("is invalid: {}", std::string(record.status().message())));
    return;
  }
  config.founding_record = *std::move(record);
  if (cluster::find_member(config.founding_record, config.node_id) == nullptr) {
    root.report_error("node_id", fmt::format("is {}, which is not in cluster.members", to_underlying(config.node_id)));
  }
}

void read_listeners(ConfigTable& root, Config& config) {
  const cluster::Member* found = cluster::find_member(config.founding_record, config.node_id);
  const cluster::Member member = found == nullptr ? cluster::Member{} : *found;
  const auto read_listener = [&root](std::string_view key, const std::string& advertised_address) {
    return root.has_key(key) || advertised_address.empty() ? root.read_address(key)
                                                           : cluster::parse_address(advertised_address).value();
  };
  config.cql_address = read_listener("cql_address", member.cql_address());
  config.peer_address = read_listener("peer_address", member.peer_address());
  config.admin_address = read_listener("admin_address", member.admin_address());
}

void read_registration(ConfigTable& root, Config& config) {
  for (const std::string_view key :
       {"region", "advertised_cql_address", "advertised_peer_address", "advertised_admin_address"}) {
    if (root.has_key(key) && config.seeds.empty()) root.report_error(key, "requires cluster.seeds");
  }
  if (root.has_key("region")) config.region_name = root.read_string("region");
  const auto read_advertised = [&root](std::string_view key, const Address& listener) {
    return format_address(root.has_key(key) ? root.read_address(key) : listener);
  };
  cluster::Member& member = config.advertised_member;
  member.set_node_id(to_underlying(config.node_id));
  member.set_cql_address(read_advertised("advertised_cql_address", config.cql_address));
  member.set_peer_address(read_advertised("advertised_peer_address", config.peer_address));
  member.set_admin_address(read_advertised("advertised_admin_address", config.admin_address));
}

void read_rebalance(ConfigTable& root, Config& config) {
  ConfigTable table =
      root.read_optional_table("rebalance", {"max_moves_per_node", "move_mib_per_second", "replacement_delay_seconds"});
  cluster::RebalanceOptions& options = config.rebalance;
  options.max_moves_per_node =
      static_cast<int>(table.read_integer("max_moves_per_node", 1, kShardCount, options.max_moves_per_node));
  options.max_small_moves_per_node =
      static_cast<int>(table.read_integer("max_moves_per_node", 1, kShardCount, options.max_small_moves_per_node));
  options.replacement_delay = std::chrono::seconds(
      table.read_integer("replacement_delay_seconds", 0, INT32_MAX, options.replacement_delay.count()));
  config.move_bytes_per_second = read_size_bytes(table, "move_mib_per_second", 1, config.move_bytes_per_second);
}

void read_quotas(ConfigTable& root, cql::TenantQuotas& quotas) {
  ConfigTable table = root.read_optional_table(
      "quotas", {"max_requests_per_second", "max_tables_per_keyspace", "max_connections", "max_prepared_mib"});
  quotas.max_requests_per_second =
      table.read_integer("max_requests_per_second", 0, INT32_MAX, quotas.max_requests_per_second);
  quotas.max_tables_per_keyspace =
      table.read_integer("max_tables_per_keyspace", 1, INT32_MAX, quotas.max_tables_per_keyspace);
  quotas.max_connections = table.read_integer("max_connections", 1, INT32_MAX, quotas.max_connections);
  quotas.max_prepared_bytes = read_size_bytes(table, "max_prepared_mib", 1, quotas.max_prepared_bytes);
}

std::string read_token(ConfigTable& admin, std::string_view key) {
  std::string token = admin.read_string(key);
  const bool is_printable =
      std::all_of(token.begin(), token.end(), [](char character) { return character > ' ' && character <= '~'; });
  if (token.size() < kMinTokenLength || !is_printable) {
    admin.report_error(key,
                       fmt::format("must have at least {} printable ASCII characters and no space", kMinTokenLength));
  }
  return token;
}

void read_admin_tokens(ConfigTable& root, AdminTokens& tokens) {
  ConfigTable admin = root.read_optional_table("admin", {"token", "alternate_token", "read_only_token"});
  if (!admin.is_present()) return;
  tokens.token = read_token(admin, "token");
  if (admin.has_key("alternate_token")) tokens.alternate_token = read_token(admin, "alternate_token");
  if (!admin.has_key("read_only_token")) return;
  tokens.read_only_token = read_token(admin, "read_only_token");
  if (tokens.read_only_token == tokens.token || tokens.read_only_token == tokens.alternate_token) {
    admin.report_error("read_only_token", "must differ from the other tokens");
  }
}

void read_security(ConfigTable& root, const std::string& path, Config& config) {
  ConfigTable authentication = root.read_optional_table("authentication", {"superuser_name", "superuser_password"});
  if (authentication.is_present()) {
    config.session.is_authentication_enabled = true;
    config.session.superuser_name = authentication.read_string("superuser_name");
    config.session.superuser_password = authentication.read_string("superuser_password");
  }
  ConfigTable tls = root.read_optional_table("tls", {"ca_file", "certificate_file", "private_key_file"});
  if (tls.is_present()) {
    config.tls = {read_path(tls, "ca_file", path), read_path(tls, "certificate_file", path),
                  read_path(tls, "private_key_file", path)};
  }
  read_admin_tokens(root, config.admin_tokens);
  for (const Address& listener : {config.cql_address, config.peer_address, config.admin_address}) {
    if (is_loopback(listener)) continue;
    for (const std::string_view key : {"authentication", "tls", "admin"}) {
      if (root.has_key(key)) continue;
      root.report_error(
          key, fmt::format("is required, because the listener {} is not on loopback", format_address(listener)));
    }
  }
}

absl::Status add_path(const std::string& path, std::string_view message) {
  return absl::InvalidArgumentError(fmt::format("{}: {}", path, message));
}

}  // namespace

absl::StatusOr<Config> parse_config(std::string_view text, const std::string& path) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    return add_path(path, "the file is encoded as UTF-16; save it as UTF-8");
  }
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    const size_t line_number = error.source().begin.line;
    const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
    const std::string& line = lines[std::clamp<size_t>(line_number, 1, lines.size()) - 1];
    std::string_view description = error.description();
    // After its colon, the description can quote the value.
    if (absl::StrContains(line, "password") || absl::StrContains(line, "token"))
      description = description.substr(0, description.find(':'));
    return add_path(path, fmt::format("line {}: {}", line_number, description));
  }
  absl::Status status;
  ConfigTable root(&document, "",
                   {"node_id",
                    "data_directory",
                    "loop_count",
                    "dedicated_cores",
                    "busy_poll_micros",
                    "memory_limit_mib",
                    "log_cap_mib",
                    "log_commit_interval_micros",
                    "scrub_interval_seconds",
                    "timely_age_ms",
                    "link_floor_ms",
                    "cql_address",
                    "peer_address",
                    "admin_address",
                    "region",
                    "rack",
                    "advertised_cql_address",
                    "advertised_peer_address",
                    "advertised_admin_address",
                    "cluster",
                    "rebalance",
                    "authentication",
                    "quotas",
                    "tls",
                    "admin"},
                   status);
  Config config;
  config.node_id = NodeId(root.read_integer("node_id", 1, cluster::kMaxNodeId));
  config.data_directory = read_path(root, "data_directory", path);
  if (root.has_key("rack")) config.rack = root.read_string("rack");
  if (const absl::Status validity = cluster::validate_rack(config.rack); !validity.ok())
    root.report_error("rack", std::string(validity.message()));
  read_resources(root, config);
  config.log_cap_bytes = read_size_bytes(root, "log_cap_mib", 1, config.log_cap_bytes);
  config.log_commit_interval =
      std::chrono::microseconds(root.read_integer("log_commit_interval_micros", 0, 100'000, 0));
  config.timely_age = std::chrono::milliseconds(root.read_integer("timely_age_ms", 1, 200, config.timely_age.count()));
  if (const int64_t floor_ms = root.read_integer("link_floor_ms", 0, 20, -1); floor_ms >= 0)
    config.link_floor = std::chrono::milliseconds(floor_ms);
  config.scrub_interval =
      std::chrono::seconds(root.read_integer("scrub_interval_seconds", 1, INT32_MAX, config.scrub_interval.count()));
  read_cluster(root, config);
  read_listeners(root, config);
  read_registration(root, config);
  read_rebalance(root, config);
  read_quotas(root, config.session.tenant_quotas);
  read_security(root, path, config);
  if (!status.ok()) return add_path(path, std::string(status.message()));
  config.path = path;
  for (const auto& [key, value] : document) {
    if (key == "tls" || key == "admin") continue;
    config.startup_values[std::string(key.str())] = (std::ostringstream() << toml::node_view(value)).str();
  }
  return config;
}

absl::StatusOr<Config> load_config(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxConfigBytes + 1, '\0');
  if (file) file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (file.good()) return add_path(path, fmt::format("the file is larger than {} bytes", kMaxConfigBytes));
  if (!file.eof()) return add_path(path, std::generic_category().message(errno));
  text.resize(file.gcount());
  return parse_config(text, path);
}

}  // namespace tidemark::server
