#include "server/usage/quota_enforcer.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "format/release.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

using replication::ReadLevel;

constexpr Duration kMinRoundInterval = std::chrono::seconds(5);
// The interval is at least this multiple of the CPU time that the measurements took on any node.
constexpr int kIntervalFactor = 200;
constexpr size_t kMaxRoundKeyspaceCount = 16;
// An empty keyspace is measured at a tenth of the frequency of a full one.
constexpr double kMinUrgency = 0.1;

bool is_enforcing_node(const NodeHandles& node) {
  return call_on_loop(node.loops.front().loop, [&] {
    return std::ranges::none_of(node.membership.get_record().members(), [&](const cluster::Member& member) {
      const NodeId node_id{member.node_id()};
      return node_id < node.config.node_id && member.state() == cluster::Member::ACTIVE &&
             node.membership.is_live(node_id);
    });
  });
}

absl::Status record_verdict(const NodeHandles& node, const KeyspaceSize& keyspace) {
  const auto edit_options = [stored_bytes = keyspace.stored_bytes](catalog::KeyspaceOptions& options) {
    options.set_is_over_storage_quota(options.max_stored_bytes() != 0 && stored_bytes > options.max_stored_bytes());
    return absl::OkStatus();
  };
  const LoopHandles& handles = node.loops.front();
  const auto result = wait_for_callback<absl::StatusOr<bool>>(handles.loop, [&](auto on_done) {
    handles.catalog.alter_keyspace(keyspace.name, keyspace.keyspace_id, edit_options, std::move(on_done));
  });
  TIDEMARK_RETURN_IF_ERROR(result.status());
  spdlog::info("storage quota {}: keyspace={:?} stored_bytes={} max_stored_bytes={}",
               keyspace.is_over_quota ? "no longer exceeded" : "exceeded", keyspace.name, keyspace.stored_bytes,
               *keyspace.max_stored_bytes);
  return absl::OkStatus();
}

}  // namespace

void QuotaEnforcer::enforce_quotas(const NodeHandles& node) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  if (start_time < next_round_time_ || !node.is_accepting_clients() ||
      !node.data_directory.get_format_gate().is_active(format::kFormat5) || !is_enforcing_node(node)) {
    return;
  }
  next_round_time_ = start_time + kMinRoundInterval;
  run_round(node, start_time).IgnoreError();  // The next round repeats it.
}

void QuotaEnforcer::select_keyspaces(std::vector<KeyspaceSize>& keyspaces, MonotonicTime now) {
  std::erase_if(keyspaces, [](const KeyspaceSize& keyspace) { return !keyspace.max_stored_bytes; });
  std::map<uint64_t, Measurement> previous = std::exchange(measurements_, {});
  for (const KeyspaceSize& keyspace : keyspaces) measurements_[keyspace.keyspace_id] = previous[keyspace.keyspace_id];
  std::ranges::sort(keyspaces, std::greater(), [&](const KeyspaceSize& keyspace) {
    const Measurement& measurement = measurements_[keyspace.keyspace_id];
    return std::chrono::duration<double>(now - measurement.time) * std::clamp(measurement.fill_ratio, kMinUrgency, 1.0);
  });
  keyspaces.resize(std::min(keyspaces.size(), kMaxRoundKeyspaceCount));
}

absl::Status QuotaEnforcer::run_round(const NodeHandles& node, MonotonicTime now) {
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<KeyspaceSize> keyspaces, list_keyspaces(node, ReadLevel::kUnprobed));
  select_keyspaces(keyspaces, now);
  TIDEMARK_ASSIGN_OR_RETURN(const Duration cpu_time, measure_keyspaces(node, ReadLevel::kUnprobed, keyspaces));
  next_round_time_ = now + std::max(kIntervalFactor * cpu_time, kMinRoundInterval);
  for (const KeyspaceSize& keyspace : keyspaces) {
    const double fill_ratio =
        static_cast<double>(keyspace.stored_bytes) / static_cast<double>(*keyspace.max_stored_bytes);
    measurements_[keyspace.keyspace_id] = {now, fill_ratio};
    if (keyspace.is_over_quota == (keyspace.stored_bytes > *keyspace.max_stored_bytes)) continue;
    TIDEMARK_RETURN_IF_ERROR(record_verdict(node, keyspace));
  }
  return absl::OkStatus();
}

}  // namespace tidemark::server
