#include "cql/session/request_stamper.h"

#include <numeric>

namespace tidemark::cql {
namespace {

std::optional<clock::TimestampSample> sample_cluster_time(Database& database) {
  const std::optional<ClockMicros> earliest_micros = database.read_clock();
  if (!earliest_micros) return std::nullopt;
  const std::optional<clock::AssignedVersion> latest = database.assign_current_version();
  const ClockMicros micros = latest ? std::midpoint(*earliest_micros, latest->arrival_micros) : *earliest_micros;
  return clock::TimestampSample{database.get_hardware_time(), std::chrono::microseconds(micros)};
}

// Just after a pause the cluster time is unknown, so the result keeps its last sample.
auto make_reference_reader(Database& database, std::function<ClockMicros()> read_wall_clock) {
  return [&database, read_wall_clock = std::move(read_wall_clock),
          cluster_sample = sample_cluster_time(database)]() mutable {
    if (const std::optional<clock::TimestampSample> sample = sample_cluster_time(database)) cluster_sample = sample;
    const clock::TimestampSample wall_sample{database.get_hardware_time(),
                                             std::chrono::microseconds(read_wall_clock())};
    return clock::ClientClock::References{wall_sample, cluster_sample.value_or(wall_sample)};
  };
}

}  // namespace

RequestStamp::RequestStamp(RequestStamper& stamper, std::optional<int64_t> timestamp_micros, MonotonicTime arrival_time)
    : stamper_(stamper), start_{arrival_time} {
  stamper.add_request(*this, timestamp_micros);
}

RequestStamp::~RequestStamp() {
  if (!version_) stamper_.waiting_stamps_.erase(waiting_position_);
}

std::optional<clock::AssignedVersion> RequestStamp::get_version() {
  if (!version_) stamper_.assign_waiting_versions();
  // Only writes ask for their versions.
  if (version_ && start_.late_writes) ++start_.late_writes->count;
  return version_ && version_->is_dated ? version_ : std::nullopt;
}

Duration RequestStamp::get_age() const { return stamper_.database_.get_hardware_time() - probable_start_time_; }

RequestStamper::RequestStamper(Database& database, std::function<ClockMicros()> read_wall_clock)
    : database_(database),
      client_clock_(database.get_hardware_time(), make_reference_reader(database, std::move(read_wall_clock))) {}

void RequestStamper::add_request(RequestStamp& stamp, std::optional<int64_t> timestamp_micros) {
  if (!clock::is_clock_reading(timestamp_micros.value_or(0))) timestamp_micros.reset();
  if (timestamp_micros) {
    stamp.has_timestamp_ = true;
    const MonotonicTime arrival_time = stamp.start_.time;
    stamp.start_ = client_clock_.estimate_start(*timestamp_micros, arrival_time, successor_micros_);
    if (!client_clock_.is_probably_behind()) stamp.probable_start_time_ = stamp.start_.time;
    // A late request that was stamped before its predecessor is a resend, and keeps its earlier position.
    stamp.is_first_attempt_ = stamp.start_.time == arrival_time || *timestamp_micros >= last_timestamp_micros_;
    if (stamp.is_first_attempt_) last_timestamp_micros_ = *timestamp_micros;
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
