#include "server/startup/member_records.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/status_macros.h"
#include "cluster/founding.h"
#include "server/admin/json.h"
#include "server/admin/node_report.h"
#include "server/startup/directory_owner.h"

namespace tidemark::server {
namespace {

using cluster::ClusterRecord;

constexpr size_t kSampledMemberCount = 4;
// Every start waits this long for a member that hangs. The peer handshake does not depend on the result.
constexpr Duration kForeignCheckTimeout = std::chrono::milliseconds(600);
// Below the revision step of every recovery.
constexpr uint64_t kMinSkippedRevisionCount = 50'000;

struct FetchedRecords {
  std::vector<ClusterRecord> records;  // Not validated.
  std::vector<Address> addresses;      // The sender of each record.
  absl::Status failure;                // Of one of the other calls, preferably Unauthenticated.
};

FetchedRecords fetch_records(const HttpCaller& make_calls, const std::vector<Address>& addresses, Duration timeout) {
  std::vector<HttpCall> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses)
    calls.push_back({.address = address, .path = "/v1/record", .timeout = timeout});
  FetchedRecords fetched;
  const std::vector<absl::StatusOr<std::string>> bodies = make_calls(calls);
  for (size_t index = 0; index < bodies.size(); ++index) {
    const absl::StatusOr<std::string>& body = bodies[index];
    if (ClusterRecord record; body.ok() && record.ParseFromString(*body)) {
      fetched.records.push_back(std::move(record));
      fetched.addresses.push_back(addresses[index]);
    } else if (!absl::IsUnauthenticated(fetched.failure)) {
      fetched.failure = body.ok() ? absl::InternalError("malformed reply") : body.status();
    }
  }
  return fetched;
}

size_t count_same_cluster(const std::vector<ClusterRecord>& records, const ClusterRecord& record) {
  return absl::c_count_if(records, [&](const ClusterRecord& other) { return is_same_cluster(record, other); });
}

}  // namespace

HttpCaller make_http_caller(const Config& config) {
  return [&config](const std::vector<HttpCall>& calls) { return make_http_calls(get_credentials(config), calls); };
}

std::vector<absl::StatusOr<NodeIdentity>> fetch_identities(const Config& config, const ClusterRecord& record,
                                                           const std::vector<NodeId>& node_ids) {
  std::vector<HttpCall> calls;
  calls.reserve(node_ids.size());
  for (const NodeId node_id : node_ids)
    calls.push_back(make_member_call(*find_member(record, node_id), "/v1/identity"));
  std::vector<absl::StatusOr<NodeIdentity>> identities;
  for (const absl::StatusOr<std::string>& body : make_http_calls(get_credentials(config), calls)) {
    identities.push_back(decode_json<NodeIdentity>(body));
  }
  return identities;
}

std::vector<Address> sample_members(const Config& config, const ClusterRecord& record, size_t round_index) {
  std::vector<Address> addresses;
  for (int index = 0; index < record.members_size(); ++index) {
    const cluster::Member& member = record.members(index);
    const bool is_sampled = (index + round_index * kSampledMemberCount) % record.members_size() < kSampledMemberCount;
    if (NodeId{member.node_id()} != config.node_id &&
        (is_sampled || absl::c_linear_search(record.time_servers().node_ids(), member.node_id()))) {
      addresses.push_back(cluster::parse_address(member.admin_address()).value());
    }
  }
  return addresses;
}

absl::StatusOr<ClusterRecord> fetch_record(const Config& config, const HttpCaller& make_calls,
                                           const std::vector<Address>& addresses, std::vector<Address>* responders) {
  const FetchedRecords fetched = fetch_records(make_calls, addresses, HttpCall{}.timeout);
  std::vector<ClusterRecord> records = fetched.records;
  if (records.empty()) {
    if (absl::IsUnauthenticated(fetched.failure) && !config.seeds.empty()) return fetched.failure;
    const bool is_informative = !config.seeds.empty() || absl::IsUnauthenticated(fetched.failure);
    return absl::UnavailableError("no member has sent the cluster record" +
                                  (is_informative ? ": " + std::string(fetched.failure.message()) : ""));
  }
  std::erase_if(records, [&](const ClusterRecord& record) {
    return config.seeds.empty() && get_configuration_id(record) != config.founding_record.cluster_id();
  });
  if (records.empty()) return absl::UnavailableError("the members' cluster was founded with another [cluster] table");
  const auto best = absl::c_max_element(records, [&](const ClusterRecord& left, const ClusterRecord& right) {
    return std::pair(count_same_cluster(records, left), left.revision()) <
           std::pair(count_same_cluster(records, right), right.revision());
  });
  if (2 * count_same_cluster(records, *best) <= records.size()) {
    return absl::UnavailableError("the members belong to different clusters");
  }
  for (size_t index = 0; responders != nullptr && index < fetched.records.size(); ++index) {
    if (is_same_cluster(*best, fetched.records[index])) responders->push_back(fetched.addresses[index]);
  }
  return cluster::decode_record(best->SerializeAsString());
}

absl::Status check_not_foreign(const Config& config, const HttpCaller& make_calls, const ClusterRecord& record,
                               std::optional<ClusterRecord>* recovered_record) {
  const std::vector<Address> addresses = sample_members(config, record, 0);
  std::vector<ClusterRecord> records = fetch_records(make_calls, addresses, kForeignCheckTimeout).records;
  // The other cluster may have replaced the founding members that `record` lists, so its own members count too.
  const auto other = absl::c_find_if(records, [&](const ClusterRecord& fetched) {
    return !is_same_cluster(record, fetched) && validate_record(fetched).ok();
  });
  if (other != records.end()) {
    std::vector<Address> further_addresses = sample_members(config, *other, 0);
    std::erase_if(further_addresses, [&](const Address& address) { return absl::c_linear_search(addresses, address); });
    absl::c_move(fetch_records(make_calls, further_addresses, kForeignCheckTimeout).records, back_inserter(records));
  }
  const bool is_outnumbered = 2 * (count_same_cluster(records, record) + 1) < records.size() + 1;
  for (const ClusterRecord& fetched : records) {
    if (is_outnumbered || !is_same_cluster(record, fetched) || fetched.revision() <= record.revision()) continue;
    TIDEMARK_RETURN_IF_ERROR(cluster::check_not_removed(fetched, config.node_id));
    if (!validate_record(fetched).ok() || fetched.revision() < record.revision() + kMinSkippedRevisionCount) continue;
    TIDEMARK_RETURN_IF_ERROR(check_addition_is_kept(config, fetched));
    if (recovered_record != nullptr && check_active_format(fetched).ok()) *recovered_record = fetched;
  }
  return is_outnumbered ? make_foreign_directory_error(config) : absl::OkStatus();
}

absl::Status check_addition_is_kept(const Config& config, const ClusterRecord& record) {
  if (find_member(record, config.node_id) != nullptr || !check_not_removed(record, config.node_id).ok())
    return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "a recovery has lost the addition of node {}; write its copies out with `tidemark recover --export DIR "
      "--data-directory {}`, and start it on an empty directory",
      to_underlying(config.node_id), config.data_directory));
}

absl::Status make_foreign_directory_error(const Config& config) {
  return absl::FailedPreconditionError(fmt::format(
      "{} belongs to another cluster than the other members; start node {} on its own directory or on an empty one",
      config.data_directory, to_underlying(config.node_id)));
}

}  // namespace tidemark::server
