// Conditional writes beside plain writes that reach the replicas late, in virtual time.
#include <gmock/gmock.h>

#include "serial/footprint.h"
#include "serial/timeouts.h"
#include "simulation/serial_cluster.h"
#include "support/open_bugs.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;
using replication::WriteResult;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr AttributeId kStateAttribute = 1;
constexpr AttributeId kCustomerAttribute = 2;
constexpr uint32_t kCoordinatorId = 6;

void set_customer(MutationBuilder& builder) { builder.set_cell(kCustomerAttribute, "bob"); }

class ReservationTest : public SerialCluster {
 protected:
  void SetUp() override {
    SerialCluster::SetUp();
    const clock::AssignedVersion assigned = assign_version();
    get_database().write_mutation(assigned, kShardId,
                                  make_mutation(assigned,
                                                [](MutationBuilder& builder) {
                                                  builder.set_cell(kStateAttribute, "open");
                                                  builder.set_cell(kCustomerAttribute, "ann");
                                                }),
                                  [](const WriteResult& result) { EXPECT_EQ(result.outcome, Outcome::kSuccess); });
    simulator_.run_for(1s);
  }

  coordination::NodeDatabase& get_database() { return *get_node(kCoordinatorId).get_boot()->database; }
  clock::AssignedVersion assign_version() { return get_database().assign_current_version().value(); }

  static std::string make_mutation(const clock::AssignedVersion& assigned,
                                   const std::function<void(MutationBuilder&)>& add_changes) {
    MutationBuilder builder(kStore, "key");
    builder.begin_row("");
    add_changes(builder);
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, assigned.version);
    return mutation;
  }

  static std::string make_deletion(const clock::AssignedVersion& assigned) {
    return make_mutation(assigned, &MutationBuilder::delete_row);
  }

  template <typename Result>
  Result wait_for_result(const std::function<void(Callback<Result>)>& start_call) {
    std::optional<Result> result;
    start_call([&result](Result value) { result = std::move(value); });
    simulator_.run_until([&result] { return result.has_value(); }, 10s);
    return std::move(result).value();
  }

  serial::ReservationResult reserve_cells(const std::string& mutation, bool reads_cells = false) {
    serial::ReservationRequest request{read_mutation_header(mutation).value().version.clock_micros};
    request.partitions.push_back({kShardId, kStore, "key"});
    serial::add_to_footprint(request.partitions.back().footprint, mutation);
    if (reads_cells) request.partitions.back().read_footprint = request.partitions.back().footprint;
    return wait_for_result<serial::ReservationResult>(
        [&](auto on_done) { get_database().reserve_cells(std::move(request), std::move(on_done)); });
  }

  // Sets the state to "shipped" if the row has a state. The condition also depends on `tested_column_mask`.
  void start_shipping(Callback<serial::SerialResult> on_done, uint64_t tested_column_mask = 0) {
    std::string condition;
    append_varint(condition, /*modulus=*/2);
    append_varint(condition, /*cell count=*/1);
    append_varint(condition, tested_column_mask);
    start_conditional_write(1, std::move(on_done), "shipped", std::move(condition));
  }

  serial::SerialResult ship_order(uint64_t tested_column_mask = 0) {
    return wait_for_result<serial::SerialResult>(
        [&](auto on_done) { start_shipping(std::move(on_done), tested_column_mask); });
  }

  // Repeats ship_order until its condition is evaluated, and returns how long that took.
  Duration measure_shipping() {
    const Duration start_time = simulator_.get_time();
    while (ship_order().outcome != Outcome::kSuccess && simulator_.get_time() - start_time < 60s) continue;
    return simulator_.get_time() - start_time;
  }

  std::vector<std::string> read_values() {
    const auto result = wait_for_result<replication::ReadResult>([this](auto on_done) {
      get_node(1).get_boot()->database->read_rows(kShardId, replication::ReadLevel::kStrong,
                                                  encode_read_request(make_row_read()), std::move(on_done));
    });
    EXPECT_EQ(result.outcome, Outcome::kSuccess);
    ResultRow row;
    ReadResultReader(result.rows).read_row(row);
    std::vector<std::string> values;
    RecordReader reader(row.cells);
    for (Cell cell; reader.read_cell(cell);) values.emplace_back(cell.value);
    return values;
  }
};

TEST_F(ReservationTest, ConditionWaitsForBatchOfCrashedCoordinator) {
  const clock::AssignedVersion assigned = assign_version();
  ASSERT_EQ(reserve_cells(make_deletion(assigned)).outcome, Outcome::kSuccess);
  get_database().write_batch(assigned, {{kShardId, make_deletion(assigned)}}, [](const WriteResult&) {});
  simulator_.run_for(20ms);
  get_node(kCoordinatorId).crash_node(false);
  simulator_.run_for(1s);
  ASSERT_THAT(read_values(), ElementsAre("open", "ann"));
  EXPECT_LT(measure_shipping(), serial::kReservationLifetime);
  simulator_.run_for(30s);
  EXPECT_THAT(read_values(), IsEmpty());
}

