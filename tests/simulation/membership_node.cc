#include "simulation/membership_node.h"

#include "cluster/member_changes.h"
#include "cluster/record_register.h"

namespace tidemark::simulation {

using cluster::ClusterRecord;

Assignments make_assignments(const ClusterRecord& record, size_t shard_count) {
  Assignments assignments;
  for (size_t index = 0; index < shard_count; ++index) {
    assignments[static_cast<ShardId>(index)] = cluster::get_assignment(record, static_cast<ShardId>(index));
  }
  return assignments;
}

MembershipNode::MembershipNode(Cluster& cluster, Node& node, const cluster::RebalanceOptions& options,
                               std::function<void(const ClusterRecord&)> on_record)
    : cluster_(cluster),
      node_(node),
      boot_(*node.get_boot()),
      on_record_(std::move(on_record)),
      catalog_node_(cluster, node, {}),
      membership_(
          {.node_id = node.get_id(),
           .scheduler = boot_.process,
           .transport = boot_.transport,
           .persist_record = [this](const std::string& bytes,
                                    Task on_durable) { store_record(bytes, std::move(on_durable)); },
           .on_change = [this] { follow_record(); },
           .on_adoption =
               [this](const ClusterRecord& record) {
                 for (const auto& [shard_id, assignment] : make_assignments(record, cluster_.options.shard_count))
                   boot_.host->update_routes(shard_id, assignment);
               }},
          node.get_disk().record),
      rebalancer_({.node_id = node.get_id(),
                   .scheduler = boot_.process,
                   .transport = boot_.transport,
                   .membership = membership_,
                   .register_client = {boot_.process, catalog_node_},
                   .visit_replica_statuses = [this](const auto& visitor) { visitor(list_replica_statuses()); },
                   .options = options}),
      server_replacer_({.node_id = node.get_id(),
                        .scheduler = boot_.process,
                        .membership = membership_,
                        .synchronizer = *boot_.synchronizer,
                        .register_client = {boot_.process, catalog_node_}}) {
  boot_.message_handlers[Protocol::kGossip] = std::bind_front(&cluster::Membership::handle_message, &membership_);
  boot_.message_handlers[Protocol::kRebalance] = std::bind_front(&cluster::Rebalancer::handle_message, &rebalancer_);
  membership_.start_gossip();
  rebalancer_.start_rounds();
  server_replacer_.start_rounds();
}

void MembershipNode::change_members(const std::vector<NodeId>& added_ids, const std::vector<NodeId>& removed_ids) {
  cluster::update_record(
      {boot_.process, catalog_node_}, membership_.get_record(),
      [=](ClusterRecord& record) { return cluster::change_members(record, added_ids, removed_ids); },
      [this](const absl::StatusOr<ClusterRecord>& record) {
        if (record.ok()) membership_.adopt_record(*record);
      });
}

std::vector<replication::ReplicaStatus> MembershipNode::list_replica_statuses() const {
  std::vector<replication::ReplicaStatus> statuses = boot_.host->get_replica_statuses();
  for (size_t index = cluster_.options.shard_count; index < kShardCount; ++index) {
    const auto shard_id = static_cast<ShardId>(index);
    const auto move_counts = cluster::get_assignment(membership_.get_record(), shard_id).move_counts;
    statuses.push_back({.shard_id = shard_id,
                        .phase = replication::ReplicaPhase::kActive,
                        .move_count = move_counts[get_region(node_.get_id())]});
  }
  return statuses;
}

// The delay is constant, so that the writes complete in order.
void MembershipNode::store_record(const std::string& bytes, Task on_durable) {
  boot_.process.schedule_task(cluster_.options.node.log.max_delay,
                              [this, bytes, on_durable = std::move(on_durable)]() mutable {
                                node_.get_disk().record = cluster::decode_record(bytes).value();
                                on_record_(node_.get_disk().record);
                                on_durable();
                              });
}

void MembershipNode::follow_record() {
  const ClusterRecord& record = membership_.get_record();
  node_.update_assignments(make_assignments(record, cluster_.options.shard_count));
  boot_.synchronizer->update_servers(record);
  if (cluster::check_not_removed(record, node_.get_id()).ok() || std::exchange(node_.is_retired, true)) return;
  cluster_.simulator.schedule_event({}, [&node = node_, &simulator = cluster_.simulator] {
    simulator.record_event("removed node erased", fmt::format("node {}", to_underlying(node.get_id())));
    node.crash_node(true);
    node.erase_disk();
  });
}

}  // namespace tidemark::simulation
