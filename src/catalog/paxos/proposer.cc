#include "catalog/paxos/proposer.h"

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "catalog/paxos/paxos_timeouts.h"
#include "catalog/paxos/quorum_call.h"
#include "catalog/paxos/register_rows.h"

namespace tidemark::catalog {
namespace {

// How long the accept for the nearest peer waits for the proposer's own vote.
constexpr Duration kOwnVoteTimeout = std::chrono::milliseconds(15);
// How long a proposer polls for that peer's row, which follows its vote by two syncs.
constexpr Duration kPeerPublicationTimeout = std::chrono::milliseconds(25);
constexpr Duration kPublicationPollInterval = std::chrono::milliseconds(1);

class Proposer : public std::enable_shared_from_this<Proposer> {
 public:
  Proposer(const RegisterClient& client, ProposerRegions regions, RegisterKey key, ProposeRequest request,
           RecordValidator validate_record, Callback<ProposeReply> on_done)
      : client_(client),
        regions_(regions),
        key_(std::move(key)),
        request_(std::move(request)),
        validate_record_(std::move(validate_record)),
        on_done_(std::move(on_done)),
        deadline_(client.get_scheduler().get_time() + kProposalTimeout) {
    ballot_.set_revision(request_.record().revision());
    ballot_.set_proposer_id(client.get_scheduler().generate_random());
  }

  void start_proposal() {
    if (!request_.uses_first_ballot()) return send_prepare();
    ballot_.set_proposer_id(1);
    send_accept(request_.record().SerializeAsString());
  }

 private:
  using Replies = absl::StatusOr<Quorum<AcceptorReply>>;

  void send_prepare() {
    ballot_.set_round(ballot_.round() + 1);
    PaxosRequest request = make_paxos_request(key_);
    *request.mutable_prepare()->mutable_ballot() = ballot_;
    request.mutable_prepare()->set_parent_name(request_.parent_name());
    call_quorum<AcceptorReply>(client_, request, [self = shared_from_this()](const Replies& replies) {
      if (self->check_votes(replies)) self->handle_promises(*replies);
    });
  }

  // Returns whether the quorum voted for ballot_. Otherwise it has scheduled the next round or ended the proposal.
  bool check_votes(const Replies& replies) {
    if (!replies.ok()) {
      on_done_({});  // The caller tries another replica, which may reach a quorum.
      return false;
    }
    const auto [lowest, highest] = std::minmax(
        {convert_to_version((*replies)[0].promised_ballot()), convert_to_version((*replies)[1].promised_ballot())});
    // A peer that has not voted reports no ballot.
    if (lowest == highest && highest == convert_to_version(ballot_)) return true;
    Scheduler& scheduler = client_.get_scheduler();
    // After the first ballot, the caller turns to the replica at which the competing proposals meet.
    if (request_.uses_first_ballot() || get_ballot_revision(highest) != ballot_.revision() ||
        scheduler.get_time() >= deadline_) {
      on_done_({});
      return false;
    }
    ballot_.set_round(highest.logical_counter);
    scheduler.schedule_task(choose_backoff(scheduler, ballot_.round()),
                            [self = shared_from_this()] { self->send_prepare(); });
    return false;
  }

  void handle_promises(const Quorum<AcceptorReply>& replies) {
    const AcceptorReply& highest =
        *std::max_element(replies.begin(), replies.end(), [](const AcceptorReply& left, const AcceptorReply& right) {
          return convert_to_version(left.accepted_ballot()) < convert_to_version(right.accepted_ballot());
        });
    // A value that may be decided is completed whatever the parent's revision is: its own prepare checked that.
    if (highest.accepted_ballot().revision() == ballot_.revision()) return send_accept(highest.accepted_record());
    const uint64_t parent_revision = std::max(replies[0].parent_revision(), replies[1].parent_revision());
    if (parent_revision > request_.parent_revision()) {
      ProposeReply conflict;
      conflict.set_result(ProposeReply::RESULT_PARENT_CHANGED);
      conflict.set_parent_revision(parent_revision);
      conflict.set_is_quorum_maximum(true);
      return on_done_(std::move(conflict));
    }
    if (!validate_record_) return send_accept(request_.record().SerializeAsString());
    validate_record_(std::max(replies[0].count_ballot(), replies[1].count_ballot()),
                     [self = shared_from_this()](bool is_valid) {
                       is_valid ? self->send_accept(self->request_.record().SerializeAsString()) : self->on_done_({});
                     });
  }

