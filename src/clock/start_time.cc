#include "clock/start_time.h"

#include "clock/median.h"

namespace tidemark::clock {
namespace {

constexpr ClockMicros kMinuteMicros = 60'000'000;
// The last known time includes the lead of the ceilings, and the cluster time may have been ahead of the wall clocks.
constexpr ClockMicros kMaxPlausibleLagMicros = kMinuteMicros;
constexpr ClockMicros kMaxUnconfirmedJumpMicros = 10 * kMinuteMicros;
// Wall clocks that lead the measured time by at most the first amount are right. Above the second, the operator
// decides.
constexpr ClockMicros kMaxMeasurementErrorMicros = 1'000'000;
constexpr ClockMicros kMaxIgnoredLeadMicros = ClockMicros{24} * 60 * kMinuteMicros;

}  // namespace

std::variant<ClockMicros, TimeJump> choose_start_time(StartEvidence evidence) {
  std::vector<ClockMicros> region_times;
  for (std::vector<ClockMicros>& wall_times : evidence.wall_times) {
    if (!wall_times.empty()) region_times.push_back(compute_median(std::move(wall_times)).low);
  }
  const ClockMicros median_micros = compute_median(region_times).low;
  if (evidence.last_known_micros == 0) return median_micros;

  const size_t behind_count = std::erase_if(
      region_times, [&](ClockMicros time) { return time + kMaxPlausibleLagMicros < evidence.last_known_micros; });
  // The time server raises a start time to its floor. Correct clients need a time that has counted the outage.
  if (behind_count > region_times.size()) return std::max(median_micros, evidence.measured_micros);

  const auto [earliest_micros, latest_micros] = std::ranges::minmax(region_times);
  // The uptime shows that this region's wall clock is behind, as far as another region's agrees.
  if (earliest_micros < evidence.measured_micros) return std::min(latest_micros, evidence.measured_micros);
  if (earliest_micros <= evidence.confirmed_micros + kMaxUnconfirmedJumpMicros) return earliest_micros;
  // A measurement behind the last known time has missed a jump, or a stop of the machine.
  if (evidence.measured_micros + kMaxPlausibleLagMicros >= evidence.last_known_micros) {
    if (earliest_micros <= evidence.measured_micros + kMaxMeasurementErrorMicros) return earliest_micros;
    if (earliest_micros <= evidence.measured_micros + kMaxIgnoredLeadMicros) return evidence.measured_micros;
  }
  if (earliest_micros <= evidence.last_known_micros + kMaxUnconfirmedJumpMicros) return earliest_micros;
  return TimeJump{.last_known_micros = evidence.last_known_micros, .wall_micros = earliest_micros};
}

}  // namespace tidemark::clock
