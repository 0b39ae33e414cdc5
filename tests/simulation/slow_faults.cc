#include "simulation/slow_faults.h"

namespace tidemark::simulation {

using namespace std::chrono_literals;

void slow_down_disk(Cluster& cluster, NodeId node_id, std::optional<Duration> sync_duration) {
  Boot* boot = cluster.get_node(node_id).get_boot();
  if (boot != nullptr) boot->log->set_max_delay(sync_duration.value_or(cluster.options.node.log.max_delay));
}

void starve_cpu(Cluster& cluster, NodeId node_id, Duration period) {
  if (Boot* boot = cluster.get_node(node_id).get_boot()) boot->process.set_starvation_period(period);
}

SlowFaultInjector::SlowFaultInjector(Cluster& cluster) : cluster_(cluster), simulator_(cluster.simulator) {
  if (simulator_.draw_chance(0.5)) inject_next_fault();
}

SlowFaultInjector::~SlowFaultInjector() {
  for (const auto& node : cluster_.nodes) heal_node(node->get_id());
}

void SlowFaultInjector::inject_next_fault() {
  const NodeId node_id = cluster_.draw_node().get_id();
  const std::string details = fmt::format("node {}", to_underlying(node_id));
  cluster_.fault_history.record_impairment(simulator_.get_time(), node_id);
  if (simulator_.draw_chance(0.5)) {
    simulator_.record_event("slow disk", details);
    slow_down_disk(cluster_, node_id, simulator_.draw_duration(20ms, 600ms));
  } else if (simulator_.draw_chance(0.5)) {
    simulator_.record_event("starve CPU", details);
    starve_cpu(cluster_, node_id, simulator_.draw_duration(5ms, 200ms));
  } else {
    simulator_.record_event("jitter", details);
    cluster_.network.set_jitter(node_id, simulator_.draw_duration(1ms, 150ms));
  }
  simulator_.schedule_event(simulator_.draw_duration({}, 10s),
                            lifetime_.guard_callback([this, node_id] { heal_node(node_id); }));
  simulator_.schedule_event(simulator_.draw_duration({}, 6s),
                            lifetime_.guard_callback([this] { inject_next_fault(); }));
}

void SlowFaultInjector::heal_node(NodeId node_id) {
  slow_down_disk(cluster_, node_id);
  starve_cpu(cluster_, node_id);
  cluster_.network.set_jitter(node_id, {});
}

}  // namespace tidemark::simulation
