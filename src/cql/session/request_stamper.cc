#include "cql/session/request_stamper.h"

#include <atomic>

#include "base/prefetch.h"
#include "cql/error.h"
#include "cql/query/outcome_error.h"
#include "model/logical_counter.h"

namespace tidemark::cql {
namespace {

using clock::TimestampVerdict;

// The partitions that each OrderedWrites remembers, besides one for each unanswered request.
constexpr size_t kMinTiedWriteCount = 256;
constexpr size_t kMinMixedWriteCount = 32;
// The further partitions that a TimestampGroup distinguishes. The sets of mixed writes never end, and distinguish none.
constexpr size_t kMaxTiedPartitionCount = 16384;
constexpr size_t kMaxRetainedWriteCount = 16;
constexpr size_t kMaxIdleGroupCapacity = 31;

absl::Status make_timestamp_error(TimestampVerdict verdict, int64_t timestamp_micros, Duration age, bool is_write) {
  const std::string difference = fmt::format(
      "The request was not executed: its timestamp {} is {:.3f} s {} the cluster's clock", timestamp_micros,
      std::chrono::duration<double>(std::chrono::abs(age)).count(), age > Duration::zero() ? "behind" : "ahead of");
  if (verdict == TimestampVerdict::kWallClockStep) {
    return make_unavailable_error(Consistency::kQuorum,
                                  difference +
                                      ". The wall clocks of servers have stepped, or the servers were suspended. "
                                      "Writes resume by themselves; if they do not, run NTP on all nodes and clients");
  }
  constexpr std::string_view kRemedies = "Run NTP on the client, or turn off the driver's timestamps";
  if (verdict == TimestampVerdict::kTooNew) {
    return make_invalid_error("{}. The limit is {} s. {}", difference,
                              clock::kMaxTimestampLead / std::chrono::seconds(1), kRemedies);
  }
  const std::string message = fmt::format(
      "{}. The limit is {} s. It was delayed, so an earlier attempt may have been executed, or the client's clock is "
      "behind. {}",
      difference, clock::kMaxWriteAge / std::chrono::seconds(1), kRemedies);
  // Some drivers hide the message of a WriteTimeout.
  if (age > clock::kMaxPlausibleDelay) return make_error(ErrorCode::kInvalid, message);
  return is_write ? make_write_timeout_error(Consistency::kQuorum, "SIMPLE", message)
                  : make_read_timeout_error(Consistency::kSerial, message);
}

}  // namespace

RequestStamp::RequestStamp(RequestStamper& stamper, std::optional<int64_t> timestamp_micros, MonotonicTime arrival_time,
                           Duration arrival_uncertainty)
    : stamper_(stamper),
      timestamp_micros_(timestamp_micros),
      arrival_uncertainty_(arrival_uncertainty),
      start_{arrival_time} {
  stamper.add_request(*this);
}

RequestStamp::~RequestStamp() {
  if (waiting_position_) stamper_.waiting_stamps_.erase(*waiting_position_);
  if (timestamp_micros_) stamper_.release_group(*group_);
  --stamper_.stamp_count_;
}

std::optional<clock::AssignedVersion> RequestStamp::get_version() {
  if (waiting_position_) stamper_.assign_waiting_versions();
  if (!version_ || !version_->is_dated) return std::nullopt;
  const bool is_held = version_->release_time > version_->assignment_time &&
                       version_->release_time > stamper_.database_.get_hardware_time();
  if (is_held) return std::nullopt;
  std::optional<clock::AssignedVersion> assigned = version_;
  if (follows_tied_write_ && assigned->is_ranked) assigned->version.logical_counter |= kFollowerRank;
  return assigned;
}

void RequestStamp::classify_request(bool may_be_write) {
  if (group_ == nullptr || std::exchange(is_classified_, true)) return;
  follows_tied_write_ = group_index_ > group_->leading_read_count;
  if (!may_be_write && !follows_tied_write_) ++group_->leading_read_count;
}

absl::StatusOr<Duration> RequestStamp::check_timestamp(bool is_write) {
  if (waiting_position_) stamper_.assign_waiting_versions();
  if (waiting_position_) return Duration::zero();
  if (!version_) return make_timestamp_error(verdict_, timestamp_micros_.value_or(0), get_arrival_age(), is_write);
  return std::max(version_->release_time - stamper_.database_.get_hardware_time(), Duration::zero());
}

bool RequestStamp::try_order_write(const Version& version, std::span<const uint64_t> partition_hashes) {
  const OrderedWrites::Position position{request_index_, version};
  const auto has_inversion = [&](const OrderedWrites& writes) {
    return writes.has_inversion(position, partition_hashes);
  };
  const auto add_write = [&](OrderedWrites& writes, size_t min_count, size_t max_partition_count = 0) {
    writes.add_write(position, partition_hashes, min_count + stamper_.stamp_count_, max_partition_count);
  };
  if (!timestamp_micros_) {
    if (has_inversion(stamper_.preceding_writes_)) return false;
    add_write(stamper_.unstamped_writes_, kMinMixedWriteCount);
    return true;
  }
  if (has_inversion(group_->writes) || (precedes_unstamped_request_ && has_inversion(stamper_.unstamped_writes_)))
    return false;
  add_write(group_->writes, kMinTiedWriteCount, kMaxTiedPartitionCount);
  if (precedes_unstamped_request_) add_write(stamper_.preceding_writes_, kMinMixedWriteCount);
  has_ordered_write_ = true;
  return true;
}

void RequestStamp::retain_write() {
  if (!std::exchange(has_ordered_write_, false)) return;
  ++group_->reference_count;
  group_->writes.shrink_writes(kMaxRetainedWriteCount);  // No permit covers a retained group.
  stamper_.retained_groups_.emplace(start_.time, group_);
}

void RequestStamp::prefetch_group() const {
  if (group_ != nullptr) prefetch_objects(*group_);
}

Duration RequestStamp::get_age() const {
  return std::max(stamper_.database_.get_hardware_time() - start_.time, Duration::zero());
}

Duration RequestStamp::get_queue_delay() const {
  const bool has_plausible_age = timestamp_micros_ && get_arrival_age() <= clock::kMaxPlausibleDelay;
  return stamper_.database_.get_hardware_time() - start_.arrival_time +
         (has_plausible_age ? std::max(get_arrival_age() - stamper_.min_age_, Duration::zero()) : Duration::zero());
}

uint64_t RequestStamper::allocate_connection_id() {
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

void RequestStamper::add_request(RequestStamp& stamp) {
  const bool is_next = assign_waiting_versions();
  date_request(stamp);
  if (const std::optional<int64_t>& timestamp_micros = stamp.timestamp_micros_) {
    min_age_ = std::min(min_age_, std::max(stamp.get_arrival_age(), Duration::zero()));
    std::unique_ptr<TimestampGroup>& group = groups_[*timestamp_micros];
    if (group == nullptr) {
      group.reset(new TimestampGroup{*timestamp_micros});
      if (*timestamp_micros == last_write_timestamp_micros_ || *timestamp_micros == last_shed_timestamp_micros_)
        group->request_count = 1;
    }
    stamp.group_ = group.get();
    stamp.group_index_ = group->request_count++;
    stamp.follows_tied_write_ = stamp.group_index_ > group->leading_read_count;
    ++stamp.group_->reference_count;
  }
  stamp.request_index_ = ++request_count_;
  ++stamp_count_;
  // Any further write with such a timestamp is too old.
  while (!retained_groups_.empty() && stamp.start_.arrival_time - retained_groups_.begin()->first > clock::kMaxWriteAge)
    release_group(*retained_groups_.extract(retained_groups_.begin()).mapped());
  if (is_next && assign_version(stamp)) return;
  stamp.waiting_position_ = waiting_stamps_.insert(waiting_stamps_.end(), &stamp);
}

void RequestStamper::record_shed_request(std::optional<int64_t> timestamp_micros) {
  if (!timestamp_micros) return;
  if (const auto group = groups_.find(*timestamp_micros); group != groups_.end()) ++group->second->request_count;
  last_shed_timestamp_micros_ = *timestamp_micros;
}

void RequestStamper::release_group(TimestampGroup& group) {
  if (--group.reference_count != 0) return;
  if (group.request_count > group.leading_read_count && group.timestamp_micros >= last_timestamp_micros_)
    last_write_timestamp_micros_ = group.timestamp_micros;
  groups_.erase(int64_t{group.timestamp_micros});
  if (groups_.empty() && groups_.capacity() > kMaxIdleGroupCapacity) groups_.rehash(0);
}

void RequestStamper::date_request(RequestStamp& stamp) {
  // Read first, so that a pause between the two readings cannot make a request without a timestamp younger.
  const std::chrono::microseconds wall_time(read_wall_clock_());
  clock::ClockReference reference = database_.read_clock_reference();
  reference.node_wall_time = wall_time;
  const MonotonicTime arrival_time = stamp.start_.arrival_time;
  const clock::DatedTimestamp dated =
      stamp.timestamp_micros_ ? reference.date_timestamp(*stamp.timestamp_micros_, arrival_time)
                              : clock::DatedTimestamp{TimestampVerdict::kAccepted, date_arrival(stamp, reference)};
  stamp.verdict_ = dated.verdict;
  stamp.start_ = dated.start;
  if (stamp.timestamp_micros_ && reference.are_bounds_current) database_.report_timestamp_age(stamp.get_arrival_age());
}

clock::RequestStart RequestStamper::date_arrival(const RequestStamp& stamp,
                                                 const clock::ClockReference& reference) const {
  const MonotonicTime arrival_time = stamp.start_.arrival_time;
  const MonotonicTime min_time = std::max(arrival_time - stamp.arrival_uncertainty_, last_start_time_);
  // Only the upper bound is certain to follow the sending, so it determines the version.
  clock::RequestStart start = reference.date_arrival(arrival_time);
  // No write starts and is acknowledged within a shorter interval.
  if (arrival_time - min_time > clock::kDefaultTimelyAge) start.time = min_time;
  return start;
}

bool RequestStamper::assign_version(RequestStamp& stamp) {
  if (stamp.verdict_ != TimestampVerdict::kAccepted) return stamp.verdict_ != TimestampVerdict::kUndecided;
  // A request that was stamped before its predecessor may be a resend, and keeps its earlier position. A heartbeat or
  // PREPARE that was delayed together with later writes has no timestamp, and must not lift their versions.
  const std::optional<int64_t>& timestamp_micros = stamp.timestamp_micros_;
  const bool is_first_attempt = !timestamp_micros || *timestamp_micros >= last_timestamp_micros_;
  // The counter orders equal timestamps. A higher clock reading could overtake the client's next timestamp.
  const ClockMicros min_micros = timestamp_micros ? last_version_micros_ : max_version_micros_ + 1;
  stamp.start_.connection_id = connection_id_;
  stamp.start_.follows_timely_tie =
      timestamp_micros && (*timestamp_micros == last_timely_timestamp_micros_ || stamp.group_->has_timely_request);
  stamp.start_.is_retry =
      !is_first_attempt && std::chrono::microseconds(last_timestamp_micros_ - *timestamp_micros) > clock::kMaxTimelyAge;
  stamp.version_ = database_.assign_version(stamp.start_, is_first_attempt ? min_micros : 0);
  if (!stamp.version_) return false;
  if (!stamp.version_->is_dated) return true;
  const ClockMicros version_micros = stamp.version_->version.clock_micros;
  stamp.version_->start.is_overtaken = version_micros < max_version_micros_;
  max_version_micros_ = std::max(max_version_micros_, version_micros);
  if (!timestamp_micros && stamp.get_arrival_age() > Duration::zero()) {
    const ClockMicros interval_micros = stamp.get_arrival_age() / std::chrono::microseconds(1);
    stamp.version_->min_version_micros =
        std::max(version_micros - std::min(interval_micros, version_micros), max_lower_bound_micros_ + 1);
  }
  max_lower_bound_micros_ = std::max(max_lower_bound_micros_, stamp.version_->get_min_version().clock_micros);
  if (!timestamp_micros) {
    max_unstamped_micros_ = version_micros;
    return true;
  }
  stamp.precedes_unstamped_request_ = !stamp.start_.is_retry && version_micros <= max_unstamped_micros_;
  if (stamp.version_->is_certain()) {
    last_timely_timestamp_micros_ = *timestamp_micros;
    stamp.group_->has_timely_request = true;
  }
  if (is_first_attempt) {
    last_timestamp_micros_ = *timestamp_micros;
    last_version_micros_ = version_micros;
    last_start_time_ = stamp.start_.time;
  }
  return true;
}

bool RequestStamper::assign_waiting_versions() {
  for (; !waiting_stamps_.empty(); waiting_stamps_.pop_front()) {
    RequestStamp& stamp = *waiting_stamps_.front();
    date_request(stamp);
    if (!assign_version(stamp)) return false;
    stamp.waiting_position_.reset();
  }
  return true;
}

}  // namespace tidemark::cql
