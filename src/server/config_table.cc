#include "server/config_table.h"

#include <fmt/format.h>

#include <algorithm>

namespace tidemark::server {

ConfigTable::ConfigTable(const toml::table* table, std::string prefix,
                         std::initializer_list<std::string_view> known_keys, absl::Status& status)
    : table_(table), prefix_(std::move(prefix)), status_(&status) {
  if (table == nullptr) return;
  for (const auto& [key, value] : *table) {
    if (std::find(known_keys.begin(), known_keys.end(), key.str()) == known_keys.end()) {
      report_error(key.str(), fmt::format("is an unknown key; the known keys are {}", fmt::join(known_keys, ", ")));
    }
  }
}

void ConfigTable::report_error(std::string_view key, std::string_view problem) {
  const toml::node* node = has_key(key) ? table_->get(key) : prefix_.empty() ? nullptr : table_;
  const std::string location = node == nullptr ? "" : fmt::format("line {}: ", node->source().begin.line);
  status_->Update(absl::InvalidArgumentError(fmt::format("{}{:?} {}", location, prefix_ + std::string(key), problem)));
}

const toml::node* ConfigTable::find_required(std::string_view key) {
  if (has_key(key)) return table_->get(key);
  report_error(key, "is required");
  return nullptr;
}

std::string ConfigTable::read_string(std::string_view key) {
  const toml::node* node = find_required(key);
  std::string value = node == nullptr ? "" : node->value_exact<std::string>().value_or("");
  if (value.empty() || value.find('\0') != std::string::npos) report_error(key, "must be a non-empty string");
  return value;
}

int64_t ConfigTable::read_integer(std::string_view key, int64_t min_value, int64_t max_value,
                                  std::optional<int64_t> default_value) {
  if (default_value && !has_key(key)) return *default_value;
  const toml::node* node = find_required(key);
  const std::optional<int64_t> value = node == nullptr ? std::nullopt : node->value_exact<int64_t>();
  if (value && *value >= min_value && *value <= max_value) return *value;
  report_error(key, fmt::format("must be an integer from {} to {}", min_value, max_value));
  return 0;
}

std::vector<int> ConfigTable::read_integers(std::string_view key, int min_value, int max_value) {
  if (!has_key(key)) return {};
  std::vector<int> values;
  const toml::array* elements = table_->get(key)->as_array();
  for (size_t index = 0; elements != nullptr && index < elements->size(); ++index) {
    const std::optional<int64_t> value = (*elements)[index].value_exact<int64_t>();
    if (value && *value >= min_value && *value <= max_value) values.push_back(static_cast<int>(*value));
  }
  if (elements != nullptr && values.size() == elements->size()) return values;
  report_error(key, fmt::format("must be an array of integers from {} to {}", min_value, max_value));
  return {};
}

cluster::Address ConfigTable::parse_address(std::string_view key, std::string_view text) {
  const absl::StatusOr<cluster::Address> address = cluster::parse_address(text);
  if (!address.ok()) report_error(key, fmt::format("is invalid: {}", std::string(address.status().message())));
  return address.value_or(cluster::Address{});
}

cluster::Address ConfigTable::read_address(std::string_view key) { return parse_address(key, read_string(key)); }

std::vector<std::string> ConfigTable::read_strings(std::string_view key) {
  const toml::node* node = find_required(key);
  if (node == nullptr || !node->is_array() || !node->is_homogeneous(toml::node_type::string)) {
    report_error(key, "must be a non-empty array of strings");
    return {};
  }
  std::vector<std::string> values;
  for (const toml::node& element : *node->as_array()) values.push_back(element.as_string()->get());
  return values;
}

std::vector<cluster::Address> ConfigTable::read_addresses(std::string_view key) {
  std::vector<cluster::Address> addresses;
  for (const std::string& text : read_strings(key)) addresses.push_back(parse_address(key, text));
  return addresses;
}

ConfigTable ConfigTable::read_optional_table(std::string_view key, std::initializer_list<std::string_view> known_keys) {
  const toml::table* table = has_key(key) ? table_->get(key)->as_table() : nullptr;
  if (has_key(key) && table == nullptr) report_error(key, "must be a table");
  return {table, fmt::format("{}{}.", prefix_, key), known_keys, *status_};
}

std::vector<ConfigTable> ConfigTable::read_tables(std::string_view key,
                                                  std::initializer_list<std::string_view> known_keys) {
  const toml::node* node = find_required(key);
  if (node == nullptr || !node->is_array_of_tables()) {
    report_error(key, "must be a non-empty array of tables");
    return {};
  }
  std::vector<ConfigTable> tables;
  for (const toml::node& element : *node->as_array()) {
    tables.emplace_back(element.as_table(), fmt::format("{}{}.", prefix_, key), known_keys, *status_);
  }
  return tables;
}

}  // namespace tidemark::server
