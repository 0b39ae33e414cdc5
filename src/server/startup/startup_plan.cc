#include "server/startup/startup_plan.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/backoff.h"
#include "base/random_id.h"
#include "cluster/member_changes.h"
#include "lifecycle/directory_layout.h"
#include "server/admin/json.h"
#include "server/admin/node_report.h"
#include "server/startup/directory_owner.h"
#include "server/startup/stored_record.h"
#include "server/startup/waiting_endpoint.h"

namespace tidemark::server {
namespace {

using cluster::ClusterRecord;

constexpr Backoff kRetryBackoff{std::chrono::milliseconds(10), std::chrono::seconds(1)};
constexpr size_t kRetriesPerBackoffStep = 4;
// All founding members ask the same few for the record. This limits the requests that each of those gets per second.
constexpr Duration kRetryDelayPerFounder = std::chrono::milliseconds(4);
constexpr Duration kRegistrationTimeout = std::chrono::seconds(10);

// A restored state/ may be older than the founding id.
ClusterRecord add_stamped_founding_id(ClusterRecord record, const lifecycle::DirectorySurvey& survey) {
  if (record.founding_id() == 0 && survey.owner) record.set_founding_id(survey.owner->founding_id);
  return record;
}

// Whether two other replicas vote in each of this node's shards.
bool can_peers_rebuild(const Config& config, const HttpCaller& make_calls, const ClusterRecord& record) {
  std::vector<HttpCall> calls;
  for (const cluster::Member& member : record.members()) calls.push_back(make_member_call(member, "/v1/record"));
  const std::vector<absl::StatusOr<std::string>> record_bodies = make_calls(std::exchange(calls, {}));
  for (int index = 0; index < record.members_size(); ++index) {
    // A report's cluster id does not distinguish clusters that were founded before format 3 with one configuration.
    ClusterRecord member_record;
    if (record_bodies[index].ok() && member_record.ParseFromString(*record_bodies[index]) &&
        is_same_cluster(record, member_record)) {
      calls.push_back(make_member_call(record.members(index), "/v1/node"));
    }
  }
  std::map<uint32_t, int> voter_counts;
  for (const absl::StatusOr<std::string>& body : make_calls(calls)) {
    const absl::StatusOr<NodeReport> report = decode_json<NodeReport>(body);
    if (!report.ok() || report->cluster_id() != record.cluster_id()) continue;
    for (const ReplicaReport& replica : report->replicas())
      voter_counts[replica.shard()] += replica.is_voting() ? 1 : 0;
  }
  for (int shard_index = 0; shard_index < record.shards_size(); ++shard_index) {
    const bool is_replica = absl::c_linear_search(record.shards(shard_index).node_ids(), to_underlying(config.node_id));
    if (is_replica && voter_counts[shard_index] < 2) return false;
  }
  return true;
}

// A member may have been rolled back since a recovery lost the finalization. It would exit at this node's handshake.
absl::Status check_members_support_format(const HttpCaller& make_calls, const ClusterRecord& record,
                                          format::FormatVersion active_format) {
  if (record.active_format() >= active_format) return absl::OkStatus();
  std::vector<HttpCall> calls;
  for (const cluster::Member& member : record.members()) calls.push_back(make_member_call(member, "/v1/node"));
  for (const absl::StatusOr<std::string>& body : make_calls(calls)) {
    const absl::StatusOr<NodeReport> report = decode_json<NodeReport>(body);
    if (!report.ok() || report->cluster_id() != record.cluster_id() || report->newest_format() >= active_format)
      continue;
    return absl::UnavailableError(
        fmt::format("a recovery has lost the finalization of format {}, which node {} does not support; restart that "
                    "node on release {}",
                    active_format, report->node_id(), format::kReleaseName));
  }
  return absl::OkStatus();
}

absl::Status make_old_format_error(format::FormatVersion active_format) {
  return absl::FailedPreconditionError(fmt::format(
      "release {0} needs a cluster in format {1} or later, but found format {2}; run release {3} on every node, then "
      "`tidemark upgrade finalize`, and then upgrade to {0}. If that is done, start another member first",
      format::kReleaseName, format::kOldestActiveFormat, active_format,
      format::get_first_release(format::kOldestActiveFormat)));
}

absl::Status wait_if_disk_is_full(const absl::Status& status) {
  return absl::IsResourceExhausted(status) ? absl::UnavailableError(status.message()) : status;
}

}  // namespace

absl::StatusOr<StartupPlan> StartupPlanner::try_planning(const StartupInput& input, size_t retry_count) {
  TIDEMARK_ASSIGN_OR_RETURN(StartupPlan plan, make_plan(input, retry_count));
  // Precedes every write: while the node waits, an operator may replace the parts that `plan.record` came from.
  if (!survey_.inconsistency.empty()) TIDEMARK_RETURN_IF_ERROR(check_reset_permitted(plan.record, input));
  if (!survey_.manifest_damage.empty()) TIDEMARK_RETURN_IF_ERROR(restore_manifest(plan.record));
  if (!survey_.inconsistency.empty()) TIDEMARK_RETURN_IF_ERROR(reset_contents(input));
  return plan;
}

absl::Status StartupPlanner::check_directory_offline(storage::FileSystem& file_system, const std::string& path) {
  Config config;
  config.data_directory = path;
  config.seeds.emplace_back();  // Unlike a founding member's configuration, seeds cannot contradict the directory.
  TIDEMARK_ASSIGN_OR_RETURN(const lifecycle::DirectorySurvey survey, lifecycle::survey_directory(file_system, path));
  TIDEMARK_ASSIGN_OR_RETURN(const std::string stored_id, read_state_file(file_system, config, kNodeIdFileName));
  if (uint32_t node_id = 0; absl::SimpleAtoi(stored_id, &node_id)) config.node_id = NodeId{node_id};
  if (survey.owner) config.node_id = survey.owner->node_id;
  const auto refuse_calls = [](const std::vector<HttpCall>& calls) {
    return std::vector<absl::StatusOr<std::string>>(calls.size(), absl::UnavailableError("the check is offline"));
  };
  StartupPlanner planner(config, file_system, refuse_calls, /*new_disk_id=*/0);
  const absl::Status status = planner.make_plan({}, /*retry_count=*/0).status();
  // Without a stored record, the node fetches one.
  return absl::IsUnavailable(status) ? planner.check_cluster_format({}) : status;
}

absl::StatusOr<StartupPlan> StartupPlanner::make_plan(const StartupInput& input, size_t retry_count) {
  TIDEMARK_ASSIGN_OR_RETURN(survey_, lifecycle::survey_directory(file_system_, config_.data_directory));
  TIDEMARK_ASSIGN_OR_RETURN(record_, read_stored_record(file_system_, config_, survey_));
  if (record_) {
    TIDEMARK_RETURN_IF_ERROR(check_cluster_format(*record_));
    std::optional<ClusterRecord> recovered_record;
    TIDEMARK_RETURN_IF_ERROR(
        check_not_foreign(config_, make_calls_, add_stamped_founding_id(*record_, survey_), &recovered_record));
    // With their stored records, the targets of lost moves would form quorums until gossip reaches them.
    if (recovered_record) {
      record_ = *recovered_record;
      TIDEMARK_RETURN_IF_ERROR(check_members_support_format(make_calls_, *recovered_record, survey_.active_format));
    }
    TIDEMARK_RETURN_IF_ERROR(check_addition_is_kept(config_, *record_));
  } else {
    TIDEMARK_ASSIGN_OR_RETURN(record_, find_record(input, retry_count));
  }
  StartupPlan plan{.record = *record_, .owner = make_owner(*record_, config_.node_id), .new_disk_id = new_disk_id_};
  TIDEMARK_RETURN_IF_ERROR(check_membership(plan.record));
  if (survey_.owner && !is_same_cluster(*survey_.owner, plan.owner)) return make_foreign_directory_error(config_);
  // A cluster with a random id has stamped every one of its directories.
  if (survey_.has_data && !survey_.owner && plan.owner.cluster_id == plan.owner.founding_id &&
      survey_.active_format < format::kFormat3) {
    return make_foreign_directory_error(config_);
  }
  if (survey_.has_data) plan.owner.founding_id = survey_.owner ? survey_.owner->founding_id : 0;
  plan.is_lineage_known = !survey_.has_data || plan.owner.founding_id != 0;
  return plan;
}

NodeIdentity StartupPlanner::make_identity(std::string waiting_reason) const {
  NodeIdentity identity;
  identity.set_node_id(to_underlying(config_.node_id));
  identity.set_newest_format(format::kNewestFormat);
  if (record_) identity.set_record(record_->SerializeAsString());
  identity.set_waiting_reason(std::move(waiting_reason));
  identity.set_has_data(survey_.has_data);
  identity.set_disk_id(survey_.disk_id != 0 ? survey_.disk_id : new_disk_id_);
  const std::string configuration = config_.founding_record.SerializeAsString();
  identity.set_configuration_hash(
      XXH3_64bits_withSeed(configuration.data(), configuration.size(), config_.initial_format));
  identity.set_inconsistency(survey_.inconsistency);
  identity.set_rack(config_.rack);
  return identity;
}

absl::StatusOr<ClusterRecord> StartupPlanner::find_record(const StartupInput& input, size_t retry_count) const {
  if (input.founded_record) return *input.founded_record;
  std::vector<Address> addresses =
      config_.seeds.empty() ? sample_members(config_, config_.founding_record, retry_count) : config_.seeds;
  std::vector<Address> responders;
  absl::StatusOr<ClusterRecord> record = fetch_record(config_, make_calls_, addresses, &responders);
  if (absl::IsUnavailable(record.status()) && input.offered_seed)
    record = fetch_record(config_, make_calls_, {*input.offered_seed}, &responders);
  if (record.ok()) {
    TIDEMARK_RETURN_IF_ERROR(check_cluster_format(*record));
    TIDEMARK_RETURN_IF_ERROR(check_configured_addresses(config_, *record));
    return register_node(*std::move(record), responders[retry_count % responders.size()]);
  }
  if (!absl::IsUnavailable(record.status()) || !config_.seeds.empty()) return record;
  if (!survey_.manifest_damage.empty()) {
    return absl::UnavailableError(
        fmt::format("the manifest and the cluster record are damaged, and {}", std::string(record.status().message())));
  }
  if (survey_.has_data) {
    ClusterRecord reconstructed_record = reconstruct_record(config_, survey_);
    // fetch_record also fails if the members answer but disagree.
    TIDEMARK_RETURN_IF_ERROR(check_not_foreign(config_, make_calls_, reconstructed_record));
    TIDEMARK_RETURN_IF_ERROR(check_cluster_format(reconstructed_record));
    return reconstructed_record;
  }
  return absl::UnavailableError(
      fmt::format("the data directory is empty, and {}; mount the volume, or run `tidemark init` for a new cluster",
                  std::string(record.status().message())));
}

// Returns `record` if it lists this node. Otherwise asks `seed` to register the node, and returns Unavailable.
absl::StatusOr<ClusterRecord> StartupPlanner::register_node(ClusterRecord record, const Address& seed) const {
  const bool is_member = cluster::find_member(record, config_.node_id) != nullptr;
  TIDEMARK_RETURN_IF_ERROR(cluster::check_not_removed(record, config_.node_id));
  if (is_member && config_.region_name.empty()) return record;
  const auto region = absl::c_find(record.region_names(), config_.region_name);
  if (region == record.region_names().end()) {
    return absl::FailedPreconditionError(fmt::format("to join cluster {:?} as node {}, set region to one of: {}",
                                                     record.cluster_name(), to_underlying(config_.node_id),
                                                     fmt::join(record.region_names(), ", ")));
  }
  cluster::Member member = config_.advertised_member;
  member.set_region(region - record.region_names().begin());
  // Finds a conflicting id or address, which the seed would refuse too.
  TIDEMARK_RETURN_IF_ERROR(cluster::register_member(record, member));
  if (is_member) return record;
  // Without a quorum the call lasts for its timeout, and meanwhile `tidemark recover` must find this node.
  if (publish_identity_) TIDEMARK_RETURN_IF_ERROR(publish_identity_(make_identity("it is registering as a spare")));
  const HttpCall call{seed, "/v1/members/register", encode_json(member), kRegistrationTimeout};
  const absl::Status status = make_calls_({call}).front().status();
  if (status.ok()) return absl::UnavailableError("the node has registered as a spare");
  return absl::UnavailableError("no seed has registered the node: " + std::string(status.message()));
}

// The directory and `record` may have missed the finalization, which the other members then report.
absl::Status StartupPlanner::check_cluster_format(const ClusterRecord& record) const {
  const format::FormatVersion known_format = std::max(record.active_format(), survey_.active_format);
  if (known_format >= format::kOldestActiveFormat) return absl::OkStatus();
  const absl::StatusOr<ClusterRecord> fetched = fetch_record(config_, make_calls_, sample_members(config_, record, 0));
  if (absl::IsFailedPrecondition(fetched.status())) return fetched.status();
  if (!fetched.ok()) return make_old_format_error(known_format);
  if (!is_same_cluster(add_stamped_founding_id(record, survey_), *fetched))
    return make_foreign_directory_error(config_);
  if (fetched->active_format() >= format::kOldestActiveFormat) return absl::OkStatus();
  return make_old_format_error(fetched->active_format());
}

absl::Status StartupPlanner::check_membership(const ClusterRecord& record) const {
  TIDEMARK_RETURN_IF_ERROR(cluster::check_not_removed(record, config_.node_id));
  if (cluster::find_member(record, config_.node_id) != nullptr) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("node {} is not a member of cluster {:?}", to_underlying(config_.node_id), record.cluster_name()));
}

