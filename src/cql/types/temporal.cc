#include "cql/types/temporal.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/civil_time.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <span>
#include <utility>

#include "cql/syntax/text.h"
#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

constexpr int64_t kNanosPerSecond = 1'000'000'000;
constexpr uint64_t kUuidEpochTicks = 0x01b21dd213814000;  // From 1582-10-15 to 1970-01-01.
constexpr absl::CivilDay kEpochDay(1970, 1, 1);

// `name` is Area/Location, or one of the abbreviations that mean the same in Java and in the time zone database.
std::optional<absl::TimeZone> load_time_zone(std::string_view name) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("/_+-").find(character) != std::string_view::npos;
  };
  const bool is_location = name.find('/') != std::string_view::npos && name.find("//") == std::string_view::npos &&
                           absl::ascii_isupper(name[0]) && std::all_of(name.begin(), name.end(), is_name_character);
  if (!is_location && name != "CET" && name != "EET" && name != "WET") return std::nullopt;
  // LoadTimeZone retains every name that it is given, even an unknown one.
  const std::string path = fmt::format("/usr/share/zoneinfo/{}", name);
  std::error_code error;
  absl::TimeZone zone;
  if (!std::filesystem::is_regular_file(path, error) || !absl::LoadTimeZone(path, &zone)) return std::nullopt;
  return zone;
}

// Reads the fields of a date or time. A mismatch is sticky.
class FieldScanner {
 public:
  explicit FieldScanner(std::string_view text) : text_(text) {}

  bool accept_text(std::string_view expected) {
    if (!text_.starts_with(expected)) return false;
    text_.remove_prefix(expected.size());
    return true;
  }
  void expect_text(std::string_view expected) { require_condition(accept_text(expected)); }
  void require_condition(bool condition) { is_ok_ = is_ok_ && condition; }

  [[nodiscard]] bool is_at_digit() const { return !text_.empty() && absl::ascii_isdigit(text_[0]); }
  [[nodiscard]] bool is_complete() const { return is_ok_ && text_.empty(); }

  int64_t read_number(size_t max_digit_count, int64_t max_value) {
    require_condition(is_at_digit());
    int64_t number = 0;
    const char* end = text_.data() + std::min(max_digit_count, text_.size());
    const auto result = std::from_chars(text_.data(), end, number);
    text_.remove_prefix(result.ptr - text_.data());
    require_condition(result.ec == std::errc() && number <= max_value);
    return is_ok_ ? number : 0;
  }

  int64_t read_epoch_day() {
    const int sign = accept_text("-") ? -1 : 1;
    accept_text("+");
    require_condition(starts_with_pattern(text_, "9999"));
    const int64_t year = sign * read_number(9, 290'000'000);
    expect_text("-");
    const int64_t month = read_number(2, 12);
    expect_text("-");
    const absl::CivilDay day(year, month, read_number(2, 31));
    require_condition(day.month() == month && day.year() == year);
    return day - kEpochDay;
  }

  int64_t read_nanos_of_day(bool requires_seconds, int64_t max_hour) {
    int64_t seconds = read_number(2, max_hour) * 3600;
    expect_text(":");
    seconds += read_number(2, 59) * 60;
    if (!accept_text(":")) {
      require_condition(!requires_seconds);
      return seconds * kNanosPerSecond;
    }
    int64_t nanos = (seconds + read_number(2, 59)) * kNanosPerSecond;
    if (accept_text(".")) {
      for (int64_t unit = kNanosPerSecond / 10; unit > 0 && is_at_digit(); unit /= 10)
        nanos += read_number(1, 9) * unit;
    }
    return nanos;
  }

  // Consumes the remaining text if it names a time zone.
  std::optional<absl::TimeZone> accept_zone_name() {
    const std::optional<absl::TimeZone> zone = load_time_zone(text_);
    if (zone) text_ = {};
    return zone;
  }

  int64_t read_zone_offset_minutes() {
    if (accept_text("Z")) return 0;
    if (!accept_text("UTC")) accept_text("GMT");
    const bool is_negative = accept_text("-");
    if (!is_negative && !accept_text("+")) return 0;
    int64_t minutes = read_number(2, 18) * 60;
    if (accept_text(":") || is_at_digit()) minutes += read_number(2, 59);
    return is_negative ? -minutes : minutes;
  }

 private:
  std::string_view text_;
  bool is_ok_ = true;
};

struct DurationUnit {
  std::string_view symbol;
  int64_t CalendarDuration::*member;
  int64_t factor;
};

