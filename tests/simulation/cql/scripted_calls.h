#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "cql/types/wire.h"
#include "simulation/cql/catalog_changes.h"
#include "simulation/scenario.h"
#include "simulation/schedule_keeper.h"

namespace tidemark::simulation::application {

// One node per region, the tables of the `cql` scenario, and one client whose calls the test scripts.
class ScriptedCalls : public testing::Test {
 protected:
  explicit ScriptedCalls(uint64_t seed) : simulator_(seed) {}

  // See Network::set_round_trips. By default it returns once the version lead has settled.
  void start_cluster(const std::array<Duration, 3>& round_trips, Duration startup_time = std::chrono::seconds(15)) {
    spdlog::set_level(spdlog::level::off);
    cluster_.network.set_round_trips(round_trips);
    for (const auto& node : cluster_.nodes) node->format_gate.advance_format(format::kNewestFormat);
    cluster_.start_nodes();
    check_convergence(cluster_);
    create_catalog(workload_);
    simulator_.run_for(startup_time);
    ASSERT_EQ(workload_.activity_count, 0);
    ASSERT_TRUE(client_.is_connected_to_all());
    table_name_ = workload_.history.tables.front().get_qualified_name();
    while (!is_in_used_shard(cql::encode_number<int32_t>(key_))) ++key_;
  }

  const Call& start_call(int node_index, Request request, Call::Stamping stamping = Call::Stamping::kIncreasing) {
    Call& call = calls_.emplace_back();
    call.request = std::move(request);
    call.stamping = stamping;
    ++running_count_;
    client_.start_call(call, client_.find_connection(static_cast<NodeId>(node_index + 1)),
                       [this] { --running_count_; });
    return call;
  }

  const Call& start_call(int node_index, std::string text) {
    return start_call(node_index, {.statements = {{std::move(text)}}, .consistency = Consistency::kQuorum});
  }

  void wait_for_calls() {
    ASSERT_TRUE(simulator_.run_until([this] { return running_count_ == 0; }, std::chrono::seconds(15)));
  }

  std::deque<Call> calls_;
  size_t running_count_ = 0;
  Simulator simulator_;
  Cluster cluster_{simulator_,
                   {.node_count = kReplicaCount, .shard_count = kUsedShardCount, .node = {.has_database = false}}};
  ScheduleKeeper schedule_keeper_{cluster_};
  ServerDirectory servers_{cluster_, /*is_authentication_enabled=*/false};
  Workload workload_{servers_, {}};
  Client& client_ = workload_.get_administrator();
  std::string table_name_;
  int key_ = 0;  // In a used shard.
};

}  // namespace tidemark::simulation::application
