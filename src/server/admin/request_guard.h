#pragma once

#include <optional>
#include <string>

#include "format/release.h"
#include "server/admin/http_server.h"
#include "server/config.h"

namespace tidemark::server {

// Returns the response that refuses `request`, or nullopt if it may proceed.
//
// With `tokens`, the request must present one of them or `member_token`, as a bearer token or as the password of basic
// authentication. The read-only token permits no POST. Without tokens, the listener is on loopback, and the Host header
// must name loopback too, so that no web page reaches the endpoint through DNS rebinding. A POST must be JSON, which a
// page of another origin cannot send.
std::optional<HttpResponse> check_request(const HttpRequest& request, const AdminTokens& tokens,
                                          const std::string& member_token = "");

// Returns a refusal if `request` carries descriptors or records, and its program predates `active_format`. That program
// would silently drop the fields that it does not know.
std::optional<HttpResponse> check_request_format(const HttpRequest& request, format::FormatVersion active_format);

}  // namespace tidemark::server
