#include "net/peer/redundant_sender.h"

#include <algorithm>
#include <array>

#include "net/connection.h"
#include "net/peer/stream_merger.h"

namespace tidemark::net {
namespace {

using std::chrono_literals::operator""ms;

// Datagrams are used continuously above a loss rate of about one in this many writes. The last this many writes also go
// to TCP, which opens its congestion window again. A new stream starts there, to find loss that a TCP proxy hides.
constexpr uint64_t kProtectedWritesPerLoss = 2000;
constexpr uint64_t kMaxProtectedWriteCount = 10 * kProtectedWritesPerLoss;
// A datagram of its own costs a wake-up, and one in a burst only a system call. So once a new stream proves to be in
// regular use, empty datagrams accompany its infrequent writes, which ends the search for loss sooner.
constexpr uint64_t kDatagramsBeforeLossProbes = 100;
constexpr uint64_t kLossProbesPerWrite = 15;
constexpr Duration kMinLossProbeInterval = 8ms;
// On average. During a fault, a node of a large cluster uses hundreds of streams a few times per second each.
constexpr Duration kMaxLossProbeInterval = 50ms;
constexpr int kIntervalAveragingDivisor = 8;
constexpr int kDeferralAveragingDivisor = 32;
constexpr Duration kMaxIntervalSample = 1000ms;
// One overflow of a queue drops many datagrams, but says little about the later loss rate.
constexpr uint32_t kMaxLossCountPerFeedback = 2;
// The second copy travels with the next write, or alone after this interval. It is also the interval between bursts.
constexpr Duration kPacingInterval = 2ms;
// Both copies fit the default receive buffer of a UDP socket.
constexpr uint64_t kMaxBurstBytes = uint64_t{64} << 10;
constexpr uint64_t kLargeBacklogBytes = 2 * kMaxBurstBytes;
constexpr uint64_t kMinWindowBytes = uint64_t{16} << 10;
constexpr uint64_t kInitialWindowBytes = uint64_t{512} << 10;
constexpr uint64_t kMaxWindowBytes = StreamMerger::kMaxBufferedBytes / 2;
constexpr uint64_t kWindowGrowthDivisor = 4;
constexpr Duration kReorderingMargin = 15ms;
constexpr Duration kConfirmationLifetime = 1000ms;

// The increase of a counter that wraps around. Zero for an older value.
uint32_t get_increase(uint32_t previous, uint32_t current) {
  return static_cast<uint32_t>(std::max(0, static_cast<int32_t>(current - previous)));
}

}  // namespace

RedundantSender::RedundantSender(Scheduler& scheduler, PieceCallback send_reliably, DatagramCallback send_datagram)
    : scheduler_(scheduler),
      send_reliably_(std::move(send_reliably)),
      send_datagram_(std::move(send_datagram)),
      protected_write_count_(kProtectedWritesPerLoss),
      window_bytes_(kInitialWindowBytes),
      timer_(scheduler, [this] { handle_timer(); }) {}

void RedundantSender::record_losses(uint32_t loss_count) {
  has_seen_loss_ = has_seen_loss_ || loss_count > 0;
  protected_write_count_ =
      std::min(protected_write_count_ + loss_count * kProtectedWritesPerLoss, kMaxProtectedWriteCount);
}

bool RedundantSender::has_repeated_loss() const { return protected_write_count_ > kProtectedWritesPerLoss; }

Duration RedundantSender::get_confirmation_lifetime() const { return kConfirmationLifetime + 2 * round_trip_; }

bool RedundantSender::can_rely_on_datagrams() const {
  return mtu_prober_.is_confirmed_since(scheduler_.get_time() - get_confirmation_lifetime());
}

void RedundantSender::write_bytes(std::string_view bytes, bool is_tcp_idle) {
  if (!has_repeated_loss() || !can_rely_on_datagrams()) {
    secure_buffer();
    send_reliably_(secured_offset_, bytes);
    // The first write must not overtake what the connection sent before this stream began.
    const bool is_repeated = protected_write_count_ > 0 && secured_offset_ > 0 && !update_deferral() &&
                             secured_offset_ - sent_offset_ + bytes.size() <= kMaxBurstBytes;
    secured_offset_ += bytes.size();
    if (!is_repeated) {
      reset_buffer(buffer_);
      buffer_offset_ = sent_offset_ = repeated_offset_ = secured_offset_;
      return;
    }
  }
  // Packets are lost, not writes, so a large write counts as several.
  protected_write_count_ -= std::min<uint64_t>(protected_write_count_, 1 + bytes.size() / kMaxDatagramPieceBytes);
  send_loss_probes();
  buffer_.append(bytes);
  transmit_new_bytes();
  if (is_tcp_idle && get_end_offset() - sent_offset_ >= kLargeBacklogBytes) copy_buffer_to_tcp();
}

void RedundantSender::defer_initial_datagrams() {
  are_datagrams_deferred_ = true;
  average_write_interval_ = kMaxIntervalSample;
}

// Call for each write. Returns whether datagrams are still deferred.
bool RedundantSender::update_deferral() {
  if (!are_datagrams_deferred_) return false;
  const MonotonicTime now = scheduler_.get_time();
  const Duration interval = std::min(now - std::exchange(transmission_time_, now), kMaxIntervalSample);
  average_write_interval_ += (interval - average_write_interval_) / kDeferralAveragingDivisor;
  are_datagrams_deferred_ = !has_seen_loss_ && average_write_interval_ > kMinLossProbeInterval;
  return are_datagrams_deferred_;
}

void RedundantSender::send_loss_probes() {
  const Duration interval = std::min(scheduler_.get_time() - transmission_time_, kMaxIntervalSample);
  average_write_interval_ += (interval - average_write_interval_) / kIntervalAveragingDivisor;
  if (has_seen_loss_ || last_datagram_number_ < kDatagramsBeforeLossProbes || interval < kMinLossProbeInterval ||
      average_write_interval_ > kMaxLossProbeInterval) {
    return;
  }
  const uint64_t probe_count = std::min(protected_write_count_, kLossProbesPerWrite);
  protected_write_count_ -= probe_count;
  for (uint64_t index = 0; index < probe_count; ++index) transmit_piece(0, {});
}

void RedundantSender::copy_buffer_to_tcp() {
  const uint64_t start_offset = std::max(std::exchange(copied_offset_, get_end_offset()), secured_offset_);
  if (start_offset < copied_offset_) send_reliably_(start_offset, get_bytes(start_offset, copied_offset_));
}

void RedundantSender::secure_buffer() {
  if (get_buffered_bytes() == 0) return;
  copy_buffer_to_tcp();
  secured_offset_ = sent_offset_ = repeated_offset_ = get_end_offset();
  transmissions_.clear();
  probed_count_ = 0;
}

void RedundantSender::handle_feedback(const StreamFeedback& feedback) {
  if (get_increase(feedback_.received_datagram_count, feedback.received_datagram_count) > 0) {
    feedback_.received_datagram_count = feedback.received_datagram_count;
    confirmation_deadline_ = scheduler_.get_time() + get_confirmation_lifetime();
    mtu_prober_.record_arrival(feedback.received_datagram_count + feedback.missing_datagram_count,
                               scheduler_.get_time());
  }
  const uint32_t loss_count = get_increase(feedback_.missing_datagram_count, feedback.missing_datagram_count);
  feedback_.missing_datagram_count += loss_count;
  record_losses(std::min(loss_count, kMaxLossCountPerFeedback));
  stall_estimate_.record_counts(scheduler_.get_time(), feedback_.received_datagram_count,
                                feedback_.missing_datagram_count, round_trip_ + kReorderingMargin);

  const uint64_t offset = feedback.delivered_offset;
  if (offset < feedback_.delivered_offset || offset > get_end_offset()) return;
  window_bytes_ =
      std::min(window_bytes_ + (offset - feedback_.delivered_offset) / kWindowGrowthDivisor, kMaxWindowBytes);
  feedback_.delivered_offset = offset;
  secured_offset_ = std::max(secured_offset_, offset);
  sent_offset_ = std::max(sent_offset_, offset);
  repeated_offset_ = std::max(repeated_offset_, offset);
  for (; !transmissions_.empty() && transmissions_.front().end_offset <= offset; transmissions_.pop_front()) {
    probed_count_ -= probed_count_ > 0 ? 1 : 0;
  }
  retransmit_if_lost(feedback.received_datagram_count + feedback.missing_datagram_count);
  transmit_new_bytes();
}

// No timeout implies a loss, because a busy receiver would then shrink the window until the link collapses.
void RedundantSender::retransmit_if_lost(uint32_t highest_received_number) {
  // While the receiver waits for bytes that TCP carries, it cannot acknowledge later ones.
  if (probed_count_ == 0 || feedback_.delivered_offset < secured_offset_ ||
      get_increase(highest_received_number, static_cast<uint32_t>(transmissions_.front().loss_probe_number)) > 0) {
    return;
  }
  window_bytes_ = std::max(window_bytes_ / 2, kMinWindowBytes);
  sent_offset_ = repeated_offset_ = secured_offset_;
  transmissions_.clear();
  probed_count_ = 0;
}

// Sends what the window and the burst limit allow, together with the second copy of the previous transmission.
void RedundantSender::transmit_new_bytes() {
  const MonotonicTime now = scheduler_.get_time();
  if (now - burst_time_ >= kPacingInterval) {
    burst_time_ = now;
    burst_bytes_ = 0;
  }
  // TCP's own window applies to the bytes that it carries.
  const uint64_t window_end = std::max(secured_offset_, feedback_.delivered_offset + window_bytes_);
  const uint64_t end_offset = std::min({get_end_offset(), window_end, sent_offset_ + kMaxBurstBytes - burst_bytes_});
  if (end_offset > sent_offset_) {
    burst_bytes_ += end_offset - sent_offset_;
    transmit_with_copies(end_offset);
    if (end_offset > secured_offset_) transmissions_.push_back({.end_offset = end_offset, .time = now});
  }
  trim_buffer();
  schedule_timer();
}

// Sends the new bytes below `end_offset`, preceded by the copies that earlier bytes are due.
void RedundantSender::transmit_with_copies(uint64_t end_offset) {
  const uint64_t third_copy_offset = std::min(std::max(tripled_offset_, secured_offset_), repeated_offset_);
  const bool sends_third_copy = stall_estimate_.needs_third_copy() && end_offset - third_copy_offset <= kMaxBurstBytes;
  transmit_range(sends_third_copy ? third_copy_offset : repeated_offset_, end_offset);
  tripled_offset_ = std::exchange(repeated_offset_, std::exchange(sent_offset_, end_offset));
}

void RedundantSender::transmit_range(uint64_t start_offset, uint64_t end_offset) {
  transmission_time_ = scheduler_.get_time();
  for (uint64_t offset = start_offset; offset < end_offset; offset += kMaxDatagramPieceBytes) {
    transmit_piece(offset, get_bytes(offset, std::min(offset + kMaxDatagramPieceBytes, end_offset)));
  }
  // The receiver ignores a piece that lies entirely below its delivered offset.
  static constexpr std::array<char, kMaxDatagramPieceBytes> kPadding{};
  if (has_repeated_loss() && feedback_.delivered_offset >= kPadding.size() &&
      mtu_prober_.should_probe(transmission_time_)) {
    transmit_piece(0, {kPadding.data(), kPadding.size()});
  }
}

void RedundantSender::transmit_piece(uint64_t offset, std::string_view piece) {
  last_datagram_number_ = send_datagram_(offset, piece);
  mtu_prober_.record_datagram(last_datagram_number_, piece.size() == kMaxDatagramPieceBytes);
}

std::string_view RedundantSender::get_bytes(uint64_t start_offset, uint64_t end_offset) const {
  return std::string_view(buffer_).substr(start_offset - buffer_offset_, end_offset - start_offset);
}

// Moves the remainder only once it is the smaller half, so that the cost per byte is constant.
void RedundantSender::trim_buffer() {
  const uint64_t unneeded_bytes = std::min(secured_offset_, repeated_offset_) - buffer_offset_;
  if (unneeded_bytes < buffer_.size() - unneeded_bytes) return;
  buffer_.erase(0, unneeded_bytes);
  buffer_offset_ += unneeded_bytes;
  if (buffer_.empty()) reset_buffer(buffer_);
}

void RedundantSender::schedule_timer() {
  // Before the first loss, a second copy is not worth a wake-up of its own.
  const bool has_bytes_to_send = (has_seen_loss_ ? repeated_offset_ : sent_offset_) < get_end_offset();
  if (!has_bytes_to_send && get_buffered_bytes() == 0) return;
  const Duration delay = has_bytes_to_send ? kPacingInterval : kReorderingMargin;
  timer_.set_deadline(std::min(timer_.get_deadline(), scheduler_.get_time() + delay));
}

void RedundantSender::handle_timer() {
  const MonotonicTime now = scheduler_.get_time();
  if (!can_rely_on_datagrams()) secure_buffer();
  for (; probed_count_ < transmissions_.size(); ++probed_count_) {
    Transmission& transmission = transmissions_[probed_count_];
    if (now - transmission.time < kReorderingMargin || transmission.end_offset > repeated_offset_) break;
    transmission.loss_probe_number = last_datagram_number_ + 1;
  }
  transmit_new_bytes();
  if (repeated_offset_ < sent_offset_ && now - transmission_time_ >= kPacingInterval) {
    transmit_with_copies(sent_offset_);
  } else if (get_buffered_bytes() > 0 && now - transmission_time_ >= round_trip_ + kReorderingMargin) {
    transmit_range(secured_offset_, secured_offset_ + 1);  // Asks for feedback, and is a loss probe.
  }
}

}  // namespace tidemark::net
