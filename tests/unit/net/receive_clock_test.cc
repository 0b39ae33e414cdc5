#include "net/receive_clock.h"

#include <gtest/gtest.h>

#include "test_helpers.h"

namespace tidemark::net {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

// TCP may coalesce any two segments, whereas datagrams keep their timestamps.
TEST(ReceiveClockTest, EarlierBytesOfADelayedReadKeepTheirArrivalTime) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const FileDescriptor sender(descriptors[0]);
  const FileDescriptor receiver(descriptors[1]);
  ReceiveClock clock(receiver.get_value());
  ASSERT_EQ(::send(sender.get_value(), "first", 5, 0), 5);
  std::this_thread::sleep_for(500ms);
  const MonotonicTime second_send_time = steady_clock::now();
  ASSERT_EQ(::send(sender.get_value(), "second", 6, 0), 6);

  std::string buffer(4096, '\0');
  ReceiveClock::Portions portions;
  ASSERT_EQ(clock.receive_bytes(buffer, portions), 11);
  ASSERT_EQ(portions.size(), 2);
  EXPECT_EQ(portions[0].bytes, "first");
  EXPECT_EQ(portions[1].bytes, "second");
  EXPECT_GE(portions[1].receive_time, second_send_time);
  EXPECT_LT(portions[0].receive_time, portions[1].receive_time);
}

TEST(ReceiveClockTest, PortionsContainTheStreamAndNoByteIsDatedBeforeItsSending) {
  const SocketAddress address = find_free_address();
  const FileDescriptor listener = open_listening_socket(address).value();
  const FileDescriptor sender = open_connecting_socket(find_free_address(), address).value();
  int descriptor = -1;
  ASSERT_TRUE(wait_until([&] {
    descriptor = ::accept4(listener.get_value(), nullptr, nullptr, SOCK_NONBLOCK);
    return descriptor >= 0;
  }));
  const FileDescriptor receiver(descriptor);
  ReceiveClock clock(receiver.get_value());

  std::string sent;
  std::vector<MonotonicTime> send_times;  // By byte.
  std::string received;
  for (const size_t buffer_bytes : {1, 300, 5000, 256 << 10}) {
    for (int index = 0; index < 20; ++index) {
      const std::string bytes(1 + 97 * index, static_cast<char>('a' + index));
      sent += bytes;
      send_times.resize(sent.size(), steady_clock::now());
      ASSERT_EQ(::send(sender.get_value(), bytes.data(), bytes.size(), 0), bytes.size());
      std::this_thread::sleep_for(2ms);
    }
    std::string buffer(buffer_bytes, '\0');
    ASSERT_TRUE(wait_until([&] {
      for (ReceiveClock::Portions portions; clock.receive_bytes(buffer, portions) > 0; portions.clear()) {
        for (const ReceiveClock::Portion& portion : portions) {
          received += portion.bytes;
          EXPECT_GE(portion.receive_time, send_times.at(received.size() - 1));
        }
      }
      return received.size() == sent.size();
    }));
  }
  EXPECT_EQ(received, sent);
}

}  // namespace
}  // namespace tidemark::net
