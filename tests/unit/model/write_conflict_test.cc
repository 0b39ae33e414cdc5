#include "model/write_conflict.h"

#include <gtest/gtest.h>

#include <ctime>
#include <functional>

#include "model/ballot_version.h"
#include "model/explicit_timestamp.h"
#include "model/logical_counter.h"
#include "model/mutation.h"

namespace tidemark {
namespace {

using Change = std::function<void(MutationBuilder&)>;

constexpr ClockMicros kLateMicros = 100;
constexpr ClockMicros kArrivalMicros = 200;
constexpr Version kLateVersion{kLateMicros, kFirstBackdatedCounter + 1, 1};

Change set_cells(const std::string& row, const std::vector<AttributeId>& attribute_ids, const std::string& value) {
  return [=](MutationBuilder& builder) {
    builder.begin_row(row);
    for (const AttributeId attribute_id : attribute_ids) builder.set_cell(attribute_id, value);
  };
}

Change delete_range(const ClusteringRange& range) {
  return [=](MutationBuilder& builder) { builder.delete_range(range); };
}

std::string make_mutation(const Change& change, const Version& version) {
  MutationBuilder builder({.table_id = kFirstUserTableId}, "key");
  change(builder);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  return mutation;
}

void add_stored_write(ConflictDetector& detector, const Change& stored, const Version& version) {
  EXPECT_TRUE(expand_mutation(make_mutation(stored, version),
                              [&](RecordKind kind, std::string_view row, std::string_view record) {
                                detector.add_stored_record(kind, row, record);
                              }));
}

bool has_conflict(const Change& late, const Change& stored, const Version& stored_version) {
  ConflictDetector detector(make_mutation(late, kLateVersion), kArrivalMicros);
  add_stored_write(detector, stored, stored_version);
  return detector.has_conflict();
}

bool has_conflict(const Change& late, const Change& stored, ClockMicros stored_micros = kArrivalMicros) {
  return has_conflict(late, stored, Version{stored_micros, 0, 2});
}

TEST(WriteConflictTest, RequiresAnotherValueInTheSameCellWithHigherVersion) {
  const Change late = set_cells("b", {1}, "late");
  EXPECT_TRUE(has_conflict(late, set_cells("b", {1}, "other")));
  EXPECT_FALSE(has_conflict(late, set_cells("b", {1}, "other"), kLateMicros - 1));
  EXPECT_FALSE(has_conflict(late, set_cells("b", {2}, "other")));
  EXPECT_FALSE(has_conflict(late, set_cells("c", {1}, "other")));
  EXPECT_FALSE(has_conflict(late, late));
}

TEST(WriteConflictTest, EqualValuesConflictIfTheyExpireASecondApart) {
  const Change change = [](MutationBuilder& builder) {
    builder.begin_row("b");
    builder.set_cell(1, "value", /*ttl_seconds=*/10);
  };
  for (const ClockMicros distance_micros : {ClockMicros{999'999}, ClockMicros{1'000'000}}) {
    ConflictDetector detector(make_mutation(change, kLateVersion), kLateMicros + 5'000'000);
    add_stored_write(detector, change, {kLateMicros + distance_micros, 0, 2});
    EXPECT_EQ(detector.has_conflict(), distance_micros == 1'000'000);
  }
}

// K1304
TEST(WriteConflictTest, LowerAttemptWithAnotherTtlConflicts) {
  const Change expiring = [](MutationBuilder& builder) {
    builder.begin_row("b");
    builder.set_cell(1, "value", /*ttl_seconds=*/10);
  };
  constexpr Version kLowerAttemptVersion{kLateMicros, kFirstBackdatedCounter, 1};
  EXPECT_TRUE(has_conflict(expiring, set_cells("b", {1}, "value"), kLowerAttemptVersion));
  EXPECT_FALSE(has_conflict(expiring, expiring, kLowerAttemptVersion));
  EXPECT_FALSE(has_conflict(expiring, set_cells("b", {1}, "value"), kLateMicros - 1));
}

TEST(WriteConflictTest, DeletesConflictOnlyWithValuesThatTheyCover) {
  EXPECT_TRUE(has_conflict(set_cells("b", {1}, "late"), delete_range({"a", "c"})));
  EXPECT_TRUE(has_conflict(delete_range({"a", "c"}), set_cells("b", {1}, "other")));
  EXPECT_TRUE(has_conflict(set_cells("b", {1}, "late"), &MutationBuilder::delete_partition));
  EXPECT_FALSE(has_conflict(set_cells("c", {1}, "late"), delete_range({"a", "c"})));
  EXPECT_FALSE(has_conflict(delete_range({"a", "c"}), &MutationBuilder::delete_partition));
}

TEST(WriteConflictTest, SeveralDeletedRangesConflictAsTheirUnion) {
  const std::vector<ClusteringRange> ranges{{"", "b"},  {"a", "d"}, {"b", "c"}, {"d", "e"},
                                            {"f", "h"}, {"g", ""},  {"i", "j"}};
  const auto make_deletion = [&](size_t mask) -> Change {
    return [&, mask](MutationBuilder& builder) {
      for (size_t index = 0; index < ranges.size(); ++index) {
        if ((mask >> index & 1) != 0) builder.delete_range(ranges[index]);
      }
    };
  };
  const auto overwrites_range = [](const Change& deletion, const ClusteringRange& stored) {
    ConflictDetector detector(make_mutation(deletion, kLateVersion), kArrivalMicros);
    add_stored_write(detector, delete_range(stored), {kArrivalMicros, 0, 2});
    return detector.get_later_writes().max_overwritten_micros != 0;
  };
  for (size_t mask = 1; mask < size_t{1} << ranges.size(); ++mask) {
    for (std::string key = "a"; key <= "k"; ++key[0]) {
      bool is_deleted = false;
      for (size_t index = 0; index < ranges.size(); ++index) {
        const auto& [start, end] = ranges[index];
        is_deleted |= (mask >> index & 1) != 0 && start <= key && (end.empty() || key < end);
      }
      EXPECT_EQ(has_conflict(make_deletion(mask), set_cells(key, {1}, "other")), is_deleted) << mask << key;
      EXPECT_EQ(overwrites_range(make_deletion(mask), {key, std::string(1, static_cast<char>(key[0] + 1))}), is_deleted)
          << mask << key;
    }
  }
}

// K1762. A comparison of all pairs takes hundreds of times the processor time of the detector's construction.
TEST(WriteConflictTest, ManyRangesAreNotComparedInPairs) {
  constexpr int kRangeCount = 40'000;
  const auto delete_ranges = [](int first_key) -> Change {
    return [first_key](MutationBuilder& builder) {
      for (int key = first_key; key < first_key + kRangeCount; ++key)
        builder.delete_range({std::to_string(key), std::to_string(key) + '0'});
    };
  };
  const std::clock_t start_ticks = std::clock();
  ConflictDetector detector(make_mutation(delete_ranges(100'000), kLateVersion), kArrivalMicros);
  const std::clock_t construction_ticks = std::clock() - start_ticks;
  add_stored_write(detector, delete_ranges(200'000), {kArrivalMicros, 0, 2});
  EXPECT_FALSE(detector.has_conflict());
  EXPECT_LT(std::clock() - start_ticks, 20 * construction_ticks + CLOCKS_PER_SEC / 2);
}

TEST(WriteConflictTest, WriteAfterTheArrivalConflictsOnlyWithSeveralCells) {
  EXPECT_FALSE(has_conflict(set_cells("b", {1}, "late"), set_cells("b", {1}, "other"), kArrivalMicros + 1));
  EXPECT_TRUE(has_conflict(set_cells("b", {1, 2}, "late"), set_cells("b", {1}, "other"), kArrivalMicros + 1));
}

TEST(WriteConflictTest, SuccessorSupersedesMutationOnceItCoversEveryCell) {
  ConflictDetector detector(make_mutation(set_cells("b", {1, 2}, "late"), kLateVersion), kArrivalMicros);
  EXPECT_FALSE(detector.is_superseded());
  add_stored_write(detector, set_cells("b", {1}, "other"), {kArrivalMicros + 1, 0, 2});
  EXPECT_FALSE(detector.is_superseded());
  add_stored_write(detector, set_cells("b", {2}, "other"), {kArrivalMicros + 1, 0, 2});
  EXPECT_TRUE(detector.is_superseded());
  EXPECT_FALSE(detector.has_conflict());
}

TEST(WriteConflictTest, CellsThatAreCoveredAfterTheFirstOverrideConflict) {
  for (const char* second_value : {"other", "late"}) {
    ConflictDetector detector(make_mutation(set_cells("b", {1, 2}, "late"), kLateVersion), kArrivalMicros);
    add_stored_write(detector, set_cells("b", {1}, "other"), {kArrivalMicros + 1, 0, 2});
    add_stored_write(detector, set_cells("b", {2}, second_value), {kArrivalMicros + 2, 0, 3});
    EXPECT_FALSE(detector.is_superseded());
    EXPECT_TRUE(detector.has_conflict());
  }
}

TEST(WriteConflictTest, DeleteSupersedesMutationWhateverFollows) {
  ConflictDetector detector(make_mutation(set_cells("b", {1, 2}, "late"), kLateVersion), kArrivalMicros);
  add_stored_write(detector, delete_range({"a", "c"}), {kArrivalMicros + 1, 0, 2});
  add_stored_write(detector, set_cells("b", {2}, "other"), {kArrivalMicros + 2, 0, 3});
  EXPECT_TRUE(detector.is_superseded());
}

TEST(WriteConflictTest, ConditionalWriteIsNoSuccessor) {
  const Version ballot{kArrivalMicros + 1, 0, make_ballot_writer_id(0)};
  const Change late = set_cells("b", {1, 2}, "late");
  EXPECT_TRUE(has_conflict(late, set_cells("b", {1, 2}, "other"), ballot));
  EXPECT_TRUE(has_conflict(late, &MutationBuilder::delete_partition, ballot));
  const Change add_element = [](MutationBuilder& builder) {
    builder.begin_row("b");
    builder.set_element(1, "key", "late");
  };
  const Change clear_collection = [](MutationBuilder& builder) {
    builder.begin_row("b");
    builder.delete_cell(1);
  };
  EXPECT_TRUE(has_conflict(add_element, clear_collection, ballot));
}

TEST(WriteConflictTest, WriteThatWasSentLaterIsNotConcurrent) {
  for (const bool is_sent_later : {false, true}) {
    ConflictDetector detector(make_mutation(set_cells("b", {1, 2}, "late"), kLateVersion), kArrivalMicros,
                              [is_sent_later](const Version& /*version*/) { return is_sent_later; });
    add_stored_write(detector, set_cells("b", {1}, "other"), {kArrivalMicros, kFirstBackdatedCounter + 2, 1});
    EXPECT_EQ(detector.has_conflict(), !is_sent_later);
  }
}

TEST(WriteConflictTest, DifferentElementsConflictOnlyInLists) {
  const auto add_element = [](const std::string& key) -> Change {
    return [=](MutationBuilder& builder) {
      builder.begin_row("b");
      key.empty() ? builder.append_list_element(1, "value") : builder.set_element(1, key, "value");
    };
  };
  const Change clear_collection = [](MutationBuilder& builder) {
    builder.begin_row("b");
    builder.overwrite_collection(1);
  };
  EXPECT_FALSE(has_conflict(add_element("x"), add_element("y")));
  EXPECT_TRUE(has_conflict(add_element(""), add_element("")));
  EXPECT_TRUE(has_conflict(add_element("x"), clear_collection));
  EXPECT_TRUE(has_conflict(clear_collection, add_element("x")));
}

// K763.
TEST(WriteConflictTest, OrdersListAdditionsWithExplicitTimestampsByTheirRequests) {
  const auto add_element = [](bool is_append, std::optional<ClockMicros> timestamp_micros) -> Change {
    return [=](MutationBuilder& builder) {
      builder.set_timestamp(timestamp_micros);
      builder.begin_row("b");
      is_append ? builder.append_list_element(1, "value") : builder.prepend_list_element(1, "value");
    };
  };
  const std::vector<std::optional<ClockMicros>> timestamps{std::nullopt, 5, kLateMicros - 2};
  for (const bool is_append : {false, true}) {
    for (const std::optional<ClockMicros>& late_micros : timestamps) {
      for (const std::optional<ClockMicros>& stored_micros : timestamps) {
        const Change late = add_element(is_append, late_micros);
        const Change stored = add_element(is_append, stored_micros);
        EXPECT_TRUE(has_conflict(late, stored));
        EXPECT_FALSE(has_conflict(late, stored, kLateMicros - 1));
        EXPECT_FALSE(has_conflict(late, stored, kArrivalMicros + 1));
      }
    }
  }
}

// K1675
TEST(WriteConflictTest, BoundsRequestOfBackdatedDeletionExceptInBackfillStore) {
  constexpr ClockMicros kTimestampMicros = 5;
  constexpr ClockMicros kMaxRequestMicros = kTimestampMicros + kMaxBackdating.count();
  for (const StoreFormat format : {kPlainStoreFormat, kBackfillStoreFormat}) {
    MutationBuilder probe_builder({.table_id = kFirstUserTableId, .format = format}, "key");
    set_cells("b", {1}, "")(probe_builder);
    std::string probe = probe_builder.finish_mutation();
    stamp_mutation(probe, kLateVersion);
    ConflictDetector detector(probe);
    EXPECT_FALSE(detector.has_backdated_deletion(kLateMicros));
    const auto assign_list = [&](MutationBuilder& builder) {
      builder.set_timestamp(kTimestampMicros);
      builder.begin_row("b");
      builder.overwrite_collection(1);
    };
    add_stored_write(detector, assign_list, {kArrivalMicros, 0, 2});
    add_stored_write(detector, &MutationBuilder::delete_partition, make_explicit_version(1, /*is_tombstone=*/true));
    EXPECT_TRUE(detector.has_backdated_deletion(kMaxRequestMicros));
    EXPECT_EQ(detector.has_backdated_deletion(kMaxRequestMicros + 1), format == kBackfillStoreFormat);
  }
}

// K1640
TEST(WriteConflictTest, ReportsPlainWritesThatConditionalWriteOverwrites) {
  const auto overwrites = [](const Change& change, const Change& stored, uint64_t writer_id = 2) {
    ConflictDetector detector(make_mutation(change, kLateVersion));
    add_stored_write(detector, stored, {kArrivalMicros, 0, writer_id});
    return detector.get_later_writes().max_overwritten_micros == kArrivalMicros;
  };
  const auto change_row = [](const Change& change) -> Change {
    return [=](MutationBuilder& builder) {
      builder.begin_row("b");
      change(builder);
    };
  };
  const auto delete_element = [&](const std::string& key) {
    return change_row([=](MutationBuilder& builder) { builder.delete_element(1, key); });
  };
  const Change set_cell = set_cells("b", {1}, "value");
  const Change clear_collection = change_row([](MutationBuilder& builder) { builder.overwrite_collection(1); });
  // Each covers the previous ones.
  const std::vector<Change> deletions{delete_element("x"), clear_collection, change_row(&MutationBuilder::delete_row),
                                      delete_range({"a", "c"}), &MutationBuilder::delete_partition};
  for (size_t index = 0; index < deletions.size(); ++index) {
    for (size_t stored_index = 0; stored_index <= index; ++stored_index)
      EXPECT_TRUE(overwrites(deletions[index], deletions[stored_index])) << index << " over " << stored_index;
    EXPECT_FALSE(overwrites(deletions[index], deletions[index], make_ballot_writer_id(2))) << index;
  }
  EXPECT_TRUE(overwrites(set_cell, set_cell));
  EXPECT_FALSE(overwrites(set_cell, set_cells("b", {2}, "value")));
  EXPECT_FALSE(overwrites(delete_element("x"), delete_element("y")));
  EXPECT_FALSE(overwrites(delete_element("x"), clear_collection));
  EXPECT_FALSE(overwrites(delete_range({"a", "c"}), delete_range({"c", "d"})));
}

}  // namespace
}  // namespace tidemark
