#include "server/admin/admin_server.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <array>
#include <future>
#include <map>

#include "base/worker_pool.h"
#include "server/admin/activity.h"
#include "server/admin/admin_event_log.h"
#include "server/admin/archive.h"
#include "server/admin/backup.h"
#include "server/admin/clock_recovery.h"
#include "server/admin/cluster_diagnosis.h"
#include "server/admin/compaction.h"
#include "server/admin/erasure.h"
#include "server/admin/finalization.h"
#include "server/admin/import.h"
#include "server/admin/json_response.h"
#include "server/admin/member_requests.h"
#include "server/admin/metrics.h"
#include "server/admin/node_report.h"
#include "server/admin/page_assets.h"
#include "server/admin/query_string.h"
#include "server/admin/repair.h"
#include "server/admin/replica_recovery.h"
#include "server/admin/request_guard.h"
#include "server/admin/restore.h"
#include "server/admin/status_page.h"
#include "server/admin/verification.h"
#include "server/startup/cluster_init.h"
#include "server/startup/lineage.h"
#include "server/status/cluster_history.h"
#include "server/status/node_history.h"
#include "server/status/node_monitor.h"
#include "server/usage/quota_enforcer.h"
#include "server/usage/request_ledger.h"
#include "storage/background_thread.h"

