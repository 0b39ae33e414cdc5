#pragma once

#include <functional>

#include "format/format_gate.h"
#include "serial/reservation_client.h"
#include "serial/serial_client.h"

namespace tidemark::coordination {

// A conditional write sees the plain writes below its ballot only if they have a reservation, or are durable by
// serial::kConcurrencyWindow after it. This ShardClient reports kTimeout for any other write if a conditional one may
// have used its columns without seeing it.
class SlowWriteGuard final : public replication::ShardClient {
 public:
  // `read_latest_micros` returns an upper bound on the cluster time, or zero if there is none.
  SlowWriteGuard(const serial::SerialClient& client, const format::FormatGate& format_gate,
                 std::function<ClockMicros()> read_latest_micros)
      : client_(client), format_gate_(format_gate), read_latest_micros_(std::move(read_latest_micros)) {}

  // As serial::reserve_cells.
  void reserve_cells(serial::ReservationRequest request, Callback<serial::ReservationResult> on_done);

  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::WriteResult> on_done) override;
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;
  void call_replica(ShardId shard_id, replication::CallRequest request,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override;

 private:
  class Check;

  const serial::SerialClient client_;
  const format::FormatGate& format_gate_;
  const std::function<ClockMicros()> read_latest_micros_;
};

}  // namespace tidemark::coordination
