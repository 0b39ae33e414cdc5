#include "simulation/driver_scenario.h"
#include "simulation/scripted_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::ReadLevel;

class LateWriteTest : public ScriptedCluster {
 protected:
  void SetUp() override {
    for (const auto& node : cluster_.nodes) node->boot_listeners.emplace_back(attach_scrub_service);
    ScriptedCluster::SetUp();
  }

  Outcome send_late_delete(const std::string& key) {
    Boot& boot = *get_node(4).get_boot();
    const MonotonicTime now = boot.process.get_time();
    clock::RequestStart start = boot.database->read_clock_reference().date_arrival(now - 500ms);
    start.arrival_time = now;
    const clock::AssignedVersion assigned = boot.database->assign_version(start, 0).value();
    MutationBuilder builder(kStore, key);
    builder.delete_partition();
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    std::optional<Outcome> outcome;
    boot.database->write_mutation(assigned, kShardId, std::move(mutation),
                                  [&outcome](const replication::WriteResult& result) { outcome = result.outcome; });
    simulator_.run_until([&outcome] { return outcome.has_value(); }, 5s);
    return outcome.value();
  }
};

TEST_F(LateWriteTest, AdmitsLateWriteOnlyWithoutAConflict) {
  ASSERT_EQ(write_value(4, "key", "value").outcome, Outcome::kSuccess);
  EXPECT_EQ(send_late_delete("key"), Outcome::kTimeout);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, "value");
  EXPECT_EQ(send_late_delete("key"), Outcome::kSuccess);
  EXPECT_EQ(read_value(4, "key", ReadLevel::kStrong).value, std::nullopt);
}

}  // namespace
}  // namespace tidemark::simulation
