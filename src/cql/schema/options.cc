#include "cql/schema/options.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/status_macros.h"
#include "catalog/restore_mark.h"
#include "cql/error.h"
#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

constexpr uint32_t kMaxDefaultTtlSeconds = 630'720'000;
// An archive lags by up to a minute.
constexpr uint32_t kMinHistorySeconds = 60;
constexpr uint32_t kMaxHistorySeconds = 366 * 24 * 3600;
constexpr size_t kMaxOptionBytes = 4096;
constexpr const char* kTextMapType = "frozen<map<text, text>>";
constexpr const char* kRateOption = "max_requests_per_second";
constexpr const char* kConnectionOption = "max_connections";
constexpr const char* kPreparedBytesOption = "max_prepared_bytes";

constexpr std::array<IgnoredOption, 19> kIgnoredOptions = {{
    {"additional_write_policy", "text", "'99p'"},
    {"allow_auto_snapshot", "boolean", "false"},
    {"bloom_filter_fp_chance", "double", "0.01"},
    {"caching", kTextMapType, "{'keys': 'ALL', 'rows_per_partition': 'NONE'}"},
    {"cdc", "boolean", "false"},
    {"compaction", kTextMapType, "{'class': 'org.apache.cassandra.db.compaction.LeveledCompactionStrategy'}"},
    {"compression", kTextMapType, "{'class': 'org.apache.cassandra.io.compress.LZ4Compressor'}"},
    {"crc_check_chance", "double", "1.0"},
    {"dclocal_read_repair_chance", "double", "0.0"},
    {"extensions", "frozen<map<text, blob>>", "{}"},
    {"gc_grace_seconds", "int", "864000"},
    {"incremental_backups", "boolean", "false"},
    {"max_index_interval", "int", "2048"},
    {"memtable", "text", "'default'"},
    {"memtable_flush_period_in_ms", "int", "0"},
    {"min_index_interval", "int", "128"},
    {"read_repair", "text", "'NONE'"},
    {"read_repair_chance", "double", "0.0"},
    {"speculative_retry", "text", "'99p'"},
}};

absl::Status make_value_error(std::string_view name, const Term& value, std::string_view expected) {
  return make_error(ErrorCode::kConfigError,
                    fmt::format("Invalid value {} for property '{}': expected {}", format_term(value), name, expected));
}

absl::Status make_unknown_property_error(std::string_view name) {
  return make_error(ErrorCode::kSyntaxError, fmt::format("Unknown property '{}'", name));
}

bool is_constant(const Term& term) { return term.kind >= TermKind::kString && term.kind <= TermKind::kDuration; }

absl::StatusOr<std::string> parse_text(std::string_view name, const Term& value) {
  if (is_constant(value) && value.text.size() <= kMaxOptionBytes) return value.text;
  if (value.kind == TermKind::kColumn && value.text.size() <= kMaxOptionBytes) return value.text;
  return make_value_error(name, value, fmt::format("a string of at most {} bytes", kMaxOptionBytes));
}

absl::StatusOr<uint64_t> parse_count(std::string_view name, const Term& value, uint64_t maximum) {
  uint64_t count = 0;
  if (is_constant(value) && absl::SimpleAtoi(value.text, &count) && count <= maximum) return count;
  return make_value_error(name, value, fmt::format("an integer from 0 to {}", maximum));
}

absl::StatusOr<bool> parse_flag(std::string_view name, const Term& value) {
  bool flag = false;
  if (is_constant(value) && absl::SimpleAtob(value.text, &flag)) return flag;
  return make_value_error(name, value, "true or false");
}

absl::StatusOr<std::string> encode_option_value(const IgnoredOption& option, const Term& value) {
  const std::string_view type = option.cql_type;
  if (type == "text") return parse_text(option.name, value);
  if (type == "boolean") {
    TIDEMARK_ASSIGN_OR_RETURN(const bool flag, parse_flag(option.name, value));
    return encode_number<uint8_t>(flag ? 1 : 0);
  }
  if (type == "int") {
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t count, parse_count(option.name, value, std::numeric_limits<int>::max()));
    return encode_number(static_cast<int32_t>(count));
  }
  if (type == "double") {
    double fraction = 0;
    if (is_constant(value) && absl::SimpleAtod(value.text, &fraction) && fraction >= 0 && fraction <= 1) {
      return encode_number(fraction);
    }
    return make_value_error(option.name, value, "a number from 0 to 1");
  }
  TIDEMARK_ASSIGN_OR_RETURN(const TextMap entries, parse_text_map(option.name, value));
  return encode_map(entries);
}

// format_term prints a name without quotes, and a quoted name can hold any text.
std::string format_option_value(const Term& value) {
  return value.kind == TermKind::kColumn ? quote_string(value.text) : format_term(value);
}

const IgnoredOption* find_ignored_option(std::string_view name) {
  const auto* option = std::ranges::find(kIgnoredOptions, name, &IgnoredOption::name);
  return option == kIgnoredOptions.end() ? nullptr : option;
}

