#include "serial/reservation_client.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <memory>

#include "base/counter.h"
#include "serial/acceptor_quorum.h"
#include "serial/barrier_client.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::serial {
namespace {

using replication::Outcome;

constexpr size_t kMaxConcurrentSearchCount = 64;
constexpr Duration kReleaseInterval = std::chrono::seconds(1);
constexpr int kMaxReleaseCount = 10;

const Counter kReservations("reservations_total", "Writes that reserved their cells against conditional writes.");

// The reservation of one shard, as far as its release needs it.
class ShardReservation : public std::enable_shared_from_this<ShardReservation> {
 public:
  // `release` is the request without its partitions.
  ShardReservation(const SerialClient& client, ShardId shard_id, Request release)
      : client_(client), shard_id_(shard_id), release_(std::move(release)) {}

  // An acceptor gets the release only after the reservation, so that the two cannot be reordered.
  void record_call(RegionIndex region) {
    holding_regions_.set(region);
    if (is_released_) send_release(region, kMaxReleaseCount);
  }

  void release_cells(bool has_effect) {
    release_.mutable_reservation()->set_has_effect(has_effect);
    is_released_ = true;
    for (RegionIndex region = 0; region < kReplicaCount; ++region) {
      if (holding_regions_.test(region)) send_release(region, kMaxReleaseCount);
    }
  }

 private:
  void send_release(RegionIndex region, int attempt_count) {
    client_.shard_client.call_replica(
        shard_id_, {region, replication::ServiceId::kSerial, release_.SerializeAsString(), kReleaseInterval},
        [self = shared_from_this(), region, attempt_count](const absl::StatusOr<replication::CallReply>& reply) {
          if (reply.ok() || attempt_count == 1) return;
          self->client_.scheduler.schedule_task(
              absl::IsDeadlineExceeded(reply.status()) ? Duration{} : kReleaseInterval,
              [=] { self->send_release(region, attempt_count - 1); });
        });
  }

  const SerialClient client_;
  const ShardId shard_id_;
  Request release_;
  std::bitset<kReplicaCount> holding_regions_;
  bool is_released_ = false;
};

Outcome get_outcome(const absl::Status& status) {
  if (absl::IsAborted(status)) return Outcome::kTimeout;
  return absl::IsResourceExhausted(status) ? Outcome::kOverloaded : Outcome::kUnavailable;
}

class ReservationCall : public std::enable_shared_from_this<ReservationCall> {
 public:
  ReservationCall(const SerialClient& client, ReservationRequest request, ClockMicros now_micros,
                  Callback<ReservationResult> on_done)
      : client_(client), request_(std::move(request)), start_micros_(now_micros), on_done_(std::move(on_done)) {}

  void reserve_shards() {
    std::map<ShardId, std::vector<size_t>> shard_partitions;
    for (size_t index = 0; index < request_.partitions.size(); ++index)
      shard_partitions[request_.partitions[index].shard_id].push_back(index);
    auto next = shard_partitions.begin();
    run_steps(
        shard_partitions.size(), kShardCount,
        [&](size_t /*index*/, StatusCallback on_reserved) {
          auto& [shard_id, partition_indexes] = *next++;
          reserve_shard(shard_id, std::move(partition_indexes), std::move(on_reserved));
        },
        [self = shared_from_this()](const absl::Status& status) {
          status.ok() ? self->search_partitions() : self->finish_call(status);
        });
  }

 private:
  struct ShardCall {
    ShardId shard_id{};
    std::shared_ptr<ShardReservation> reservation;
    Request request;
    std::vector<size_t> partition_indexes;  // In request_.partitions.
    StatusCallback on_reserved;             // Keeps the ReservationCall alive.
  };

  [[nodiscard]] Duration get_age() const { return client_.scheduler.get_time() - start_time_; }

  void reserve_shard(ShardId shard_id, std::vector<size_t> partition_indexes, StatusCallback on_reserved) {
    // Release 0.5 ignores the reservation, and answers the probe of an unused instance.
    Request call = make_probe_request(make_instance_key({}, {}));
    Reservation& reservation = *call.mutable_reservation();
    reservation.set_id(client_.scheduler.generate_random());
    reservation.set_version_micros(request_.version.clock_micros);
    encode_commutation(request_.commutation, reservation);
    if (request_.raises_barrier) add_barrier(partition_indexes, call);
    const auto& shard = shards_.emplace_back(std::make_shared<ShardReservation>(client_, shard_id, call));
    const uint64_t table_id = request_.partitions[partition_indexes.front()].store_name.table_id;
    reservation.set_tenant_id(to_underlying(select_tenant_id(request_.tenant_id, table_id)));
    if (request_.meets_claims) {
      reservation.mutable_sender()->set_writer_id(request_.version.writer_id);
      reservation.mutable_sender()->set_connection_id(request_.connection_id);
      reservation.set_excludes_other_attempts(request_.excludes_other_attempts);
    }
    for (const size_t index : partition_indexes) {
      const PartitionCells& cells = request_.partitions[index];
      Reservation::Partition& partition = *reservation.add_partitions();
      partition.set_instance_key(make_instance_key(cells.store_name, cells.partition_key));
      if (request_.meets_claims) partition.set_hash(replication::hash_partition(cells.store_name, cells.partition_key));
      *partition.mutable_footprint() = cells.footprint;
      if (cells.read_footprint) *partition.mutable_read_footprint() = *cells.read_footprint;
      if (cells.barrier_micros != 0) promises_[index] = cells.barrier_micros;
    }
    send_call(std::make_shared<ShardCall>(
        ShardCall{shard_id, shard, std::move(call), std::move(partition_indexes), std::move(on_reserved)}));
  }

