#include "replication/replica/recent_writes.h"

#include <gtest/gtest.h>

#include "model/mutation.h"

namespace tidemark::replication {
namespace {

constexpr ClockMicros kStartMicros = 1'000'000'000;
constexpr ClockMicros kIntervalMicros = 100;

// Returns the version of the last write.
ClockMicros add_writes(RecentWrites& writes, Sequence count, PartitionHash first_partition) {
  for (Sequence sequence = 1; sequence <= count; ++sequence) {
    MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
    builder.begin_row("");
    builder.set_cell(0, "value");
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, {.clock_micros = kStartMicros + sequence * kIntervalMicros});
    writes.add_entry({.sequence = sequence, .mutation = mutation}, read_mutation_header(mutation),
                     sequence == 1 ? first_partition : first_partition + 1);
  }
  return kStartMicros + count * kIntervalMicros;
}

TEST(RecentWritesTest, BusyShardCoversADelayedCheckAndFreesItsWritesOnceIdle) {
  RecentWrites writes(0);
  const ClockMicros end_micros = add_writes(writes, 10'000, 1);
  EXPECT_TRUE(writes.covers_version(end_micros - 500'000));
  EXPECT_FALSE(writes.covers_version(end_micros - 700'000));
  writes.evict_writes(end_micros + 1'000'000);
  EXPECT_FALSE(writes.covers_version(end_micros - 1100 * kIntervalMicros));
  EXPECT_TRUE(writes.covers_version(end_micros - 900 * kIntervalMicros));
}

TEST(RecentWritesTest, BoundOfAPartitionIncludesAWriteBeyondTheScannedOnes) {
  RecentWrites writes(0);
  const ClockMicros end_micros = add_writes(writes, 3000, 1);
  EXPECT_GE(writes.get_max_version_micros(1), kStartMicros + kIntervalMicros);
  EXPECT_LT(writes.get_max_version_micros(1), end_micros - 1000 * kIntervalMicros);
}

}  // namespace
}  // namespace tidemark::replication
