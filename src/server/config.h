#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/synchronized_value.h"
#include "cluster/address.h"
#include "cluster/cluster_record.h"
#include "cluster/rebalance_options.h"
#include "cql/session/session_options.h"

namespace tidemark::server {

using cluster::Address;

// The table [tls]. All three keys are set or none. With them, the CQL and admin listeners use TLS, and peers use mutual
// TLS with certificates that `ca_file` signed.
struct TlsConfig {
  std::string ca_file;           // ca_file = "ca.pem"
  std::string certificate_file;  // certificate_file = "node.pem"
  std::string private_key_file;  // private_key_file = "node.key"

  [[nodiscard]] bool is_enabled() const { return !ca_file.empty(); }
};

// The table [admin]. If `token` is set, every admin request but /health and /ready must present one of them.
struct AdminTokens {
  std::string token;            // token = "..."
  std::string alternate_token;  // alternate_token = "...": equally valid, for a rotation.
  std::string read_only_token;  // read_only_token = "...": for status and metrics.
};

// What SIGHUP replaces in a node's outgoing admin calls.
struct ReloadedCredentials {
  AdminTokens admin_tokens;
  std::string ca_file;
};

// A node's validated configuration. The comments give the TOML keys; docs/configuration.md is the reference. Relative
// paths are resolved against the directory of the file.
struct Config {
  NodeId node_id{};                             // node_id = 1 (required)
  std::string data_directory;                   // data_directory = "data" (required)
  size_t loop_count = 0;                        // loop_count = 4 (default: the usable cores; never zero after parsing)
  size_t memory_limit_bytes = size_t{2} << 30;  // memory_limit_mib = 2048
  uint64_t log_cap_bytes = uint64_t{16} << 30;  // log_cap_mib = 16384
  std::chrono::microseconds log_commit_interval{0};     // log_commit_interval_micros = 0
  std::chrono::seconds scrub_interval{3600};            // scrub_interval_seconds = 3600
  std::chrono::milliseconds timely_age{30};             // timely_age_ms = 30
  std::optional<std::chrono::milliseconds> link_floor;  // link_floor_ms

  std::string rack;  // rack = "r12"

  // dedicated_cores = [1, 2, 3]: empty, or one core for each loop and then one for the log writer.
  std::vector<int> dedicated_cores;
  std::chrono::microseconds poll_duration{0};  // busy_poll_micros = 0

  // The listeners. Each defaults to the address of this node's entry in [[cluster.members]]. The member's addresses are
  // the advertised ones, which others dial, so set these keys where a proxy or NAT makes the two differ.
  Address cql_address;    // cql_address = "127.0.0.1:9042"
  Address peer_address;   // peer_address = "127.0.0.1:7000"
  Address admin_address;  // admin_address = "127.0.0.1:7080"

  // The table [cluster], identical on all founding members:
  //   name = "production"
  //   regions = ["east", "west", "europe"]
  //   [[cluster.members]], once for each founding member:
  //     node_id = 1, region = "east", cql_address = "...", peer_address = "...", admin_address = "..."
  // It has no members if `seeds` is set.
  cluster::ClusterRecord founding_record;
  // [cluster] initial_format = 3: the format in which `tidemark init` founds the cluster.
  format::FormatVersion initial_format = format::kNewestFormat;
  // [cluster] seeds = ["10.0.0.1:7080"]: the admin addresses from which a member without a stored cluster record
  // fetches it. Replaces `name`, `regions` and `members`, and requires the three listener keys.
  std::vector<Address> seeds;
  // With seeds, what a node that is no member yet registers with: region = "east", and advertised_cql_address,
  // advertised_peer_address and advertised_admin_address, which default to the listeners.
  std::string region_name;
  cluster::Member advertised_member;  // Has no region index.

  // [rebalance] max_moves_per_node = 4, replacement_delay_seconds = 1800, move_mib_per_second = 32
  cluster::RebalanceOptions rebalance;
  uint64_t move_bytes_per_second = uint64_t{32} << 20;

  // [authentication] superuser_name = "admin", superuser_password = "..."; the table enables authentication.
  // [quotas] max_requests_per_second, max_tables_per_keyspace, max_connections, max_prepared_mib.
  cql::SessionOptions session;

  TlsConfig tls;

  AdminTokens admin_tokens;
  // NodeSecurity sets it on SIGHUP.
  std::shared_ptr<SynchronizedValue<std::optional<ReloadedCredentials>>> reloaded_credentials =
      std::make_shared<SynchronizedValue<std::optional<ReloadedCredentials>>>(std::nullopt);

  std::string path;  // Of the file.
  // The TOML text of each top-level key that is read only at start-up: all but [tls] and [admin].
  std::map<std::string, std::string> startup_values;
};

// Returns InvalidArgument with one line that names the file and the offending key. Requires [authentication], [tls] and
// the admin token unless every listener is on loopback.
absl::StatusOr<Config> load_config(const std::string& path);

// As load_config, for `text` as the contents of the file at `path`.
absl::StatusOr<Config> parse_config(std::string_view text, const std::string& path);

}  // namespace tidemark::server
