#include "simulation/seal_workload.h"

#include <fmt/ranges.h>

#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "replication/messages.h"

namespace tidemark::simulation {
namespace {

using replication::Sequence;
using std::chrono::milliseconds;

constexpr StoreName kStore{.table_id = kFirstUserTableId + 2};
constexpr replication::ServiceId kServiceId = replication::ServiceId::kPaxos;

// Handles one call.
struct SealService final : replication::ShardService {
  void handle_call(replication::LocalReplica& replica, NodeId /*caller_id*/, std::string_view /*payload*/,
                   Callback<std::string> /*reply*/) override {
    if (on_done) replica.seal_stream(region, version_micros, std::exchange(on_done, nullptr));
  }

  RegionIndex region = 0;
  ClockMicros version_micros = 0;
  Callback<std::optional<Sequence>> on_done;
};

template <typename Message>
void deliver_message(Node& node, ShardId shard_id, replication::MessageType type, const Message& body) {
  std::string message(1, static_cast<char>(type));
  replication::encode_body(message, body);
  node.get_boot()->host->handle_message(node.get_id(), shard_id, message);
}

bool has_applied(const Node& node, ShardId shard_id, RegionIndex stream, Sequence position) {
  const auto status = node.find_replica_status(shard_id);
  return status && status->phase == replication::ReplicaPhase::kActive && status->applied[stream] >= position;
}

}  // namespace

void seal_stream(Node& node, ShardId shard_id, RegionIndex region, ClockMicros version_micros,
                 Callback<std::optional<Sequence>> on_done) {
  const auto service = std::make_shared<SealService>();
  service->region = region;
  service->version_micros = version_micros;
  service->on_done = std::move(on_done);
  node.get_boot()->attachments.push_back(service);
  node.get_boot()->host->register_service(kServiceId, *service);
  deliver_message(node, shard_id, replication::MessageType::kCallRequest,
                  replication::CallRequestMessage{0, kServiceId});
}

void send_write_request(Node& node, ShardId shard_id, std::string mutation, ClockMicros version_micros,
                        bool is_batch_part) {
  if (read_mutation_header(mutation).value().version == Version{})
    stamp_mutation(mutation, {.clock_micros = version_micros});
  deliver_message(node, shard_id,
                  is_batch_part ? replication::MessageType::kBatchPartRequest : replication::MessageType::kWriteRequest,
                  replication::WriteRequestMessage{.version_micros = version_micros, .mutation = mutation});
}

SealWorkload::SealWorkload(Cluster& cluster, bool isolates_origins)
    : cluster_(cluster),
      simulator_(cluster.simulator),
      isolates_origins_(isolates_origins),
      max_seal_gap_(simulator_.draw_duration(milliseconds(300), milliseconds(3000))) {
  for (const auto& node : cluster.nodes) node->format_gate.advance_format(format::kNewestFormat);
  send_next_key();
  start_next_seal();
}

void SealWorkload::send_next_key() {
  simulator_.schedule_event(simulator_.draw_duration({}, milliseconds(100)), [this] { send_next_key(); });
  const ShardId shard_id = cluster_.draw_shard();
  Node& node = cluster_.draw_node();
  const auto now_micros = is_running_ && node.is_responsive() ? node.get_boot()->clock.read_clock() : std::nullopt;
  if (!now_micros) return;
  // Old versions test the origin's refusal after a seal.
  const ClockMicros version_micros = *now_micros - simulator_.draw_index(simulator_.draw_chance(0.3) ? 2'000'000 : 1);
  MutationBuilder builder(kStore, std::to_string(get_region(node.get_id())));
  builder.begin_row(std::to_string(version_micros));
  builder.set_cell(0, "");
  send_write_request(node, shard_id, builder.finish_mutation(), version_micros);
}

void SealWorkload::start_next_seal() {
  simulator_.schedule_event(simulator_.draw_duration({}, max_seal_gap_), [this] { start_next_seal(); });
  if (!is_running_) return;
  const Seal seal{cluster_.draw_shard(), static_cast<RegionIndex>(simulator_.draw_index(kReplicaCount))};
  const replication::Placement& placement = cluster_.assignments.at(seal.shard_id).placement;
  if (isolates_origins_ && simulator_.draw_chance(0.5)) isolate_origin(placement[seal.stream]);
  for (const RegionIndex region : replication::get_other_regions(seal.stream)) {
    if (simulator_.draw_chance(0.3)) continue;
    simulator_.schedule_event(simulator_.draw_duration({}, milliseconds(500)),
                              [this, &node = cluster_.get_node(placement[region]), seal] { request_seal(node, seal); });
  }
}

void SealWorkload::isolate_origin(NodeId origin_id) {
  const Duration duration = simulator_.draw_duration({}, milliseconds(2000));
  for (const auto& peer : cluster_.nodes) {
    for (const auto& link : {std::pair(origin_id, peer->get_id()), std::pair(peer->get_id(), origin_id)}) {
      if (peer->get_id() == origin_id || simulator_.draw_chance(0.2)) continue;
      cluster_.network.set_blocked(link.first, link.second, true);
      simulator_.schedule_event(duration,
                                [this, link] { cluster_.network.set_blocked(link.first, link.second, false); });
    }
  }
}

void SealWorkload::request_seal(Node& node, Seal seal) {
  const auto now_micros = is_running_ && node.is_responsive() ? node.get_boot()->clock.read_clock() : std::nullopt;
  if (!now_micros) return;
  seal.version_micros = *now_micros + simulator_.draw_index(50'000);
  seal_stream(node, seal.shard_id, seal.stream, seal.version_micros,
              [this, &node, seal](std::optional<Sequence> position) mutable {
                simulator_.record_event(
                    position ? "seal" : "no seal",
                    fmt::format("node {} shard {} stream {} version {} position {}", to_underlying(node.get_id()),
                                to_underlying(seal.shard_id), seal.stream, seal.version_micros, position.value_or(0)));
                if (!position) return;
                seal.position = *position;
                record_seal(node, seal);
              });
}

void SealWorkload::record_seal(Node& node, const Seal& seal) {
  const auto retry_later = [this, &node, seal] {
    node.get_boot()->process.schedule_task(milliseconds(20), [this, &node, seal] { record_seal(node, seal); });
  };
  if (!node.find_replica_status(seal.shard_id)) return;
  if (!has_applied(node, seal.shard_id, seal.stream, seal.position)) return retry_later();
  read_versions(node, seal, [this, &node, seal = seal](absl::StatusOr<Versions> versions) mutable {
    if (!versions.ok() || !has_applied(node, seal.shard_id, seal.stream, seal.position)) return;
    seal.versions = *std::move(versions);
    seals_.push_back(std::move(seal));
  });
}

void SealWorkload::read_versions(Node& node, const Seal& seal, Callback<absl::StatusOr<Versions>> on_done) {
  node.get_boot()->store->read_rows(
      seal.shard_id, encode_read_request({.store_name = kStore, .partition_key = std::to_string(seal.stream)}),
      [max_micros = seal.version_micros, on_done = std::move(on_done)](absl::StatusOr<std::string> rows) mutable {
        if (!rows.ok()) return on_done(rows.status());
        Versions versions;
        ReadResultReader reader(*rows);
        for (ResultRow row; reader.read_row(row);) {
          const ClockMicros version_micros = std::stoull(std::string(row.clustering_key));
          if (version_micros <= max_micros) versions.insert(version_micros);
        }
        on_done(std::move(versions));
      });
}

void SealWorkload::check_final_state() {
  size_t open_read_count = seals_.size();
  for (const Seal& seal : seals_) {
    Node& node = cluster_.get_node(cluster_.assignments.at(seal.shard_id).placement[seal.stream]);
    read_versions(node, seal, [&open_read_count, seal](const absl::StatusOr<Versions>& versions) {
      --open_read_count;
      std::vector<ClockMicros> changed;
      std::ranges::set_symmetric_difference(versions.value(), seal.versions, std::back_inserter(changed));
      if (changed.empty()) return;
      throw Violation("stream {} of shard {} was sealed at position {} for version {}, but versions {} changed later",
                      seal.stream, to_underlying(seal.shard_id), seal.position, seal.version_micros, changed);
    });
  }
  if (!simulator_.run_until([&] { return open_read_count == 0; }, std::chrono::seconds(5)))
    throw Violation("{} reads of sealed keys were never answered", open_read_count);
}

}  // namespace tidemark::simulation
