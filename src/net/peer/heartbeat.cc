#include "net/peer/heartbeat.h"

#include <algorithm>
#include <utility>

#include "net/peer/peer_timeouts.h"

namespace tidemark::net {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Counted in ticks with use, so that a ping does not follow each message of a rarely used connection.
constexpr int kUsesPerRoundTripSample = 5s / Heartbeat::kTickInterval;
// Periodic messages such as gossip are normally answered before their next round, and then cost no ping.
constexpr int kUsesUntilPing = 2;
// The first samples are taken on consecutive ticks, because a busy peer may have delayed any one of them.
constexpr uint64_t kInitialSampleCount = 3;
constexpr Duration kMinWideAreaRoundTrip = 10ms;

}  // namespace

Heartbeat::Action Heartbeat::handle_tick(bool was_used, Duration idle_timeout) {
  const Duration quiet_time = quiet_tick_count_++ * kTickInterval;
  if (is_ping_outstanding_) {
    const Duration silence = ++unanswered_tick_count_ * kTickInterval - 2 * round_trip_;
    is_silent_ = silence > kSilenceMargin;
    return silence > kSilenceTimeout ? Action::kCloseSilent : Action::kNone;
  }
  if (!was_used) return quiet_time >= idle_timeout ? Action::kCloseIdle : Action::kNone;
  const bool is_ping_due = ++unconfirmed_use_count_ >= kUsesUntilPing || sample_count_ < kInitialSampleCount ||
                           ++unmeasured_use_count_ >= kUsesPerRoundTripSample;
  return is_ping_due ? Action::kSendPing : Action::kNone;
}

void Heartbeat::record_input() {
  quiet_tick_count_ = 0;
  unconfirmed_use_count_ = 0;
  unanswered_tick_count_ = 0;
  is_silent_ = false;
}

void Heartbeat::record_ping(MonotonicTime now) {
  is_ping_outstanding_ = true;
  unanswered_tick_count_ = 0;
  unmeasured_use_count_ = 0;
  ping_time_ = now;
}

// Falls quickly and rises slowly, because delays such as a retransmission or a pause only ever add to a sample.
void Heartbeat::record_pong(MonotonicTime now) {
  if (!std::exchange(is_ping_outstanding_, false)) return;
  const Duration sample = now - ping_time_;
  min_round_trip_ = std::min(min_round_trip_, sample);
  if (++sample_count_ <= kInitialSampleCount) {
    round_trip_ = min_round_trip_;
  } else if (sample < round_trip_) {
    round_trip_ -= (round_trip_ - sample) / 2;
  } else {
    round_trip_ += std::min<Duration>(sample - round_trip_, round_trip_ + 1ms) / 8;
  }
}

bool Heartbeat::is_wide_area() const {
  return sample_count_ >= kInitialSampleCount && min_round_trip_ >= kMinWideAreaRoundTrip;
}

}  // namespace tidemark::net
