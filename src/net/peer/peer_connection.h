#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "net/connection.h"
#include "net/peer/frame.h"
#include "net/peer/redundant_stream.h"

namespace tidemark::net {

class Hello;
class PeerConnection;

// Only handle_close may destroy the connection.
class PeerConnectionObserver {
 public:
  virtual ~PeerConnectionObserver() = default;

  // An error closes the connection.
  virtual absl::Status handle_hello(PeerConnection& connection, const Hello& hello) = 0;

  // `frame.type` is a Protocol. Follows a successful handle_hello.
  virtual void handle_message(const Frame& frame) = 0;

  virtual void handle_close(PeerConnection& connection, const absl::Status& reason) = 0;
};

// One connection between event loops of two nodes, which carries messages in both directions. Handles frames,
// heartbeats and timeouts. Used only on the loop to which it is attached.
class PeerConnection final : private ConnectionHandler {
 public:
  // The owner calls handle_tick at this interval. Timeouts count ticks, so a local stall cannot make a peer silent.
  static constexpr Duration kTickInterval = std::chrono::milliseconds(200);

  PeerConnection(FileDescriptor socket, std::unique_ptr<TlsSession> tls);

  void attach_to_loop(EventLoop& loop, PeerConnectionObserver& observer);
  void detach_from_loop() { connection_.detach_from_loop(); }

  // Lets both sides repeat their bytes in datagrams. Called on the connection's final loop, before `hello` is sent.
  void offer_datagrams(DatagramSocket& socket, const SocketAddress& peer_address, Hello& hello);

  void send_hello(const Hello& hello);
  void send_frame(const Frame& frame);
  void send_encoded_frames(std::string_view frames);

  // `was_used` refers to the time since the last tick, and enables heartbeats. Closes the connection after a handshake
  // timeout, a long silence or long disuse.
  void handle_tick(bool was_used);

  // Measures the round trip now.
  void send_ping();

  [[nodiscard]] size_t get_queued_bytes() const { return output_.size() + connection_.get_unsent_bytes(); }

  // Whether nothing has arrived for much longer than a ping's round trip.
  [[nodiscard]] bool is_silent() const { return is_silent_; }

  // Smoothed; zero until measured.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

 private:
  void handle_input(std::string_view bytes) override { stream_.handle_input(bytes); }
  void take_output(std::string& buffer) override;
  void handle_close(const absl::Status& reason) override { observer_->handle_close(*this, reason); }

  void parse_input(std::string_view bytes);
  absl::Status handle_frame(const Frame& frame);
  absl::Status handle_first_frame(const Frame& frame);
  void handle_pong();
  void check_silence();
  void check_retransmissions();

  Connection connection_;
  EventLoop* loop_ = nullptr;
  PeerConnectionObserver* observer_ = nullptr;
  RedundantStream stream_;
  FrameParser parser_;
  absl::Status parse_status_;
  std::string output_;
  MonotonicTime ping_time_;
  Duration round_trip_{};
  uint32_t retransmission_count_ = 0;
  int quiet_tick_count_ = 0;       // Since the last input.
  int unanswered_tick_count_ = 0;  // Since the outstanding ping or the last input, whichever is later.
  int unconfirmed_use_count_ = 0;  // The ticks with use since the last input.
  int handshake_tick_count_ = 0;
  bool is_established_ = false;
  bool is_ping_outstanding_ = false;
  bool is_silent_ = false;
  bool owes_keepalive_ = false;  // Data has arrived since the last tick, and no frame was sent since.
};

}  // namespace tidemark::net
