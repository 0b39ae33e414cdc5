#pragma once

#include "replication/replica/replica_state.h"

namespace tidemark::replication {

// Completes `reply` with the request id, the replica's epoch and its lease report, and sends it to the coordinator.
inline void send_write_reply(ReplicaState& replica, const Requester& requester, WriteReplyMessage reply) {
  HostContext& context = replica.context;
  reply.request_id = requester.request_id;
  reply.epoch = replica.peers.get_epoch();
  if (requester.region == context.region) {
    reply.lease = {context.region};
  } else if (requester.region && *requester.region < kReplicaCount) {
    const MonotonicTime now = context.scheduler.get_time();
    reply.lease = {context.region, ceil_to_micros(replica.lease_grants.get_remaining_time(*requester.region, now))};
    if (!reply.barriers) reply.witness_report = replica.lease_grants.report_witnesses(*requester.region, now);
  }
  if (reply.lease && !reply.barriers) reply.ballot_micros = replica.streams.get_ballot_micros();
  if (reply.witness_report || (reply.state == WriteState::kLogged && replica.seals.get_terms() != Vector{})) {
    if (!reply.lease) return;  // The terms cannot be encoded.
    reply.ballot_micros = reply.ballot_micros.value_or(0);
    reply.barriers.emplace();
    reply.terms = replica.seals.get_terms();
  }
  context.send_message(requester.node_id, replica.shard_id, MessageType::kWriteReply, reply);
}

}  // namespace tidemark::replication
