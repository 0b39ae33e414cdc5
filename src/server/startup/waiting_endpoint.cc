#include "server/startup/waiting_endpoint.h"

#include <spdlog/spdlog.h>

#include "server/admin/admin.pb.h"
#include "server/admin/json_response.h"
#include "server/admin/request_guard.h"
#include "server/startup/cluster_init.h"

namespace tidemark::server {
namespace {

NodeReport make_node_report(const NodeIdentity& identity) {
  NodeReport report;
  report.set_node_id(identity.node_id());
  report.set_release(std::string(format::kReleaseName));
  report.set_newest_format(format::kNewestFormat);
  report.set_unready_reason(identity.waiting_reason());
  if (cluster::ClusterRecord record; record.ParseFromString(identity.record())) {
    report.set_cluster_id(record.cluster_id());
    report.set_active_format(record.active_format());
    report.set_is_rollback_possible(record.active_format() < format::kNewestFormat);
  }
  return report;
}

}  // namespace

WaitingEndpoint::~WaitingEndpoint() {
  init_worker_.stop_threads();
  if (http_server_ != nullptr) http_server_->stop_thread();
}

absl::Status WaitingEndpoint::publish_identity(NodeIdentity identity) {
  {
    const MutexLock lock(mutex_);
    identity_ = std::move(identity);
  }
  if (http_server_ != nullptr) return absl::OkStatus();
  const auto dispatch_request = [this](HttpRequest request, Callback<HttpResponse> respond) {
    const bool is_public = request.path == "/health" || request.path == "/ready";
    if (std::optional<HttpResponse> refusal = check_request(request, security_.get_admin_tokens());
        refusal && !is_public) {
      return respond(*std::move(refusal));
    }
    if (request.path != "/v1/init") return respond(handle_request(request));
    init_worker_.post_task([this, request = std::move(request), respond = std::move(respond)]() mutable {
      respond(handle_request(request));
    });
  };
  TIDEMARK_ASSIGN_OR_RETURN(
      http_server_, HttpServer::start_server(config_.admin_address, security_.get_client_context(), dispatch_request,
                                             [](const HttpRequest&) { return size_t{1} << 20; }));
  return absl::OkStatus();
}

StartupInput WaitingEndpoint::get_input() const {
  const MutexLock lock(mutex_);
  return input_;
}

NodeIdentity WaitingEndpoint::get_identity() const {
  const MutexLock lock(mutex_);
  NodeIdentity identity = identity_;
  if (input_.founded_record) identity.set_record(input_.founded_record->SerializeAsString());
  return identity;
}

HttpResponse WaitingEndpoint::handle_request(const HttpRequest& request) {
  const NodeIdentity identity = get_identity();
  const bool has_record = !identity.record().empty();
  const std::string route = request.method + " " + request.path;
  if (route == "GET /health") return {200, "ok\n"};
  if (route == "GET /v1/identity") return make_json_response(identity);
  if (route == "GET /v1/record" && has_record) return {200, identity.record(), "application/x-protobuf"};
  if (route == "GET /v1/node" && has_record) return make_json_response(make_node_report(identity));
  if (route == "POST /v1/seed") return make_json_response(accept_seed(request.body));
  if (route == "POST /v1/node/reset") return make_json_response(confirm_reset());
  if (route == "POST /v1/init/reserve-disk") return make_json_response(reserve_disk());
  if (route == "POST /v1/init") {
    return make_json_response(
        init_cluster(config_, [this](const auto& record) { return adopt_founded_record(record); }));
  }
  return {503, fmt::format("node {} waits: {}\n", identity.node_id(), identity.waiting_reason())};
}

absl::Status WaitingEndpoint::adopt_founded_record(const cluster::ClusterRecord& record) {
  TIDEMARK_RETURN_IF_ERROR(check_node_is_unused(get_identity()));
  spdlog::info("founding the cluster: cluster_id={:016x} format={}", record.cluster_id(), record.active_format());
  const MutexLock lock(mutex_);
  input_.founded_record = record;
  return absl::OkStatus();
}

absl::StatusOr<SeedOffer> WaitingEndpoint::accept_seed(const std::string& body) {
  TIDEMARK_ASSIGN_OR_RETURN(const SeedOffer offer, decode_json<SeedOffer>(body));
  const MutexLock lock(mutex_);
  TIDEMARK_ASSIGN_OR_RETURN(input_.offered_seed, cluster::parse_address(offer.admin_address()));
  return offer;
}

absl::StatusOr<NodeIdentity> WaitingEndpoint::reserve_disk() {
  NodeIdentity identity = get_identity();
  TIDEMARK_RETURN_IF_ERROR(check_node_is_unused(identity));
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t disk_id, reservation_.reserve_disk_id());
  identity.set_disk_id(disk_id);
  return identity;
}

NodeIdentity WaitingEndpoint::confirm_reset() {
  const MutexLock lock(mutex_);
  input_.is_reset_confirmed = !identity_.inconsistency().empty();
  return identity_;
}

}  // namespace tidemark::server
