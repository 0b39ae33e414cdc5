#include "storage/log/segmented_log.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/status_macros.h"
#include "support/crash_points.h"

namespace tidemark::storage {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr const char* kDirectory = "/log";
constexpr uint64_t kDiskId = 77;
constexpr LogOptions kOptions{
    .min_segment_bytes = 24 << 10, .max_segment_bytes = 48 << 10, .zero_fill_bytes = 16 << 10, .min_free_bytes = 1};

using BatchMap = std::map<LogPosition, std::string>;

absl::StatusOr<BatchMap> read_all(const SegmentedLog& log, LogPosition start = 0, size_t max_bytes = 5000) {
  BatchMap batches;
  for (LogChunk chunk{.next_position = start}; !chunk.is_end;) {
    TIDEMARK_ASSIGN_OR_RETURN(chunk, log.read_batches(chunk.next_position, max_bytes));
    TIDEMARK_RETURN_IF_ERROR(chunk.damage);
    for (LogBatch& batch : chunk.batches) batches[batch.position] = std::move(batch.data);
  }
  return batches;
}

std::string make_batch(std::mt19937_64& random, size_t size_bytes) {
  std::string batch(size_bytes, '\0');
  for (char& byte : batch) byte = static_cast<char>(random());
  return batch;
}

class SegmentedLogTest : public ::testing::Test {
 protected:
  SegmentedLogTest() {
    EXPECT_TRUE(SegmentedLog::create_log(disk, kDirectory, kDiskId).ok());
    EXPECT_TRUE(reopen_log().ok());
  }

  absl::Status reopen_log() {
    log.reset();
    TIDEMARK_ASSIGN_OR_RETURN(log, SegmentedLog::open_log(disk, kDirectory, ++boot_id, kOptions));
    return absl::OkStatus();
  }

  void append_groups(size_t group_count, size_t batch_bytes = 700) {
    for (size_t index = 0; index < group_count; ++index) {
      const std::vector<std::string> group{make_batch(random, batch_bytes), make_batch(random, index % 3)};
      const std::vector<LogPosition> positions = log->write_group(group).value();
      expected[positions[0]] = group[0];
      expected[positions[1]] = group[1];
    }
  }

  std::vector<std::string> list_segment_paths() {
    const std::vector<std::string> names = disk.list_directory(kDirectory).value();
    std::vector<std::string> paths;
    for (const std::string& name : names) {
      if (name.starts_with(kSegmentNamePrefix)) paths.push_back(std::string(kDirectory) + "/" + name);
    }
    return paths;
  }

  // Whether opening or reading the log reports DataLoss.
  bool detects_data_loss() {
    const absl::Status status = reopen_log();
    return absl::IsDataLoss(status.ok() ? read_all(*log).status() : status);
  }

