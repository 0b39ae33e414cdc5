#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>

#include "clock/request_start.h"
#include "coordination/database.h"
#include "cql/session/ordered_writes.h"

namespace tidemark::cql {

class RequestStamper;

// The requests of one connection that have the same timestamp. It exists while any of them is unanswered or may still
// take effect. A request that arrives after that is late, so its conflict search orders it.
struct TimestampGroup {
  int64_t timestamp_micros = 0;
  size_t reference_count = 0;
  size_t request_count = 0;       // Includes one for the writes of a previous group with this timestamp.
  size_t leading_read_count = 0;  // The first requests are known not to be writes.
  bool has_timely_request = false;
  OrderedWrites writes;
};

// The position of one request in the order of writes. It is fixed on construction, which precedes parsing, queueing and
// any read.
class RequestStamp {
 public:
  // `timestamp_micros` is the driver's, and `arrival_time` is of the hardware clock. The request may have arrived
  // `arrival_uncertainty` earlier. `stamper` must outlive the stamp.
  RequestStamp(RequestStamper& stamper, std::optional<int64_t> timestamp_micros, MonotonicTime arrival_time,
               Duration arrival_uncertainty = {});
  ~RequestStamp();
  RequestStamp(const RequestStamp&) = delete;
  RequestStamp& operator=(const RequestStamp&) = delete;

  // Returns nullopt until the version clock is synchronized and the timestamp's time has come, and then always the same
  // version. A request never has one if its timestamp is refused, or it started before the first synchronization.
  std::optional<clock::AssignedVersion> get_version();

  // Call before the request is executed. Unless the earlier ones with its timestamp are known not to be writes by the
  // first call, or without one by its arrival, its version has kFollowerRank.
  void classify_request(bool may_be_write);

  // Returns the error for a refused timestamp, or how long the request must still be held because its timestamp is
  // ahead. `is_write` selects the kind of a timeout.
  absl::StatusOr<Duration> check_timestamp(bool is_write);

  // Call each time before a write with `version` is sent to the partitions. Returns false if that version and the one
  // of another write of the connection contradict the order of sending, although their timestamps do not decrease.
  bool try_order_write(const Version& version, std::span<const uint64_t> partition_hashes);
  // Call if the request is answered while its write may still take effect.
  void retain_write();

  void prefetch_group() const;

  [[nodiscard]] bool has_timestamp() const { return timestamp_micros_.has_value(); }
  // The time since the client stamped the request, plus the lag of its clock. Not negative.
  [[nodiscard]] Duration get_age() const;
  // The excess of the age over the connection's lowest, which leaves out a constant lag.
  [[nodiscard]] Duration get_queue_delay() const;

 private:
  friend class RequestStamper;

  [[nodiscard]] Duration get_arrival_age() const { return start_.arrival_time - start_.time; }

  RequestStamper& stamper_;
  const std::optional<int64_t> timestamp_micros_;
  const Duration arrival_uncertainty_;
  clock::RequestStart start_;
  clock::TimestampVerdict verdict_ = clock::TimestampVerdict::kUndecided;  // Final once the stamp does not wait.
  uint64_t request_index_ = 0;
  TimestampGroup* group_ = nullptr;  // Null without a timestamp.
  size_t group_index_ = 0;
  bool is_classified_ = false;
  bool follows_tied_write_ = false;
  // It is a first attempt, and was stamped before the arrival of an earlier request that has no timestamp.
  bool precedes_unstamped_request_ = false;
  bool has_ordered_write_ = false;
  std::optional<clock::AssignedVersion> version_;
  std::optional<std::list<RequestStamp*>::iterator> waiting_position_;
};

// Assigns the versions of one connection's requests, so that first attempts are ordered as sent (P9). Performs no I/O,
// so it also runs in the simulation.
class RequestStamper {
 public:
  // `read_wall_clock` reads this node's wall clock. `database` must outlive the stamper.
  RequestStamper(coordination::Database& database, std::function<ClockMicros()> read_wall_clock)
      : database_(database), read_wall_clock_(std::move(read_wall_clock)) {}

  // Extrapolates from the last accepted timestamp, without reading a clock. The parameters are those of a RequestStamp.
  [[nodiscard]] bool is_probably_late(std::optional<int64_t> timestamp_micros, MonotonicTime arrival_time) const {
    using std::chrono::microseconds;
    return timestamp_micros && last_timestamp_micros_ != 0 &&
           *timestamp_micros <
               last_timestamp_micros_ + (arrival_time - last_start_time_ - clock::kMaxTimelyAge) / microseconds(1);
  }
  // Call for a request that is refused without a RequestStamp.
  void record_shed_request(std::optional<int64_t> timestamp_micros);
  // See RequestStart::is_retry.
  [[nodiscard]] bool is_retry(std::optional<int64_t> timestamp_micros) const {
    return timestamp_micros &&
           *timestamp_micros < last_timestamp_micros_ - clock::kMaxTimelyAge / std::chrono::microseconds(1);
  }

 private:
  friend class RequestStamp;

  static uint64_t allocate_connection_id();
  void add_request(RequestStamp& stamp);
  void date_request(RequestStamp& stamp);
  [[nodiscard]] clock::RequestStart date_arrival(const RequestStamp& stamp,
                                                 const clock::ClockReference& reference) const;
  // Both return false if a request must wait for the version clock.
  bool assign_version(RequestStamp& stamp);
  bool assign_waiting_versions();
  void release_group(TimestampGroup& group);

  coordination::Database& database_;
  const std::function<ClockMicros()> read_wall_clock_;
  const uint64_t connection_id_ = allocate_connection_id();
  Duration min_age_ = Duration::max();  // Of the requests with a timestamp, at their arrival.
  uint64_t request_count_ = 0;
  size_t stamp_count_ = 0;  // Of those that exist.
  // Versions follow the order of sending, except within one of these groups, or between the two sets of writes below.
  absl::flat_hash_map<int64_t, std::unique_ptr<TimestampGroup>> groups_;
  std::multimap<MonotonicTime, TimestampGroup*> retained_groups_;  // By the start of a retained write.
  OrderedWrites unstamped_writes_;
  OrderedWrites preceding_writes_;  // Those with RequestStamp::precedes_unstamped_request_.
  ClockMicros max_unstamped_micros_ = 0;
  int64_t last_timestamp_micros_ = 0;  // These three are of the last first attempt with an accepted timestamp.
  ClockMicros last_version_micros_ = 0;
  MonotonicTime last_start_time_;
  int64_t last_timely_timestamp_micros_ = 0;
  int64_t last_write_timestamp_micros_ = 0;  // Of the last possible write and first attempt that is in no group.
  int64_t last_shed_timestamp_micros_ = 0;
  ClockMicros max_version_micros_ = 0;
  ClockMicros max_lower_bound_micros_ = 0;   // Of AssignedVersion::get_min_version.
  std::list<RequestStamp*> waiting_stamps_;  // Those without a verdict or version, in the order of arrival.
};

}  // namespace tidemark::cql
