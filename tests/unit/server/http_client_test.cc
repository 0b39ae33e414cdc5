#include "server/admin/http_client.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <csignal>
#include <thread>

namespace tidemark::server {
namespace {

using namespace std::chrono_literals;
namespace asio = boost::asio;

constexpr Duration kTimeout = 2s;

class HttpClientTest : public testing::Test {
 protected:
  [[nodiscard]] HttpCall make_call(Duration timeout) const {
    return {.address = {"127.0.0.1", acceptor_.local_endpoint().port()}, .path = "/", .timeout = timeout};
  }

  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(HttpClientTest, EveryCallToSilentServerTimesOut) {
  const auto results = make_http_calls({}, std::vector(100, make_call(50ms)));
  ASSERT_EQ(results.size(), 100);
  for (const absl::StatusOr<std::string>& result : results) {
    EXPECT_THAT(std::string(result.status().message()), testing::EndsWith("timed out"));
  }
}

TEST_F(HttpClientTest, StallOfCallerDoesNotCountTowardTimeout) {
  static constexpr Duration kStallDuration = kTimeout + 200ms;
  const auto previous_handler = std::signal(SIGUSR1, [](int) { std::this_thread::sleep_for(kStallDuration); });
  std::thread server([&, caller = pthread_self()] {
    asio::ip::tcp::socket socket = acceptor_.accept();
    std::string request;
    asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
    pthread_kill(caller, SIGUSR1);
    std::this_thread::sleep_for(kStallDuration + 100ms);
    asio::write(socket, asio::buffer(std::string_view("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")));
  });
  const absl::StatusOr<std::string> body = make_http_call({}, make_call(kTimeout));
  server.join();
  EXPECT_NE(std::signal(SIGUSR1, previous_handler), SIG_ERR);
  EXPECT_EQ(body.value_or(body.status().ToString()), "ok");
}

}  // namespace
}  // namespace tidemark::server
