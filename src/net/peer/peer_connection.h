#pragma once

#include <deque>
#include <memory>
#include <string>
#include <string_view>

#include "net/connection.h"
#include "net/peer/frame.h"
#include "net/peer/heartbeat.h"
#include "net/peer/redundant_stream.h"
#include "net/peer/tcp_loss_counter.h"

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

// One connection between event loops of two nodes, which carries frames in both directions: directly over TCP or, once
// the round trip turns out to be long, through a RedundantStream. Used only on the loop to which it is attached.
class PeerConnection final : private ConnectionHandler, private Flushable {
 public:
  PeerConnection(FileDescriptor socket, std::unique_ptr<TlsSession> tls);
  ~PeerConnection() override;

  void attach_to_loop(EventLoop& loop, PeerConnectionObserver& observer);
  void detach_from_loop() { connection_.detach_from_loop(); }

  // Lets both sides use a RedundantStream. Called on the connection's final loop, before `hello` is sent.
  void offer_datagrams(DatagramSocket& socket, const SocketAddress& peer_address, Hello& hello);

  // For bulk transfers. Selects BBR if the kernel has it: random loss of 0.5% limits CUBIC to 400 KB/s on a WAN path.
  void prefer_throughput();

  // Makes each loop iteration write only a segment of the queued frames. Copying and encrypting a backlog of many
  // megabytes at once would delay the loop's other work.
  void segment_output() { is_output_segmented_ = true; }

  void send_hello(const Hello& hello);
  void send_frame(const Frame& frame) { append_frame(prepare_output(), frame); }
  void send_encoded_frames(std::string_view frames) { prepare_output().append(frames); }

  // Measures the round trip now.
  void send_ping();

  // Called every Heartbeat::kTickInterval. `was_used` refers to the time since the last tick. Closes the connection
  // after a handshake timeout, a long silence, or `idle_timeout` without use or input.
  void handle_tick(bool was_used, Duration idle_timeout);

  [[nodiscard]] size_t get_queued_bytes() const;
  [[nodiscard]] const Heartbeat& get_heartbeat() const { return heartbeat_; }

 private:
  void handle_input(std::string_view bytes) override { parse_input(parser_, bytes); }
  void take_output(std::string& buffer) override;
  [[nodiscard]] bool has_more_output() const override { return has_more_output_; }
  void handle_close(const absl::Status& reason) override { observer_->handle_close(*this, reason); }
  void flush_output() override;

  std::string& prepare_output();
  void send_piece(uint64_t offset, std::string_view bytes);
  void observe_tcp();

  void parse_input(FrameParser& parser, std::string_view bytes);
  absl::Status handle_frame(const Frame& frame, bool is_from_stream);
  absl::Status handle_first_frame(const Frame& frame);
  absl::Status handle_piece(std::string_view payload);
  void handle_pong();

  Connection connection_;
  EventLoop* loop_ = nullptr;
  PeerConnectionObserver* observer_ = nullptr;
  FrameParser parser_;
  absl::Status parse_status_;
  bool is_output_segmented_ = false;
  std::deque<std::string> output_segments_;
  size_t segment_bytes_ = 0;  // Of output_segments_.
  std::string output_;        // Follows them.
  bool has_more_output_ = false;
  std::unique_ptr<Hello> peer_hello_;  // Null until the connection is established.
  int handshake_tick_count_ = 0;
  Heartbeat heartbeat_;
  bool owes_keepalive_ = false;  // Part of a frame has arrived, and no frame was sent since.

  std::unique_ptr<RedundantStream> stream_;
  FrameParser stream_parser_{kMaxMessageBytes};
  std::string stream_output_;  // Of the current iteration.
  TcpLossCounter loss_counter_;
  bool is_sending_on_stream_ = false;
  bool is_stream_flush_requested_ = false;
  bool uses_reno_ = false;
  std::string default_congestion_control_;
};

}  // namespace tidemark::net
