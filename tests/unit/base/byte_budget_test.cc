#include "base/byte_budget.h"

#include <gtest/gtest.h>

#include <vector>

namespace tidemark {
namespace {

constexpr size_t kLimitBytes = 1'000'000;
constexpr size_t kChargeBytes = 100;
constexpr TenantId kLightId{0xffff};

// Lets `tenant_count` tenants charge in turn until all are refused.
std::vector<ByteBudget::Charge> fill_budget(ByteBudget& budget, uint64_t tenant_count) {
  std::vector<ByteBudget::Charge> charges;
  for (size_t previous_count = SIZE_MAX; std::exchange(previous_count, charges.size()) != charges.size();) {
    for (uint64_t id = 0; id < tenant_count; ++id) {
      if (!budget.is_exhausted(TenantId{id})) charges.push_back(budget.charge_bytes(TenantId{id}, kChargeBytes));
    }
  }
  return charges;
}

TEST(ByteBudgetTest, OneTenantGetsTheLimitAgainAfterItsRelease) {
  ByteBudget budget(kLimitBytes);
  for (int round = 0; round < 2; ++round) EXPECT_EQ(fill_budget(budget, 1).size(), kLimitBytes / kChargeBytes + 1);
}

TEST(ByteBudgetTest, BusyTenantsLeaveRoomWithinTheTotalLimit) {
  for (const uint64_t tenant_count : {1, 2, 10, 1000}) {
    ByteBudget budget(kLimitBytes);
    const std::vector<ByteBudget::Charge> charges = fill_budget(budget, tenant_count);
    EXPECT_FALSE(budget.is_exhausted(kLightId)) << tenant_count;
    EXPECT_LE(charges.size() * kChargeBytes, kLimitBytes * 3 / 2) << tenant_count;
  }
}

TEST(ByteBudgetTest, OneLargeChargeRefusesOnlyItsTenant) {
  ByteBudget budget(kLimitBytes);
  const ByteBudget::Charge charge = budget.charge_bytes(TenantId{1}, 10 * kLimitBytes);
  EXPECT_TRUE(budget.is_exhausted(TenantId{1}));
  EXPECT_FALSE(budget.is_exhausted(kLightId));
}

}  // namespace
}  // namespace tidemark
