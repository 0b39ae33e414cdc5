#include "net/peer/peer_connection.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "base/bytes.h"
#include "base/status_macros.h"
#include "net/peer/hello.pb.h"
#include "net/socket.h"

namespace tidemark::net {
namespace {

constexpr size_t kMaxHelloBytes = size_t{64} << 10;
constexpr size_t kMaxPieceFrameBytes = size_t{64} << 10;
constexpr size_t kOutputSegmentBytes = size_t{128} << 10;
constexpr Duration kHandshakeTimeout = std::chrono::seconds(3);
// A loop with more streams is in a large cluster. There a failure makes hundreds of loops open a rarely used stream to
// one replica, whose packets their datagrams would more than double.
constexpr size_t kMaxEagerStreamCount = 32;

}  // namespace

PeerConnection::PeerConnection(FileDescriptor socket, std::unique_ptr<TlsSession> tls)
    : connection_(std::move(socket), std::move(tls)), parser_(kMaxHelloBytes) {}

PeerConnection::~PeerConnection() {
  if (is_stream_flush_requested_) loop_->cancel_flush(*this);
}

void PeerConnection::attach_to_loop(EventLoop& loop, PeerConnectionObserver& observer) {
  loop_ = &loop;
  observer_ = &observer;
  connection_.attach_to_loop(loop, *this);
}

void PeerConnection::offer_datagrams(DatagramSocket& socket, const SocketAddress& peer_address, Hello& hello) {
  stream_ = std::make_unique<RedundantStream>(
      socket, peer_address, *hello.mutable_datagram_offer(),
      [this](std::string_view bytes) { parse_input(stream_parser_, bytes); },
      [this](uint64_t offset, std::string_view bytes) { send_piece(offset, bytes); });
  // The clock and gossip tolerate a retransmission.
  if (hello.channel() == to_underlying(LinkChannel::kControl)) stream_->get_sender().skip_initial_datagrams();
  if (socket.get_stream_count() > kMaxEagerStreamCount) stream_->get_sender().defer_initial_datagrams();
  if (peer_hello_ != nullptr) stream_->set_peer_offer(peer_hello_->datagram_offer());
}

void PeerConnection::send_hello(const Hello& hello) {
  send_frame({.type = FrameType::kHello, .payload = hello.SerializeAsString()});
}

void PeerConnection::send_ping() {
  heartbeat_.record_ping(loop_->get_time());
  send_frame({.type = FrameType::kPing});
}

std::string& PeerConnection::prepare_output() {
  owes_keepalive_ = false;
  if (!is_sending_on_stream_) {
    connection_.request_flush();
    if (is_output_segmented_ && output_.size() >= kOutputSegmentBytes) {
      segment_bytes_ += output_.size();
      output_segments_.push_back(std::exchange(output_, {}));
    }
    return output_;
  }
  if (!std::exchange(is_stream_flush_requested_, true)) loop_->request_flush(*this);
  return stream_output_;
}

void PeerConnection::take_output(std::string& buffer) {
  has_more_output_ = !output_segments_.empty();
  if (!has_more_output_) return buffer.swap(output_);
  buffer = std::move(output_segments_.front());
  output_segments_.pop_front();
  segment_bytes_ -= buffer.size();
}

void PeerConnection::flush_output() {
  is_stream_flush_requested_ = false;
  stream_->get_sender().write_bytes(stream_output_, /*is_tcp_idle=*/connection_.get_unsent_bytes() == 0);
  reset_buffer(stream_output_);
}

void PeerConnection::send_piece(uint64_t offset, std::string_view bytes) {
  std::string payload;
  for (size_t index = 0; index < bytes.size(); index += kMaxPieceFrameBytes) {
    payload.clear();
    append_fixed<uint64_t>(payload, offset + index);
    payload.append(bytes.substr(index, kMaxPieceFrameBytes));
    append_frame(output_, {.type = FrameType::kPiece, .payload = payload});
  }
  connection_.request_flush();
}

size_t PeerConnection::get_queued_bytes() const {
  const size_t tcp_bytes = segment_bytes_ + output_.size() + connection_.get_unsent_bytes();
  if (!is_sending_on_stream_) return tcp_bytes;
  // The same bytes may be in both queues.
  return stream_output_.size() + std::max(tcp_bytes, stream_->get_sender().get_buffered_bytes());
}

void PeerConnection::handle_tick(bool was_used, Duration idle_timeout) {
  if (peer_hello_ == nullptr) {
    if (++handshake_tick_count_ * Heartbeat::kTickInterval > kHandshakeTimeout) {
      connection_.close_connection(absl::DeadlineExceededError("the handshake timed out"));
    }
    return;
  }
  if (was_used && is_sending_on_stream_) observe_tcp();
  switch (heartbeat_.handle_tick(was_used, idle_timeout)) {
    case Heartbeat::Action::kSendPing:
      return send_ping();
    case Heartbeat::Action::kCloseSilent:
      return connection_.close_connection(absl::DeadlineExceededError("the peer is silent"));
    case Heartbeat::Action::kCloseIdle:
      return connection_.close_connection(absl::CancelledError("the connection is idle"));
    case Heartbeat::Action::kNone:
      // The sender's ping may be queued behind a long transfer, so the receiver reports progress unasked.
      if (owes_keepalive_) send_frame({.type = FrameType::kKeepalive});
  }
}

void PeerConnection::prefer_throughput() {
  static std::atomic<bool> has_warned = false;
  if (!set_congestion_control(connection_.get_descriptor(), "bbr") && !has_warned.exchange(true)) {
    spdlog::warn("the kernel module tcp_bbr is not loaded: packet loss will slow down catch-up and rebuilds");
  }
}

void PeerConnection::observe_tcp() {
  RedundantSender& sender = stream_->get_sender();
  sender.record_losses(loss_counter_.count_new_losses(get_retransmission_counts(connection_.get_descriptor())));
  // Without loss, Reno adds no delay, whereas BBR paces and pauses for 200 ms every 10 s. Under loss, where TCP carries
  // only large backlogs, the host's default algorithm is at least as fast.
  const bool uses_reno = !sender.has_repeated_loss() && (uses_reno_ || sender.do_datagrams_arrive());
  if (std::exchange(uses_reno_, uses_reno) == uses_reno) return;
  const int descriptor = connection_.get_descriptor();
  if (default_congestion_control_.empty()) default_congestion_control_ = get_congestion_control(descriptor);
  set_congestion_control(descriptor, uses_reno ? "reno" : default_congestion_control_);
}

void PeerConnection::parse_input(FrameParser& parser, std::string_view bytes) {
  if (!parse_status_.ok()) return;
  heartbeat_.record_input();
  parse_status_.Update(
      parser.parse_frames(bytes, [&](const Frame& frame) { return handle_frame(frame, &parser == &stream_parser_); }));
  if (!parse_status_.ok()) connection_.close_connection(parse_status_);
  if (parser.has_partial_frame()) owes_keepalive_ = true;
}

absl::Status PeerConnection::handle_frame(const Frame& frame, bool is_from_stream) {
  if (peer_hello_ == nullptr) return handle_first_frame(frame);
  if (is_message_type(frame.type)) {
    observer_->handle_message(frame);
  } else if (frame.type == FrameType::kPiece && !is_from_stream) {
    return handle_piece(frame.payload);
  } else if (frame.type == FrameType::kPing) {
    if (get_queued_bytes() > 4 * kMaxMessageBytes)
      return absl::ResourceExhaustedError("the peer pings but never reads");
    send_frame({.type = FrameType::kPong});
  } else if (frame.type == FrameType::kPong) {
    handle_pong();
  }
  return absl::OkStatus();
}

absl::Status PeerConnection::handle_first_frame(const Frame& frame) {
  auto hello = std::make_unique<Hello>();
  if (frame.type != FrameType::kHello ||
      !hello->ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
    return absl::InvalidArgumentError("the first frame is not a valid hello");
  }
  TIDEMARK_RETURN_IF_ERROR(observer_->handle_hello(*this, *hello));
  if (stream_ != nullptr) stream_->set_peer_offer(hello->datagram_offer());
  peer_hello_ = std::move(hello);
  parser_.set_max_payload_bytes(kMaxMessageBytes);
  return absl::OkStatus();
}

absl::Status PeerConnection::handle_piece(std::string_view payload) {
  ByteReader reader(payload);
  const auto offset = reader.read_fixed<uint64_t>();
  if (!reader.is_ok() || stream_ == nullptr || !stream_->handle_reliable_piece(offset, reader.get_remaining())) {
    return absl::InvalidArgumentError("a piece frame does not continue the stream");
  }
  return absl::OkStatus();
}

void PeerConnection::handle_pong() {
  heartbeat_.record_pong(loop_->get_time());
  if (stream_ == nullptr || !stream_->has_peer_offer()) return;
  stream_->get_sender().set_round_trip(heartbeat_.get_round_trip());
  is_sending_on_stream_ = is_sending_on_stream_ || heartbeat_.is_wide_area();
}

}  // namespace tidemark::net
