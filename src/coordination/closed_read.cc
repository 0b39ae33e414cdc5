#include "coordination/closed_read.h"

namespace tidemark::coordination {
namespace {

using replication::Outcome;

constexpr Duration kCallTimeout = std::chrono::seconds(2);
constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kReadTimeout = std::chrono::seconds(3);

std::string encode_reply(Outcome outcome, ClockMicros closed_micros, std::string_view rows = {}) {
  std::string reply;
  append_fixed(reply, outcome);
  append_fixed(reply, closed_micros);
  return reply.append(rows);
}

ClosedReadResult decode_reply(const absl::StatusOr<replication::CallReply>& reply) {
  ByteReader reader(reply.ok() ? std::string_view(reply->payload) : std::string_view());
  ClosedReadResult result{reader.read_fixed<Outcome>(), reader.read_fixed<ClockMicros>(),
                          std::string(reader.read_remaining())};
  if (!reader.is_ok()) result.outcome = Outcome::kUnavailable;
  return result;
}

}  // namespace

void ClosedReadService::handle_call(replication::LocalReplica& replica, NodeId /*caller_id*/, std::string_view payload,
                                    Callback<std::string> reply) {
  ByteReader reader(payload);
  const auto min_closed_micros = reader.read_fixed<ClockMicros>();
  if (!reader.is_ok()) return;
  // Evaluated before the read, which therefore sees every write up to it.
  const ClockMicros closed_micros = replica.get_closed_micros();
  if (closed_micros < min_closed_micros) {
    replica.request_closed_timestamp();
    return reply(encode_reply(Outcome::kTimeout, closed_micros));
  }
  replica.read_local(reader.read_remaining(),
                     [closed_micros, reply = std::move(reply)](const absl::StatusOr<std::string>& rows) mutable {
                       if (rows.ok()) return reply(encode_reply(Outcome::kSuccess, closed_micros, *rows));
                       const bool is_fenced = absl::IsFailedPrecondition(rows.status());
                       reply(encode_reply(is_fenced ? Outcome::kFenced : Outcome::kUnavailable, closed_micros));
                     });
}

Coroutine<ClosedReadResult> read_closed_rows(Scheduler& scheduler, replication::ShardClient& shard_client,
                                             RegionIndex region, ShardId shard_id, ClockMicros min_closed_micros,
                                             std::string request) {
  replication::CallRequest call{.service_id = replication::ServiceId::kClosedRead, .timeout = kCallTimeout};
  append_fixed(call.payload, min_closed_micros);
  call.payload += request;
  const auto send_call = [&](auto on_done) { shard_client.call_replica(shard_id, call, std::move(on_done)); };
  const MonotonicTime start_time = scheduler.get_time();
  ClosedReadResult failure;
  while (true) {
    // An idle shard resumes closing only once each of its replicas has been asked.
    for (RegionIndex offset = 0; offset < kReplicaCount; ++offset) {
      call.replica = (region + offset) % kReplicaCount;
      const auto reply = co_await await_callback<absl::StatusOr<replication::CallReply>>(send_call);
      ClosedReadResult result = decode_reply(reply);
      if (result.outcome == Outcome::kSuccess || result.outcome == Outcome::kFenced) co_return result;
      if (result.outcome == Outcome::kTimeout)
        failure = {Outcome::kTimeout, std::max(failure.closed_micros, result.closed_micros)};
    }
    if (failure.outcome != Outcome::kTimeout || scheduler.get_time() - start_time >= kReadTimeout) co_return failure;
    co_await sleep_for(scheduler, kPollInterval);
  }
}

}  // namespace tidemark::coordination
