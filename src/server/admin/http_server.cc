#include "server/admin/http_server.h"

#include <absl/synchronization/notification.h>
#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <thread>

#include "base/status_macros.h"
#include "net/socket.h"
#include "server/admin/http_client.h"
#include "server/admin/http_stream.h"
#include "server/cluster_view.h"

namespace tidemark::server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMaxConnectionCount = 256;
// At kMaxConnectionCount, connections that have sent no complete request for this long are closed.
constexpr Duration kOverloadRequestTimeout = std::chrono::milliseconds(500);
constexpr Duration kTransferTimeout = std::chrono::seconds(10);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(50);
// A body above the first size stays in its socket while those of the unanswered requests have reached the second.
constexpr size_t kUncountedBodyBytes = size_t{64} << 10;
constexpr size_t kMaxTotalBodyBytes = size_t{16} << 20;
constexpr Duration kBodyPollInterval = std::chrono::milliseconds(5);

// What the connections of a server share.
struct ServerState {
  HttpHandler handler;
  BodyLimiter body_limiter;
  const net::TlsContext* tls_context = nullptr;
  size_t body_bytes = 0;  // Used only on the server's thread.
};

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, ServerState& state)
      : state_(state),
        tls_context_(get_current_context(state.tls_context)),
        stream_(std::move(socket), tls_context_ ? &*tls_context_ : nullptr) {}

  void read_request() {
    parser_.body_limit(kMaxHttpBodyBytes);
    stream_.get_tcp_stream().expires_after(kTransferTimeout);
    stream_.start_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](error_code handshake_error) {
      if (handshake_error) return;
      http::async_read_header(self->stream_, self->buffer_, self->parser_,
                              [self](error_code error, size_t /*size_bytes*/) { self->read_body(error); });
    });
  }

  void close_if_idle() {
    if (is_evictable_ && std::chrono::steady_clock::now() - accept_time_ > kOverloadRequestTimeout)
      stream_.get_tcp_stream().close();
  }

 private:
  void read_body(error_code header_error) {
    if (header_error) return handle_request(header_error);
    const http::request<http::string_body>& header = parser_.get();
    const std::string target(header.target());
    request_ = {.method = std::string(header.method_string()),
                .path = target.substr(0, target.find('?')),
                .client_address = net::format_remote_address(stream_.get_tcp_stream().socket().native_handle()),
                .host = std::string(header[http::field::host]),
                .authorization = std::string(header[http::field::authorization]),
                .content_type = std::string(header[http::field::content_type]),
                .newest_format = std::string(header[kFormatHeader])};
    const size_t limit_bytes = state_.body_limiter(request_);
    if (parser_.content_length().value_or(0) > limit_bytes) return handle_request(http::error::body_limit);
    is_evictable_ = limit_bytes < kMaxHttpBodyBytes;  // That limit requires a token.
    parser_.body_limit(limit_bytes);                  // For a chunked body.
    reserve_body(parser_.chunked() ? limit_bytes : parser_.content_length().value_or(0),
                 std::chrono::steady_clock::now() + kTransferTimeout);
  }

  void reserve_body(size_t size_bytes, MonotonicTime deadline) {
    if (!stream_.get_tcp_stream().socket().is_open()) return;
    if (size_bytes <= kUncountedBodyBytes) return receive_body();
    if (state_.body_bytes < kMaxTotalBodyBytes) {
      body_bytes_ = size_bytes;
      state_.body_bytes += size_bytes;
      stream_.get_tcp_stream().expires_after(kTransferTimeout);
      return receive_body();
    }
    if (std::chrono::steady_clock::now() >= deadline)
      return write_response({503, "other requests hold the node's memory for request bodies\n"});
    poll_timer_.expires_after(kBodyPollInterval);
    poll_timer_.async_wait([self = shared_from_this(), size_bytes, deadline](error_code /*error*/) {
      self->reserve_body(size_bytes, deadline);
    });
  }

  void receive_body() {
    buffer_.reserve(kHttpReadBytes);
    http::async_read(stream_, buffer_, parser_, [self = shared_from_this()](error_code error, size_t /*size_bytes*/) {
      self->handle_request(error);
    });
  }

  void handle_request(error_code error) {
    is_evictable_ = false;
    if (error) return write_response({400, "bad request: " + error.message() + "\n"});
    request_.body = std::move(parser_.get().body());
    state_.handler(std::move(request_), [self = shared_from_this()](HttpResponse response) mutable {
      const auto executor = self->stream_.get_executor();
      asio::post(executor, [self = std::move(self), response = std::move(response)]() mutable {
        self->write_response(std::move(response));
      });
    });
  }

  void write_response(HttpResponse response) {
    state_.body_bytes -= std::exchange(body_bytes_, 0);
    response_.result(response.status_code);
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    response_.set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'");
    if (response_.result() == http::status::unauthorized) {
      response_.set(http::field::www_authenticate, R"(Basic realm="Tidemark")");
    }
    response_.keep_alive(false);
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    stream_.get_tcp_stream().expires_after(kTransferTimeout);
    http::async_write(stream_, response_, [self = shared_from_this()](error_code /*error*/, size_t /*size_bytes*/) {});
  }

  ServerState& state_;
  const MonotonicTime accept_time_ = std::chrono::steady_clock::now();
  bool is_evictable_ = true;
  std::optional<asio::ssl::context> tls_context_;
  HttpStream stream_;
  asio::steady_timer poll_timer_{stream_.get_executor()};
  size_t body_bytes_ = 0;  // This request's part of ServerState::body_bytes.
  boost::beast::flat_buffer buffer_;
  http::request_parser<http::string_body> parser_;
  HttpRequest request_;
  http::response<http::string_body> response_;
};

