#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The timestamp, date, time, duration and timeuuid types. Parsers return nullopt for invalid text.
namespace tidemark::cql {

inline constexpr int64_t kMillisPerDay = 86'400'000;
inline constexpr int64_t kNanosPerDay = kMillisPerDay * 1'000'000;
inline constexpr int64_t kEpochDate = int64_t{1} << 31;  // The date value of 1970-01-01.

// Accepts an integer, or yyyy-mm-dd[( |T)hh:mm[:ss[.fff]]][zone]. The default zone is UTC. Returns milliseconds.
std::optional<int64_t> parse_timestamp(std::string_view text);
// Accepts an unsigned integer or yyyy-mm-dd.
std::optional<uint32_t> parse_date(std::string_view text);
// Accepts an integer or hh:mm:ss[.fffffffff]. Returns nanoseconds since midnight.
std::optional<int64_t> parse_time(std::string_view text);

// Returns yyyy-mm-dd, `separator`, then hh:mm:ss.fffZ.
std::string format_timestamp(int64_t millis, char separator);
std::string format_date(uint32_t date);
std::string format_time(int64_t nanos);

// Returns the day of `millis`, counted from 1970-01-01.
int64_t get_epoch_day(int64_t millis);

// All members have the same sign.
struct CalendarDuration {
  int64_t months = 0;
  int64_t days = 0;
  int64_t nanos = 0;
};

// Accepts 1y2mo3w4d5h6m7s8ms9us10ns, P1Y2M3DT4H5M6S, P1W and P0001-02-03T04:05:06, each with an optional minus sign.
std::optional<CalendarDuration> parse_duration(std::string_view text);
std::string format_duration(const CalendarDuration& duration);
std::string encode_duration(const CalendarDuration& duration);
// Returns nullopt for malformed bytes, mixed signs, and months or days beyond 32 bits.
std::optional<CalendarDuration> decode_duration(std::string_view bytes);

// Adds `sign` times `duration` in UTC. A day beyond the end of the resulting month becomes its last day.
int64_t add_duration(int64_t millis, const CalendarDuration& duration, int sign);

// Converts between a version 1 UUID and its time, in 100 ns ticks since the Unix epoch.
std::string make_timeuuid(int64_t ticks, uint64_t low_bits);
int64_t get_timeuuid_ticks(std::string_view uuid);

inline int get_uuid_version(std::string_view uuid) { return static_cast<uint8_t>(uuid[6]) >> 4; }

}  // namespace tidemark::cql
