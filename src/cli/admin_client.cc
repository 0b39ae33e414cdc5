#include "cli/admin_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "format/release.h"
#include "server/admin/json.h"
#include "server/status/diagnosis.h"
#include "server/status/node_states.h"
#include "storage/file_system.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxStatusAttemptCount = 3;
constexpr Duration kStatusTimeout = std::chrono::seconds(30);
constexpr Duration kOperationTimeout = std::chrono::minutes(10);

absl::StatusOr<std::string> read_token(const AdminOptions& options) {
  const char* variable = std::getenv("TIDEMARK_ADMIN_TOKEN");  // NOLINT(concurrency-mt-unsafe): no other thread runs.
  std::string text = variable == nullptr ? "" : variable;
  if (!options.token_file.empty()) {
    TIDEMARK_ASSIGN_OR_RETURN(text, storage::read_file(storage::get_posix_file_system(), options.token_file));
  }
  const std::string token(absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xef\xbb\xbf")));
  if (std::all_of(token.begin(), token.end(), absl::ascii_isgraph)) return token;
  return absl::InvalidArgumentError("the admin token must consist of printable ASCII characters");
}

}  // namespace

void add_admin_options(CLI::App& command, AdminOptions& options) {
  command.add_option("--admin", options.url, "The admin URL of any node, such as http://127.0.0.1:9044")->required();
  command.add_option("--ca-file", options.ca_file, "The cluster's CA certificate, for an https URL")
      ->envname("TIDEMARK_CA_FILE");
  command.add_option("--token-file", options.token_file, "Holds the admin token (default: $TIDEMARK_ADMIN_TOKEN)");
  command.add_flag("--json", options.prints_json, "Print JSON");
}

absl::StatusOr<AdminClient> AdminClient::create_client(const AdminOptions& options) {
  const std::string url = absl::StrReplaceAll(absl::AsciiStrToLower(options.url), {{"//localhost:", "//127.0.0.1:"}});
  absl::string_view address = absl::StripSuffix(url, "/");
  const bool uses_tls = absl::ConsumePrefix(&address, "https://");
  if (!uses_tls && !absl::ConsumePrefix(&address, "http://")) {
    return absl::InvalidArgumentError(fmt::format("--admin {:?} must start with http:// or https://", options.url));
  }
  if (uses_tls && options.ca_file.empty()) return absl::InvalidArgumentError("an https URL needs --ca-file");
  AdminClient client;
  TIDEMARK_ASSIGN_OR_RETURN(client.address_, cluster::parse_address(std::string(address)));
  if (!uses_tls && !is_loopback(client.address_)) {
    return absl::InvalidArgumentError("an admin endpoint that is not on loopback needs an https URL");
  }
  TIDEMARK_ASSIGN_OR_RETURN(client.credentials_.token, read_token(options));
  if (uses_tls) client.credentials_.ca_file = options.ca_file;
  return client;
}

absl::StatusOr<std::string> AdminClient::fetch_page(const std::string& path, Duration timeout) const {
  absl::StatusOr<std::string> body =
      make_http_call(credentials_, {.address = address_, .path = path, .timeout = timeout});
  if (absl::IsUnauthenticated(body.status())) {
    return absl::UnauthenticatedError("the admin token is missing or wrong; use --token-file or TIDEMARK_ADMIN_TOKEN");
  }
  return body;
}

absl::StatusOr<server::ClusterStatus> AdminClient::fetch_status() const {
  return server::decode_json<server::ClusterStatus>(fetch_page("/v1/status", kStatusTimeout));
}