  MemoryFileSystem disk{1};
  std::mt19937_64 random{1};
  uint32_t boot_id = 0;
  std::unique_ptr<SegmentedLog> log;
  BatchMap expected;
};

TEST_F(SegmentedLogTest, NewLogIsEmpty) {
  EXPECT_THAT(read_all(*log).value(), IsEmpty());
  EXPECT_EQ(log->get_begin_position(), log->get_end_position());
  EXPECT_EQ(log->get_disk_id(), kDiskId);
}

TEST_F(SegmentedLogTest, ReadsFromEveryBatchPositionAcrossSegmentsAndBoots) {
  append_groups(15);
  append_groups(1, 200'000);
  disk.simulate_power_loss();
  ASSERT_TRUE(reopen_log().ok());
  append_groups(5);
  for (auto start = expected.begin(); start != expected.end(); ++start) {
    ASSERT_EQ(read_all(*log, start->first).value(), BatchMap(start, expected.end()));
  }
  EXPECT_EQ(read_all(*log, 0, 0).value(), expected);
  EXPECT_THAT(read_all(*log, log->get_end_position()).value(), IsEmpty());
}

TEST_F(SegmentedLogTest, ReusesReleasedSegmentsWithoutResurrectingRecords) {
  for (int round = 0; round < 30; ++round) {
    append_groups(7);
    ASSERT_TRUE(log->release_before(log->get_end_position()).ok());
  }
  EXPECT_LE(list_segment_paths().size(), 3);
  ASSERT_TRUE(reopen_log().ok());
  EXPECT_EQ(list_segment_paths().size(), 1);
  EXPECT_EQ(read_all(*log).value(), BatchMap(expected.lower_bound(log->get_begin_position()), expected.end()));
}

TEST_F(SegmentedLogTest, OpeningReadsOnlyLastSegment) {
  append_groups(1000);
  ASSERT_TRUE(reopen_log().ok());
  EXPECT_LT(disk.get_read_bytes(), 3 * kOptions.max_segment_bytes);
}

TEST_F(SegmentedLogTest, RestoredCopyLacksLaterMarks) {
  append_groups(1);
  const DurableMark before_copy{log->get_boot_id(), log->get_end_position()};
  const auto backup = disk.clone_disk();
  append_groups(1);
  const DurableMark after_copy{log->get_boot_id(), log->get_end_position()};
  ASSERT_TRUE(reopen_log().ok());
  const DurableMark later_boot{log->get_boot_id(), log->get_end_position()};
  ASSERT_TRUE(reopen_log().ok());
  const auto find_marks = [&] {
    return std::vector{log->contains_mark(before_copy), log->contains_mark(after_copy), log->contains_mark(later_boot)};
  };
  EXPECT_THAT(find_marks(), ElementsAre(true, true, true));

  disk.restore_disk(*backup);
  ASSERT_TRUE(reopen_log().ok());
  append_groups(10);
  EXPECT_THAT(find_marks(), ElementsAre(true, false, false));
}

TEST_F(SegmentedLogTest, DetectsFlippedByteInEveryBatchOfSealedLog) {
  append_groups(15);
  ASSERT_TRUE(log->seal_last_group().ok());
  const auto intact = disk.clone_disk();
  const std::vector<std::string> paths = list_segment_paths();
  for (const auto& [position, data] : expected) {
    const std::string& path =
        *std::prev(std::upper_bound(paths.begin(), paths.end(), "/log/" + get_segment_name(position)));
    const LogPosition base_position = std::stoull(path.substr(path.rfind('-') + 1), nullptr, 16);
    for (const size_t offset : {size_t{0}, 31 + data.size()}) {
      disk.restore_disk(*intact);
      disk.flip_byte(path, position - base_position + offset);
      EXPECT_TRUE(detects_data_loss()) << position << "+" << offset;
    }
  }
}

TEST_F(SegmentedLogTest, RandomDamageGivesEveryBatchOrDataLoss) {
  append_groups(15);
  ASSERT_TRUE(log->seal_last_group().ok());
  const auto intact = disk.clone_disk();
  std::vector<std::string> paths = list_segment_paths();
  paths.insert(paths.end(), {"/log/control-0", "/log/control-1"});
  for (int round = 0; round < 2000; ++round) {
    disk.restore_disk(*intact);
    const std::string& path = paths[random() % paths.size()];
    const auto file = disk.open_file(path, OpenMode::kWrite).value();
    const uint64_t offset = random() % file->get_size().value();
    // Within one block: damage that covers both the last group and its seal looks like a torn write.
    ASSERT_TRUE(file->write_at(offset, make_batch(random, 1 + random() % (kBlockBytes - offset % kBlockBytes))).ok());
    ASSERT_TRUE(detects_data_loss() || read_all(*log).value() == expected) << path << " at offset " << offset;
  }
}

TEST_F(SegmentedLogTest, DamageCostsOnlyTheBatchesInItsBlock) {
  append_groups(15);
  ASSERT_TRUE(log->seal_last_group().ok());
  const auto intact = disk.clone_disk();
  const std::vector<std::string> paths = list_segment_paths();
  for (const auto& [position, data] : expected) {
    const std::string& path =
        *std::prev(std::upper_bound(paths.begin(), paths.end(), "/log/" + get_segment_name(position)));
    const uint64_t offset = position - std::stoull(path.substr(path.rfind('-') + 1), nullptr, 16);
    for (const bool is_unreadable : {false, true}) {
      disk.restore_disk(*intact);
      is_unreadable ? disk.add_bad_block(path, offset) : disk.flip_byte(path, offset);
      ASSERT_EQ(reopen_log(), absl::OkStatus());
      size_t batch_count = 0;
      absl::Status damage;
      for (LogChunk chunk; !chunk.is_end;) {
        chunk = log->read_batches(chunk.next_position, 1).value();
        batch_count += chunk.batches.size();
        damage.Update(chunk.damage);
      }
      EXPECT_TRUE(absl::IsDataLoss(damage));
      EXPECT_EQ(batch_count, expected.size() - (is_unreadable ? 2 : 1));
    }
  }
}

TEST_F(SegmentedLogTest, GapHasTheIndexesOfItsBatchesUnlessTheNextGroupIsLostToo) {
  std::vector<LogPosition> positions;
  for (const std::string name : {"a", "b", "c", "d"}) {
    const std::vector<std::string> indexes = {name + "1", name + "2"};
    positions.push_back(log->write_group(indexes, indexes).value().front());
  }
  const std::string path = list_segment_paths().front();
  const auto read_gap = [&] {
    const LogGap gap = log->read_batches(0, SIZE_MAX).value().gaps.at(0);
    return std::pair(gap.index, gap.is_index_complete);
  };
  EXPECT_FALSE(log->has_damage());
  disk.flip_byte(path, positions[1] - positions[0]);
  EXPECT_THAT(read_gap(), ::testing::Pair("b1", true));
  const auto file = disk.open_file(path, OpenMode::kWrite).value();
  ASSERT_TRUE(file->write_at(positions[1] - positions[0], std::string(kBlockBytes, '\0')).ok());
  EXPECT_THAT(read_gap(), ::testing::Pair("b1b2", true));
  disk.add_bad_block(path, positions[2] - positions[0]);
  EXPECT_THAT(read_gap(), ::testing::Pair("c1c2", false));
  EXPECT_TRUE(log->has_damage());
}

TEST_F(SegmentedLogTest, FailureOfAllReadsIsNoDamage) {
  append_groups(15);
  for (uint64_t failing_count = 1; failing_count < 30; ++failing_count) {
    disk.fail_reads(failing_count);
    const auto batches = read_all(*log);
    EXPECT_TRUE(batches.ok() ? *batches == expected : absl::IsInternal(batches.status())) << batches.status();
  }
}

TEST_F(SegmentedLogTest, DetectsEveryMissingOrTruncatedSegment) {
  append_groups(15);
  const DurableMark mark{boot_id, log->get_end_position()};
  const auto intact = disk.clone_disk();
  const std::vector<std::string> paths = list_segment_paths();
  for (const std::string& path : paths) {
    for (const uint64_t size_bytes : {size_t{0}, kBlockBytes, kBlockBytes + 100}) {
      SCOPED_TRACE(testing::Message() << path << " size_bytes=" << size_bytes);
      disk.restore_disk(*intact);
      disk.truncate_file(path, size_bytes);
      ASSERT_TRUE(size_bytes != 0 || disk.remove_entry(path).ok());
      for (int boot_index = 0; boot_index < 3; ++boot_index) {
        ASSERT_TRUE(reopen_log().ok());
        EXPECT_TRUE(absl::IsDataLoss(read_all(*log).status()));
        EXPECT_EQ(log->contains_mark(mark), path != paths.back());
      }
    }
  }
}

TEST_F(SegmentedLogTest, TruncatedPaddingIsNoDamage) {
  append_groups(2);
  const DurableMark mark{boot_id, log->get_end_position()};
  disk.truncate_file(list_segment_paths().back(), 3 * kBlockBytes);
  ASSERT_TRUE(reopen_log().ok());
  EXPECT_EQ(read_all(*log).value(), expected);
  EXPECT_TRUE(log->contains_mark(mark));
}

TEST_F(SegmentedLogTest, TruncationWithinLargeRecordIsNoTornWrite) {
  append_groups(1, 3 * kBlockBytes);
  disk.truncate_file(list_segment_paths().back(), 2 * kBlockBytes);
  ASSERT_TRUE(reopen_log().ok());
  EXPECT_FALSE(log->read_batches(0, SIZE_MAX).value().gaps.at(0).is_index_complete);
}

TEST_F(SegmentedLogTest, ToleratesOneCorruptControlFileButNotTwo) {
  append_groups(15);
  disk.flip_byte("/log/control-0", 20);
  ASSERT_TRUE(reopen_log().ok());
  EXPECT_EQ(read_all(*log).value(), expected);
  disk.flip_byte("/log/control-0", 20);
  disk.flip_byte("/log/control-1", 20);
  EXPECT_TRUE(absl::IsDataLoss(reopen_log()));
}

TEST_F(SegmentedLogTest, OpensAndReleasesOnFullDiskThenWritesAgain) {
  append_groups(15);
  disk.set_capacity(disk.get_used_bytes());
  ASSERT_TRUE(reopen_log().ok());
  EXPECT_EQ(log->measure_free_space().value(), FreeSpace::kCritical);
  EXPECT_TRUE(absl::IsResourceExhausted(log->write_group(std::vector<std::string>{"refused"}).status()));
  EXPECT_EQ(read_all(*log).value(), expected);

  ASSERT_TRUE(log->release_before(log->get_end_position()).ok());
  append_groups(3);
  EXPECT_EQ(read_all(*log).value(), BatchMap(expected.lower_bound(log->get_begin_position()), expected.end()));
}

TEST_F(SegmentedLogTest, ScalesFreeSpaceThresholdsToSmallVolume) {
  log = SegmentedLog::open_log(disk, kDirectory, 2, {}).value();
  const auto measure_at_percent_used = [&](uint64_t percent) {
    disk.set_capacity(disk.get_used_bytes() * 100 / percent);
    return log->measure_free_space().value();
  };
  EXPECT_EQ(measure_at_percent_used(70), FreeSpace::kSufficient);
  EXPECT_EQ(measure_at_percent_used(80), FreeSpace::kLow);
  EXPECT_EQ(measure_at_percent_used(90), FreeSpace::kCritical);
}

// What a client of the log knows across crashes.
struct History {
  BatchMap durable;  // Acknowledged, or returned by a read.
  std::vector<std::string> attempted;
  std::vector<DurableMark> marks;
  LogPosition released_position = 0;
  uint32_t boot_id = 0;
};

// Opens the log, checks it against `history`, then appends and releases until the disk fails.
absl::Status run_boot(MemoryFileSystem& disk, History& history, std::mt19937_64& random, int group_count) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto log, SegmentedLog::open_log(disk, kDirectory, ++history.boot_id, kOptions));
  TIDEMARK_ASSIGN_OR_RETURN(BatchMap recovered, read_all(*log));
  for (const auto& [position, data] : recovered) {
    if (history.durable.emplace(position, data).second) {
      EXPECT_THAT(history.attempted, ::testing::Contains(data));
    }
  }
  for (const auto& [position, data] : history.durable) {
    EXPECT_TRUE(position < history.released_position || recovered[position] == data) << "lost batch " << position;
  }
  for (const DurableMark mark : history.marks) EXPECT_TRUE(log->contains_mark(mark));

