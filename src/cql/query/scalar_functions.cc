#include "cql/query/scalar_functions.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/query/outcome_error.h"
#include "cql/query/query_context.h"
#include "cql/syntax/text.h"
#include "cql/types/arithmetic.h"
#include "cql/types/scalar_text.h"
#include "cql/types/temporal.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

using OverloadTable = absl::flat_hash_map<std::string, std::vector<Overload>>;
using Bytes = absl::StatusOr<std::string>;

constexpr int64_t kTicksPerMilli = 10'000;

template <typename Conversion>
Function make_unary(Conversion convert, bool accepts_empty = false) {
  return make_strict([convert](Arguments arguments,
                               Evaluator& evaluator) { return evaluator.store_value(convert(arguments[0].bytes)); },
                     accepts_empty);
}

bool is_instant_kind(TypeKind kind) {
  return kind == TypeKind::kTimestamp || kind == TypeKind::kDate || kind == TypeKind::kTimeuuid;
}

// A bigint counts as a timestamp.
int64_t decode_millis(TypeKind kind, std::string_view bytes) {
  if (kind == TypeKind::kDate) return (decode_number<uint32_t>(bytes) - kEpochDate) * kMillisPerDay;
  if (kind != TypeKind::kTimeuuid) return decode_integer(bytes);
  const int64_t ticks = get_timeuuid_ticks(bytes);
  return ticks / kTicksPerMilli - (ticks % kTicksPerMilli < 0 ? 1 : 0);
}

Bytes encode_millis(TypeKind kind, int64_t millis) {
  if (kind == TypeKind::kTime) return encode_number(millis % kMillisPerDay * 1'000'000);
  if (kind != TypeKind::kDate) return encode_number(millis);
  const int64_t date = get_epoch_day(millis) + kEpochDate;
  if (!std::in_range<uint32_t>(date)) return make_invalid_error("Timestamp {} is outside the range of date", millis);
  return encode_number(static_cast<uint32_t>(date));
}

Function make_instant_conversion(TypeKind source, TypeKind target, ConversionRules rules = ConversionRules::kFormat1) {
  const bool rounds_toward_epoch = target == TypeKind::kDate && rules >= ConversionRules::kFormat5;
  return make_unary([=](std::string_view bytes) {
    const int64_t millis = decode_millis(source, bytes);
    if (!rounds_toward_epoch || millis >= 0) return encode_millis(target, millis);
    // As Java's Duration.toDays, which first rounds down to seconds.
    constexpr int64_t kMillisPerSecond = 1000;
    const int64_t seconds = (millis + 1) / kMillisPerSecond - 1;
    return encode_millis(target, seconds / (kMillisPerDay / kMillisPerSecond) * kMillisPerDay);
  });
}

// Returns the lowest or highest timeuuid of a millisecond. Saturates, so that any timestamp serves as a bound.
Function make_timeuuid_bound(bool is_highest) {
  return make_unary([=](std::string_view bytes) {
    constexpr int64_t kMinMillis = -12'219'292'800'000;
    constexpr int64_t kMaxMillis = kMinMillis + (int64_t{1} << 60) / kTicksPerMilli - 1;
    const int64_t millis = std::clamp(decode_integer(bytes), kMinMillis, kMaxMillis);
    return is_highest ? make_timeuuid((millis + 1) * kTicksPerMilli - 1, 0x7f7f7f7f7f7f7f7f)
                      : make_timeuuid(millis * kTicksPerMilli, 0x8080808080808080);
  });
}

uint64_t set_uuid_variant(uint64_t low_bits) { return low_bits >> 2 | uint64_t{1} << 63; }

Function make_clock_function(TypeKind kind) {
  return [kind](Arguments /*arguments*/, Evaluator& evaluator) {
    const auto micros = static_cast<int64_t>(evaluator.now_micros);
    if (micros == 0) {
      return evaluator.record_error(make_unavailable_error(Consistency::kOne, "The node's clock is not synchronized"));
    }
    if (kind != TypeKind::kTimeuuid) return evaluator.store_value(encode_millis(kind, micros / 1000));
    UuidSource& source = evaluator.context.uuid_source;
    const MutexLock lock(source.mutex);
    source.last_timeuuid_ticks = std::max(source.last_timeuuid_ticks + 1, micros * 10);
    return evaluator.store_generated_value(
        make_timeuuid(source.last_timeuuid_ticks, set_uuid_variant(source.timeuuid_low_bits)));
  };
}

Value generate_uuid(Arguments /*arguments*/, Evaluator& evaluator) {
  UuidSource& source = evaluator.context.uuid_source;
  const MutexLock lock(source.mutex);
  std::string uuid = encode_number((source.random() & ~uint64_t{0xf000}) | 0x4000);
  append_big_endian(uuid, set_uuid_variant(source.random()));
  return evaluator.store_generated_value(std::move(uuid));
}

