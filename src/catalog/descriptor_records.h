#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string_view>

#include "catalog/descriptors.pb.h"
#include "catalog/paxos/messages.pb.h"
#include "catalog/paxos/register_key.h"
#include "model/store_name.h"

// Maps descriptors to registers. A keyspace and its tables share a partition, and so a shard.
namespace tidemark::catalog {

inline constexpr size_t kMaxNameBytes = 1024;

// A key of KeyspaceOptions.replication while a restore writes the keyspace's rows.
inline constexpr const char* kRestoreLoadingKey = "tidemark_restore_loading";

// The first byte of a register's name.
enum class DescriptorKind : char { kKeyspace = 'k', kRole = 'r', kTable = 't' };

// `table_name` is empty unless `kind` is kTable.
inline RegisterKey make_descriptor_key(DescriptorKind kind, std::string_view partition,
                                       std::string_view table_name = {}) {
  return {std::string(partition), std::string(1, to_underlying(kind)).append(table_name)};
}

inline bool has_kind(std::string_view register_name, DescriptorKind kind) {
  return register_name.starts_with(to_underlying(kind));
}

// Whether the catalog can store the names in `key`.
inline bool is_valid_key(const RegisterKey& key) {
  return !key.partition.empty() && key.partition.size() <= kMaxNameBytes && key.name.size() <= kMaxNameBytes + 1;
}

// The empty value of revision 0 parses as an absent descriptor.
template <typename Descriptor>
absl::StatusOr<Descriptor> parse_descriptor(const RegisterRecord& record) {
  Descriptor descriptor;
  if (!descriptor.ParseFromString(record.value())) {
    return absl::DataLossError("the catalog holds a malformed " + descriptor.GetTypeName());
  }
  return descriptor;
}

template <typename Descriptor>
bool is_visible(const Descriptor& descriptor) {
  return descriptor.state() == OBJECT_STATE_LIVE || descriptor.state() == OBJECT_STATE_TRUNCATING;
}

// Whether `keyspace` is visible and has `keyspace_id`, unless that is zero.
inline bool is_expected_keyspace(const KeyspaceDescriptor& keyspace, uint64_t keyspace_id) {
  return is_visible(keyspace) && (keyspace_id == 0 || keyspace.keyspace_id() == keyspace_id);
}

inline StoreName get_store_name(const TableDescriptor& table) {
  return {table.table_id(), table.generation(), static_cast<StoreFormat>(table.store_format())};
}

// Returns when the table was created or last truncated, or nullopt if that was not recorded.
inline std::optional<ClockMicros> find_generation_start(const TableDescriptor& table) {
  if (!table.has_generation_start() || table.generation_start().generation() != table.generation()) return std::nullopt;
  return table.generation_start().clock_micros();
}

// Returns nullopt unless `record` is an absent descriptor. Otherwise returns the time of its last change, or zero if
// the name never had an object.
std::optional<ClockMicros> find_drop_time(const RegisterKey& key, const RegisterRecord& record);

// Returns the id of the last update that changed the value, or zero.
uint64_t get_last_update_id(const RegisterRecord& record);

// Returns a text such as "Table shop.orders".
std::string describe_key(const RegisterKey& key);

absl::Status make_not_found_error(const RegisterKey& key);
absl::Status make_already_exists_error(const RegisterKey& key);

}  // namespace tidemark::catalog
