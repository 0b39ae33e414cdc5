#pragma once

#include <list>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "serial/region_turns.h"
#include "serial/round.h"

namespace tidemark::serial {

// Queues the operations of one event loop's replicas by partition, and runs one round at a time for each queue.
//
// A proposer that is preempted sends the partition's operations to their leader region until they pause for a few
// seconds. Contending operations thus share the rounds of one proposer, instead of preempting each other.
class Proposer {
 public:
  Proposer(const Environment& environment, const ReservationTable& reservations)
      : environment_(environment), reservations_(reservations) {}

  // Passes a serialized OperationResult to `reply`. `closed_micros` is at most LocalReplica::get_closed_micros.
  void submit_operation(ShardId shard_id, const std::string& instance_key, ClockMicros closed_micros, NodeId caller_id,
                        Operation operation, Callback<std::string> reply);

  // The ids of the tables with a write that has been submitted and not answered.
  [[nodiscard]] std::vector<uint64_t> list_pending_tables() const;

  // See AcceptorReply::is_idle.
  [[nodiscard]] bool is_idle(ShardId shard_id, const std::string& instance_key) const;

  void set_max_round_trip(Duration round_trip) { max_round_trip_ = round_trip; }

  // Runs a round, which commits or supersedes every accepted decision, unless one is running.
  void settle_instance(ShardId shard_id, const std::string& instance_key);

 private:
  using Key = std::pair<ShardId, std::string>;

  struct Instance {
    std::list<PendingOperation> queue;  // A round takes the operations in the order of their starts.
    bool is_running = false;
    ClockMicros closed_micros = 0;
    ClockMicros promised_micros = 0;
    uint32_t preemption_count = 0;  // Of consecutive rounds.
    bool is_contended = false;
    bool has_redirected = false;  // In the current period of contention.
    bool has_running_write = false;
    RegionTurns turns;
    std::optional<RegionIndex> favored_region;  // Of the next round.
  };

  void read_arrival_rows(const Key& key, PendingOperation& pending);
  void start_round(const Key& key);
  void finish_round(const Key& key, RoundOutput output);
  void await_rival_commit(const Key& key, ClockMicros rival_micros, MonotonicTime deadline);
  // Sends the operation to its leader region if the partition is contended.
  bool try_redirect_operation(Instance& instance, PendingOperation& pending);
  void mark_contended(const Key& key);
  void schedule_contention_end(const Key& key);
  void mark_unsettled(const Key& key);
  void answer_operation(PendingOperation& pending, OperationResult::Code code);

  const Environment& environment_;
  const ReservationTable& reservations_;
  Duration max_round_trip_{};
  std::map<Key, Instance> instances_;          // Those that are running or contended.
  std::set<Key> unsettled_keys_;               // See kSettlementPeriod.
  std::map<uint64_t, size_t> pending_counts_;  // Of the unanswered writes, by table id.
  ByteBudget small_operation_budget_{environment_.budget_bytes};
  ByteBudget large_operation_budget_{environment_.budget_bytes};
  ByteBudget arrival_row_budget_{environment_.budget_bytes};
  ByteBudget row_budget_{environment_.budget_bytes};
};

}  // namespace tidemark::serial