void add_time_functions(OverloadTable& table, ConversionRules rules) {
  using enum TypeKind;
  table["now"] = {{{}, kTimeuuid, make_clock_function(kTimeuuid)}};
  for (const TypeKind kind : {kTimeuuid, kTimestamp, kDate, kTime}) {
    table[fmt::format("current{}", get_type_name(kind))] = {{{}, kind, make_clock_function(kind)}};
  }
  for (const TypeKind source : {kTimestamp, kTimeuuid, kDate}) {
    table["todate"].push_back({{source}, kDate, make_instant_conversion(source, kDate, rules)});
    table["totimestamp"].push_back({{source}, kTimestamp, make_instant_conversion(source, kTimestamp)});
    table["tounixtimestamp"].push_back({{source}, kBigint, make_instant_conversion(source, kBigint)});
  }
  table["mintimeuuid"] = {{{kTimestamp}, kTimeuuid, make_timeuuid_bound(false)}};
  table["maxtimeuuid"] = {{{kTimestamp}, kTimeuuid, make_timeuuid_bound(true)}};
  table["dateof"] = {{{kTimeuuid}, kTimestamp, make_instant_conversion(kTimeuuid, kTimestamp)}};
  table["unixtimestampof"] = {{{kTimeuuid}, kBigint, make_instant_conversion(kTimeuuid, kBigint)}};
}

void add_blob_functions(OverloadTable& table) {
  for (const std::string name :
       {"ascii", "bigint", "boolean", "date", "decimal", "double", "duration", "float", "inet", "int", "smallint",
        "text", "time", "timestamp", "timeuuid", "tinyint", "uuid", "varchar", "varint"}) {
    const TypeKind kind = *find_type_kind(name);
    const auto check_bytes = [kind, name](std::string_view bytes) -> Bytes {
      if (validate_value(*get_scalar_type(kind), bytes).ok()) return std::string(bytes);
      return make_invalid_error(
          "In call to function system.blobas{0}, value {1} is not a valid binary representation for type {0}", name,
          format_scalar(TypeKind::kBlob, bytes));
    };
    table[name + "asblob"] = {{{kind}, TypeKind::kBlob, make_unary(check_bytes, true)}};
    table["blobas" + name] = {{{TypeKind::kBlob}, kind, make_unary(check_bytes, true)}};
  }
  table["counterasblob"] = table["bigintasblob"];
  table["blobascounter"] = table["blobasbigint"];
}

Bytes negate_value(TypeKind kind, std::string_view bytes) {
  if (kind != TypeKind::kDuration) return compute_arithmetic('*', kind, bytes, *parse_scalar(kind, "-1"));
  const CalendarDuration duration = *decode_duration(bytes);
  std::string negated = encode_duration(
      {-duration.months, -duration.days, static_cast<int64_t>(0 - static_cast<uint64_t>(duration.nanos))});
  TIDEMARK_RETURN_IF_ERROR(validate_value(*get_scalar_type(kind), negated));
  return negated;
}

Bytes compute_absolute(TypeKind kind, std::string_view bytes) {
  const bool is_negative = static_cast<int8_t>(bytes[kind == TypeKind::kDecimal ? sizeof(int32_t) : 0]) < 0;
  return is_negative ? negate_value(kind, bytes) : std::string(bytes);
}

// Computes in double precision and converts the result back to `kind`.
Function make_floating_function(TypeKind kind, double (*compute)(double)) {
  return make_unary([=](std::string_view bytes) {
    const double result = compute(decode_number<double>(*convert_number(kind, TypeKind::kDouble, bytes)));
    return convert_number(TypeKind::kDouble, kind, encode_number(result));
  });
}

void add_math_functions(OverloadTable& table) {
  using enum TypeKind;
  for (const TypeKind kind : {kInt, kTinyint, kSmallint, kBigint, kDouble, kFloat, kVarint, kDecimal}) {
    table["abs"].push_back(
        {{kind}, kind, make_unary([=](std::string_view bytes) { return compute_absolute(kind, bytes); })});
    table["round"].push_back(
        {{kind}, kind, make_unary([=](std::string_view bytes) { return round_number(kind, bytes); })});
    if (get_fixed_size(kind) == 0) continue;
    table["exp"].push_back(
        {{kind}, kind, make_floating_function(kind, [](double number) { return std::exp(number); })});
    table["log"].push_back(
        {{kind}, kind, make_floating_function(kind, [](double number) { return std::log(number); })});
    table["log10"].push_back(
        {{kind}, kind, make_floating_function(kind, [](double number) { return std::log10(number); })});
  }
}

Bytes shift_instant(TypeKind kind, Arguments operands, int sign) {
  const CalendarDuration duration = *decode_duration(operands[1].bytes);
  if (kind == TypeKind::kDate ? duration.nanos != 0 : duration.nanos % 1'000'000 != 0) {
    return make_invalid_error("The duration must have a {} precision. Was: {}",
                              kind == TypeKind::kDate ? "day" : "millisecond", format_duration(duration));
  }
  return encode_millis(kind, add_duration(decode_millis(kind, operands[0].bytes), duration, sign));
}