// From the largest unit to the smallest.
constexpr DurationUnit kDurationUnits[] = {{"y", &CalendarDuration::months, 12},
                                           {"mo", &CalendarDuration::months, 1},
                                           {"w", &CalendarDuration::days, 7},
                                           {"d", &CalendarDuration::days, 1},
                                           {"h", &CalendarDuration::nanos, 3600 * kNanosPerSecond},
                                           {"m", &CalendarDuration::nanos, 60 * kNanosPerSecond},
                                           {"s", &CalendarDuration::nanos, kNanosPerSecond},
                                           {"ms", &CalendarDuration::nanos, 1'000'000},
                                           {"us", &CalendarDuration::nanos, 1'000},
                                           {"\xc2\xb5s", &CalendarDuration::nanos, 1'000},
                                           {"ns", &CalendarDuration::nanos, 1}};

// Rewrites a lower-case ISO 8601 duration with the symbols of kDurationUnits.
std::string convert_iso_duration(std::string_view text) {
  if (text.size() == kIsoDurationPattern.size() && starts_with_pattern(text, kIsoDurationPattern)) {
    return fmt::format("{}y{}mo{}d{}h{}m{}s", text.substr(1, 4), text.substr(6, 2), text.substr(9, 2),
                       text.substr(12, 2), text.substr(15, 2), text.substr(18, 2));
  }
  std::string converted;
  bool is_time_part = false;
  for (const char character : text.substr(1)) {
    if (character == 't' && !std::exchange(is_time_part, true)) continue;
    converted += character;
    if (character == 'm' && !is_time_part) converted += 'o';
  }
  return converted;
}

bool is_in_range(const CalendarDuration& duration) {
  return std::in_range<int32_t>(duration.months) && std::in_range<int32_t>(duration.days);
}

// The protocol's [vint]: zigzag, then as many leading one bits as there are further bytes.
void append_vint(std::string& output, int64_t number) {
  const uint64_t zigzag = (static_cast<uint64_t>(number) << 1) ^ static_cast<uint64_t>(number >> 63);
  const int extra_count = std::min(8, (static_cast<int>(std::bit_width(zigzag | 1)) - 1) / 7);
  output += static_cast<char>((0xff00 >> extra_count) | (extra_count == 8 ? 0 : zigzag >> (8 * extra_count)));
  output += encode_number(zigzag).substr(8 - extra_count);
}

int64_t read_vint(ByteReader& reader) {
  const auto first = reader.read_fixed<uint8_t>();
  const int extra_count = std::countl_one(first);
  uint64_t zigzag = first & (0xff >> extra_count);
  for (const char byte : reader.read_bytes(extra_count)) zigzag = zigzag << 8 | static_cast<uint8_t>(byte);
  return static_cast<int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1)));
}

int64_t get_millis_of_day(int64_t millis) { return (millis % kMillisPerDay + kMillisPerDay) % kMillisPerDay; }

std::string format_epoch_day(int64_t epoch_day) {
  const absl::CivilDay day = kEpochDay + epoch_day;
  const char* sign = day.year() < 0 ? "-" : day.year() > 9999 ? "+" : "";
  return fmt::format("{}{:04}-{:02}-{:02}", sign, std::abs(day.year()), day.month(), day.day());
}

}  // namespace

std::optional<int64_t> parse_timestamp(std::string_view text) {
  if (int64_t millis = 0; absl::SimpleAtoi(to_absl(text), &millis)) return millis;
  FieldScanner scanner(text);
  int64_t millis = scanner.read_epoch_day() * kMillisPerDay;
  if (scanner.accept_text("T") || (scanner.accept_text(" ") && scanner.is_at_digit())) {
    const int64_t nanos = scanner.read_nanos_of_day(false, 24);
    scanner.require_condition(std::cmp_less_equal(nanos, kNanosPerDay));
    millis += nanos / 1'000'000;
  }
  scanner.accept_text(" ");
  if (const std::optional<absl::TimeZone> zone = scanner.accept_zone_name()) {
    // As in Java, a skipped or repeated local time has the offset from before the transition.
    const absl::CivilSecond local_time = absl::ToCivilSecond(absl::FromUnixMillis(millis), absl::UTCTimeZone());
    millis = absl::ToUnixMillis(zone->At(local_time).pre) + get_millis_of_day(millis) % 1000;
  } else {
    millis -= scanner.read_zone_offset_minutes() * 60'000;
  }
  return scanner.is_complete() ? std::optional(millis) : std::nullopt;
}

std::optional<uint32_t> parse_date(std::string_view text) {
  if (uint32_t date = 0; absl::SimpleAtoi(to_absl(text), &date)) return date;
  FieldScanner scanner(text);
  const int64_t date = scanner.read_epoch_day() + kEpochDate;
  if (!scanner.is_complete() || !std::in_range<uint32_t>(date)) return std::nullopt;
  return static_cast<uint32_t>(date);
}

std::optional<int64_t> parse_time(std::string_view text) {
  FieldScanner scanner(text);
  const int64_t nanos = text.find(':') == std::string_view::npos ? scanner.read_number(18, kNanosPerDay - 1)
                                                                 : scanner.read_nanos_of_day(true, 23);
  return scanner.is_complete() ? std::optional(nanos) : std::nullopt;
}

