#include "server/admin/admin_server.h"

#include <array>
#include <map>

#include "base/worker_pool.h"
#include "server/admin/activity.h"
#include "server/admin/admin_event_log.h"
#include "server/admin/archive.h"
#include "server/admin/backup.h"
#include "server/admin/clock_recovery.h"
#include "server/admin/compaction.h"
#include "server/admin/finalization.h"
#include "server/admin/import.h"
#include "server/admin/json_response.h"
#include "server/admin/member_requests.h"
#include "server/admin/metrics.h"
#include "server/admin/node_report.h"
#include "server/admin/repair.h"
#include "server/admin/replica_recovery.h"
#include "server/admin/request_guard.h"
#include "server/admin/restore.h"
#include "server/admin/status_page.h"
#include "server/admin/verification.h"
#include "server/startup/cluster_init.h"
#include "server/startup/lineage.h"
#include "server/status/node_monitor.h"

namespace tidemark::server {
namespace {

// Each has its own threads. A handler waits only for handlers of earlier queues, so nodes cannot deadlock each other.
enum class Queue : uint8_t { kNodeState, kNodeDisk, kClusterState, kClusterScan, kMemberChange, kRegistration };

struct Endpoint {
  std::string method;
  Queue queue{};
  std::function<HttpResponse(const NodeHandles&, const std::string& body)> handle_request;
  bool is_public = false;
};

template <typename Reply>
Endpoint make_get_endpoint(Queue queue, Reply (*function)(const NodeHandles&)) {
  return {"GET", queue, [function](const NodeHandles& node, const std::string& /*body*/) {
            return make_json_response(function(node));
          }};
}

template <typename Request, typename Reply, typename... State>
Endpoint make_post_endpoint(Queue queue,
                            absl::StatusOr<Reply> (*function)(const NodeHandles&, const Request&, State&...),
                            const std::shared_ptr<State>&... state) {
  return {"POST", queue, [function, state...](const NodeHandles& node, const std::string& body) {
            const absl::StatusOr<Request> request = decode_json<Request>(body);
            return request.ok() ? make_json_response(function(node, *request, *state...)) : make_json_response(request);
          }};
}

HttpResponse report_health(const NodeHandles& /*node*/, const std::string& /*body*/) { return {200, "ok\n"}; }

HttpResponse report_readiness(const NodeHandles& node, const std::string& /*body*/) {
  const std::string reason = collect_node_report(node).unready_reason();
  return reason.empty() ? HttpResponse{200, "ready\n"} : HttpResponse{503, reason + "\n"};
}

HttpResponse send_record(const NodeHandles& node, const std::string& /*body*/) {
  return {200, copy_record(node).SerializeAsString(), "application/x-protobuf"};
}

HttpResponse refuse_init(const NodeHandles& node, const std::string& /*body*/) {
  return make_json_response<InitReply>(check_node_is_unused(collect_identity(node)));
}

HttpResponse send_traffic_history(const NodeHandles& node, const std::string& /*body*/) {
  return {200, node.monitor->get_traffic_history().SerializeAsString(), "application/x-protobuf"};
}

HttpResponse send_metrics(const NodeHandles& node, const std::string& /*body*/) {
  return {200, format_metrics(node), "text/plain; version=0.0.4; charset=utf-8"};
}

HttpResponse send_status_page(const NodeHandles& node, const std::string& /*body*/) {
  const ClusterStatus status = collect_cluster_status(node);
  return {200, render_status_page(status, collect_traffic_history(node, status), collect_activity(node)),
          "text/html; charset=utf-8"};
}

std::map<std::string, Endpoint> make_endpoints() {
  return {
      {"/health", {"GET", Queue::kNodeState, report_health, /*is_public=*/true}},
      {"/ready", {"GET", Queue::kNodeState, report_readiness, /*is_public=*/true}},
      {"/metrics", {"GET", Queue::kNodeState, send_metrics}},
      {"/v1/record", {"GET", Queue::kNodeState, send_record}},
      {"/v1/identity", make_get_endpoint(Queue::kNodeState, collect_identity)},
      {"/v1/init", {"POST", Queue::kNodeState, refuse_init}},
      {"/v1/node", make_get_endpoint(Queue::kNodeState, collect_probed_report)},
      {"/v1/node/history", {"GET", Queue::kNodeState, send_traffic_history}},
      {"/v1/node/activity", make_get_endpoint(Queue::kNodeState, collect_activity)},
      {"/v1/node/stores", make_get_endpoint(Queue::kNodeDisk, verify_local_stores)},
      {"/v1/node/require-format", make_post_endpoint(Queue::kNodeDisk, require_format)},
      {"/", {"GET", Queue::kClusterState, send_status_page}},
      {"/v1/status", make_get_endpoint(Queue::kClusterState, collect_cluster_status)},
      {"/v1/upgrade/finalize", make_post_endpoint(Queue::kClusterState, finalize_upgrade)},
      {"/v1/node/repair", make_post_endpoint(Queue::kNodeState, handle_repair_request)},
      {"/v1/node/compact", make_post_endpoint(Queue::kClusterScan, compact_shards)},
      {"/v1/rebalance", make_get_endpoint(Queue::kNodeState, collect_rebalance_status)},
      {"/v1/members/register",
       make_post_endpoint(Queue::kRegistration, handle_registration, std::make_shared<std::set<uint32_t>>())},
      {"/v1/node/copies", make_post_endpoint(Queue::kClusterScan, report_copies)},
      {"/v1/node/copy-catalogs", make_post_endpoint(Queue::kClusterScan, report_copy_catalogs)},
      {"/v1/node/scan-copies", make_post_endpoint(Queue::kClusterScan, handle_scan_request)},
      {"/v1/node/recover-copies", make_post_endpoint(Queue::kNodeDisk, recover_copies)},
      {"/v1/fence-stores", make_post_endpoint(Queue::kClusterScan, fence_stores)},
      {"/v1/record/replace", make_post_endpoint(Queue::kClusterState, replace_record)},
      {"/v1/clock/jump", make_post_endpoint(Queue::kNodeState, report_time_jump)},
      {"/v1/clock/confirm-jump", make_post_endpoint(Queue::kNodeState, confirm_time_jump)},
      {"/v1/clock/ceiling", make_post_endpoint(Queue::kNodeState, handle_ceiling_request)},
      {"/v1/clock/replace-servers", make_post_endpoint(Queue::kClusterState, replace_lost_time_servers)},
      {"/v1/members/change", make_post_endpoint(Queue::kMemberChange, handle_member_change)},
      {"/v1/regions/rename", make_post_endpoint(Queue::kMemberChange, handle_region_rename)},
      {"/v1/backup/schema", make_post_endpoint(Queue::kClusterScan, read_schema_page)},
      {"/v1/backup/snapshot", make_post_endpoint(Queue::kClusterScan, handle_snapshot_request)},
      {"/v1/backup/stores", make_post_endpoint(Queue::kClusterScan, list_shard_stores)},
      {"/v1/backup/rows", make_post_endpoint(Queue::kClusterScan, read_row_block)},
      {"/v1/backup/write", make_post_endpoint(Queue::kClusterScan, write_shard_files)},
      {"/v1/archive/read", make_post_endpoint(Queue::kClusterScan, read_closed_records)},
      {"/v1/archive/enforce", make_post_endpoint(Queue::kClusterScan, enforce_history)},
      {"/v1/restore/schema", make_post_endpoint(Queue::kClusterScan, apply_schema_changes)},
      {"/v1/restore/rows", make_post_endpoint(Queue::kClusterScan, write_row_block)},
      {"/v1/import/read", make_post_endpoint(Queue::kClusterScan, read_import_rows)},
      {"/v1/import/write", make_post_endpoint(Queue::kClusterScan, write_import_mutations)},
      {"/v1/verify/range", make_post_endpoint(Queue::kClusterScan, verify_range)},
      {"/v1/verify/stores", make_post_endpoint(Queue::kClusterScan, verify_member_stores)},
  };
}

class Server final : public AdminServer {
 public:
  explicit Server(NodeHandles handles) : node_(std::move(handles)) {}

