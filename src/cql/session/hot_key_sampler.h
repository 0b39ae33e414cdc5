#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "coordination/database.h"
#include "cql/session/statistics.h"
#include "cql/syntax/token_cursor.h"

namespace tidemark::cql {

// Forwards to a Database, and counts the partitions of a random sample of requests in bounded memory (Misra-Gries).
class HotKeySampler final : public coordination::Database {
 public:
  HotKeySampler(Scheduler& scheduler, coordination::Database& database) : scheduler_(scheduler), database_(database) {}

  // The first read or write before end_statement belongs to a statement on `table`, which must live until then.
  void begin_statement(const QualifiedName& table) {
    if (--skip_count_ == 0) start_sample(table);
  }
  void end_statement() { sampled_table_ = nullptr; }

  std::vector<HotKey> get_hot_keys();

  std::optional<clock::AssignedVersion> assign_version(const clock::RequestStart& start,
                                                       ClockMicros min_micros) override {
    return database_.assign_version(start, min_micros);
  }
  [[nodiscard]] MonotonicTime get_hardware_time() const override { return database_.get_hardware_time(); }
  [[nodiscard]] clock::ClockReference read_clock_reference() const override { return database_.read_clock_reference(); }
  void report_timestamp_age(Duration age) override { database_.report_timestamp_age(age); }
  std::optional<ClockMicros> read_clock() override { return database_.read_clock(); }
  void write_mutation(const clock::AssignedVersion& assigned, ShardId shard_id, std::string mutation,
                      Callback<replication::WriteResult> on_done) override;
  void write_batch(const clock::AssignedVersion& assigned, std::vector<batch::Part> parts,
                   Callback<replication::WriteResult> on_done) override {
    database_.write_batch(assigned, std::move(parts), std::move(on_done));
  }
  void discard_write(clock::AssignedVersion assigned, Callback<replication::WriteResult> on_done) override {
    database_.discard_write(std::move(assigned), std::move(on_done));
  }
  void reserve_cells(serial::ReservationRequest request, Callback<serial::ReservationResult> on_done) override {
    database_.reserve_cells(std::move(request), std::move(on_done));
  }
  void run_serial_request(const serial::RequestTimes& times, serial::SerialRequest request,
                          Callback<serial::SerialResult> on_done) override {
    if (sampled_table_ != nullptr) count_partition(request.read_request.partition_key.value_or(""));
    database_.run_serial_request(times, std::move(request), std::move(on_done));
  }
  void rule_out_overwrites(batch::Part part, Callback<bool> on_done) override {
    database_.rule_out_overwrites(std::move(part), std::move(on_done));
  }
  void rule_out_store_writes(const StoreName& store_name, ClockMicros start_micros, Callback<bool> on_done) override {
    database_.rule_out_store_writes(store_name, start_micros, std::move(on_done));
  }
  void read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                 Callback<replication::ReadResult> on_done) override;

 private:
  using Counts = std::map<std::pair<int64_t, std::string>, uint64_t>;  // By token and table name.

  void start_sample(const QualifiedName& table);
  void count_partition(std::string_view partition_key);
  void advance_window();

  Scheduler& scheduler_;
  coordination::Database& database_;
  uint64_t skip_count_ = 1;
  const QualifiedName* sampled_table_ = nullptr;
  int64_t window_index_ = 0;
  Counts current_counts_;
  Counts previous_counts_;
};

}  // namespace tidemark::cql
