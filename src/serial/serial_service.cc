#include "serial/serial_service.h"

#include <spdlog/spdlog.h>

#include "model/mutation.h"
#include "model/read_result.h"
#include "serial/instance_rows.h"

namespace tidemark::serial {

void SerialService::handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                                Callback<std::string> reply) {
  Request request;
  if (!request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  if (request.asks_if_idle()) {
    AcceptorReply answer;
    answer.set_is_idle(proposer_.is_idle(replica.get_shard_id(), request.instance_key()));
    return reply(answer.SerializeAsString());
  }
  if (request.has_claim()) return handle_claim(replica, tables_, std::move(request), std::move(reply));
  if (request.has_reservation()) return handle_reservation(replica, tables_, std::move(request), std::move(reply));
  if (request.has_barrier()) return handle_barrier(replica, tables_, std::move(request), std::move(reply));
  switch (request.call_case()) {
    case Request::kOperation:
      if (const std::string& mutation = request.operation().mutation();
          !mutation.empty() && !is_well_formed_mutation(mutation))
        return;
      proposer_.set_max_round_trip(get_max_round_trip(replica, environment_.region));
      return proposer_.submit_operation(replica.get_shard_id(), request.instance_key(), replica.get_closed_micros(),
                                        caller_id, std::move(*request.mutable_operation()), std::move(reply));
    case Request::kPrepare:
      return start_prepare(replica, request, std::move(reply));
    case Request::kAccept: {
      if (request.accept().has_first_vote_epoch())
        return cast_second_vote(replica.get_shard_id(), std::move(request), std::move(reply));
      const TenantId tenant_id{request.accept().tenant_id()};
      if (decision_budget_.is_exhausted(tenant_id)) return reply(AcceptorReply().SerializeAsString());
      return handle_accept(replica, request.instance_key(), request.accept(),
                           [charge = decision_budget_.charge_bytes(tenant_id, payload.size()),
                            reply = std::move(reply)](std::string vote) mutable { reply(std::move(vote)); });
    }
    case Request::CALL_NOT_SET:
      return;
  }
}

void SerialService::start_prepare(replication::LocalReplica& replica, const Request& request,
                                  Callback<std::string> reply) {
  std::weak_ptr<void>& last_prepare = last_prepares_[to_underlying(replica.get_shard_id())];
  const bool is_probe = decode_version(request.prepare().ballot()) == kProbeBallot;
  if (is_probe && last_prepare.expired()) return handle_probe(replica, request.instance_key(), std::move(reply));
  const auto shared_reply = std::make_shared<Callback<std::string>>(std::move(reply));
  if (!is_probe) last_prepare = shared_reply;
  handle_prepare(replica, tables_, request.instance_key(), request.prepare(),
                 [shared_reply](std::string promise) { (*shared_reply)(std::move(promise)); });
}

// Calls this node's own acceptor, because only a call reports the epoch of a vote.
void SerialService::cast_second_vote(ShardId shard_id, Request request, Callback<std::string> reply) {
  const uint64_t first_vote_epoch = request.accept().first_vote_epoch();
  request.mutable_accept()->clear_first_vote_epoch();
  call_acceptor(environment_, shard_id, environment_.region, request,
                [this, shard_id, first_vote_epoch, decision = request.accept().decision(),
                 reply = std::move(reply)](const std::optional<Vote>& vote) mutable {
                  if (!vote || vote->epoch != first_vote_epoch) return reply(AcceptorReply().SerializeAsString());
                  if (vote->reply.is_vote()) {
                    environment_.shard_client.write_mutation(shard_id, make_commit_request(std::move(decision)),
                                                             [](const replication::WriteResult& /*result*/) {});
                  }
                  reply(vote->reply.SerializeAsString());
                });
}

void SerialService::find_closure_limit(ShardId shard_id, ClockMicros first_micros, ClockMicros last_micros,
                                       Callback<ClockMicros> on_done) {
  other_intents_.find_closure_limit(
      shard_id, first_micros, last_micros,
      [this, shard_id, first_micros, on_done = std::move(on_done)](ClockMicros limit_micros) mutable {
        scan_instances(shard_id, {}, first_micros, limit_micros, std::move(on_done));
      });
}

void SerialService::scan_instances(ShardId shard_id, std::string resume_position, ClockMicros first_micros,
                                   ClockMicros last_micros, Callback<ClockMicros> on_done) {
  environment_.store.read_rows(shard_id, make_ballot_scan(std::move(resume_position)),
                               [this, shard_id, first_micros, last_micros,
                                on_done = std::move(on_done)](const absl::StatusOr<std::string>& rows) mutable {
                                 const auto instances = decode_instances(rows);
                                 if (!instances.ok()) {
                                   spdlog::warn("shard {}: cannot read the Paxos state: {}", to_underlying(shard_id),
                                                instances.status().ToString());
                                   return on_done(first_micros);
                                 }
                                 ClockMicros limit_micros = last_micros;
                                 for (const auto& [instance_key, state] : *instances) {
                                   const ClockMicros version_micros = state.accepted_version.clock_micros;
                                   if (state.accepted_version <= state.committed_version ||
                                       version_micros <= first_micros || version_micros > last_micros)
                                     continue;
                                   limit_micros = std::min(limit_micros, version_micros - 1);
                                   proposer_.settle_instance(shard_id, instance_key);
                                 }
                                 std::string next_position(ReadResultReader(*rows).get_resume_position());
                                 if (next_position.empty()) return on_done(limit_micros);
                                 environment_.scheduler.defer_task([=, this, on_done = std::move(on_done)]() mutable {
                                   scan_instances(shard_id, std::move(next_position), first_micros, limit_micros,
                                                  std::move(on_done));
                                 });
                               });
}

}  // namespace tidemark::serial
