#pragma once

#include <map>

#include "serial/serial_client.h"
#include "simulation/scripted_cluster.h"
#include "simulation/serial_scenario.h"
#include "support/cluster_records.h"

namespace tidemark::simulation {

// A ScriptedCluster whose replicas decide conditional writes.
class SerialCluster : public ScriptedCluster {
 protected:
  using ScriptedCluster::ScriptedCluster;

  [[nodiscard]] virtual format::FormatVersion get_format() const { return format::kNewestFormat; }

  void SetUp() override {
    for (const auto& node : cluster_.nodes) {
      node->format_gate.advance_format(get_format());
      node->get_disk().record = test::make_record(cluster_.nodes.size());
      node->boot_listeners.emplace_back(attach_serial_service);
    }
    ScriptedCluster::SetUp();
  }

  static ReadRequest make_row_read() {
    return {.store_name = kStore, .partition_key = "key", .ranges = {make_row_range("")}, .keeps_row_markers = true};
  }

  // Sets attribute 1 of the partition "key" to `value`. An empty `condition` always holds.
  void start_conditional_write(uint32_t node_id, Callback<serial::SerialResult> on_done,
                               const std::string& value = "value", std::string condition = {}) {
    Boot& boot = *get_node(node_id).get_boot();
    MutationBuilder builder(kStore, "key");
    builder.begin_row("");
    builder.set_cell(1, value);
    const std::optional<clock::AssignedVersion> assigned = boot.database->assign_current_version();
    if (!assigned) return on_done({replication::Outcome::kUnavailable});
    serial::SerialClient{get_region(NodeId{node_id}), boot.process, *boot.host, &pending_writes_[node_id]}.run_request(
        kShardId, {make_row_read(), std::move(condition), builder.finish_mutation(), assigned->version},
        {assigned->version.clock_micros, assigned->arrival_micros}, std::move(on_done));
  }

 private:
  std::map<uint32_t, serial::PendingWrites> pending_writes_;  // By node id.
};

// Runs each test in the format of its parameter.
class SerialClusterInEachFormat : public SerialCluster, public testing::WithParamInterface<format::FormatVersion> {
  [[nodiscard]] format::FormatVersion get_format() const override { return GetParam(); }
};

inline auto list_active_formats() { return testing::Range(format::kOldestActiveFormat, format::kNewestFormat + 1); }

}  // namespace tidemark::simulation
