// Conditional writes beside plain writes that reach the replicas late, in virtual time.
#include <gmock/gmock.h>

#include "model/token.h"
#include "serial/footprint.h"
#include "serial/reservation_table.h"
#include "serial/timeouts.h"
#include "simulation/serial_cluster.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Effect;
using replication::Outcome;
using replication::WriteResult;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr AttributeId kStateAttribute = 1;
constexpr AttributeId kCustomerAttribute = 2;
constexpr uint32_t kCoordinatorId = 6;
// A lease begins up to one round trip before its grant is known.
constexpr Duration kMinRemainingLease = serial::kReservationLease - 200ms;
// After the short hold, only the release lets a write finish within the lease. The long one ends shortly before it.
constexpr Duration kShortHold = 400ms;
constexpr Duration kLongHold = serial::kReservationLease - 400ms;

void set_customer(MutationBuilder& builder) { builder.set_cell(kCustomerAttribute, "bob"); }

class ReservationTest : public SerialClusterInEachFormat {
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

  coordination::NodeDatabase& get_database() { return *get_node(coordinator_id_).get_boot()->database; }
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
    serial::ReservationRequest request{read_mutation_header(mutation).value().version};
    request.partitions.push_back({kShardId, kStore, "key"});
    serial::add_to_footprint(request.partitions.back().footprint, mutation);
    if (reads_cells) request.partitions.back().read_footprint = request.partitions.back().footprint;
    return wait_for_result<serial::ReservationResult>(
        [&](auto on_done) { get_database().reserve_cells(std::move(request), std::move(on_done)); });
  }

  // Holds if the row has a state, and also depends on `tested_column_mask`.
  static std::string make_condition(uint64_t tested_column_mask) {
    std::string condition;
    append_varint(condition, /*modulus=*/2);
    append_varint(condition, /*cell count=*/1);
    append_varint(condition, tested_column_mask);
    return condition;
  }

  // Sets the state to "shipped" under that condition.
  void start_shipping(Callback<serial::SerialResult> on_done, uint64_t tested_column_mask = 0) {
    start_conditional_write(1, std::move(on_done), "shipped", make_condition(tested_column_mask));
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

  // Starts ship_order, and expects it to wait until `reservation` is released after `hold_duration`. Returns how long
  // it took.
  Duration measure_shipping_after_release(serial::ReservationResult reservation, Duration hold_duration,
                                          uint64_t tested_column_mask = 0) {
    std::optional<serial::SerialResult> result;
    start_shipping([&result](serial::SerialResult value) { result = std::move(value); }, tested_column_mask);
    const Duration start_time = simulator_.get_time();
    simulator_.run_for(hold_duration);
    EXPECT_THAT(read_values(), ElementsAre("open", "ann"));
    EXPECT_FALSE(result.has_value());
    reservation.release_cells(false);
    simulator_.run_until([&result] { return result.has_value(); }, 10s);
    EXPECT_TRUE(result.value().is_applied);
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

  // Starts a plain write, and a conditional one that tests the customer and has the same timestamp.
  void expect_ballot_above_tied_write(const std::function<void(MutationBuilder&)>& add_changes) {
    coordinator_id_ = 4;
    clock::AssignedVersion assigned = assign_version();
    assigned.version.logical_counter = 1;
    get_database().write_mutation(assigned, kShardId, make_mutation(assigned, add_changes), [](const WriteResult&) {});
    MutationBuilder builder(kStore, "key");
    builder.begin_row("");
    builder.set_cell(kStateAttribute, "shipped");
    const ClockMicros start_micros = assigned.version.clock_micros;
    const serial::SerialRequest request{make_row_read(), make_condition(serial::get_column_bit(kCustomerAttribute)),
                                        builder.finish_mutation(), Version{start_micros, /*logical_counter=*/2}};
    const auto result = wait_for_result<serial::SerialResult>([&](auto on_done) {
      Boot& boot = *get_node(1).get_boot();
      serial::SerialClient{get_region(NodeId{1}), boot.process, *boot.host}.run_request(
          kShardId, request, {start_micros}, std::move(on_done));
    });
    ASSERT_TRUE(result.is_applied);
    EXPECT_GT(result.version, assigned.version);
  }

  uint32_t coordinator_id_ = kCoordinatorId;
};

INSTANTIATE_TEST_SUITE_P(All, ReservationTest, list_active_formats());

TEST_P(ReservationTest, ConditionWaitsForBatchOfCrashedCoordinator) {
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

TEST_P(ReservationTest, ConditionAppliesAfterRelease) {
  EXPECT_LT(measure_shipping_after_release(reserve_cells(make_deletion(assign_version())), kShortHold),
            kMinRemainingLease);
}

TEST_P(ReservationTest, ConditionWaitsThroughoutLease) {
  measure_shipping_after_release(reserve_cells(make_deletion(assign_version())), kLongHold);
}

TEST_P(ReservationTest, ReleaseReachesAcceptorAfterPartition) {
  serial::ReservationResult reservation = reserve_cells(make_deletion(assign_version()));
  simulator_.run_for(1s);
  set_isolated(kCoordinatorId, true);
  reservation.release_cells(false);
  simulator_.run_for(2s);
  set_isolated(kCoordinatorId, false);
  EXPECT_LT(measure_shipping(), 4s);
}

// A reader's reservation refuses lower writes also after its lease.
TEST_P(ReservationTest, ReleaseOfReaderReachesAcceptorAfterPartition) {
  const std::string lower = make_deletion(assign_version());
  simulator_.run_for(10ms);
  serial::ReservationResult reader = reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true);
  ASSERT_EQ(reader.outcome, Outcome::kSuccess);
  simulator_.run_for(serial::kReservationLease);
  ASSERT_EQ(reserve_cells(lower).outcome, Outcome::kTimeout);
  set_isolated(kCoordinatorId, true);
  reader.release_cells(false);
  simulator_.run_for(2s);
  set_isolated(kCoordinatorId, false);
  simulator_.run_for(4s);
  EXPECT_EQ(reserve_cells(lower).outcome, Outcome::kSuccess);
}

TEST_P(ReservationTest, AbandonedReservationEndsWithClosedTimestamp) {
  ASSERT_EQ(reserve_cells(make_deletion(assign_version())).outcome, Outcome::kSuccess);
  EXPECT_LT(measure_shipping(), serial::kReservationLifetime);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

TEST_P(ReservationTest, AbandonedReservationExpiresWithoutThirdReplica) {
  ASSERT_EQ(reserve_cells(make_deletion(assign_version())).outcome, Outcome::kSuccess);
  get_node(3).crash_node(false);
  EXPECT_LT(measure_shipping(), serial::kReservationLifetime + 3s);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

// The table has room for one reservation.
TEST_P(ReservationTest, AbandonedReservationFreesItsMemory) {
  serial::ReservationTable table(get_node(1).get_boot()->process, /*budget_bytes=*/1);
  const auto add_reservation = [&table](ClockMicros version_micros) {
    serial::Reservation reservation;
    reservation.set_version_micros(version_micros);
    reservation.add_partitions()->set_instance_key("key");
    return table.add_reservation(kShardId, reservation);
  };
  ASSERT_EQ(add_reservation(1), serial::AcceptorReply::GRANTED);
  EXPECT_EQ(add_reservation(2), serial::AcceptorReply::OVERLOADED);
  table.remove_closed_reservations(kShardId, /*closed_micros=*/1);
  EXPECT_EQ(add_reservation(2), serial::AcceptorReply::GRANTED);
  simulator_.run_for(serial::kReservationLifetime - 2s);
  EXPECT_EQ(add_reservation(3), serial::AcceptorReply::OVERLOADED);
  simulator_.run_for(4s);
  EXPECT_EQ(add_reservation(3), serial::AcceptorReply::GRANTED);
}

TEST_P(ReservationTest, OvertakenWriteIsRefusedOnlyForChangedColumn) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order().is_applied);
  EXPECT_EQ(reserve_cells(make_deletion(assigned)).outcome, Outcome::kTimeout);
  EXPECT_EQ(reserve_cells(make_mutation(assigned, set_customer)).outcome, Outcome::kSuccess);
  EXPECT_TRUE(ship_order().is_applied);
}

// K460
TEST_P(ReservationTest, OvertakenWriteIsRefusedForTestedColumn) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order(serial::get_column_bit(kCustomerAttribute)).is_applied);
  EXPECT_EQ(reserve_cells(make_mutation(assigned, set_customer)).outcome, Outcome::kTimeout);
}

