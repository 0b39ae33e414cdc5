#include "net/peer/peer_connection.h"

#include <algorithm>

#include "base/status_macros.h"
#include "net/peer/hello.pb.h"
#include "net/socket.h"

namespace tidemark::net {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr size_t kMaxHelloBytes = size_t{64} << 10;
constexpr Duration kHandshakeTimeout = 3s;
// Added to two round trips. Covers a retransmission of the ping and one of the pong.
constexpr Duration kSilenceMargin = 600ms;
// A new connection recovers sooner than one whose retransmission timer has backed off.
constexpr Duration kSilenceTimeout = 3s;
constexpr Duration kIdleTimeout = 15s;
constexpr Duration kRoundTripInterval = 5s;
// Periodic messages such as gossip are normally answered before their next round, and then cost no ping.
constexpr int kUsesUntilPing = 2;

}  // namespace

PeerConnection::PeerConnection(FileDescriptor socket, std::unique_ptr<TlsSession> tls)
    : connection_(std::move(socket), std::move(tls)),
      stream_([this](std::string_view bytes) { parse_input(bytes); },
              [this] { send_frame({.type = FrameType::kLossReport}); }),
      parser_(kMaxHelloBytes) {}

void PeerConnection::attach_to_loop(EventLoop& loop, PeerConnectionObserver& observer) {
  loop_ = &loop;
  observer_ = &observer;
  connection_.attach_to_loop(loop, *this);
}

void PeerConnection::offer_datagrams(DatagramSocket& socket, const SocketAddress& peer_address, Hello& hello) {
  stream_.attach_socket(socket, peer_address, *hello.mutable_datagram_offer());
}

void PeerConnection::take_output(std::string& buffer) {
  buffer.swap(output_);
  stream_.handle_output(buffer);
}

void PeerConnection::send_hello(const Hello& hello) {
  send_frame({.type = FrameType::kHello, .payload = hello.SerializeAsString()});
}

void PeerConnection::send_frame(const Frame& frame) {
  append_frame(output_, frame);
  owes_keepalive_ = false;
  connection_.request_flush();
}

void PeerConnection::send_encoded_frames(std::string_view frames) {
  output_.append(frames);
  connection_.request_flush();
}

void PeerConnection::send_ping() {
  is_ping_outstanding_ = true;
  unanswered_tick_count_ = 0;
  ping_time_ = loop_->get_time();
  send_frame({.type = FrameType::kPing});
}

void PeerConnection::handle_tick(bool was_used) {
  if (!is_established_) {
    if (++handshake_tick_count_ * kTickInterval > kHandshakeTimeout) {
      connection_.close_connection(absl::DeadlineExceededError("the handshake timed out"));
    }
    return;
  }
  if (was_used && stream_.is_protectable()) check_retransmissions();
  const Duration quiet_time = quiet_tick_count_++ * kTickInterval;
  if (is_ping_outstanding_) {
    check_silence();
  } else if (was_used) {
    if (++unconfirmed_use_count_ >= kUsesUntilPing || loop_->get_iteration_time() - ping_time_ >= kRoundTripInterval)
      send_ping();
  } else if (quiet_time >= kIdleTimeout) {
    connection_.close_connection(absl::CancelledError("the connection is idle"));
  }
  // The sender's ping may be queued behind a long transfer, so the receiver reports progress unasked.
  if (owes_keepalive_) send_frame({.type = FrameType::kKeepalive});
}

void PeerConnection::check_retransmissions() {
  const uint32_t count = get_retransmission_count(connection_.get_descriptor());
  stream_.record_losses(count - std::exchange(retransmission_count_, count));
}

void PeerConnection::check_silence() {
  const Duration silence = ++unanswered_tick_count_ * kTickInterval - 2 * round_trip_;
  is_silent_ = silence > kSilenceMargin;
  if (silence > kSilenceTimeout) connection_.close_connection(absl::DeadlineExceededError("the peer is silent"));
}

void PeerConnection::parse_input(std::string_view bytes) {
  if (!parse_status_.ok()) return;
  quiet_tick_count_ = 0;
  unconfirmed_use_count_ = 0;
  unanswered_tick_count_ = 0;
  is_silent_ = false;
  parse_status_ = parser_.parse_frames(bytes, [this](const Frame& frame) { return handle_frame(frame); });
  if (!parse_status_.ok()) connection_.close_connection(parse_status_);
  if (parser_.has_partial_frame()) owes_keepalive_ = true;
}

absl::Status PeerConnection::handle_frame(const Frame& frame) {
  if (!is_established_) return handle_first_frame(frame);
  if (frame.type < FrameType::kHello) {
    observer_->handle_message(frame);
  } else if (frame.type == FrameType::kPing) {
    if (get_queued_bytes() > 4 * kMaxMessageBytes)
      return absl::ResourceExhaustedError("the peer pings but never reads");
    send_frame({.type = FrameType::kPong});
  } else if (frame.type == FrameType::kPong) {
    handle_pong();
  } else if (frame.type == FrameType::kLossReport) {
    stream_.record_losses(1);
  }
  return absl::OkStatus();
}

absl::Status PeerConnection::handle_first_frame(const Frame& frame) {
  Hello hello;
  if (frame.type != FrameType::kHello ||
      !hello.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
    return absl::InvalidArgumentError("the first frame is not a valid hello");
  }
  TIDEMARK_RETURN_IF_ERROR(observer_->handle_hello(*this, hello));
  is_established_ = true;
  stream_.set_peer_offer(hello.datagram_offer());
  parser_.set_max_payload_bytes(kMaxMessageBytes);
  return absl::OkStatus();
}

// Falls quickly and rises slowly, because delays such as a retransmission or a pause only ever add to a sample.
void PeerConnection::handle_pong() {
  if (!std::exchange(is_ping_outstanding_, false)) return;
  const Duration sample = loop_->get_time() - ping_time_;
  stream_.record_round_trip(sample);
  if (round_trip_ == Duration::zero() || sample < round_trip_ / 2) {
    round_trip_ = sample;
  } else if (sample < round_trip_) {
    round_trip_ -= (round_trip_ - sample) / 2;
  } else {
    round_trip_ += std::min<Duration>(sample - round_trip_, round_trip_ + 1ms) / 8;
  }
}

}  // namespace tidemark::net
