#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/scheduler.h"
#include "cluster/address.h"
#include "net/tls.h"

namespace tidemark::server {

// Of any request or response. It admits the largest row block of a backup in base64.
inline constexpr size_t kMaxHttpBodyBytes = size_t{160} << 20;
// Beast reads only as much as its buffer holds, by default 512 bytes per system call.
inline constexpr size_t kHttpReadBytes = size_t{64} << 10;

// Every request names the newest format of its program in this header.
inline constexpr const char* kFormatHeader = "Tidemark-Format";
// The HTTP status of a request whose program is too old for the cluster's active format.
inline constexpr unsigned kUpgradeRequired = 426;

struct HttpCredentials {
  std::string token;    // Sent as a bearer token unless it is empty.
  std::string ca_file;  // If set, requests use TLS, and this CA must have signed the server's certificate.
  const net::TlsContext* tls_context = nullptr;  // A node's context for peers, instead of `ca_file`.
  std::string alternate_token;                   // If set, a call that is refused with status 401 is repeated with it.
};

struct HttpCall {
  cluster::Address address;
  std::string path;
  std::optional<std::string> json_body;        // POST with a body, GET without.
  Duration timeout = std::chrono::seconds(2);  // Excludes the time for which the caller is busy or stalled.
  std::optional<std::string> token;            // Replaces that of the credentials.
};

// Makes the calls concurrently, one connection each, and blocks until all have ended. Returns the bodies in the order
// of the calls. Errors: Unavailable if no response arrived in time, Unauthenticated for status 401,
// Unimplemented for 404, and FailedPrecondition, with the body as its message, for any other status but 200.
std::vector<absl::StatusOr<std::string>> make_http_calls(const HttpCredentials& credentials,
                                                         const std::vector<HttpCall>& calls);

// Returns the HTTP status behind a FailedPrecondition of make_http_calls, and zero for any other `status`.
unsigned get_http_status_code(const absl::Status& status);

inline absl::StatusOr<std::string> make_http_call(const HttpCredentials& credentials, const HttpCall& call) {
  return std::move(make_http_calls(credentials, {call}).front());
}

}  // namespace tidemark::server
