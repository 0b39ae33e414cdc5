#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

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
  [[nodiscard]] bool has_ttl_starts() const override { return environment_.format_gate.is_active(format::kFormat6); }
  [[nodiscard]] bool has_barriers() const override { return environment_.format_gate.is_active(format::kFormat5); }
  [[nodiscard]] bool has_explicit_timestamps() const override {
    return environment_.format_gate.is_active(format::kFormat5);
  }
  [[nodiscard]] bool is_shedding_late_writes() const override { return late_write_gate_.is_shedding(); }
  void reserve_cells(serial::ReservationRequest request, Callback<serial::ReservationResult> on_done) override {
    guarded_client_.reserve_cells(std::move(request), std::move(on_done));
  }
  Coroutine<replication::Outcome> claim_interval(clock::AssignedVersion assigned, std::vector<batch::Part> parts,
                                                 bool is_conditional) override;
  void run_serial_request(const serial::RequestTimes& times, serial::SerialRequest request,
                          Callback<serial::SerialResult> on_done) override;
  void rule_out_overwrites(const clock::AssignedVersion& assigned, const batch::Part& part,
                           replication::ReadLevel level, ClockMicros min_backdated_micros,
                           Callback<bool> on_done) override;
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
  // A single part is inline, because each further object would miss the cache after the write's wait.
  struct PartsCopy {
    absl::InlinedVector<batch::Part, 1> parts;
    std::shared_ptr<void> byte_count_owner;  // Deducts a large copy from copied_bytes_.
  };

  // All that a write holds from its sending to its acknowledgement.
  struct PendingWrite {
    Callback<replication::WriteResult> on_done;
    clock::AssignedVersion assigned;
    PartsCopy copy;      // Empty, or its parts in case its order needs a confirmation.
    ShardId shard_id{};  // Of a single mutation.
  };
  using PendingPointer = std::unique_ptr<PendingWrite>;

  std::optional<Version> assign_removal_version();
  [[nodiscard]] Duration get_age(const clock::AssignedVersion& assigned) const {
    return get_hardware_time() - assigned.start.time;
  }
  [[nodiscard]] bool is_too_old(const clock::AssignedVersion& assigned) const;

  // Returns false if the write is too old.
  bool try_begin_write(const clock::AssignedVersion& assigned);
  // `parts` are a logged batch, or else one mutation whose order needs a check.
  Coroutine<> run_write(clock::AssignedVersion assigned, std::vector<batch::Part> parts, bool is_batch,
                        Callback<replication::WriteResult> on_done);
  // Succeeds if a late mutation can join an earlier attempt. Otherwise WriteResult::late_check may spare its search.
  Coroutine<replication::WriteResult> join_earlier_attempt(const clock::AssignedVersion& assigned,
                                                           const batch::Part& part);
  // Succeeds once the order of late `parts` is certain, and removes those that later writes have superseded.
  Coroutine<replication::Outcome> admit_late_parts(const clock::AssignedVersion& assigned,
                                                   std::vector<batch::Part>& parts, replication::LateCheck late_check);
  // Succeeds if no write from the interval of an uncertain arrival conflicts with `parts`.
  Coroutine<replication::Outcome> check_arrival_interval(clock::AssignedVersion assigned,
                                                         std::vector<batch::Part> parts, bool is_batch);
  // Returns no parts if the copies of large writes would exceed their limit.
  PartsCopy copy_parts(std::span<const batch::Part> parts);
  void send_mutation(PendingPointer write, batch::Part& part);
  Callback<replication::WriteResult> make_result_callback(PendingPointer write);
  // Waits until a committed write may be acknowledged.
  void acknowledge_write(PendingPointer write, ClockMicros replica_clock_micros = 0);
  // Checks it as a late write, up to `max_visible_micros`, and then continues with acknowledge_write.
  void confirm_write(PendingPointer write, ClockMicros max_visible_micros);
  Coroutine<serial::SerialResult> decide_request(serial::RequestTimes times, serial::SerialRequest request);

  DatabaseEnvironment environment_;
  std::shared_ptr<size_t> copied_bytes_ = std::make_shared<size_t>(0);  // Of the live results of copy_parts.
  serial::PendingWrites pending_conditional_writes_;
  LateWriteGate late_write_gate_{environment_.scheduler, environment_.shard_client};
  SlowWriteGuard guarded_client_{
      {environment_.region, environment_.scheduler, environment_.shard_client}, environment_.format_gate, [this] {
        return environment_.clock.read_reference().latest / std::chrono::microseconds(1);
      }};
  batch::BatchWriter batch_writer_{guarded_client_, [this] { return assign_removal_version(); },
                                   environment_.find_successor, &environment_.format_gate};
};

}  // namespace tidemark::coordination
