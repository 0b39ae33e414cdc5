#pragma once

#include <optional>
#include <string>

#include "server/admin/http_server.h"

namespace tidemark::server {

// Returns the response that refuses `request`, or nullopt if it may proceed.
//
// With a `token`, the request must present it as a bearer token, or as the password of basic authentication. Without
// one, the listener is on loopback, and the Host header must name loopback too, so that no web page reaches the
// endpoint through DNS rebinding. A POST must be JSON, which a page of another origin cannot send.
std::optional<HttpResponse> check_request(const HttpRequest& request, const std::string& token);

}  // namespace tidemark::server
