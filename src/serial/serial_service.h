#pragma once

#include <array>
#include <memory>
#include <string>

#include "replication/environment.h"
#include "serial/acceptor.h"
#include "serial/environment.h"
#include "serial/proposer.h"

namespace tidemark::serial {

// The replica's side of conditional writes on one event loop (docs/conditional-writes.md). Register it with the
// ShardHost as ServiceId::kSerial, as the intent source and with its barrier source. Must outlive the scheduler's last
// task.
//
// As an IntentSource it holds the closed timestamp below each decision that this replica has accepted and not seen
// committed, so that the decision can be committed with its own version, and it starts a round that settles it.
class SerialService final : public replication::ShardService, public replication::IntentSource {
 public:
  // `other_intents` limits the closed timestamp too, and must outlive the service.
  SerialService(Environment environment, replication::IntentSource& other_intents)
      : environment_(std::move(environment)), other_intents_(other_intents) {}

  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;

  [[nodiscard]] std::optional<ClockMicros> get_closure_limit(std::string_view mutation) const override {
    return other_intents_.get_closure_limit(mutation);
  }
  void find_closure_limit(ShardId shard_id, ClockMicros first_micros, ClockMicros last_micros,
                          Callback<ClockMicros> on_done) override;

  [[nodiscard]] const replication::BarrierSource& get_barrier_source() const { return tables_.barriers; }
  [[nodiscard]] std::vector<uint64_t> list_pending_tables() const { return proposer_.list_pending_tables(); }

 private:
  void start_prepare(replication::LocalReplica& replica, const Request& request, Callback<std::string> reply);
  void cast_second_vote(ShardId shard_id, Request request, Callback<std::string> reply);
  void scan_instances(ShardId shard_id, std::string resume_position, ClockMicros first_micros, ClockMicros last_micros,
                      Callback<ClockMicros> on_done);

  const Environment environment_;
  replication::IntentSource& other_intents_;
  AcceptorTables tables_{environment_};
  Proposer proposer_{environment_, tables_.reservations};
  std::array<std::weak_ptr<void>, kShardCount> last_prepares_;             // By shard. Each expires when its call ends.
  ByteBudget decision_budget_{kReplicaCount * environment_.budget_bytes};  // Of those that are being accepted.
};

}  // namespace tidemark::serial
