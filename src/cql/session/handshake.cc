#include "cql/session/handshake.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/protocol/request.h"
#include "cql/schema/catalog_error.h"
#include "cql/session/client_state.h"

namespace tidemark::cql {
namespace {

using catalog::RolePointer;

// gocql 1.x accepts only authenticators that it knows by name.
constexpr std::string_view kAuthenticatorName = "org.apache.cassandra.auth.PasswordAuthenticator";
constexpr size_t kMaxLoggedReasonBytes = 512;
// Far above any role's name and password.
constexpr size_t kMaxQueuedLoginBytes = 2048;

absl::Status apply_startup_options(std::string_view body, ClientState& client) {
  TIDEMARK_ASSIGN_OR_RETURN(auto options, decode_startup(body));
  if (!options["CQL_VERSION"].starts_with("3.") && !options["CQL_VERSION"].starts_with("4.")) {
    return make_error(
        ErrorCode::kProtocolError,
        fmt::format("STARTUP needs a CQL_VERSION of at least 3.0.0, but has '{}'", options["CQL_VERSION"]));
  }
  const std::string_view compression = options["COMPRESSION"];
  if (!compression.empty() && compression != "lz4") {
    return make_error(ErrorCode::kProtocolError,
                      fmt::format("Unknown compression algorithm '{}': only lz4 is supported", compression));
  }
  client.is_lz4_enabled = !compression.empty();
  client.driver = find_driver_profile(options["DRIVER_NAME"], std::string(options["DRIVER_VERSION"]));
  return absl::OkStatus();
}

// Ends the connection, so that each further guess costs a new one.
void refuse_login(ClientRequest& request, std::string_view role_name, const absl::Status& error) {
  ClientState& client = *request.client;
  spdlog::warn("login failed: role={:?} client={} reason={:?}", role_name.substr(0, kMaxRoleNameBytes), client.address,
               std::string(error.message().substr(0, kMaxLoggedReasonBytes)));
  const bool is_transient =
      get_error_code(error) != ErrorCode::kBadCredentials && get_error_code(error) != ErrorCode::kProtocolError;
  if (is_transient && client.driver.is_login_error_final) return client.abort_handshake();
  client.has_failed = true;
  request.send_error(error);
}

void accept_login(ClientRequest& request, RolePointer role) {
  ClientState& client = *request.client;
  client.set_role(std::move(role));
  if (!client.reserve_connection()) {
    return refuse_login(
        request, client.role->descriptor.name(),
        make_error(ErrorCode::kOverloaded,
                   fmt::format("Role {} has reached its quota of max_connections={} on this node",
                               client.role->descriptor.name(), client.role_tenant->quotas.max_connections)));
  }
  client.handshake_state = HandshakeState::kReady;
  std::string body;
  append_value(body, Value::make_null());
  request.send_response(Opcode::kAuthSuccess, body);
}

// `role` is null if there is no such role; the answer and its delay are then those of a wrong password. If
// `read_status` is an error, `role` may be outdated, and a refusal reports that error instead of bad credentials.
void verify_credentials(const RequestPointer& request, const Credentials& credentials, const RolePointer& role,
                        const absl::Status& read_status = absl::OkStatus()) {
  const auto handle_result = [request, role, read_status,
                              role_name = credentials.role_name](const absl::StatusOr<bool>& is_match) {
    if (!is_match.ok()) return refuse_login(*request, role_name, is_match.status());
    if (*is_match && role->descriptor.can_login()) return accept_login(*request, role);
    if (!read_status.ok()) return refuse_login(*request, role_name, convert_catalog_error(read_status));
    refuse_login(*request, role_name,
                 make_error(ErrorCode::kBadCredentials,
                            *is_match ? fmt::format("{} is not permitted to log in", role_name)
                                      : fmt::format("Provided username {} and/or password are incorrect", role_name)));
  };
  LoopState& loop = request->client->loop;
  const bool is_configured_password = role == loop.node.superuser;
  const std::string& address = request->client->address;
  loop.node.password_service.start_verification({.client_host = address.substr(0, address.rfind(':')),
                                                 .role_name = credentials.role_name,
                                                 .password = credentials.password,
                                                 .password_hash = role ? role->descriptor.password_hash() : "",
                                                 .is_configured_password = is_configured_password},
                                                loop.bind_to_loop<bool>(handle_result));
}

// A node that is cut off still admits the roles that it has seen recently.
void load_cached_role(const RequestPointer& request, const Credentials& credentials, const absl::Status& read_status) {
  request->client->loop.catalog.load_role(credentials.role_name, catalog::Freshness::kCached,
                                          [request, credentials, read_status](const absl::StatusOr<RolePointer>& role) {
                                            verify_credentials(request, credentials, role.value_or(nullptr),
                                                               read_status);
                                          });
}

void load_login_role(const RequestPointer& request, const Credentials& credentials) {
  request->client->loop.catalog.load_role(credentials.role_name, catalog::Freshness::kStrong,
                                          [request, credentials](const absl::StatusOr<RolePointer>& role) {
                                            if (role.ok() || absl::IsNotFound(role.status()))
                                              return verify_credentials(request, credentials, role.value_or(nullptr));
                                            load_cached_role(request, credentials, role.status());
                                          });
}

}  // namespace

void handle_startup(ClientRequest& request) {
  ClientState& client = *request.client;
  const absl::Status status = apply_startup_options(request.get_body(), client);
  if (!status.ok()) return request.send_error(status);
  if (client.loop.node.options.is_authentication_enabled) {
    client.handshake_state = HandshakeState::kAwaitingCredentials;
    std::string body;
    append_short_bytes(body, kAuthenticatorName);
    return request.send_response(Opcode::kAuthenticate, body);
  }
  client.set_role(client.loop.node.superuser);
  client.handshake_state = HandshakeState::kReady;
  request.send_response(Opcode::kReady, {});
}

void handle_auth_response(const RequestPointer& request) {
  const absl::StatusOr<Credentials> credentials = decode_auth_response(request->get_body());
  if (!credentials.ok()) return refuse_login(*request, "", credentials.status());
  if (request->get_body().size() > kMaxQueuedLoginBytes) {
    return refuse_login(*request, credentials->role_name,
                        make_error(ErrorCode::kBadCredentials,
                                   fmt::format("The credentials exceed the limit of {} bytes", kMaxQueuedLoginBytes)));
  }
  request->client->handshake_state = HandshakeState::kVerifyingCredentials;
  const NodeState& node = request->client->loop.node;
  const bool is_superuser = credentials->role_name == node.options.superuser_name;
  if (is_superuser && node.password_service.is_same_password(credentials->password, node.options.superuser_password)) {
    return verify_credentials(request, *credentials, node.superuser);
  }
  if (is_superuser || credentials->role_name.empty() || credentials->role_name.size() > kMaxRoleNameBytes) {
    return verify_credentials(request, *credentials, nullptr);
  }
  load_login_role(request, *credentials);
}

void handle_register(ClientRequest& request) {
  const absl::StatusOr<std::vector<std::string_view>> event_types = decode_register(request.get_body());
  if (!event_types.ok()) return request.send_error(event_types.status());
  const absl::Status status = request.client->loop.event_publisher.add_subscription(*request.client, *event_types);
  if (!status.ok()) return request.send_error(status);
  request.send_response(Opcode::kReady, {});
}

}  // namespace tidemark::cql
