#include "serial/claim_client.h"

#include "base/concurrent_steps.h"
#include "base/counter.h"
#include "replication/partition_hash.h"
#include "serial/acceptor_quorum.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;

// A larger mutation is claimed by its footprint, so it also conflicts with writes that commute with it.
constexpr size_t kMaxClaimedMutationBytes = size_t{64} << 10;
constexpr size_t kMaxConcurrentPartCount = 1024;

const Counter kClaims("interval_claims_total", "Writes without a timestamp that claimed an uncertain arrival.");

Request make_claim_request(const clock::AssignedVersion& assigned, const std::string& mutation, bool is_conditional) {
  // Release 0.6 ignores the claim, and answers the probe of an unused instance.
  static const Request kProbe = make_probe_request(make_instance_key({}, {}));
  Request request = kProbe;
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
  while (true) {
    const std::vector<AcceptorReply> replies = co_await await_callback<std::vector<AcceptorReply>>([&](auto on_done) {
      call_acceptor_quorum(client, part.shard_id, make_claim_request(assigned, part.mutation, is_conditional), nullptr,
                           std::move(on_done));
    });
    if (replies.empty()) co_return Outcome::kUnavailable;
    const auto state = std::ranges::max_element(replies, {}, &AcceptorReply::reservation_state)->reservation_state();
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
