#include "replication/coordinator/read_coordinator.h"

#include <algorithm>

#include "base/counter.h"
#include "model/read_header.h"

namespace tidemark::replication {
namespace {

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr int kLatencyMultiplier = 4;

const Counter kHedgedReads("hedged_reads_total", "Reads that were sent to a replica in another region");

// A scan may be slow and large, so it is never read speculatively.
std::optional<PartitionHash> find_single_partition(std::string_view request) {
  const std::optional<PartitionHash> partition = hash_read_partition(request);
  return partition == kAnyPartition ? std::nullopt : partition;
}

bool is_user_read(std::string_view request) {
  const std::optional<ReadHeader> header = read_request_header(request);
  return header && !is_system_store(header->store_name);
}

}  // namespace

ReadCoordinator::ReadCoordinator(HostContext& context, CoordinatedShards& shards, LocalReader read_locally)
    : context_(context),
      shards_(shards),
      read_locally_(std::move(read_locally)),
      reads_(context.scheduler, [this](RequestId id, Read& read) { handle_timer(id, read); }) {
  for (CoordinatedShard& shard : shards) shard.probe_demand_time = context.scheduler.get_time();
  context.deliver_local_rows = [this](const ReadReplyMessage& reply, std::string rows) {
    if (reply.request_id != direct_read_id_) return handle_read_reply(context_.node_id, reply, std::move(rows));
    direct_rows_ = std::move(rows);
    direct_visible_ = reply.visible;
  };
}

void ReadCoordinator::start_read(ShardId shard_id, ReadLevel level, std::string request, Callback<ReadResult> on_done,
                                 const Vector& positions) {
  const CoordinatedShard& shard = shards_[to_underlying(shard_id)];
  const RequestId id = context_.allocate_request_id();
  // Services read system stores from inside the replica, which must not be entered again.
  const bool is_direct = (level == ReadLevel::kLocal || level == ReadLevel::kRegional) && !shard.needs_probe() &&
                         shard.routes[context_.region] == context_.node_id && !context_.is_stopped &&
                         is_user_read(request);
  if (is_direct) {
    if (std::optional<std::string> rows = read_directly(id, shard_id, level, request))
      return on_done({Outcome::kSuccess, *std::move(rows), context_.node_id, context_.region});
  }
  Read& read = reads_.insert_request(
      id, {shard_id, std::move(request), std::move(on_done), shard.floor, context_.scheduler.get_time()});
  read.was_sent_directly = is_direct;
  raise_vector(read.floor, positions);
  if (level == ReadLevel::kStrong) return start_probing(id, read);
  read.is_regional = regional_start_time_ && read.start_time >= *regional_start_time_;
  if (level != ReadLevel::kUnprobed && shard.needs_probe()) {
    const bool is_floor_lost = shard.probe_demand > shard.satisfied_probe_demand;
    if (!shard.receipt_floor.is_empty() && shard.receipt_floor.list_vectors().empty()) return start_probing(id, read);
    read.receipt_floor = shard.receipt_floor;
    read.delegates_probe = is_floor_lost;
    if (is_floor_lost) read.probe_demand = shard.probe_demand;
  }
  read.needs_lease = level == ReadLevel::kRegional;
  try_replicas(id, read, 1);
}

std::optional<std::string> ReadCoordinator::read_directly(RequestId id, ShardId shard_id, ReadLevel level,
                                                          std::string_view request) {
  CoordinatedShard& shard = shards_[to_underlying(shard_id)];
  direct_read_id_ = id;
  read_locally_(shard_id, {.request_id = id,
                           .floor = shard.floor,
                           .request = request,
                           .mode = level == ReadLevel::kRegional ? ReadMode::kLeased : ReadMode::kPlain});
  direct_read_id_ = 0;
  if (direct_rows_) raise_vector(shard.floor, direct_visible_);
  return std::exchange(direct_rows_, std::nullopt);
}

// A RegionalProbe relies on publications at two replicas, and those of release 0.6 reach only the home replica. After
// kMaxForeignWriteLag, a read reflects such a write anyway.
void ReadCoordinator::handle_tick() {
  if (!regional_start_time_ && context_.format_gate.is_active(format::kFormat6))
    regional_start_time_ = context_.scheduler.get_time() + kMaxForeignWriteLag;
}

void ReadCoordinator::start_probing(RequestId id, Read& read) {
  const CoordinatedShard& shard = shards_[to_underlying(read.shard_id)];
  if (shard.probe_demand > shard.satisfied_probe_demand && !read.delegates_probe) {
    read.probe_demand = shard.probe_demand;
  } else {
    read.partition = find_single_partition(read.request);
  }
  read.is_regional &= read.partition.has_value();
  read.needs_lease = false;
  read.probes = std::make_unique<ProbeQuorum>();
  read.is_tried = {};
  read.is_open = {};
  try_replicas(id, read, 2);
}

// A replica that reaches neither peer cannot complete the floor. The new id excludes the replies to partition probes.
void ReadCoordinator::probe_for_floor(RequestId id, Read& read) {
  const RequestId new_id = context_.allocate_request_id();
  Read restarted{read.shard_id, std::move(read.request), std::move(read.on_done), read.floor, read.start_time};
  reads_.erase_request(id);
  start_probing(new_id, reads_.insert_request(new_id, std::move(restarted)));
}

void ReadCoordinator::try_replicas(RequestId id, Read& read, size_t max_count) {
  const CoordinatedShard& shard = shards_[to_underlying(read.shard_id)];
  Duration round_trip =
      read.delegates_probe ? shard.get_round_trip(context_, shard.get_remote_regions(context_)[0]) : Duration{};
  const auto try_replica = [&](RegionIndex region) {
    if (max_count == 0 || std::exchange(read.is_tried[region], true)) return;
    // Two probes are left for the nearest remote replica only if the home replica does not count.
    read.is_open[region] =
        std::exchange(read.was_sent_directly, false) ||
        send_request(id, read, region, region != context_.region && max_count == 2 && read.timeout_count == 0);
    if (!read.is_open[region]) return;
    const HomeMonitor* home = context_.find_home(shard.routes[region]);
    if (home == nullptr || !home->is_suspected_for_reads()) --max_count;
    round_trip = std::max(round_trip, shard.get_round_trip(context_, region));
  };
  try_replica(context_.region);
  if (max_count > 0) {
    if (read.needs_lease) return start_probing(id, read);
    for (const RegionIndex region : shard.get_remote_regions(context_)) try_replica(region);
  }

  const MonotonicTime now = context_.scheduler.get_time();
  const Duration timeout = context_.options.request_timeout;
  Duration delay = (kMinRetryDelay + 2 * round_trip + kLatencyMultiplier * read_latency_.get_average()) *
                   (1 + read.timeout_count / 2);
  if (!read.is_waiting()) {
    const Duration age = now - read.start_time;
    const Duration remaining_time = timeout / kRefusalTimeoutDivisor - age;
    if (remaining_time <= Duration::zero()) return finish_read(id, read, {Outcome::kUnavailable});
    // The delay doubles, since in a region that is cut off every read uses all its attempts.
    delay = std::max(kRefusalRetryDelay, std::min(age, remaining_time));
  } else if (read.timeout_count > 0 || std::ranges::count(read.is_tried, false) == 0) {
    delay = std::max(delay, context_.relay_transport.get_min_repeat_delay());
  }
  read.retry_time = std::min(now + delay, read.start_time + timeout);
  wait_for_replies(id, read, now);
}

bool ReadCoordinator::send_request(RequestId id, const Read& read, RegionIndex region, bool may_probe_itself) {
  CoordinatedShard& shard = shards_[to_underlying(read.shard_id)];
  const NodeId replica_id = shard.select_route(context_, region);
  ReadRequestMessage message{.request_id = id, .floor = read.floor, .request = read.request, .mode = ReadMode::kPlain};
  if (read.is_probing()) {
    if (!read.partition) {
      return context_.send_message(replica_id, read.shard_id, MessageType::kProbeRequest, ProbeRequestMessage{id});
    }
    if (read.is_regional && region != context_.region) message.regional = make_regional_probe(read, may_probe_itself);
    if (!may_probe_itself) {
      return context_.send_message(replica_id, read.shard_id, MessageType::kPartitionProbe,
                                   PartitionProbeMessage{id, *read.partition, message.regional});
    }
    message.mode = ReadMode::kSelfProbed;
  } else if (read.probes) {
    message.probed = read.probes->list_vectors();
    if (read.partition) message.mode = ReadMode::kPartitionProbed;
  } else {
    message.probed = read.receipt_floor.list_vectors();
    if (!message.probed.empty()) message.mode = ReadMode::kPartitionProbed;
    if (read.needs_lease) message.mode = ReadMode::kLeased;
  }
  if (region != context_.region) {
    message.committed = shard.committed;
    kHedgedReads.add_count();
  }
  if (read.delegates_probe || message.regional) {
    Duration age = message.regional ? kMaxForeignWriteLag : std::chrono::days(30);
    if (read.delegates_probe) age = std::min(age, context_.scheduler.get_time() - shard.probe_demand_time);
    message.committed = message.committed.value_or(Vector{});
    message.floor_age_millis = age / std::chrono::milliseconds(1);
  }
  return context_.send_message(replica_id, read.shard_id, MessageType::kReadRequest, message);
}

// A hedged write is acknowledged after the farther round trip. The rows must also cover what the other probe requires,
// so the nearest replica omits fewer writes. The ages only affect latency.
RegionalProbe ReadCoordinator::make_regional_probe(const Read& read, bool is_nearest) {
  const CoordinatedShard& shard = shards_[to_underlying(read.shard_id)];
  const Duration round_trip = shard.get_round_trip(context_, shard.get_remote_regions(context_)[1]);
  return {context_.region, ceil_to_micros(round_trip * (is_nearest ? 6 : 7) / 8)};
}

void ReadCoordinator::query_coordinators(RequestId id, Read& read, const RegionalReport& report) {
  const auto age_micros = (context_.scheduler.get_time() - read.start_time) / std::chrono::microseconds(1);
  for (const RequestRange& range : report.omitted_requests) {
    if (!read.probes->try_start_query(range.coordinator_id)) continue;
    context_.send_message(range.coordinator_id, read.shard_id, MessageType::kOpenWritesQuery,
                          OpenWritesQueryMessage{id, static_cast<uint32_t>(age_micros)});
  }
}

void ReadCoordinator::handle_open_writes(const OpenWritesReplyMessage& reply) {
  Read* read = reads_.find_request(reply.request_id);
  if (read == nullptr || !read->probes) return;
  read->probes->add_open_requests(reply.open_requests);
  try_accept_rows(reply.request_id, *read);
}

bool ReadCoordinator::try_accept_rows(RequestId id, Read& read) {
  if (!read.unvalidated) return false;
  UnvalidatedRows& rows = *read.unvalidated;
  const bool is_valid = read.is_regional ? read.probes->is_covered_for_region(rows.covered, rows.applied)
                                         : read.probes->is_covered_by(rows.covered);
  if (is_valid) accept_rows(id, read, std::move(rows.result), rows.visible);
  return is_valid;
}

void ReadCoordinator::wait_for_replies(RequestId id, Read& read, MonotonicTime now) {
  const std::optional<Duration> timeout = find_silence_timeout(read);
  reads_.set_timer(id, read, timeout ? std::min(now + *timeout, read.retry_time) : read.retry_time);
}

// As for writes, hedging early pays only if the home replica is another node, and the others are much further away.
std::optional<Duration> ReadCoordinator::find_silence_timeout(const Read& read) {
  const CoordinatedShard& shard = shards_[to_underlying(read.shard_id)];
  // The home replica may have to probe before it can complete a floor that was lost recently.
  const bool may_probe = read.delegates_probe && read.start_time < shard.probe_demand_time + kMaxForeignWriteLag;
  if (shard.routes[context_.region] == context_.node_id || read.probes || may_probe ||
      std::ranges::count(read.is_tried, true) > 1) {
    return std::nullopt;
  }
  const Duration timeout = std::max(context_.get_min_hedge_delay(), kLatencyMultiplier * read_latency_.get_average());
  return shard.has_distant_replicas(context_, 2 * timeout) ? std::optional(timeout) : std::nullopt;
}

void ReadCoordinator::check_home_replica(RequestId id, Read& read) {
  const MonotonicTime now = context_.scheduler.get_time();
  const std::optional<Duration> timeout = find_silence_timeout(read);
  if (!timeout || !find_single_partition(read.request)) return reads_.set_timer(id, read, read.retry_time);
  HomeMonitor& home = context_.homes[shards_[to_underlying(read.shard_id)].routes[context_.region]];
  if (!home.is_silent_since(now - *timeout)) return wait_for_replies(id, read, now);
  if (const auto delay = find_hedge_postponement(read.start_time, read.timer_time, now)) {
    return reads_.set_timer(id, read, std::min(now + *delay, read.retry_time));
  }
  home.record_read_failure();
  try_replicas(id, read, 1);
}

void ReadCoordinator::handle_timer(RequestId id, Read& read) {
  if (read.timer_time >= read.start_time + context_.options.request_timeout) {
    return finish_read(id, read, {Outcome::kTimeout});
  }
  if (read.timer_time < read.retry_time) return check_home_replica(id, read);
  if (!read.probes && !read.receipt_floor.is_empty()) return start_probing(id, read);
  if (read.is_waiting()) ++read.timeout_count;
  if (read.delegates_probe && read.timeout_count > 1) return probe_for_floor(id, read);
  if (read.is_probing()) {
    read.is_tried = {};
    return try_replicas(id, read, kReplicaCount);
  }
  // A probed replica may hold a pending entry that it cannot commit. With the third vector, any two suffice.
  for (RegionIndex region = 0; region < kReplicaCount && read.probes; ++region) {
    if (read.probes->contains_region(region)) continue;
    context_.send_message(shards_[to_underlying(read.shard_id)].select_route(context_, region), read.shard_id,
                          MessageType::kProbeRequest, ProbeRequestMessage{id});
  }
  if (std::ranges::count(read.is_tried, false) == 0) read.is_tried = {};
  try_replicas(id, read, 1);
}

void ReadCoordinator::handle_probe_reply(NodeId sender_id, const ProbeReplyMessage& reply) {
  if (HomeMonitor* home = context_.find_home(sender_id)) home->record_read_reply(context_.scheduler.get_time());
  Read* read = reads_.find_request(reply.request_id);
  if (read == nullptr || reply.region >= kReplicaCount || !read->probes ||
      read->probes->contains_region(reply.region)) {
    return;
  }
  if (reply.is_refused) shards_[to_underlying(read->shard_id)].avoid_node(sender_id);
  if (reply.is_refused && !read->is_probing()) return;
  if (!reply.is_refused) read->probes->add_reply(reply);
  if (reply.regional) query_coordinators(reply.request_id, *read, *reply.regional);
  if (read->is_probing()) {
    read->is_open[reply.region] = false;
    if (reply.is_refused && reply.region == context_.region && read->partition) {
      for (const RegionIndex region : get_other_regions(context_.region)) read->is_tried[region] = false;
      return try_replicas(reply.request_id, *read, 2);
    }
    if (reply.is_refused || !read->is_waiting()) try_replicas(reply.request_id, *read, 1);
    return;
  }
  if (!read->probes->contains_region(reply.region) || try_accept_rows(reply.request_id, *read)) return;
  read->is_tried = {};
  read->is_open = {};
  try_replicas(reply.request_id, *read, 1);
}

void ReadCoordinator::handle_read_reply(NodeId sender_id, const ReadReplyMessage& reply, std::string rows) {
  const MonotonicTime now = context_.scheduler.get_time();
  if (HomeMonitor* home = context_.find_home(sender_id)) home->record_read_reply(now);
  Read* read = reads_.find_request(reply.request_id);
  if (read == nullptr || reply.region >= kReplicaCount) return;
  if (reply.outcome == Outcome::kFenced) return finish_read(reply.request_id, *read, {Outcome::kFenced});
  if (reply.outcome != Outcome::kSuccess) {
    shards_[to_underlying(read->shard_id)].avoid_node(sender_id);
    // A replica that cannot read may still answer a probe.
    if (read->is_probing()) return static_cast<void>(send_request(reply.request_id, *read, reply.region, false));
    read->is_open[reply.region] = false;
    return try_replicas(reply.request_id, *read, 1);
  }
  ReadResult result{Outcome::kSuccess, std::move(rows), sender_id, reply.region};
  if (reply.probe) {
    read->unvalidated = std::make_unique<UnvalidatedRows>(
        UnvalidatedRows{std::move(result), reply.visible, reply.probe->covered, reply.applied.value_or(Vector{})});
    if (read->is_regional) return static_cast<void>(try_accept_rows(reply.request_id, *read));
    return handle_probe_reply(sender_id,
                              {reply.request_id, reply.region, false, reply.probe->epoch, reply.probe->covered});
  }
  if (!read->probes && !read->delegates_probe && reply.region == context_.region) {
    read_latency_.add_sample(std::min(now - read->start_time, kMinRetryDelay));
  }
  accept_rows(reply.request_id, *read, std::move(result), reply.visible);
}

void ReadCoordinator::accept_rows(RequestId id, Read& read, ReadResult result, const Vector& visible) {
  CoordinatedShard& shard = shards_[to_underlying(read.shard_id)];
  raise_vector(shard.floor, visible);
  // The rows may answer a request that preceded the probes.
  if (read.delegates_probe || (read.probe_demand != 0 && read.probes->is_covered_by(visible))) {
    shard.satisfied_probe_demand = std::max(shard.satisfied_probe_demand, read.probe_demand);
  }
  finish_read(id, read, std::move(result));
}

void ReadCoordinator::finish_read(RequestId id, Read& read, ReadResult result) {
  Callback<ReadResult> on_done = std::move(read.on_done);
  reads_.erase_request(id);
  on_done(std::move(result));
}

}  // namespace tidemark::replication
