// Conditional writes and SERIAL reads of one partition from several regions, in virtual time.
#include "model/token.h"
#include "serial/timeouts.h"
#include "simulation/serial_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using serial::SerialResult;

class SerialContentionTest : public SerialCluster {
 protected:
  // The database routes a request by its key.
  SerialContentionTest() {
    for (int index = 0; get_partition_shard(*read_request_.partition_key) != kShardId; ++index)
      read_request_.partition_key = std::to_string(index);
  }

  // The condition that attribute 1 has `length` elements.
  static std::string make_length_condition(size_t length) {
    std::string condition;
    append_varint(condition, 1'000'000);
    append_varint(condition, length);
    return condition;
  }

  static size_t count_cells(std::string_view rows) {
    ResultRow row;
    ReadResultReader(rows).read_row(row);
    size_t cell_count = 0;
    RecordReader reader(row.cells);
    for (Cell cell; reader.read_cell(cell);) cell_count += cell.attribute_id == 1 ? 1 : 0;
    return cell_count;
  }

  // Appends an element if the list has `length`, and is sent after `delay`.
  void start_append(uint32_t node_id, size_t length, Duration delay, Callback<SerialResult> on_done) {
    coordination::NodeDatabase& database = *get_node(node_id).get_boot()->database;
    const clock::AssignedVersion assigned = database.assign_current_version().value();
    MutationBuilder builder(kStore, *read_request_.partition_key);
    builder.begin_row("");
    builder.append_list_element(1, "element");
    serial::SerialRequest request{read_request_, make_length_condition(length), builder.finish_mutation(),
                                  assigned.version};
    get_node(node_id).get_boot()->process.schedule_task(
        delay, [&database, assigned, request, on_done = std::move(on_done)]() mutable {
          database.run_serial_request({assigned.version.clock_micros, assigned.arrival_micros}, request,
                                      std::move(on_done));
        });
  }

  void run_append_loop(uint32_t node_id, size_t length) {
    start_append(node_id, length, 1ms, [=, this](const SerialResult& result) {
      EXPECT_EQ(result.outcome, Outcome::kSuccess);
      applied_counts_[get_region(NodeId{node_id})] += result.is_applied ? 1 : 0;
      run_append_loop(node_id, result.is_applied ? length + 1 : count_cells(result.rows));
    });
  }

  // Runs a SERIAL read, and returns its latency. `length` receives its result.
  Duration read_serially(uint32_t node_id, size_t& length) {
    Boot& boot = *get_node(node_id).get_boot();
    const clock::AssignedVersion assigned = boot.database->assign_current_version().value();
    const Duration start_time = simulator_.get_time();
    std::optional<Duration> latency;
    boot.database->run_serial_request(
        {boot.clock.read_clock().value()},
        {.read_request = read_request_, .fence_micros = assigned.version.clock_micros, .needs_idle_partition = true},
        [&](const SerialResult& result) {
          EXPECT_EQ(result.outcome, Outcome::kSuccess);
          length = count_cells(result.rows);
          latency = simulator_.get_time() - start_time;
        });
    simulator_.run_for(3s);
    return latency.value();
  }

  ReadRequest read_request_ = make_row_read();
  std::array<int, kReplicaCount> applied_counts_{};
};

TEST_F(SerialContentionTest, IdleReadTakesTwoRoundTrips) {
  size_t length = 0;
  EXPECT_LT(read_serially(1, length), (80ms + 60ms) * 1.1);
}

TEST_F(SerialContentionTest, ReadAbortsNoTimelyWrite) {
  size_t length = 0;
  for (const uint32_t writer_id : {1, 2, 3}) {
    for (const uint32_t reader_id : {1, 2, 3}) {
      for (const Duration head_start : {1ms, 20ms, 60ms, 130ms}) {
        const size_t expected_length = length + 1;
        bool is_applied = false;
        start_append(writer_id, length, 20ms, [&](const SerialResult& result) { is_applied = result.is_applied; });
        simulator_.run_for(head_start);
        read_serially(reader_id, length);
        ASSERT_TRUE(is_applied) << "writer_id=" << writer_id << " reader_id=" << reader_id;
        // Europe's own versions lead by 10 ms.
        EXPECT_TRUE(length == expected_length || head_start < 10ms);
        length = expected_length;
        simulator_.run_for(12s);  // Outlasts the contention.
      }
    }
  }
}

TEST_F(SerialContentionTest, ReadAbortsOnlyTheFirstDelayedWrite) {
  size_t length = 0;
  for (const bool is_first : {true, false}) {
    bool is_applied = false;
    start_append(2, 0, 70ms, [&](const SerialResult& result) { is_applied = result.is_applied; });
    simulator_.run_for(5ms);
    read_serially(1, length);
    EXPECT_EQ(is_applied, !is_first);
    EXPECT_EQ(length, is_first ? 0 : 1);
  }
}

TEST_F(SerialContentionTest, EachRegionWinsSomeRoundsOfReadModifyWriteLoop) {
  for (const uint32_t node_id : {1, 2, 3}) run_append_loop(node_id, 0);
  simulator_.run_for(20s);
  RecordProperty("applied_counts", fmt::format("{} {} {}", applied_counts_[0], applied_counts_[1], applied_counts_[2]));
  EXPECT_GE(std::ranges::min(applied_counts_), 5);
}

TEST_F(SerialContentionTest, EachRegionWinsSomeRoundsAmongManyClients) {
  for (uint32_t index = 0; index < 48; ++index) run_append_loop(1 + index % 6, 0);
  simulator_.run_for(20s);
  RecordProperty("applied_counts", fmt::format("{} {} {}", applied_counts_[0], applied_counts_[1], applied_counts_[2]));
  EXPECT_GE(std::ranges::min(applied_counts_), 5);
}

// West is refuted continuously, and so gets turns.
TEST_F(SerialContentionTest, FavoredWriteOvertakesNoWriteThatCouldUndoIt) {
  std::map<Duration, Version> versions;  // Of the applied writes, by their start.
  int next_west_index = 0;
  for (int index = 0, west_count = 0; index < 300; ++index) {
    start_conditional_write(
        5, [](const SerialResult&) {}, "never", make_length_condition(7));
    // West's overwrites are 0.9 to 1.6 s apart, so that some meet a turn.
    const bool is_west = index == next_west_index;
    if (is_west) next_west_index += 12 + west_count++ % 10;
    start_conditional_write(
        is_west ? 2 : 1,
        [&, start_time = simulator_.get_time()](const SerialResult& result) {
          if (result.is_applied) versions[start_time] = result.version;
        },
        std::to_string(index));
    simulator_.run_for(serial::kConcurrencyWindow + 25ms);
  }
  simulator_.run_for(4s);
  EXPECT_GT(versions.size(), 280);
  Version previous;
  for (const auto& [start_time, version] : versions)
    EXPECT_TRUE(std::exchange(previous, version) < version) << "start_time_ms=" << start_time / 1ms;
}

}  // namespace
}  // namespace tidemark::simulation
