#pragma once

#include <atomic>
#include <bitset>
#include <memory>
#include <string>
#include <vector>

#include "lifecycle/data_directory.h"
#include "replication/disk_evidence.h"
#include "server/config.h"
#include "server/process_control.h"

namespace tidemark::server {

// What the boot records of one disk say of its log.
struct BootHistory {
  std::vector<DurableMark> marks;  // How far their processes had synced it.
  // A process has found its end lost, and these shards have not been confirmed by their peers since.
  std::bitset<kShardCount> truncated_shards;
};

// Reads the boot records on this machine that belong to the owner of `data_directory`. Changes nothing.
BootHistory read_boot_history(const std::string& data_directory, uint64_t cluster_id, uint64_t disk_id);

// Provides the node's DiskEvidence. Its BootRecord is a file in /dev/shm. Thread-safe.
class DiskIdentity {
 public:
  // Blocks. The references must outlive the object.
  DiskIdentity(const Config& config, uint64_t cluster_id, uint64_t disk_id, lifecycle::DataDirectory& directory,
               StopSignal& stop_signal);

  [[nodiscard]] replication::DiskEvidence& get_evidence() { return evidence_; }

  // False while release 0.3 can open the directory. It may have run since the last boot record or shutdown token, and
  // invalidates neither, so they would vouch for a copy from before that run.
  [[nodiscard]] bool trusts_earlier_boots() const { return trusts_earlier_boots_; }

  // Stores a new disk id and restarts the node, whose replicas then find that they are outdated.
  void report_old_disk(const std::string& reason);

 private:
  lifecycle::DataDirectory& directory_;
  StopSignal& stop_signal_;
  std::shared_ptr<replication::BootRecord> record_;
  replication::DiskEvidence evidence_;
  const bool trusts_earlier_boots_;
  std::atomic<bool> is_renewing_ = false;
};

}  // namespace tidemark::server
