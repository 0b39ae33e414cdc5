#include "server/admin/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "server/admin/loop_call.h"
#include "server/admin/node_report.h"

namespace tidemark::server {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using prometheus::MetricType;

// Builds the families of one scrape.
class MetricList {
 public:
  // Later samples belong to this family.
  void begin_family(const std::string& name, std::string help, MetricType type = MetricType::Gauge) {
    families_.push_back({.name = "tidemark_" + name, .help = std::move(help), .type = type});
  }

  template <typename Number>
  void add_sample(Number value, Labels labels = {}) {
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    metric.gauge.value = metric.counter.value = static_cast<double>(value);
  }

  template <typename Number>
  void add_gauge(const std::string& name, std::string help, Number value, Labels labels = {}) {
    begin_family(name, std::move(help));
    add_sample(value, std::move(labels));
  }

  [[nodiscard]] std::string format_text() const {
    const prometheus::TextSerializer serializer;
    return static_cast<const prometheus::Serializer&>(serializer).Serialize(families_);
  }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_node_metrics(const NodeReport& report, MetricList& metrics) {
  metrics.add_gauge("release_info", "The running release.", 1, {{"release", report.release()}});
  metrics.add_gauge("active_format", "The format that this node writes.", report.active_format());
  metrics.add_gauge("ready", "1 if /ready succeeds.", report.unready_reason().empty());
  metrics.add_gauge("silent_nodes", "Members that do not answer this node's gossip.", report.silent_node_ids_size());
  metrics.add_gauge("clock_synchronized", "1 if the node can assign versions.", report.has_clock_uncertainty_micros());
  if (report.has_clock_uncertainty_micros()) {
    metrics.add_gauge("clock_uncertainty_seconds", "The shortest time from a write's arrival to its acknowledgement.",
                      report.clock_uncertainty_micros() / 1e6);
    metrics.add_gauge("wall_clock_offset_seconds", "The wall clock minus the cluster time.",
                      report.wall_clock_offset_seconds());
  }
}

void add_replica_metrics(const NodeReport& report, MetricList& metrics) {
  metrics.begin_family("replica_voting", "1 if this node's replica of the shard votes.");
  for (const ReplicaReport& replica : report.replicas()) {
    metrics.add_sample(replica.is_voting(), {{"shard", std::to_string(replica.shard())}});
  }
  metrics.begin_family("replica_lag_seconds", "How long the replica has lacked entries that a peer holds.");
  for (const ReplicaReport& replica : report.replicas()) {
    metrics.add_sample(replica.lag_millis() / 1e3, {{"shard", std::to_string(replica.shard())}});
  }
}

void add_storage_metrics(const NodeHandles& node, MetricList& metrics) {
  const storage::RowStoreStatistics store = node.data_directory.get_row_store().get_statistics();
  metrics.add_gauge("store_disk_bytes", "The size of the row store's files.", store.disk_bytes);
  metrics.add_gauge("store_memory_bytes", "The row store's buffers and caches.", store.memory_bytes);
  metrics.add_gauge("store_pending_compaction_bytes", "The compaction backlog.", store.pending_compaction_bytes);
  net::EventLoop& loop = node.loops.front().loop;
  const Log& log = node.data_directory.get_log(0);
  metrics.add_gauge("log_retained_bytes", "The span of the replication log.",
                    call_on_loop(loop, [&] { return log.get_end_position() - log.get_begin_position(); }));
  metrics.add_gauge("log_overloaded", "1 while the disk is nearly full or too slow, and writes are refused.",
                    call_on_loop(loop, [&] { return log.is_overloaded(); }));
}

void add_scrub_metrics(const NodeHandles& node, MetricList& metrics) {
  cluster::ScrubStatistics total;
  for (const LoopHandles& handles : node.loops) {
    const cluster::ScrubStatistics statistics =
        call_on_loop(handles.loop, [&] { return handles.scrubber.get_statistics(); });
    total.equal_range_count += statistics.equal_range_count;
    total.different_range_count += statistics.different_range_count;
    total.skipped_range_count += statistics.skipped_range_count;
  }
  metrics.begin_family("scrub_ranges_total", "Ranges that the scrub has compared.", MetricType::Counter);
  metrics.add_sample(total.equal_range_count, {{"result", "equal"}});
  metrics.add_sample(total.different_range_count, {{"result", "different"}});
  metrics.add_sample(total.skipped_range_count, {{"result", "skipped"}});
}

}  // namespace

std::string format_metrics(const NodeHandles& node) {
  const NodeReport report = collect_node_report(node);
  MetricList metrics;
  add_node_metrics(report, metrics);
  add_replica_metrics(report, metrics);
  add_storage_metrics(node, metrics);
  add_scrub_metrics(node, metrics);
  return metrics.format_text();
}

}  // namespace tidemark::server