TEST_P(ReservationTest, ConditionWaitsForReservationOfTestedColumn) {
  EXPECT_LT(measure_shipping_after_release(reserve_cells(make_mutation(assign_version(), set_customer)), kShortHold,
                                           serial::get_column_bit(kCustomerAttribute)),
            kMinRemainingLease);
}

TEST_P(ReservationTest, ConditionWaitsThroughoutLeaseOfTestedColumn) {
  measure_shipping_after_release(reserve_cells(make_mutation(assign_version(), set_customer)), kLongHold,
                                 serial::get_column_bit(kCustomerAttribute));
}

TEST_P(ReservationTest, ReaderSeesLowerBallotThatWasUndecided) {
  start_shipping([](const serial::SerialResult& result) { EXPECT_TRUE(result.is_applied); });
  simulator_.run_for(10ms);
  ASSERT_EQ(reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).outcome, Outcome::kSuccess);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

TEST_P(ReservationTest, ReaderWaitsForLowerReservation) {
  serial::ReservationResult lower = reserve_cells(make_deletion(assign_version()));
  simulator_.schedule_event(500ms, [&lower] { lower.release_cells(true); });
  const Duration start_time = simulator_.get_time();
  EXPECT_EQ(reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).outcome, Outcome::kSuccess);
  EXPECT_GT(simulator_.get_time() - start_time, 500ms);
  EXPECT_LT(simulator_.get_time() - start_time, serial::kReservationLease);
}

