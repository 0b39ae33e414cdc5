#include "server/admin/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>
#include <map>

#include "base/counter.h"
#include "net/peer/message_counts.h"
#include "server/admin/activity.h"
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

  void add_histogram(const cql::LatencyHistogram& latencies, Labels labels) {
    add_sample(0, std::move(labels));
    auto& histogram = families_.back().metric.back().histogram;
    histogram.sample_sum = std::chrono::duration<double>(latencies.total_latency).count();
    const auto& bounds = cql::LatencyHistogram::kBoundsMicros;
    for (size_t index = 0; index < latencies.counts.size(); ++index) {
      histogram.sample_count += latencies.counts[index];
      histogram.bucket.push_back(
          {.cumulative_count = histogram.sample_count,
           .upper_bound = index < bounds.size() ? bounds[index] / 1e6 : std::numeric_limits<double>::infinity()});
    }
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
  if (report.has_certificate_expiry_time()) {
    metrics.add_gauge("certificate_expiry_timestamp_seconds", "When the node's certificate or an issuer expires.",
                      report.certificate_expiry_time());
  }
  if (report.has_clock_uncertainty_micros()) {
    metrics.add_gauge("clock_uncertainty_seconds", "The distance between the bounds on the cluster time.",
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

void add_link_metrics(const NodeReport& report, const cluster::ClusterRecord& record, MetricList& metrics) {
  metrics.begin_family("link_up", "1 unless the link to this shard peer is down on an event loop.");
  for (const LinkReport& link : report.links())
    metrics.add_sample(!link.is_down(), {{"peer", std::to_string(link.node_id())}});
  metrics.begin_family("link_round_trip_seconds", "The smoothed round trip to this shard peer.");
  for (const LinkReport& link : report.links())
    metrics.add_sample(link.round_trip_micros() / 1e6, {{"peer", std::to_string(link.node_id())}});
  std::map<uint32_t, int32_t> lag_millis_by_peer;
  for (const ReplicaReport& replica : report.replicas()) {
    for (int region = 0; region < replica.peer_lag_millis_size(); ++region) {
      if (replica.peer_lag_millis(region) < 0) continue;
      int32_t& lag_millis = lag_millis_by_peer[record.shards(static_cast<int>(replica.shard())).node_ids(region)];
      lag_millis = std::max(lag_millis, replica.peer_lag_millis(region));
    }
  }
  metrics.begin_family("peer_lag_seconds", "The age of the oldest applied entry that this peer has not confirmed.");
  for (const auto& [node_id, lag_millis] : lag_millis_by_peer)
    metrics.add_sample(lag_millis / 1e3, {{"peer", std::to_string(node_id)}});
}

void add_transfer_metrics(const NodeReport& report, MetricList& metrics) {
  metrics.add_gauge("replicas_moving", "Replicas that are moving to or from this node.",
                    std::ranges::count_if(report.replicas(), &ReplicaReport::is_moving));
  metrics.add_gauge("replicas_receiving_snapshot", "Replicas that are being copied from a peer.",
                    std::ranges::count_if(report.replicas(), &ReplicaReport::is_receiving_snapshot));
}

void add_counters(MetricList& metrics) {
  for (const Counter* counter : Counter::list_counters()) {
    metrics.begin_family(counter->get_name(), counter->get_help(), MetricType::Counter);
    metrics.add_sample(counter->get_value());
  }
}

void add_message_metrics(MetricList& metrics) {
  metrics.begin_family("peer_messages_total", "Exchanged with other nodes, by the numbers of the wire format.",
                       MetricType::Counter);
  for (const net::MessageCount& messages : net::list_message_counts()) {
    metrics.add_sample(messages.count, {{"direction", messages.direction == net::Direction::kSent ? "out" : "in"},
                                        {"protocol", std::to_string(to_underlying(messages.protocol))},
                                        {"type", std::to_string(messages.type)}});
  }
}

void add_request_metrics(const cql::SessionStatistics& statistics, MetricList& metrics) {
  metrics.add_gauge("client_connections", "Open CQL connections.", statistics.connection_count);
  metrics.add_gauge("prepared_bytes", "The memory of prepared statements.", statistics.prepared_bytes);
  metrics.begin_family("request_duration_seconds", "From a request's arrival to its response.", MetricType::Histogram);
  for (size_t kind = 0; kind < cql::kRequestKindNames.size(); ++kind) {
    metrics.add_histogram(statistics.latencies[kind], {{"kind", cql::kRequestKindNames[kind]}});
  }
  metrics.begin_family("request_failures_total", "Errors that neither the request nor a rate quota caused.",
                       MetricType::Counter);
  metrics.add_sample(statistics.failure_count);
  metrics.begin_family("request_errors_total", "Requests that were answered with an error.", MetricType::Counter);
  for (const auto& [name, count] : statistics.error_counts) metrics.add_sample(count, {{"error", name}});
}

void add_tenant_metrics(const cql::SessionStatistics& statistics, MetricList& metrics) {
  metrics.begin_family("tenant_requests_total", "Requests of the busiest tenants.", MetricType::Counter);
  for (const auto& [name, counters] : statistics.tenants) {
    for (size_t kind = 0; kind < cql::kRequestKindNames.size(); ++kind) {
      metrics.add_sample(counters.request_counts[kind], {{"tenant", name}, {"kind", cql::kRequestKindNames[kind]}});
    }
  }
  metrics.begin_family("tenant_errors_total", "Errors of the busiest tenants.", MetricType::Counter);
  for (const auto& [name, counters] : statistics.tenants) metrics.add_sample(counters.error_count, {{"tenant", name}});
  metrics.begin_family("tenant_throttled_total", "Errors for exceeding a rate or share.", MetricType::Counter);
  for (const auto& [name, counters] : statistics.tenants)
    metrics.add_sample(counters.throttled_count, {{"tenant", name}});
}

void add_storage_metrics(const NodeHandles& node, MetricList& metrics) {
  const storage::RowStoreStatistics store = node.data_directory.get_row_store().get_statistics();
  metrics.add_gauge("store_disk_bytes", "The size of the row store's files.", store.disk_bytes);
  metrics.add_gauge("store_memory_bytes", "The row store's buffers and caches.", store.memory_bytes);
  metrics.add_gauge("store_pending_compaction_bytes", "The compaction backlog.", store.pending_compaction_bytes);
  metrics.add_gauge("store_write_pressure", "Above 0 while writes are paced; near 1 they are refused.",
                    node.data_directory.get_row_store().get_write_pressure());
  metrics.begin_family("store_purged_keys_total", "Purged records and their index entries.", MetricType::Counter);
  metrics.add_sample(store.purged_key_count);
  metrics.begin_family("store_written_bytes_total", "What flushes and compactions have written.", MetricType::Counter);
  metrics.add_sample(store.written_bytes);
  metrics.begin_family("store_disk_reads_total", "Blocks that worker threads have read for requests.",
                       MetricType::Counter);
  metrics.add_sample(store.disk_read_count);
  metrics.begin_family("store_read_failures_total", "I/O errors and checksum mismatches.", MetricType::Counter);
  metrics.add_sample(store.read_failure_count);
  metrics.add_gauge("damaged_ranges", "Key ranges that await repair from other replicas.", store.damaged_range_count);
  net::EventLoop& loop = node.loops.front().loop;
  const Log& log = node.data_directory.get_log(0);
  metrics.add_gauge("log_end_position_bytes", "Grows by what the log writes, padding included.",
                    log.get_end_position());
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
  add_link_metrics(report, copy_record(node), metrics);
  add_transfer_metrics(report, metrics);
  add_counters(metrics);
  add_message_metrics(metrics);
  const cql::SessionStatistics statistics = collect_session_statistics(node);
  add_request_metrics(statistics, metrics);
  add_tenant_metrics(statistics, metrics);
  add_storage_metrics(node, metrics);
  add_scrub_metrics(node, metrics);
  return metrics.format_text();
}

}  // namespace tidemark::server
