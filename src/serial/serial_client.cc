#include "serial/serial_client.h"

#include <bitset>
#include <memory>
#include <optional>

#include "base/check.h"
#include "model/guard_read.h"
#include "model/mutation.h"
#include "model/read_result.h"
#include "serial/acceptor_quorum.h"
#include "serial/instance_rows.h"
#include "serial/serial.pb.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;

// Each predecessor lists the earlier ones in turn.
constexpr int kMaxPredecessorCount = 64;

// Sends one operation to the home replica, and on to other replicas after a failure or under contention.
class OperationCall : public std::enable_shared_from_this<OperationCall> {
 public:
  OperationCall(const SerialClient& client, ShardId shard_id, Request request, ReadRequest guard_read,
                Callback<SerialResult> on_done)
      : client_(client),
        shard_id_(shard_id),
        request_(std::move(request)),
        guard_read_(std::move(guard_read)),
        on_done_(std::move(on_done)) {
    const Operation& operation = request_.operation();
    if (client_.pending_writes == nullptr || operation.mutation().empty()) return;
    pending_position_ = client_.pending_writes->insert(
        {{request_.instance_key(), decode_version(operation.start_version())}, {operation.id()}});
  }

  void call_proposer(RegionIndex region) {
    if (pending_position_ && (*pending_position_)->second.follows_returned_write)
      return return_operation({Outcome::kFenced});
    request_.mutable_operation()->set_leader_region(get_leader_region());
    update_predecessors();
    const uint64_t call_id = ++call_id_;
    client_.scheduler.schedule_task(kProposerTimeout - kProgressProbeTimeout,
                                    [weak = weak_from_this(), region, call_id] {
                                      if (const auto self = weak.lock(); self != nullptr && self->call_id_ == call_id)
                                        self->probe_progress(region);
                                    });
    const Duration timeout = std::max(kProposerTimeout, kResultTimeout - get_age());
    client_.shard_client.call_replica(
        shard_id_, {region, replication::ServiceId::kSerial, request_.SerializeAsString(), timeout},
        [self = shared_from_this(), region, call_id](const absl::StatusOr<replication::CallReply>& reply) {
          if (self->call_id_ != call_id) return;
          OperationResult result;
          if (!reply.ok() || !result.ParseFromString(reply->payload)) {
            result.Clear();
            result.set_is_proposed(reply.status() != replication::make_unsent_call_error());
          }
          self->handle_result(region, std::move(result));
        });
  }

 private:
  // A second proposer would preempt one that is only slow, whose other operations would then fail over too.
  void probe_progress(RegionIndex region) {
    const std::string probe = make_probe_request(request_.instance_key()).SerializeAsString();
    client_.shard_client.call_replica(
        shard_id_, {region, replication::ServiceId::kSerial, probe, kProgressProbeTimeout},
        [this, self = shared_from_this(), region, call_id = call_id_,
         end_time = client_.scheduler.get_time() +
                    kProgressProbeTimeout](const absl::StatusOr<replication::CallReply>& reply) {
          AcceptorReply state;
          const bool has_later_ballot = reply.ok() && state.ParseFromString(reply->payload) &&
                                        state.promised_micros() > request_.operation().min_micros();
          if (has_later_ballot) return;
          client_.scheduler.schedule_task(std::max(end_time - client_.scheduler.get_time(), Duration::zero()), [=] {
            OperationResult result;
            result.set_is_proposed(true);
            if (self->call_id_ == call_id) self->handle_result(region, std::move(result));
          });
        });
  }

  [[nodiscard]] RegionIndex get_leader_region() const {
    RegionIndex region = 0;
    while (failed_regions_.test(region)) ++region;
    return region;
  }

  [[nodiscard]] Duration get_age() const { return client_.scheduler.get_time() - start_time_; }

  void update_predecessors() {
    if (!pending_position_) return;
    Operation& operation = *request_.mutable_operation();
    auto position = *pending_position_;
    position->second.operation_id = operation.id();
    operation.clear_predecessor_ids();
    while (position != client_.pending_writes->begin() && (--position)->first.first == request_.instance_key() &&
           operation.predecessor_ids_size() < kMaxPredecessorCount) {
      operation.add_predecessor_ids(position->second.operation_id);
      position->second.has_successor = true;
    }
  }

  // A successor may have been decided on the strength of a verdict, so an operation that may have one is then not
  // evaluated again.
  [[nodiscard]] bool has_successor() const { return pending_position_ && (*pending_position_)->second.has_successor; }

  void remove_pending_write() {
    if (pending_position_) client_.pending_writes->erase(*pending_position_);
    pending_position_.reset();
  }

