#include "catalog/descriptor_records.h"

#include <fmt/format.h>

namespace tidemark::catalog {

std::string describe_key(const RegisterKey& key) {
  if (has_kind(key.name, DescriptorKind::kTable)) return fmt::format("Table {}.{}", key.partition, key.name.substr(1));
  return fmt::format("{} {}", has_kind(key.name, DescriptorKind::kRole) ? "Role" : "Keyspace", key.partition);
}

absl::Status make_not_found_error(const RegisterKey& key) {
  return absl::NotFoundError(describe_key(key) + " does not exist");
}

absl::Status make_already_exists_error(const RegisterKey& key) {
  return absl::AlreadyExistsError(describe_key(key) + " already exists");
}

}  // namespace tidemark::catalog