  for (int index = 0; index < group_count; ++index) {
    history.marks.push_back({log->get_boot_id(), log->get_end_position()});
    const std::vector<std::string> group{make_batch(random, random() % 300), make_batch(random, random() % 9000)};
    history.attempted.insert(history.attempted.end(), group.begin(), group.end());
    TIDEMARK_ASSIGN_OR_RETURN(const auto positions, log->write_group(group));
    history.durable[positions[0]] = group[0];
    history.durable[positions[1]] = group[1];
    if (index % 5 != 4) continue;
    history.released_position = positions[0];
    TIDEMARK_RETURN_IF_ERROR(log->release_before(positions[0]));
    TIDEMARK_RETURN_IF_ERROR(log->remove_spare_segments(1));
    TIDEMARK_RETURN_IF_ERROR(log->seal_last_group());
  }
  return absl::OkStatus();
}

TEST(SegmentedLogCrashTest, KeepsDurableBatchesAfterCrashAtEveryOperationAndDuringRecovery) {
  // Enough boots that a control file spans two sectors and can be torn.
  MemoryFileSystem initial_disk(1);
  ASSERT_TRUE(SegmentedLog::create_log(initial_disk, kDirectory, kDiskId).ok());
  for (uint32_t boot_id = 100; boot_id < 160; ++boot_id) {
    ASSERT_TRUE(SegmentedLog::open_log(initial_disk, kDirectory, boot_id, kOptions).ok());
  }
  const size_t case_count = test::run_crash_pairs([&](test::CrashCase& crashes) {
    MemoryFileSystem& disk = crashes.get_disk();
    std::mt19937_64 random(1);
    History history;
    disk.restore_disk(initial_disk);
    crashes.run_first([&] { return run_boot(disk, history, random, 16); });
    crashes.run_second([&] { return run_boot(disk, history, random, 1); });
    EXPECT_EQ(run_boot(disk, history, random, 1), absl::OkStatus());
  });
  EXPECT_GT(case_count, 1000);
}

TEST(SegmentedLogCrashTest, DoesNotTrustCachedDataAfterSyncFailedDuringEarlierRecovery) {
  test::run_crash_pairs([](test::CrashCase& crashes) {
    MemoryFileSystem& disk = crashes.get_disk();
    std::mt19937_64 random(1);
    History history;
    ASSERT_TRUE(SegmentedLog::create_log(disk, kDirectory, kDiskId).ok());
    crashes.run_first([&] { return run_boot(disk, history, random, 6); });
    disk.fail_next_sync();
    EXPECT_TRUE(absl::IsInternal(run_boot(disk, history, random, 0)));
    crashes.run_second([&] { return run_boot(disk, history, random, 1); });
    EXPECT_EQ(run_boot(disk, history, random, 1), absl::OkStatus());
  });
}

}  // namespace
}  // namespace tidemark::storage
