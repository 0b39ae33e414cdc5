#include "clock/start_time.h"

#include <gtest/gtest.h>

#include "support/open_bugs.h"

namespace tidemark::clock {
namespace {

using StartTime = std::variant<ClockMicros, TimeJump>;

constexpr ClockMicros kHourMicros = 3'600'000'000;
constexpr ClockMicros kStopMicros = 1000 * kHourMicros;

StartTime choose_time(ClockMicros wall_micros, ClockMicros measured_micros, ClockMicros confirmed_micros = 0) {
  StartEvidence evidence{
      .last_known_micros = kStopMicros, .confirmed_micros = confirmed_micros, .measured_micros = measured_micros};
  evidence.wall_times.fill({wall_micros});
  return choose_start_time(evidence);
}

TEST(StartTimeTest, MeasuredOutageNeedsNoConfirmation) {
  constexpr ClockMicros kWallMicros = kStopMicros + 100 * kHourMicros;
  EXPECT_EQ(choose_time(kWallMicros, kWallMicros - 1000), StartTime(kWallMicros));
}

TEST(StartTimeTest, MeasurementReplacesUnconfirmedWallClocks) {
  constexpr ClockMicros kWallMicros = kStopMicros + kHourMicros / 12;
  EXPECT_EQ(choose_time(kWallMicros, kStopMicros), StartTime(kStopMicros));
  EXPECT_EQ(choose_time(kWallMicros, kStopMicros, kWallMicros), StartTime(kWallMicros));
}

TEST(StartTimeTest, MeasurementReplacesWallClocksThatAreBehind) {
  EXPECT_EQ(choose_time(kStopMicros - kHourMicros, kStopMicros + kHourMicros), StartTime(kStopMicros + kHourMicros));
}

// K1782. The outage took 20 s.
TEST(StartTimeTest, MeasurementReplacesOneWallClockThatIsSecondsBehind) {
  constexpr ClockMicros kTrueMicros = kStopMicros + 20'000'000;
  const auto choose_beside = [](ClockMicros other_wall_micros, ClockMicros measured_micros) {
    return choose_start_time({.wall_times = {{{kTrueMicros - 28'000'000}, {kTrueMicros}, {other_wall_micros}}},
                              .last_known_micros = kStopMicros,
                              .measured_micros = measured_micros});
  };
  EXPECT_EQ(choose_beside(kTrueMicros, kTrueMicros), StartTime(kTrueMicros));
  EXPECT_EQ(choose_beside(kTrueMicros + kHourMicros, kTrueMicros), StartTime(kTrueMicros));
  EXPECT_EQ(choose_beside(kTrueMicros, kTrueMicros + kHourMicros), StartTime(kTrueMicros));
}

TEST(StartTimeTest, MissingOrOutdatedMeasurementNeedsConfirmation) {
  constexpr ClockMicros kWallMicros = kStopMicros + kHourMicros;
  for (const ClockMicros measured_micros : {ClockMicros{0}, kStopMicros - kHourMicros}) {
    EXPECT_EQ(choose_time(kWallMicros, measured_micros), StartTime(TimeJump{kStopMicros, kWallMicros}));
  }
}

// The outage took no time, and all wall clocks are 5 minutes ahead. A reboot leaves no measurement.
TEST(StartTimeTest, WallClocksAheadAfterRebootDoNotAdvanceTheTime) {
  constexpr ClockMicros kWallMicros = kStopMicros + kHourMicros / 12;
  test::expect_open_bug("K13", choose_time(kWallMicros, /*measured_micros=*/0) != StartTime(kWallMicros));
}

}  // namespace
}  // namespace tidemark::clock