// The record may lag behind a finalization. This release reads the later format anyway, and gossip activates it again.
absl::Status StartupPlanner::restore_manifest(const ClusterRecord& record) {
  TIDEMARK_RETURN_IF_ERROR(format::check_manifest({.active_format = record.active_format()}));
  spdlog::error("the manifest is damaged, and is restored from the cluster record: format={} damage={:?}",
                record.active_format(), survey_.manifest_damage);
  return wait_if_disk_is_full(lifecycle::DirectoryLayout(file_system_, config_.data_directory)
                                  .write_manifest(format::make_manifest(record.active_format())));
}

absl::Status StartupPlanner::check_reset_permitted(const ClusterRecord& record, const StartupInput& input) const {
  if (input.is_reset_confirmed || can_peers_rebuild(config_, make_calls_, add_stamped_founding_id(record, survey_)))
    return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("in the data directory, {}, and too few other replicas vote to rebuild it; put the matching "
                  "parts back, start the other nodes, or run `tidemark recover`",
                  survey_.inconsistency));
}

absl::Status StartupPlanner::reset_contents(const StartupInput& input) {
  lifecycle::DirectoryLayout layout(file_system_, config_.data_directory);
  if (input.is_reset_confirmed) TIDEMARK_RETURN_IF_ERROR(layout.protect_lost_contents());
  return wait_if_disk_is_full(layout.mark_lost(survey_.inconsistency));
}