  ~Server() override {
    if (http_server_ != nullptr) http_server_->stop_thread();
  }

  absl::Status start_listening(std::unique_ptr<HttpServer> running_server) {
    const HttpHandler handler = std::bind_front(&Server::dispatch_request, this);
    const BodyLimiter body_limiter = std::bind_front(&Server::get_body_limit, this);
    http_server_ = std::move(running_server);
    if (http_server_ != nullptr) {
      http_server_->replace_handler(handler, body_limiter);
      return absl::OkStatus();
    }
    TIDEMARK_ASSIGN_OR_RETURN(
        http_server_, HttpServer::start_server(node_.config.admin_address, node_.security.get_client_context(), handler,
                                               body_limiter));
    return absl::OkStatus();
  }

 private:
  [[nodiscard]] std::optional<HttpResponse> check_access(const HttpRequest& request) const {
    return check_request(request, node_.security.get_admin_tokens(), node_.member_tokens.get_own_token());
  }

  // Only a client that has shown the token may make the node buffer a large body.
  [[nodiscard]] size_t get_body_limit(const HttpRequest& request) const {
    const bool is_large = request.path.starts_with("/v1/restore/") || request.path.starts_with("/v1/import/") ||
                          request.path == "/v1/archive/read" || request.path == "/v1/backup/snapshot" ||
                          request.path == "/v1/node/recover-copies";
    return is_large && !check_access(request) ? kMaxHttpBodyBytes : size_t{1} << 20;
  }