TEST_P(ReservationTest, WriteBelowReaderIsRefusedUnlessThatHadNoEffect) {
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

// K704
TEST_P(ReservationTest, BallotExceedsOverwrittenWriteWithItsTimestamp) {
  expect_ballot_above_tied_write([](MutationBuilder& builder) { builder.set_cell(kStateAttribute, "paid"); });
}

// The coordinator and the origin in europe.
class BarrierTest : public ReservationTest {
 protected:
  static constexpr uint32_t kOriginId = 3;

  WriteResult write_mutation(const clock::AssignedVersion& assigned, const std::string& mutation) {
    return wait_for_result<WriteResult>(
        [&](auto on_done) { get_database().write_mutation(assigned, kShardId, mutation, std::move(on_done)); });
  }

  // Returns once the origin has logged the deletion, which cannot leave its region.
  void start_isolated_deletion() {
    set_isolated(kOriginId, true);
    set_isolated(kCoordinatorId, true);
    const clock::AssignedVersion assigned = assign_version();
    get_database().write_mutation(assigned, kShardId, make_deletion(assigned),
                                  [this](const WriteResult& result) { deletion_outcome_ = result.outcome; });
    simulator_.run_for(10ms);
  }

  void restart_node(uint32_t node_id) {
    get_node(node_id).crash_node(false);
    get_node(node_id).start_node();
    simulator_.run_for(1500ms);
  }

  std::optional<Outcome> deletion_outcome_;
};

INSTANTIATE_TEST_SUITE_P(All, BarrierTest, list_active_formats());

// K441
TEST_P(BarrierTest, WriteAtIsolatedOriginNeverTakesEffect) {
  start_isolated_deletion();
  ASSERT_TRUE(ship_order().is_applied);
  cluster_.network.unblock_all();
  simulator_.run_for(5s);
  EXPECT_EQ(deletion_outcome_, Outcome::kTimeout);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

TEST_P(BarrierTest, ListEditExcludesWriteAtIsolatedOrigin) {
  start_isolated_deletion();
  coordinator_id_ = 4;
  ASSERT_EQ(reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).outcome, Outcome::kSuccess);
  ASSERT_THAT(read_values(), ElementsAre("open", "ann"));
  cluster_.network.unblock_all();
  simulator_.run_for(5s);
  EXPECT_THAT(read_values(), ElementsAre("open", "ann"));
}

TEST_P(BarrierTest, OvertakenWriteIsRefusedOnlyForUsedColumn) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order().is_applied);
  const WriteResult deletion = write_mutation(assigned, make_deletion(assigned));
  EXPECT_EQ(deletion.outcome, Outcome::kTimeout);
  EXPECT_EQ(deletion.effect, Effect::kNone);
  EXPECT_EQ(write_mutation(assigned, make_mutation(assigned, set_customer)).outcome, Outcome::kSuccess);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "bob"));
}

