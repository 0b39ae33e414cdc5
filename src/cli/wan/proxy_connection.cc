#include "cli/wan/proxy_connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "net/socket.h"

namespace tidemark::cli {
namespace {

constexpr uint32_t kWatchedEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
// Bounds the throughput of one connection at this many bytes per one-way delay.
constexpr size_t kMaxInFlightBytes = size_t{32} << 20;
// What the socket buffers of a real path would absorb while the receiver does not read.
constexpr size_t kMaxBlockedBytes = size_t{4} << 20;
// Under a bandwidth cap, a connection queues about this much transmission time, so that it cannot starve the others.
constexpr Duration kMaxUplinkBacklog = std::chrono::milliseconds(2);
// Socket timestamps use the wall clock, so this bounds the effect of a step.
constexpr Duration kMaxTimestampAge = std::chrono::milliseconds(10);
constexpr size_t kMaxBuffersPerWrite = 64;
constexpr MonotonicTime kNever = MonotonicTime::max();

// Returns when `size_bytes`, offered at `now`, have left the uplink.
MonotonicTime reserve_uplink(UplinkIdleTime& idle_time, MonotonicTime now, size_t size_bytes, double bytes_per_second) {
  const auto transmission_time =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(size_bytes / bytes_per_second));
  MonotonicTime start_time = idle_time.load();
  while (!idle_time.compare_exchange_weak(start_time, std::max(start_time, now) + transmission_time)) {
  }
  return std::max(start_time, now) + transmission_time;
}

// Returns the result of recvmsg, and when the last of the bytes reached the socket. Counting the delay from the
// kernel's timestamp keeps this thread's wake-up latency out of it.
std::pair<ssize_t, MonotonicTime> receive_bytes(const net::FileDescriptor& socket, std::span<char> buffer) {
  iovec data{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t result = ::recvmsg(socket.get_value(), &message, 0);
  Duration age{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); result > 0 && header != nullptr) {
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
    age = std::chrono::system_clock::now().time_since_epoch() - std::chrono::seconds(timestamp.tv_sec) -
          Duration(timestamp.tv_nsec);
  }
  return {result, std::chrono::steady_clock::now() - std::clamp(age, Duration::zero(), kMaxTimestampAge)};
}

}  // namespace

ProxyConnection::Side::Side(ProxyConnection& owner, Endpoint endpoint)
    : owner(owner), endpoint(endpoint), queue(owner.loop_.generate_random()) {}

