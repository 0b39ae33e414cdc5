#include "server/disk_identity.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "base/random_id.h"
#include "support/task_queue.h"
#include "support/temporary_directory.h"

namespace tidemark::server {
namespace {

constexpr ShardId kShardId{7};

// All instances have the same node id and peer address, as nodes in different network namespaces can.
class NamespacedNode {
 public:
  explicit NamespacedNode(uint64_t cluster_id) : cluster_id_(cluster_id) {
    config_.node_id = NodeId{1};
    config_.peer_address = cluster::parse_address("127.0.0.1:7000").value();
    config_.data_directory = parent_.get_path() / "node";
    directory_ =
        lifecycle::DataDirectory::open_directory({.path = config_.data_directory, .initial_format = format::kFormat3},
                                                 {{queue_, queue_.get_post_function()}})
            .value();
    remap_boot_record();
  }
  NamespacedNode(const NamespacedNode&) = delete;
  NamespacedNode& operator=(const NamespacedNode&) = delete;

  ~NamespacedNode() {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator("/dev/shm", error)) {
      if (absl::StrContains(entry.path().string(), fmt::format("-{:016x}-", cluster_id_))) {
        std::filesystem::remove(entry.path(), error);
      }
    }
  }

  // As a restart of the process does.
  void remap_boot_record() {
    identity_.emplace(config_, cluster_id_, directory_->get_log(0).get_disk_id(), *directory_, stop_signal_);
  }
  replication::DiskEvidence& get_evidence() { return identity_->get_evidence(); }

 private:
  const uint64_t cluster_id_;
  Config config_;
  test::TemporaryDirectory parent_;
  test::TaskQueue queue_;
  StopSignal stop_signal_;
  std::unique_ptr<lifecycle::DataDirectory> directory_;
  std::optional<DiskIdentity> identity_;
};

TEST(DiskIdentityTest, ClustersWithOneAddressKeepSeparateBootRecords) {
  NamespacedNode waiting_node(generate_nonzero_id<uint64_t>());
  NamespacedNode voting_node(generate_nonzero_id<uint64_t>());
  voting_node.get_evidence().set_current(kShardId, true);
  EXPECT_FALSE(waiting_node.get_evidence().is_current(kShardId));

  waiting_node.remap_boot_record();
  voting_node.remap_boot_record();
  EXPECT_FALSE(waiting_node.get_evidence().is_current(kShardId));
  EXPECT_TRUE(voting_node.get_evidence().is_current(kShardId));
}

// Before format 3, clusters with the same configuration have the same id.
TEST(DiskIdentityTest, RunningNodesWithOneClusterIdShareNoBootRecord) {
  const auto cluster_id = generate_nonzero_id<uint64_t>();
  NamespacedNode waiting_node(cluster_id);
  NamespacedNode voting_node(cluster_id);
  voting_node.get_evidence().set_current(kShardId, true);
  EXPECT_FALSE(waiting_node.get_evidence().is_current(kShardId));
}

}  // namespace
}  // namespace tidemark::server
