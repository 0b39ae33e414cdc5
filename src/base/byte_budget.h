#pragma once

#include <cstddef>
#include <memory>

#include "base/tenant_id.h"

namespace tidemark {

// Counts the bytes that one event loop holds for one purpose, with a share for each tenant.
//
// The tenants together may hold 1.5 times `limit_bytes`, and each twice what is still free of that. So one tenant alone
// gets `limit_bytes`, nobody is refused below that total, and n busy tenants leave 1 / (2n + 1) to the others. A
// tenant's last charge may exceed its share. See journal/tenant-shares.md.
class ByteBudget {
 public:
  // Releases its bytes when its last copy is destroyed. It may outlive the budget.
  using Charge = std::shared_ptr<void>;

  explicit ByteBudget(size_t limit_bytes);

  [[nodiscard]] bool is_exhausted(TenantId tenant_id) const;
  [[nodiscard]] Charge charge_bytes(TenantId tenant_id, size_t size_bytes);
  // For a holder that is too small for a Charge.
  void add_bytes(TenantId tenant_id, size_t size_bytes);
  void remove_bytes(TenantId tenant_id, size_t size_bytes);

 private:
  struct Usage;

  std::shared_ptr<Usage> usage_;
};

}  // namespace tidemark
