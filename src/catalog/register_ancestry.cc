#include "catalog/register_ancestry.h"

#include <absl/algorithm/container.h>

#include "catalog/role_merge.h"

namespace tidemark::catalog {
namespace {

constexpr int kMaxBaseCount = 8;
constexpr size_t kMaxEarlierBaseBytes = size_t{64} << 10;

template <typename Descriptor>
Descriptor parse_value(const std::string& value) {
  Descriptor descriptor;
  return descriptor.ParseFromString(value) ? descriptor : Descriptor();
}

ClockMicros get_change_micros(const RegisterKey& key, const std::string& value) {
  if (has_kind(key.name, DescriptorKind::kRole)) return parse_value<RoleDescriptor>(value).change_micros();
  if (has_kind(key.name, DescriptorKind::kTable)) return parse_value<TableDescriptor>(value).change_micros();
  return parse_value<KeyspaceDescriptor>(value).change_micros();
}

std::string make_base_value(const RegisterKey& key, const std::string& value) {
  if (has_kind(key.name, DescriptorKind::kRole))
    return make_base_role(parse_value<RoleDescriptor>(value)).SerializeAsString();
  if (has_kind(key.name, DescriptorKind::kTable)) {
    auto table = parse_value<TableDescriptor>(value);
    table.clear_attributes();
    return table.SerializeAsString();
  }
  auto keyspace = parse_value<KeyspaceDescriptor>(value);
  keyspace.clear_user_types();
  return keyspace.SerializeAsString();
}

bool lists_update(const RegisterRecord& record, uint64_t update_id) {
  return update_id != 0 && absl::c_linear_search(record.update_ids(), update_id);
}

}  // namespace

uint64_t get_last_update_id(const RegisterRecord& record) {
  const auto& ids = record.update_ids();
  const auto found = std::find_if(ids.rbegin(), ids.rend(), [](uint64_t id) { return id != 0; });
  return found == ids.rend() ? 0 : *found;
}

bool is_ancestor(const RegisterRecord& earlier, const RegisterRecord& later) {
  return earlier.value().empty() || earlier.value() == later.value() ||
         lists_update(later, get_last_update_id(earlier));
}

bool has_common_update(const RegisterRecord& left, const RegisterRecord& right) {
  return absl::c_any_of(left.update_ids(), [&](uint64_t id) { return lists_update(right, id); });
}

void add_recovery_base(const RegisterKey& key, RegisterRecord& record) {
  auto& bases = *record.mutable_bases();
  const uint64_t update_id = get_last_update_id(record);
  const auto is_replaced = [update_id](const RecoveryBase& base) {
    return base.update_id() == update_id || base.value().size() > kMaxEarlierBaseBytes;
  };
  bases.erase(std::remove_if(bases.begin(), bases.end(), is_replaced), bases.end());
  if (bases.size() >= kMaxBaseCount) bases.erase(bases.begin());
  RecoveryBase& base = *bases.Add();
  base.set_update_id(update_id);
  base.set_value(make_base_value(key, record.value()));
}

// Beyond the listed updates, times decide: the returning copy's last change follows every common update, and precedes
// the recovery.
Ancestry find_ancestry(const RegisterKey& key, const RegisterRecord& current, const RegisterRecord& returning) {
  const bool lists_all_updates = returning.update_ids_size() < kMaxUpdateIdCount;
  const ClockMicros returning_micros = get_change_micros(key, returning.value());
  Ancestry ancestry;
  for (const RecoveryBase& base : current.bases()) {
    if (lists_update(returning, base.update_id()) ||
        (!lists_all_updates && get_change_micros(key, base.value()) < returning_micros)) {
      ancestry.base_value = base.value();
    }
  }
  const bool has_changed_since_recovery =
      !current.bases().empty() && current.bases().rbegin()->update_id() != get_last_update_id(current);
  const ClockMicros current_micros = get_change_micros(key, current.value());
  if (is_ancestor(current, returning)) {
    ancestry.is_unchanged = true;
  } else if (lists_all_updates || has_changed_since_recovery || has_common_update(current, returning)) {
    ancestry.is_unchanged = false;
  } else if (current_micros != returning_micros) {
    ancestry.is_unchanged = current_micros < returning_micros;
  }
  return ancestry;
}

}  // namespace tidemark::catalog
