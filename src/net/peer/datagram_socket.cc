#include "net/peer/datagram_socket.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "net/socket.h"

namespace tidemark::net {
namespace {

constexpr size_t kMaxDatagramsPerRead = 64;
constexpr size_t kDatagramBufferBytes = 2048;
// One socket serves all peers, so a long iteration must be followed by more than one read.
constexpr int kMaxReadsPerEvent = 8;
constexpr Duration kOverflowDuration = std::chrono::seconds(1);

}  // namespace

DatagramSocket::DatagramSocket(EventLoop& loop, uint8_t loop_index, FileDescriptor socket)
    : loop_(loop), loop_index_(loop_index), socket_(std::move(socket)) {
  loop_.add_descriptor(socket_.get_value(), EPOLLIN, *this);
}

DatagramSocket::~DatagramSocket() { loop_.remove_descriptor(socket_.get_value(), *this); }

uint32_t DatagramSocket::register_stream(Receiver& receiver) {
  while (!receivers_.emplace(++next_stream_id_, &receiver).second) {
  }
  return next_stream_id_;
}

void DatagramSocket::send_datagram(const SocketAddress& destination, std::string_view datagram) {
  ::sendto(socket_.get_value(), datagram.data(), datagram.size(), 0, destination.get_native_address(),
           destination.get_native_size());
}

bool DatagramSocket::has_overflowed() {
  const uint32_t drop_count = get_drop_count(socket_.get_value());
  const MonotonicTime now = loop_.get_iteration_time();
  if (std::exchange(drop_count_, drop_count) != drop_count) overflow_end_time_ = now + kOverflowDuration;
  return now < overflow_end_time_;
}

void DatagramSocket::handle_events(uint32_t /*events*/) {
  for (int count = 0; count < kMaxReadsPerEvent; ++count) {
    if (!read_datagrams()) return;
  }
}

bool DatagramSocket::read_datagrams() {
  std::array<iovec, kMaxDatagramsPerRead> buffers{};
  std::array<mmsghdr, kMaxDatagramsPerRead> messages{};
  for (size_t index = 0; index < kMaxDatagramsPerRead; ++index) {
    buffers[index] = {&loop_.get_read_buffer()[index * kDatagramBufferBytes], kDatagramBufferBytes};
    messages[index].msg_hdr = {.msg_iov = &buffers[index], .msg_iovlen = 1};
  }
  const int datagram_count = ::recvmmsg(socket_.get_value(), messages.data(), messages.size(), 0, nullptr);
  for (int index = 0; index < datagram_count; ++index) {
    const std::string_view datagram(static_cast<const char*>(buffers[index].iov_base), messages[index].msg_len);
    const std::optional<DatagramHeader> header = read_datagram_header(datagram);
    if (!header) continue;
    if (const auto entry = receivers_.find(header->stream_id); entry != receivers_.end()) {
      (*entry->second)(*header, datagram);
    }
  }
  return datagram_count == kMaxDatagramsPerRead;
}

}  // namespace tidemark::net