namespace tidemark::server {
namespace {

// A crash loses the counts of one such interval.
constexpr Duration kSaveInterval = std::chrono::seconds(10);
// The loss of a node or its disk loses the counts of one such interval.
constexpr Duration kPublicationInterval = std::chrono::minutes(5);
constexpr Duration kHistorySaveInterval = std::chrono::seconds(30);
constexpr Duration kHistoryPollInterval = std::chrono::seconds(1);
constexpr const char* kHistoryFileName = "history";
constexpr Duration kQuotaPollInterval = std::chrono::seconds(1);

// Each has its own threads. A handler waits only for handlers of earlier queues, so nodes cannot deadlock each other.
enum class Queue : uint8_t { kNodeState, kNodeDisk, kUsage, kClusterState, kClusterScan, kMemberChange, kRegistration };

struct Endpoint {
  std::string method;
  Queue queue{};
  std::function<HttpResponse(const NodeHandles&, const HttpRequest&)> handle_request;
  bool is_public = false;
};

template <typename Reply>
Endpoint make_get_endpoint(Queue queue, Reply (*function)(const NodeHandles&)) {
  return {"GET", queue, [function](const NodeHandles& node, const HttpRequest& /*request*/) {
            return make_json_response(function(node));
          }};
}

template <typename Request, typename Reply, typename... State>
Endpoint make_post_endpoint(Queue queue,
                            absl::StatusOr<Reply> (*function)(const NodeHandles&, const Request&, State&...),
                            const std::shared_ptr<State>&... state) {
  return {"POST", queue, [function, state...](const NodeHandles& node, const HttpRequest& http_request) {
            const absl::StatusOr<Request> request = decode_json<Request>(http_request.body);
            return request.ok() ? make_json_response(function(node, *request, *state...)) : make_json_response(request);
          }};
}

HttpResponse report_health(const NodeHandles& /*node*/, const HttpRequest& /*request*/) { return {200, "ok\n"}; }

HttpResponse report_readiness(const NodeHandles& node, const HttpRequest& /*request*/) {
  const std::string reason = collect_node_report(node).unready_reason();
  return reason.empty() ? HttpResponse{200, "ready\n"} : HttpResponse{503, reason + "\n"};
}

HttpResponse send_record(const NodeHandles& node, const HttpRequest& /*request*/) {
  return {200, copy_record(node).SerializeAsString(), "application/x-protobuf"};
}

HttpResponse refuse_init(const NodeHandles& node, const HttpRequest& /*request*/) {
  return make_json_response<InitReply>(check_node_is_unused(collect_identity(node)));
}

HttpResponse send_node_history(const NodeHandles& node, const HttpRequest& request) {
  int64_t first_index = 0;
  if (!absl::SimpleAtoi(find_query_value(request.query, "first"), &first_index)) first_index = 0;
  const HistoryReply reply = node.node_history->get_history(first_index, find_query_value(request.query, "tenant"));
  return {200, reply.SerializeAsString(), "application/x-protobuf"};
}

Diagnosis collect_visible_diagnosis(const NodeHandles& node, const HttpRequest& request) {
  return collect_diagnosis(node, find_query_value(request.query, "tenant"),
                           /*shows_values=*/!has_read_only_token(request, node.security.get_admin_tokens()));
}

HttpResponse send_diagnosis(const NodeHandles& node, const HttpRequest& request) {
  return make_json_response(collect_visible_diagnosis(node, request));
}

// The reply also serves while the disk is full or the register has no quorum.
HttpResponse send_ledger(const NodeHandles& node, const HttpRequest& /*request*/) {
  node.request_ledger->save_counts(node).IgnoreError();
  node.request_ledger->publish_counts(node).IgnoreError();
  return {200, node.request_ledger->copy_ledger().SerializeAsString(), "application/x-protobuf"};
}

HttpResponse send_metrics(const NodeHandles& node, const HttpRequest& /*request*/) {
  return {200, format_metrics(node), "text/plain; version=0.0.4; charset=utf-8"};
}

HttpResponse send_status_page(const NodeHandles& node, const HttpRequest& request) {
  // A node that hangs delays each of the two by its timeout.
  auto diagnosis = std::async(std::launch::async, [&] { return collect_visible_diagnosis(node, request); });
  const ClusterStatus status = collect_cluster_status(node);
  return {200, render_status_page(status, diagnosis.get(), collect_activity(node)), "text/html; charset=utf-8"};
}

HttpResponse send_page_script(const NodeHandles& /*node*/, const HttpRequest& /*request*/) {
  return {200, std::string(kPageScript), "text/javascript; charset=utf-8"};
}

std::map<std::string, Endpoint> make_endpoints() {
  return {
      {"/health", {"GET", Queue::kNodeState, report_health, /*is_public=*/true}},
      {"/ready", {"GET", Queue::kNodeState, report_readiness, /*is_public=*/true}},
      {"/metrics", {"GET", Queue::kNodeState, send_metrics}},
      {"/v1/record", {"GET", Queue::kNodeState, send_record}},
      {"/v1/identity", make_get_endpoint(Queue::kNodeState, collect_identity)},
      {"/v1/init", {"POST", Queue::kNodeState, refuse_init}},
      {"/v1/node", make_get_endpoint(Queue::kNodeState, collect_node_report)},
      {"/v1/node/windows", {"GET", Queue::kNodeState, send_node_history}},
      {"/page.js", {"GET", Queue::kNodeState, send_page_script, /*is_public=*/true}},
      {"/v1/node/activity", make_get_endpoint(Queue::kNodeState, collect_activity)},
      {"/v1/node/stores", make_get_endpoint(Queue::kNodeDisk, verify_local_stores)},
      {"/v1/node/require-format", make_post_endpoint(Queue::kNodeDisk, require_format)},
      {"/", {"GET", Queue::kClusterState, send_status_page}},
      {"/v1/diagnosis", {"GET", Queue::kClusterState, send_diagnosis}},
      {"/v1/status", make_get_endpoint(Queue::kClusterState, collect_cluster_status)},
      {"/v1/node/usage", {"POST", Queue::kUsage, send_ledger}},
      {"/v1/node/sizes", make_post_endpoint(Queue::kUsage, measure_local_stores)},
      {"/v1/usage", make_get_endpoint(Queue::kClusterScan, collect_usage)},
      {"/v1/upgrade/finalize", make_post_endpoint(Queue::kClusterState, finalize_upgrade)},
      {"/v1/node/repair", make_post_endpoint(Queue::kNodeState, handle_repair_request)},
      {"/v1/node/compact", make_post_endpoint(Queue::kClusterScan, compact_shards)},
      {"/v1/node/erase",
       make_post_endpoint(Queue::kNodeState, handle_erasure_request, std::make_shared<ErasureState>())},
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

  void save_statistics() override {
    node_.request_ledger->save_counts(node_).IgnoreError();
    save_history();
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
          if (request.method == "POST" && endpoint.queue != Queue::kUsage) {
            const bool is_repeated = endpoint.queue == Queue::kClusterScan ||
                                     (endpoint.queue == Queue::kRegistration && response.status_code != 200);
            is_repeated ? event_log_.log_repeated_request(request, response)
                        : AdminEventLog::log_operation(request, response);
          }
          respond(std::move(response));
        });
  }

