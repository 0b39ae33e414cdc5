#include "net/connection.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "test_helpers.h"

namespace tidemark::net {
namespace {

// Echoes its input, with stale bytes replaced by '!'.
class ConnectionTest : public ::testing::Test, private ConnectionHandler {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    client_ = FileDescriptor(descriptors[0]);
    connection_ = std::make_unique<Connection>(FileDescriptor(descriptors[1]), nullptr);
    connection_->attach_to_loop(*loop_, *this);
    loop_->start_thread("test");
  }
  void TearDown() override { loop_->stop_thread(); }

  void send_text(std::string_view text) {
    ASSERT_TRUE(wait_until([&] {
      text.remove_prefix(std::max<ssize_t>(0, ::send(client_.get_value(), text.data(), text.size(), 0)));
      return text.empty();
    }));
  }

  std::string receive_text(size_t size_bytes) {
    std::string text(size_bytes, '\0');
    size_t offset = 0;
    EXPECT_TRUE(wait_until([&] {
      offset += std::max<ssize_t>(0, ::recv(client_.get_value(), &text[offset], size_bytes - offset, 0));
      return offset == size_bytes;
    }));
    return text;
  }

  // Retries, because a loaded machine may stall the loop.
  bool wait_for_fresh_echo() {
    return wait_until([&] {
      send_text("x");
      return receive_text(1) == "x";
    });
  }

  const std::unique_ptr<EventLoop> loop_ = EventLoop::create_loop().value();
  FileDescriptor client_;
  std::unique_ptr<Connection> connection_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> marks_stale_input_ = false;

 private:
  void handle_input(std::string_view bytes) override {
    output_ += marks_stale_input_ && connection_->is_input_stale() ? std::string(bytes.size(), '!') : bytes;
    connection_->request_flush();
  }
  void take_output(std::string& buffer) override { buffer.swap(output_); }
  void handle_close(const absl::Status& /*reason*/) override {
    connection_.reset();
    is_closed_ = true;
  }

  std::string output_;
};

TEST_F(ConnectionTest, KeepsOrderWhileTheSocketIsFull) {
  std::string text;
  for (int index = 0; text.size() < (size_t{4} << 20); ++index) text += std::to_string(index);
  send_text(text);
  EXPECT_TRUE(receive_text(text.size()) == text);
}

TEST_F(ConnectionTest, ReportsCloseByTheOtherSide) {
  client_ = {};
  EXPECT_TRUE(wait_until([&] { return is_closed_.load(); }));
}

TEST_F(ConnectionTest, MarksOnlyInputThatWaitedDuringStall) {
  marks_stale_input_ = true;
  loop_->run_task_and_wait([&] {
    send_text("abandoned");
    std::this_thread::sleep_for(EventLoop::kStallThreshold * 1.1);
    EXPECT_TRUE(loop_->is_stalled());
  });
  EXPECT_EQ(receive_text(9), "!!!!!!!!!");
  EXPECT_TRUE(wait_for_fresh_echo());
}

TEST_F(ConnectionTest, MarksInputThatWaitedDuringLongPause) {
  marks_stale_input_ = true;
  loop_->run_task_and_wait([&] {
    connection_->set_reading_paused(true);
    send_text("abandoned");
    loop_->schedule_task(EventLoop::kStallThreshold * 11 / 10, [&] { connection_->set_reading_paused(false); });
  });
  EXPECT_EQ(receive_text(9), "!!!!!!!!!");
  EXPECT_TRUE(wait_for_fresh_echo());
}

TEST(SocketTest, NamesAddressThatIsInUse) {
  const SocketAddress address = find_free_address();
  const FileDescriptor first = open_listening_socket(address).value();
  EXPECT_EQ(open_listening_socket(address).status().message(),
            "cannot listen on " + address.format_address() + ": Address already in use");
}

}  // namespace
}  // namespace tidemark::net
