// The coordinator's side of RegisterClient::update_register.
//
// It runs the updater on the nearest replica's record and asks a replica to propose the result as the next revision.
// That request is a compare-and-set, so a duplicate or a late copy has no effect. A strong read runs at the same time;
// only an update that ends without a change of its own waits for it.

#include <fmt/format.h>

#include <limits>
#include <memory>

#include "base/check.h"
#include "base/concurrent_steps.h"
#include "catalog/paxos/paxos_timeouts.h"
#include "catalog/paxos/quorum_call.h"
#include "catalog/paxos/register_client.h"

namespace tidemark::catalog {
namespace {

using replication::ReadLevel;

// The margin above the limit of a definition is for the fields that drops, truncations and restores add.
constexpr size_t kMaxValueBytes = (size_t{1} << 20) + (size_t{16} << 10);

void keep_later_record(RegisterRecord& known, RegisterRecord candidate) {
  if (candidate.revision() > known.revision()) known = std::move(candidate);
}

class UpdateOperation : public std::enable_shared_from_this<UpdateOperation> {
 public:
  UpdateOperation(const RegisterClient& client, RegisterUpdate update, UpdateCallback on_done)
      : client_(client),
        update_(std::move(update)),
        on_done_(std::move(on_done)),
        update_id_(client.get_scheduler().generate_random() | 1),
        deadline_(client.get_scheduler().get_time() + kUpdateTimeout) {}

  void start_update() {
    is_busy_ = true;
    read_current_records();
    if (!on_done_) return;
    read_records(ReadLevel::kLocal,
                 [self = shared_from_this()](const absl::Status& /*status*/) { self->resume_update(); });
  }

 private:
  [[nodiscard]] RegisterKey get_parent_key() const { return {update_.key.partition, update_.parent_name}; }

  // Merges the register into record_ and its parent into parent_.
  void read_records(ReadLevel level, Callback<absl::Status> on_done) {
    const auto read_record = [self = shared_from_this(), level](size_t index, StatusCallback on_read) {
      const bool is_parent = index == 1;
      self->client_.read_register(
          is_parent ? self->get_parent_key() : self->update_.key, level,
          [self, is_parent, on_read = std::move(on_read)](const absl::StatusOr<RegisterRecord>& record) mutable {
            if (record.ok()) keep_later_record(is_parent ? self->parent_ : self->record_, *record);
            on_read(record.status());
          });
    };
    const size_t read_count = update_.parent_name.empty() ? 1 : 2;
    run_steps(read_count, read_count, read_record, std::move(on_done));
  }

  void read_current_records() {
    read_records(ReadLevel::kStrong, [self = shared_from_this()](const absl::Status& status) {
      if (!self->on_done_) return;
      if (status.ok()) {
        self->is_current_ = true;
        return self->evaluate_records();
      }
      // A proposal that is under way may still find a quorum, so only the deadline ends it.
      if (self->is_expired() || (self->proposed_revision_ == 0 && !absl::IsDeadlineExceeded(status))) {
        return self->fail_update(status);
      }
      Scheduler& scheduler = self->client_.get_scheduler();
      scheduler.schedule_task(choose_backoff(scheduler, 3), [self] { self->read_current_records(); });
    });
  }

  void resume_update() {
    is_busy_ = false;
    evaluate_records();
  }

  void evaluate_records() {
    if (is_busy_ || !on_done_) return;
    if (proposed_revision_ != 0 && record_.revision() >= proposed_revision_) {
      const uint64_t age = record_.revision() - proposed_revision_;
      if (age >= static_cast<uint64_t>(record_.update_ids_size())) {
        return fail_update(absl::DeadlineExceededError("too many later changes followed"));
      }
      if (record_.update_ids(record_.update_ids_size() - 1 - static_cast<int>(age)) == update_id_) {
        return finish_update(UpdateResult{true, record_, FirstBallot(proposed_revision_)});
      }
      proposed_revision_ = 0;
    }
    const absl::StatusOr<std::optional<RegisterChange>> change = run_updater();
    const bool has_change = change.ok() && change->has_value();
    if (!has_change && proposed_revision_ == 0) {
      if (!is_current_) return;
      return change.ok() ? finish_update(UpdateResult{false, record_}) : finish_update(change.status());
    }
    if (is_expired()) return fail_update(absl::DeadlineExceededError("no proposal was decided in time"));
    // Without a change, an earlier proposal must be ruled out before the update can report that nothing happened.
    send_proposal(has_change ? make_request(**change, update_id_)
                             : make_request({record_.value(), record_.is_counted()}, /*update_id=*/0));
  }

