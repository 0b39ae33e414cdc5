#include "coordination/quota_service.h"

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "model/token.h"

namespace tidemark::coordination {
namespace {

// Returns what one more node with an unlimited demand would get beside `other_rates`.
uint64_t compute_share(uint64_t quota_rate, std::vector<uint64_t> other_rates) {
  std::ranges::sort(other_rates);
  size_t node_count = other_rates.size() + 1;
  for (const uint64_t rate : other_rates) {
    if (rate >= quota_rate / node_count) break;
    quota_rate -= rate;
    --node_count;
  }
  return quota_rate / node_count;
}

}  // namespace

void QuotaService::report_demand(const QuotaDemand& demand, Callback<uint32_t> on_share) {
  if (!format_gate_.is_active(format::kFormat5)) return;
  std::string payload;
  append_sized(payload, demand.tenant_name);
  append_varint(payload, demand.quota_rate);
  append_varint(payload, demand.demand_rate);
  shard_client_.call_replica(get_partition_shard(demand.tenant_name),
                             {region_, replication::ServiceId::kQuota, std::move(payload), kDemandLifetime},
                             [quota_rate = demand.quota_rate, on_share = std::move(on_share)](
                                 const absl::StatusOr<replication::CallReply>& reply) mutable {
                               if (!reply.ok()) return on_share(quota_rate);
                               on_share(std::max(static_cast<uint32_t>(ByteReader(reply->payload).read_varint()), 1U));
                             });
}

void QuotaService::handle_call(replication::LocalReplica& /*replica*/, NodeId caller_id, std::string_view payload,
                               Callback<std::string> reply) {
  ByteReader reader(payload);
  const std::string tenant_name(reader.read_sized());
  const uint64_t quota_rate = reader.read_varint();
  const uint64_t demand_rate = reader.read_varint();
  if (!reader.is_ok()) return;
  const MonotonicTime now = scheduler_.get_time();
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kReportInterval;
    for (auto& [name, reports] : reports_)
      absl::erase_if(reports, [now](const auto& entry) { return entry.second.expiry_time <= now; });
    absl::erase_if(reports_, [](const auto& entry) { return entry.second.empty(); });
  }
  absl::flat_hash_map<NodeId, Report>& reports = reports_[tenant_name];
  reports[caller_id] = {demand_rate, now + kDemandLifetime};
  std::vector<uint64_t> other_rates;
  for (const auto& [node_id, report] : reports) {
    if (node_id != caller_id) other_rates.push_back(report.demand_rate);
  }
  std::string share;
  append_varint(share, compute_share(quota_rate, std::move(other_rates)));
  reply(std::move(share));
}

}  // namespace tidemark::coordination