  void handle_result(RegionIndex region, OperationResult result) {
    ++call_id_;
    needs_guard_check_ = may_take_effect_ || result.has_remote_rows();
    may_take_effect_ |= result.is_proposed() && !request_.operation().mutation().empty();
    if (result.has_refutation()) refutation_ = std::move(*result.mutable_refutation());
    switch (result.code()) {
      case OperationResult::APPLIED:
      case OperationResult::NOT_APPLIED:
        remove_pending_write();
        return raise_read_floor(std::move(result));
      case OperationResult::TOO_LARGE:
        return return_operation({.outcome = Outcome::kSuccess, .is_too_large = true});
      case OperationResult::FENCED:
        return return_operation({Outcome::kFenced});
      case OperationResult::OVERLOADED:
        return refuse_operation({result.is_superseded() ? Outcome::kTimeout : Outcome::kOverloaded});
      case OperationResult::BUSY:
        return refuse_operation({.outcome = Outcome::kOverloaded, .is_busy = true});
      case OperationResult::CONTENDED:
        return call_proposer(get_leader_region());
      case OperationResult::ID_RETIRED:
        may_take_effect_ = false;
        if (refutation_ && refutation_->version() == result.version()) return handle_result(region, *refutation_);
        if (has_successor()) return refuse_operation({Outcome::kOverloaded});
        refutation_.reset();
        request_.mutable_operation()->set_id(client_.scheduler.generate_random());
        return call_proposer(region);
      case OperationResult::OUT_OF_ORDER:
        // An expired operation is sent too. Without its verdict, the proposer would return its successors in turn.
        return get_age() < kResultTimeout ? call_proposer(region) : refuse_operation({Outcome::kUnavailable});
      default:
        return try_next_region(region);
    }
  }

  void try_next_region(RegionIndex failed_region) {
    failed_regions_.set(failed_region);
    const Duration refusal_timeout = failed_regions_.all() ? kRefusalTimeout : Duration(kOperationLifetime);
    if (get_age() >= (may_take_effect_ ? kResultTimeout : refusal_timeout))
      return refuse_operation({Outcome::kUnavailable});
    if (!failed_regions_.all()) return call_proposer(get_leader_region());
    failed_regions_.reset();
    client_.scheduler.schedule_task(kRetryDelay,
                                    [self = shared_from_this()] { self->call_proposer(self->client_.region); });
  }

  // The later writes list this one as a predecessor, so a proposer returns them too, and they notice the mark.
  void return_operation(SerialResult refusal) {
    if (refutation_ && has_successor()) return refuse_operation({Outcome::kOverloaded});
    if (pending_position_ && !may_take_effect_) {
      for (auto later = std::next(*pending_position_);
           later != client_.pending_writes->end() && later->first.first == request_.instance_key(); ++later) {
        later->second.follows_returned_write = true;
      }
    }
    refuse_operation(std::move(refusal));
  }

  // An unknown outcome is reported only once every later write has a higher version than the operation can get.
  void refuse_operation(SerialResult refusal) {
    remove_pending_write();
    if (!may_take_effect_) return on_done_(std::move(refusal));
    client_.scheduler.schedule_task(std::max(kOperationLifetime - get_age(), Duration::zero()),
                                    [self = shared_from_this()] { self->on_done_({Outcome::kTimeout}); });
  }

  // A result shows what the proposer has read and the changes of its decision, so this node's read floor must cover
  // both (P5). They are committed, so any strong read covers them. A local proposer has left only the decision to
  // cover.
  void raise_read_floor(OperationResult result) {
    const auto level = result.is_local() ? replication::ReadLevel::kUnprobed : replication::ReadLevel::kStrong;
    client_.shard_client.read_rows(
        shard_id_, level, make_ballot_read(request_.instance_key()),
        [this, self = shared_from_this(), result = std::move(result)](replication::ReadResult read) mutable {
          const bool is_applied = result.code() == OperationResult::APPLIED;
          if (read.outcome != Outcome::kSuccess)
            return refuse_operation({is_applied ? Outcome::kTimeout : Outcome::kUnavailable});
          const Version version = decode_version(result.version());
          const absl::StatusOr<InstanceState> state = decode_instance(std::move(read.rows));
          if (result.is_local() && (!state.ok() || state->committed_version.clock_micros != version.clock_micros)) {
            result.set_is_local(false);
            return raise_read_floor(std::move(result));
          }
          if (is_applied) return confirm_in_region(version);
          on_done_({.outcome = Outcome::kSuccess, .rows = std::move(*result.mutable_rows()), .version = version});
        });
  }