  absl::StatusOr<std::optional<RegisterChange>> run_updater() {
    absl::StatusOr<std::optional<RegisterChange>> result = update_.updater(record_, parent_);
    if (!result.ok()) return result;
    const std::optional<RegisterChange>& change = *result;
    if (!change) return result;
    if (change->value.size() > kMaxValueBytes) {
      return absl::ResourceExhaustedError(
          fmt::format("the definition would take {} bytes; the limit is {}", change->value.size(), kMaxValueBytes));
    }
    if (change->max_counted_records && change->max_counted_records == exceeded_count_ &&
        parent_.revision() == exceeded_parent_revision_) {
      return absl::OutOfRangeError(fmt::format("the limit of {} is reached", exceeded_count_.value_or(0)));
    }
    return result;
  }

  // Whether parent_ includes every revision of the parent that preceded a quorum's promises for `revision`. A listing
  // for a later one finds those promises and settles `revision`, so it need not restart the proposal.
  [[nodiscard]] bool is_parent_validated(uint64_t revision) const {
    return revision == promised_revision_ && parent_.revision() >= required_parent_revision_;
  }

  [[nodiscard]] ProposeRequest make_request(const RegisterChange& change, uint64_t update_id) const {
    ProposeRequest request;
    RegisterRecord& record = *request.mutable_record() = record_;
    record.set_revision(record_.revision() + 1);
    record.set_value(change.value);
    record.set_is_counted(change.is_counted);
    if (change.pending_steps) record.set_pending_steps(*change.pending_steps);
    record.add_update_ids(update_id);
    if (record.update_ids_size() > kMaxUpdateIdCount) record.mutable_update_ids()->erase(record.update_ids().begin());
    request.set_priority(update_.priority);
    if (update_id == 0) return request;
    request.set_parent_name(update_.parent_name);
    request.set_parent_revision(is_parent_validated(record.revision()) ? std::numeric_limits<uint64_t>::max()
                                                                       : parent_.revision());
    if (change.max_counted_records) request.set_max_counted_records(*change.max_counted_records);
    return request;
  }

  void send_proposal(const ProposeRequest& proposal) {
    TIDEMARK_CHECK(!is_busy_ && (proposed_revision_ == 0 || proposed_revision_ == proposal.record().revision()),
                   "revision={} is proposed while revision={} is undecided", proposal.record().revision(),
                   proposed_revision_);
    is_busy_ = true;
    const uint64_t earlier_revision = std::exchange(proposed_revision_, proposal.record().revision());
    proposed_parent_revision_ = parent_.revision();
    PaxosRequest request = make_paxos_request(update_.key);
    *request.mutable_propose() = proposal;
    uses_first_ballot_ = update_.first_ballot.try_use(proposed_revision_);
    request.mutable_propose()->set_uses_first_ballot(uses_first_ballot_);
    // All nodes try the replicas in the same order, so their proposals meet at one of them.
    const auto replica = uses_first_ballot_ ? update_.region : static_cast<RegionIndex>(failure_count_ % kReplicaCount);
    const Duration timeout = kProposeTimeoutStep * (1 + failure_count_ / 2);
    client_.get_shard_client().call_replica(
        get_register_shard(update_.key),
        {replica, replication::ServiceId::kPaxos, request.SerializeAsString(), timeout},
        [self = shared_from_this(), proposal, earlier_revision](const absl::StatusOr<replication::CallReply>& result) {
          ProposeReply reply;
          if (!result.ok() || !reply.ParseFromString(result->payload)) reply.Clear();
          self->handle_reply(proposal, earlier_revision, std::move(reply));
        });
  }

