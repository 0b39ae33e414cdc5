#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <list>
#include <thread>
#include <vector>

#include "test_helpers.h"

namespace tidemark::net {

// Forwards TCP and UDP from its own loopback address to `target`, slowly enough to count as a WAN. It sends each
// datagram twice, and then an earlier one again, which may belong to a closed connection.
class FaultyPath {
 public:
  explicit FaultyPath(const SocketAddress& target) : target_(target) {}

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  [[nodiscard]] size_t get_datagram_count() const { return datagram_count_; }

  // Returns once all current connections are closed.
  void reset_connections() {
    is_reset_requested_ = true;
    wait_until([this] { return !is_reset_requested_; });
  }

 private:
  static constexpr auto kStepInterval = std::chrono::milliseconds(8);

  struct Side {
    FileDescriptor socket;
    std::string unsent_bytes;
  };

  // Sends the bytes of the previous step, and receives those for the next. Returns false once `source` is closed.
  bool forward_bytes(Side& source, Side& destination) {
    std::string& bytes = destination.unsent_bytes;
    const ssize_t sent_count = ::send(destination.socket.get_value(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent_count > 0) bytes.erase(0, sent_count);
    const ssize_t count = ::recv(source.socket.get_value(), buffer_.data(), buffer_.size(), 0);
    if (count > 0) bytes.append(buffer_.data(), count);
    return count > 0 || (count < 0 && errno == EAGAIN);
  }

  void forward_streams() {
    if (is_reset_requested_) {
      connections_.clear();
      is_reset_requested_ = false;
    }
    if (FileDescriptor socket(::accept4(listener_.get_value(), nullptr, nullptr, SOCK_NONBLOCK)); socket.is_valid()) {
      connections_.push_back({Side{std::move(socket)}, Side{open_connecting_socket(address_, target_).value()}});
    }
    std::erase_if(connections_, [this](std::array<Side, 2>& sides) {
      return !forward_bytes(sides[0], sides[1]) || !forward_bytes(sides[1], sides[0]);
    });
  }

  void forward_datagrams() {
    const int descriptor = datagram_sockets_.front().get_value();
    for (ssize_t count = 0; (count = ::recv(descriptor, buffer_.data(), buffer_.size(), 0)) > 0;) {
      datagrams_.emplace_back(buffer_.data(), count);
      const size_t last_index = datagram_count_++;
      for (const size_t index : {last_index, last_index, last_index / 2}) {
        ::sendto(descriptor, datagrams_[index].data(), datagrams_[index].size(), 0, target_.get_native_address(),
                 target_.get_native_size());
      }
    }
  }

  const SocketAddress target_;
  const SocketAddress address_ = find_free_address();
  const FileDescriptor listener_ = open_listening_socket(address_).value();
  const std::vector<FileDescriptor> datagram_sockets_ = open_datagram_sockets(address_, 1).value();
  std::list<std::array<Side, 2>> connections_;
  std::vector<std::string> datagrams_;
  std::array<char, 65536> buffer_{};
  std::atomic<size_t> datagram_count_ = 0;
  std::atomic<bool> is_reset_requested_ = false;
  std::jthread thread_{[this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      forward_datagrams();
      forward_streams();
      std::this_thread::sleep_for(kStepInterval);
    }
  }};
};

}  // namespace tidemark::net
