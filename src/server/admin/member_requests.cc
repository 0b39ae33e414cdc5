#include "server/admin/member_requests.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/status_macros.h"
#include "cluster/member_changes.h"
#include "cluster/time_server_set.h"
#include "server/admin/loop_call.h"
#include "server/admin/node_report.h"
#include "server/status/report_index.h"

namespace tidemark::server {
namespace {

using cluster::ClusterRecord;
using cluster::Member;

constexpr int kMaxAdminAddressCount = 5;
// The changes are idempotent, so one that may have failed is repeated.
constexpr int kMaxAttemptCount = 3;

// Call on the first loop.
RebalanceStatus summarize_rebalance(const ClusterRecord& record, const cluster::Membership& membership) {
  const cluster::LivenessView is_live = [&membership](NodeId node_id) { return membership.is_live(node_id); };
  RebalanceStatus status;
  status.set_record_revision(record.revision());
  status.set_running_move_count(cluster::count_running_moves(record));
  status.set_waiting_move_count(cluster::plan_moves(record, is_live).size());
  status.set_is_changing_time_servers(
      cluster::plan_time_servers(record, is_live, record.time_servers().epoch()).has_value());
  for (const Member& member : record.members()) {
    const bool is_member_live = is_live(NodeId{member.node_id()});
    if (!is_member_live) status.add_down_node_ids(member.node_id());
    if (member.state() == Member::SPARE) {
      status.add_spare_node_ids(member.node_id());
    } else if (member.state() != Member::ACTIVE) {
      status.add_leaving_node_ids(member.node_id());
    } else if (is_member_live && status.admin_addresses_size() < kMaxAdminAddressCount) {
      status.add_admin_addresses(member.admin_address());
    }
  }
  status.set_is_settled(status.running_move_count() + status.waiting_move_count() == 0 &&
                        status.leaving_node_ids().empty() && !status.is_changing_time_servers());
  return status;
}

absl::StatusOr<RebalanceStatus> commit_change(const NodeHandles& node, const cluster::RecordEditor& editor) {
  for (int attempt_count = 1;; ++attempt_count) {
    const absl::StatusOr<ClusterRecord> record = change_record(node, editor);
    if (record.ok()) {
      return call_on_loop(node.loops.front().loop, [&] { return summarize_rebalance(*record, node.membership); });
    }
    const bool is_transient = absl::IsUnavailable(record.status()) || absl::IsDeadlineExceeded(record.status());
    if (!is_transient || attempt_count == kMaxAttemptCount) return record.status();
  }
}

absl::Status apply_request(const ChangeMembersRequest& request, ClusterRecord& record) {
  std::vector<NodeId> added_ids = cluster::make_node_ids(request.added_node_ids());
  const std::vector<NodeId> removed_ids = cluster::make_node_ids(request.removed_node_ids());
  std::set<uint32_t> regions;
  for (const Member& member : record.members()) {
    const NodeId node_id{member.node_id()};
    // With swapped arguments, the command would remove the spare for good.
    if (request.is_replacement() && member.state() == Member::SPARE && absl::c_linear_search(removed_ids, node_id)) {
      return absl::FailedPreconditionError(fmt::format(
          "node {} is a spare and has no replicas to hand over; name the spare after --with", member.node_id()));
    }
    if (request.adds_all_spares() && member.state() == Member::SPARE) added_ids.push_back(node_id);
    if (absl::c_linear_search(added_ids, node_id) || absl::c_linear_search(removed_ids, node_id)) {
      regions.insert(member.region());
    }
  }
  if (request.is_replacement() && regions.size() > 1) {
    return absl::FailedPreconditionError("a node can only be replaced by a node of the same region");
  }
  return cluster::change_members(record, added_ids, removed_ids);
}

}  // namespace

RebalanceStatus collect_rebalance_status(const NodeHandles& node) {
  return call_on_loop(node.loops.front().loop,
                      [&] { return summarize_rebalance(node.membership.get_record(), node.membership); });
}

absl::StatusOr<RebalanceStatus> handle_registration(const NodeHandles& node, const Member& member,
                                                    std::set<uint32_t>& registering_ids) {
  net::EventLoop& loop = node.loops.front().loop;
  const bool is_admitted = call_on_loop(loop, [&] {
    // Another seed may have registered an applicant that this node refused.
    std::erase_if(*node.applicants, [&](const auto& entry) {
      return cluster::find_member(node.membership.get_record(), NodeId{entry.first}) != nullptr;
    });
    if (node.applicants->size() < cluster::kMaxMemberCount) (*node.applicants)[member.node_id()] = member;
    return registering_ids.size() < kMaxConcurrentRegistrations && registering_ids.insert(member.node_id()).second;
  });
  if (!is_admitted) return absl::UnavailableError("earlier registrations are still waiting for the cluster record");
  auto status =
      commit_change(node, [member](ClusterRecord& record) { return cluster::register_member(record, member); });
  loop.run_task_and_wait([&] {
    registering_ids.erase(member.node_id());
    if (status.ok()) node.applicants->erase(member.node_id());
  });
  return status;
}

absl::StatusOr<RebalanceStatus> handle_member_change(const NodeHandles& node, const ChangeMembersRequest& request) {
  return commit_change(node, [request](ClusterRecord& record) { return apply_request(request, record); });
}

absl::StatusOr<RebalanceStatus> handle_region_rename(const NodeHandles& node, const RenameRegionRequest& request) {
  const ClusterRecord known_record = copy_record(node);
  std::vector<absl::StatusOr<NodeReport>> reports = collect_member_reports(node, known_record);
  // The region's own links do not count: it serves nothing if no other region hears it.
  for (int index = 0; index < known_record.members_size(); ++index) {
    if (known_record.region_names(static_cast<int>(known_record.members(index).region())) == request.old_name())
      reports[index] = absl::UnavailableError("the node is in the renamed region");
  }
  const ReportIndex report_index(known_record, reports);
  const RebalanceStatus own_view = collect_rebalance_status(node);
  std::set<NodeId> down_ids;
  for (const uint32_t node_id : own_view.down_node_ids()) {
    if (!report_index.is_reached_by_peer(node_id)) down_ids.insert(NodeId{node_id});
  }
  return commit_change(node, [request, down_ids](ClusterRecord& record) {
    const auto is_live = [&](NodeId node_id) { return !down_ids.contains(node_id); };
    return cluster::rename_region(record, request.old_name(), request.new_name(), is_live);
  });
}

}  // namespace tidemark::server
