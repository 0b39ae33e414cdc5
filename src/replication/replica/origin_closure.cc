// The closed timestamps of an Origin.
#include <algorithm>

#include "replication/replica/origin.h"
#include "replication/write_timeouts.h"

namespace tidemark::replication {

bool Origin::is_version_acceptable(ClockMicros version_micros, ClockMicros now_micros, bool is_batch_part) const {
  if (version_micros == 0) return true;
  const bool is_recent = version_micros > std::max(closing_micros_, state_.seals[context_.region].term) &&
                         version_micros + to_micros(context_.options.closed_timestamp_lag) > now_micros;
  return version_micros > get_enforced_closed_micros() && (is_recent || is_batch_part) &&
         version_micros <= now_micros + to_micros(context_.options.max_version_lead);
}

ClockMicros Origin::get_published_closed_micros() const {
  return std::max(closed_micros_, state_.streams[context_.region].get_closed_micros());
}

ClockMicros Origin::get_enforced_closed_micros() const {
  return std::max(get_published_closed_micros(), state_.seals[context_.region].closed_micros);
}

// An origin that closed past a peer's unfinished batch or decision could not complete it after that peer's failure.
void Origin::publish_closed_timestamp() {
  const std::optional<ClockMicros> now_micros = context_.read_clock();
  if (find_refusal(now_micros)) return;
  update_closable_time(*now_micros);
  const auto [first, second] = get_other_regions(context_.region);
  // A peer's closed timestamp also vouches for the third replica.
  const ClockMicros peer_limit_micros =
      std::max({std::min(state_.peers[first].closable_micros, state_.peers[second].closable_micros),
                state_.streams[first].get_closed_micros(), state_.streams[second].get_closed_micros()});
  const ClockMicros closed_micros =
      std::max(std::min(state_.streams.get_closable_micros(), peer_limit_micros), get_enforced_closed_micros());
  if (closed_micros <= get_published_closed_micros()) return;
  closed_micros_ = closed_micros;
  append_entry({.closed_micros = closed_micros_}, *now_micros);
}

void Origin::update_closable_time(ClockMicros now_micros) {
  const ClockMicros lag_micros = to_micros(context_.options.closed_timestamp_lag);
  if (state_.streams.take_closed_timestamp_request()) {
    // One further step of lag_micros, because the store rounds its purge times up by as much.
    close_target_micros_ = now_micros + 2 * to_micros(context_.options.max_version_lead) + lag_micros +
                           to_micros(context_.options.purge_delay);
  }
  const ClockMicros previous_micros = state_.streams.get_closable_micros();
  if (previous_micros >= close_target_micros_ || now_micros < previous_micros + 2 * lag_micros) return;
  const ClockMicros first_micros = std::max(previous_micros, get_enforced_closed_micros());
  closing_micros_ = std::max(closing_micros_, now_micros - lag_micros);
  if (closing_micros_ <= first_micros || std::exchange(is_searching_intents_, true)) return;
  // Each intent that this stream has accepted is pending now or is in the store.
  ClockMicros limit_micros = closing_micros_;
  for (const PendingEntry& pending : pending_) {
    limit_micros =
        std::min(limit_micros, context_.intent_source->get_closure_limit(pending.mutation).value_or(limit_micros));
  }
  state_.streams.begin_intent_search();
  // The search then sees the decisions accepted so far, and a status with its result lists the entries as logged.
  context_.log_writer.call_when_durable(state_.lifetime.guard_callback([this, first_micros, limit_micros] {
    context_.intent_source->find_closure_limit(state_.shard_id, first_micros, std::max(first_micros, limit_micros),
                                               state_.lifetime.guard_callback([this](ClockMicros closable_micros) {
                                                 is_searching_intents_ = false;
                                                 state_.streams.finish_intent_search(closable_micros);
                                               }));
  }));
}

}  // namespace tidemark::replication
