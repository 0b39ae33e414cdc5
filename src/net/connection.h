#pragma once

#include <absl/status/status.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/arrival_bound.h"
#include "net/event_loop.h"
#include "net/file_descriptor.h"
#include "net/receive_clock.h"
#include "net/tls.h"

namespace tidemark::net {

inline constexpr size_t kMaxRetainedBufferBytes = size_t{512} << 10;

// The protocol above a Connection. Only handle_close may destroy the connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // Consumes all of `bytes`, which are valid only during the call.
  virtual void handle_input(std::string_view bytes) = 0;

  // The most bytes to take from the socket in the next read. Nonzero.
  [[nodiscard]] virtual size_t get_input_limit() const { return SIZE_MAX; }

  // The largest capacity that each empty buffer of the connection keeps.
  [[nodiscard]] virtual size_t get_retention_limit() const { return kMaxRetainedBufferBytes; }

  // See EventLoop::enable_preemption.
  [[nodiscard]] virtual bool is_urgent() const { return false; }

  // Swaps the empty `buffer` with the pending output. Called after request_flush, once all earlier output is written.
  virtual void take_output(std::string& buffer) = 0;

  // All output that was taken has been passed to the kernel.
  virtual void handle_output_sent() {}

  // Whether take_output has left a part of the output, which a later loop iteration then takes.
  [[nodiscard]] virtual bool has_more_output() const { return false; }

  // The last call. The owner destroys the connection, here or later.
  virtual void handle_close(const absl::Status& reason) = 0;
};

// A TCP connection, optionally under TLS, that reads at most once and writes at most once per iteration of its event
// loop, unless it is urgent. It is created detached, and is used only on the loop to which it is attached.
class Connection final : private EventHandler, private Flushable {
 public:
  // `tls` is null for plaintext.
  Connection(FileDescriptor socket, std::unique_ptr<TlsSession> tls);
  ~Connection() override;

  void attach_to_loop(EventLoop& loop, ConnectionHandler& handler);

  // Afterwards another thread may attach the connection. Not called inside a call of the handler.
  void detach_from_loop();

  // Takes the handler's output at the end of this iteration, or when the socket has room again.
  void request_flush();

  // While paused, the kernel's buffers apply backpressure to the sender.
  void set_reading_paused(bool is_paused);

  // Calls handle_close at the end of this iteration, after one attempt to write the pending output.
  void close_connection(absl::Status reason);

  // Sends a FIN after the pending output. handle_close follows when the other side has closed too.
  void shut_down_output();

  // Whether the bytes passed to handle_input may have waited in a socket buffer while the loop was stalled, or while
  // reading was paused for as long as a stall.
  [[nodiscard]] bool is_input_stale() const { return loop_->get_iteration_time() <= stale_input_deadline_; }
  // The same, for the first cause only.
  [[nodiscard]] bool has_input_from_stall() const { return loop_->get_iteration_time() <= stalled_input_deadline_; }

  void enable_receive_times() { receive_clock_.emplace(socket_.get_value()); }
  // A time by which the bytes passed to handle_input had reached this machine.
  [[nodiscard]] MonotonicTime get_receive_time() const { return receive_clock_ ? receive_time_ : loop_->get_time(); }
  // None of them had arrived at this time. These two require enable_receive_times.
  [[nodiscard]] MonotonicTime get_min_receive_time() const { return arrival_bound_.get_min_time(); }
  // Whether their last byte arrived at get_receive_time(), and not before.
  [[nodiscard]] bool has_exact_end() const {
    return is_last_portion_ && (tls_ == nullptr || !tls_->has_pending_input());
  }

  // Output that was taken from the handler but is not in the kernel yet.
  [[nodiscard]] size_t get_unsent_bytes() const { return output_.size() - sent_bytes_; }

  [[nodiscard]] int get_descriptor() const { return socket_.get_value(); }

  // Returns how many bytes the other side's TCP stack has acknowledged. Makes a system call.
  [[nodiscard]] uint64_t count_delivered_bytes() const;

 private:
  void handle_events(uint32_t events) override;
  void flush_output() override;
  [[nodiscard]] bool is_urgent() const override { return handler_->is_urgent(); }
  void read_input();
  // Returns whether the socket has unread bytes.
  bool record_queued_bytes();
  void deliver_input(std::string_view bytes);
  void refill_output();
  void reset_tls_buffers();
  void write_output();
  void update_events();

  FileDescriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  std::optional<ReceiveClock> receive_clock_;
  EventLoop* loop_ = nullptr;
  ConnectionHandler* handler_ = nullptr;
  std::string output_;  // As it goes on the wire.
  size_t sent_bytes_ = 0;
  uint64_t total_sent_bytes_ = 0;
  std::string plaintext_;  // Scratch space under TLS.
  absl::Status close_reason_;
  MonotonicTime stale_input_deadline_;
  MonotonicTime stalled_input_deadline_;
  MonotonicTime pause_time_;
  MonotonicTime receive_time_;
  ArrivalBound arrival_bound_;
  MonotonicTime backlog_time_;    // When the socket was last left with input, or reading resumed.
  bool is_last_portion_ = false;  // Of a read that has emptied the socket.
  uint32_t registered_events_ = 0;
  bool is_flush_requested_ = false;
  bool is_reading_paused_ = false;
  bool is_resuming_late_ = false;
  bool is_shutting_down_ = false;
};

// Clears `buffer`, and frees its memory if a large message made it grow.
void reset_buffer(std::string& buffer, size_t max_capacity_bytes = kMaxRetainedBufferBytes);

}  // namespace tidemark::net
