#include "cql/scheduling/tenant.h"

#include <algorithm>

namespace tidemark::cql {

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