TEST_F(ReservationTest, ConditionAppliesAfterRelease) {
  serial::ReservationResult reservation = reserve_cells(make_deletion(assign_version()));
  EXPECT_NE(ship_order().outcome, Outcome::kSuccess);
  EXPECT_THAT(read_values(), ElementsAre("open", "ann"));
  reservation.release_cells(false);
  EXPECT_TRUE(ship_order().is_applied);
}

TEST_F(ReservationTest, ReleaseReachesAcceptorAfterPartition) {
  serial::ReservationResult reservation = reserve_cells(make_deletion(assign_version()));
  simulator_.run_for(1s);
  set_isolated(kCoordinatorId, true);
  reservation.release_cells(false);
  simulator_.run_for(2s);
  set_isolated(kCoordinatorId, false);
  EXPECT_LT(measure_shipping(), 4s);
}

TEST_F(ReservationTest, AbandonedReservationEndsWithClosedTimestamp) {
  ASSERT_EQ(reserve_cells(make_deletion(assign_version())).outcome, Outcome::kSuccess);
  EXPECT_LT(measure_shipping(), serial::kReservationLifetime);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

TEST_F(ReservationTest, AbandonedReservationExpiresWithoutThirdReplica) {
  ASSERT_EQ(reserve_cells(make_deletion(assign_version())).outcome, Outcome::kSuccess);
  get_node(3).crash_node(false);
  EXPECT_LT(measure_shipping(), serial::kReservationLifetime + 3s);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

TEST_F(ReservationTest, OvertakenWriteIsRefusedOnlyForChangedColumn) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order().is_applied);
  EXPECT_EQ(reserve_cells(make_deletion(assigned)).outcome, Outcome::kTimeout);
  EXPECT_EQ(reserve_cells(make_mutation(assigned, set_customer)).outcome, Outcome::kSuccess);
  EXPECT_TRUE(ship_order().is_applied);
}

// K460
TEST_F(ReservationTest, OvertakenWriteIsRefusedForTestedColumn) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order(serial::get_column_bit(kCustomerAttribute)).is_applied);
  EXPECT_EQ(reserve_cells(make_mutation(assigned, set_customer)).outcome, Outcome::kTimeout);
}

TEST_F(ReservationTest, ConditionWaitsForReservationOfTestedColumn) {
  serial::ReservationResult reservation = reserve_cells(make_mutation(assign_version(), set_customer));
  EXPECT_NE(ship_order(serial::get_column_bit(kCustomerAttribute)).outcome, Outcome::kSuccess);
  EXPECT_THAT(read_values(), ElementsAre("open", "ann"));
  reservation.release_cells(false);
  EXPECT_TRUE(ship_order(serial::get_column_bit(kCustomerAttribute)).is_applied);
}

TEST_F(ReservationTest, ReaderSeesLowerBallotThatWasUndecided) {
  start_shipping([](const serial::SerialResult& result) { EXPECT_TRUE(result.is_applied); });
  simulator_.run_for(10ms);
  ASSERT_EQ(reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).outcome, Outcome::kSuccess);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

TEST_F(ReservationTest, ReaderWaitsForLowerReservation) {
  serial::ReservationResult lower = reserve_cells(make_deletion(assign_version()));
  EXPECT_EQ(reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).outcome, Outcome::kTimeout);
  simulator_.schedule_event(500ms, [&lower] { lower.release_cells(true); });
  const Duration start_time = simulator_.get_time();
  EXPECT_EQ(reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).outcome, Outcome::kSuccess);
  EXPECT_GT(simulator_.get_time() - start_time, 500ms);
}

TEST_F(ReservationTest, WriteBelowReaderIsRefusedUnlessThatHadNoEffect) {
  for (const bool has_effect : {false, true}) {
    const std::string lower = make_deletion(assign_version());
    simulator_.run_for(10ms);
    serial::ReservationResult reader = reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true);
    ASSERT_EQ(reader.outcome, Outcome::kSuccess);
    EXPECT_EQ(reserve_cells(lower).outcome, Outcome::kTimeout);
    reader.release_cells(has_effect);
    simulator_.run_for(5s);
    serial::ReservationResult writer = reserve_cells(lower);
    EXPECT_EQ(writer.outcome, has_effect ? Outcome::kTimeout : Outcome::kSuccess);
    writer.release_cells(false);
  }
}

TEST_F(ReservationTest, WriteAtIsolatedOriginIsNotAcknowledged) {
  set_isolated(3, true);
  set_isolated(kCoordinatorId, true);
  const clock::AssignedVersion assigned = assign_version();
  std::optional<Outcome> outcome;
  get_database().write_mutation(assigned, kShardId, make_deletion(assigned),
                                [&outcome](const WriteResult& result) { outcome = result.outcome; });
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order().is_applied);
  cluster_.network.unblock_all();
  simulator_.run_for(5s);
  EXPECT_EQ(outcome, Outcome::kTimeout);
  test::expect_open_bug("K441", read_values() != std::vector<std::string>{"shipped"});
}

}  // namespace
}  // namespace tidemark::simulation
