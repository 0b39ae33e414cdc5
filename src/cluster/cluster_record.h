#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "cluster/cluster.pb.h"
#include "format/release.h"
#include "replication/environment.h"

namespace tidemark::cluster {

inline constexpr uint32_t kMaxNodeId = (1U << 22) - 1;
inline constexpr size_t kMaxMemberCount = 4096;

// Returns the part of a cluster's first record that the configuration determines; found_cluster completes it. It does
// not depend on the order of `members`. Within a region, the numbers of shards per node differ by at most one. Returns
// InvalidArgument as validate_record does.
absl::StatusOr<ClusterRecord> create_founding_record(std::string cluster_name,
                                                     const std::array<std::string, kReplicaCount>& region_names,
                                                     std::vector<Member> members,
                                                     format::FormatVersion initial_format = format::kOldestFormat);

// Returns InvalidArgument unless the record has three distinct regions, members with distinct ids and valid addresses,
// and one replica of every shard in each region. The functions below require a valid record.
absl::Status validate_record(const ClusterRecord& record);

// Parses the result of ClusterRecord::SerializeAsString. Fails as check_active_format and validate_record do.
absl::StatusOr<ClusterRecord> decode_record(std::string_view bytes);

// Returns FailedPrecondition, naming the release that is needed, unless this binary supports the active format.
absl::Status check_active_format(const ClusterRecord& record);

// Returns FailedPrecondition, with a message for the operator, if `node_id` has departed or is a former member.
absl::Status check_not_removed(const ClusterRecord& record, NodeId node_id);

// Returns nullptr if `node_id` is not a member.
const Member* find_member(const ClusterRecord& record, NodeId node_id);

// `node_id` must be a member.
void set_member_state(ClusterRecord& record, NodeId node_id, Member::State state);

// In ascending order.
std::vector<NodeId> list_members(const ClusterRecord& record, RegionIndex region, Member::State state);

// Returns the members that hold or receive a replica, or are or become time servers.
std::set<NodeId> list_required_members(const ClusterRecord& record);

std::array<std::string, 3> list_addresses(const Member& member);

std::vector<NodeId> make_node_ids(const google::protobuf::RepeatedField<uint32_t>& values);

replication::Placement get_placement(const ClusterRecord& record, ShardId shard_id);

replication::ShardAssignment get_assignment(const ClusterRecord& record, ShardId shard_id);

// Indexed by shard.
std::vector<replication::ShardAssignment> list_assignments(const ClusterRecord& record);

}  // namespace tidemark::cluster
