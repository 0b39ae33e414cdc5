#include "cql/types/json.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "base/status_macros.h"
#include "cql/error.h"
#include "cql/syntax/text.h"
#include "cql/types/ordered_encoding.h"
#include "cql/types/scalar_text.h"
#include "cql/types/value.h"

namespace tidemark::cql {
namespace {

using OptionalBytes = std::optional<std::string>;

// A field takes at least four bytes, and a write at most 16 MiB.
constexpr size_t kMaxFieldCount = size_t{1} << 22;

constexpr int kNumberOverflowErrorId = 406;
constexpr std::string_view kNumberCharacters = "0123456789+-.eE";
// It has no more characters than any number above 1.8e308, and the parser passes it on as text.
constexpr std::string_view kNumberPlaceholder = "0e000";

class TermBuilder final : public nlohmann::json_sax<nlohmann::json> {
 public:
  // `masked_numbers` has the original text of each kNumberPlaceholder.
  explicit TermBuilder(size_t max_term_count, std::span<const std::string_view> masked_numbers = {})
      : max_term_count_(max_term_count), masked_numbers_(masked_numbers) {}

  bool null() override { return add_term({}); }
  bool boolean(bool value) override { return add_term({TermKind::kBoolean, value ? "true" : "false"}); }
  bool number_integer(int64_t value) override { return add_term({TermKind::kInteger, std::to_string(value)}); }
  bool number_unsigned(uint64_t value) override { return add_term({TermKind::kInteger, std::to_string(value)}); }
  bool number_float(double /*value*/, const std::string& token) override {
    std::string_view text = token;
    if (!masked_numbers_.empty() && text == kNumberPlaceholder) {
      text = masked_numbers_.front();
      masked_numbers_ = masked_numbers_.subspan(1);
    }
    const bool is_integer = text.find_first_of(".eE") == std::string_view::npos;
    return add_term({is_integer ? TermKind::kInteger : TermKind::kFloat, std::string(text)});
  }
  bool string(std::string& text) override { return add_term({TermKind::kString, std::move(text)}); }
  bool key(std::string& text) override { return string(text); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override { return open_term(TermKind::kMap); }
  bool start_array(size_t /*size*/) override { return open_term(TermKind::kList); }
  bool end_object() override { return end_array(); }
  bool end_array() override {
    Term term = std::move(open_terms_.back());
    open_terms_.pop_back();
    return add_term(std::move(term));
  }
  bool parse_error(size_t offset, const std::string& /*token*/, const nlohmann::json::exception& error) override {
    if (error.id == kNumberOverflowErrorId) overflow_end_offset_ = offset;
    error_ = fmt::format("syntax error at byte {}", offset);
    return false;
  }

  absl::StatusOr<Term> build_term(std::string_view text) {
    if (nlohmann::json::sax_parse(text, this)) return std::move(open_terms_[0].children[0]);
    return make_invalid_error("Could not decode JSON string: {}", error_);
  }

  // Nonzero if build_term stopped after a number that exceeds the range of a double.
  [[nodiscard]] size_t get_overflow_end_offset() const { return overflow_end_offset_; }

 private:
  bool open_term(TermKind kind) {
    open_terms_.push_back({kind});
    if (open_terms_.size() > kMaxNestingDepth) error_ = fmt::format("nesting exceeds {} levels", kMaxNestingDepth);
    return error_.empty();
  }

  bool add_term(Term term) {
    open_terms_.back().children.push_back(std::move(term));
    if (++term_count_ > max_term_count_) error_ = fmt::format("more than {} values", max_term_count_);
    return error_.empty();
  }

  std::vector<Term> open_terms_{1};
  size_t max_term_count_;
  std::span<const std::string_view> masked_numbers_;
  size_t term_count_ = 0;
  size_t overflow_end_offset_ = 0;
  std::string error_;
};

bool exceeds_double_range(std::string_view token) {
  if (token.size() < kNumberPlaceholder.size()) return false;
  TermBuilder builder(1);
  return !builder.build_term(token).ok() && builder.get_overflow_end_offset() == token.size();
}

// The parser refuses a number that exceeds the range of a double, although a varint or decimal can hold it. Replaces
// each in `masked_text`, a copy of `text`, with a padded kNumberPlaceholder, and returns the originals. Stops once they
// exceed `max_term_count`, since the parser then refuses the document.
std::vector<std::string_view> mask_large_numbers(std::string_view text, size_t max_term_count,
                                                 std::string& masked_text) {
  std::vector<std::string_view> numbers;
  bool is_in_string = false;
  for (size_t offset = 0; offset < text.size() && numbers.size() <= max_term_count;) {
    if (is_in_string || kNumberCharacters.find(text[offset]) == std::string_view::npos) {
      is_in_string ^= text[offset] == '"';
      offset += text[offset] == '\\' ? 2 : 1;
      continue;
    }
    const std::string_view token = text.substr(offset, text.find_first_not_of(kNumberCharacters, offset) - offset);
    if (token == kNumberPlaceholder || exceeds_double_range(token)) {
      numbers.push_back(token);
      masked_text.replace(offset, token.size(), fmt::format("{:<{}}", kNumberPlaceholder, token.size()));
    }
    offset += token.size();
  }
  return numbers;
}

absl::Status make_mismatch_error(const Type& type, const Term& json) {
  return make_invalid_error("Error decoding JSON: Unable to make {} from {}", format_type(type), format_term(json));
}

// Returns the JSON of each component, in split_value's order; null for a missing field.
absl::StatusOr<std::vector<const Term*>> arrange_components(const Type& type, const Term& json) {
  const bool expects_object = type.kind == TypeKind::kMap || type.kind == TypeKind::kUserType;
  if (json.kind != (expects_object ? TermKind::kMap : TermKind::kList) ||
      (type.kind == TypeKind::kTuple && json.children.size() != type.parameters.size())) {
    return make_mismatch_error(type, json);
  }
  std::vector<const Term*> components;
  if (type.kind != TypeKind::kUserType) {
    for (const Term& child : json.children) components.push_back(&child);
    return components;
  }
  components.resize(type.parameters.size());
  for (size_t index = 0; index < json.children.size(); index += 2) {
    TIDEMARK_ASSIGN_OR_RETURN(const size_t field, find_field(type, decode_json_name(json.children[index].text)));
    components[field] = &json.children[index + 1];
  }
  return components;
}

absl::StatusOr<OptionalBytes> convert_term(const Type& type, const Term& json, ConversionRules rules,
                                           size_t& field_count);

absl::StatusOr<OptionalBytes> convert_composite(const Type& type, const Term& json, ConversionRules rules,
                                                size_t& field_count) {
  field_count += type.field_names.size();
  if (field_count > kMaxFieldCount) {
    return make_invalid_error("The user type values of the JSON document have more than {} fields", kMaxFieldCount);
  }
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<const Term*> components, arrange_components(type, json));
  std::vector<OptionalBytes> converted(components.size());
  ValueList values;
  for (size_t index = 0; index < components.size(); ++index) {
    if (components[index] != nullptr) {
      TIDEMARK_ASSIGN_OR_RETURN(converted[index],
                                convert_term(*get_component_type(type, index), *components[index], rules, field_count));
    }
    if (!converted[index] && type.is_collection()) {
      return make_invalid_error("Error decoding JSON: invalid null element in {}", get_type_name(type.kind));
    }
    values.push_back(converted[index] ? Value{*converted[index]} : Value::make_null());
  }
  return join_value(type, values);
}

absl::StatusOr<OptionalBytes> convert_term(const Type& type, const Term& json, ConversionRules rules,
                                           size_t& field_count) {
  if (json.kind == TermKind::kNull) return std::nullopt;
  if (type.is_scalar()) {
    OptionalBytes bytes;
    // Unlike in CQL, a number is not a date or a time.
    const bool needs_string = type.kind == TypeKind::kDate || type.kind == TypeKind::kTime;
    if (json.kind == TermKind::kString || (!needs_string && accepts_constant(type.kind, json)))
      bytes = parse_scalar(type.kind, json.text, rules);
    if (!bytes && json.kind == TermKind::kString && json.text.empty() && type.kind != TypeKind::kBlob &&
        validate_value(type, "").ok()) {
      bytes = "";
    }
    if (!bytes) return make_mismatch_error(type, json);
    if (type.kind == TypeKind::kDecimal && json.kind == TermKind::kFloat && rules >= ConversionRules::kFormat5) {
      // Cassandra reads the number as a double. Its scale is adopted, but no digit is lost.
      OptionalBytes rounded = parse_through_double(json.text);
      if (rounded && compare_values(type, *rounded, *bytes) == 0) return rounded;
    }
    return bytes;
  }
  if (json.kind != TermKind::kString) return convert_composite(type, json, rules, field_count);
  TIDEMARK_ASSIGN_OR_RETURN(const Term nested_json, parse_json(json.text));
  return convert_composite(type, nested_json, rules, field_count);
}

bool append_json_string(std::string& output, std::string_view text, size_t max_bytes = SIZE_MAX) {
  // A control character may take six bytes.
  const auto control_count = static_cast<size_t>(std::count_if(text.begin(), text.end(), absl::ascii_iscntrl));
  if (output.size() + text.size() + 5 * control_count > max_bytes) return false;
  output += nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  return true;
}

bool append_json_scalar(std::string& output, TypeKind kind, std::string_view bytes, size_t max_bytes) {
  const std::string text = format_scalar(kind, bytes);
  if (text.empty() || !(is_numeric_kind(kind) || kind == TypeKind::kBoolean)) {
    return append_json_string(output, text, max_bytes);
  }
  // JSON has no NaN or infinity.
  output += is_floating_kind(kind) && !absl::ascii_isdigit(text.back()) ? "null" : text;
  return true;
}

// A JSON key is a string, so any other key is wrapped in one.
bool append_json_key(std::string& output, const Type& type, const Value& value, size_t max_bytes) {
  std::string key;
  if (!append_json(key, type, value, max_bytes - std::min(max_bytes, output.size()))) return false;
  if (key.starts_with('"')) {
    output += key;
  } else if (!append_json_string(output, key, max_bytes)) {
    return false;
  }
  output += ": ";
  return true;
}

}  // namespace

absl::StatusOr<Term> parse_json(std::string_view text, size_t max_term_count) {
  {
    TermBuilder builder(max_term_count);
    absl::StatusOr<Term> term = builder.build_term(text);
    if (builder.get_overflow_end_offset() == 0) return term;
  }
  std::string masked_text(text);
  const std::vector<std::string_view> numbers = mask_large_numbers(text, max_term_count, masked_text);
  return TermBuilder(max_term_count, numbers).build_term(masked_text);
}

absl::StatusOr<std::optional<std::string>> convert_json(const Type& type, const Term& json, ConversionRules rules) {
  size_t field_count = 0;
  return convert_term(type, json, rules, field_count);
}

std::string decode_json_name(std::string_view key) {
  if (key.size() >= 2 && key.front() == '"' && key.back() == '"') return std::string(key.substr(1, key.size() - 2));
  return absl::AsciiStrToLower(to_absl(key));
}

void append_json_name(std::string& output, std::string_view name) {
  const bool needs_quotes = std::any_of(name.begin(), name.end(), absl::ascii_isupper);
  append_json_string(output, needs_quotes ? fmt::format("\"{}\"", name) : std::string(name));
  output += ": ";
}

bool append_json(std::string& output, const Type& type, const Value& value, size_t max_bytes) {
  if (!value.is_present()) {
    output += "null";
    return true;
  }
  if (type.is_scalar()) return append_json_scalar(output, type.kind, value.bytes, max_bytes);
  const bool is_object = type.kind == TypeKind::kMap || type.kind == TypeKind::kUserType;
  const ValueList components = split_value(type, value.bytes);
  output += is_object ? '{' : '[';
  for (size_t index = 0; index < components.size(); ++index) {
    if (index > 0) output += ", ";
    if (type.kind == TypeKind::kMap && !append_json_key(output, *type.parameters[0], components[index++], max_bytes)) {
      return false;
    }
    if (type.kind == TypeKind::kUserType) append_json_name(output, type.field_names[index]);
    if (!append_json(output, *get_component_type(type, index), components[index], max_bytes) ||
        output.size() > max_bytes) {
      return false;
    }
  }
  output += is_object ? '}' : ']';
  return true;
}

}  // namespace tidemark::cql
