#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "simulation/scenario.h"

namespace tidemark::simulation {

// A fixture for scripted scenarios: six nodes on the reference WAN, with one shard on nodes 1 (east), 2 (west) and 3
// (europe). Nodes 4, 5 and 6 are in the same regions and hold no replica.
class ScriptedCluster : public testing::Test {
 protected:
  static constexpr ShardId kShardId{};
  static constexpr StoreName kStore{.table_id = kFirstUserTableId};

  struct Answer {
    replication::Outcome outcome{};
    Duration latency{};
    std::optional<std::string> value;
  };

  explicit ScriptedCluster(const NodeOptions& node_options = {.log = {.max_delay = std::chrono::microseconds(200)}},
                           size_t node_count = 6, size_t shard_count = 1, bool has_fixed_placement = true)
      : cluster_(simulator_, {.node_count = node_count,
                              .shard_count = shard_count,
                              .has_fixed_placement = has_fixed_placement,
                              .node = node_options}) {
    for (const auto& node : cluster_.nodes)
      node->on_old_disk = node->on_lost_disk = [this](const std::string&) { ++lost_disk_count_; };
  }

  void SetUp() override {
    cluster_.start_nodes();
    check_convergence(cluster_);
    simulator_.run_for(std::chrono::seconds(2));
  }

  Node& get_node(uint32_t node_id) { return cluster_.get_node(NodeId{node_id}); }

  // Deletes the key if `value` is nullopt.
  void start_write(uint32_t node_id, const std::string& key, const std::optional<std::string>& value,
                   Callback<Answer> on_done, ShardId shard_id = kShardId) {
    coordination::NodeDatabase& database = *get_node(node_id).get_boot()->database;
    const std::optional<clock::AssignedVersion> assigned = database.assign_current_version();
    if (!assigned) return on_done({replication::Outcome::kUnavailable});
    MutationBuilder builder(kStore, key);
    builder.begin_row("");
    value ? builder.set_cell(0, *value) : builder.delete_row();
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned->version);
    database.write_mutation(*assigned, shard_id, std::move(mutation),
                            [this, start = simulator_.get_time(), on_done = std::move(on_done)](auto result) mutable {
                              on_done({result.outcome, simulator_.get_time() - start});
                            });
  }

  Answer write_value(uint32_t node_id, const std::string& key, const std::optional<std::string>& value) {
    std::optional<Answer> answer;
    start_write(node_id, key, value, [&answer](const Answer& result) { answer = result; });
    return wait_for_answer(answer);
  }

  void start_read(uint32_t node_id, const std::string& key, replication::ReadLevel level, Callback<Answer> on_done) {
    get_node(node_id).get_boot()->database->read_rows(
        kShardId, level, encode_read_request({.store_name = kStore, .partition_key = key}),
        [this, start = simulator_.get_time(),
         on_done = std::move(on_done)](const replication::ReadResult& result) mutable {
          Answer answer{result.outcome, simulator_.get_time() - start};
          ResultRow row;
          Cell cell;
          if (ReadResultReader(result.rows).read_row(row) && RecordReader(row.cells).read_cell(cell)) {
            answer.value = cell.value;
          }
          on_done(answer);
        });
  }

  Answer read_value(uint32_t node_id, const std::string& key, replication::ReadLevel level) {
    std::optional<Answer> answer;
    start_read(node_id, key, level, [&answer](const Answer& result) { answer = result; });
    return wait_for_answer(answer);
  }

  // Cuts the node off from the other regions.
  void set_isolated(uint32_t node_id, bool is_isolated) {
    for (const auto& peer : cluster_.nodes) {
      if (get_region(peer->get_id()) == get_region(NodeId{node_id})) continue;
      cluster_.network.set_blocked(NodeId{node_id}, peer->get_id(), is_isolated);
      cluster_.network.set_blocked(peer->get_id(), NodeId{node_id}, is_isolated);
    }
  }

  void cut_link(uint32_t first_id, uint32_t second_id) {
    cluster_.network.set_blocked(NodeId{first_id}, NodeId{second_id}, true);
    cluster_.network.set_blocked(NodeId{second_id}, NodeId{first_id}, true);
  }

  Simulator simulator_{1};
  Cluster cluster_;
  int lost_disk_count_ = 0;

 private:
  Answer wait_for_answer(const std::optional<Answer>& answer) {
    simulator_.run_until([&answer] { return answer.has_value(); }, std::chrono::seconds(5));
    return answer.value();
  }
};

}  // namespace tidemark::simulation
