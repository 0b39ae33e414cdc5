#include "coordination/quota_service.h"
#include "cql/scheduling/rate_quota.h"
#include "model/token.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kQuotaRate = 600;
constexpr size_t kRegionNodeCount = 3;
using Rates = std::array<int, kRegionNodeCount>;

// Nodes 1, 4 and 7 are in one region.
class RegionalQuotaTest : public ScriptedCluster {
 protected:
  RegionalQuotaTest() : ScriptedCluster({}, 3 * kRegionNodeCount) {}

  void SetUp() override {
    ScriptedCluster::SetUp();
    while (get_partition_shard(tenant_name_) != kShardId) tenant_name_ += 'x';
    for (uint32_t index = 0; index < kRegionNodeCount; ++index) {
      Node& node = get_node(1 + 3 * index);
      auto& boot = *node.get_boot();
      services_[index].emplace(0, boot.process, *boot.host, node.format_gate);
      boot.host->register_service(replication::ServiceId::kQuota, *services_[index]);
    }
  }

  // Offers each node its rate for two seconds, and returns what it admits in the last one.
  Rates measure_rates(const Rates& offered_rates) {
    Rates admitted_rates{};
    for (int tick = 0; tick < 2000; ++tick) {
      for (size_t index = 0; index < kRegionNodeCount; ++index) {
        if (tick * offered_rates[index] % 1000 >= offered_rates[index]) continue;
        cql::RateQuota& quota = quotas_[index];
        admitted_rates[index] +=
            quota.take_token(MonotonicTime(simulator_.get_time()), kQuotaRate) && tick >= 1000 ? 1 : 0;
        if (const std::optional<uint32_t> demand_rate =
                quota.take_demand(MonotonicTime(simulator_.get_time()), kQuotaRate)) {
          services_[index]->report_demand({tenant_name_, kQuotaRate, *demand_rate},
                                          [&quota](uint32_t share_rate) { quota.set_share(share_rate); });
        }
      }
      simulator_.run_for(1ms);
    }
    return admitted_rates;
  }

  void expect_rates(const Rates& offered_rates, const Rates& expected_rates) {
    measure_rates(offered_rates);
    const Rates rates = measure_rates(offered_rates);
    for (size_t index = 0; index < kRegionNodeCount; ++index)
      EXPECT_NEAR(rates[index], expected_rates[index], 6) << index;
  }

 private:
  std::string tenant_name_ = "role:";
  std::array<cql::RateQuota, kRegionNodeCount> quotas_;
  std::array<std::optional<coordination::QuotaService>, kRegionNodeCount> services_;
};

TEST_F(RegionalQuotaTest, NodesDivideTheQuotaByTheirDemand) {
  expect_rates({1000, 1000, 1000}, {200, 200, 200});
  expect_rates({1000, 100, 1000}, {250, 100, 250});
  expect_rates({0, 1000, 0}, {0, 600, 0});
  expect_rates({100, 400, 50}, {100, 400, 50});

  // No share stays reserved for a node while the replica cannot redistribute it.
  expect_rates({1000, 1000, 0}, {300, 300, 0});
  cluster_.network.set_blocked(NodeId{1}, NodeId{4}, true);
  cluster_.network.set_blocked(NodeId{7}, NodeId{4}, true);
  expect_rates({0, 1000, 0}, {0, 600, 0});
}

}  // namespace
}  // namespace tidemark::simulation
