#include "server/status/problem_finder.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <set>

#include "model/token.h"
#include "server/status/diagnosis.h"
#include "server/status/traffic.h"

namespace tidemark::server {
namespace {

constexpr double kWindowSeconds = kTrafficWindow.count();
// A problem has ended after more windows without it than the first number, but keeps its start if it returns within
// the second.
constexpr int64_t kMaxGapLength = 2;
constexpr int64_t kMaxConfirmedGapLength = 12;
// One window of a threshold is chance, and a node that starts is unready for a few.
constexpr int kMinStreakLength = 2;
constexpr int kMinUnreadyStreakLength = 4;
constexpr size_t kMaxProblemCount = 100;

// A partition is hot at this rate, if it also has a quarter of all requests or doubles those of its replicas.
constexpr double kMinHotPartitionRate = 50;
constexpr double kHotPartitionShare = 0.25;
// A statement is costly if it reaches all three.
constexpr double kMinCostPerRequest = 100;
constexpr double kMinCostPerSecond = 250;
constexpr double kMinCostShare = 0.1;
constexpr double kMinThrottledRate = 2;
constexpr double kMinArrivalAgeSeconds = 0.5;

constexpr const char* kHotPartitionTitle = "Hot partition";

Problem make_problem(const std::string& title, std::string subject, std::string detail, std::string tenant = "") {
  Problem problem;
  problem.set_title(title);
  problem.set_subject(std::move(subject));
  problem.set_detail(std::move(detail));
  problem.set_tenant(std::move(tenant));
  return problem;
}

std::string format_ids(const auto& node_ids) {
  std::vector<std::string> items;
  items.reserve(node_ids.size());
  for (const uint32_t node_id : node_ids) items.push_back(std::to_string(node_id));
  return fmt::format("{} {}", items.size() == 1 ? "node" : "nodes", format_list(items));
}

std::string describe_nodes(const cluster::ClusterRecord& record, const Problem& problem) {
  std::set<std::string> regions;
  for (const uint32_t node_id : problem.node_ids()) {
    if (const cluster::Member* member = cluster::find_member(record, NodeId{node_id}))
      regions.insert(record.region_names(static_cast<int>(member->region())));
  }
  return format_ids(problem.node_ids()) + (regions.empty() ? "" : fmt::format(" in {}", fmt::join(regions, ", ")));
}

bool is_symptom(const Problem& problem) {
  return absl::c_linear_search(std::array{kFailingRequestsTitle, kSlowWritesTitle, kSlowReadsTitle}, problem.title());
}

// `later` does not start before `group`. A symptom moves from node to node, so any overlap suffices.
bool belongs_to_group(const Problem& later, const Problem& group) {
  if (later.title() != group.title() || later.node_ids().empty()) return false;
  const double margin_seconds = kMaxGapLength * kWindowSeconds;
  if (is_symptom(later)) return !group.has_end_time() || later.start_time() <= group.end_time() + margin_seconds;
  return later.has_end_time() == group.has_end_time() && later.start_time() - group.start_time() <= margin_seconds &&
         std::abs(later.end_time() - group.end_time()) <= margin_seconds;
}

// `problems` is in the order of their starts.
std::vector<Problem> merge_node_problems(const cluster::ClusterRecord& record, std::vector<Problem> problems) {
  std::vector<Problem> merged;
  for (Problem& problem : problems) {
    const auto group = std::find_if(merged.rbegin(), merged.rend(),
                                    [&](const Problem& other) { return belongs_to_group(problem, other); });
    if (group == merged.rend()) {
      merged.push_back(std::move(problem));
      continue;
    }
    if (!problem.has_end_time()) group->clear_end_time();
    if (group->has_end_time()) group->set_end_time(std::max(group->end_time(), problem.end_time()));
    if (absl::c_linear_search(group->node_ids(), problem.node_ids(0))) continue;
    if (group->node_ids_size() == 1) group->set_detail(fmt::format("node {}: {}", group->node_ids(0), group->detail()));
    group->add_node_ids(problem.node_ids(0));
  }
  for (Problem& problem : merged) {
    absl::c_sort(*problem.mutable_node_ids());
    if (!problem.node_ids().empty()) problem.set_subject(describe_nodes(record, problem));
  }
  return merged;
}

}  // namespace

const google::protobuf::RepeatedField<uint32_t>& get_token_replicas(const cluster::ClusterRecord& record,
                                                                    int64_t token) {
  return record.shards(to_underlying(get_token_shard(token))).node_ids();
}

std::string describe_partition(const std::string& table, int64_t token, const std::string& key) {
  return key.empty() ? fmt::format("{}, token {}", table, token) : fmt::format("{}, {}", table, key);
}

void ProblemFinder::add_finding(const std::string& id, Problem problem, double severity, int min_streak_length) {
  Episode& episode = open_episodes_[{problem.title(), id}];
  if (episode.last_index < index_ - 1 - (episode.is_confirmed ? kMaxConfirmedGapLength : kMaxGapLength)) {
    if (episode.is_confirmed) closed_episodes_.push_back(std::move(episode));
    episode = {.first_index = index_};
  }
  episode.streak_length = episode.last_index == index_ - 1 ? episode.streak_length + 1 : 1;
  episode.is_confirmed |= episode.streak_length >= min_streak_length;
  episode.last_index = index_;
  if (severity >= episode.worst_severity) {
    episode.worst_severity = severity;
    episode.worst_detail = problem.detail();
  }
  episode.problem = std::move(problem);
}

void ProblemFinder::add_node_finding(const std::string& title, uint32_t node_id, const std::string& detail,
                                     double severity, int min_streak_length) {
  Problem problem = make_problem(title, "", detail);
  problem.add_node_ids(node_id);
  add_finding(std::to_string(node_id), std::move(problem), severity, min_streak_length);
}

void ProblemFinder::examine_nodes(const ClusterWindow& window) {
  std::set<uint32_t> unreachable_ids;
  for (const auto& [node_id, count] : window.silence_counts) {
    if (2 * count <= window.node_count) continue;
    unreachable_ids.insert(node_id);
    add_node_finding(kUnreachableTitle, node_id, "most nodes get no answer from it", 0, 1);
  }
  for (auto [node_id, peer_ids] : window.down_links) {
    std::erase_if(peer_ids, [&](uint32_t peer_id) { return unreachable_ids.contains(peer_id); });
    if (peer_ids.empty() || unreachable_ids.contains(node_id)) continue;
    add_node_finding("Links down", node_id, "it cannot reach " + format_ids(peer_ids), 0, kMinStreakLength + 1);
  }
  std::vector<double> all_millis;
  all_millis.reserve(window.sync_millis.size());
  for (const auto& [node_id, millis] : window.sync_millis) all_millis.push_back(millis);
  const double median_millis = compute_median(std::move(all_millis));
  for (const auto& [node_id, millis] : window.sync_millis) {
    if (is_disk_slow(millis, median_millis))
      add_node_finding(kSlowDiskTitle, node_id, describe_slow_disk(millis, median_millis), millis, kMinStreakLength);
  }
  for (const auto& [node_id, problem] : window.problems) {
    add_node_finding(problem.title(), node_id, problem.detail(), 0,
                     problem.title() == kUnreadyTitle ? kMinUnreadyStreakLength : kMinStreakLength);
  }
}

void ProblemFinder::examine_loads(const ClusterWindow& window) {
  double total_rate = static_cast<double>(window.traffic.request_count()) / kWindowSeconds;
  // The retries of a throttled tenant must not hide a hot partition.
  for (const ThrottledTenant& load : window.throttled_tenants.list_highest()) total_rate -= load.requests_per_second();
  const double hot_share = std::min(kHotPartitionShare, static_cast<double>(kReplicaCount) / record_.members_size());
  for (const PartitionLoad& load : window.partitions.list_highest()) {
    const double rate = load.requests_per_second();
    if (rate < std::max(kMinHotPartitionRate, hot_share * total_rate)) break;
    const std::string detail =
        fmt::format("{:.0f} requests/s, {:.0f}% of the cluster's, on {}", rate, 100 * rate / std::max(rate, total_rate),
                    format_ids(get_token_replicas(record_, load.token())));
    add_finding(describe_partition(load.table(), load.token(), ""),
                make_problem(kHotPartitionTitle,
                             describe_partition(load.table(), load.token(), shows_values_ ? load.key() : ""), detail,
                             load.tenant()),
                rate, kMinStreakLength);
  }
  for (const StatementLoad& load : window.statements.list_highest()) {
    const double cost = load.cost_per_second();
    if (cost < std::max({kMinCostPerSecond, kMinCostShare * window.cost_per_second,
                         kMinCostPerRequest * load.requests_per_second()})) {
      continue;
    }
    const std::string detail =
        fmt::format("{:.0f}% of the cluster's work: {:.1f} requests/s, each as costly as {:.0f} small writes",
                    100 * cost / window.cost_per_second, load.requests_per_second(), cost / load.requests_per_second());
    add_finding(load.tenant() + "\n" + load.statement(),
                make_problem("Costly statement", load.statement(), detail, load.tenant()), cost, kMinStreakLength);
  }
  for (const ThrottledTenant& load : window.throttled_tenants.list_highest()) {
    if (load.requests_per_second() < kMinThrottledRate) break;
    const std::string limit =
        load.max_requests_per_second() != 0
            ? fmt::format("its quota of max_requests_per_second = {}", load.max_requests_per_second())
            : "its share of an overloaded node";
    const std::string detail =
        fmt::format("{:.0f} requests/s are delayed or refused for exceeding {}", load.requests_per_second(), limit);
    add_finding(load.tenant(), make_problem("Throttled tenant", load.tenant(), detail, load.tenant()),
                load.requests_per_second(), kMinStreakLength);
  }
}

void ProblemFinder::examine_window(int64_t index, const ClusterWindow& window) {
  index_ = index;
  examine_nodes(window);
  examine_loads(window);
}

std::vector<Problem> ProblemFinder::list_problems(int64_t end_index) {
  std::vector<Episode> episodes = std::exchange(closed_episodes_, {});
  for (auto& [id, episode] : std::exchange(open_episodes_, {})) {
    if (episode.is_confirmed) episodes.push_back(std::move(episode));
  }
  std::ranges::stable_sort(episodes, {}, &Episode::first_index);
  std::vector<Problem> problems;
  for (Episode& episode : episodes) {
    Problem& problem = problems.emplace_back(std::move(episode.problem));
    problem.set_start_time(static_cast<double>(episode.first_index) * kWindowSeconds);
    problem.set_may_be_older(episode.first_index <= first_index_ + kMaxGapLength);
    if (episode.last_index >= end_index - 1 - kMaxGapLength) continue;
    problem.set_end_time(static_cast<double>(episode.last_index + 1) * kWindowSeconds);
    problem.set_detail(episode.worst_detail);
  }
  problems = merge_node_problems(record_, std::move(problems));
  const auto first_ended = std::stable_partition(problems.begin(), problems.end(),
                                                 [](const Problem& problem) { return !problem.has_end_time(); });
  std::stable_partition(problems.begin(), first_ended, std::not_fn(is_symptom));
  // The oldest of the ended problems are left out first.
  const auto excess_count = static_cast<ptrdiff_t>(problems.size() - std::min(problems.size(), kMaxProblemCount));
  problems.erase(first_ended, first_ended + std::min(excess_count, problems.end() - first_ended));
  problems.resize(std::min(problems.size(), kMaxProblemCount));
  return problems;
}

void explain_slow_request(const cluster::ClusterRecord& record,
                          const google::protobuf::RepeatedPtrField<Problem>& problems, SlowRequest& request) {
  if (request.has_token()) *request.mutable_replica_node_ids() = get_token_replicas(record, request.token());
  std::vector<std::string> causes;
  if (2 * request.queue_millis() > request.latency_millis())
    causes.push_back(fmt::format("it waited {:.0f} ms in its tenant's queue", request.queue_millis()));
  if (const double seconds = (request.age_millis() - request.latency_millis()) / 1e3; seconds >= kMinArrivalAgeSeconds)
    causes.push_back(
        fmt::format("it arrived {:.1f} s after its timestamp: the client stalled, or its clock is behind", seconds));
  if (request.cost() >= kMinCostPerRequest)
    causes.push_back(fmt::format("it is as costly as {:.0f} small writes", request.cost()));
  for (const Problem& problem : problems) {
    // Gossip takes a few seconds to notice a silent node.
    const double margin_seconds = kMaxGapLength * kWindowSeconds;
    if (request.end_time() < problem.start_time() - margin_seconds ||
        (problem.has_end_time() && request.end_time() > problem.end_time() + margin_seconds)) {
      continue;
    }
    if (problem.title() == kHotPartitionTitle && request.has_token() &&
        problem.subject() == describe_partition(request.table(), request.token(), request.key())) {
      causes.emplace_back("its partition is hot");
    }
    if (!absl::c_linear_search(std::array{kUnreachableTitle, kSlowDiskTitle, kRefusingDiskTitle, kUnreadyTitle},
                               problem.title()))
      continue;
    for (const uint32_t node_id : problem.node_ids()) {
      if (!absl::c_linear_search(request.replica_node_ids(), node_id) ||
          absl::c_linear_search(request.slow_replica_node_ids(), node_id)) {
        continue;
      }
      request.add_slow_replica_node_ids(node_id);
      causes.push_back(fmt::format("replica on node {}: {}", node_id, problem.title()));
    }
  }
  request.set_cause(fmt::format("{}", fmt::join(causes, "; ")));
}

}  // namespace tidemark::server