std::string format_timestamp(int64_t millis, char separator) {
  return fmt::format("{}{}{:.12}Z", format_epoch_day(get_epoch_day(millis)), separator,
                     format_time(get_millis_of_day(millis) * 1'000'000));
}

std::string format_date(uint32_t date) { return format_epoch_day(date - kEpochDate); }

std::string format_time(int64_t nanos) {
  const int64_t seconds = nanos / kNanosPerSecond;
  return fmt::format("{:02}:{:02}:{:02}.{:09}", seconds / 3600, seconds / 60 % 60, seconds % 60,
                     nanos % kNanosPerSecond);
}

int64_t get_epoch_day(int64_t millis) { return millis / kMillisPerDay - (millis % kMillisPerDay < 0 ? 1 : 0); }

std::optional<CalendarDuration> parse_duration(std::string_view text) {
  const int sign = text.starts_with('-') ? -1 : 1;
  std::string source = absl::AsciiStrToLower(to_absl(text.substr(sign < 0 ? 1 : 0)));
  if (source.starts_with('p')) source = convert_iso_duration(source);
  CalendarDuration duration;
  std::span<const DurationUnit> units = kDurationUnits;
  std::string_view input = source;
  do {
    const size_t symbol_start = std::min(input.find_first_not_of("0123456789"), input.size());
    const std::string_view symbol =
        input.substr(symbol_start, input.find_first_of("0123456789", symbol_start) - symbol_start);
    while (!units.empty() && units[0].symbol != symbol) units = units.subspan(1);
    int64_t amount = 0;
    if (units.empty() || !absl::SimpleAtoi(to_absl(input.substr(0, symbol_start)), &amount) ||
        __builtin_mul_overflow(amount, sign * units[0].factor, &amount) ||
        __builtin_add_overflow(duration.*units[0].member, amount, &(duration.*units[0].member))) {
      return std::nullopt;
    }
    units = units.subspan(1);
    input.remove_prefix(symbol_start + symbol.size());
  } while (!input.empty());
  return is_in_range(duration) ? std::optional(duration) : std::nullopt;
}

std::string format_duration(const CalendarDuration& duration) {
  std::string text = duration.months < 0 || duration.days < 0 || duration.nanos < 0 ? "-" : "";
  CalendarDuration remainder = duration;
  for (const DurationUnit& unit : kDurationUnits) {
    const int64_t amount = remainder.*unit.member / unit.factor;
    if (amount == 0 || unit.symbol == "w") continue;
    text += fmt::format("{}{}", std::abs(amount), unit.symbol);
    remainder.*unit.member %= unit.factor;
  }
  return text.empty() ? "0s" : text;
}

std::string encode_duration(const CalendarDuration& duration) {
  std::string bytes;
  for (const int64_t number : {duration.months, duration.days, duration.nanos}) append_vint(bytes, number);
  return bytes;
}

std::optional<CalendarDuration> decode_duration(std::string_view bytes) {
  ByteReader reader(bytes);
  const CalendarDuration duration{read_vint(reader), read_vint(reader), read_vint(reader)};
  const auto [lowest, highest] = std::minmax({duration.months, duration.days, duration.nanos});
  const bool is_valid = reader.is_ok() && reader.is_at_end() && is_in_range(duration) && (lowest >= 0 || highest <= 0);
  return is_valid ? std::optional(duration) : std::nullopt;
}

int64_t add_duration(int64_t millis, const CalendarDuration& duration, int sign) {
  const absl::CivilDay day = kEpochDay + get_epoch_day(millis);
  const absl::CivilMonth month = absl::CivilMonth(day) + sign * duration.months;
  const absl::CivilDay result = std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1);
  // Wraps on overflow, as Cassandra does.
  const auto day_count = static_cast<uint64_t>(result - kEpochDay + sign * duration.days);
  return static_cast<int64_t>(day_count * kMillisPerDay +
                              static_cast<uint64_t>(get_millis_of_day(millis) + sign * (duration.nanos / 1'000'000)));
}

std::string make_timeuuid(int64_t ticks, uint64_t low_bits) {
  const uint64_t time = static_cast<uint64_t>(ticks) + kUuidEpochTicks;
  std::string uuid = encode_number(time << 32 | (time >> 32 & 0xffff) << 16 | 0x1000 | (time >> 48 & 0x0fff));
  append_big_endian(uuid, low_bits);
  return uuid;
}

int64_t get_timeuuid_ticks(std::string_view uuid) {
  const auto bits = decode_number<uint64_t>(uuid);
  return static_cast<int64_t>(((bits & 0x0fff) << 48 | (bits >> 16 & 0xffff) << 32 | bits >> 32) - kUuidEpochTicks);
}

}  // namespace tidemark::cql
