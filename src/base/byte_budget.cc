#include "base/byte_budget.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace tidemark {

struct ByteBudget::Usage {
  [[nodiscard]] size_t get_tenant_bytes(TenantId tenant_id) const {
    const auto entry = tenant_bytes.find(tenant_id);
    return entry != tenant_bytes.end() ? entry->second : 0;
  }

  void set_tenant_bytes(TenantId tenant_id, size_t size_bytes) {
    const auto entry = tenant_bytes.try_emplace(tenant_id).first;
    total_bytes += std::min(size_bytes, limit_bytes) - std::min(entry->second, limit_bytes);
    entry->second = size_bytes;
    if (size_bytes == 0) tenant_bytes.erase(entry);
  }

  void remove_bytes(TenantId tenant_id, size_t size_bytes) {
    set_tenant_bytes(tenant_id, get_tenant_bytes(tenant_id) - size_bytes);
  }

  size_t limit_bytes = 0;
  // Counts at most limit_bytes for each tenant, so that one large charge does not take the others' shares.
  size_t total_bytes = 0;
  absl::flat_hash_map<TenantId, size_t> tenant_bytes;
};

ByteBudget::ByteBudget(size_t limit_bytes) : usage_(std::make_shared<Usage>(Usage{.limit_bytes = limit_bytes})) {}

bool ByteBudget::is_exhausted(TenantId tenant_id) const {
  return usage_->get_tenant_bytes(tenant_id) + 2 * usage_->total_bytes > 3 * usage_->limit_bytes;
}

void ByteBudget::add_bytes(TenantId tenant_id, size_t size_bytes) {
  usage_->set_tenant_bytes(tenant_id, usage_->get_tenant_bytes(tenant_id) + size_bytes);
}

void ByteBudget::remove_bytes(TenantId tenant_id, size_t size_bytes) { usage_->remove_bytes(tenant_id, size_bytes); }

ByteBudget::Charge ByteBudget::charge_bytes(TenantId tenant_id, size_t size_bytes) {
  add_bytes(tenant_id, size_bytes);
  return {nullptr,
          [usage = usage_, tenant_id, size_bytes](std::nullptr_t) { usage->remove_bytes(tenant_id, size_bytes); }};
}

}  // namespace tidemark
