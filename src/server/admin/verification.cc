#include "server/admin/verification.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/loop_assignment.h"
#include "catalog/descriptor_listing.h"
#include "model/history.h"
#include "server/admin/json.h"
#include "server/admin/loop_call.h"
#include "server/admin/member_calls.h"
#include "server/admin/node_report.h"

namespace tidemark::server {
namespace {

using cluster::RangeComparison;
using cluster::Verdict;

constexpr size_t kRangeBytes = size_t{16} << 20;
constexpr Duration kStoreCheckTimeout = std::chrono::minutes(5);

// A replica is at fault if it returned no digest, or if no other replica shares its digest.
bool is_at_fault(const RangeComparison& comparison, size_t region) {
  if (comparison.verdict == Verdict::kUnavailable) return !comparison.replies[region].ok();
  return absl::c_count_if(comparison.replies, [&](const auto& reply) {
           return reply->digest() == comparison.replies[region]->digest();
         }) == 1;
}

Finding describe_comparison(const RangeComparison& comparison, const cluster::ClusterRecord& record, ShardId shard_id) {
  Finding finding;
  finding.set_is_difference(comparison.verdict == Verdict::kDifferent);
  finding.set_shard(to_underlying(shard_id));
  std::vector<std::string> details;
  for (size_t region = 0; region < kReplicaCount; ++region) {
    const uint32_t node_id = to_underlying(cluster::get_placement(record, shard_id)[region]);
    const absl::StatusOr<cluster::ScrubReply>& reply = comparison.replies[region];
    if (is_at_fault(comparison, region)) finding.add_node_ids(node_id);
    if (!reply.ok()) {
      details.push_back(fmt::format("node {}: {}", node_id, std::string(reply.status().message())));
    } else if (comparison.verdict != Verdict::kUnavailable) {
      details.push_back(fmt::format("node {}: {} rows, digest {:016x}", node_id, reply->row_count(), reply->digest()));
    }
  }
  const char* summary = comparison.verdict == Verdict::kDifferent  ? "different data on"
                        : comparison.verdict == Verdict::kChanging ? "undecided because of concurrent writes or lag on"
                                                                   : "undecided for lack of a digest from";
  finding.set_message(fmt::format("shard {}: {} node {} ({})", to_underlying(shard_id), summary,
                                  fmt::join(finding.node_ids(), ", "), fmt::join(details, "; ")));
  return finding;
}

void add_node_finding(uint32_t node_id, bool is_difference, const std::string& problem, VerifyReply& reply) {
  Finding& finding = *reply.add_findings();
  finding.set_is_difference(is_difference);
  finding.add_node_ids(node_id);
  finding.set_message(fmt::format("node {}: {}", node_id, problem));
}

}  // namespace

absl::StatusOr<VerifyReply> verify_range(const NodeHandles& node, const VerifyRangeRequest& request) {
  if (request.shard() >= kShardCount) return absl::InvalidArgumentError(fmt::format("no shard {}", request.shard()));
  const auto shard_id = static_cast<ShardId>(request.shard());
  const LoopHandles& handles = node.loops[get_loop_index(static_cast<ShardId>(request.shard()), node.loops.size())];
  cluster::KeyRange range;
  range.set_start_cursor(request.start_cursor());
  range.set_end_cursor(request.end_cursor());
  const auto comparison = wait_for_callback<RangeComparison>(handles.loop, [&](Callback<RangeComparison> on_done) {
    compare_range(handles.scrubber.get_environment(), shard_id, range, kRangeBytes, std::move(on_done));
  });
  VerifyReply reply;
  if (comparison.range.end_cursor() != range.end_cursor()) reply.set_next_cursor(comparison.range.end_cursor());
  if (comparison.verdict != Verdict::kUnavailable) {
    reply.set_row_count(static_cast<double>(comparison.replies[0]->row_count()));
  }
  if (comparison.verdict != Verdict::kEqual) {
    *reply.add_findings() = describe_comparison(comparison, copy_record(node), shard_id);
  }
  return reply;
}

absl::StatusOr<VerifyReply> verify_local_stores(const NodeHandles& node) {
  // The stores are listed first, so a table that is created meanwhile is no finding. One that is dropped meanwhile is,
  // until the caller repeats the check.
  TIDEMARK_ASSIGN_OR_RETURN(const lifecycle::StoreReport report, node.data_directory.check_stores());
  const LoopHandles& handles = node.loops.back();
  const auto described_stores = wait_for_callback<absl::StatusOr<std::set<StoreName>>>(handles.loop, [&](auto on_done) {
    catalog::list_described_stores({handles.loop, handles.router}, std::move(on_done));
  });
  TIDEMARK_RETURN_IF_ERROR(described_stores.status());

  const uint32_t node_id = to_underlying(node.config.node_id);
  VerifyReply reply;
  for (const std::string& problem : report.problems) add_node_finding(node_id, true, problem, reply);
  for (const StoreName& store_name : report.stores_with_data) {
    if (is_system_store(store_name) || store_name == kHistoryStore) continue;
    reply.set_store_count(reply.store_count() + 1);
    if (described_stores->contains(store_name)) continue;
    add_node_finding(node_id, true,
                     fmt::format("store {} holds data, but the catalog has no such table; after a recovery, see "
                                 "`tidemark recover --drop-orphaned-stores`",
                                 format_store_name(store_name)),
                     reply);
  }
  return reply;
}

absl::StatusOr<VerifyReply> verify_member_stores(const NodeHandles& node, const VerifyStoresRequest& request) {
  const cluster::ClusterRecord record = copy_record(node);
  const cluster::Member* member = cluster::find_member(record, NodeId{request.node_id()});
  if (member == nullptr) return absl::InvalidArgumentError(fmt::format("no node {}", request.node_id()));
  // A paused node accepts connections, so a quick request precedes the one with the long timeout.
  absl::StatusOr<std::string> body = call_member(node, make_member_call(*member, "/health"));
  if (body.ok()) {
    HttpCall call = make_member_call(*member, "/v1/node/stores");
    call.timeout = kStoreCheckTimeout;
    body = call_member(node, call);
  }
  if (body.ok()) return decode_json<VerifyReply>(body);
  VerifyReply reply;
  add_node_finding(request.node_id(), false, "stores not checked: " + std::string(body.status().message()), reply);
  return reply;
}

}  // namespace tidemark::server
