#include "cli/backup/cluster_client.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <optional>
#include <random>
#include <thread>
#include <tuple>

#include "backup/timeouts.h"
#include "server/admin/cluster_status.h"

namespace tidemark::cli {
namespace {

using std::chrono::steady_clock;

constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kRefreshInterval = std::chrono::seconds(5);
constexpr Duration kRecordTimeout = std::chrono::seconds(2);

ClockMicros count_micros(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

// Another node may accept a refused change only because it runs an older release. A read can be refused for a reason
// that is local to one node.
bool is_definite_refusal(const absl::Status& status, bool is_change) {
  const unsigned status_code = server::get_http_status_code(status);
  return status_code == server::kUpgradeRequired || (is_change && (status_code == 400 || status_code == 409));
}

}  // namespace

void add_transfer_options(CLI::App& command, TransferOptions& options) {
  add_admin_options(command, options.admin);
  command.add_option("--dir", options.directory, "The directory of the backup")
      ->required()
      ->check([](const std::string& path) {
        return path.starts_with("s3://") ? "S3 storage is not supported; give a directory" : "";
      });
  command.add_option("--keyspace", options.keyspace_name, "Only this keyspace (case-sensitive, without quotes)")
      ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  command.add_option("--concurrency", options.concurrency, "Shards in progress at a time")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.add_option("--retry-seconds", options.retry_seconds, "How long a failing request is repeated")
      ->capture_default_str();
}

absl::StatusOr<std::unique_ptr<ClusterClient>> ClusterClient::create_client(const TransferOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create_client(options.admin));
  TIDEMARK_ASSIGN_OR_RETURN(server::ClusterStatus status, client.fetch_status());
  if (status.shards_size() != kShardCount) return absl::UnavailableError("the node does not know all shards yet");
  return std::unique_ptr<ClusterClient>(
      new ClusterClient(std::move(client), std::move(status), std::chrono::seconds(options.retry_seconds)));
}

void ClusterClient::observe_cluster_time(ClockMicros clock_micros) {
  clock_offset_micros_ = clock_micros - count_micros(steady_clock::now().time_since_epoch());
}

ClockMicros ClusterClient::estimate_cluster_time(MonotonicTime time) const {
  return clock_offset_micros_ + count_micros(time.time_since_epoch());
}

ClockMicros ClusterClient::compute_deadline() const {
  return estimate_cluster_time() + count_micros(backup::kRequestDeadline);
}

absl::StatusOr<cluster::ClusterRecord> ClusterClient::fetch_record() {
  const MonotonicTime deadline = steady_clock::now() + retry_period_;
  std::vector<std::string> addresses = list_live_addresses();
  while (true) {
    absl::c_shuffle(addresses, std::random_device());
    const auto asked_count = static_cast<ptrdiff_t>(std::min<size_t>(addresses.size(), kReplicaCount));
    absl::StatusOr<cluster::ClusterRecord> newest = absl::UnavailableError("no node has returned the cluster record");
    for (const auto& body :
         client_.fetch_from_nodes({addresses.begin(), addresses.begin() + asked_count}, "/v1/record", kRecordTimeout)) {
      auto record = body.ok() ? cluster::decode_record(*body) : body.status();
      if (record.ok() && (!newest.ok() || record->revision() > newest->revision())) newest = std::move(record);
    }
    if (newest.ok() || steady_clock::now() >= deadline) return newest;
    std::this_thread::sleep_for(kRetryDelay);
  }
}

std::string ClusterClient::get_cluster_name() {
  const MutexLock lock(mutex_);
  return status_.cluster_name();
}

std::string ClusterClient::get_cluster_id() {
  const MutexLock lock(mutex_);
  return status_.cluster_id();
}

std::vector<std::string> ClusterClient::list_live_addresses() {
  const MutexLock lock(mutex_);
  std::vector<std::string> addresses;
  for (const server::NodeStatus& node : status_.nodes()) {
    if (node.state() != server::kDownState) addresses.push_back(node.admin_address());
  }
  return addresses;
}

absl::StatusOr<std::string> ClusterClient::post_request(const RequestTarget& target, const std::string& path,
                                                        bool is_change, const std::function<std::string()>& make_body) {
  std::optional<MonotonicTime> retry_deadline;
  for (size_t attempt_count = 1;; ++attempt_count) {
    const std::string address_text = select_replica(target);
    TIDEMARK_ASSIGN_OR_RETURN(const cluster::Address address, cluster::parse_address(address_text));
    const AdminClient node = client_.select_node(address);
    if (attempt_count > kReplicaCount) refresh_status(&node);
    absl::StatusOr<std::string> body = node.post_request(path, make_body(), backup::kRequestTimeout);
    if (body.ok() || is_definite_refusal(body.status(), is_change)) return body;

    const MonotonicTime now = steady_clock::now();
    if (!retry_deadline) retry_deadline = now + retry_period_;
    if (attempt_count >= kReplicaCount && now >= *retry_deadline) {
      return absl::UnavailableError(fmt::format("{} failed {} times for shard {}, last on {}: {}", path, attempt_count,
                                                target.shard, address_text, std::string(body.status().message())));
    }
    if (attempt_count == kReplicaCount && !has_reported_retry_.exchange(true)) {
      fmt::print(stderr, "Repeating {} for up to {} s: {}\n", path, retry_period_ / std::chrono::seconds(1),
                 std::string(body.status().message()));
    }
    if (attempt_count >= kReplicaCount) std::this_thread::sleep_for(kRetryDelay);
    const MutexLock lock(mutex_);
    failure_times_[address_text] = now;
  }
}

std::string ClusterClient::select_replica(const RequestTarget& target) {
  const MutexLock lock(mutex_);
  for (const server::NodeStatus& node : status_.nodes()) {
    if (node.node_id() == first_node_id_) first_region_ = node.region();
  }
  const auto& replica_ids = status_.shards(static_cast<int>(target.shard)).node_ids();
  std::optional<std::tuple<MonotonicTime, bool, bool, std::string>> best;
  for (const server::NodeStatus& node : status_.nodes()) {
    const bool is_candidate = target.admin_addresses == nullptr
                                  ? absl::c_linear_search(replica_ids, node.node_id())
                                  : target.admin_addresses->contains(node.admin_address());
    if (!is_candidate) continue;
    // A node that is known to be down counts as having failed, since a paused one would cost a whole timeout.
    const bool is_serving = node.state() == server::kServingState;
    const auto failure =
        failure_times_.try_emplace(node.admin_address(), is_serving ? MonotonicTime() : steady_clock::now());
    const std::tuple rank(failure.first->second, !is_serving, node.region() != first_region_, node.admin_address());
    if (!best || rank < *best) best = rank;
  }
  return best ? std::get<std::string>(*best) : "";
}

void ClusterClient::refresh_status(const AdminClient* preferred_node) {
  MutexLock lock(mutex_);
  if (steady_clock::now() < refresh_time_ + kRefreshInterval) return;
  refresh_time_ = steady_clock::now();
  const bool is_first_node_live = absl::c_any_of(status_.nodes(), [this](const server::NodeStatus& node) {
    return node.node_id() == first_node_id_ && node.state() != server::kDownState;
  });
  lock.unlock();
  if (preferred_node != nullptr && load_status(*preferred_node)) return;
  if (is_first_node_live && load_status(client_)) return;
  std::vector<std::string> addresses = list_live_addresses();
  absl::c_shuffle(addresses, std::random_device());
  addresses.resize(std::min<size_t>(addresses.size(), kReplicaCount));
  for (const std::string& text : addresses) {
    const absl::StatusOr<cluster::Address> address = cluster::parse_address(text);
    if (address.ok() && load_status(client_.select_node(*address))) return;
  }
  // The name in --admin may now belong to another node.
  if (!is_first_node_live) load_status(client_);
}

bool ClusterClient::load_status(const AdminClient& node) {
  absl::StatusOr<server::ClusterStatus> status = node.fetch_status();
  const MutexLock lock(mutex_);
  if (!status.ok() || status->shards_size() != kShardCount || status->cluster_id() != status_.cluster_id())
    return false;
  status_ = *std::move(status);
  return true;
}

}  // namespace tidemark::cli