class Server final : public HttpServer {
 public:
  Server(const tcp& protocol, net::FileDescriptor socket, const net::TlsContext* tls_context, HttpHandler handler,
         BodyLimiter body_limiter)
      : state_{.handler = std::move(handler), .body_limiter = std::move(body_limiter), .tls_context = tls_context},
        acceptor_(io_context_, protocol, socket.release_value()) {
    accept_connection();
    thread_ = std::thread([this] { io_context_.run(); });
    pthread_setname_np(thread_.native_handle(), "admin");
  }

  ~Server() override { Server::stop_thread(); }

  void replace_handler(HttpHandler handler, BodyLimiter body_limiter) override {
    absl::Notification is_replaced;
    asio::post(io_context_, [&] {
      state_.handler = std::move(handler);
      state_.body_limiter = std::move(body_limiter);
      is_replaced.Notify();
    });
    is_replaced.WaitForNotification();
  }

  void stop_thread() override {
    io_context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  void accept_connection() {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() >= kMaxConnectionCount) {
      for (const auto& entry : connections_) {
        if (const auto connection = entry.lock()) connection->close_if_idle();
      }
      return accept_later();
    }
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      if (error) return accept_later();
      const auto connection = std::make_shared<Connection>(std::move(socket), state_);
      connections_.push_back(connection);
      connection->read_request();
      accept_connection();
    });
  }

  void accept_later() {
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait([this](error_code /*error*/) { accept_connection(); });
  }

  ServerState state_;
  asio::io_context io_context_;
  tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_{io_context_};
  std::deque<std::weak_ptr<Connection>> connections_;
  std::thread thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::start_server(const cluster::Address& address,
                                                                     const net::TlsContext* tls_context,
                                                                     HttpHandler handler, BodyLimiter body_limiter) {
  TIDEMARK_ASSIGN_OR_RETURN(net::FileDescriptor socket, net::open_listening_socket(make_socket_address(address)));
  const tcp protocol = asio::ip::make_address(address.host).is_v6() ? tcp::v6() : tcp::v4();
  return std::make_unique<Server>(protocol, std::move(socket), tls_context, std::move(handler),
                                  std::move(body_limiter));
}

}  // namespace tidemark::server
