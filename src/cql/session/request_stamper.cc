#include "cql/session/request_stamper.h"

namespace tidemark::cql {

RequestStamp::RequestStamp(RequestStamper& stamper, std::optional<int64_t> timestamp_micros, MonotonicTime arrival_time)
    : stamper_(stamper), start_{arrival_time} {
  stamper.add_request(*this, timestamp_micros);
}

RequestStamp::~RequestStamp() {
  if (!version_) stamper_.waiting_stamps_.erase(waiting_position_);
}

std::optional<clock::AssignedVersion> RequestStamp::get_version() {
  if (!version_) stamper_.assign_waiting_versions();
  return version_ && version_->is_dated ? version_ : std::nullopt;
}

Duration RequestStamp::get_age() const { return stamper_.database_.get_hardware_time() - start_.time; }

Duration RequestStamp::get_queue_delay() const {
  return get_age() - (has_timestamp_ ? stamper_.min_age_ : Duration::zero());
}

RequestStamper::RequestStamper(Database& database, std::function<ClockMicros()> read_wall_clock)
    : database_(database), read_wall_clock_(std::move(read_wall_clock)), client_clock_(database.get_hardware_time()) {}

clock::RequestStart RequestStamper::estimate_start(std::optional<int64_t> timestamp_micros,
                                                   MonotonicTime arrival_time) {
  // Read first, so that a pause between the two readings cannot make a request without a timestamp younger.
  const std::chrono::microseconds wall_time(read_wall_clock_());
  clock::ClockReference reference = database_.read_clock_reference();
  reference.node_wall_time = wall_time;
  const bool is_synchronized = reference.latest != Duration::zero();
  if (!is_synchronized) reference.earliest = reference.latest = wall_time;
  if (!timestamp_micros) return reference.date_arrival(arrival_time);
  if (!is_synchronized) {
    // The request gets an age but no version. The node's wall clock must not determine the connection's offset.
    if (!unsynchronized_request_) unsynchronized_request_ = {*timestamp_micros, arrival_time};
    return clock::ClientClock(client_clock_).estimate_start(*timestamp_micros, arrival_time, reference);
  }
  if (const auto first = std::exchange(unsynchronized_request_, std::nullopt)) {
    client_clock_.estimate_start(first->first, first->second, reference);
  }
  return client_clock_.estimate_start(*timestamp_micros, arrival_time, reference);
}

void RequestStamper::add_request(RequestStamp& stamp, std::optional<int64_t> timestamp_micros) {
  if (!clock::is_clock_reading(timestamp_micros.value_or(0))) timestamp_micros.reset();
  stamp.start_ = estimate_start(timestamp_micros, stamp.start_.arrival_time);
  if (timestamp_micros) {
    stamp.has_timestamp_ = true;
    min_age_ = std::min(min_age_, stamp.start_.arrival_time - stamp.start_.time);
    // A request that was stamped before its predecessor may be a resend, and keeps its earlier position.
    stamp.is_first_attempt_ = stamp.start_.micros > last_start_micros_ || *timestamp_micros >= last_timestamp_micros_;
    if (stamp.is_first_attempt_) {
      last_timestamp_micros_ = *timestamp_micros;
      last_start_micros_ = stamp.start_.micros;
    }
  }
  if (assign_waiting_versions() && assign_version(stamp)) return;
  stamp.waiting_position_ = waiting_stamps_.insert(waiting_stamps_.end(), &stamp);
}

bool RequestStamper::assign_version(RequestStamp& stamp) {
  // A heartbeat or PREPARE that was delayed together with later writes has no timestamp, and must not lift their
  // versions.
  const ClockMicros previous_micros = stamp.has_timestamp_ ? last_version_micros_ : max_version_micros_;
  stamp.version_ = database_.assign_version(stamp.start_, stamp.is_first_attempt_ ? previous_micros + 1 : 0);
  if (!stamp.version_) return false;
  if (!stamp.version_->is_dated) return true;
  const ClockMicros version_micros = stamp.version_->version.clock_micros;
  max_version_micros_ = std::max(max_version_micros_, version_micros);
  if (stamp.has_timestamp_ && stamp.is_first_attempt_) last_version_micros_ = version_micros;
  return true;
}

bool RequestStamper::assign_waiting_versions() {
  while (!waiting_stamps_.empty() && assign_version(*waiting_stamps_.front())) waiting_stamps_.pop_front();
  return waiting_stamps_.empty();
}

}  // namespace tidemark::cql