Function find_cast_function(TypeKind source, TypeKind target, ConversionRules rules) {
  if (is_numeric_kind(source) && is_numeric_kind(target)) {
    return make_unary([=](std::string_view bytes) { return convert_number(source, target, bytes); });
  }
  if (is_instant_kind(source) && (target == TypeKind::kTimestamp || target == TypeKind::kDate)) {
    return make_instant_conversion(source, target, rules);
  }
  if (!is_text_kind(target) || source >= TypeKind::kDuration || source == TypeKind::kBlob ||
      source == TypeKind::kText) {
    return nullptr;
  }
  return make_unary(
      [source](std::string_view bytes) {
        return source == TypeKind::kTimestamp ? format_timestamp(decode_integer(bytes), 'T')
                                              : format_scalar(source, bytes);
      },
      source == TypeKind::kAscii);
}

}  // namespace

std::string normalize_function_name(std::string_view name) {
  std::string normalized = absl::AsciiStrToLower(to_absl(name));
  std::erase(normalized, '_');
  return normalized;
}

absl::Span<const Overload> find_overloads(const std::string& name, ConversionRules rules) {
  const auto create_table = [](ConversionRules table_rules) {
    auto* table = new OverloadTable{{"uuid", {{{}, TypeKind::kUuid, generate_uuid}}}};
    add_time_functions(*table, table_rules);
    add_blob_functions(*table);
    add_math_functions(*table);
    return table;
  };
  static const OverloadTable* const kEarlierTable = create_table(ConversionRules::kFormat1);
  static const OverloadTable* const kFormat5Table = create_table(ConversionRules::kFormat5);
  const OverloadTable& table = rules >= ConversionRules::kFormat5 ? *kFormat5Table : *kEarlierTable;
  const auto found = table.find(name);
  return found == table.end() ? absl::Span<const Overload>() : found->second;
}

Function make_strict(Function function, bool accepts_empty) {
  return [function = std::move(function), accepts_empty](Arguments arguments, Evaluator& evaluator) {
    for (const Value& argument : arguments) {
      if (argument.is_unset()) return evaluator.record_error(make_invalid_error("Invalid unset value for argument"));
      if (argument.is_null() || (argument.bytes.empty() && !accepts_empty)) return Value::make_null();
    }
    return function(arguments, evaluator);
  };
}

absl::StatusOr<Expression> make_cast(Expression argument, const TypePtr& target, ConversionRules rules) {
  if (is_same_type(*argument.type, *target) && argument.type->is_counter == target->is_counter) return argument;
  Function function = find_cast_function(argument.type->kind, target->kind, rules);
  if (!function)
    return make_invalid_error("{} cannot be cast to {}", format_type(*argument.type), format_type(*target));
  return make_call(target, {std::move(argument)}, std::move(function));
}

std::optional<Expression> make_operation(char operation, std::vector<Expression> operands) {
  const TypeKind left = operands.front().type->kind;
  const TypeKind right = operands.back().type->kind;
  const auto make_result = [&](TypeKind kind, auto compute) {
    const auto function = [=](Arguments values, Evaluator& evaluator) {
      Bytes result = compute(values);
      if (result.ok()) return evaluator.store_value(std::move(result));
      return evaluator.record_error(make_function_error(
          std::string(1, operation), fmt::format("the operation '{} {} {}' failed: {}", get_type_name(left), operation,
                                                 get_type_name(right), std::string(result.status().message()))));
    };
    return make_call(get_scalar_type(kind), std::move(operands), make_strict(function, is_text_kind(kind)));
  };
  if (operands.size() == 1 && (is_numeric_kind(left) || left == TypeKind::kDuration)) {
    return make_result(left, [=](Arguments values) { return negate_value(left, values[0].bytes); });
  }
  if (is_numeric_kind(left) && is_numeric_kind(right)) {
    const TypeKind kind = get_common_kind(left, right);
    for (Expression& operand : operands) {
      // Unlike its CAST, Cassandra's operators convert a float to a decimal through a double.
      if (kind == TypeKind::kDecimal && operand.type->kind == TypeKind::kFloat)
        operand = *make_cast(std::move(operand), get_scalar_type(TypeKind::kDouble));
      operand = *make_cast(std::move(operand), get_scalar_type(kind));
    }
    return make_result(
        kind, [=](Arguments values) { return compute_arithmetic(operation, kind, values[0].bytes, values[1].bytes); });
  }
  if (operation == '+' && is_text_kind(left) && is_text_kind(right)) {
    return make_result(left == right ? left : TypeKind::kText,
                       [](Arguments values) { return std::string(values[0].bytes).append(values[1].bytes); });
  }
  if ((operation == '+' || operation == '-') && (left == TypeKind::kTimestamp || left == TypeKind::kDate) &&
      right == TypeKind::kDuration) {
    return make_result(left, [=](Arguments values) { return shift_instant(left, values, operation == '+' ? 1 : -1); });
  }
  return std::nullopt;
}

}  // namespace tidemark::cql