// Releases up to 0.4 stored a name without its quotes, so any text but one valid constant is a string.
Term parse_stored_option(const IgnoredOption& option, std::string_view text) {
  TokenCursor cursor(text);
  size_t marker_count = 0;
  Term value = parse_term(cursor, marker_count);
  if (cursor.finish_statement().ok() && encode_option_value(option, value).ok()) return value;
  return {.kind = TermKind::kString, .text = std::string(text)};
}

absl::Status apply_ignored_option(const std::string& name, const Term& value, catalog::TableOptions& options) {
  if (name == "id") return make_unsupported_error("Choosing a table's id");
  const IgnoredOption* option = find_ignored_option(name);
  if (option == nullptr) return make_unknown_property_error(name);
  TIDEMARK_RETURN_IF_ERROR(encode_option_value(*option, value).status());
  if (name == "cdc" && *parse_flag(name, value)) return make_unsupported_error("Change data capture");
  (*options.mutable_ignored_options())[name] = format_option_value(value);
  return absl::OkStatus();
}

// The option and its modes are ScyllaDB's. Returns whether the mode is 'disabled'; the others are equivalent.
absl::StatusOr<bool> parse_tombstone_gc(std::string_view name, const Term& value) {
  TIDEMARK_ASSIGN_OR_RETURN(TextMap entries, parse_text_map(name, value));
  const std::string mode = entries["mode"];
  entries.erase("propagation_delay_in_seconds");
  if (entries.size() == 1 && (mode == "disabled" || mode == "timeout" || mode == "repair" || mode == "immediate"))
    return mode == "disabled";
  return make_value_error(name, value, "{'mode': 'disabled'} or {'mode': 'timeout'}");
}

absl::Status check_replication(const TextMap& replication) {
  const auto strategy = replication.find("class");
  if (strategy == replication.end()) return make_error(ErrorCode::kConfigError, "Missing replication strategy class");
  if (strategy->second.ends_with("SimpleStrategy") || strategy->second.ends_with("NetworkTopologyStrategy")) {
    return absl::OkStatus();
  }
  return make_error(ErrorCode::kConfigError,
                    fmt::format("Unable to find replication strategy class '{}'", strategy->second));
}

}  // namespace

absl::StatusOr<TextMap> parse_text_map(std::string_view name, const Term& value) {
  const bool is_map = value.kind == TermKind::kMap || (value.kind == TermKind::kSet && value.children.empty());
  if (!is_map || !std::all_of(value.children.begin(), value.children.end(), is_constant) ||
      format_term(value).size() > kMaxOptionBytes) {
    return make_value_error(name, value, fmt::format("a map of constants of at most {} bytes", kMaxOptionBytes));
  }
  TextMap entries;
  for (size_t index = 0; index < value.children.size(); index += 2) {
    if (!entries.emplace(value.children[index].text, value.children[index + 1].text).second) {
      return make_error(ErrorCode::kSyntaxError, fmt::format("Multiple definitions for key '{}' of property '{}'",
                                                             value.children[index].text, name));
    }
  }
  return entries;
}

absl::Span<const IgnoredOption> get_ignored_options() { return kIgnoredOptions; }

std::string encode_ignored_option(const IgnoredOption& option, const catalog::TableOptions& options) {
  const auto encode_text = [](const IgnoredOption& encoded_option, std::string_view text) {
    return encode_option_value(encoded_option, parse_stored_option(encoded_option, text));
  };
  static const std::map<std::string_view, std::string> kDefaultValues = [&] {
    std::map<std::string_view, std::string> values;
    for (const IgnoredOption& each : kIgnoredOptions) values[each.name] = encode_text(each, each.default_text).value();
    return values;
  }();
  const std::string& default_value = kDefaultValues.at(option.name);
  if (options.ignored_options().empty()) return default_value;
  const auto stored = options.ignored_options().find(option.name);
  if (stored == options.ignored_options().end()) return default_value;
  // A later release may have stored a value that this one does not accept.
  return encode_text(option, stored->second).value_or(default_value);
}

TextMap format_ignored_options(const catalog::TableOptions& options) {
  TextMap literals;
  for (const auto& [name, text] : options.ignored_options()) {
    if (const IgnoredOption* option = find_ignored_option(name))
      literals[name] = format_option_value(parse_stored_option(*option, text));
  }
  return literals;
}

TextMap get_replication(const Topology& topology) {
  TextMap replication = {{"class", "org.apache.cassandra.locator.NetworkTopologyStrategy"}};
  for (const std::string& region_name : topology.region_names) replication[region_name] = "1";
  return replication;
}

TextMap get_driver_replication(const Topology& topology) {
  TextMap replication = get_replication(topology);
  for (const TopologyNode& node : topology.nodes) {
    for (const std::string& region_name : node.former_region_names) replication.emplace(region_name, "1");
  }
  return replication;
}

std::string format_text_map(const TextMap& entries) {
  std::vector<std::string> pairs;
  for (const auto& [key, value] : entries) pairs.push_back(quote_string(key) + ": " + quote_string(value));
  return fmt::format("{{{}}}", fmt::join(pairs, ", "));
}

