#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "base/scheduler.h"
#include "clock/backlog_detector.h"
#include "clock/calibration.h"

namespace tidemark::clock {

// A request of at most this age counts as started when it arrived. With the clock's uncertainty, this is δ of P9.
inline constexpr Duration kMaxTimelyAge = std::chrono::milliseconds(50);
// An older write is refused.
inline constexpr Duration kMaxWriteAge = std::chrono::seconds(7);
static_assert(kMaxTimelyAge < kRecalibrationInterval && kMaxWriteAge < kMinStepAge);

// Whether a driver timestamp lies between the years 2001 and 2096. Any other is ignored.
bool is_clock_reading(int64_t timestamp_micros);

// The hardware time at which a client started a request.
struct RequestStart {
  // An upper bound, unless `latest_time` is after it.
  MonotonicTime time;
  // Null unless the request is late. `time` then assumes that it was delayed. If the client's clock fell behind
  // instead, it started no later than this, which decreases as further requests show that clock.
  std::shared_ptr<const MonotonicTime> latest_time;
  // Of its connection, if the request is late and a recalibration would adopt its age.
  std::shared_ptr<LateWriteCounts> late_writes;
  // The node's references give this late request different starts, so `time` may be too early although the client's
  // clock is correct. The absence of conflicts does not admit such a write.
  bool is_ambiguous = false;

  [[nodiscard]] bool is_certain() const { return !latest_time || *latest_time <= time; }
};

// Translates the driver timestamps of one connection to this node's hardware time (docs/write-order.md). A request's
// age is the excess of its offset over the calibration.
class ClientClock {
 public:
  // The present hardware time, with the timestamp that a correct clock would give it: by this node's wall clock, and
  // by the cluster time. Either may be wrong. While the cluster time is unknown, both are the wall clock's.
  using References = std::array<TimestampSample, 2>;

  // The connection was opened at `open_time`.
  ClientClock(MonotonicTime open_time, std::function<References()> read_references)
      : open_time_(open_time), read_references_(std::move(read_references)) {}

  // Call for each request with a timestamp, in the order of arrival. The result is never after `arrival_time`.
  // `successor_micros` is the timestamp of a following request that had also arrived by then, or zero.
  RequestStart estimate_start(int64_t timestamp_micros, MonotonicTime arrival_time, int64_t successor_micros = 0);

  // Whether the first request seemed to precede the connection, and all requests since have been late.
  [[nodiscard]] bool is_probably_behind() const { return is_probably_behind_; }

 private:
  struct LateRequest {
    TimestampSample sample;
    std::shared_ptr<MonotonicTime> latest_time;
  };

  void start_calibration(const TimestampSample& sample, const TimestampSample& successor);
  void update_calibration(const TimestampSample& sample);
  // Dates unreferenced_timestamp_ by the cluster time, once that is known.
  void redate_first_request();
  // Replaces the assumed offset if a reference agrees with the late `sample`. Returns true if none does, but one that
  // contradicts the assumption is consistent with all requests so far. Requires min_unconfirmed_offset_.
  bool recheck_references(const TimestampSample& sample);
  [[nodiscard]] TimestampSample read_nearest_reference(Duration offset) const;
  // Records that the clock offset was at most `max_offset` for the late requests that arrived up to `arrival_time`.
  void bound_late_requests(Duration max_offset, MonotonicTime arrival_time);

  const MonotonicTime open_time_;
  const std::function<References()> read_references_;
  Calibration calibration_;
  std::shared_ptr<LateWriteCounts> late_writes_ = std::make_shared<LateWriteCounts>();
  bool is_probably_behind_ = false;
  // Of the first request, if it disagreed with the wall clock and the cluster time has been unknown since.
  std::optional<Duration> unreferenced_timestamp_;
  // The smallest offset of all requests. Absent once one was timely.
  std::optional<Duration> min_unconfirmed_offset_ = Duration::max();
  std::optional<BacklogDetector> backlog_;  // Absent until the first request.
  bool is_constant_ = false;                // All timestamps so far are equal, and are not of a correct clock.
  Duration calibration_error_{};            // How far the clock may have been behind at the last timely request.
  std::deque<LateRequest> late_requests_;   // In the order of arrival.
};

}  // namespace tidemark::clock
