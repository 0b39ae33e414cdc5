#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "format/format_gate.h"
#include "replication/shard_client.h"

namespace tidemark::coordination {

// What the clients of a tenant ask of one node, in requests per second.
struct QuotaDemand {
  std::string tenant_name;
  uint32_t quota_rate = 0;  // For the whole region.
  uint32_t demand_rate = 0;
};

// Divides each tenant's rate quota among the nodes of a region, by max-min fairness. The region's replica of the shard
// of the tenant's name keeps their recent demands, in memory only (docs/formats/replication.md). Used on one event
// loop, and registered with its ShardHost as ServiceId::kQuota.
class QuotaService final : public replication::ShardService {
 public:
  // A node that uses a quota reports this often.
  static constexpr Duration kReportInterval = std::chrono::milliseconds(200);
  static constexpr Duration kDemandLifetime = 5 * kReportInterval;

  QuotaService(RegionIndex region, Scheduler& scheduler, replication::ShardClient& shard_client,
               const format::FormatGate& format_gate)
      : region_(region), scheduler_(scheduler), shard_client_(shard_client), format_gate_(format_gate) {}

  // Calls `on_share` with the nonzero rate that this node may admit, which is the whole quota if the replica does not
  // answer. Does nothing before format 5.
  void report_demand(const QuotaDemand& demand, Callback<uint32_t> on_share);

  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;

 private:
  struct Report {
    uint64_t demand_rate = 0;
    MonotonicTime expiry_time;
  };

  const RegionIndex region_;
  Scheduler& scheduler_;
  replication::ShardClient& shard_client_;
  const format::FormatGate& format_gate_;
  absl::flat_hash_map<std::string, absl::flat_hash_map<NodeId, Report>> reports_;  // By tenant name.
  MonotonicTime cleanup_time_;
};

}  // namespace tidemark::coordination
