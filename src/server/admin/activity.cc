#include "server/admin/activity.h"

#include <fmt/chrono.h>

#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

void add_histogram(const char* kind, const cql::LatencyHistogram& histogram, ActivityReport& report) {
  ActivityReport::Latencies& latencies = *report.add_latencies();
  latencies.set_kind(kind);
  for (size_t index = 0; index < histogram.counts.size(); ++index) {
    ActivityReport::Bucket& bucket = *latencies.add_buckets();
    const auto& bounds = cql::LatencyHistogram::kBoundsMicros;
    if (index < bounds.size()) bucket.set_max_millis(bounds[index] / 1e3);
    bucket.set_request_count(static_cast<double>(histogram.counts[index]));
  }
}

}  // namespace

cql::SessionStatistics collect_session_statistics(const NodeHandles& node) {
  std::vector<cql::SessionStatistics> loop_statistics;
  loop_statistics.reserve(node.loops.size());
  for (const LoopHandles& handles : node.loops) {
    loop_statistics.push_back(call_on_loop(handles.loop, [&] { return handles.session_host.get_statistics(); }));
  }
  return cql::merge_statistics(loop_statistics);
}

ActivityReport collect_activity(const NodeHandles& node) {
  const cql::SessionStatistics statistics = collect_session_statistics(node);
  ActivityReport report;
  for (size_t kind = 0; kind < cql::kRequestKindNames.size(); ++kind) {
    add_histogram(cql::kRequestKindNames[kind], statistics.latencies[kind], report);
  }
  for (const cql::SlowRequest& request : statistics.slow_requests) {
    ActivityReport::SlowRequest& entry = *report.add_slow_requests();
    entry.set_end_time(fmt::format("{:%FT%TZ}", fmt::gmtime(request.end_time)));
    entry.set_latency_millis(request.latency / std::chrono::milliseconds(1));
    entry.set_kind(cql::kRequestKindNames[to_underlying(request.kind)]);
    entry.set_tenant(request.tenant_name);
    entry.set_table(request.table_name);
    entry.set_has_failed(request.has_failed);
  }
  for (const cql::HotKey& key : statistics.hot_keys) {
    ActivityReport::HotKey& entry = *report.add_hot_keys();
    entry.set_table(key.table_name);
    entry.set_token(key.token);
    entry.set_requests_per_second(key.requests_per_second);
  }
  return report;
}

}  // namespace tidemark::server
