#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>

#include "base/scheduler.h"
#include "cluster/address.h"
#include "net/tls.h"

namespace tidemark::server {

struct HttpRequest {
  std::string method;
  std::string path;  // Without the query.
  std::string client_address;
  // Header values; empty if absent.
  std::string host;
  std::string authorization;
  std::string content_type;
  std::string newest_format;  // Of kFormatHeader.
  std::string body;
};

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// Called on the server's thread, and must not block. The callback may be called on any thread while the server exists.
using HttpHandler = std::function<void(HttpRequest, Callback<HttpResponse>)>;

// Returns the largest body, in bytes, that may follow the headers in `request`. Called on the server's thread.
using BodyLimiter = std::function<size_t(const HttpRequest& request)>;

// Serves one request per connection on its own thread. Bounds the number of connections, the size of a request and the
// time that a client may take.
class HttpServer {
 public:
  // `tls_context` is null for plain HTTP, and must outlive the server. Fails if the port is in use.
  static absl::StatusOr<std::unique_ptr<HttpServer>> start_server(const cluster::Address& address,
                                                                  const net::TlsContext* tls_context,
                                                                  HttpHandler handler, BodyLimiter body_limiter);

  virtual ~HttpServer() = default;

  // Passes all further requests to these functions, also those of open connections. Once it returns, the previous ones
  // are no longer called. The thread must be running.
  virtual void replace_handler(HttpHandler handler, BodyLimiter body_limiter) = 0;

  // Joins the thread. Callbacks may still be called or destroyed afterwards, but not after the destructor.
  virtual void stop_thread() = 0;
};

}  // namespace tidemark::server
