#include "cql/session/session_row_provider.h"

#include "cql/query/outcome_error.h"
#include "cql/session/client_state.h"
#include "cql/system/system_row_provider.h"

namespace tidemark::cql {
namespace {

constexpr size_t kTraceIdBytes = 16;
constexpr size_t kMaxScannedTraceCount = 64;
constexpr size_t kRowsPerCostUnit = 4;

class SessionRowProvider final : public VirtualRowProvider {
 public:
  explicit SessionRowProvider(ClientRequest& request) : request_(request), loop_(request.client->loop) {
    const catalog::RoleDescriptor& role = request.client->role->descriptor;
    if (!role.is_superuser()) role_id_ = role.role_id();
  }

  void read_virtual_rows(const VirtualRead& read, Callback<absl::StatusOr<VirtualRows>> on_done) override {
    if (read.table->name == "clients") {
      VirtualRows result{loop_.node.client_registry.make_rows(role_id_)};
      request_.charge_cost(static_cast<int64_t>(result.rows.size() / kRowsPerCostUnit));
      return on_done(std::move(result));
    }
    const bool reads_events = read.table->name == "events";
    if (!read.key_values[0]) return on_done(scan_traces(read.first_partition_key, reads_events));
    const std::string& trace_id = read.key_values[0]->front();
    const NodeId node_id{trace_id.size() == kTraceIdBytes ? decode_number<uint32_t>(trace_id.substr(12)) : 0};
    auto finish_read = [role_id = role_id_, reads_events, node_id,
                        on_done = std::move(on_done)](const std::optional<std::string>& bytes) mutable {
      if (!bytes) {
        return on_done(make_unavailable_error(
            Consistency::kOne, fmt::format("Node {}, which holds the trace, does not answer", to_underlying(node_id))));
      }
      VirtualRows result;
      append_rows(*bytes, role_id, reads_events, result);
      on_done(std::move(result));
    };
    const Topology& topology = *loop_.topology;
    if (node_id == topology.local_node_id || std::ranges::count(topology.nodes, node_id, &TopologyNode::node_id) == 0)
      return finish_read(loop_.node.trace_store.find_trace(trace_id));
    loop_.trace_fetcher.fetch_trace(node_id, trace_id, std::move(finish_read));
  }

 private:
  static void append_rows(std::string_view bytes, std::optional<uint64_t> role_id, bool reads_events,
                          VirtualRows& result) {
    const std::optional<StoredTrace> trace = decode_trace(bytes);
    if (!trace || role_id.value_or(trace->role_id) != trace->role_id) return;
    const auto first_event = trace->rows.begin() + 1;
    result.rows.insert(result.rows.end(), reads_events ? first_event : trace->rows.begin(),
                       reads_events ? trace->rows.end() : first_event);
  }

  // Reads only this node's traces.
  [[nodiscard]] VirtualRows scan_traces(const std::string& first_id, bool reads_events) const {
    const TraceStore& store = loop_.node.trace_store;
    std::vector<std::string> ids = store.list_trace_ids(role_id_, first_id, kMaxScannedTraceCount + 1);
    VirtualRows result;
    if (ids.size() > kMaxScannedTraceCount) {
      result.next_partition_key = std::move(ids.back());
      ids.pop_back();
    }
    for (const std::string& trace_id : ids) append_rows(store.find_trace(trace_id), role_id_, reads_events, result);
    return result;
  }

  ClientRequest& request_;
  LoopState& loop_;
  std::optional<uint64_t> role_id_;  // Absent for a superuser, who sees the rows of all roles.
};

}  // namespace

std::shared_ptr<VirtualRowProvider> create_row_provider(ClientRequest& request) {
  const std::string& keyspace = request.statement->dml->get_accesses().front().table.keyspace;
  if (keyspace == "system_traces" || keyspace == "system_views") return std::make_shared<SessionRowProvider>(request);
  const ClientState& client = *request.client;
  return std::make_shared<SystemRowProvider>(client.loop.catalog, client.loop.database, request, client.role,
                                             client.loop.topology);
}

}  // namespace tidemark::cql
