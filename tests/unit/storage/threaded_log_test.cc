#include "storage/log/threaded_log.h"

#include <gmock/gmock.h>

#include <array>
#include <optional>

#include "support/memory_file_system.h"
#include "support/task_queue.h"
#include "support/temporary_directory.h"

namespace tidemark::storage {
namespace {

constexpr size_t kLoopCount = 2;
constexpr LogOptions kOptions{.min_segment_bytes = 64 << 10, .max_segment_bytes = 256 << 10, .min_free_bytes = 1};

// One thread stands in for both loops.
std::unique_ptr<ThreadedLog> open_log(FileSystem& file_system, const std::string& directory, test::TaskQueue& queue) {
  if (!file_system.list_directory(directory).ok()) {
    EXPECT_TRUE(SegmentedLog::create_log(file_system, directory, 1).ok());
  }
  return std::make_unique<ThreadedLog>(
      SegmentedLog::open_log(file_system, directory, queue.generate_random(), kOptions).value(),
      std::vector<ThreadedLog::PostFunction>(kLoopCount, queue.get_post_function()));
}

LogPosition append_and_wait(Log& log, test::TaskQueue& queue, std::string data) {
  LogPosition position = 0;
  log.append_batch(std::move(data), {}, {},
                   [&](LogPosition result, const std::string& /*data*/) { position = result; });
  queue.run_until([&] { return position != 0; });
  return position;
}

std::vector<std::string> read_all(Log& log, test::TaskQueue& queue) {
  std::vector<std::string> batches;
  for (std::optional<LogChunk> chunk = LogChunk{}; !chunk->is_end;) {
    log.read_batches(std::exchange(chunk, std::nullopt)->next_position, 1 << 20,
                     [&](absl::StatusOr<LogChunk> result) { chunk = std::move(result).value(); });
    queue.run_until([&] { return chunk.has_value(); });
    for (LogBatch& batch : chunk->batches) batches.push_back(std::move(batch.data));
  }
  return batches;
}

TEST(ThreadedLogTest, DelayedBatchSharesTheSyncOfAnotherLoopOrCommitsAtItsDeadline) {
  MemoryFileSystem file_system(1);
  test::TaskQueue queue;
  const auto log = open_log(file_system, "/log", queue);
  LogPosition position = 0;
  const auto record_position = [&](LogPosition result, const std::string& /*data*/) { position = result; };
  log->get_handle(0).append_batch("delayed", {}, std::chrono::hours(1), record_position);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  const LogPosition urgent_position = append_and_wait(log->get_handle(1), queue, "urgent");
  EXPECT_EQ(std::exchange(position, 0), round_down_to_block(urgent_position));

  std::this_thread::sleep_for(3 * kSealDelay);
  log->get_handle(0).append_batch("alone", {}, std::chrono::milliseconds(5), record_position);
  queue.run_until([&] { return position > urgent_position; });
}

TEST(ThreadedLogTest, CompletesInCallOrderAndReadsBackAfterReopeningOnRealDisk) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path() / "log";
  test::TaskQueue queue;
  auto log = open_log(get_posix_file_system(), path, queue);
  std::vector<std::string> expected;
  std::array<std::vector<LogPosition>, kLoopCount> positions;
  for (size_t index = 0; index < 500; ++index) {
    expected.emplace_back(index == 250 ? size_t{64} << 20 : index * 7, static_cast<char>(index));
    log->get_handle(index % kLoopCount)
        .append_batch(expected.back(), {}, {}, [&, index](LogPosition position, const std::string& /*data*/) {
          EXPECT_EQ(positions.at(index % kLoopCount).size(), index / kLoopCount);
          positions.at(index % kLoopCount).push_back(position);
        });
  }
  queue.run_until([&] { return positions[0].size() + positions[1].size() == expected.size(); });
  EXPECT_GT(log->get_handle(0).get_end_position(), positions[1].back());

  log.reset();
  log = open_log(get_posix_file_system(), path, queue);
  EXPECT_TRUE(read_all(log->get_handle(1), queue) == expected);
}

TEST(ThreadedLogTest, RemovesSegmentOnlyAfterEveryLoopReleasedIt) {
  MemoryFileSystem disk(1);
  test::TaskQueue queue;
  const auto log = open_log(disk, "/log", queue);
  const LogPosition first = append_and_wait(log->get_handle(0), queue, std::string(100'000, 'a'));
  const LogPosition second = append_and_wait(log->get_handle(0), queue, std::string(100'000, 'b'));
  log->get_handle(0).release_before(second);
  append_and_wait(log->get_handle(0), queue, "c");
  append_and_wait(log->get_handle(0), queue, "d");
  EXPECT_LE(log->get_handle(0).get_begin_position(), first);

  log->get_handle(1).release_before(second);
  queue.run_until([&] { return log->get_handle(0).get_begin_position() > first; });
  EXPECT_THAT(read_all(log->get_handle(0), queue), ::testing::ElementsAre(std::string(100'000, 'b'), "c", "d"));
}

TEST(ThreadedLogTest, BatchWaitsOnFullDiskUntilSpaceReturns) {
  MemoryFileSystem disk(1);
  test::TaskQueue queue;
  const auto log = open_log(disk, "/log", queue);
  Log& handle = log->get_handle(0);
  disk.set_capacity(disk.get_used_bytes() + 1000);
  bool is_durable = false;
  handle.append_batch("data", {}, {},
                      [&](LogPosition /*position*/, const std::string& /*data*/) { is_durable = true; });
  queue.run_until([&] { return handle.is_overloaded(); });
  EXPECT_FALSE(is_durable);

  disk.set_capacity(1 << 30);
  queue.run_until([&] { return is_durable && !handle.is_overloaded(); });
  EXPECT_THAT(read_all(handle, queue), ::testing::ElementsAre("data"));
}

void append_with_failing_sync() {
  MemoryFileSystem disk(1);
  test::TaskQueue queue;
  const auto log = open_log(disk, "/log", queue);
  disk.fail_next_sync();
  append_and_wait(log->get_handle(0), queue, "lost");
}

TEST(ThreadedLogDeathTest, FailedSyncEndsProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(append_with_failing_sync(), ::testing::ExitedWithCode(EXIT_FAILURE), "");
}

}  // namespace
}  // namespace tidemark::storage
