#include "cql/scheduling/tenant.h"

#include <algorithm>

namespace tidemark::cql {

bool TenantAccount::take_request_token(MonotonicTime now, uint32_t max_requests_per_second) {
  constexpr Duration kBucketCapacity = std::chrono::milliseconds(100);
  const Duration token_interval = Duration(std::chrono::seconds(1)) / max_requests_per_second;
  MonotonicTime full_time = bucket_full_time_.load(std::memory_order_relaxed);
  do {
    if (full_time > now + kBucketCapacity) return false;
  } while (!bucket_full_time_.compare_exchange_weak(full_time, std::max(full_time, now) + token_interval,
                                                    std::memory_order_relaxed));
  return true;
}

std::shared_ptr<TenantAccount> TenantAccounts::get_account(const std::string& tenant_name) {
  const MutexLock lock(mutex_);
  std::shared_ptr<TenantAccount>& account = accounts_[tenant_name];
  if (account == nullptr) account = std::make_shared<TenantAccount>();
  return account;
}

void TenantAccounts::remove_unused_accounts() {
  const MutexLock lock(mutex_);
  absl::erase_if(accounts_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

bool TenantAccounts::has_other_active_tenant(const std::string& tenant_name, MonotonicTime start_time) {
  const MutexLock lock(mutex_);
  return std::any_of(accounts_.begin(), accounts_.end(), [&](const auto& entry) {
    return entry.second->last_request_time.load(std::memory_order_relaxed) > start_time && entry.first != tenant_name &&
           entry.first != kSystemTenantName;
  });
}

TenantQuotas get_role_quotas(const catalog::RoleDescriptor& role, TenantQuotas defaults) {
  const catalog::RoleQuotas& quotas = role.quotas();
  if (quotas.has_max_requests_per_second()) defaults.max_requests_per_second = quotas.max_requests_per_second();
  if (quotas.has_max_connection_count()) defaults.max_connections = quotas.max_connection_count();
  if (quotas.has_max_prepared_statement_bytes()) defaults.max_prepared_bytes = quotas.max_prepared_statement_bytes();
  return defaults;
}

}  // namespace tidemark::cql