absl::StatusOr<StartupPlan> plan_startup(const Config& config, WaitingEndpoint& endpoint, StopSignal& stop_signal) {
  StartupPlanner planner(config, storage::get_posix_file_system(), make_http_caller(config),
                         generate_nonzero_id<uint64_t>(),
                         std::bind_front(&WaitingEndpoint::publish_identity, &endpoint));
  std::string logged_reason;
  for (size_t retry_count = 0;; ++retry_count) {
    TIDEMARK_RETURN_IF_ERROR(endpoint.get_reservation().lock_existing_directory());
    absl::StatusOr<StartupPlan> plan;
    run_interruptible_step([&] {
      return (plan = planner.try_planning(endpoint.get_input(), retry_count)).status();
    }).IgnoreError();
    if (plan.ok()) endpoint.get_reservation().end_reservation();
    if (plan.ok() && retry_count > 0) {
      TIDEMARK_RETURN_IF_ERROR(endpoint.publish_identity(planner.make_identity("it is opening its data directory")));
    }
    if (!absl::IsUnavailable(plan.status())) return plan;
    const std::string reason(plan.status().message());
    TIDEMARK_RETURN_IF_ERROR(endpoint.publish_identity(planner.make_identity(reason)));
    if (std::exchange(logged_reason, reason) != reason) spdlog::warn("waiting to start: reason={:?}", reason);
    const Duration delay = std::max(kRetryBackoff.get_delay(retry_count / kRetriesPerBackoffStep),
                                    config.founding_record.members_size() * kRetryDelayPerFounder);
    if (stop_signal.wait_for_stop(delay)) {
      return absl::CancelledError("stopped before the start");
    }
  }
}

}  // namespace tidemark::server