void ProxyConnection::Side::attach_socket(net::FileDescriptor new_socket) {
  socket = std::move(new_socket);
  const int is_enabled = 1;
  ::setsockopt(socket.get_value(), SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
  owner.loop_.add_descriptor(socket.get_value(), kWatchedEvents, *this);
}

void ProxyConnection::Side::handle_events(uint32_t events) {
  has_hung_up |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable |= has_hung_up || (events & EPOLLIN) != 0;
  is_writable |= (events & EPOLLOUT) != 0;
  owner.shared_from_this()->relay_bytes();
}

ProxyConnection::ProxyConnection(net::EventLoop& loop, net::FileDescriptor socket, Endpoint source, Endpoint target,
                                 std::function<void(ProxyConnection&)> on_finished)
    : loop_(loop), source_(*this, source), target_(*this, target), on_finished_(std::move(on_finished)) {
  source_.attach_socket(std::move(socket));
}

ProxyConnection::~ProxyConnection() {
  for (Side* side : {&source_, &target_}) {
    if (side->socket.is_valid()) loop_.remove_descriptor(side->socket.get_value(), *side);
  }
}

void ProxyConnection::apply_topology(const WanTopology& topology) {
  source_.conditions = topology.get_conditions(source_.endpoint.node_index, target_.endpoint.node_index);
  target_.conditions = topology.get_conditions(target_.endpoint.node_index, source_.endpoint.node_index);
  if (!has_dialed_ && !source_.conditions.is_cut && !target_.conditions.is_cut) {
    connect_target(topology.cql_port + kPeerPortOffset);
  }
  relay_bytes();
}

void ProxyConnection::prepare_reset() {
  const linger setting{.l_onoff = 1, .l_linger = 0};
  for (const Side* side : {&source_, &target_}) {
    ::setsockopt(side->socket.get_value(), SOL_SOCKET, SO_LINGER, &setting, sizeof(setting));
  }
}

void ProxyConnection::connect_target(int peer_port) {
  has_dialed_ = true;
  // The loopback handshake is immediate, so the first bytes and a refusal wait for the emulated one.
  target_.last_send_time = loop_.get_time() + source_.conditions.delay;
  source_.last_send_time = target_.last_send_time + target_.conditions.delay;
  auto socket = net::open_connecting_socket(get_node_address(source_.endpoint.node_index, 0),
                                            get_node_address(target_.endpoint.node_index, peer_port));
  if (socket.ok()) {
    target_.attach_socket(*std::move(socket));
  } else {
    target_.has_read_end = target_.has_failed = true;
    target_.queue.push_bytes({}, target_.last_send_time, target_.conditions);
  }
}

void ProxyConnection::relay_bytes() {
  if (!has_dialed_) {
    if (source_.has_hung_up) on_finished_(*this);
    return;
  }
  MonotonicTime deadline = kNever;
  for (auto [sender, receiver] : {std::pair(&source_, &target_), std::pair(&target_, &source_)}) {
    // Delivering first frees space in the queue; delivering again covers a link without delay.
    deliver_bytes(*sender, *receiver);
    deadline = std::min(deadline, read_bytes(*sender, *receiver));
    deadline = std::min(deadline, deliver_bytes(*sender, *receiver));
    if (sender->has_delivered_end && sender->has_failed) {
      prepare_reset();
      return on_finished_(*this);
    }
  }
  if (source_.has_delivered_end && target_.has_delivered_end) return on_finished_(*this);
  if (deadline < timer_.get_deadline()) timer_.set_deadline(deadline);
}

MonotonicTime ProxyConnection::read_bytes(Side& sender, const Side& receiver) {
  if (!sender.is_readable || sender.has_read_end) return kNever;
  const bool is_blocked = sender.conditions.is_cut || !receiver.is_writable;
  if (is_blocked && sender.queue.get_size_bytes() >= kMaxBlockedBytes) return kNever;
  if (sender.queue.get_size_bytes() >= kMaxInFlightBytes) return sender.queue.get_next_arrival();

  const MonotonicTime now = loop_.get_time();
  const double bytes_per_second = sender.conditions.bytes_per_second;
  std::span<char> buffer = loop_.get_read_buffer();
  if (bytes_per_second > 0) {
    if (sender.last_send_time > now + kMaxUplinkBacklog) return sender.last_send_time - kMaxUplinkBacklog;
    const auto backlog_bytes =
        static_cast<size_t>(bytes_per_second * std::chrono::duration<double>(kMaxUplinkBacklog).count());
    buffer = buffer.first(std::clamp(backlog_bytes, DelayQueue::kSegmentBytes, buffer.size()));
  }

  const auto [result, arrival_time] = receive_bytes(sender.socket, buffer);
  if (result < 0 && errno == EAGAIN) {
    sender.is_readable = false;
    return kNever;
  }
  const size_t size_bytes = std::max<ssize_t>(result, 0);
  sender.has_read_end = result <= 0;
  sender.has_failed |= result < 0;
  // A short read emptied the socket, and new bytes raise a new edge. A hang-up has raised its only one.
  sender.is_readable = size_bytes == buffer.size() || sender.has_hung_up;

  const MonotonicTime send_time =
      bytes_per_second > 0 ? reserve_uplink(*sender.endpoint.uplink_idle_time, now, size_bytes, bytes_per_second)
                           : arrival_time;
  sender.last_send_time = std::max(sender.last_send_time, send_time);
  sender.queue.push_bytes({buffer.data(), size_bytes}, sender.last_send_time, sender.conditions);
  return sender.is_readable ? now : kNever;
}

MonotonicTime ProxyConnection::deliver_bytes(Side& sender, Side& receiver) {
  if (sender.conditions.is_cut || sender.has_delivered_end) return kNever;
  const MonotonicTime now = loop_.get_time();
  std::array<iovec, kMaxBuffersPerWrite> buffers{};
  while (const size_t buffer_count = sender.queue.peek_arrived_bytes(now, buffers)) {
    if (receiver.has_failed) {
      sender.queue.pop_bytes(buffers[0].iov_len);
      continue;
    }
    if (!receiver.is_writable) return kNever;
    const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffer_count};
    const ssize_t result = ::sendmsg(receiver.socket.get_value(), &message, MSG_NOSIGNAL);
    if (result >= 0) {
      sender.queue.pop_bytes(result);
    } else if (errno == EAGAIN) {
      receiver.is_writable = false;
    } else {
      receiver.has_failed = true;
    }
  }
  if (!sender.queue.has_ended(now)) return sender.queue.get_next_arrival();
  // A shutdown would abort a connection attempt, and with it the hang-up event that ends this relay.
  if (!receiver.is_writable && !receiver.has_failed) return kNever;
  if (!sender.has_failed) ::shutdown(receiver.socket.get_value(), SHUT_WR);
  sender.has_delivered_end = true;
  return kNever;
}

}  // namespace tidemark::cli
