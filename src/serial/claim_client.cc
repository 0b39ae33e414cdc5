#include "serial/claim_client.h"

#include "base/concurrent_steps.h"
#include "base/counter.h"
#include "replication/partition_hash.h"
#include "serial/barrier_client.h"
#include "serial/claim_table.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;

constexpr size_t kMaxConcurrentPartCount = 1024;

const Counter kClaims("interval_claims_total", "Writes without a timestamp that claimed an uncertain arrival.");

Request make_claim_request(const clock::AssignedVersion& assigned, const std::string& mutation, bool is_conditional) {
  // Release 0.6 ignores the claim, and raises a barrier without cells.
  Request request;
  request.mutable_barrier()->set_version(encode_version(assigned.version));
  Claim& claim = *request.mutable_claim();
  claim.set_version(encode_version(assigned.version));
  claim.set_min_micros(assigned.min_version_micros);
  claim.set_connection_id(assigned.start.connection_id);
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  claim.set_partition_hash(replication::hash_written_partition(header));
  claim.set_instance_key(make_instance_key(header.store_name, header.partition_key));
  claim.set_is_conditional(is_conditional);
  if (mutation.size() <= kMaxClaimedMutationBytes) {
    claim.set_mutation(mutation);
  } else {
    add_to_footprint(*claim.mutable_footprint(), mutation);
  }
  return request;
}

// The arguments must outlive the call.
Coroutine<Outcome> claim_part(const SerialClient& client, const clock::AssignedVersion& assigned,
                              const batch::Part& part, bool is_conditional) {
  const MonotonicTime deadline = client.scheduler.get_time() + kBlockedTimeout;
  const Request request = make_claim_request(assigned, part.mutation, is_conditional);
  const replication::PartitionHash partition = request.claim().partition_hash();
  Barrier barrier = request.barrier();
  barrier.add_partitions()->set_hash(partition);
  while (true) {
    const RaisedBarrier raised = co_await await_callback<RaisedBarrier>(
        [&](auto on_done) { raise_barrier(client, part.shard_id, request, nullptr, std::move(on_done)); });
    if (raised.replies.empty()) co_return Outcome::kUnavailable;
    auto state = std::ranges::max_element(raised.replies, {}, &AcceptorReply::reservation_state)->reservation_state();
    if (state == AcceptorReply::GRANTED) {
      const absl::StatusOr<CellsByPartition> batch_cells = co_await await_callback<absl::StatusOr<CellsByPartition>>(
          [&](auto on_done) { pass_barrier(client, part.shard_id, barrier, raised, std::move(on_done)); });
      if (!batch_cells.ok()) co_return Outcome::kUnavailable;
      if (do_footprints_overlap(batch_cells->at(partition), compute_claimed_cells(request.claim())))
        state = AcceptorReply::BLOCKED;
    }
    if (state == AcceptorReply::GRANTED) co_return Outcome::kSuccess;
    if (state == AcceptorReply::OVERLOADED) co_return Outcome::kOverloaded;
    if (state != AcceptorReply::BLOCKED || client.scheduler.get_time() >= deadline) co_return Outcome::kTimeout;
    co_await sleep_for(client.scheduler, kBlockedPollInterval);
  }
}

}  // namespace

Coroutine<Outcome> claim_interval(SerialClient client, clock::AssignedVersion assigned,
                                  const std::vector<batch::Part>& parts, bool is_conditional) {
  kClaims.add_count();
  Outcome outcome = Outcome::kSuccess;
  const IndexedStep start_claim = [&](size_t index, StatusCallback on_claimed) {
    if (outcome != Outcome::kSuccess) return on_claimed(absl::OkStatus());
    start_coroutine(claim_part(client, assigned, parts[index], is_conditional),
                    [&outcome, on_claimed = std::move(on_claimed)](Outcome part_outcome) mutable {
                      if (outcome == Outcome::kSuccess) outcome = part_outcome;
                      on_claimed(absl::OkStatus());
                    });
  };
  const absl::Status status = co_await await_callback<absl::Status>(
      [&](auto on_done) { run_steps(parts.size(), kMaxConcurrentPartCount, start_claim, std::move(on_done)); });
  co_return status.ok() ? outcome : Outcome::kUnavailable;
}

}  // namespace tidemark::serial
