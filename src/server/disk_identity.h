#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "lifecycle/data_directory.h"
#include "replication/disk_evidence.h"
#include "server/config.h"
#include "server/process_control.h"

namespace tidemark::server {

// Returns the disk id of the log, unless the state file `disk-id` has renewed it. Blocks. Fails if a read error hides
// that file: under a superseded id, every replica would be rebuilt.
absl::StatusOr<uint64_t> load_disk_id(lifecycle::DataDirectory& directory);

// Provides the node's DiskEvidence. Its BootRecord is a file in /dev/shm. Thread-safe.
class DiskIdentity {
 public:
  // Blocks. The references must outlive the object.
  DiskIdentity(const Config& config, uint64_t cluster_id, uint64_t disk_id, lifecycle::DataDirectory& directory,
               StopSignal& stop_signal);

  [[nodiscard]] replication::DiskEvidence& get_evidence() { return evidence_; }

  // Stores a new disk id and restarts the node, whose replicas then find that they are outdated.
  void report_old_disk(const std::string& reason);

 private:
  lifecycle::DataDirectory& directory_;
  StopSignal& stop_signal_;
  std::shared_ptr<replication::BootRecord> record_;
  replication::DiskEvidence evidence_;
  std::atomic<bool> is_renewing_ = false;
};

}  // namespace tidemark::server
