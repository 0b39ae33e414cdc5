#include "cli/recover/cluster_survey.h"

#include <fmt/format.h>

#include "server/admin/json.h"
#include "server/startup/directory_owner.h"

namespace tidemark::cli {
namespace {

constexpr Duration kSurveyTimeout = std::chrono::seconds(5);
constexpr Duration kRequestTimeout = std::chrono::seconds(60);

absl::Status add_node_id(uint32_t node_id, const absl::Status& status) {
  return {status.code(), fmt::format("node {}: {}", node_id, std::string(status.message()))};
}

std::vector<std::string> list_admin_addresses(const cluster::ClusterRecord& record,
                                              const std::vector<uint32_t>& node_ids) {
  std::vector<std::string> addresses;
  addresses.reserve(node_ids.size());
  for (const uint32_t node_id : node_ids) addresses.push_back(find_member(record, NodeId{node_id})->admin_address());
  return addresses;
}

bool is_lineage_unconfirmed(const server::NodeIdentity& identity) {
  return !identity.is_connected() && !identity.holder_disks().empty();
}

absl::StatusOr<ClusterSurvey> survey_members(const AdminClient& client, const cluster::ClusterRecord& record) {
  ClusterSurvey survey{.client = client, .record = record};
  std::vector<std::string> addresses;
  for (const cluster::Member& member : record.members()) addresses.push_back(member.admin_address());
  const auto bodies = client.fetch_from_nodes(addresses, "/v1/identity", kSurveyTimeout);
  for (int index = 0; index < record.members_size(); ++index) {
    const uint32_t node_id = record.members(index).node_id();
    const auto identity = server::decode_json<server::NodeIdentity>(bodies[index]);
    if (!identity.ok() && !absl::IsUnavailable(identity.status())) return add_node_id(node_id, identity.status());
    const auto other = cluster::decode_record(identity.ok() ? identity->record() : "");
    if (!other.ok() || identity->node_id() != node_id || is_lineage_unconfirmed(*identity) ||
        !server::is_same_cluster(record, *other)) {
      survey.absent_node_ids.push_back(node_id);
      continue;
    }
    if (other->revision() > record.revision()) return survey_members(client, *other);
    survey.identities.emplace(node_id, *identity);
  }
  return survey;
}

}  // namespace

std::set<uint32_t> ClusterSurvey::list_old_release_nodes() const {
  std::set<uint32_t> node_ids;
  for (const auto& [node_id, identity] : identities) {
    if (identity.newest_format() < format::kNewestFormat) node_ids.insert(node_id);
  }
  return node_ids;
}

absl::Status ClusterSurvey::check_nodes_have_started() const {
  for (const auto& [node_id, identity] : identities) {
    if (identity.is_connected() || !identity.inconsistency().empty()) continue;
    return absl::UnavailableError(fmt::format("node {} is starting", node_id));
  }
  return absl::OkStatus();
}

std::vector<uint32_t> ClusterSurvey::list_running_nodes() const {
  std::vector<uint32_t> node_ids;
  for (const auto& [node_id, identity] : identities) {
    if (identity.is_connected()) node_ids.push_back(node_id);
  }
  return node_ids;
}

absl::StatusOr<std::vector<std::string>> ClusterSurvey::post_to_members(const std::vector<uint32_t>& node_ids,
                                                                        const std::string& path,
                                                                        const std::string& body) const {
  const std::vector<std::string> addresses = list_admin_addresses(record, node_ids);
  std::vector<std::string> replies;
  for (absl::StatusOr<std::string>& reply : client.post_to_nodes(addresses, path, body, kRequestTimeout)) {
    if (!reply.ok()) return add_node_id(node_ids[replies.size()], reply.status());
    replies.push_back(*std::move(reply));
  }
  return replies;
}

absl::StatusOr<ClusterSurvey> survey_cluster(const AdminClient& client) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string bytes, client.fetch_page("/v1/record", kSurveyTimeout));
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::ClusterRecord record, cluster::decode_record(bytes));
  return survey_members(client, record);
}

}  // namespace tidemark::cli
