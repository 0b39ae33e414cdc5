#include "simulation/cql/server.h"

#include "server/cluster_view.h"
#include "support/cluster_records.h"

namespace tidemark::simulation::application {

using namespace std::chrono_literals;

ServerSocket::ServerSocket(Process& process, cql::SessionHost& host, bool merges_segments,
                           std::function<void(std::string)> send_bytes)
    : process_(process), send_bytes_(std::move(send_bytes)), merges_segments_(merges_segments) {
  session_.emplace(host, [this] { schedule_poll(); });
}

void ServerSocket::receive_bytes(std::string_view bytes) {
  if (!merges_segments_ || unread_inputs_.empty()) unread_inputs_.push_back({.min_receive_time = process_.get_time()});
  unread_inputs_.back().bytes += bytes;
  unread_inputs_.back().receive_time = process_.get_time();
  schedule_poll();
}

void ServerSocket::close_socket() {
  is_closed_ = true;
  schedule_poll();
}

void ServerSocket::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) process_.defer_task([this] { poll_socket(); });
}

void ServerSocket::poll_socket() {
  is_poll_scheduled_ = false;
  if (!session_) return;
  std::string output;
  session_->take_output(output);
  session_->release_output();
  if (!output.empty()) send_bytes_(std::move(output));
  for (; !unread_inputs_.empty() && session_->is_accepting_input(); unread_inputs_.pop_front()) {
    const auto& [bytes, min_receive_time, receive_time] = unread_inputs_.front();
    // A loop does not notice a stall that begins after its poll.
    const bool is_stale = process_.get_time() - receive_time > 1s && process_.generate_random() % 2 == 0;
    session_->receive_bytes(bytes, is_stale ? cql::Admission::kRefuseLater : cql::Admission::kAccept, receive_time,
                            min_receive_time, /*has_exact_end=*/true);
  }
  if (!is_closed_ && (!session_->is_finished() || session_->has_output())) return;
  session_.reset();
  send_bytes_("");
}

Server::Server(Cluster& cluster, Node& node, bool is_authentication_enabled)
    : cluster_(cluster),
      node_(node),
      boot_(*node.get_boot()),
      session_service_({.is_authentication_enabled = is_authentication_enabled,
                        .superuser_name = kSuperuserName,
                        .superuser_password = kPassword},
                       std::bind_front(&Server::run_on_worker, this)),
      shard_client_(boot_, cluster.options.shard_count),
      scrub_service_(
          {.scheduler = boot_.process,
           .shard_client = shard_client_,
           .store = *boot_.store,
           .find_replica_status = [this](ShardId shard_id) { return boot_.host->find_replica_status(shard_id); },
           .read_clock = [this] { return boot_.clock.read_clock(); },
           .is_store_explained = [](const StoreName& /*store_name*/) { return true; }}) {
  boot_.host->register_service(replication::ServiceId::kScrub, scrub_service_);
  statements_.emplace(server::StatementEnvironment{.node_id = node.get_id(),
                                                   .region = get_region(node.get_id()),
                                                   .scheduler = boot_.process,
                                                   .transport = boot_.transport,
                                                   .log = *boot_.log,
                                                   .store = boot_.lifecycle->get_store(),
                                                   .shard_host = *boot_.host,
                                                   .shard_client = shard_client_,
                                                   .clock = boot_.clock,
                                                   .format_gate = node.format_gate,
                                                   .catalog_cache = catalog::create_node_cache({}),
                                                   .serial_budget_bytes = size_t{16} << 20});
  boot_.message_handlers[Protocol::kCatalog] = [this](NodeId /*sender_id*/, std::string_view message) {
    statements_->catalog_host->handle_message(message);
  };
  session_host_.emplace(
      session_service_,
      cql::SessionEnvironment{.scheduler = boot_.process,
                              .database = statements_->database,
                              .catalog = statements_->catalog_host->get_catalog(),
                              .post_task = [this](Task task) { boot_.process.defer_task(std::move(task)); },
                              .get_node_load = [] { return cql::NodeLoad{}; },
                              .run_on_worker =
                                  [this](Task computation, Task on_done) {
                                    run_on_worker(
                                        [computation = std::move(computation), on_done = std::move(on_done)]() mutable {
                                          computation();
                                          on_done();
                                        });
                                  },
                              .read_wall_clock = [&node] { return node.read_wall_clock(); }},
      server::make_topology(node.get_disk().record, node.get_id(), [](NodeId /*node_id*/) { return true; }));
  follow_assignments();
}

// A real node ends with its process. Here, whatever holds a running request must be destroyed before the SessionHost.
Server::~Server() {
  boot_.process.end_process();
  sockets_.clear();
  shard_client_.discard_callbacks();
  boot_.host.reset();
}

std::weak_ptr<ServerSocket> Server::accept_connection(bool merges_segments,
                                                      std::function<void(std::string)> send_bytes) {
  if (!boot_.is_log_replayed) return {};
  return sockets_.emplace_back(
      std::make_shared<ServerSocket>(boot_.process, *session_host_, merges_segments, std::move(send_bytes)));
}

void Server::run_on_worker(Task task) {
  boot_.process.schedule_task(cluster_.simulator.draw_duration({}, 20ms), std::move(task));
}

void Server::follow_assignments() {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, assignment] : node_.get_disk().assignments) {
    if (assignment.placement[get_region(node_.get_id())] == node_.get_id()) shard_ids.push_back(shard_id);
  }
  statements_->catalog_host->set_replica_shards(shard_ids);
  boot_.process.schedule_task(1s, [this] { follow_assignments(); });
}

ServerDirectory::ServerDirectory(Cluster& cluster, bool is_authentication_enabled)
    : cluster(cluster), is_authentication_enabled(is_authentication_enabled) {
  for (const auto& node : cluster.nodes) {
    node->boot_listeners.emplace_back([this](Node& booted_node) {
      const auto server = std::make_shared<Server>(this->cluster, booted_node, this->is_authentication_enabled);
      servers_[booted_node.get_id()] = server;
      booted_node.get_boot()->attachments.push_back(server);
    });
  }
}

}  // namespace tidemark::simulation::application

#ifdef __SANITIZE_ADDRESS__
// A simulated crash destroys a request without answering it. Those that wait for it then keep their connection alive,
// and it keeps them. A real process has exited by then.
extern "C" const char* __lsan_default_suppressions() { return "leak:RequestSequencer::try_start_stage"; }
#endif
