#include "net/connection.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

namespace tidemark::net {
namespace {

// A backlog of this size may have closed the receive window, so that more stale bytes follow from the sender's buffers.
constexpr size_t kFullWindowBytes = size_t{32} << 10;
constexpr Duration kSenderBacklogGrace = std::chrono::milliseconds(500);
// A shorter pause of reading is not worth a system call.
constexpr Duration kMinMeasuredPause = std::chrono::milliseconds(5);
// Neither is a shorter interval of arrival.
constexpr Duration kMinCheckedInterval = std::chrono::milliseconds(25);

bool is_closed_by_peer(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  return ::poll(&request, 1, 0) != 0;
}

}  // namespace

void reset_buffer(std::string& buffer, size_t max_capacity_bytes) {
  buffer.clear();
  if (buffer.capacity() > max_capacity_bytes) buffer.shrink_to_fit();
}

Connection::Connection(FileDescriptor socket, std::unique_ptr<TlsSession> tls)
    : socket_(std::move(socket)), tls_(std::move(tls)) {}

Connection::~Connection() { detach_from_loop(); }

void Connection::attach_to_loop(EventLoop& loop, ConnectionHandler& handler) {
  loop_ = &loop;
  handler_ = &handler;
  registered_events_ = EPOLLIN;
  backlog_time_ = loop.get_iteration_time();
  arrival_bound_.record_queue(backlog_time_, 0);  // A client awaits the answer to its handshake.
  loop.add_descriptor(socket_.get_value(), registered_events_, *this);
  request_flush();
}

void Connection::detach_from_loop() {
  if (loop_ == nullptr) return;
  if (std::exchange(is_flush_requested_, false)) loop_->cancel_flush(*this);
  std::exchange(loop_, nullptr)->remove_descriptor(socket_.get_value(), *this);
}

void Connection::request_flush() {
  if (loop_ != nullptr && !std::exchange(is_flush_requested_, true)) loop_->request_flush(*this);
}

void Connection::set_reading_paused(bool is_paused) {
  if (loop_ == nullptr || std::exchange(is_reading_paused_, is_paused) == is_paused) return;
  if (is_paused) {
    pause_time_ = loop_->get_iteration_time();
  } else {
    backlog_time_ = loop_->get_iteration_time();
    if (backlog_time_ - pause_time_ > kMinMeasuredPause) {
      const bool has_input = record_queued_bytes();
      if (backlog_time_ - pause_time_ > EventLoop::kStallThreshold) is_resuming_late_ = has_input;
    }
  }
  update_events();
}

bool Connection::record_queued_bytes() {
  const MonotonicTime time = loop_->get_time();
  int queued_bytes = 0;
  if (::ioctl(socket_.get_value(), FIONREAD, &queued_bytes) != 0) return false;
  arrival_bound_.record_queue(time, static_cast<size_t>(queued_bytes));
  return queued_bytes > 0;
}

uint64_t Connection::count_delivered_bytes() const {
  int queued_bytes = 0;
  if (::ioctl(socket_.get_value(), TIOCOUTQ, &queued_bytes) != 0) return total_sent_bytes_;
  return total_sent_bytes_ - static_cast<uint64_t>(queued_bytes);
}

void Connection::close_connection(absl::Status reason) {
  close_reason_.Update(std::move(reason));
  request_flush();
}

void Connection::shut_down_output() {
  is_shutting_down_ = true;
  request_flush();
}

void Connection::handle_events(uint32_t events) {
  if ((events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0 && close_reason_.ok()) read_input();
  if ((events & EPOLLOUT) != 0) request_flush();
}

void Connection::read_input() {
  const std::span<char> buffer = loop_->get_read_buffer();
  const size_t limit_bytes = std::min(buffer.size(), handler_->get_input_limit());
  ReceiveClock::Portions portions;
  const ssize_t size_bytes = receive_clock_ ? receive_clock_->receive_bytes(buffer.first(limit_bytes), portions)
                                            : ::recv(socket_.get_value(), buffer.data(), limit_bytes, 0);
  if (size_bytes < 0) {
    if (errno != EAGAIN && errno != EINTR) close_connection(absl::ErrnoToStatus(errno, "cannot receive"));
    return;
  }
  if (size_bytes == 0) {
    close_connection(absl::UnavailableError("the other side closed the connection"));
    return;
  }
  if (std::exchange(is_resuming_late_, false) || loop_->is_stalled()) {
    const bool has_backlog = static_cast<size_t>(size_bytes) >= std::min(kFullWindowBytes, limit_bytes);
    const Duration grace = has_backlog ? kSenderBacklogGrace : Duration::zero();
    stale_input_deadline_ = std::max(stale_input_deadline_, loop_->get_iteration_time() + grace);
    if (loop_->is_stalled()) stalled_input_deadline_ = stale_input_deadline_;
  }
  if (!receive_clock_) return deliver_input({buffer.data(), static_cast<size_t>(size_bytes)});
  // A later poll would have reported the input, and this socket would have been read again.
  if (loop_->get_handled_time() >= backlog_time_) arrival_bound_.record_queue(loop_->get_handled_time(), 0);
  const bool is_drained = static_cast<size_t>(size_bytes) < limit_bytes;
  for (const ReceiveClock::Portion& portion : portions) {
    receive_time_ = portion.receive_time;
    // The kernel merges a FIN into the last queued segment, which then has the timestamp of the FIN.
    is_last_portion_ =
        is_drained && &portion == &portions.back() &&
        (receive_time_ <= get_min_receive_time() + kMinCheckedInterval || !is_closed_by_peer(socket_.get_value()));
    if (close_reason_.ok()) deliver_input(portion.bytes);
    arrival_bound_.consume_bytes(portion.bytes.size());
  }
  if (is_drained) return arrival_bound_.record_queue(loop_->get_iteration_time(), 0);
  backlog_time_ = loop_->get_iteration_time();
  record_queued_bytes();
}

void Connection::deliver_input(std::string_view bytes) {
  if (tls_ == nullptr) {
    handler_->handle_input(bytes);
    return;
  }
  const bool was_established = tls_->is_established();
  absl::Status status = tls_->decrypt_bytes(bytes, plaintext_);
  if (!status.ok()) is_last_portion_ = false;  // An alert, such as close_notify, has followed the plaintext.
  if (!plaintext_.empty()) handler_->handle_input(plaintext_);
  reset_tls_buffers();
  if (!status.ok()) close_connection(std::move(status));
  if (!was_established || tls_->has_pending_output()) request_flush();
}

void Connection::flush_output() {
  // is_flush_requested_ stays set meanwhile, so that the handler's requests are absorbed by this flush.
  const bool was_blocked = get_unsent_bytes() > 0;
  if (was_blocked) write_output();
  if (get_unsent_bytes() == 0) {
    refill_output();
    write_output();
  }
  is_flush_requested_ = false;
  if (!close_reason_.ok()) {
    detach_from_loop();
    handler_->handle_close(absl::Status(close_reason_));  // A copy, because the handler may destroy this.
    return;
  }
  if (get_unsent_bytes() == 0 && std::exchange(is_shutting_down_, false)) ::shutdown(socket_.get_value(), SHUT_WR);
  update_events();
}

void Connection::refill_output() {
  if (tls_ == nullptr) {
    handler_->take_output(output_);
    return;
  }
  if (tls_->is_established()) handler_->take_output(plaintext_);
  close_reason_.Update(tls_->encrypt_bytes(plaintext_, output_));
  reset_tls_buffers();
}

void Connection::reset_tls_buffers() {
  reset_buffer(plaintext_, handler_->get_retention_limit());
  tls_->shrink_buffers(handler_->get_retention_limit());
}

void Connection::write_output() {
  if (output_.empty()) return;
  const ssize_t size_bytes = ::send(socket_.get_value(), &output_[sent_bytes_], get_unsent_bytes(), MSG_NOSIGNAL);
  if (size_bytes < 0) {
    if (errno != EAGAIN && errno != EINTR) close_reason_.Update(absl::ErrnoToStatus(errno, "cannot send"));
    return;
  }
  sent_bytes_ += static_cast<size_t>(size_bytes);
  total_sent_bytes_ += static_cast<size_t>(size_bytes);
  if (get_unsent_bytes() > 0) return;
  reset_buffer(output_, handler_->get_retention_limit());
  sent_bytes_ = 0;
  handler_->handle_output_sent();
}

void Connection::update_events() {
  const bool has_output = get_unsent_bytes() > 0 || handler_->has_more_output();
  const uint32_t events = (is_reading_paused_ ? 0U : EPOLLIN) | (has_output ? EPOLLOUT : 0U);
  if (std::exchange(registered_events_, events) != events) loop_->modify_descriptor(socket_.get_value(), events, *this);
}

}  // namespace tidemark::net
