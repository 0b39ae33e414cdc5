#pragma once

#include <optional>
#include <string>

#include "base/coroutine.h"
#include "base/ids.h"
#include "base/scheduler.h"
#include "batch/batch_writer.h"
#include "clock/version_clock.h"
#include "replication/shard_client.h"
#include "serial/reservation_client.h"
#include "serial/serial_client.h"

namespace tidemark::coordination {

// What statements need from the node, bound to one event loop. Each callback runs exactly once, on that loop, possibly
// inside the call.
class Database {
 public:
  virtual ~Database() = default;

  // The clock of RequestStart.
  [[nodiscard]] virtual MonotonicTime get_hardware_time() const = 0;

  // As VersionClock::read_reference.
  [[nodiscard]] virtual clock::ClockReference read_clock_reference() const = 0;

  // As VersionClock::report_timestamp_age.
  virtual void report_timestamp_age(Duration /*age*/) {}

  // As VersionAssigner::assign_version.
  virtual std::optional<clock::AssignedVersion> assign_version(const clock::RequestStart& start,
                                                               ClockMicros min_micros) = 0;
  std::optional<clock::AssignedVersion> assign_current_version() { return assign_version({MonotonicTime::max()}, 0); }

  // Writes a mutation that carries assigned.version. Reports kSuccess only once the write is durable and its order is
  // certain (P6). Reports kTimeout with Effect::kNone if the request is older than clock::kMaxWriteAge, or is late and
  // conflicts with another write, and with Effect::kCommitted if this node's clock failed during the write.
  virtual void write_mutation(const clock::AssignedVersion& assigned, ShardId shard_id, std::string mutation,
                              Callback<replication::WriteResult> on_done) = 0;

  // As write_mutation, for several mutations with `version` of which all or none take effect.
  virtual void write_batch(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                           Callback<replication::WriteResult> on_done) = 0;

  // As write_mutation, for a write that a later TRUNCATE or DROP has already removed.
  virtual void discard_write(clock::AssignedVersion assigned, Callback<replication::WriteResult> on_done) = 0;

  // Whether the active format has write barriers (docs/conditional-writes.md).
  [[nodiscard]] virtual bool has_barriers() const { return false; }

  // Whether it has USING TIMESTAMP.
  [[nodiscard]] virtual bool has_explicit_timestamps() const { return false; }

  // Whether a mutation may use MutationBuilder::set_ttl_start.
  [[nodiscard]] virtual bool has_ttl_starts() const { return false; }

  // As SearchQueue::is_shedding.
  [[nodiscard]] virtual bool is_shedding_late_writes() const { return false; }

  // As serial::reserve_cells.
  virtual void reserve_cells(serial::ReservationRequest request, Callback<serial::ReservationResult> on_done) = 0;

  // As serial::claim_interval, once the timely writes with lower versions have replicated.
  virtual Coroutine<replication::Outcome> claim_interval(clock::AssignedVersion assigned,
                                                         std::vector<batch::Part> parts, bool is_conditional) = 0;

  // As SerialClient::run_request, and reports success only once the order is certain.
  virtual void run_serial_request(const serial::RequestTimes& times, serial::SerialRequest request,
                                  Callback<serial::SerialResult> on_done) = 0;

  // Reports true if applying the stamped `part` now would undo no higher write that a read at `level` sees. A deletion
  // with an explicit timestamp counts as one if its request may have a version of at least `min_backdated_micros`. If
  // the arrival of `assigned` is an interval, the earlier writes of its connection do not count, and the other
  // additions to its lists from that interval do.
  virtual void rule_out_overwrites(const clock::AssignedVersion& assigned, const batch::Part& part,
                                   replication::ReadLevel level, ClockMicros min_backdated_micros,
                                   Callback<bool> on_done) = 0;
  // Reports true if the store has no acknowledged value with a version above `start_micros`. Both report false if the
  // search fails or exceeds its limit.
  virtual void rule_out_store_writes(const StoreName& store_name, ClockMicros start_micros, Callback<bool> on_done) = 0;

  // `request` is an encoded ReadRequest.
  virtual void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                         Callback<replication::ReadResult> on_done) = 0;

  // The time at which reads evaluate TTL expiry and now(), or nullopt while the clock is not synchronized.
  virtual std::optional<ClockMicros> read_clock() = 0;
};

}  // namespace tidemark::coordination
