#include "server/admin/http_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/cord.h>
#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <map>
#include <memory>

#include "base/status_macros.h"
#include "format/release.h"
#include "net/tls.h"
#include "server/admin/http_stream.h"

namespace tidemark::server {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

// Enough to ask a whole unreachable region of a large cluster within one timeout, and below the usual descriptor limit.
constexpr size_t kMaxConcurrentCalls = 512;
// Timeouts count ticks, and a tick queues behind the work that is ready. So a caller that is short of CPU time starts
// its calls more slowly, instead of reporting that their servers did not answer.
constexpr Duration kTickInterval = std::chrono::milliseconds(20);
constexpr size_t kMaxStartsPerTick = 16;
constexpr const char* kStatusCodePayload = "tidemark/http_status_code";

// One request and its response.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(asio::io_context& io_context, asio::ssl::context* tls_context, Callback<absl::StatusOr<std::string>> on_done)
      : stream_(asio::ip::tcp::socket(io_context), tls_context), on_done_(std::move(on_done)) {}

  void start_call(const HttpCall& call, const std::string& token) {
    request_ = {call.json_body ? http::verb::post : http::verb::get, call.path, 11, call.json_body.value_or("")};
    request_.set(http::field::host, format_address(call.address));
    request_.set(kFormatHeader, std::to_string(format::kNewestFormat));
    if (!token.empty()) request_.set(http::field::authorization, "Bearer " + token);
    if (call.json_body) request_.set(http::field::content_type, "application/json");
    request_.prepare_payload();
    parser_.body_limit(kMaxHttpBodyBytes);
    buffer_.reserve(kHttpReadBytes);
    remaining_time_ = call.timeout;
    stream_.get_tcp_stream().async_connect(
        asio::ip::tcp::endpoint(asio::ip::make_address(call.address.host), call.address.port),
        make_handler(&Exchange::start_handshake));
  }

  void handle_tick() {
    remaining_time_ -= kTickInterval;
    if (has_timed_out()) stream_.get_tcp_stream().close();
  }

 private:
  [[nodiscard]] bool has_timed_out() const { return remaining_time_ < Duration::zero(); }

  // Calls `step` unless the operation failed.
  struct StepHandler {
    std::shared_ptr<Exchange> exchange;
    void (Exchange::*step)();

    void operator()(error_code error, size_t /*size_bytes*/ = 0) const {
      if (!error) return (*exchange.*step)();
      std::string reason = exchange->has_timed_out() ? "timed out" : error.message();
      if (const char* cause = exchange->stream_.find_certificate_error()) reason += fmt::format(": {}", cause);
      exchange->on_done_(absl::UnavailableError(
          fmt::format("no response from {}: {}", std::string(exchange->request_[http::field::host]), reason)));
    }
  };

  StepHandler make_handler(void (Exchange::*step)()) { return {shared_from_this(), step}; }

  void start_handshake() {
    stream_.start_handshake(asio::ssl::stream_base::client, make_handler(&Exchange::write_request));
  }
  void write_request() { http::async_write(stream_, request_, make_handler(&Exchange::read_response)); }
  void read_response() { http::async_read(stream_, buffer_, parser_, make_handler(&Exchange::report_response)); }

  void report_response() {
    http::response<http::string_body> response = parser_.release();
    if (response.result() == http::status::ok) return on_done_(std::move(response.body()));
    const absl::string_view message = absl::StripAsciiWhitespace(response.body());
    if (response.result() == http::status::unauthorized) return on_done_(absl::UnauthenticatedError(message));
    if (response.result() == http::status::not_found) return on_done_(absl::UnimplementedError(message));
    absl::Status status = absl::FailedPreconditionError(message);
    status.SetPayload(kStatusCodePayload, absl::Cord(std::to_string(response.result_int())));
    on_done_(status);
  }

  HttpStream stream_;
  Duration remaining_time_{};
  Callback<absl::StatusOr<std::string>> on_done_;
  http::request<http::string_body> request_;
  boost::beast::flat_buffer buffer_;
  http::response_parser<http::string_body> parser_;
};

// The CA signs only the nodes of one cluster, so, as between peers, the certificate's name is not checked.
absl::StatusOr<asio::ssl::context> load_tls_context(const std::string& ca_file) {
  asio::ssl::context context(asio::ssl::context::tlsv13_client);
  context.set_verify_mode(asio::ssl::verify_peer);
  TIDEMARK_RETURN_IF_ERROR(net::load_trust_anchors(context.native_handle(), ca_file));
  return context;
}

}  // namespace

unsigned get_http_status_code(const absl::Status& status) {
  const auto payload = status.GetPayload(kStatusCodePayload);
  return payload ? std::stoul(std::string(*payload)) : 0;
}

std::vector<absl::StatusOr<std::string>> make_http_calls(const HttpCredentials& credentials,
                                                         const std::vector<HttpCall>& calls) {
  std::vector<absl::StatusOr<std::string>> results(calls.size());
  std::optional<asio::ssl::context> tls_context = get_current_context(credentials.tls_context);
  if (!credentials.ca_file.empty()) {
    absl::StatusOr<asio::ssl::context> loaded = load_tls_context(credentials.ca_file);
    if (!loaded.ok()) return {calls.size(), loaded.status()};
    tls_context.emplace(*std::move(loaded));
  }
  asio::io_context io_context;
  asio::steady_timer timer(io_context);
  std::map<size_t, std::shared_ptr<Exchange>> running_exchanges;
  size_t next_index = 0;
  const auto is_finished = [&] { return next_index == calls.size() && running_exchanges.empty(); };
  std::function<void(size_t, const std::string&)> start_call = [&](size_t index, const std::string& token) {
    const bool has_alternate = !credentials.alternate_token.empty() && token != credentials.alternate_token;
    const auto on_done = [&, index, has_alternate](absl::StatusOr<std::string> result) {
      if (has_alternate && absl::IsUnauthenticated(result.status()))
        return start_call(index, credentials.alternate_token);
      results[index] = std::move(result);
      running_exchanges.erase(index);
      if (is_finished()) timer.cancel();
    };
    running_exchanges[index] = std::make_shared<Exchange>(io_context, tls_context ? &*tls_context : nullptr, on_done);
    running_exchanges[index]->start_call(calls[index], token);
  };
  std::function<void(error_code)> run_tick = [&](error_code /*error*/) {
    if (is_finished()) return;
    for (const auto& [index, exchange] : running_exchanges) exchange->handle_tick();
    const size_t start_count = std::min(kMaxStartsPerTick, kMaxConcurrentCalls - running_exchanges.size());
    const size_t end_index = std::min(calls.size(), next_index + start_count);
    for (; next_index < end_index; ++next_index)
      start_call(next_index, calls[next_index].token.value_or(credentials.token));
    timer.expires_after(kTickInterval);
    timer.async_wait(run_tick);
  };
  run_tick({});
  io_context.run();
  return results;
}

}  // namespace tidemark::server