TEST_P(BarrierTest, WritePassesBarrierOfRoundThatAppliedNothing) {
  const clock::AssignedVersion assigned = assign_version();
  // The operation tests the customer, whose reservation only the nearest two acceptors report.
  cut_link(kCoordinatorId, kOriginId);
  serial::ReservationResult reservation = reserve_cells(make_mutation(assigned, set_customer));
  cluster_.network.unblock_all();
  // Its coordinator renews the lease, as it does while it waits for another write.
  const auto is_shipping = std::make_shared<bool>(true);
  start_shipping(
      [is_shipping](const serial::SerialResult& result) {
        EXPECT_NE(result.outcome, Outcome::kSuccess);
        *is_shipping = false;
      },
      serial::get_column_bit(kCustomerAttribute));
  simulator_.run_for(serial::kReservationLease - 300ms);
  cut_link(kCoordinatorId, kOriginId);
  serial::ReservationResult renewal = reserve_cells(make_mutation(assigned, set_customer));
  cluster_.network.unblock_all();
  ASSERT_TRUE(simulator_.run_until([is_shipping] { return !*is_shipping; }, 10s));
  reservation.release_cells(false);
  renewal.release_cells(false);
  EXPECT_EQ(write_mutation(assigned, make_deletion(assigned)).outcome, Outcome::kSuccess);
  EXPECT_THAT(read_values(), IsEmpty());
}

// F67
TEST_P(BarrierTest, WriteIsRefusedAfterLeaseOfItsReservation) {
  for (const bool is_list_edit : {false, true}) {
    const clock::AssignedVersion assigned = assign_version();
    ASSERT_EQ(reserve_cells(make_deletion(assigned)).outcome, Outcome::kSuccess);
    EXPECT_EQ(is_list_edit ? reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).outcome
                           : ship_order().outcome,
              Outcome::kSuccess);
    EXPECT_EQ(write_mutation(assigned, make_deletion(assigned)).effect, Effect::kNone);
    EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
  }
}

// K600
TEST_P(BarrierTest, BallotExceedsTestedWrite) {
  std::optional<serial::SerialResult> result;
  start_shipping([&result](serial::SerialResult value) { result = std::move(value); },
                 serial::get_column_bit(kCustomerAttribute));
  // The barrier waits for europe, while east and west commit a later write.
  get_node(kOriginId).set_paused(true);
  simulator_.schedule_event(220ms, [this] { get_node(kOriginId).set_paused(false); });
  simulator_.run_for(10ms);
  coordinator_id_ = 4;
  const clock::AssignedVersion assigned = assign_version();
  ASSERT_EQ(write_mutation(assigned, make_mutation(assigned, set_customer)).outcome, Outcome::kSuccess);
  simulator_.run_for(2s);
  ASSERT_TRUE(result.value().is_applied);
  EXPECT_GT(result->version, assigned.version);
}

// K704
TEST_P(BarrierTest, BallotExceedsTestedWriteWithItsTimestamp) { expect_ballot_above_tied_write(set_customer); }

TEST_P(BarrierTest, WriteBelowRefutationIsRefused) {
  const clock::AssignedVersion deletion = assign_version();
  ASSERT_EQ(write_mutation(deletion, make_deletion(deletion)).outcome, Outcome::kSuccess);
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  const serial::SerialResult refutation = ship_order(serial::get_column_bit(kCustomerAttribute));
  ASSERT_EQ(refutation.outcome, Outcome::kSuccess);
  ASSERT_FALSE(refutation.is_applied);
  EXPECT_EQ(write_mutation(assigned, make_mutation(assigned, set_customer)).effect, Effect::kNone);
  EXPECT_THAT(read_values(), IsEmpty());
}

