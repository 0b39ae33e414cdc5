#include "serial/operation_order.h"

#include <gtest/gtest.h>

#include "model/read_request.h"

namespace tidemark::serial {
namespace {

constexpr AttributeId kListAttribute = 2;

// Checks a conditional append whose condition reads `cell_range`, beside a plain append at 3000.
OrderCheck check_overtaken_append(const CellRange& cell_range, ClockMicros ballot_micros = 2000) {
  ReadRequest request{.store_name = {1000, 1}, .partition_key = "key", .ranges = {make_row_range("")}};
  request.cell_ranges = std::vector{cell_range};
  Operation operation;
  operation.set_read_request(encode_read_request(request));
  operation.set_start_version(encode_version(Version{1000}));
  LaterWrites later_writes;
  later_writes.latest_list_addition = Version{3000};
  return check_order(operation, Version{ballot_micros}, {}, later_writes).check;
}

TEST(OperationOrderTest, DefersAppendThatTestsListWithHigherAppend) {
  EXPECT_EQ(check_overtaken_append(make_element_range(kListAttribute)), OrderCheck::kBallotTooLow);
}

// IF EXISTS selects only the row marker, but also holds if the plain append has created the row.
TEST(OperationOrderTest, DefersAppendThatTestsExistenceOfRowWithHigherAppend) {
  EXPECT_EQ(check_overtaken_append(make_value_range(kRowMarkerId)), OrderCheck::kBallotTooLow);
}

// The plain write may have set the tested column along with its append.
TEST(OperationOrderTest, DefersAppendThatTestsOtherColumnWithHigherAppend) {
  EXPECT_EQ(check_overtaken_append(make_value_range(kListAttribute + 1)), OrderCheck::kBallotTooLow);
}

TEST(OperationOrderTest, AppliesAppendAtBallotAboveOtherAppend) {
  EXPECT_EQ(check_overtaken_append(make_value_range(kRowMarkerId), /*ballot_micros=*/3001), OrderCheck::kPassed);
}

}  // namespace
}  // namespace tidemark::serial
