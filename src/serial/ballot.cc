#include "serial/ballot.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {

using replication::Outcome;
using replication::WriteResult;

void call_acceptor(const Environment& environment, ShardId shard_id, RegionIndex region, const Request& request,
                   Callback<std::optional<Vote>> on_done) {
  environment.shard_client.call_replica(
      shard_id, {region, replication::ServiceId::kSerial, request.SerializeAsString(), kAcceptorTimeout},
      [region, on_done = std::move(on_done)](const absl::StatusOr<replication::CallReply>& result) mutable {
        AcceptorReply reply;
        if (!result.ok() || !reply.ParseFromString(result->payload)) return on_done(std::nullopt);
        on_done(Vote{region, result->epoch, std::move(reply)});
      });
}

void Ballot::run_prepare(Prepare prepare, Callback<PhaseResult> on_done) {
  TIDEMARK_CHECK(phase_ == Phase::kNew, "ballot {} prepares in phase={}", version_.clock_micros, to_underlying(phase_));
  phase_ = Phase::kPreparing;
  on_done_ = std::move(on_done);
  open_call_count_ = kReplicaCount;
  Request request;
  request.set_instance_key(instance_key_);
  prepare.set_ballot(encode_version(version_));
  *request.mutable_prepare() = std::move(prepare);
  const std::shared_ptr<Ballot> handle = get_call_handle();  // A call may end before the next one starts.
  for (RegionIndex region = 0; region < kReplicaCount; ++region) send_request(region, request);
}

void Ballot::run_accept(std::string decision, Callback<PhaseResult> on_done) {
  TIDEMARK_CHECK(phase_ == Phase::kPrepared, "ballot {} proposes in phase={}", version_.clock_micros,
                 to_underlying(phase_));
  phase_ = Phase::kAccepting;
  on_done_ = std::move(on_done);
  open_call_count_ = 1;
  votes_.clear();
  accept_request_.set_instance_key(instance_key_);
  accept_request_.mutable_accept()->set_ballot(encode_version(version_));
  accept_request_.mutable_accept()->set_decision(std::move(decision));
  send_request(environment_.region, accept_request_);
}

std::shared_ptr<Ballot> Ballot::get_call_handle() {
  std::shared_ptr<Ballot> handle = call_handle_.lock();
  if (handle != nullptr) return handle;
  handle.reset(this, [self = shared_from_this()](Ballot* /*ballot*/) mutable {
    self->on_done_ = nullptr;
    self.reset();
  });
  call_handle_ = handle;
  return handle;
}

void Ballot::send_request(RegionIndex region, const Request& request) {
  call_acceptor(environment_, shard_id_, region, request,
                [self = get_call_handle(),
                 phase = request.has_prepare() ? Phase::kPreparing : Phase::kAccepting](std::optional<Vote> vote) {
                  if (self->phase_ == phase) self->handle_vote(std::move(vote));
                });
}

void Ballot::handle_vote(std::optional<Vote> vote) {
  --open_call_count_;
  if (vote) {
    merge_footprints(reserved_cells_, vote->reply.reserved_cells());
    removals_.insert(removals_.end(), vote->reply.removals().begin(), vote->reply.removals().end());
  }
  if (awaits_third_promise_ && phase_ == Phase::kPreparing) return handle_third_promise(std::move(vote));
  if (vote) {
    promised_micros_ = std::max<ClockMicros>(promised_micros_, vote->reply.promised_micros());
    if (!vote->reply.is_vote()) return finish_phase(PhaseResult::kPreempted);
    const auto other = std::ranges::find(votes_, vote->epoch, &Vote::epoch);
    if (other != votes_.end() && phase_ == Phase::kPreparing)
      return handle_promises(std::move(*other), *std::move(vote));
    if (other != votes_.end()) {
      phase_ = Phase::kCommitting;
      return poll_commit(environment_.scheduler.get_time() + kPeerCommitTimeout);
    }
    votes_.push_back(*std::move(vote));
    if (phase_ == Phase::kAccepting && votes_.size() == 1) return send_accept_to_peers(votes_.front().epoch);
  }
  if (open_call_count_ == 0) finish_phase(PhaseResult::kNoQuorum);
}

