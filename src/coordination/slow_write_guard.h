#pragma once

#include <functional>

#include "format/format_gate.h"
#include "serial/reservation_client.h"
#include "serial/serial_client.h"

namespace tidemark::coordination {

// A ShardClient for plain writes, which conditional ones may overtake. It repeats a write that a barrier has refused,
// unless that barrier's decision has used its cells. Format 4 has no barriers, so there it checks each slow write after
// its commit, and reports kTimeout if a conditional one may have used its cells without seeing it.
class SlowWriteGuard final : public replication::ShardClient {
 public:
  // `read_latest_micros` returns an upper bound on the cluster time, or zero if there is none.
  SlowWriteGuard(const serial::SerialClient& client, const format::FormatGate& format_gate,
                 std::function<ClockMicros()> read_latest_micros)
      : client_(client), format_gate_(format_gate), read_latest_micros_(std::move(read_latest_micros)) {}

  // As serial::reserve_cells.
  void reserve_cells(serial::ReservationRequest request, Callback<serial::ReservationResult> on_done);

  // The second half of write_mutation, for a caller that has sent the request to the underlying client itself.
  void check_result(ShardId shard_id, replication::WriteResult result, Callback<replication::WriteResult> on_done);

  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::WriteResult> on_done) override;
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;
  void call_replica(ShardId shard_id, replication::CallRequest request,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override;

 private:
  class Check;

  void repeat_refused_write(ShardId shard_id, replication::WriteRequest request, int repetition_count,
                            const replication::WriteResult& refusal, Callback<replication::WriteResult> on_done);

  const serial::SerialClient client_;
  const format::FormatGate& format_gate_;
  const std::function<ClockMicros()> read_latest_micros_;
};

}  // namespace tidemark::coordination
