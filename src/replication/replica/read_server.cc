#include "replication/replica/read_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "model/read_request.h"
#include "replication/lease/lease_keeper.h"

namespace tidemark::replication {
namespace {

// A replica that has lagged for longer refuses a read that is not ready, so that the coordinator tries another at once.
constexpr Duration kMaxLagForWaiting = std::chrono::milliseconds(500);

constexpr Duration kProbePollInterval = std::chrono::milliseconds(5);
constexpr Duration kProbeTimeout = std::chrono::milliseconds(300);

TenantId decode_tenant_id(std::string_view request) {
  if (request.empty()) return {};
  const absl::StatusOr<ReadRequest> decoded = decode_read_request(request);
  return decoded.ok() ? select_tenant_id(decoded->tenant_id, decoded->store_name.table_id) : TenantId{};
}

}  // namespace

void ReadServer::handle_read(NodeId sender_id, ReadRequestMessage read, std::optional<MonotonicTime> arrival_time) {
  Reader reader{sender_id, read.request_id, hash_read_partition(read.request)};
  // An empty read selects the replica for further calls, which this node may no longer answer.
  if (!state_.lifecycle.is_active() || (context_.is_draining && read.request.empty()))
    return send_reply(reader, Outcome::kUnavailable);
  if (read.committed) state_.streams.confirm_entries(*read.committed);
  if (read.floor_age_millis) {
    const Duration age = std::chrono::milliseconds(*read.floor_age_millis);
    reader.floor_time = context_.scheduler.get_time() - subtract_drift_allowance(age);
    // Before format 3, release 0.5 adds a single vector, which keeps older releases from serving the request.
    if (read.probed.size() == 1 && read.probed.front() == Vector{}) read.probed.clear();
  }
  reader.reports_leases = read.mode == ReadMode::kReportsLeases;
  if (read.mode == ReadMode::kSelfProbed) {
    reader.probe = {state_.peers.get_epoch()};
    read.probed.assign(2, state_.streams.get_logged());
  }
  if (read.regional) {
    if (!reader.probe || !reader.partition) return;
    const ProbeReplyMessage reply =
        answer_partition_probe(state_, sender_id, {read.request_id, *reader.partition, read.regional});
    read.probed.assign(2, reply.regional->required);
    raise_vector(read.floor, *reply.published);
  }
  const std::optional<Duration> due_delay = state_.streams.apply_due_entries();
  if (read.mode == ReadMode::kLeased) {
    const MonotonicTime time = arrival_time ? *arrival_time : context_.scheduler.get_time();
    if (!check_lease(time)) return send_reply(reader, Outcome::kUnavailable);
    if (!context_.witness_client->check_grant(time)) return await_grant(reader, read, time);
  } else if (reader.partition && !read.regional) {
    context_.lease_demand.record_other_read();
  }
  if (check_readiness(reader, read)) return serve_read(reader, read.request, sender_id == context_.node_id);
  const MonotonicTime now = context_.scheduler.get_time();
  const TenantId tenant_id = decode_tenant_id(read.request);
  if (context_.waiting_read_budget.is_exhausted(tenant_id) || state_.streams.get_lag() > kMaxLagForWaiting)
    return send_reply(reader, Outcome::kUnavailable);
  waiting_reads_.push_back(
      {reader, now + context_.options.request_timeout, read, std::string(read.request),
       context_.waiting_read_budget.charge_bytes(tenant_id, sizeof(WaitingRead) + read.request.size())});
  if (due_delay) check_again_after(*due_delay);
  if (reader.floor_time) probe_peers(*reader.floor_time, now);
}

// One probe serves all coordinators that started before it, none of which then connects to another region.
void ReadServer::probe_peers(MonotonicTime floor_time, MonotonicTime now) {
  check_again_after(kProbePollInterval);
  if (state_.read_lease.get_renewal_time() < std::max(floor_time, now - kProbeTimeout)) start_peer_probe(state_);
}

void ReadServer::check_again_after(Duration delay) {
  due_timer_.set_deadline(std::min(due_timer_.get_deadline(), context_.scheduler.get_time() + delay));
}

bool ReadServer::check_lease(MonotonicTime arrival_time) {
  context_.lease_demand.record_regional_read(arrival_time);
  state_.read_lease.discard_voided_grants(arrival_time,
                                          [&](const Vector& target) { return state_.streams.has_skipped(target); });
  const Vector applied = state_.streams.get_applied();
  return state_.read_lease.is_valid(arrival_time, applied) ||
         state_.read_lease.is_valid_for_region(arrival_time, applied, state_.streams.find_applied_for_region());
}

void ReadServer::await_grant(const Reader& reader, const ReadRequestMessage& read, MonotonicTime arrival_time) {
  const TenantId tenant_id = decode_tenant_id(read.request);
  if (context_.waiting_read_budget.is_exhausted(tenant_id)) return send_reply(reader, Outcome::kUnavailable);
  ByteBudget::Charge charge =
      context_.waiting_read_budget.charge_bytes(tenant_id, sizeof(WaitingRead) + read.request.size());
  auto retry = state_.lifetime.guard_callback(
      [this, sender_id = reader.node_id, copy = read, request = std::string(read.request), arrival_time]() mutable {
        copy.request = request;
        handle_read(sender_id, copy, arrival_time);
      });
  context_.witness_client->await_grant([charge = std::move(charge), retry = std::move(retry)]() mutable {
    charge = nullptr;
    retry();
  });
}

void ReadServer::serve_waiting_reads() {
  if (waiting_reads_.empty()) return;
  if (state_.lifecycle.is_active()) {
    if (const std::optional<Duration> delay = state_.streams.apply_due_entries()) check_again_after(*delay);
  }
  const MonotonicTime now = context_.scheduler.get_time();
  std::erase_if(waiting_reads_, [&](WaitingRead& waiting) {
    if (!state_.lifecycle.is_active()) {
      send_reply(waiting.reader, Outcome::kUnavailable);
    } else if (check_readiness(waiting.reader, waiting.read)) {
      serve_read(waiting.reader, waiting.request, /*replies_directly=*/false);
    } else if (now < waiting.deadline) {
      if (waiting.reader.floor_time) probe_peers(*waiting.reader.floor_time, now);
      return false;
    }
    return true;
  });
}

bool ReadServer::check_readiness(Reader& reader, const ReadRequestMessage& read) const {
  const Vector applied = state_.streams.get_applied();
  if (!covers_vector(applied, read.floor) || !covers_vector(applied, state_.streams.get_visible())) return false;
  if (reader.floor_time && !state_.read_lease.covers_time(*reader.floor_time, applied)) return false;
  if (read.probed.empty()) return true;
  const bool is_partition_probed = reader.partition && read.mode >= ReadMode::kPartitionProbed;
  Vector covered = applied;
  if (is_partition_probed) {
    covered = read.regional ? state_.streams.find_applied_for_reader(*reader.partition, read.regional->region)
                            : state_.streams.find_applied_for_partition(*reader.partition);
  }
  if (reader.probe) reader.probe->covered = covered;
  if (read.regional) reader.applied = applied;
  return std::ranges::count_if(read.probed, [&](const Vector& logged) {
           return covers_vector(covered, logged) && !state_.streams.has_skipped(logged);
         }) >= 2;
}

void ReadServer::serve_read(const Reader& reader, std::string_view request, bool replies_directly) {
  if (reader.reports_leases) return send_lease_report(reader);
  if (request.empty()) return send_reply(reader, Outcome::kSuccess);
  context_.store.read_rows(
      state_.shard_id, request,
      state_.lifetime.guard_callback([this, reader, replies_directly](absl::StatusOr<std::string> rows) {
        if (state_.lifecycle.is_removing()) return send_reply(reader, Outcome::kUnavailable);
        const ClockMicros version_micros =
            rows.ok() && reader.partition ? state_.streams.find_future_version(*reader.partition) : 0;
        if (version_micros != 0) return send_rows_later(reader, *std::move(rows), version_micros);
        if (rows.ok() && replies_directly && !context_.is_stopped) {
          return context_.deliver_local_rows(
              {reader.request_id, context_.region, Outcome::kSuccess, state_.streams.get_visible(), {}},
              *std::move(rows));
        }
        if (rows.ok()) return send_reply(reader, Outcome::kSuccess, *rows);
        if (absl::IsFailedPrecondition(rows.status())) return send_reply(reader, Outcome::kFenced);
        if (!absl::IsResourceExhausted(rows.status()) && !absl::IsUnavailable(rows.status())) {
          spdlog::warn("shard {}: read failed: {}", to_underlying(state_.shard_id), rows.status().ToString());
        }
        send_reply(reader, Outcome::kUnavailable);
      }));
}

void ReadServer::send_rows_later(const Reader& reader, std::string rows, ClockMicros version_micros) {
  const std::optional<ClockMicros> now_micros = context_.read_clock();
  if (now_micros >= version_micros) return send_reply(reader, Outcome::kSuccess, rows);
  const auto timeout_micros = static_cast<ClockMicros>(context_.options.request_timeout / std::chrono::microseconds(1));
  const TenantId share_id{reader.partition.value_or(0)};  // Only a read that waits before it runs decodes its tenant.
  if (!now_micros || version_micros - *now_micros > timeout_micros ||
      context_.waiting_read_budget.is_exhausted(share_id)) {
    return send_reply(reader, Outcome::kUnavailable);
  }
  ByteBudget::Charge charge = context_.waiting_read_budget.charge_bytes(share_id, sizeof(WaitingRead) + rows.size());
  auto retry = state_.lifetime.guard_callback(
      [=, this, rows = std::move(rows)]() mutable { send_rows_later(reader, std::move(rows), version_micros); });
  context_.scheduler.schedule_task(std::chrono::microseconds(version_micros - *now_micros),
                                   [charge = std::move(charge), retry = std::move(retry)]() mutable {
                                     charge = nullptr;
                                     retry();
                                   });
}

void ReadServer::send_lease_report(const Reader& reader) {
  ReadReplyMessage reply{reader.request_id, context_.region, Outcome::kSuccess, state_.streams.get_visible()};
  reply.probe = {state_.peers.get_epoch()};
  reply.lease_micros.emplace();
  raise_vector(state_.lease_grants.get_published(state_.streams.get_logged()), state_.streams.get_applied());
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    const Duration remaining = state_.lease_grants.get_remaining_time(region, context_.scheduler.get_time());
    (*reply.lease_micros)[region] = std::chrono::ceil<std::chrono::microseconds>(remaining).count();
  }
  context_.send_message(reader.node_id, state_.shard_id, MessageType::kReadReply, reply);
}

void ReadServer::send_reply(const Reader& reader, Outcome outcome, std::string_view rows) {
  ReadReplyMessage reply{reader.request_id, context_.region, outcome, state_.streams.get_visible(), rows, reader.probe};
  if (reader.applied) {
    reply.lease_micros.emplace();  // No field can follow an absent one.
    reply.applied = reader.applied;
  }
  context_.send_message(reader.node_id, state_.shard_id, MessageType::kReadReply, reply);
}

}  // namespace tidemark::replication
