#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/ids.h"
#include "base/mutex.h"
#include "cli/admin_client.h"
#include "cluster/cluster_record.h"
#include "format/release.h"
#include "server/admin/json.h"

namespace tidemark::cli {

// The options that `backup` and `restore` share.
struct TransferOptions {
  AdminOptions admin;
  std::string directory;
  std::string keyspace_name;
  size_t concurrency = 16;
  uint32_t retry_seconds = 60;
};

// `options` must outlive parsing.
void add_transfer_options(CLI::App& command, TransferOptions& options);

// The nodes that may serve a request.
struct RequestTarget {
  uint32_t shard = 0;
  const std::set<std::string>* admin_addresses = nullptr;  // Null: the shard's current replicas.
};

// Sends idempotent requests to the admin endpoints of a shard's replicas, preferably in the region of --admin, and
// repeats a failed one on the next replica for the retry period. A definite refusal is not repeated. Thread-safe; all
// methods block.
class ClusterClient {
 public:
  static absl::StatusOr<std::unique_ptr<ClusterClient>> create_client(const TransferOptions& options);

  // Sets the deadline_micros of each attempt, if `request` has one; that requires an earlier observe_cluster_time.
  template <typename Reply, typename Request>
  absl::StatusOr<Reply> call_replica(const RequestTarget& target, const std::string& path, Request request) {
    constexpr bool kIsChange = requires { request.deadline_micros(); };
    return server::decode_json<Reply>(post_request(target, path, kIsChange, [&] {
      if constexpr (kIsChange) request.set_deadline_micros(compute_deadline());
      return server::encode_json(request);
    }));
  }

  // `clock_micros` is a reading that a node has just returned.
  void observe_cluster_time(ClockMicros clock_micros);
  [[nodiscard]] ClockMicros estimate_cluster_time(MonotonicTime time = std::chrono::steady_clock::now()) const;

  // Returns the newest cluster record of three nodes. Unlike the status, it is never cached.
  absl::StatusOr<cluster::ClusterRecord> fetch_record();

  [[nodiscard]] std::string get_cluster_name();
  [[nodiscard]] std::string get_cluster_id();
  [[nodiscard]] const AdminClient& get_admin_client() const { return client_; }
  [[nodiscard]] Duration get_retry_period() const { return retry_period_; }

  // The admin addresses of the members that were not down at the last refresh.
  [[nodiscard]] std::vector<std::string> list_live_addresses();
  // Reloads the members and the shard map from the first node that answers, unless that was tried recently.
  void refresh_status(const AdminClient* preferred_node = nullptr);

 private:
  ClusterClient(AdminClient client, server::ClusterStatus status, Duration retry_period)
      : client_(std::move(client)), retry_period_(retry_period), status_(std::move(status)) {}

  absl::StatusOr<std::string> post_request(const RequestTarget& target, const std::string& path, bool is_change,
                                           const std::function<std::string()>& make_body);
  [[nodiscard]] ClockMicros compute_deadline() const;
  // Returns the admin address of the replica that failed least recently.
  std::string select_replica(const RequestTarget& target);
  // Returns whether `node` has supplied a status of this cluster.
  bool load_status(const AdminClient& node);

  const AdminClient client_;
  const Duration retry_period_;
  std::atomic<ClockMicros> clock_offset_micros_ = 0;  // The cluster time minus the steady clock, modulo 2^64.
  std::atomic<bool> has_reported_retry_ = false;

  Mutex mutex_;
  server::ClusterStatus status_ ABSL_GUARDED_BY(mutex_);
  const uint32_t first_node_id_ = status_.reporting_node_id();
  std::string first_region_ ABSL_GUARDED_BY(mutex_);  // Of that node, also after its removal.
  MonotonicTime refresh_time_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, MonotonicTime> failure_times_ ABSL_GUARDED_BY(mutex_);  // By admin address.
};

}  // namespace tidemark::cli
