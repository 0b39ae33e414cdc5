#include "server/startup/startup_plan.h"

#include <gmock/gmock.h>

#include "cluster/founding.h"
#include "cluster/membership.h"
#include "lifecycle/directory_layout.h"
#include "server/startup/waiting_endpoint.h"
#include "simulation/stamped_directory.h"
#include "support/cluster_records.h"
#include "support/memory_file_system.h"

namespace tidemark::simulation {
namespace {

using cluster::ClusterRecord;
using testing::HasSubstr;

constexpr uint64_t kOwnFoundingId = 11;

ClusterRecord make_founded_record(uint64_t founding_id) {
  ClusterRecord record = test::make_record(kReplicaCount);
  cluster::found_cluster(record, founding_id, format::kNewestFormat);
  return record;
}

// The stopped first node of a cluster with kOwnFoundingId.
class StartupPlanTest : public testing::Test {
 protected:
  void SetUp() override {
    config_.node_id = NodeId{1};
    config_.data_directory = "/data";
    config_.founding_record = test::make_record(kReplicaCount);
    const auto plan = plan_start({}, {.founded_record = make_founded_record(kOwnFoundingId)});
    ASSERT_EQ(plan.status(), absl::OkStatus());
    StampedDirectory directory(files_, config_.data_directory);
    ASSERT_EQ(directory.open_parts(*plan, /*boot_id=*/1), absl::OkStatus());
    ASSERT_EQ(directory.append_write(1), absl::OkStatus());
    ASSERT_EQ(directory.prepare_exit(), absl::OkStatus());
  }

  // The running peers send a record with their founding id, and report no voting replica.
  absl::StatusOr<server::StartupPlan> plan_start(const std::vector<uint64_t>& peer_founding_ids,
                                                 const server::StartupInput& input = {}) {
    const auto make_calls = [&](const std::vector<server::HttpCall>& calls) {
      std::vector<absl::StatusOr<std::string>> bodies(calls.size(), absl::UnavailableError("connection refused"));
      for (size_t index = 0; index < std::min(calls.size(), peer_founding_ids.size()); ++index) {
        if (calls[index].path == "/v1/record")
          bodies[index] = make_founded_record(peer_founding_ids[index]).SerializeAsString();
      }
      return bodies;
    };
    return server::StartupPlanner(config_, files_, make_calls, /*new_disk_id=*/5).try_planning(input, 0);
  }

  server::Config& get_config() { return config_; }

  absl::Status check_offline() { return server::StartupPlanner::check_directory_offline(files_, "/data"); }

  void store_record(const ClusterRecord& record) {
    ASSERT_EQ(storage::replace_file(files_, "/data/state", cluster::kRecordFileName,
                                    storage::add_checksum(record.SerializeAsString())),
              absl::OkStatus());
  }

  void store_manifest(format::FormatVersion format) {
    ASSERT_EQ(lifecycle::DirectoryLayout(files_, "/data").write_manifest(format::make_manifest(format)),
              absl::OkStatus());
  }

  void remove_entry(const std::string& name) { ASSERT_EQ(files_.remove_entry("/data/" + name), absl::OkStatus()); }
  std::vector<std::string> list_entries() { return files_.list_directory("/data").value(); }

 private:
  server::Config config_;
  storage::MemoryFileSystem files_{1};
};

TEST_F(StartupPlanTest, RefusesDirectoryWithoutRecordIfBothPeersAreForeign) {
  remove_entry("state");
  const absl::Status status = plan_start({22, 33}).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
  EXPECT_THAT(status.ToString(), HasSubstr("belongs to another cluster"));
}

TEST_F(StartupPlanTest, ReconstructsRecordIfAtMostOnePeerIsForeign) {
  remove_entry("state");
  for (const auto& peer_founding_ids : std::vector<std::vector<uint64_t>>{{}, {22, kOwnFoundingId}}) {
    const auto plan = plan_start(peer_founding_ids);
    ASSERT_EQ(plan.status(), absl::OkStatus());
    EXPECT_EQ(plan->record.founding_id(), kOwnFoundingId);
  }
}

TEST_F(StartupPlanTest, RestoresManifestOnlyOnceResetIsPermitted) {
  remove_entry("manifest.json");
  remove_entry("rows/stamp");
  const std::vector<std::string> entries = list_entries();

  const absl::Status status = plan_start({}).status();
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  EXPECT_THAT(status.ToString(), HasSubstr("rows/ is older"));
  EXPECT_EQ(list_entries(), entries);

  EXPECT_EQ(plan_start({}, {.is_reset_confirmed = true}).status(), absl::OkStatus());
  EXPECT_THAT(list_entries(), testing::IsSupersetOf({"manifest.json", "lost", "reset-pending"}));
}

// K1582.
TEST_F(StartupPlanTest, EmptyFounderWithAnotherAddressIsRefused) {
  get_config().data_directory = "/empty";
  EXPECT_EQ(plan_start({kOwnFoundingId}).status(), absl::OkStatus());
  get_config().founding_record.mutable_members(0)->set_peer_address("10.9.9.9:9043");
  EXPECT_THAT(plan_start({kOwnFoundingId}).status().ToString(), HasSubstr("addresses of node 1"));
}

// F49.
TEST_F(StartupPlanTest, OfflineCheckRefusesRemovedNode) {
  EXPECT_EQ(check_offline(), absl::OkStatus());
  ClusterRecord record = make_founded_record(kOwnFoundingId);
  record.mutable_members(0)->set_state(cluster::Member::DEPARTED);
  store_record(record);
  EXPECT_THAT(check_offline().ToString(), HasSubstr("was removed"));
  EXPECT_EQ(check_offline(), plan_start({}).status());
}

// F49.
TEST_F(StartupPlanTest, OfflineCheckRefusesOldFormatWithoutRecord) {
  remove_entry("state");
  EXPECT_EQ(check_offline(), absl::OkStatus());
  store_manifest(format::kOldestActiveFormat - 1);
  EXPECT_THAT(check_offline().ToString(), HasSubstr("needs a cluster in format"));
}

}  // namespace
}  // namespace tidemark::simulation