absl::StatusOr<server::ClusterStatus> AdminClient::fetch_newest_status(
    const server::ClusterStatus& known_status) const {
  std::vector<server::NodeStatus> nodes(known_status.nodes().begin(), known_status.nodes().end());
  std::ranges::stable_sort(nodes, std::greater(), [](const server::NodeStatus& node) {
    return std::pair(node.state() == server::kServingState, node.newest_format());
  });
  absl::StatusOr<server::ClusterStatus> status;
  for (size_t index = 0; !status.ok() && index < std::min(nodes.size(), kMaxStatusAttemptCount); ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto address, cluster::parse_address(nodes[index].admin_address()));
    if (credentials_.token.empty() || may_send_token(address)) status = select_node(address).fetch_status();
  }
  return status.ok() ? status : fetch_status();
}

absl::StatusOr<server::RebalanceStatus> AdminClient::fetch_rebalance_status(
    const std::vector<std::string>& other_addresses) const {
  std::vector<server::HttpCall> calls = {{.address = address_, .path = "/v1/rebalance"}};
  for (const std::string& text : other_addresses) {
    TIDEMARK_ASSIGN_OR_RETURN(const cluster::Address address, cluster::parse_address(text));
    if (may_send_token(address)) calls.push_back({address, calls.front().path});
  }
  absl::StatusOr<server::RebalanceStatus> newest;
  for (const absl::StatusOr<std::string>& body : make_http_calls(credentials_, calls)) {
    auto status = server::decode_json<server::RebalanceStatus>(body);
    if (!newest.ok() || (status.ok() && status->record_revision() > newest->record_revision())) newest = status;
  }
  return newest;
}

std::vector<absl::StatusOr<std::string>> AdminClient::post_requests(const std::string& path,
                                                                    const std::vector<std::string>& bodies) const {
  std::vector<server::HttpCall> calls;
  calls.reserve(bodies.size());
  for (const std::string& body : bodies) calls.push_back({address_, path, body, kOperationTimeout});
  return make_http_calls(credentials_, calls);
}

std::vector<absl::StatusOr<std::string>> AdminClient::post_to_nodes(const std::vector<std::string>& addresses,
                                                                    const std::string& path, const std::string& body,
                                                                    Duration timeout) const {
  return call_nodes(addresses, {.path = path, .json_body = body, .timeout = timeout});
}

std::vector<absl::StatusOr<std::string>> AdminClient::fetch_from_nodes(const std::vector<std::string>& addresses,
                                                                       const std::string& path,
                                                                       Duration timeout) const {
  return call_nodes(addresses, {.path = path, .timeout = timeout});
}

std::vector<absl::StatusOr<std::string>> AdminClient::call_nodes(const std::vector<std::string>& addresses,
                                                                 const server::HttpCall& call) const {
  std::vector<server::HttpCall> calls;
  for (const std::string& text : addresses) {
    const absl::StatusOr<cluster::Address> address = cluster::parse_address(text);
    if (!address.ok()) return {addresses.size(), address.status()};
    calls.emplace_back(call).address = *address;
  }
  return make_http_calls(credentials_, calls);
}

AdminClient AdminClient::select_node(const cluster::Address& address) const {
  AdminClient client = *this;
  client.address_ = address;
  return client;
}

absl::StatusOr<std::string> AdminClient::post_request(const std::string& path, std::string body,
                                                      Duration timeout) const {
  return make_http_call(credentials_, {address_, path, std::move(body), timeout});
}

void print_json(const google::protobuf::Message& message) {
  fmt::print("{}", server::encode_json(message, /*is_indented=*/true));
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::string> lines(rows.size());
  for (size_t column = 0; column < rows.front().size(); ++column) {
    size_t width = 0;
    for (const auto& row : rows) width = std::max(width, absl::Utf8SafeCEscape(row[column]).size());
    for (size_t index = 0; index < rows.size(); ++index) {
      lines[index] += fmt::format("{:<{}}  ", absl::Utf8SafeCEscape(rows[index][column]), width);
    }
  }
  for (const std::string& line : lines) fmt::print("{}\n", std::string(absl::StripTrailingAsciiWhitespace(line)));
}

}  // namespace tidemark::cli