absl::Status apply_keyspace_properties(const Properties& properties, const Topology& topology,
                                       catalog::KeyspaceOptions& options, std::vector<std::string>& warnings) {
  bool has_no_effect = false;
  for (const auto& [name, value] : properties) {
    if (name == "replication") {
      TIDEMARK_ASSIGN_OR_RETURN(TextMap replication, parse_text_map(name, value));
      TIDEMARK_RETURN_IF_ERROR(check_replication(replication));
      const catalog::RestoreMark mark = get_restore_mark(options);
      *options.mutable_replication() = {replication.begin(), replication.end()};
      // A client cannot set a mark, but can abandon a restore in order to write to the incomplete keyspace.
      set_restore_mark(options, mark.phase == catalog::RestorePhase::kLoading ? catalog::RestoreMark() : mark);
      if (replication["class"] == "NetworkTopologyStrategy") replication["class"] = get_replication(topology)["class"];
      has_no_effect |= replication != get_replication(topology);
    } else if (name == "durable_writes") {
      TIDEMARK_ASSIGN_OR_RETURN(const bool is_durable, parse_flag(name, value));
      options.set_durable_writes(is_durable);
      has_no_effect |= !is_durable;
    } else if (name == kMaxTablesProperty) {
      TIDEMARK_ASSIGN_OR_RETURN(const uint64_t count, parse_count(name, value, std::numeric_limits<uint32_t>::max()));
      options.set_max_table_count(static_cast<uint32_t>(count));
    } else if (name == kHistoryProperty) {
      const uint64_t seconds = parse_count(name, value, kMaxHistorySeconds).value_or(1);
      if (seconds != 0 && seconds < kMinHistorySeconds) {
        return make_value_error(name, value,
                                fmt::format("0, or an integer from {} to {}", kMinHistorySeconds, kMaxHistorySeconds));
      }
      options.set_history_retention_seconds(static_cast<uint32_t>(seconds));
    } else {
      return make_unknown_property_error(name);
    }
  }
  if (has_no_effect) {
    warnings.emplace_back(
        "The replication and durable_writes options have no effect: every keyspace has three replicas, one per region, "
        "and every write is durable on two before it is acknowledged.");
  }
  return absl::OkStatus();
}

absl::Status apply_table_properties(const Properties& properties, catalog::TableOptions& options,
                                    std::vector<std::string>& warnings) {
  std::vector<std::string> ignored_names;
  for (const auto& [name, value] : properties) {
    if (name == "comment") {
      TIDEMARK_ASSIGN_OR_RETURN(*options.mutable_comment(), parse_text(name, value));
    } else if (name == "default_time_to_live") {
      TIDEMARK_ASSIGN_OR_RETURN(const uint64_t seconds, parse_count(name, value, kMaxDefaultTtlSeconds));
      options.set_default_ttl_seconds(static_cast<uint32_t>(seconds));
    } else if (name == "tombstone_gc") {
      TIDEMARK_ASSIGN_OR_RETURN(const bool is_disabled, parse_tombstone_gc(name, value));
      options.set_keeps_tombstones(is_disabled);
    } else {
      TIDEMARK_RETURN_IF_ERROR(apply_ignored_option(name, value, options));
      ignored_names.push_back(name);
    }
  }
  if (!ignored_names.empty()) {
    warnings.push_back(fmt::format("These table options have no effect: {}.", fmt::join(ignored_names, ", ")));
  }
  return absl::OkStatus();
}

absl::StatusOr<catalog::RoleQuotas> parse_role_quotas(const Term& options) {
  TIDEMARK_RETURN_IF_ERROR(parse_text_map("OPTIONS", options).status());
  catalog::RoleQuotas quotas;
  for (size_t index = 0; index < options.children.size(); index += 2) {
    const std::string& name = options.children[index].text;
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t count,
                              parse_count(name, options.children[index + 1], std::numeric_limits<uint32_t>::max()));
    if (name == kRateOption) {
      quotas.set_max_requests_per_second(count);
    } else if (name == kConnectionOption) {
      quotas.set_max_connection_count(count);
    } else if (name == kPreparedBytesOption) {
      quotas.set_max_prepared_statement_bytes(count);
    } else {
      return make_invalid_error("Unknown role option '{}': expected {}, {} or {}", name, kRateOption, kConnectionOption,
                                kPreparedBytesOption);
    }
  }
  return quotas;
}

TextMap format_role_quotas(const catalog::RoleQuotas& quotas) {
  TextMap entries;
  if (quotas.has_max_requests_per_second()) entries[kRateOption] = std::to_string(quotas.max_requests_per_second());
  if (quotas.has_max_connection_count()) entries[kConnectionOption] = std::to_string(quotas.max_connection_count());
  if (quotas.has_max_prepared_statement_bytes()) {
    entries[kPreparedBytesOption] = std::to_string(quotas.max_prepared_statement_bytes());
  }
  return entries;
}

}  // namespace tidemark::cql
