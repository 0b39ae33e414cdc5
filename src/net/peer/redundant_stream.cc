#include "net/peer/redundant_stream.h"

#include <algorithm>

#include "net/peer/hello.pb.h"

namespace tidemark::net {
namespace {

constexpr Duration kMinProtectedRoundTrip = std::chrono::milliseconds(10);
// The second copy travels with the next write, or alone after at most twice this delay.
constexpr Duration kRepetitionDelay = std::chrono::milliseconds(2);
// Protection is continuous above a loss rate of about one in this many writes. A new connection starts with it.
constexpr uint64_t kProtectedWritesPerLoss = 2000;
constexpr uint64_t kMaxProtectedWriteCount = 10 * kProtectedWritesPerLoss;
// A larger write would be a burst that itself causes loss.
constexpr size_t kMaxProtectedWriteBytes = size_t{64} << 10;

}  // namespace

RedundantStream::RedundantStream(std::function<void(std::string_view)> deliver_bytes, Task report_loss)
    : deliver_bytes_(std::move(deliver_bytes)),
      report_loss_(std::move(report_loss)),
      receiver_([this](const DatagramHeader& header, std::string_view datagram) { handle_datagram(header, datagram); }),
      protected_write_count_(kProtectedWritesPerLoss),
      self_(std::make_shared<RedundantStream*>(this)) {}

RedundantStream::~RedundantStream() {
  if (socket_ != nullptr) socket_->unregister_stream(stream_id_);
}

void RedundantStream::attach_socket(DatagramSocket& socket, const SocketAddress& peer_address, DatagramOffer& offer) {
  socket_ = &socket;
  peer_address_ = peer_address;
  stream_id_ = socket.register_stream(receiver_);
  offer.set_loop_index(socket.get_loop_index());
  offer.set_stream_id(stream_id_);
  offer.set_key(generate_datagram_key());
  input_cipher_.emplace(offer.key());
}

void RedundantStream::set_peer_offer(const DatagramOffer& offer) {
  if (offer.key().size() != kDatagramKeyBytes) return;
  peer_header_ = {.loop_index = static_cast<uint8_t>(offer.loop_index()), .stream_id = offer.stream_id()};
  output_cipher_.emplace(offer.key());
}

bool RedundantStream::is_protectable() const {
  return min_round_trip_ >= kMinProtectedRoundTrip && socket_ != nullptr && output_cipher_.has_value();
}

void RedundantStream::record_losses(uint32_t loss_count) {
  protected_write_count_ =
      std::min(protected_write_count_ + loss_count * kProtectedWritesPerLoss, kMaxProtectedWriteCount);
}

void RedundantStream::handle_input(std::string_view bytes) {
  merger_.add_piece(std::exchange(input_offset_, input_offset_ + bytes.size()), bytes, deliver_bytes_);
  if (!lead_ || input_offset_ <= lead_->offset) return;
  // Unlike the sender's retransmission counter, this also detects loss behind a TCP proxy.
  const Duration lag = socket_->get_loop().get_iteration_time() - std::exchange(lead_, std::nullopt)->time;
  if (min_round_trip_ && lag > *min_round_trip_ / 2) report_loss_();
}

void RedundantStream::handle_datagram(const DatagramHeader& header, std::string_view datagram) {
  if (!input_cipher_->open_datagram(header, datagram, piece_)) return;
  const uint64_t delivered_offset = merger_.get_delivered_offset();
  merger_.add_piece(header.offset, piece_, deliver_bytes_);
  if (!lead_ && merger_.get_delivered_offset() > delivered_offset) {
    lead_ = Lead{.offset = delivered_offset, .time = socket_->get_loop().get_iteration_time()};
  }
}

void RedundantStream::handle_output(std::string_view bytes) {
  if (bytes.empty()) return;
  if (protected_write_count_ == 0 || bytes.size() > kMaxProtectedWriteBytes || !is_protectable()) {
    unrepeated_bytes_.clear();
    output_offset_ += bytes.size();
    return;
  }
  --protected_write_count_;
  unrepeated_bytes_.append(bytes);
  output_offset_ += bytes.size();
  send_datagrams();
  unrepeated_bytes_.erase(0, unrepeated_bytes_.size() - bytes.size());
  schedule_repetition();
}

void RedundantStream::send_datagrams() {
  for (std::string_view bytes = unrepeated_bytes_; !bytes.empty();) {
    const std::string_view piece = bytes.substr(0, kMaxDatagramPieceBytes);
    peer_header_.offset = output_offset_ - bytes.size();
    output_cipher_->seal_datagram(peer_header_, piece, datagram_);
    socket_->send_datagram(peer_address_, datagram_);
    bytes.remove_prefix(piece.size());
  }
}

void RedundantStream::schedule_repetition() {
  if (unrepeated_bytes_.empty() || std::exchange(is_repetition_scheduled_, true)) return;
  socket_->get_loop().schedule_task(kRepetitionDelay, [this, self = std::weak_ptr(self_), offset = output_offset_] {
    if (self.expired()) return;
    is_repetition_scheduled_ = false;
    if (offset == output_offset_) {
      send_datagrams();
      unrepeated_bytes_.clear();
    }
    schedule_repetition();
  });
}

}  // namespace tidemark::net
