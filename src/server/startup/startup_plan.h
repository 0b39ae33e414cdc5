#pragma once

#include <absl/status/statusor.h>

#include "cluster/cluster_record.h"
#include "lifecycle/directory_survey.h"
#include "server/config.h"
#include "server/process_control.h"
#include "server/startup/member_records.h"

namespace tidemark::server {

class WaitingEndpoint;
struct StartupInput;

// What a node opens its data directory with.
struct StartupPlan {
  cluster::ClusterRecord record;  // Lists this node.
  lifecycle::DirectoryOwner owner;
  bool is_lineage_known = true;  // False if the directory has data without a founding id; see check_lineage.
  uint64_t new_disk_id = 0;      // For a directory that has no log yet.
};

// The decisions of plan_startup. The caller holds the directory's lock.
class StartupPlanner {
 public:
  using IdentityPublisher = std::function<absl::Status(NodeIdentity)>;

  // The references must outlive the object. `publish_identity`, if set, precedes each request for a registration.
  StartupPlanner(const Config& config, storage::FileSystem& file_system, HttpCaller make_calls, uint64_t new_disk_id,
                 IdentityPublisher publish_identity = {})
      : config_(config),
        file_system_(file_system),
        make_calls_(std::move(make_calls)),
        new_disk_id_(new_disk_id),
        publish_identity_(std::move(publish_identity)) {}

  // Returns the error with which the node that owns the directory at `path` would exit if no other member ran.
  // Changes nothing, and needs no lock.
  static absl::Status check_directory_offline(storage::FileSystem& file_system, const std::string& path);

  // Reads the directory anew, since its volume may have been mounted meanwhile. Unavailable means that the node waits.
  absl::StatusOr<StartupPlan> try_planning(const StartupInput& input, size_t retry_count);

  [[nodiscard]] NodeIdentity make_identity(std::string waiting_reason) const;

 private:
  // As try_planning, but changes nothing in the directory.
  absl::StatusOr<StartupPlan> make_plan(const StartupInput& input, size_t retry_count);
  [[nodiscard]] absl::StatusOr<cluster::ClusterRecord> register_node(cluster::ClusterRecord record,
                                                                     const Address& seed) const;
  [[nodiscard]] absl::StatusOr<cluster::ClusterRecord> find_record(const StartupInput& input, size_t retry_count) const;
  absl::Status check_cluster_format(const cluster::ClusterRecord& record) const;
  absl::Status check_membership(const cluster::ClusterRecord& record) const;
  absl::Status restore_manifest(const cluster::ClusterRecord& record);
  absl::Status check_reset_permitted(const cluster::ClusterRecord& record, const StartupInput& input) const;
  absl::Status reset_contents(const StartupInput& input);

  const Config& config_;
  storage::FileSystem& file_system_;
  const HttpCaller make_calls_;
  // Only in memory, so that no copy of a directory from before `init` is a founding disk. See DiskReservation.
  const uint64_t new_disk_id_;
  const IdentityPublisher publish_identity_;
  lifecycle::DirectorySurvey survey_;
  std::optional<cluster::ClusterRecord> record_;
};

// Finds the cluster that the node belongs to. Blocks, explaining why through `endpoint`,
//  - while the directory is empty, until a member sends the record or `tidemark init` founds the cluster;
//  - while its parts are inconsistent, until the other replicas can rebuild it or `tidemark recover` confirms. Then it
//    marks the contents as lost.
// Its only other change to the directory is to replace a damaged manifest.
// A new node registers as a spare. Returns Cancelled if `stop_signal` fires, and FailedPrecondition if the directory is
// locked, belongs to another node or cluster or needs another release, if the node was removed, or if neither the
// directory nor a member shows that the cluster has reached format::kOldestActiveFormat.
absl::StatusOr<StartupPlan> plan_startup(const Config& config, WaitingEndpoint& endpoint, StopSignal& stop_signal);

}  // namespace tidemark::server
