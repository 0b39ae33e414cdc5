#pragma once

#include "clock/version_clock.h"
#include "coordination/database.h"
#include "coordination/late_write_gate.h"
#include "coordination/slow_write_guard.h"
#include "format/format_gate.h"

namespace tidemark::coordination {

// The references must outlive the NodeDatabase, and belong to its event loop.
struct DatabaseEnvironment {
  Scheduler& scheduler;
  replication::ShardClient& shard_client;  // For all shards.
  clock::VersionClock& clock;
  clock::VersionAssigner version_assigner;
  const format::FormatGate& format_gate;
  RegionIndex region = 0;
  batch::SuccessorLookup find_successor;  // Null without a catalog.
};

// Gives one event loop's statements their versions, passes late writes through the LateWriteGate, and orders the
// acknowledgements (P6 and P9 in docs/guarantees.md). Performs no I/O except through the environment, so it also runs
// in the simulation.
class NodeDatabase final : public Database {
 public:
  explicit NodeDatabase(DatabaseEnvironment environment) : environment_(std::move(environment)) {}

  std::optional<clock::AssignedVersion> assign_version(const clock::RequestStart& start,
                                                       ClockMicros min_micros) override;
  void write_mutation(const clock::AssignedVersion& assigned, ShardId shard_id, std::string mutation,
                      Callback<replication::WriteResult> on_done) override;
  void write_batch(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                   Callback<replication::WriteResult> on_done) override;
  [[nodiscard]] bool has_barriers() const override { return environment_.format_gate.is_active(format::kFormat5); }
  void reserve_cells(serial::ReservationRequest request, Callback<serial::ReservationResult> on_done) override {
    guarded_client_.reserve_cells(std::move(request), std::move(on_done));
  }
  void run_serial_request(const serial::RequestTimes& times, serial::SerialRequest request,
                          Callback<serial::SerialResult> on_done) override;
  void rule_out_overwrites(batch::Part part, Callback<bool> on_done) override;
  void rule_out_store_writes(const StoreName& store_name, ClockMicros start_micros, Callback<bool> on_done) override;
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;
  void discard_write(clock::AssignedVersion assigned, Callback<replication::WriteResult> on_done) override;
  [[nodiscard]] MonotonicTime get_hardware_time() const override { return environment_.clock.get_hardware_time(); }
  [[nodiscard]] clock::ClockReference read_clock_reference() const override;
  void report_timestamp_age(Duration age) override { environment_.clock.report_timestamp_age(age); }
  std::optional<ClockMicros> read_clock() override { return environment_.clock.read_clock(); }

  batch::BatchWriter& get_batch_writer() { return batch_writer_; }

 private:
  // A redundant mutation has an earlier attempt that it cannot join.
  enum class LateWriteKind : uint8_t { kMutation, kRedundantMutation, kLoggedBatch };

  std::optional<Version> assign_removal_version();
  [[nodiscard]] Duration get_age(const clock::AssignedVersion& assigned) const {
    return get_hardware_time() - assigned.start.time;
  }
  // Passes on `result` once the cluster time has passed its version, or a timeout at `deadline`.
  void wait_for_version(serial::SerialResult result, MonotonicTime deadline, Callback<serial::SerialResult> on_done);
  // Returns true, and consumes `on_done`, if the request or its version is too old to be written.
  bool refuse_old_version(const clock::AssignedVersion& assigned, Callback<replication::WriteResult>& on_done) const;
  // Writes a mutation whose order is certain.
  void send_mutation(const clock::AssignedVersion& assigned, batch::Part part,
                     Callback<replication::WriteResult> on_done);
  // Avoids the search if the mutation can join an earlier attempt, or the replicas have no write that could conflict.
  void check_late_mutation(const clock::AssignedVersion& assigned, batch::Part part,
                           Callback<replication::WriteResult> on_done);
  // Writes `parts` once their order is certain.
  void write_late_parts(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts, LateWriteKind kind,
                        Callback<replication::WriteResult> on_done);
  // Returns an empty vector for a copy of `size_bytes`, or null if the copies of large writes would exceed their limit.
  LateWriteGate::SharedParts reserve_copy(size_t size_bytes);
  // As reserve_copy, with a copy of `parts`.
  LateWriteGate::SharedParts copy_parts(const std::vector<batch::Part>& parts);
  // `copy` is null, or holds the parts of the write in case its order needs a confirmation after the commit.
  Callback<replication::WriteResult> acknowledge_on_success(const clock::AssignedVersion& assigned,
                                                            LateWriteGate::SharedParts copy,
                                                            Callback<replication::WriteResult> on_done);
  void acknowledge_write(clock::AssignedVersion assigned, ClockMicros replica_clock_micros,
                         LateWriteGate::SharedParts copy, Callback<replication::WriteResult> on_done);

  DatabaseEnvironment environment_;
  std::shared_ptr<size_t> copied_bytes_ = std::make_shared<size_t>(0);  // Of the live results of reserve_copy.
  serial::PendingWrites pending_conditional_writes_;
  LateWriteGate late_write_gate_{environment_.scheduler, environment_.shard_client};
  SlowWriteGuard guarded_client_{
      {environment_.region, environment_.scheduler, environment_.shard_client}, environment_.format_gate, [this] {
        return environment_.clock.read_reference().latest / std::chrono::microseconds(1);
      }};
  batch::BatchWriter batch_writer_{guarded_client_, [this] { return assign_removal_version(); },
                                   environment_.find_successor};
};

}  // namespace tidemark::coordination
