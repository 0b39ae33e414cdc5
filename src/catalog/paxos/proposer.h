#pragma once

#include <functional>

#include "catalog/paxos/register_client.h"

namespace tidemark::catalog {

// Decides, given the highest count ballot in the replies to a prepare, whether the request's own record may be
// accepted.
using RecordValidator = std::function<void(uint64_t count_ballot, Callback<bool> on_done)>;

struct ProposerRegions {
  RegionIndex own = 0;
  RegionIndex nearest = 0;
  RegionIndex farthest = 0;
};

// Whether `reply` answers `accept` with a vote.
bool is_vote(const AcceptRequest& accept, const absl::StatusOr<replication::CallReply>& reply);

// Runs Paxos for request.record().revision() and publishes the decided record, which may be another proposer's. Retries
// after a preemption, with randomized backoff, for a bounded time. `validate_record`, which may be null, enforces
// request.max_counted_records().
void run_proposal(const RegisterClient& client, ProposerRegions regions, RegisterKey key, ProposeRequest request,
                  RecordValidator validate_record, Callback<ProposeReply> on_done);

}  // namespace tidemark::catalog
