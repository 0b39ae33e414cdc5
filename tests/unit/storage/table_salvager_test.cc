#include "storage/engine/table_salvager.h"

#include <fstream>
#include <thread>

#include "storage/engine/engine_options.h"
#include "support/memory_file_system.h"
#include "unit/storage/row_store_fixture.h"

namespace tidemark::storage {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRowCount = 600;

// Makes an uninitialized pointer in a later call invalid.
[[gnu::noinline]] void overwrite_stack() {
  std::array<volatile char, 65536> bytes{};
  for (volatile char& byte : bytes) byte = 0x5a;
}

// A closed store with one table file.
class TableSalvagerTest : public RowStoreFixture {
 protected:
  TableSalvagerTest() {
    for (size_t index = 0; index < kRowCount; ++index) {
      const std::string key = std::to_string(index);
      write_row("p", key, 1, std::to_string(std::hash<std::string>()(key)) + std::string(index % 90, 'v'));
    }
    flush_store();
    close_store();
    for (const auto& entry : fs::directory_iterator(options_.directory)) {
      if (entry.path().extension() == ".sst") table_ = {.path = entry.path(), .size_bytes = entry.file_size()};
    }
  }

  SalvageOutcome salvage_table(TableSalvager& salvager) {
    salvager.add_suspect(table_.path);
    return salvager.salvage_closed_store(make_engine_options({options_.memory_budget_bytes, 1}, 1), options_.directory)
        .value();
  }

  // Expects that the rows of `block`, and at most one block more, become a damaged range.
  void damage_and_salvage_block(const DataBlock& block, const DataBlock& distant_block) {
    std::fstream(table_.path, std::ios::in | std::ios::out | std::ios::binary)
            .seekp(static_cast<std::streamoff>(block.handle.offset))
        << "damage";
    DamageRegistry registry(get_posix_file_system(), options_.directory);
    TableSalvager salvager({}, engine_files_, registry);
    ASSERT_EQ(salvage_table(salvager), SalvageOutcome::kReplaced);
    ASSERT_NE(registry.get_ranges(), nullptr);
    EXPECT_TRUE(registry.get_ranges()->contains_key(get_user_key(block.first_key)));
    EXPECT_TRUE(registry.get_ranges()->contains_key(get_user_key(block.last_key)));
    EXPECT_FALSE(registry.get_ranges()->contains_key(get_user_key(distant_block.first_key)));
    EXPECT_EQ(salvage_table(salvager), SalvageOutcome::kIntact);
  }

  TableDescription table_;
  EngineFileSystem engine_files_{rocksdb::FileSystem::Default(), [](const std::string&, const rocksdb::Status&) {}};
};

TEST_F(TableSalvagerTest, SecondBadBlockOfOneFileBecomesDamagedRange) {
  TableFile file = TableFile::open_table(get_posix_file_system(), table_).value();
  const std::vector<DataBlock> blocks = survey_table(file).intact_blocks;
  const std::string contents = read_file(get_posix_file_system(), table_.path).value();
  ASSERT_GE(blocks.size(), 10);
  for (size_t index = 2; index + 1 < blocks.size(); ++index) {
    for (const size_t second_index : {index - 1, index + 1}) {
      SCOPED_TRACE(testing::Message() << "blocks " << index << " and " << second_index);
      ASSERT_TRUE(
          replace_file(get_posix_file_system(), options_.directory, fs::path(table_.path).filename(), contents).ok());
      damage_and_salvage_block(blocks[index], blocks.front());
      damage_and_salvage_block(blocks[second_index], blocks.front());
    }
  }
}

TEST_F(TableSalvagerTest, ReplacedBlockReadsAsEmpty) {
  TableFile file = TableFile::open_table(get_posix_file_system(), table_).value();
  const std::vector<DataBlock> blocks = survey_table(file).intact_blocks;
  damage_and_salvage_block(blocks.at(3), blocks.front());
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(
      rocksdb::DB::Open(make_engine_options({options_.memory_budget_bytes, 1}, 1), options_.directory, &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  const std::string_view key = get_user_key(blocks[3].first_key);
  for (int attempt = 0; attempt < 3; ++attempt) {  // Also from the cache.
    std::string value;
    overwrite_stack();
    EXPECT_TRUE(database->Get({}, key, &value).IsNotFound());
  }
  const std::unique_ptr<rocksdb::Iterator> iterator(database->NewIterator({}));
  iterator->Seek(key);
  ASSERT_TRUE(iterator->Valid());
  EXPECT_EQ(iterator->key().ToStringView(), get_user_key(blocks[4].first_key));
  iterator->Prev();
  ASSERT_TRUE(iterator->Valid());
  EXPECT_EQ(iterator->key().ToStringView(), get_user_key(blocks[2].last_key));
  iterator->SeekForPrev(key);
  ASSERT_TRUE(iterator->Valid());
  EXPECT_EQ(iterator->key().ToStringView(), get_user_key(blocks[2].last_key));
}

TEST(TableBlockTest, EmptyBlockHasEveryRequestedSize) {
  for (size_t size_bytes = 18; size_bytes < 3'000'000; size_bytes += size_bytes < 17'000 ? 1 : 99'991) {
    const std::string block = encode_empty_block(size_bytes);
    ASSERT_EQ(block.size(), size_bytes + kBlockTrailerBytes);
    const std::optional<BlockEntries> entries = decode_block(block, BlockKind::kData);
    ASSERT_TRUE(entries && entries->empty()) << size_bytes;
  }
}

TEST_F(TableSalvagerTest, OutageThatEndsDuringSurveyLosesNoBlock) {
  constexpr Duration kBadBlockTimeout = std::chrono::milliseconds(10);
  MemoryFileSystem disk(1);
  fs::path directory;
  for (const fs::path& name : options_.directory) disk.create_directory(directory /= name).IgnoreError();
  ASSERT_EQ(replace_file(disk, directory, fs::path(table_.path).filename(),
                         read_file(get_posix_file_system(), table_.path).value()),
            absl::OkStatus());
  DamageRegistry registry(disk, directory);
  TableSalvager salvager({.bad_block_timeout = kBadBlockTimeout}, engine_files_, registry, disk);
  disk.fail_reads(UINT32_MAX);
  ASSERT_EQ(salvage_table(salvager), SalvageOutcome::kUndecided);
  std::this_thread::sleep_for(kBadBlockTimeout);
  // The reads of the footer and of all but the last 4 KiB fail.
  disk.fail_reads(round_up_to_block(table_.size_bytes) / kBlockBytes);
  EXPECT_EQ(salvage_table(salvager), SalvageOutcome::kUndecided);
  EXPECT_EQ(salvage_table(salvager), SalvageOutcome::kIntact);
  EXPECT_EQ(registry.get_ranges(), nullptr);
}

}  // namespace
}  // namespace tidemark::storage
