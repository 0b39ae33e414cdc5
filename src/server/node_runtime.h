#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/worker_pool.h"
#include "clock/server_replacer.h"
#include "cluster/mark_exchange.h"
#include "cluster/membership.h"
#include "cluster/rebalancer.h"
#include "cluster/token_exchange.h"
#include "net/listener.h"
#include "server/admin/admin_server.h"
#include "server/loop_services.h"
#include "server/memory_monitor.h"
#include "server/password_exchange.h"
#include "server/startup/identity_monitor.h"
#include "server/startup/startup_plan.h"

namespace tidemark::server {

// Owns and connects the parts of a running node. The public methods are called on the main thread, and block.
//
// A node is never shut down in place: once start_services has been called, it ends with its process, which recovery
// treats as a crash. So no part has to cancel its requests in progress.
class NodeRuntime {
 public:
  // Runs plan_startup, opens the data directory and the listeners, and starts the threads. The arguments must outlive
  // the result.
  static absl::StatusOr<std::unique_ptr<NodeRuntime>> open_runtime(const Config& config, StopSignal& stop_signal);
  ~NodeRuntime();

  void start_replay();

  // Whether the data directory was new, or is known to belong to this cluster. Otherwise call check_lineage first.
  [[nodiscard]] bool can_connect_peers() const { return is_lineage_known_; }
  // Starts the peer network and gossip.
  void connect_peers();

  [[nodiscard]] bool is_log_replayed() const { return recovered_loop_count_ == loops_.size(); }
  [[nodiscard]] bool is_clock_ready() const { return clock_synchronizer_->get_status().is_ready; }
  // Whether the node has been removed from the cluster, and only has to drain.
  [[nodiscard]] bool has_departed() const { return has_departed_; }

  absl::Status start_accepting_clients();
  void stop_accepting_clients();

  // Lets the next boot prove that the disk is current. Call after DataDirectory::prepare_exit.
  void deposit_shutdown_token();

  // Whether `predicate` holds for every loop, on which it is evaluated.
  bool check_all_loops(const std::function<bool(LoopServices&)>& predicate);
  void run_on_all_loops(const std::function<void(LoopServices&)>& action);

  [[nodiscard]] lifecycle::DataDirectory& get_data_directory() { return *data_directory_; }
  [[nodiscard]] const NodeHandles& get_handles() const { return *handles_; }

 private:
  NodeRuntime(const Config& config, StopSignal& stop_signal);

  absl::Status open_data_directory(const StartupPlan& plan);
  absl::Status open_network(const cluster::ClusterRecord& record);
  absl::Status create_loop_services(const cluster::ClusterRecord& record);
  absl::Status create_cluster_services(const cluster::ClusterRecord& record);
  absl::Status start_admin_server(WaitingEndpoint& waiting_endpoint);

  void handle_message(const net::IncomingMessage& message);
  void activate_format(format::FormatVersion format, Task on_done);  // Thread-safe.
  // Called on the first loop.
  void handle_membership_change();
  void update_routes(const cluster::ClusterRecord& adopted_record);
  void update_peer_addresses();
  void handle_member_start(NodeId node_id);
  void visit_replica_statuses(const cluster::ReplicaStatusVisitor& visitor);
  void measure_disk_usage(Callback<cluster::DiskUsage> on_done);
  void distribute_client(net::FileDescriptor socket);

  const Config& config_;
  const MemoryPlan memory_plan_;
  StopSignal& stop_signal_;
  std::unique_ptr<NodeSecurity> security_;
  std::vector<std::unique_ptr<net::EventLoop>> loops_;
  std::unique_ptr<net::EventLoop> control_loop_;  // Runs the clock and the control connections, and no request.
  std::unique_ptr<lifecycle::DataDirectory> data_directory_;
  std::unique_ptr<DiskIdentity> disk_identity_;
  WorkerPool format_activator_{"format", 1};
  WorkerPool disk_usage_reader_{"disk-usage", 1};
  std::unique_ptr<net::PeerNetwork> network_;
  std::unique_ptr<MemberTokens> member_tokens_;
  clock::VersionClock clock_;
  cql::SessionService session_service_;
  MemoryMonitor memory_monitor_;
  std::vector<coordination::ShardOwner> shard_owners_;
  std::vector<std::unique_ptr<LoopServices>> services_;
  std::atomic<size_t> recovered_loop_count_ = 0;
  std::atomic<bool> is_accepting_clients_ = false;
  std::atomic<bool> has_departed_ = false;
  bool is_lineage_known_ = false;
  std::atomic<bool> is_connected_ = false;
  std::atomic<uint64_t> founding_id_ = 0;

  std::unique_ptr<clock::ClockSynchronizer> clock_synchronizer_;  // Used on the control loop.

  // Used on the first loop.
  std::unique_ptr<cluster::Membership> membership_;
  absl::flat_hash_map<NodeId, net::SocketAddress> adopted_addresses_;  // Of the newest record, durable or not.
  std::unique_ptr<clock::ServerReplacer> server_replacer_;
  std::unique_ptr<cluster::Rebalancer> rebalancer_;
  std::shared_ptr<catalog::NodeCache> catalog_cache_;
  std::shared_ptr<const cql::Topology> topology_;  // The latest that was shown to drivers.
  std::unique_ptr<cluster::MarkExchange> mark_exchange_;
  std::unique_ptr<cluster::TokenExchange> token_exchange_;
  std::unique_ptr<PasswordExchange> password_exchange_;
  std::unique_ptr<net::Listener> client_listener_;
  size_t next_client_loop_index_ = 0;

  std::unique_ptr<NodeHandles> handles_;
  std::unique_ptr<AdminServer> admin_server_;
  std::unique_ptr<IdentityMonitor> identity_monitor_;
};

}  // namespace tidemark::server