  [[nodiscard]] HttpResponse run_handler(const Endpoint& endpoint, const HttpRequest& request) const {
    try {
      return endpoint.handle_request(node_, request);
    } catch (const std::runtime_error& error) {  // Asio throws when the process is out of descriptors.
      return {503, std::string(error.what()) + "\n"};
    }
  }

  void save_history() {
    if (const std::optional<std::string> contents = node_.node_history->take_unsaved_contents())
      node_.data_directory.write_state_file(kHistoryFileName, *contents).IgnoreError();
  }

  // Runs one of the periodic tasks, which the next interval repeats.
  static void ignore_descriptor_shortage(absl::FunctionRef<void()> task) {
    try {
      task();
    } catch (const std::runtime_error& error) {
      spdlog::warn("cannot call other members: error={:?}", error.what());
    }
  }

  const NodeHandles node_;
  const std::map<std::string, Endpoint> endpoints_ = make_endpoints();
  AdminEventLog event_log_;
  std::unique_ptr<HttpServer> http_server_;
  // By Queue. Destroyed first, because their tasks hold connections.
  std::array<WorkerPool, 7> workers_ = {{{"admin-node", 2},
                                         {"admin-disk", 2},
                                         {"admin-usage", 2},
                                         {"admin-status", 4},
                                         {"admin-verify", 32},
                                         {"admin-members", 4},
                                         {"admin-register", kMaxConcurrentRegistrations + 1}}};
  QuotaEnforcer quota_enforcer_;
  storage::BackgroundThread save_thread_{"usage-save", kSaveInterval,
                                         [this] { node_.request_ledger->save_counts(node_).IgnoreError(); }};
  storage::BackgroundThread history_save_thread_{"history-save", kHistorySaveInterval, [this] { save_history(); }};
  storage::BackgroundThread history_thread_{"history", kHistoryPollInterval, [this] { advance_node_history(node_); }};
  storage::BackgroundThread publication_thread_{"usage-publish", kPublicationInterval,
                                                [this] { node_.request_ledger->publish_counts(node_).IgnoreError(); }};
  storage::BackgroundThread quota_thread_{
      "storage-quota", kQuotaPollInterval,
      [this] { ignore_descriptor_shortage([this] { quota_enforcer_.enforce_quotas(node_); }); }};
};

}  // namespace

absl::StatusOr<std::unique_ptr<AdminServer>> AdminServer::start_server(NodeHandles handles,
                                                                       std::unique_ptr<HttpServer> running_server) {
  handles.node_history =
      std::make_shared<NodeHistory>(handles.data_directory.read_state_file(kHistoryFileName).value_or(""));
  handles.cluster_history = std::make_shared<ClusterHistory>();
  handles.monitor = std::make_shared<NodeMonitor>(handles);
  handles.request_ledger = std::make_shared<RequestLedger>(handles.data_directory);
  auto server = std::make_unique<Server>(std::move(handles));
  TIDEMARK_RETURN_IF_ERROR(server->start_listening(std::move(running_server)));
  return server;
}

}  // namespace tidemark::server
