#include "serial/barrier_client.h"

#include <algorithm>
#include <array>
#include <memory>
#include <optional>

#include "batch/intent.h"
#include "model/read_result.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;
using replication::ReadLevel;
using replication::ReadResult;

// Of an open call, whose message is lost only if its connection ends.
constexpr Duration kResendDelay = std::chrono::seconds(1);
constexpr Duration kBarrierTimeout = replication::Options{}.request_timeout;
// How long the third replica may take, beyond 1.5 times its round trip or the time that the first two took.
constexpr Duration kSilenceTimeout = std::chrono::milliseconds(150);
// Claims are frequent in a backlog, in which a seal of the slowest replica would add to the other two's load.
constexpr Duration kClaimSilenceTimeout = std::chrono::milliseconds(600);
constexpr int kPollsPerSilenceTimeout = 6;

class BarrierCall : public std::enable_shared_from_this<BarrierCall> {
 public:
  BarrierCall(const SerialClient& client, ShardId shard_id, Request request, CallObserver observe_call,
              Callback<RaisedBarrier> on_done)
      : client_(client),
        shard_id_(shard_id),
        request_(std::move(request)),
        observe_call_(std::move(observe_call)),
        on_done_(std::move(on_done)) {}

  void poll_replicas() {
    if (!on_done_) return;
    const Duration age = get_age();
    const bool has_open_call = std::ranges::any_of(replicas_, &Replica::open_call_count);
    if (age >= (has_open_call || quorum_age_ ? kBarrierTimeout : kRefusalTimeout)) return finish_call({});
    request_.mutable_barrier()->clear_silent_region();
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (is_silent(region)) request_.mutable_barrier()->set_silent_region(region);
    }
    for (RegionIndex region = 0; region < kReplicaCount && on_done_; ++region) {
      const Replica& replica = replicas_[region];
      const bool is_awaited = replica.open_call_count > 0 && age - replica.send_age < kResendDelay;
      const bool has_answered = quorum_age_ ? has_position(region) : replica.epoch && has_open_call;
      if (!is_awaited && (!has_answered || request_.barrier().has_silent_region())) send_call(region);
    }
    client_.scheduler.schedule_task(silence_timeout_ / kPollsPerSilenceTimeout,
                                    [self = shared_from_this()] { self->poll_replicas(); });
  }

 private:
  struct Replica {
    size_t open_call_count = 0;
    Duration send_age{};
    bool has_refused = false;
    std::optional<uint64_t> epoch;  // Of `reply`.
    AcceptorReply reply;
  };

  [[nodiscard]] Duration get_age() const { return client_.scheduler.get_time() - start_time_; }

  // A replica that has been replaced without knowing it still answers, so only replies of one epoch count.
  [[nodiscard]] bool is_in_quorum(RegionIndex region) const {
    return replicas_[region].epoch && std::ranges::count(replicas_, replicas_[region].epoch, &Replica::epoch) >= 2;
  }

  [[nodiscard]] bool has_position(RegionIndex region) const {
    return is_in_quorum(region) && replicas_[region].reply.position().has_sequence();
  }

  // A seal makes an origin refuse writes for about a second, so one that is merely distant must not get one.
  [[nodiscard]] bool is_silent(RegionIndex region) const {
    if (has_position(region)) return false;
    const auto is_absent_for = [&](RegionIndex other_region) {
      return std::ranges::count(replicas_[other_region].reply.position().absent_regions(), region) > 0;
    };
    const auto [first, second] = replication::get_other_regions(region);
    if (is_absent_for(client_.region) || (is_absent_for(first) && is_absent_for(second))) return true;
    if (!has_position(first) || !has_position(second)) return false;
    const std::chrono::microseconds round_trip(
        region == client_.region ? 0 : replicas_[client_.region].reply.position().max_round_trip_micros());
    return replicas_[region].has_refused ||
           get_age() >= std::max<Duration>(round_trip, quorum_age_.value_or(Duration{})) * 3 / 2 + silence_timeout_;
  }

  [[nodiscard]] std::optional<replication::Sequence> find_position(RegionIndex region) const {
    if (has_position(region)) return replicas_[region].reply.position().sequence();
    for (const AcceptorReply& reply : replies_) {
      const StreamPosition& position = reply.position();
      if (position.has_sealed_region() && position.sealed_region() == region) return position.sealed_sequence();
    }
    return std::nullopt;
  }

  void send_call(RegionIndex region) {
    ++replicas_[region].open_call_count;
    replicas_[region].send_age = get_age();
    client_.shard_client.call_replica(
        shard_id_, {region, replication::ServiceId::kSerial, request_.SerializeAsString(), kBarrierTimeout},
        std::bind_front(&BarrierCall::handle_reply, shared_from_this(), region));
  }

  void handle_reply(RegionIndex region, const absl::StatusOr<replication::CallReply>& reply) {
    Replica& replica = replicas_[region];
    --replica.open_call_count;
    replica.has_refused = absl::IsUnavailable(reply.status());
    if (observe_call_ && !replica.has_refused) observe_call_(region);
    AcceptorReply state;
    if (!on_done_ || !reply.ok() || !state.ParseFromString(reply->payload)) return;
    replica.epoch = reply->epoch;
    replica.reply = state;
    replies_.push_back(std::move(state));
    if (!is_in_quorum(region)) return;
    if (!quorum_age_) quorum_age_ = get_age();
    if (std::ranges::any_of(replies_, &AcceptorReply::reservation_state)) return finish_call({std::move(replies_)});
    finish_with_positions();
  }

  void finish_with_positions() {
    RaisedBarrier raised;
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      const std::optional<replication::Sequence> sequence = find_position(region);
      if (!sequence) return;
      raised.positions[region] = *sequence;
      if (!has_position(region)) {
        raised.start_micros = 0;  // The seal may be old, and batch parts pass it.
        continue;
      }
      const StreamPosition& position = replicas_[region].reply.position();
      raised.start_micros = std::min<ClockMicros>(raised.start_micros, position.clock_micros());
      raised.closed_micros = std::min<ClockMicros>(raised.closed_micros, position.closed_micros());
    }
    raised.replies = std::move(replies_);
    finish_call(std::move(raised));
  }

  void finish_call(RaisedBarrier raised) {
    request_ = {};
    std::exchange(on_done_, nullptr)(std::move(raised));
  }

  const SerialClient client_;
  const ShardId shard_id_;
  Request request_;
  const Duration silence_timeout_ = request_.has_claim() ? kClaimSilenceTimeout : kSilenceTimeout;
  const CallObserver observe_call_;
  Callback<RaisedBarrier> on_done_;  // Null once called.
  const MonotonicTime start_time_ = client_.scheduler.get_time();
  std::optional<Duration> quorum_age_;
  std::array<Replica, kReplicaCount> replicas_;
  std::vector<AcceptorReply> replies_;
};