TEST_P(BarrierTest, RestartedOriginRefusesLowerWrite) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order().is_applied);
  restart_node(kOriginId);
  const WriteResult deletion = write_mutation(assigned, make_deletion(assigned));
  EXPECT_EQ(deletion.effect, Effect::kNone);
  simulator_.run_for(2s);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

TEST_P(BarrierTest, OtherOriginAcceptsUnrelatedWriteAfterRestart) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order().is_applied);
  restart_node(kOriginId);
  EXPECT_EQ(write_mutation(assigned, make_mutation(assigned, set_customer)).outcome, Outcome::kSuccess);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "bob"));
}

TEST_P(BarrierTest, WriteBelowListEditIsRefused) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  reserve_cells(make_deletion(assign_version()), /*reads_cells=*/true).release_cells(true);
  EXPECT_EQ(write_mutation(assigned, make_deletion(assigned)).effect, Effect::kNone);
  EXPECT_THAT(read_values(), ElementsAre("open", "ann"));
}

TEST_P(BarrierTest, OvertakenBatchIsRefused) {
  const clock::AssignedVersion assigned = assign_version();
  simulator_.run_for(10ms);
  ASSERT_TRUE(ship_order().is_applied);
  const auto batch = wait_for_result<WriteResult>([&](auto on_done) {
    get_database().write_batch(assigned, {{kShardId, make_deletion(assigned)}}, std::move(on_done));
  });
  EXPECT_EQ(batch.effect, Effect::kNone);
  simulator_.run_for(30s);
  EXPECT_THAT(read_values(), ElementsAre("shipped", "ann"));
}

// As after the loss of the batch's reservation.
TEST_P(BarrierTest, ConditionWaitsForUnfinishedIntent) {
  const clock::AssignedVersion assigned = assign_version();
  get_database().write_batch(assigned, {{kShardId, make_deletion(assigned)}}, [](const WriteResult&) {});
  simulator_.run_for(20ms);
  get_node(kCoordinatorId).crash_node(false);
  simulator_.run_for(1s);
  ASSERT_THAT(read_values(), ElementsAre("open", "ann"));
  EXPECT_NE(ship_order().outcome, Outcome::kSuccess);
  simulator_.run_for(30s);
  EXPECT_THAT(read_values(), IsEmpty());
}

// K680. In a ramp, a version that is 31 ms higher belongs to a write that started 62 ms later.
TEST_P(BarrierTest, ConditionalWriteUndoesNoLaterWriteInRamp) {
  ReadRequest read = make_row_read();
  while (get_partition_shard(*read.partition_key) != kShardId) *read.partition_key += 'x';
  for (const int64_t ramp_micros : {0, 70'000}) {
    const clock::AssignedVersion start = assign_version();
    simulator_.run_for(31ms);
    // A later write of the same writer would never count as concurrent.
    ASSERT_EQ(write_value(kOriginId, *read.partition_key, "later").outcome, Outcome::kSuccess);
    MutationBuilder deletion(kStore, *read.partition_key);
    deletion.delete_partition();
    clock::TimestampSchedule schedule;
    schedule.epochs[0] = {.first_timestamp_micros = static_cast<int64_t>(start.version.clock_micros) - ramp_micros,
                          .ramp_micros = ramp_micros};
    get_node(kCoordinatorId).get_boot()->clock.publish_schedule(schedule);
    const auto result = wait_for_result<serial::SerialResult>([&](auto on_done) {
      get_database().run_serial_request({start.version.clock_micros, start.arrival_micros},
                                        {read, "", deletion.finish_mutation(), start.version}, std::move(on_done));
    });
    EXPECT_EQ(result.outcome, ramp_micros == 0 ? Outcome::kSuccess : Outcome::kTimeout);
    EXPECT_EQ(read_value(1, *read.partition_key, replication::ReadLevel::kStrong).value.has_value(), ramp_micros != 0);
  }
}

}  // namespace
}  // namespace tidemark::simulation
