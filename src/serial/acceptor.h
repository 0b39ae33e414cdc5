// Like the catalog's acceptor, this one keeps no vote in memory: it merges each ballot into the instance's rows, and
// votes if that ballot is still the highest once the write is durable. It never votes for a ballot at or below the
// replica's closed timestamp, because a higher promise may have been purged.
#pragma once

#include <string>

#include "replication/shard_client.h"
#include "serial/barrier_table.h"
#include "serial/environment.h"
#include "serial/reservation_table.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

// What the acceptors of one event loop keep in memory.
struct AcceptorTables {
  const Environment& environment;
  ReservationTable reservations{environment.scheduler, kReplicaCount* environment.budget_bytes};
  BarrierTable barriers{environment.scheduler, kReplicaCount* environment.budget_bytes};
};

// To the peers of `replica`, which is in `region`.
Duration get_max_round_trip(const replication::LocalReplica& replica, RegionIndex region);

// Each passes a serialized AcceptorReply to `reply`.
void handle_prepare(replication::LocalReplica& replica, AcceptorTables& tables, const std::string& instance_key,
                    const Prepare& prepare, Callback<std::string> reply);
void handle_accept(replication::LocalReplica& replica, const std::string& instance_key, const Accept& accept,
                   Callback<std::string> reply);

// As handle_prepare for kProbeBallot, without a write. It misses the promises that are still being logged.
void handle_probe(replication::LocalReplica& replica, const std::string& instance_key, Callback<std::string> reply);

// Adds or releases request.reservation, with its barrier. Each promise is either reported to it, or reports it.
void handle_reservation(replication::LocalReplica& replica, AcceptorTables& tables, Request request,
                        Callback<std::string> reply);

// Answers with a reservation_state, and with a position if that is GRANTED. Does not answer if the replica may lack a
// barrier from the interval of the claim.
void handle_claim(replication::LocalReplica& replica, AcceptorTables& tables, Request request,
                  Callback<std::string> reply);

// For the barrier of a ballot.
void handle_barrier(replication::LocalReplica& replica, AcceptorTables& tables, Request request,
                    Callback<std::string> reply);

}  // namespace tidemark::serial
