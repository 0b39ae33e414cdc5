#include "simulation/repair_services.h"

#include <fmt/ranges.h>

#include "base/loop_assignment.h"
#include "simulation/scenario.h"

namespace tidemark::simulation {

using std::chrono::milliseconds;
using std::chrono::seconds;

struct RepairServices::Service {
  Service(Boot& boot, RegionIndex region)
      : environment{boot.process,
                    *boot.host,
                    boot.lifecycle->get_store(),
                    [&boot](ShardId shard_id) { return boot.host->find_replica_status(shard_id); },
                    [&boot] { return boot.clock.read_clock(); },
                    [](const StoreName&) { return true; },
                    std::bind_front(&lifecycle::JournaledStore::is_store_dropped, &boot.lifecycle->get_store())},
        repairer(environment, region) {
    boot.host->register_service(replication::ServiceId::kScrub, service);
    start_after_replay(boot);
  }

  void start_after_replay(Boot& boot) {
    if (boot.is_log_replayed) return repairer.start_repairs(list_loop_shards(0, 1));
    boot.process.schedule_task(milliseconds(50), [this, &boot] { start_after_replay(boot); });
  }

  cluster::ScrubEnvironment environment;
  cluster::ScrubService service{environment};
  cluster::DamageRepairer repairer;
};

RepairServices::RepairServices(Cluster& cluster) {
  for (const auto& node : cluster.nodes) {
    node->boot_listeners.emplace_back([&slot = services_[node->get_id()]](Node& booted) {
      auto service = std::make_shared<Service>(*booted.get_boot(), get_region(booted.get_id()));
      slot = service;
      booted.get_boot()->attachments.push_back(std::move(service));
    });
  }
}

void RepairServices::accept_loss(Duration duration) const {
  for (const auto& [node_id, slot] : services_) {
    if (const std::shared_ptr<Service> service = slot.lock()) service->repairer.accept_loss(duration);
  }
}

std::shared_ptr<const storage::KeyRangeSet> get_damaged_ranges(Node& node) {
  storage::MemoryStore& store = node.get_boot() != nullptr ? *node.get_boot()->store : *node.get_disk().store;
  return store.get_damage_repair().get_damage().ranges;
}

void check_repair(Cluster& cluster) {
  const auto is_repaired = [&] {
    return std::none_of(cluster.nodes.begin(), cluster.nodes.end(),
                        [](const auto& node) { return get_damaged_ranges(*node) != nullptr; });
  };
  check_convergence(cluster);
  if (cluster.simulator.run_until(is_repaired, seconds(60))) return;
  std::vector<uint32_t> node_ids;
  for (const auto& node : cluster.nodes) {
    if (get_damaged_ranges(*node)) node_ids.push_back(to_underlying(node->get_id()));
  }
  throw Violation("P12: nodes {} do not repair their damaged ranges:{}", node_ids, cluster.find_divergence());
}

}  // namespace tidemark::simulation
