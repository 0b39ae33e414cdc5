#include "net/receive_clock.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace tidemark::net {
namespace {

// Shorter waits in the socket buffer, and smaller steps of the wall clock, are ignored.
constexpr Duration kResolution = std::chrono::milliseconds(1);

// Bytes that have arrived within this time of the previous ones share one timestamp.
constexpr Duration kMaxPortionInterval = std::chrono::milliseconds(5);
// The number of waiting bytes is unknown, so each portion adds this fraction to the previous ones.
constexpr size_t kPortionGrowthDivisor = 5;
constexpr size_t kMinPortionBytes = 256;
constexpr size_t kMaxPortionCount = 36;

struct Control {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> bytes;
};

Duration to_duration(const timespec& time) { return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec); }

Duration read_wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

// The clock of the timestamps, which a library such as libfaketime does not shift.
Duration read_kernel_wall_time() {
  timespec time{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &time);
  return to_duration(time);
}

}  // namespace

ReceiveClock::ReceiveClock(int descriptor)
    : descriptor_(descriptor), wall_offset_(read_wall_time() - std::chrono::steady_clock::now().time_since_epoch()) {
  const int is_enabled = 1;
  ::setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
}

ssize_t ReceiveClock::receive_bytes(std::span<char> buffer, Portions& portions) {
  // NOLINTBEGIN(cppcoreguidelines-pro-type-member-init)
  std::array<iovec, kMaxPortionCount> vectors;
  std::array<Control, kMaxPortionCount> controls;
  std::array<mmsghdr, kMaxPortionCount> messages;
  // NOLINTEND(cppcoreguidelines-pro-type-member-init)
  const bool may_have_waited = std::chrono::steady_clock::now() - receive_time_ > kMaxPortionInterval;
  const size_t max_count = may_have_waited ? kMaxPortionCount : 1;
  unsigned count = 0;
  for (size_t offset = 0; offset < buffer.size(); offset += vectors[count++].iov_len) {
    const size_t max_bytes =
        count + 1 == max_count ? buffer.size() : std::max(kMinPortionBytes, offset / kPortionGrowthDivisor);
    vectors[count] = {&buffer[offset], std::min(max_bytes, buffer.size() - offset)};
    messages[count].msg_hdr = {.msg_iov = &vectors[count],
                               .msg_iovlen = 1,
                               .msg_control = controls[count].bytes.data(),
                               .msg_controllen = controls[count].bytes.size()};
  }
  const int message_count = ::recvmmsg(descriptor_, messages.data(), count, 0, nullptr);
  if (message_count < 0) return message_count;

  ClockReading reading = read_clocks();
  ssize_t size_bytes = 0;
  MonotonicTime first_time;  // Of the messages in the last portion.
  for (const mmsghdr& message : std::span(messages).first(message_count)) {
    if (message.msg_len == 0) break;
    size_bytes += message.msg_len;
    receive_time_ = std::max(receive_time_, get_receive_time(message.msg_hdr, reading));
    std::string_view bytes(static_cast<const char*>(message.msg_hdr.msg_iov->iov_base), message.msg_len);
    // A message is short if the socket was empty for a moment.
    if (!portions.empty() && receive_time_ - first_time <= kResolution &&
        portions.back().bytes.data() + portions.back().bytes.size() == bytes.data()) {
      bytes = {portions.back().bytes.data(), portions.back().bytes.size() + bytes.size()};
      portions.pop_back();
    } else {
      first_time = receive_time_;
    }
    portions.push_back({bytes, receive_time_});
  }
  return size_bytes;
}

ReceiveClock::ClockReading ReceiveClock::read_clocks() {
  const Duration wall_time = read_wall_time();
  const MonotonicTime now = std::chrono::steady_clock::now();
  const Duration previous_offset = std::exchange(wall_offset_, wall_time - now.time_since_epoch());
  // A forward step would make the bytes that arrived before it look older than they are.
  if (std::chrono::abs(wall_offset_ - previous_offset) > kResolution) step_wall_time_ = read_kernel_wall_time();
  return {now, wall_time};
}

MonotonicTime ReceiveClock::get_receive_time(const msghdr& message, ClockReading& reading) const {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_TIMESTAMPNS)
    return reading.time;
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
  const Duration receive_wall_time = to_duration(timestamp);
  if (receive_wall_time <= step_wall_time_ || std::chrono::abs(reading.wall_time - receive_wall_time) <= kResolution)
    return reading.time;
  if (!reading.kernel_offset) {
    // In this order, a pause between the two readings makes the bytes younger.
    const Duration kernel_wall_time = read_kernel_wall_time();
    reading.kernel_offset = std::chrono::steady_clock::now().time_since_epoch() - kernel_wall_time;
  }
  return std::min(reading.time, MonotonicTime(receive_wall_time + *reading.kernel_offset + kResolution));
}

}  // namespace tidemark::net
