#include "storage/log/scratch_files.h"

#include <gmock/gmock.h>

#include <deque>

#include "storage/log/segmented_log.h"
#include "support/memory_file_system.h"

namespace tidemark::storage {
namespace {

using testing::ElementsAre;

class ScratchFilesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(SegmentedLog::create_log(file_system_, "/log", 1).ok()); }

  void run_tasks() {
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

  absl::StatusOr<std::string> read_blocks(std::vector<ScratchBlock> blocks) {
    absl::StatusOr<std::string> result;
    files_.read_blocks(std::move(blocks), [&](absl::StatusOr<std::string> data) { result = std::move(data); });
    run_tasks();
    return result;
  }

  std::vector<std::string> list_files() {
    run_tasks();
    return file_system_.list_directory("/log").value();
  }

  MemoryFileSystem file_system_{1};
  std::deque<Task> tasks_;
  const ScratchFiles::Executor queue_task_ = [this](Task task) { tasks_.push_back(std::move(task)); };
  ScratchDirectory directory_{file_system_, "/log", 4};
  ScratchFiles files_{directory_, queue_task_, queue_task_};
};

TEST_F(ScratchFilesTest, ConcatenatesBlocksOfSeveralFiles) {
  const std::vector<ScratchBlock> blocks{files_.write_block("ab"), files_.write_block("cde"), files_.write_block("f")};
  EXPECT_EQ(read_blocks({blocks[2], blocks[0], blocks[1]}).value(), "fabcde");
}

TEST_F(ScratchFilesTest, RemovesFileWithItsLastBlock) {
  const std::vector<ScratchBlock> blocks{files_.write_block("ab"), files_.write_block("cde"), files_.write_block("f")};
  files_.release_block(blocks[0]);
  EXPECT_EQ(files_.get_size_bytes(), 6);
  files_.release_block(blocks[1]);
  EXPECT_EQ(files_.get_size_bytes(), 1);
  EXPECT_THAT(list_files(), ElementsAre("control-0", "control-1", "segment-scratch-2"));
}

TEST_F(ScratchFilesTest, ReportsDamagedAndUnwrittenBlocks) {
  const ScratchBlock damaged = files_.write_block("abcd");
  run_tasks();
  file_system_.flip_byte("/log/segment-scratch-1", 2);
  EXPECT_TRUE(absl::IsDataLoss(read_blocks({damaged}).status()));

  file_system_.set_capacity(file_system_.get_used_bytes());
  EXPECT_FALSE(read_blocks({files_.write_block("efgh")}).ok());
}

TEST_F(ScratchFilesTest, LogRecoveryRemovesTheFiles) {
  files_.write_block("ab");
  ASSERT_EQ(list_files().size(), 3);
  ASSERT_TRUE(SegmentedLog::open_log(file_system_, "/log", 1, {}).ok());
  EXPECT_THAT(list_files(), ElementsAre("control-0", "control-1"));
}

}  // namespace
}  // namespace tidemark::storage