  void add_barrier(const std::vector<size_t>& partition_indexes, Request& call) const {
    for (const size_t index : partition_indexes) {
      const PartitionCells& cells = request_.partitions[index];
      if (!cells.read_footprint) continue;
      Barrier& barrier = *call.mutable_barrier();
      barrier.set_version(encode_version(request_.version));
      barrier.set_is_list_edit(true);
      barrier.set_connection_id(request_.connection_id);
      encode_commutation(request_.commutation, barrier);
      Barrier::Partition& partition = *barrier.add_partitions();
      partition.set_hash(replication::hash_partition(cells.store_name, cells.partition_key));
      *partition.add_footprints() = *cells.read_footprint;
      partition.mutable_removed_element_hashes()->Add(cells.removed_element_hashes.begin(),
                                                      cells.removed_element_hashes.end());
    }
  }

  void send_call(const std::shared_ptr<ShardCall>& call) {
    const CallObserver observe_call = std::bind_front(&ShardReservation::record_call, call->reservation);
    if (call->request.has_barrier()) {
      return raise_barrier(client_, call->shard_id, call->request, observe_call,
                           std::bind_front(&ReservationCall::handle_replies, this, call));
    }
    call_acceptor_quorum(
        client_, call->shard_id, call->request, observe_call,
        [this, call](std::vector<AcceptorReply> replies) { handle_replies(call, {std::move(replies)}); });
  }

  void handle_replies(const std::shared_ptr<ShardCall>& call, const RaisedBarrier& raised) {
    const std::vector<AcceptorReply>& replies = raised.replies;
    if (replies.empty()) return call->on_reserved(absl::UnavailableError("no quorum of acceptors"));
    const AcceptorReply::ReservationState state =
        std::ranges::max_element(replies, {}, &AcceptorReply::reservation_state)->reservation_state();
    if (state == AcceptorReply::OVERLOADED)
      return call->on_reserved(absl::ResourceExhaustedError("an acceptor has too many reservations"));
    if (state == AcceptorReply::BLOCKED && get_age() < kBlockedTimeout)
      return client_.scheduler.schedule_task(kBlockedPollInterval, [this, call] { send_call(call); });
    if (state != AcceptorReply::GRANTED) return call->on_reserved(absl::AbortedError("another write uses the cells"));
    for (const AcceptorReply& reply : replies) {
      for (const AcceptorReply::Promise& promise : reply.promises()) {
        if (promise.partition_index() >= call->partition_indexes.size()) continue;
        ClockMicros& promised_micros = promises_[call->partition_indexes[promise.partition_index()]];
        promised_micros = std::max<ClockMicros>(promised_micros, promise.promised_micros());
      }
    }
    call->request.has_barrier() ? wait_for_lower_writes(call, raised) : call->on_reserved(absl::OkStatus());
  }

  void wait_for_lower_writes(const std::shared_ptr<ShardCall>& call, const RaisedBarrier& raised) {
    const Barrier& barrier = call->request.barrier();
    has_sealed_stream_ |= raised.start_micros == 0;
    pass_barrier(client_, call->shard_id, barrier, raised,
                 [this, call, &barrier, raised](const absl::StatusOr<CellsByPartition>& batch_cells) {
                   const auto is_unfinished = [&batch_cells](const Barrier::Partition& partition) {
                     return do_footprints_overlap(partition.footprints(0), batch_cells->at(partition.hash()));
                   };
                   if (!batch_cells.ok() || std::ranges::none_of(barrier.partitions(), is_unfinished))
                     return call->on_reserved(batch_cells.status());
                   if (get_age() >= kBlockedTimeout)
                     return call->on_reserved(absl::AbortedError("an unfinished batch changes the cells"));
                   client_.scheduler.schedule_task(kBlockedPollInterval,
                                                   [this, call, raised] { wait_for_lower_writes(call, raised); });
                 });
  }

  void search_partitions() {
    const auto search_partition = [this, next = promises_.begin()](size_t /*index*/,
                                                                   StatusCallback on_searched) mutable {
      const auto [index, promised_micros] = *next++;
      search_decisions(client_,
                       {.cells = std::move(request_.partitions[index]),
                        .promised_micros = promised_micros,
                        .first_micros = request_.version.clock_micros,
                        .now_micros = start_micros_ + get_age() / std::chrono::microseconds(1)},
                       std::move(on_searched));
    };
    run_steps(promises_.size(), kMaxConcurrentSearchCount, search_partition,
              [self = shared_from_this()](const absl::Status& status) { self->finish_call(status); });
  }

  void finish_call(const absl::Status& status) {
    auto release_cells = [shards = std::move(shards_)](bool has_effect) {
      for (const std::shared_ptr<ShardReservation>& shard : shards) shard->release_cells(has_effect);
    };
    const bool has_raised_floor = request_.raises_barrier && !has_sealed_stream_ && promises_.empty();
    if (status.ok()) return on_done_({Outcome::kSuccess, std::move(release_cells), has_raised_floor});
    release_cells(false);
    on_done_({get_outcome(status)});
  }

  const SerialClient client_;
  ReservationRequest request_;
  const ClockMicros start_micros_;
  const MonotonicTime start_time_ = client_.scheduler.get_time();
  Callback<ReservationResult> on_done_;
  std::vector<std::shared_ptr<ShardReservation>> shards_;
  std::map<size_t, ClockMicros> promises_;  // By index in request_.partitions.
  bool has_sealed_stream_ = false;          // Its position may be older than the call.
};

}  // namespace

void reserve_cells(const SerialClient& client, ReservationRequest request, ClockMicros now_micros,
                   Callback<ReservationResult> on_done) {
  kReservations.add_count();
  std::make_shared<ReservationCall>(client, std::move(request), now_micros, std::move(on_done))->reserve_shards();
}

}  // namespace tidemark::serial
