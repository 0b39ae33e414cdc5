// The closed timestamps of an Origin.
#include <algorithm>

#include "replication/replica/origin.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {

bool Origin::is_version_acceptable(ClockMicros version_micros, ClockMicros now_micros, bool is_batch_part) const {
  if (version_micros == 0) return true;
  const bool is_recent = version_micros > closing_micros_ &&
                         version_micros + to_micros(context_.options.closed_timestamp_lag) > now_micros;
  return version_micros > get_published_closed_micros() && (is_recent || is_batch_part) &&
         version_micros <= now_micros + to_micros(context_.options.max_version_lead);
}

ClockMicros Origin::get_published_closed_micros() const {
  return std::max(closed_micros_, state_.streams[context_.region].get_closed_micros());
}

void Origin::publish_closed_timestamp() {
  const std::optional<ClockMicros> now_micros = context_.read_clock();
  if (find_refusal(now_micros)) return;
  const ClockMicros lag_micros = to_micros(context_.options.closed_timestamp_lag);
  if (state_.streams.take_closed_timestamp_request()) {
    // One further step of lag_micros, because the store rounds its purge times up by as much.
    close_target_micros_ = *now_micros + 2 * to_micros(context_.options.max_version_lead) + lag_micros;
  }
  if (closed_micros_ >= close_target_micros_ || *now_micros < closed_micros_ + 2 * lag_micros) return;
  const ClockMicros published_micros = get_published_closed_micros();
  closing_micros_ = std::max(closing_micros_, *now_micros - lag_micros);
  if (closing_micros_ <= published_micros || std::exchange(is_searching_intents_, true)) return;
  // Each intent that this stream has accepted is pending now or is in the store.
  ClockMicros limit_micros = closing_micros_;
  for (const PendingEntry& pending : pending_) {
    limit_micros =
        std::min(limit_micros, context_.intent_source->get_closure_limit(pending.mutation).value_or(limit_micros));
  }
  context_.intent_source->find_closure_limit(
      state_.shard_id, published_micros, std::max(published_micros, limit_micros),
      state_.lifetime.guard_callback([this](ClockMicros closed_micros) { append_closed_timestamp(closed_micros); }));
}

void Origin::append_closed_timestamp(ClockMicros closed_micros) {
  is_searching_intents_ = false;
  const std::optional<ClockMicros> now_micros = context_.read_clock();
  if (!now_micros || find_refusal(now_micros) || closed_micros <= get_published_closed_micros()) return;
  closed_micros_ = closed_micros;
  append_entry({.closed_micros = closed_micros_}, *now_micros);
}

}  // namespace tidemark::replication
