#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "server/admin/http_server.h"
#include "server/node_security.h"
#include "server/startup/disk_reservation.h"
#include "server/startup/startup.pb.h"

namespace tidemark::server {

// What the operator and other members have told a node that waits.
struct StartupInput {
  std::optional<cluster::ClusterRecord> founded_record;  // By `tidemark init`.
  std::optional<Address> offered_seed;
  bool is_reset_confirmed = false;  // By `tidemark recover`.
};

// The admin endpoint of a node that cannot open its data directory yet. Thread-safe.
class WaitingEndpoint {
 public:
  // The arguments must outlive the object.
  WaitingEndpoint(const Config& config, const NodeSecurity& security) : config_(config), security_(security) {}
  ~WaitingEndpoint();

  // Sets what the node reports. The first call starts to listen, and fails if the port is in use.
  absl::Status publish_identity(NodeIdentity identity);

  [[nodiscard]] StartupInput get_input() const;
  DiskReservation& get_reservation() { return reservation_; }
  [[nodiscard]] bool is_listening() const { return http_server_ != nullptr; }

  // Returns the running server, or null if the node has not waited. Replace its handler before destroying this object,
  // and destroy the server afterwards.
  std::unique_ptr<HttpServer> release_server() { return std::move(http_server_); }

 private:
  [[nodiscard]] NodeIdentity get_identity() const;
  HttpResponse handle_request(const HttpRequest& request);
  absl::Status adopt_founded_record(const cluster::ClusterRecord& record);
  absl::StatusOr<SeedOffer> accept_seed(const std::string& body);
  NodeIdentity confirm_reset();
  absl::StatusOr<NodeIdentity> reserve_disk();

  const Config& config_;
  const NodeSecurity& security_;
  DiskReservation reservation_{config_.data_directory};
  mutable Mutex mutex_;
  NodeIdentity identity_ ABSL_GUARDED_BY(mutex_);
  StartupInput input_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<HttpServer> http_server_;
  // An init waits for the members' endpoints, this one included. Destroyed first, because its tasks hold connections.
  WorkerPool init_worker_{"admin-init", 1};
};

}  // namespace tidemark::server