  // Reading the verdict from the home replica raises this node's read floor (P5), and shows that the region's local
  // reads see the mutation (P10). Otherwise an ordinary write of the same mutation achieves both.
  void confirm_in_region(const Version& version) {
    client_.shard_client.read_rows(
        shard_id_, replication::ReadLevel::kUnprobed,
        make_verdict_read(request_.instance_key(), {request_.operation().id()}),
        [this, self = shared_from_this(), version](replication::ReadResult result) {
          const absl::StatusOr<InstanceState> state = decode_instance(std::move(result.rows));
          const bool is_visible = result.outcome == Outcome::kSuccess && result.replica_region == client_.region &&
                                  state.ok() && !state->verdicts.empty();
          is_visible ? report_applied(version) : repeat_mutation(version);
        });
  }

  void repeat_mutation(const Version& version) {
    std::string mutation = std::move(*request_.mutable_operation()->mutable_mutation());
    stamp_mutation(mutation, version);
    client_.shard_client.write_mutation(
        shard_id_, make_commit_request(std::move(mutation)),
        [self = shared_from_this(), version](const replication::WriteResult& result) {
          const bool is_finished = result.outcome == Outcome::kSuccess || result.outcome == Outcome::kFenced;
          is_finished ? self->report_applied(version) : self->on_done_({Outcome::kTimeout});
        });
  }

  // The commit has no guards. If it was slow, or followed its proposer's answer, a delayed TRUNCATE or DROP may have
  // missed it and will remove it.
  void report_applied(const Version& version) {
    SerialResult result{.outcome = Outcome::kSuccess, .is_applied = true, .version = version};
    if (guard_read_.revision_guards.empty() || (get_age() <= replication::kMaxUnguardedTime && !needs_guard_check_))
      return on_done_(std::move(result));
    client_.shard_client.read_rows(shard_id_, replication::ReadLevel::kStrong, encode_read_request(guard_read_),
                                   [self = shared_from_this(), result](const replication::ReadResult& read) {
                                     read.outcome == Outcome::kSuccess ? self->on_done_(result)
                                                                       : self->refuse_operation({Outcome::kTimeout});
                                   });
  }

  const SerialClient client_;
  const ShardId shard_id_;
  Request request_;
  const ReadRequest guard_read_;
  Callback<SerialResult> on_done_;
  const MonotonicTime start_time_ = client_.scheduler.get_time();
  std::bitset<kReplicaCount> failed_regions_;  // Never all during a call.
  uint64_t call_id_ = 0;                       // Of the awaited call to a proposer.
  bool may_take_effect_ = false;
  // The survey of a removal may have missed it: an earlier call may have proposed it, or it has read remote rows.
  bool needs_guard_check_ = false;
  std::optional<PendingWrites::iterator> pending_position_;
  std::optional<OperationResult> refutation_;  // See OperationResult::refutation.
};

}  // namespace

bool is_complete_result(const ReadRequest& request, std::string_view rows) {
  const ReadResultReader reader(rows);
  return reader.is_ok() && (reader.get_resume_position().empty() || reader.get_row_count() == request.row_limit);
}

void SerialClient::run_request(ShardId shard_id, SerialRequest request, const RequestTimes& times,
                               Callback<SerialResult> on_done) const {
  ReadRequest& read = request.read_request;
  TIDEMARK_CHECK(read.partition_key.has_value(), "a serial request of store {} has no partition key",
                 format_store_name(read.store_name));
  read.now_micros = 0;  // Operations with equal requests share one read.
  Request call;
  call.set_instance_key(make_instance_key(read.store_name, *read.partition_key));
  Operation& operation = *call.mutable_operation();
  operation.set_id(scheduler.generate_random());
  operation.set_read_request(encode_read_request(read));
  operation.set_tenant_id(to_underlying(select_tenant_id(read.tenant_id, read.store_name.table_id)));
  operation.set_condition(std::move(request.condition));
  operation.set_mutation(std::move(request.mutation));
  if (request.start_version != Version{}) operation.set_start_version(encode_version(request.start_version));
  operation.mutable_stored_element_hashes()->Add(request.stored_element_hashes.begin(),
                                                 request.stored_element_hashes.end());
  operation.mutable_removed_element_hashes()->Add(request.removed_element_hashes.begin(),
                                                  request.removed_element_hashes.end());
  operation.set_min_start_micros(request.min_start_micros);
  operation.set_is_overtaken(request.is_overtaken);
  operation.set_is_in_ramp(times.is_in_ramp);
  operation.set_fence_micros(request.fence_micros);
  operation.set_needs_idle_partition(request.needs_idle_partition);
  operation.set_coordinator_region(region);
  operation.set_min_micros(std::max({times.start_micros, times.max_visible_micros, request.fence_micros}));
  operation.set_max_micros(times.start_micros + kOperationLifetime.count());
  std::make_shared<OperationCall>(*this, shard_id, std::move(call),
                                  make_guard_read(read.store_name, std::move(read.revision_guards)), std::move(on_done))
      ->call_proposer(region);
}

}  // namespace tidemark::serial