// No barrier refuses the parts of a committed batch, so they may follow the positions. Its intent precedes them, and is
// either found, or was removed after the parts were committed.
class IntentSearch : public std::enable_shared_from_this<IntentSearch> {
 public:
  IntentSearch(const SerialClient& client, ShardId shard_id, const Barrier& barrier, const RaisedBarrier& raised,
               Callback<absl::StatusOr<CellsByPartition>> on_done)
      : client_(client),
        shard_id_(shard_id),
        version_(decode_version(barrier.version())),
        positions_(raised.positions),
        start_micros_(raised.start_micros),
        request_(
            batch::make_progress_scan(std::min(raised.closed_micros, version_.clock_micros), version_.clock_micros)),
        on_done_(std::move(on_done)) {
    for (const Barrier::Partition& partition : barrier.partitions()) cells_[partition.hash()];
  }

  void read_page() {
    client_.shard_client.read_after_entries(shard_id_, positions_, encode_read_request(request_),
                                            std::bind_front(&IntentSearch::handle_page, shared_from_this()));
  }

 private:
  void handle_page(const ReadResult& read) {
    const std::optional<batch::Progress> progress =
        read.outcome == Outcome::kSuccess ? batch::decode_progress(shard_id_, read.rows) : std::nullopt;
    if (!progress) return finish_search(false);
    for (const batch::Intent& intent : progress->intents) {
      if (intent.version < version_) add_parts(intent.parts);
    }
    request_.resume_position = ReadResultReader(read.rows).get_resume_position();
    if (!request_.resume_position.empty())
      return client_.scheduler.defer_task([self = shared_from_this()] { self->read_page(); });
    if (progress->removal_micros <= start_micros_) return finish_search(true);
    client_.shard_client.read_rows(shard_id_, ReadLevel::kStrong, {},
                                   [self = shared_from_this()](const ReadResult& probe) {
                                     self->finish_search(probe.outcome == Outcome::kSuccess);
                                   });
  }

  void add_parts(const std::vector<batch::Part>& parts) {
    for (const batch::Part& part : parts) {
      const std::optional<MutationHeader> header = read_mutation_header(part.mutation);
      const auto cells = header ? cells_.find(replication::hash_written_partition(*header)) : cells_.end();
      if (cells != cells_.end()) add_to_footprint(cells->second, part.mutation);
    }
  }

  void finish_search(bool is_complete) {
    if (!is_complete) return on_done_(absl::UnavailableError("the writes below a barrier are unreadable"));
    on_done_(std::move(cells_));
  }

  const SerialClient client_;
  const ShardId shard_id_;
  const Version version_;
  const replication::Vector positions_;
  const ClockMicros start_micros_;
  ReadRequest request_;
  Callback<absl::StatusOr<CellsByPartition>> on_done_;
  CellsByPartition cells_;
};

}  // namespace

void raise_barrier(const SerialClient& client, ShardId shard_id, Request request, CallObserver observe_call,
                   Callback<RaisedBarrier> on_done) {
  std::make_shared<BarrierCall>(client, shard_id, std::move(request), std::move(observe_call), std::move(on_done))
      ->poll_replicas();
}

void pass_barrier(const SerialClient& client, ShardId shard_id, const Barrier& barrier, const RaisedBarrier& raised,
                  Callback<absl::StatusOr<CellsByPartition>> on_done) {
  std::make_shared<IntentSearch>(client, shard_id, barrier, raised, std::move(on_done))->read_page();
}

}  // namespace tidemark::serial
