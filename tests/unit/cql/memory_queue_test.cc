#include "cql/query/memory_queue.h"

#include <gmock/gmock.h>

#include "session_harness.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr size_t kBudgetBytes = size_t{1} << 20;

class MemoryQueueTest : public testing::Test, public SessionHarness {
 protected:
  // Waits for the whole budget with a new permit.
  void add_waiter(const void* tenant_id, const std::string& name, Duration timeout = 1s) {
    MemoryPermit& permit = permits_.try_emplace(name, memory_).first->second;
    const auto try_reserve = [this, &permit] {
      ++attempt_count_;
      return permit.try_resize(MemoryUse::kResults, kBudgetBytes);
    };
    queue_.add_waiter(tenant_id, {MemoryUse::kResults, timeout, try_reserve, [this, name](bool is_reserved) {
                                    results_.push_back(is_reserved ? name : name + " timed out");
                                  }});
  }

  NodeMemory memory_{{.max_reserved_bytes = kBudgetBytes}};
  MemoryQueue queue_{cluster, memory_, [this](Task task) { cluster.defer_task(std::move(task)); }};
  std::map<std::string, MemoryPermit> permits_;
  std::vector<std::string> results_;
  size_t attempt_count_ = 0;
};

TEST_F(MemoryQueueTest, ReleaseResumesTheTenantsInTurnWithoutPolling) {
  const std::array<int, 2> tenants{};
  for (const char* name : {"a1", "a2", "a3"}) add_waiter(&tenants.front(), name);
  add_waiter(&tenants.back(), "b1");
  cluster.run_for(1ms);
  attempt_count_ = 0;
  cluster.run_for(500ms);
  EXPECT_EQ(attempt_count_, 0);
  for (int index = 0; index < 3; ++index) {
    permits_.erase(results_.back());
    cluster.run_for(1us);
  }
  EXPECT_THAT(results_, ElementsAre("a1", "a2", "b1", "a3"));
}

TEST_F(MemoryQueueTest, WaiterTimesOutWithoutHoldingMemory) {
  add_waiter(this, "holder");
  add_waiter(this, "waiter", 100ms);
  cluster.run_for(101ms);
  EXPECT_THAT(results_, ElementsAre("holder", "waiter timed out"));
  permits_.erase("holder");
  EXPECT_EQ(memory_.get_budget(MemoryUse::kResults).reserved_bytes, 0);
}

}  // namespace
}  // namespace tidemark::cql