  void send_accept(const std::string& record) {
    if (!reply_.mutable_record()->ParseFromString(record)) return on_done_({});
    TIDEMARK_CHECK(reply_.record().revision() == ballot_.revision(), "record revision={} in a ballot of revision={}",
                   reply_.record().revision(), ballot_.revision());
    const auto request = std::make_shared<PaxosRequest>(make_paxos_request(key_));
    *request->mutable_accept()->mutable_ballot() = ballot_;
    request->mutable_accept()->set_record(record);
    const QuorumCollector collect_vote = collect_quorum(parse_replies<AcceptorReply>(
        [self = shared_from_this()](const Replies& replies) { self->handle_accept_votes(replies); }));
    // With the own vote, the nearest peer can publish the record, which saves a round trip.
    const auto call_nearest = [client = client_, region = regions_.nearest, request, collect_vote,
                               is_called = std::make_shared<bool>(false)](std::optional<uint64_t> first_vote_epoch) {
      if (std::exchange(*is_called, true)) return;
      PaxosRequest second_request = *request;
      if (first_vote_epoch) second_request.mutable_accept()->set_first_vote_epoch(*first_vote_epoch);
      call_acceptor(client, region, second_request, collect_vote);
    };
    client_.get_scheduler().schedule_task(kOwnVoteTimeout, [call_nearest] { call_nearest(std::nullopt); });
    call_acceptor(client_, regions_.farthest, *request, collect_vote);
    call_acceptor(client_, regions_.own, *request,
                  [request, collect_vote, call_nearest](absl::StatusOr<replication::CallReply> reply) {
                    call_nearest(is_vote(request->accept(), reply) ? std::optional(reply->epoch) : std::nullopt);
                    collect_vote(std::move(reply));
                  });
  }

  // The proposer publishes too, so that the row reaches the third replica no later than the statement's next step.
  void handle_accept_votes(const Replies& replies) {
    if (!check_votes(replies)) return;
    const bool is_peer_publishing = std::ranges::any_of(*replies, &AcceptorReply::is_publishing);
    client_.get_shard_client().write_mutation(
        get_register_shard(key_), {.mutation = make_publish_mutation(key_, reply_.record())},
        [self = shared_from_this()](const replication::WriteResult& result) {
          self->finish_publication(result.outcome == replication::Outcome::kSuccess);
        });
    if (is_peer_publishing) await_peer_row(client_.get_scheduler().get_time() + kPeerPublicationTimeout);
  }

  // A replica shows only committed rows.
  void await_peer_row(MonotonicTime deadline) {
    client_.read_register(key_, replication::ReadLevel::kLocal,
                          [this, self = shared_from_this(), deadline](const absl::StatusOr<RegisterRecord>& record) {
                            if (record.ok() && record->revision() >= ballot_.revision())
                              return finish_publication(true);
                            Scheduler& scheduler = client_.get_scheduler();
                            if (!on_done_ || scheduler.get_time() >= deadline) return;
                            scheduler.schedule_task(kPublicationPollInterval,
                                                    [self, deadline] { self->await_peer_row(deadline); });
                          });
  }

  void finish_publication(bool is_published) {
    if (!on_done_) return;
    reply_.set_result(ProposeReply::RESULT_PUBLISHED);
    std::exchange(on_done_, nullptr)(is_published ? std::move(reply_) : ProposeReply());
  }

  RegisterClient client_;
  ProposerRegions regions_;
  RegisterKey key_;
  ProposeRequest request_;
  RecordValidator validate_record_;
  Callback<ProposeReply> on_done_;
  MonotonicTime deadline_;
  Ballot ballot_;
  ProposeReply reply_;
};

}  // namespace

bool is_vote(const AcceptRequest& accept, const absl::StatusOr<replication::CallReply>& reply) {
  AcceptorReply state;
  return reply.ok() && state.ParseFromString(reply->payload) &&
         convert_to_version(state.promised_ballot()) == convert_to_version(accept.ballot());
}

void run_proposal(const RegisterClient& client, ProposerRegions regions, RegisterKey key, ProposeRequest request,
                  RecordValidator validate_record, Callback<ProposeReply> on_done) {
  std::make_shared<Proposer>(client, regions, std::move(key), std::move(request), std::move(validate_record),
                             std::move(on_done))
      ->start_proposal();
}

}  // namespace tidemark::catalog
