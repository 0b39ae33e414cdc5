#include "serial/acceptor.h"

#include "serial/instance_rows.h"

namespace tidemark::serial {
namespace {

using replication::LocalReplica;

// Drops `on_read` if the read fails.
void read_state(LocalReplica& replica, const std::string& read_request, Callback<InstanceState> on_read) {
  replica.read_local(read_request, [on_read = std::move(on_read)](const absl::StatusOr<std::string>& rows) mutable {
    if (absl::StatusOr<InstanceState> state = decode_instance(rows); state.ok()) on_read(*std::move(state));
  });
}

// Makes `mutation` durable, then calls read_state.
void write_then_read(LocalReplica& replica, std::string mutation, std::string read_request,
                     Callback<InstanceState> on_read) {
  replica.request_closed_timestamp();  // So that the rows are purged.
  replica.write_local(std::move(mutation),
                      [&replica, read_request = std::move(read_request), on_read = std::move(on_read)]() mutable {
                        read_state(replica, read_request, std::move(on_read));
                      });
}

AcceptorReply cast_vote(const LocalReplica& replica, const InstanceState& state, const Version& ballot) {
  AcceptorReply reply;
  reply.set_is_vote(state.promised_ballot == ballot && ballot.clock_micros > replica.get_closed_micros());
  reply.set_promised_micros(state.promised_ballot.clock_micros);
  return reply;
}

Callback<InstanceState> reply_with_vote(const LocalReplica& replica, const Version& ballot,
                                        Callback<std::string> reply) {
  return [&replica, ballot, reply = std::move(reply)](const InstanceState& state) mutable {
    reply(cast_vote(replica, state, ballot).SerializeAsString());
  };
}

}  // namespace

void handle_probe(LocalReplica& replica, const std::string& instance_key, Callback<std::string> reply) {
  read_state(replica, make_ballot_read(instance_key), reply_with_vote(replica, kProbeBallot, std::move(reply)));
}

void handle_prepare(LocalReplica& replica, const std::string& instance_key, const Prepare& prepare,
                    Callback<std::string> reply) {
  const Version ballot = decode_version(prepare.ballot());
  write_then_read(replica, make_promise_mutation(instance_key, ballot), make_decision_read(instance_key),
                  [&replica, ballot, reply = std::move(reply)](InstanceState state) mutable {
                    AcceptorReply promise = cast_vote(replica, state, ballot);
                    promise.set_accepted_ballot(encode_version(state.accepted_ballot));
                    promise.set_decision_version(encode_version(state.accepted_version));
                    if (state.accepted_version > state.committed_version &&
                        state.accepted_version.clock_micros > replica.get_closed_micros()) {
                      // A snapshot that is being merged may have brought only the first of the two rows.
                      if (decode_version(state.accepted_decision) != state.accepted_version) return;
                      promise.set_decision(std::move(state.accepted_decision));
                    }
                    reply(promise.SerializeAsString());
                  });
}

void handle_accept(LocalReplica& replica, const std::string& instance_key, const Accept& accept,
                   Callback<std::string> reply) {
  const Version ballot = decode_version(accept.ballot());
  write_then_read(replica, make_accept_mutation(instance_key, ballot, accept.decision()),
                  make_ballot_read(instance_key), reply_with_vote(replica, ballot, std::move(reply)));
}

}  // namespace tidemark::serial
