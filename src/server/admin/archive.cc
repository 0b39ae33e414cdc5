#include "server/admin/archive.h"

#include <fmt/format.h>

#include "backup/timeouts.h"
#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "catalog/notifications.pb.h"
#include "cluster/scrub/scrub_call.h"
#include "server/admin/backup.h"
#include "server/admin/loop_call.h"
#include "server/admin/node_report.h"
#include "storage/rows/record_pieces.h"

namespace tidemark::server {
namespace {

constexpr size_t kReplyBytes = size_t{2} << 20;
// After the first time, the command should try another replica if one has closed, and after the second in any case.
constexpr ClockMicros kUsualClosureLagMicros = 22'000'000;
constexpr ClockMicros kMaxClosureLagMicros = 40'000'000;
constexpr Duration kRequestTimeout = std::chrono::seconds(1);

// An idle shard resumes closing only once each of its replicas has been asked. The result tells whether one has closed.
std::future<bool> request_closure(const LoopHandles& handles, ShardId shard_id, ClockMicros closed_micros) {
  catalog::CatalogRequest request;
  request.set_required_closed_micros(closed_micros);
  return start_on_loop<bool>(handles.loop, [&router = handles.router, shard_id,
                                            payload = request.SerializeAsString()](Callback<bool> on_done) {
    struct Survey {
      Callback<bool> on_done;
      size_t open_count = kReplicaCount;
    };
    const auto survey = std::make_shared<Survey>(Survey{std::move(on_done)});
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      router.call_replica(shard_id, {region, replication::ServiceId::kCatalog, payload, kRequestTimeout},
                          [survey](const absl::StatusOr<replication::CallReply>& reply) {
                            if (survey->open_count == 0) return;
                            const bool is_closed = reply.ok() && !reply->payload.empty();
                            survey->open_count = is_closed ? 0 : survey->open_count - 1;
                            if (survey->open_count == 0) survey->on_done(is_closed);
                          });
    }
  });
}

}  // namespace

absl::StatusOr<backup::ArchiveReadReply> read_closed_records(const NodeHandles& node,
                                                             const backup::ArchiveReadRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(request.shard()));
  const LoopHandles& handles = node.loops[get_loop_index(shard_id, node.loops.size())];
  const cluster::ClusterRecord record = copy_record(node);
  const cluster::Member* member = cluster::find_member(record, node.config.node_id);
  if (member == nullptr) return absl::UnavailableError("the node is no member");
  const MonotonicTime end_time = std::chrono::steady_clock::now() + backup::kBlockDuration;
  backup::ArchiveReadReply reply;
  std::future<bool> is_closed_elsewhere;
  for (size_t size_bytes = 0; std::cmp_less(reply.finished_range_count(), request.ranges_size()) &&
                              size_bytes < kReplyBytes && std::chrono::steady_clock::now() < end_time;) {
    const auto& range = request.ranges(static_cast<int>(reply.finished_range_count()));
    cluster::ScrubRequest scrub;
    scrub.set_operation(cluster::ScrubRequest::OPERATION_EXPORT);
    scrub.mutable_range()->set_start_cursor(reply.next_cursor().empty() ? range.start_cursor() : reply.next_cursor());
    scrub.mutable_range()->set_end_cursor(range.end_cursor());
    scrub.set_min_closed_micros(request.min_closed_micros());
    auto exported = wait_for_callback<absl::StatusOr<cluster::ScrubReply>>(handles.loop, [&](auto on_done) {
      call_scrub_service(handles.router, shard_id, static_cast<RegionIndex>(member->region()), scrub,
                         std::move(on_done));
    });
    if (absl::IsOutOfRange(exported.status())) {
      is_closed_elsewhere = request_closure(handles, shard_id, request.min_closed_micros());
      reply.set_is_waiting(true);
      break;
    }
    TIDEMARK_RETURN_IF_ERROR(exported.status());
    reply.set_recovery_number(std::max(reply.recovery_number(), exported->recovery_number()));
    size_bytes += exported->chunk().size();
    reply.add_chunks(std::move(*exported->mutable_chunk()));
    const bool is_finished =
        exported->next_cursor().empty() ||
        storage::decode_record_cursor(exported->next_cursor()) >= storage::decode_record_cursor(range.end_cursor());
    reply.set_next_cursor(is_finished ? "" : exported->next_cursor());
    reply.set_finished_range_count(reply.finished_range_count() + (is_finished ? 1 : 0));
  }
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  if (reply.is_waiting() && now_micros > request.min_closed_micros() + kUsualClosureLagMicros &&
      (now_micros > request.min_closed_micros() + kMaxClosureLagMicros || is_closed_elsewhere.get())) {
    return absl::UnavailableError(fmt::format(
        "the closed timestamp of shard {} does not advance. If `tidemark recover` has left out a node, start "
        "it and recover again, or remove it",
        request.shard()));
  }
  reply.set_clock_micros(now_micros);
  return reply;
}

absl::StatusOr<backup::ArchiveReadReply> enforce_history(const NodeHandles& node,
                                                         const backup::KeyspaceGuard& keyspace) {
  const LoopHandles& handles = node.loops.back();
  const auto is_changed = wait_for_callback<absl::StatusOr<bool>>(handles.loop, [&](auto on_done) {
    handles.catalog.alter_keyspace(
        keyspace.name(), keyspace.keyspace_id(), [](catalog::KeyspaceOptions& /*options*/) { return absl::OkStatus(); },
        std::move(on_done));
  });
  if (!absl::IsNotFound(is_changed.status())) TIDEMARK_RETURN_IF_ERROR(is_changed.status());
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  backup::ArchiveReadReply reply;
  reply.set_clock_micros(now_micros);
  return reply;
}

}  // namespace tidemark::server
