#include "catalog/descriptor_records.h"

#include <fmt/format.h>

namespace tidemark::catalog {
namespace {

template <typename Descriptor>
std::optional<ClockMicros> find_drop_time(const RegisterRecord& record, uint64_t (Descriptor::*get_id)() const) {
  const absl::StatusOr<Descriptor> descriptor = parse_descriptor<Descriptor>(record);
  if (!descriptor.ok() || descriptor->state() != OBJECT_STATE_ABSENT) return std::nullopt;
  return (*descriptor.*get_id)() == 0 ? 0 : descriptor->change_micros();
}

}  // namespace

std::optional<ClockMicros> find_drop_time(const RegisterKey& key, const RegisterRecord& record) {
  if (record.is_counted()) return std::nullopt;
  if (has_kind(key.name, DescriptorKind::kTable)) return find_drop_time(record, &TableDescriptor::table_id);
  if (has_kind(key.name, DescriptorKind::kKeyspace)) return find_drop_time(record, &KeyspaceDescriptor::keyspace_id);
  if (has_kind(key.name, DescriptorKind::kRole)) return find_drop_time(record, &RoleDescriptor::role_id);
  return std::nullopt;
}

uint64_t get_last_update_id(const RegisterRecord& record) {
  const auto& ids = record.update_ids();
  const auto found = std::find_if(ids.rbegin(), ids.rend(), [](uint64_t id) { return id != 0; });
  return found == ids.rend() ? 0 : *found;
}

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
