#pragma once

#include <absl/status/status.h>
#include <toml++/toml.h>

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/address.h"

namespace tidemark::server {

// Reads typed values from one TOML table. The first error of all tables that share a status is kept there, and a
// failed read returns an empty value, so the caller checks the status once at the end.
class ConfigTable {
 public:
  // Reports every key that is not among `known_keys`. `table` may be null, for an absent table. `prefix` is the table's
  // name with a trailing dot. `table` and `status` must outlive the object.
  ConfigTable(const toml::table* table, std::string prefix, std::initializer_list<std::string_view> known_keys,
              absl::Status& status);

  [[nodiscard]] bool is_present() const { return table_ != nullptr; }
  [[nodiscard]] bool has_key(std::string_view key) const { return is_present() && table_->contains(key); }

  // A key without a default value is required. Strings must not be empty.
  std::string read_string(std::string_view key);
  int64_t read_integer(std::string_view key, int64_t min_value, int64_t max_value,
                       std::optional<int64_t> default_value = std::nullopt);
  // Empty if the key is absent.
  std::vector<int> read_integers(std::string_view key, int min_value, int max_value);
  cluster::Address read_address(std::string_view key);
  std::vector<std::string> read_strings(std::string_view key);
  std::vector<cluster::Address> read_addresses(std::string_view key);
  ConfigTable read_optional_table(std::string_view key, std::initializer_list<std::string_view> known_keys);
  std::vector<ConfigTable> read_tables(std::string_view key, std::initializer_list<std::string_view> known_keys);

  // Records the error "line N: KEY PROBLEM".
  void report_error(std::string_view key, std::string_view problem);

 private:
  const toml::node* find_required(std::string_view key);
  cluster::Address parse_address(std::string_view key, std::string_view text);

  const toml::table* table_;
  std::string prefix_;
  absl::Status* status_;
};

}  // namespace tidemark::server
