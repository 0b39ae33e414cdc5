#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/version.h"
#include "serial/environment.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

struct Vote {
  RegionIndex region = 0;
  uint64_t epoch = 0;
  AcceptorReply reply;
};

// Sends a prepare or an accept to one acceptor. Yields nullopt if it does not answer.
void call_acceptor(const Environment& environment, ShardId shard_id, RegionIndex region, const Request& request,
                   Callback<std::optional<Vote>> on_done);

enum class PhaseResult : uint8_t {
  kSuccess,
  kPreempted,  // An acceptor has promised a higher ballot.
  kNoQuorum,
  kFenced,  // The decision's store was dropped or truncated.
};

// The two Paxos phases of one ballot, each of which takes one round trip to the nearest peer. Runs on a replica.
class Ballot : public std::enable_shared_from_this<Ballot> {
 public:
  Ballot(const Environment& environment, ShardId shard_id, std::string instance_key, TenantId tenant_id,
         const Version& version)
      : environment_(environment), shard_id_(shard_id), instance_key_(std::move(instance_key)), version_(version) {
    accept_request_.mutable_accept()->set_tenant_id(to_underlying(tenant_id));
  }

  // Sets the ballot of `prepare`.
  void run_prepare(Prepare prepare, Callback<PhaseResult> on_done);

  // Has `decision` chosen and committed. The local acceptor votes first, so the nearest peer learns the choice with its
  // own vote, and its commit arrives together with that vote. Call it once, after a successful run_prepare.
  void run_accept(std::string decision, Callback<PhaseResult> on_done);

  [[nodiscard]] const Version& get_version() const { return version_; }
  // After run_prepare: the promise with the highest accepted ballot.
  [[nodiscard]] const AcceptorReply& get_latest_promise() const { return latest_promise_; }
  // After run_prepare: what the promises report as reserved.
  [[nodiscard]] const Footprint& get_reserved_cells() const { return reserved_cells_; }
  [[nodiscard]] const std::vector<AcceptorReply::Removal>& get_removals() const { return removals_; }
  // The clock reading of the highest ballot that an acceptor has reported.
  [[nodiscard]] ClockMicros get_promised_micros() const { return promised_micros_; }

 private:
  enum class Phase : uint8_t { kNew, kPreparing, kPrepared, kAccepting, kCommitting, kFinished };

  // Held by every open call. The last one releases `on_done_`, which may own this ballot, also if the calls are
  // discarded.
  std::shared_ptr<Ballot> get_call_handle();
  void send_request(RegionIndex region, const Request& request);
  void handle_vote(std::optional<Vote> vote);
  void handle_promises(Vote first, Vote second);
  void handle_third_promise(std::optional<Vote> vote);
  void send_accept_to_peers(uint64_t first_vote_epoch);
  void poll_commit(MonotonicTime fallback_time);
  void commit_decision();
  void finish_phase(PhaseResult result);

  const Environment& environment_;
  const ShardId shard_id_;
  const std::string instance_key_;
  const Version version_;
  ClockMicros promised_micros_ = version_.clock_micros;
  AcceptorReply latest_promise_;
  Footprint reserved_cells_;
  std::vector<AcceptorReply::Removal> removals_;
  RegionIndex nearest_peer_ = 0;
  Request accept_request_;

  // Of the current phase.
  Phase phase_ = Phase::kNew;
  Callback<PhaseResult> on_done_;
  std::weak_ptr<Ballot> call_handle_;
  std::vector<Vote> votes_;
  bool awaits_third_promise_ = false;  // To replace the first of votes_.
  size_t open_call_count_ = 0;
};

}  // namespace tidemark::serial