  void dispatch_request(HttpRequest request, Callback<HttpResponse> respond) {
    const auto found = endpoints_.find(request.path);
    if (found == endpoints_.end()) return respond({404, "no such endpoint\n"});
    const Endpoint& endpoint = found->second;
    if (request.method != endpoint.method) return respond({405, "the method must be " + endpoint.method + "\n"});
    if (std::optional<HttpResponse> refusal = check_access(request); refusal && !endpoint.is_public) {
      event_log_.log_repeated_request(request, *refusal);
      return respond(*std::move(refusal));
    }
    workers_[to_underlying(endpoint.queue)].post_task(
        [this, &endpoint, request = std::move(request), respond = std::move(respond)]() mutable {
          HttpResponse response = run_handler(endpoint, request);
          if (request.method == "POST") {
            const bool is_repeated = endpoint.queue == Queue::kClusterScan ||
                                     (endpoint.queue == Queue::kRegistration && response.status_code != 200);
            is_repeated ? event_log_.log_repeated_request(request, response)
                        : AdminEventLog::log_operation(request, response);
          }
          respond(std::move(response));
        });
  }

  [[nodiscard]] HttpResponse run_handler(const Endpoint& endpoint, const HttpRequest& request) const {
    if (auto refusal = check_request_format(request, node_.data_directory.get_format_gate().get_active_format()))
      return *std::move(refusal);
    try {
      return endpoint.handle_request(node_, request.body);
    } catch (const std::runtime_error& error) {  // Asio throws when the process is out of descriptors.
      return {503, std::string(error.what()) + "\n"};
    }
  }

  const NodeHandles node_;
  const std::map<std::string, Endpoint> endpoints_ = make_endpoints();
  AdminEventLog event_log_;
  std::unique_ptr<HttpServer> http_server_;
  // By Queue. Destroyed first, because their tasks hold connections.
  std::array<WorkerPool, 6> workers_ = {{{"admin-node", 2},
                                         {"admin-disk", 2},
                                         {"admin-status", 4},
                                         {"admin-verify", 32},
                                         {"admin-members", 4},
                                         {"admin-register", kMaxConcurrentRegistrations + 1}}};
};

}  // namespace

absl::StatusOr<std::unique_ptr<AdminServer>> AdminServer::start_server(NodeHandles handles,
                                                                       std::unique_ptr<HttpServer> running_server) {
  handles.monitor = std::make_shared<NodeMonitor>(handles);
  auto server = std::make_unique<Server>(std::move(handles));
  TIDEMARK_RETURN_IF_ERROR(server->start_listening(std::move(running_server)));
  return server;
}

}  // namespace tidemark::server
