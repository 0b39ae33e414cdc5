#include "coordination/slow_write_guard.h"

#include <algorithm>

#include "batch/intent.h"
#include "coordination/conflict_search.h"
#include "model/ballot_version.h"
#include "model/mutation.h"
#include "model/read_result.h"
#include "serial/acceptor_quorum.h"
#include "serial/barrier_table.h"
#include "serial/footprint.h"
#include "serial/instance_rows.h"
#include "serial/timeouts.h"

namespace tidemark::coordination {

using replication::Effect;
using replication::Outcome;
using replication::ReadLevel;
using replication::ReadResult;
using replication::WriteResult;

namespace {

// The reservation of a repetition keeps later barriers away from its cells, unless a replica has lost it.
constexpr int kMaxRepetitionCount = 3;

// Returns the reservation for the parts of `mutation` that `ballots` have refused.
serial::ReservationRequest make_reservation(ShardId shard_id, std::string_view mutation,
                                            const serial::BallotList& ballots) {
  serial::ReservationRequest request;
  for (const std::string& part : batch::list_user_mutations(mutation)) {
    const MutationHeader header = read_mutation_header(part).value_or(MutationHeader{});
    serial::PartitionCells cells{shard_id, header.store_name, std::string(header.partition_key)};
    cells.barrier_micros = serial::find_highest_ballot(ballots, replication::hash_written_partition(header));
    if (cells.barrier_micros == 0) continue;
    serial::add_to_footprint(cells.footprint, part);
    request.version = header.version;
    request.partitions.push_back(std::move(cells));
  }
  return request;
}

}  // namespace

class SlowWriteGuard::Check : public std::enable_shared_from_this<Check> {
 public:
  // `header` is that of result.contended_mutation. The ballots from `safe_ballot_micros` on have seen the write.
  Check(const SlowWriteGuard& guard, ShardId shard_id, WriteResult result, const MutationHeader& header,
        ClockMicros safe_ballot_micros, Callback<WriteResult> on_done)
      : guard_(guard),
        shard_id_(shard_id),
        result_(std::move(result)),
        header_(header),
        safe_ballot_micros_(safe_ballot_micros),
        on_done_(std::move(on_done)) {}

  // A ballot that neither of two acceptors has promised yet will see the write.
  void probe_acceptors() {
    serial::call_acceptor_quorum(
        client_, shard_id_, serial::make_probe_request(instance_key_), nullptr,
        [this, self = shared_from_this()](const std::vector<serial::AcceptorReply>& replies) {
          if (replies.empty()) return finish_check(false);
          const ClockMicros promised_micros =
              std::ranges::max_element(replies, {}, &serial::AcceptorReply::promised_micros)->promised_micros();
          promised_micros < header_.version.clock_micros ? finish_check(true) : search_decisions(promised_micros);
        });
  }

 private:
  void search_decisions(ClockMicros promised_micros) {
    serial::DecisionSearch search{{shard_id_, header_.store_name, std::string(header_.partition_key)},
                                  promised_micros,
                                  header_.version.clock_micros,
                                  safe_ballot_micros_,
                                  guard_.read_latest_micros_()};
    serial::add_to_footprint(search.cells.footprint, *result_.contended_mutation);
    serial::search_decisions(client_, std::move(search), [this, self = shared_from_this()](const absl::Status& status) {
      status.ok() && !guard_.format_gate_.is_active(format::kFormat5) ? read_verdicts() : finish_check(status.ok());
    });
  }

  // The decisions of release 0.5 have no footprint, so their changes are searched in the rows.
  void read_verdicts() {
    client_.shard_client.read_rows(
        shard_id_, ReadLevel::kUnprobed, serial::make_verdict_scan(instance_key_, header_.version.clock_micros),
        [this, self = shared_from_this()](const ReadResult& read) {
          const auto state = serial::decode_instance(read.rows);
          if (read.outcome != Outcome::kSuccess || !state.ok()) return finish_check(false);
          const bool may_be_unseen =
              !ReadResultReader(read.rows).get_resume_position().empty() ||
              std::ranges::any_of(state->verdicts, [this](const auto& entry) {
                return entry.second.is_applied && entry.second.version.clock_micros < safe_ballot_micros_;
              });
          may_be_unseen ? search_overwrites() : finish_check(true);
        });
  }

  // A later ballot may have replaced the cells of the one that missed the write, so every ballot counts.
  void search_overwrites() {
    find_later_writes(
        client_.shard_client, shard_id_, *result_.contended_mutation,
        [self = shared_from_this()](const absl::StatusOr<LaterWrites>& writes) {
          self->finish_check(writes.ok() && std::ranges::none_of(writes->overriding_versions, is_ballot_version));
        });
  }