  void handle_reply(const ProposeRequest& proposal, uint64_t earlier_revision, ProposeReply reply) {
    switch (reply.result()) {
      case ProposeReply::RESULT_PUBLISHED:
        keep_later_record(record_, std::move(*reply.mutable_record()));
        return resume_update();
      case ProposeReply::RESULT_PARENT_CHANGED:
        if (reply.is_quorum_maximum() && promised_revision_ != proposal.record().revision()) {
          promised_revision_ = proposal.record().revision();
          required_parent_revision_ = reply.parent_revision();
        }
        return refresh_parent(reply.parent_revision());
      case ProposeReply::RESULT_COUNT_EXCEEDED:
        proposed_revision_ = earlier_revision;
        if (proposal.has_max_counted_records()) {
          exceeded_count_ = proposal.max_counted_records();
          exceeded_parent_revision_ = proposed_parent_revision_;
        }
        return resume_update();
      case ProposeReply::RESULT_DEFERRED:
        return resume_after(kDeferredRetryDelay);
      default:
        return uses_first_ballot_ ? resume_update() : retry_proposal();
    }
  }

  void refresh_parent(uint64_t revision) {
    // The reply may concern a concurrent request, whose proposal this one shared.
    if (update_.parent_name.empty() || parent_.revision() >= revision) return resume_update();
    client_.settle_revision(get_parent_key(), revision,
                            [self = shared_from_this()](absl::StatusOr<UpdateResult> result) {
                              if (!result.ok()) return self->retry_proposal();
                              keep_later_record(self->parent_, std::move(result->record));
                              self->resume_update();
                            });
  }

  void retry_proposal() {
    ++failure_count_;
    Scheduler& scheduler = client_.get_scheduler();
    const bool has_tried_all = failure_count_ % kReplicaCount == 0;
    resume_after(has_tried_all ? choose_backoff(scheduler, failure_count_) : Duration::zero());
  }

  void resume_after(Duration delay) {
    client_.get_scheduler().schedule_task(delay, [self = shared_from_this()] {
      // The nearest replica may have a later revision than the one that is being proposed.
      self->read_records(ReadLevel::kLocal, [self](const absl::Status& /*status*/) { self->resume_update(); });
    });
  }

  [[nodiscard]] bool is_expired() const { return client_.get_scheduler().get_time() >= deadline_; }

  void fail_update(const absl::Status& cause) {
    const std::string reason(cause.message());
    finish_update(proposed_revision_ == 0 ? absl::UnavailableError(reason + "; nothing was changed")
                                          : absl::DeadlineExceededError(reason + "; the change may still take effect"));
  }

  void finish_update(absl::StatusOr<UpdateResult> result) { std::exchange(on_done_, nullptr)(std::move(result)); }

  RegisterClient client_;
  RegisterUpdate update_;
  UpdateCallback on_done_;  // Empty once called.
  uint64_t update_id_;
  MonotonicTime deadline_;
  RegisterRecord record_;
  RegisterRecord parent_;
  bool is_current_ = false;         // record_ and parent_ include a strong read that began after the update did.
  bool is_busy_ = false;            // A step is under way that calls resume_update().
  uint64_t proposed_revision_ = 0;  // Nonzero while a proposal of this update may be decided.
  bool uses_first_ballot_ = false;  // The latest proposal does.
  uint32_t failure_count_ = 0;
  uint64_t proposed_parent_revision_ = 0;  // From which the latest proposal was derived.
  // A revision that a quorum has promised, and the highest revision of the parent that the quorum then reported.
  uint64_t promised_revision_ = 0;
  uint64_t required_parent_revision_ = 0;
  // The limit that a replica found reached, and the revision of the parent from which the updater derived it.
  std::optional<uint32_t> exceeded_count_;
  uint64_t exceeded_parent_revision_ = 0;
};

}  // namespace

void RegisterClient::update_register(RegisterUpdate update, UpdateCallback on_done) const {
  std::make_shared<UpdateOperation>(*this, std::move(update), std::move(on_done))->start_update();
}

}  // namespace tidemark::catalog
