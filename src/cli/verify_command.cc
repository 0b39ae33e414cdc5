#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <deque>
#include <memory>
#include <thread>

#include "cli/admin_client.h"
#include "cli/command.h"
#include "server/admin/json.h"

namespace tidemark::cli {
namespace {

using server::VerifyRangeRequest;
using server::VerifyReply;
using server::VerifyReport;
using server::VerifyStoresRequest;

constexpr size_t kConcurrentRequestCount = 32;
constexpr Duration kProgressInterval = std::chrono::seconds(2);
constexpr Duration kRetryDelay = std::chrono::milliseconds(300);

struct Options {
  AdminOptions admin;
  uint32_t retry_seconds = 10;
};

// Runs the checks of one `verify`.
class Verifier {
 public:
  Verifier(AdminClient client, Duration retry_period) : client_(std::move(client)), retry_period_(retry_period) {}

  // Makes `requests`, and those for the ranges that follow them. Then repeats, for the retry period, the ones whose
  // findings may be transient.
  template <typename Request>
  absl::Status run_checks(const std::string& path, std::deque<Request> requests) {
    std::optional<MonotonicTime> retry_deadline;
    while (!requests.empty()) {
      std::vector<std::pair<Request, VerifyReply>> unsettled;
      while (!requests.empty()) TIDEMARK_RETURN_IF_ERROR(run_batch(path, requests, unsettled));
      if (!retry_deadline) retry_deadline = std::chrono::steady_clock::now() + retry_period_;
      const bool is_last_attempt = std::chrono::steady_clock::now() >= *retry_deadline;
      for (auto& [request, reply] : unsettled) is_last_attempt ? add_reply(reply) : requests.push_back(request);
      if (!requests.empty()) std::this_thread::sleep_for(kRetryDelay);
    }
    return absl::OkStatus();
  }

  VerifyReport& get_report() { return report_; }

 private:
  template <typename Request>
  absl::Status run_batch(const std::string& path, std::deque<Request>& requests,
                         std::vector<std::pair<Request, VerifyReply>>& unsettled) {
    std::vector<std::string> bodies;
    for (size_t index = 0; index < std::min(requests.size(), kConcurrentRequestCount); ++index) {
      bodies.push_back(server::encode_json(requests[index]));
    }
    for (const absl::StatusOr<std::string>& body : client_.post_requests(path, bodies)) {
      TIDEMARK_ASSIGN_OR_RETURN(const auto reply, server::decode_json<VerifyReply>(body));
      Request request = std::move(requests.front());
      requests.pop_front();
      if constexpr (std::is_same_v<Request, VerifyRangeRequest>) split_range(request, reply, requests);
      if (is_settled(request, reply)) {
        add_reply(reply);
      } else {
        unsettled_reason_ = reply.findings(0).message();
        unsettled.emplace_back(std::move(request), reply);
      }
    }
    print_progress(requests.size() + unsettled.size());
    return absl::OkStatus();
  }

  static bool is_settled(const VerifyRangeRequest& /*request*/, const VerifyReply& reply) {
    return absl::c_all_of(reply.findings(), [](const server::Finding& finding) { return finding.is_difference(); });
  }

  // A store that is being dropped looks like an orphan until it has been reclaimed.
  static bool is_settled(const VerifyStoresRequest& /*request*/, const VerifyReply& reply) {
    return reply.findings().empty();
  }

  // Narrows `request` to the range that `reply` covers, and queues the rest.
  static void split_range(VerifyRangeRequest& request, const VerifyReply& reply,
                          std::deque<VerifyRangeRequest>& requests) {
    if (reply.next_cursor().empty()) return;
    requests.emplace_back(request).set_start_cursor(reply.next_cursor());
    request.set_end_cursor(reply.next_cursor());
  }

  void add_reply(const VerifyReply& reply) {
    report_.mutable_findings()->MergeFrom(reply.findings());
    report_.set_row_count(report_.row_count() + reply.row_count());
    report_.set_store_count(report_.store_count() + reply.store_count());
  }

  void print_progress(size_t remaining_count) {
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (now < last_progress_time_ + kProgressInterval) return;
    last_progress_time_ = now;
    fmt::print(stderr, "{:.0f} rows compared, {} checks remain\n", report_.row_count(), remaining_count);
    if (!unsettled_reason_.empty()) fmt::print(stderr, "  to be repeated: {}\n", std::exchange(unsettled_reason_, {}));
  }

  const AdminClient client_;
  const Duration retry_period_;
  VerifyReport report_;
  std::string unsettled_reason_;  // Of the latest check since print_progress that could not decide.
  MonotonicTime last_progress_time_ = std::chrono::steady_clock::now();
};

absl::Status verify_cluster(const Options& options) {
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(options.admin));
  TIDEMARK_ASSIGN_OR_RETURN(const server::ClusterStatus status, client.fetch_status());
  std::deque<VerifyRangeRequest> shard_requests;
  for (const server::ShardStatus& shard : status.shards()) shard_requests.emplace_back().set_shard(shard.shard());
  std::deque<VerifyStoresRequest> node_requests;
  for (const server::NodeStatus& node : status.nodes()) node_requests.emplace_back().set_node_id(node.node_id());

  Verifier verifier(client, std::chrono::seconds(options.retry_seconds));
  TIDEMARK_RETURN_IF_ERROR(verifier.run_checks("/v1/verify/range", std::move(shard_requests)));
  TIDEMARK_RETURN_IF_ERROR(verifier.run_checks("/v1/verify/stores", std::move(node_requests)));
  VerifyReport& report = verifier.get_report();
  report.set_shard_count(status.shards_size());
  report.set_node_count(status.nodes_size());
  report.set_is_consistent(report.findings().empty());

  if (options.admin.prints_json) {
    print_json(report);
  } else if (report.is_consistent()) {
    fmt::print("All replicas agree: {:.0f} rows in {} shards, {:.0f} stores on {} nodes.\n", report.row_count(),
               report.shard_count(), report.store_count(), report.node_count());
  } else {
    for (const server::Finding& finding : report.findings()) fmt::print("{}\n", finding.message());
  }
  if (report.is_consistent()) return absl::OkStatus();
  const auto difference_count = absl::c_count_if(report.findings(), std::mem_fn(&server::Finding::is_difference));
  return absl::DataLossError(fmt::format("verification failed: {} differences, {} undecided checks", difference_count,
                                         report.findings_size() - difference_count));
}

}  // namespace

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("verify", "Compare all replicas, journals and stores; repairs nothing");
  add_admin_options(command, options->admin);
  command.add_option("--retry-seconds", options->retry_seconds, "How long to repeat checks that cannot decide")
      ->capture_default_str();
  set_command_action(command, [options] { return verify_cluster(*options); });
}

}  // namespace tidemark::cli
