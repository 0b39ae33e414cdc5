#include "serial/acceptor.h"

#include <memory>

#include "base/concurrent_steps.h"
#include "batch/intent.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"

namespace tidemark::serial {
namespace {

using replication::LocalReplica;

constexpr size_t kMaxConcurrentReadCount = 16;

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

// Adds the position of the silent replica's stream to `answer`, if that can be sealed.
void seal_silent_stream(LocalReplica& replica, const Barrier& barrier, const std::shared_ptr<AcceptorReply>& answer,
                        Task on_done) {
  if (!barrier.has_silent_region() || barrier.silent_region() >= kReplicaCount) return on_done();
  replica.seal_stream(barrier.silent_region(), decode_version(barrier.version()).clock_micros,
                      [answer, region = barrier.silent_region(),
                       on_done = std::move(on_done)](std::optional<replication::Sequence> sequence) mutable {
                        if (sequence) {
                          answer->mutable_position()->set_sealed_region(region);
                          answer->mutable_position()->set_sealed_sequence(*sequence);
                        }
                        on_done();
                      });
}

// Each write that the origin accepts is either up to the position, or is judged by the barrier, which the tables hold.
void report_position(LocalReplica& replica, const AcceptorTables& tables, const Barrier& barrier,
                     const std::shared_ptr<AcceptorReply>& answer, Task on_done) {
  std::vector<replication::PartitionHash> partitions{batch::hash_intent_partition()};
  for (const Barrier::Partition& partition : barrier.partitions()) partitions.push_back(partition.hash());
  StreamPosition& position = *answer->mutable_position();
  if (const auto sequence = replica.find_stream_position(partitions)) position.set_sequence(*sequence);
  position.set_clock_micros(tables.environment.read_clock().value_or(0));
  position.set_closed_micros(replica.get_closed_micros());
  for (const RegionIndex region : replication::get_other_regions(tables.environment.region)) {
    if (!replica.is_peer_voting(region)) position.add_absent_regions(region);
  }
  position.set_max_round_trip_micros(get_max_round_trip(replica, tables.environment.region) /
                                     std::chrono::microseconds(1));
  seal_silent_stream(replica, barrier, answer, std::move(on_done));
}

void raise_local_barrier(LocalReplica& replica, AcceptorTables& tables, Request request,
                         const std::shared_ptr<AcceptorReply>& answer, Task on_done) {
  const ClockMicros version_micros = decode_version(request.barrier().version()).clock_micros;
  replica.log_barrier(version_micros, [&replica, &tables, answer, version_micros, request = std::move(request),
                                       on_done = std::move(on_done)]() mutable {
    if (!request.barrier().is_list_edit()) {
      tables.reservations.remove_closed_reservations(replica.get_shard_id(), replica.get_closed_micros());
      tables.reservations.find_reserved_cells(replica.get_shard_id(), request.instance_key(), version_micros,
                                              {.has_lower_writes = true}, *answer->mutable_reserved_cells());
      tables.barriers.get_claims().find_claimed_cells(replica.get_shard_id(), request.barrier(),
                                                      *answer->mutable_reserved_cells());
      tables.barriers.report_overtaken_claims(replica.get_shard_id(), request.barrier(), *answer);
    } else if (tables.barriers.get_claims().refuses_edit(replica.get_shard_id(), request.barrier())) {
      answer->set_reservation_state(AcceptorReply::OVERTAKEN);
      return on_done();
    }
    tables.barriers.add_barrier(replica.get_shard_id(), request.barrier(), answer->reserved_cells());
    report_position(replica, tables, request.barrier(), answer, std::move(on_done));
  });
}

// A promise that this read misses is not durable yet, and collects the reservations once it is.
void report_promises(LocalReplica& replica, Reservation reservation, const std::shared_ptr<AcceptorReply>& answer,
                     Callback<std::string> reply) {
  const size_t partition_count = reservation.partitions().size();
  auto read_promise = [&replica, answer, reservation = std::move(reservation)](size_t index, StatusCallback on_read) {
    const Reservation::Partition& partition = reservation.partitions(static_cast<int>(index));
    replica.read_local(
        make_ballot_read(partition.instance_key()),
        [answer, index, version_micros = reservation.version_micros(), reads_cells = partition.has_read_footprint(),
         on_read = std::move(on_read)](const absl::StatusOr<std::string>& rows) mutable {
          const absl::StatusOr<InstanceState> state = decode_instance(rows);
          if (!state.ok()) return on_read(state.status());
          const ClockMicros promised_micros = state->promised_ballot.clock_micros;
          if (promised_micros >= version_micros ||
              (reads_cells && promised_micros > state->committed_version.clock_micros)) {
            AcceptorReply::Promise& promise = *answer->add_promises();
            promise.set_partition_index(static_cast<uint32_t>(index));
            promise.set_promised_micros(promised_micros);
          }
          on_read(absl::OkStatus());
        });
  };
  run_steps(partition_count, kMaxConcurrentReadCount, std::move(read_promise),
            [answer, reply = std::move(reply)](const absl::Status& status) mutable {
              if (status.ok()) reply(answer->SerializeAsString());
            });
}

void find_reserved_cells(const LocalReplica& replica, AcceptorTables& tables, const std::string& instance_key,
                         const Prepare& prepare, Footprint& cells) {
  const ShardId shard_id = replica.get_shard_id();
  const ClockMicros ballot_micros = decode_version(prepare.ballot()).clock_micros;
  tables.reservations.remove_closed_reservations(shard_id, replica.get_closed_micros());
  // A barrier reports the lower writes, and may wait for them.
  tables.reservations.find_reserved_cells(
      shard_id, instance_key, ballot_micros,
      {.has_lower_writes = !prepare.has_partition_hash(), .has_higher_readers = true}, cells);
  if (prepare.has_partition_hash()) {
    tables.barriers.find_edited_cells(shard_id, prepare.partition_hash(), ballot_micros,
                                      replica.get_inherited_barrier_micros(), cells);
  } else if (tables.environment.format_gate.is_active(format::kFormat5)) {
    // The proposer would rely on the check after each write, which this replica no longer triggers.
    add_partition_to_footprint(cells);
  }
}

}  // namespace

Duration get_max_round_trip(const LocalReplica& replica, RegionIndex region) {
  const auto [first, second] = replication::get_other_regions(region);
  return std::max(replica.get_round_trip(first), replica.get_round_trip(second));
}

void handle_probe(LocalReplica& replica, const std::string& instance_key, Callback<std::string> reply) {
  read_state(replica, make_ballot_read(instance_key), reply_with_vote(replica, kProbeBallot, std::move(reply)));
}

void handle_prepare(LocalReplica& replica, AcceptorTables& tables, const std::string& instance_key,
                    const Prepare& prepare, Callback<std::string> reply) {
  const Version ballot = decode_version(prepare.ballot());
  write_then_read(
      replica, make_promise_mutation(instance_key, ballot), make_decision_read(instance_key),
      [&replica, &tables, instance_key, prepare, ballot, reply = std::move(reply)](InstanceState state) mutable {
        AcceptorReply promise = cast_vote(replica, state, ballot);
        find_reserved_cells(replica, tables, instance_key, prepare, *promise.mutable_reserved_cells());
        // An edit whose barrier follows this report finds the promise, and checks the ballot's decision.
        if (prepare.has_first_removal_micros()) {
          tables.barriers.report_removals(replica.get_shard_id(), prepare.partition_hash(),
                                          prepare.first_removal_micros(), replica.get_inherited_barrier_micros(),
                                          promise);
        }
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

void handle_reservation(LocalReplica& replica, AcceptorTables& tables, Request request, Callback<std::string> reply) {
  const ShardId shard_id = replica.get_shard_id();
  const auto answer = std::make_shared<AcceptorReply>();
  Reservation& reservation = *request.mutable_reservation();
  if (reservation.partitions().empty()) {
    tables.reservations.remove_reservation(shard_id, reservation);
    if (!reservation.has_effect()) tables.barriers.remove_barrier(shard_id, request.barrier());
    return reply({});
  }
  tables.reservations.remove_closed_reservations(shard_id, replica.get_closed_micros());
  answer->set_reservation_state(tables.barriers.get_claims().refuses_reservation(shard_id, reservation)
                                    ? AcceptorReply::OVERTAKEN
                                    : tables.reservations.add_reservation(shard_id, reservation));
  if (answer->reservation_state() == AcceptorReply::BLOCKED) replica.request_closed_timestamp();
  if (!request.has_barrier() || answer->reservation_state() != AcceptorReply::GRANTED)
    return report_promises(replica, std::move(reservation), answer, std::move(reply));
  auto on_raised = [&replica, answer, reservation = std::move(reservation), reply = std::move(reply)]() mutable {
    report_promises(replica, std::move(reservation), answer, std::move(reply));
  };
  raise_local_barrier(replica, tables, std::move(request), answer, std::move(on_raised));
}

void handle_claim(LocalReplica& replica, AcceptorTables& tables, Request request, Callback<std::string> reply) {
  const Claim& claim = request.claim();
  if (!claim.mutation().empty() && !is_well_formed_mutation(claim.mutation())) return;
  // The other two acceptors know the barriers that preceded this process or replica.
  if (claim.min_micros() <= replica.get_inherited_barrier_micros()) return;
  const auto answer = std::make_shared<AcceptorReply>();
  answer->set_reservation_state(tables.barriers.add_claim(replica.get_shard_id(), claim));
  // Otherwise both could be refused. If that write fails, its barrier no longer refuses the claim.
  if (tables.reservations.blocks_claim(replica.get_shard_id(), claim))
    answer->set_reservation_state(AcceptorReply::BLOCKED);
  if (answer->reservation_state() != AcceptorReply::GRANTED) return reply(answer->SerializeAsString());
  Barrier barrier = std::move(*request.mutable_barrier());
  barrier.add_partitions()->set_hash(claim.partition_hash());
  replica.log_barrier(decode_version(claim.version()).clock_micros,
                      [&replica, &tables, answer, barrier = std::move(barrier), reply = std::move(reply)]() mutable {
                        report_position(replica, tables, barrier, answer, [answer, reply = std::move(reply)]() mutable {
                          reply(answer->SerializeAsString());
                        });
                      });
}

void handle_barrier(LocalReplica& replica, AcceptorTables& tables, Request request, Callback<std::string> reply) {
  const auto answer = std::make_shared<AcceptorReply>();
  raise_local_barrier(replica, tables, std::move(request), answer,
                      [answer, reply = std::move(reply)]() mutable { reply(answer->SerializeAsString()); });
}

}  // namespace tidemark::serial
