#include "replication/replica/successor_watches.h"

#include <gtest/gtest.h>

namespace tidemark::replication {
namespace {

constexpr ClockMicros kLateMicros = 1'000'000;
constexpr ClockMicros kMaxVisibleMicros = 2'000'000;

class SuccessorWatchesTest : public testing::Test {
 protected:
  using Changes = absl::FunctionRef<void(MutationBuilder&)>;

  static std::string make_mutation(ClockMicros version_micros, Changes add_changes) {
    MutationBuilder builder({.table_id = kFirstUserTableId, .generation = 1}, "key");
    add_changes(builder);
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, {.clock_micros = version_micros, .writer_id = 2});
    return mutation;
  }

  void add_watch(Changes add_changes) {
    watches_.add_watch(make_mutation(kLateMicros, add_changes), kMaxVisibleMicros, MonotonicTime::max(),
                       [this](const Entry& /*successor*/) { ++successor_count_; });
  }

  // The entry's request started after the arrival of the watched write.
  void apply_entry(Changes add_changes) {
    const std::string mutation = make_mutation(++last_micros_, add_changes);
    watches_.handle_applied_entry({.mutation = mutation}, read_mutation_header(mutation).value());
  }

  SuccessorWatches watches_;
  int successor_count_ = 0;

 private:
  ClockMicros last_micros_ = kMaxVisibleMicros;
};

// K1400: a write between the backdated deletion and kMaxVisibleMicros would remain.
TEST_F(SuccessorWatchesTest, BatchWithABackdatedDeletionIsNoSuccessor) {
  add_watch(&MutationBuilder::delete_partition);
  const auto replace_partition = [](std::optional<ClockMicros> deletion_micros) {
    return [=](MutationBuilder& builder) {
      builder.set_timestamp(deletion_micros);
      builder.delete_partition();
      builder.set_timestamp(std::nullopt);
      builder.begin_row("row");
      builder.set_cell(0, "value");
    };
  };
  apply_entry(replace_partition(kLateMicros + 1));
  EXPECT_EQ(successor_count_, 0);
  apply_entry(replace_partition(std::nullopt));
  EXPECT_EQ(successor_count_, 1);
}

// K1401
TEST_F(SuccessorWatchesTest, LargeWatchEndsAfterAFewPartialOverwrites) {
  const auto set_elements = [](int element_count, std::string value) {
    return [=](MutationBuilder& builder) {
      builder.begin_row("row");
      for (int index = 0; index < element_count; ++index) builder.set_element(0, std::to_string(index), value);
    };
  };
  add_watch(set_elements(250, "late"));
  add_watch(set_elements(2, "late"));
  for (int index = 0; index < 20; ++index) apply_entry(set_elements(1, "partial"));
  apply_entry(&MutationBuilder::delete_partition);
  EXPECT_EQ(successor_count_, 1);
  EXPECT_TRUE(watches_.is_empty());
}

}  // namespace
}  // namespace tidemark::replication
