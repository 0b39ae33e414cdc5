#pragma once

#include <absl/status/statusor.h>

#include <optional>

#include "cluster/cluster_record.h"
#include "lifecycle/data_directory.h"
#include "lifecycle/directory_survey.h"
#include "server/config.h"

// The state files that tie a data directory to a node and a cluster.
namespace tidemark::server {

// Holds the decimal id of the node that owns the data directory.
inline constexpr const char* kNodeIdFileName = "node-id";

// Returns FailedPrecondition if `record` has other addresses for a founding member than the configuration.
absl::Status check_configured_addresses(const Config& config, const cluster::ClusterRecord& record);

// Returns the record in the closed data directory, or nullopt if it is missing or damaged. Changes nothing. Returns
// FailedPrecondition if the directory belongs to another node, or the record contradicts the configuration.
absl::StatusOr<std::optional<cluster::ClusterRecord>> read_stored_record(storage::FileSystem& file_system,
                                                                         const Config& config,
                                                                         const lifecycle::DirectorySurvey& survey);

// Returns revision 1 of the cluster whose data `survey` shows. It names no founding disk, so it starts no shard empty.
// `config` lists the founding members.
cluster::ClusterRecord reconstruct_record(const Config& config, const lifecycle::DirectorySurvey& survey);

// Writes the state files that are missing, and activates the record's format. Blocks.
absl::Status store_record(const Config& config, const cluster::ClusterRecord& record,
                          lifecycle::DataDirectory& data_directory);

// Returns the payload of state/`name`, or an empty string if the file is missing or damaged.
absl::StatusOr<std::string> read_state_file(storage::FileSystem& file_system, const Config& config,
                                            const std::string& name);

}  // namespace tidemark::server
