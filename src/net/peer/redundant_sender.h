#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "base/scheduler.h"
#include "base/timer.h"
#include "net/peer/datagram_codec.h"
#include "net/peer/path_mtu_prober.h"
#include "net/peer/stall_estimate.h"

namespace tidemark::net {

// Chooses the path for each byte of a stream on a WAN, where a lost TCP segment delays every later byte by a round trip
// and shrinks the congestion window. See journal/packet-loss.md.
//   No recent loss:  TCP only.
//   Little loss, or full-size datagrams not known to arrive:  TCP, and two datagrams.
//   Repeated loss:  two datagrams, with its own window and go-back-N retransmission. An idle TCP also gets any
//                   large backlog, which it may deliver sooner. A busy stream sends three datagrams.
// Invariant: before a byte goes to TCP, every earlier one has gone to TCP or is acknowledged. Performs no I/O.
class RedundantSender {
 public:
  // Receives an offset and the bytes that begin there.
  using PieceCallback = Callback<uint64_t, std::string_view>;
  // The same, and returns the number of the datagram.
  using DatagramCallback = absl::AnyInvocable<uint64_t(uint64_t, std::string_view)>;

  RedundantSender(Scheduler& scheduler, PieceCallback send_reliably, DatagramCallback send_datagram);

  void write_bytes(std::string_view bytes, bool is_tcp_idle);
  void handle_feedback(const StreamFeedback& feedback);

  // Each loss extends the use of datagrams by a fixed number of writes, so their cost follows the loss rate.
  void record_losses(uint32_t loss_count);

  // Sends no datagram before TCP has reported a loss.
  void skip_initial_datagrams() { protected_write_count_ = 0; }

  // Sends no datagram before TCP has reported a loss, or the stream has over 125 writes per second.
  void defer_initial_datagrams();

  void set_round_trip(Duration round_trip) { round_trip_ = round_trip; }

  // Whether the receiver has recently reported new datagrams.
  [[nodiscard]] bool do_datagrams_arrive() const { return scheduler_.get_time() < confirmation_deadline_; }

  [[nodiscard]] bool has_repeated_loss() const;

  [[nodiscard]] size_t get_buffered_bytes() const { return get_end_offset() - secured_offset_; }

 private:
  // A transmission that only datagrams carry.
  struct Transmission {
    uint64_t end_offset = 0;
    MonotonicTime time;
    // The first datagram that left well after both copies. Unless it overtook them, its arrival proves their loss.
    uint64_t loss_probe_number = 0;
  };

  [[nodiscard]] uint64_t get_end_offset() const { return buffer_offset_ + buffer_.size(); }
  [[nodiscard]] std::string_view get_bytes(uint64_t start_offset, uint64_t end_offset) const;
  [[nodiscard]] Duration get_confirmation_lifetime() const;
  [[nodiscard]] bool can_rely_on_datagrams() const;
  [[nodiscard]] bool update_deferral();
  void send_loss_probes();
  void copy_buffer_to_tcp();
  void secure_buffer();
  void trim_buffer();
  void retransmit_if_lost(uint32_t highest_received_number);
  void transmit_new_bytes();
  void transmit_with_copies(uint64_t end_offset);
  void transmit_range(uint64_t start_offset, uint64_t end_offset);
  void transmit_piece(uint64_t offset, std::string_view piece);
  void schedule_timer();
  void handle_timer();

  Scheduler& scheduler_;
  PieceCallback send_reliably_;
  DatagramCallback send_datagram_;
  Duration round_trip_{};
  uint64_t protected_write_count_;
  bool has_seen_loss_ = false;
  bool are_datagrams_deferred_ = false;

  std::string buffer_;
  uint64_t buffer_offset_ = 0;
  // The bytes below each of these offsets:
  uint64_t secured_offset_ = 0;   // are acknowledged or left to TCP.
  uint64_t copied_offset_ = 0;    // are secured, or have gone to TCP although datagrams remain responsible.
  uint64_t sent_offset_ = 0;      // need no first datagram.
  uint64_t repeated_offset_ = 0;  // need no second datagram.
  uint64_t tripled_offset_ = 0;   // get no third datagram.
  std::deque<Transmission> transmissions_;
  size_t probed_count_ = 0;  // The leading transmissions that have a loss_probe_number.
  uint64_t last_datagram_number_ = 0;

  StreamFeedback feedback_;
  StallEstimate stall_estimate_;
  PathMtuProber mtu_prober_;
  MonotonicTime confirmation_deadline_;
  uint64_t window_bytes_;
  uint64_t burst_bytes_ = 0;
  MonotonicTime burst_time_;
  MonotonicTime transmission_time_;
  Duration average_write_interval_{};
  Timer timer_;
};

}  // namespace tidemark::net