  void finish_check(bool may_acknowledge) {
    result_.contended_mutation.reset();
    std::exchange(on_done_, nullptr)(may_acknowledge ? result_ : WriteResult{Outcome::kTimeout, Effect::kCommitted});
  }

  const SlowWriteGuard& guard_;
  const serial::SerialClient& client_ = guard_.client_;
  const ShardId shard_id_;
  WriteResult result_;
  const MutationHeader header_;
  const ClockMicros safe_ballot_micros_;
  Callback<WriteResult> on_done_;  // Null once called.
  const std::string instance_key_ = serial::make_instance_key(header_.store_name, header_.partition_key);
};

void SlowWriteGuard::reserve_cells(serial::ReservationRequest request, Callback<serial::ReservationResult> on_done) {
  request.raises_barrier = format_gate_.is_active(format::kFormat5);
  serial::reserve_cells(client_, std::move(request), read_latest_micros_(), std::move(on_done));
}

void SlowWriteGuard::repeat_refused_write(ShardId shard_id, replication::WriteRequest request, int repetition_count,
                                          const WriteResult& refusal, Callback<WriteResult> on_done) {
  serial::BallotList ballots;
  if (repetition_count == kMaxRepetitionCount || !ballots.ParseFromString(*refusal.barriers))
    return on_done({Outcome::kTimeout, Effect::kNone});
  request.mutation = *refusal.contended_mutation;
  request.version_micros = serial::decode_version(request.mutation).clock_micros;
  request.checked_barriers += *refusal.barriers;
  serial::ReservationRequest reservation_request = make_reservation(shard_id, request.mutation, ballots);
  reserve_cells(std::move(reservation_request), [=, this, request = std::move(request), on_done = std::move(on_done)](
                                                    serial::ReservationResult reservation) mutable {
    if (reservation.outcome != Outcome::kSuccess) return on_done({reservation.outcome, Effect::kNone});
    auto handle_result = [=, this, checked_barriers = request.checked_barriers,
                          release_cells = std::move(reservation.release_cells),
                          on_done = std::move(on_done)](const WriteResult& result) mutable {
      if (result.effect != Effect::kUnknown) release_cells(result.effect == Effect::kCommitted);
      if (result.barriers == nullptr) return on_done(result);
      repeat_refused_write(shard_id, {.checked_barriers = std::move(checked_barriers)}, repetition_count + 1, result,
                           std::move(on_done));
    };
    client_.shard_client.write_mutation(shard_id, std::move(request), std::move(handle_result));
  });
}

void SlowWriteGuard::write_mutation(ShardId shard_id, replication::WriteRequest request,
                                    Callback<WriteResult> on_done) {
  client_.shard_client.write_mutation(shard_id, std::move(request),
                                      [this, shard_id, on_done = std::move(on_done)](WriteResult result) mutable {
                                        check_result(shard_id, std::move(result), std::move(on_done));
                                      });
}

void SlowWriteGuard::check_result(ShardId shard_id, WriteResult result, Callback<WriteResult> on_done) {
  if (result.barriers != nullptr) [[unlikely]] {
    return repeat_refused_write(shard_id, {}, 0, result, std::move(on_done));
  }
  if (result.outcome != Outcome::kSuccess || result.contended_mutation == nullptr) [[likely]] {
    return on_done(std::move(result));
  }
  const MutationHeader header = read_mutation_header(*result.contended_mutation).value_or(MutationHeader{});
  const ClockMicros latest_micros = read_latest_micros_();
  const ClockMicros safe_ballot_micros =
      latest_micros == 0 ? UINT64_MAX : latest_micros - serial::kConcurrencyWindow.count();
  if (is_system_store(header.store_name) || safe_ballot_micros <= header.version.clock_micros)
    return on_done(std::move(result));
  std::make_shared<Check>(*this, shard_id, std::move(result), header, safe_ballot_micros, std::move(on_done))
      ->probe_acceptors();
}

void SlowWriteGuard::read_rows(ShardId shard_id, ReadLevel level, std::string request, Callback<ReadResult> on_done) {
  client_.shard_client.read_rows(shard_id, level, std::move(request), std::move(on_done));
}

void SlowWriteGuard::call_replica(ShardId shard_id, replication::CallRequest request,
                                  Callback<absl::StatusOr<replication::CallReply>> on_done) {
  client_.shard_client.call_replica(shard_id, std::move(request), std::move(on_done));
}

}  // namespace tidemark::coordination