void Ballot::handle_promises(Vote first, Vote second) {
  nearest_peer_ = first.region != environment_.region ? first.region : second.region;
  if (decode_version(first.reply.accepted_ballot()) < decode_version(second.reply.accepted_ballot()))
    std::swap(first, second);
  // Only a replica that accepted a decision in time holds its closed timestamp for it. If an old decision spread and
  // that replica failed, no other could commit it, so a quorum without that replica is preferable.
  const bool is_old = decode_version(first.reply.decision_version()).clock_micros + kMaxRecentDecisionAge.count() <
                      version_.clock_micros;
  if (is_old && !first.reply.decision().empty() && second.reply.decision_version() != first.reply.decision_version() &&
      open_call_count_ > 0) {
    awaits_third_promise_ = true;
    votes_ = {std::move(first), std::move(second)};
    return;
  }
  latest_promise_ = std::move(first.reply);
  if (second.reply.decision_version() == latest_promise_.decision_version() && second.reply.decision().empty()) {
    latest_promise_.clear_decision();
  }
  finish_phase(PhaseResult::kSuccess);
}

void Ballot::handle_third_promise(std::optional<Vote> vote) {
  if (vote && vote->reply.is_vote() && vote->epoch == votes_.front().epoch) votes_.front() = *std::move(vote);
  handle_promises(std::move(votes_.front()), std::move(votes_.back()));
}

void Ballot::send_accept_to_peers(uint64_t first_vote_epoch) {
  open_call_count_ = kReplicaCount - 1;
  for (RegionIndex region = 0; region < kReplicaCount; ++region) {
    if (region == environment_.region) continue;
    Accept& accept = *accept_request_.mutable_accept();
    region == nearest_peer_ ? accept.set_first_vote_epoch(first_vote_epoch) : accept.clear_first_vote_epoch();
    send_request(region, accept_request_);
  }
}

// The store holds only what is durable on two replicas, so the commit record proves the commit.
void Ballot::poll_commit(MonotonicTime fallback_time) {
  if (phase_ != Phase::kCommitting) return;
  if (environment_.scheduler.get_time() >= fallback_time) return commit_decision();
  environment_.store.read_rows(
      shard_id_, make_ballot_read(instance_key_),
      [self = get_call_handle(), fallback_time](const absl::StatusOr<std::string>& rows) {
        const absl::StatusOr<InstanceState> state = decode_instance(rows);
        if (state.ok() && state->committed_version == decode_version(self->accept_request_.accept().decision())) {
          return self->finish_phase(PhaseResult::kSuccess);
        }
        self->environment_.scheduler.schedule_task(kCommitPollInterval,
                                                   [self, fallback_time] { self->poll_commit(fallback_time); });
      });
}

void Ballot::commit_decision() {
  const std::string& decision = accept_request_.accept().decision();
  environment_.shard_client.write_mutation(
      shard_id_, make_commit_request(decision),
      [this, self = get_call_handle(), version = decode_version(decision)](const WriteResult& result) {
        if (result.outcome != Outcome::kFenced) {
          return finish_phase(result.outcome == Outcome::kSuccess ? PhaseResult::kSuccess : PhaseResult::kNoQuorum);
        }
        // Without a commit record, the acceptors would hold back their closed timestamps.
        environment_.shard_client.write_mutation(
            shard_id_, make_commit_request(make_decision(instance_key_, version, {}, {})),
            [self](const WriteResult& /*result*/) { self->finish_phase(PhaseResult::kFenced); });
      });
}

void Ballot::finish_phase(PhaseResult result) {
  phase_ = phase_ == Phase::kPreparing && result == PhaseResult::kSuccess ? Phase::kPrepared : Phase::kFinished;
  std::exchange(on_done_, nullptr)(result);
}

}  // namespace tidemark::serial
