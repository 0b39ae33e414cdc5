#include "server/startup/stored_record.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "cluster/founding.h"
#include "cluster/membership.h"
#include "lifecycle/directory_layout.h"

namespace tidemark::server {
namespace {

using cluster::ClusterRecord;

absl::Status check_node_id(const Config& config, const std::string& stored_id) {
  const std::string node_id = std::to_string(to_underlying(config.node_id));
  if (stored_id.empty() || stored_id == node_id) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} belongs to node {}, but node_id is {}", config.data_directory, stored_id, node_id));
}

// Once stored, the record takes precedence over the configuration, which must not contradict it unnoticed.
absl::Status compare_with_configuration(const Config& config, const ClusterRecord& stored) {
  if (!config.seeds.empty()) return absl::OkStatus();
  if (get_configuration_id(stored) != config.founding_record.cluster_id()) {
    return absl::FailedPreconditionError(fmt::format(
        "{} belongs to cluster {:?}, whose initial_format, name, regions or founding members differ from [cluster]",
        config.data_directory, stored.cluster_name()));
  }
  return check_configured_addresses(config, stored);
}

}  // namespace

absl::Status check_configured_addresses(const Config& config, const ClusterRecord& record) {
  for (const cluster::Member& member : config.founding_record.members()) {
    const cluster::Member* recorded_member = cluster::find_member(record, NodeId{member.node_id()});
    if (recorded_member == nullptr || list_addresses(*recorded_member) == list_addresses(member)) continue;
    return absl::FailedPreconditionError(fmt::format(
        "the addresses of node {} in [[cluster.members]] differ from the cluster record", member.node_id()));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> read_state_file(storage::FileSystem& file_system, const Config& config,
                                            const std::string& name) {
  const std::string path = lifecycle::DirectoryLayout(file_system, config.data_directory).get_state_path() + "/" + name;
  auto contents = storage::convert_read_error(file_system, path, storage::read_checksummed_file(file_system, path));
  if (storage::is_missing_or_damaged(contents.status())) return "";
  return contents;
}

absl::StatusOr<std::optional<ClusterRecord>> read_stored_record(storage::FileSystem& file_system, const Config& config,
                                                                const lifecycle::DirectorySurvey& survey) {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string stored_id, read_state_file(file_system, config, kNodeIdFileName));
  TIDEMARK_RETURN_IF_ERROR(check_node_id(config, stored_id));
  if (survey.owner)
    TIDEMARK_RETURN_IF_ERROR(check_node_id(config, std::to_string(to_underlying(survey.owner->node_id))));
  TIDEMARK_ASSIGN_OR_RETURN(const std::string bytes, read_state_file(file_system, config, cluster::kRecordFileName));
  if (bytes.empty()) return std::nullopt;
  TIDEMARK_ASSIGN_OR_RETURN(ClusterRecord record, cluster::decode_record(bytes));
  TIDEMARK_RETURN_IF_ERROR(compare_with_configuration(config, record));
  return record;
}

ClusterRecord reconstruct_record(const Config& config, const lifecycle::DirectorySurvey& survey) {
  ClusterRecord record = config.founding_record;
  cluster::set_active_format(record, std::max(record.active_format(), survey.active_format));
  if (survey.owner) {
    record.set_configuration_id(record.cluster_id());
    record.set_cluster_id(survey.owner->cluster_id);
    record.set_founding_id(survey.owner->founding_id);
  }
  return record;
}

absl::Status store_record(const Config& config, const ClusterRecord& record, lifecycle::DataDirectory& data_directory) {
  const auto write_if_missing = [&](const std::string& name, const std::string& contents) {
    return data_directory.read_state_file(name).ok() ? absl::OkStatus()
                                                     : data_directory.write_state_file(name, contents);
  };
  TIDEMARK_RETURN_IF_ERROR(write_if_missing(kNodeIdFileName, std::to_string(to_underlying(config.node_id))));
  TIDEMARK_RETURN_IF_ERROR(data_directory.activate_format(record.active_format()));
  const auto stored = cluster::decode_record(data_directory.read_state_file(cluster::kRecordFileName).value_or(""));
  // After a failure, as on a full disk, the next start fetches the record again.
  if (stored.ok() && stored->revision() < record.revision())
    data_directory.write_state_file(cluster::kRecordFileName, record.SerializeAsString()).IgnoreError();
  return write_if_missing(cluster::kRecordFileName, record.SerializeAsString());
}

}  // namespace tidemark::server
