#include <absl/synchronization/notification.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <rocksdb/file_system.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <random>

#include "net/file_descriptor.h"
#include "row_store_fixture.h"
#include "storage/engine/memory_budget.h"
#include "support/memory_store.h"

namespace tidemark::storage {
namespace {

namespace fs = std::filesystem;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using testing::IsEmpty;

constexpr size_t kRowCount = 2000;

struct DiskFaults {
  std::atomic<bool> is_full = false;
  // Spares the MANIFEST and OPTIONS files, which a background change of options syncs at any time.
  std::atomic<bool> fails_next_sync = false;
  // Each sync of the MANIFEST decrements it, and the one that reaches zero fails.
  std::atomic<int> manifest_sync_countdown = 0;
};

class FaultyFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  FaultyFile(std::unique_ptr<rocksdb::FSWritableFile> file, DiskFaults& faults, std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)), faults_(faults), path_(std::move(path)) {}

  using FSWritableFileOwnerWrapper::PositionedAppend;

  // A full disk takes half of the bytes.
  IOStatus PositionedAppend(const rocksdb::Slice& data, uint64_t offset, const IOOptions& options,
                            IODebugContext* context) override {
    const bool is_full = faults_.is_full;
    const IOStatus status = FSWritableFileOwnerWrapper::PositionedAppend({data.data(), data.size() / (is_full ? 2 : 1)},
                                                                         offset, options, context);
    return is_full ? IOStatus::NoSpace() : status;
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return consume_sync_fault() ? IOStatus::IOError("injected") : FSWritableFileOwnerWrapper::Sync(options, context);
  }

 private:
  bool consume_sync_fault() {
    if (path_.find("/MANIFEST-") != std::string::npos) return --faults_.manifest_sync_countdown == 0;
    const bool is_table_file = path_.ends_with(".sst") || path_.find("STAGED-") != std::string::npos;
    return is_table_file && faults_.fails_next_sync.exchange(false);
  }

  DiskFaults& faults_;
  const std::string path_;
};

class FaultyFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit FaultyFileSystem(std::shared_ptr<DiskFaults> faults)
      : FileSystemWrapper(Default()), faults_(std::move(faults)) {}

  [[nodiscard]] const char* Name() const override { return "FaultyFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<FaultyFile>(std::move(*file), *faults_, path);
    return status;
  }

 private:
  std::shared_ptr<DiskFaults> faults_;
};

class RowStoreFaultTest : public RowStoreFixture {
 protected:
  void SetUp() override {
    options_.file_system = std::make_shared<FaultyFileSystem>(faults_);
    ASSERT_TRUE(reopen_store().ok());
    write_rows("first");
    flush_store();
  }

  void write_rows(std::string_view partition_key) {
    for (size_t index = 0; index < kRowCount; ++index) write_row(partition_key, std::to_string(index), 1, "value");
  }

  [[nodiscard]] fs::path find_file(std::string_view name_part) const {
    for (const fs::directory_entry& entry : fs::directory_iterator(options_.directory)) {
      if (entry.path().filename().string().find(name_part) != std::string::npos) return entry.path();
    }
    ADD_FAILURE() << "no file name contains " << name_part;
    return {};
  }

  std::shared_ptr<DiskFaults> faults_ = std::make_shared<DiskFaults>();
};

TEST_F(RowStoreFaultTest, FullDiskDelaysFlushAndRecoversWithoutLoss) {
  faults_->is_full = true;
  write_rows("second");
  bool is_flushed = false;
  store_->wait_for_flush(FlushUrgency::kImmediate, [&] { is_flushed = true; });
  loop_.run_until([&] { return store_->is_overloaded(); });
  EXPECT_EQ(read_partition("second").size(), kRowCount);
  EXPECT_FALSE(is_flushed);

  faults_->is_full = false;
  loop_.run_until([&] { return is_flushed && !store_->is_overloaded(); });
  write_rows("third");
  flush_store();
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(read_pages(*store_, {.store_name = kTestStore}).value().size(), 3 * kRowCount);
  EXPECT_THAT(get_failures(), IsEmpty());
}

TEST_F(RowStoreFaultTest, CompactionThatFillsTheDiskRemovesItsOutput) {
  const auto count_table_files = [&] {
    return std::ranges::count_if(fs::directory_iterator(options_.directory),
                                 [](const fs::directory_entry& entry) { return entry.path().extension() == ".sst"; });
  };
  std::string value(3 << 20, '\0');  // The failure then precedes the end of the file.
  std::ranges::generate(value, std::mt19937(1));
  write_row("first", "0", 2, value);
  flush_store();
  ASSERT_TRUE(row_store_->compact_shards(kTestShard, kTestShard).ok());
  faults_->is_full = true;
  EXPECT_FALSE(row_store_->compact_shards(kTestShard, kTestShard).ok());
  loop_.run_until([&] { return count_table_files() == 1; });

  faults_->is_full = false;
  write_rows("second");
  flush_store();
  EXPECT_TRUE(row_store_->compact_shards(kTestShard, kTestShard).ok());
  EXPECT_EQ(read_pages(*store_, {.store_name = kTestStore}).value().size(), 2 * kRowCount);
  EXPECT_THAT(get_failures(), IsEmpty());
}

TEST_F(RowStoreFaultTest, WritePressureRisesBeforeWritesAreRefusedAndEndsWithTheBacklog) {
  absl::Notification may_flush;
  options_.before_flush = [&] { may_flush.WaitForNotification(); };
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(row_store_->get_write_pressure(), 0);
  double pressure = 0;
  bool is_backlogged = false;
  for (int index = 0; !store_->is_overloaded(); ++index) {
    pressure = row_store_->get_write_pressure();
    is_backlogged = store_->is_backlogged();
    write_row("large", std::to_string(index), 1, std::string(10'000, 'v'));
  }
  EXPECT_EQ(pressure, 1);
  EXPECT_TRUE(is_backlogged);
  may_flush.Notify();
  flush_store();
  loop_.run_until([&] { return !store_->is_overloaded() && row_store_->get_write_pressure() < 1; });
  close_store();
}

TEST_F(RowStoreFaultTest, SealingAllBuffersForAFlushIsNoOverload) {
  const MemoryBudget budget(options_.memory_budget_bytes, 1);
  write_row("large", "", 1, std::string(budget.write_buffer_bytes * 9 / 10, 'v'));
  store_->wait_for_flush(FlushUrgency::kImmediate, [] {});
  write_row("large", "", 2, std::string(budget.sealed_buffer_bytes * 9 / 10, 'v'));
  EXPECT_FALSE(store_->is_overloaded());
}

TEST_F(RowStoreFaultTest, ClosesWhileDiskIsFull) {
  faults_->is_full = true;
  for (int index = 0; index < 200; ++index) write_row("large", std::to_string(index), 1, std::string(100'000, 'v'));
  store_->wait_for_flush(FlushUrgency::kImmediate, [] { ADD_FAILURE() << "flushed to a full disk"; });
  EXPECT_TRUE(store_->is_overloaded());
  EXPECT_EQ(read_partition("large").size(), 200);
  close_store();
  faults_->is_full = false;
  ASSERT_TRUE(reopen_store().ok());
  EXPECT_EQ(read_partition("first").size(), kRowCount);
  EXPECT_THAT(get_failures(), IsEmpty());
}

TEST_F(RowStoreFaultTest, FailedSyncOfStagedFileIsFinal) {
  MemoryStore peer(loop_);
  ASSERT_TRUE(copy_shard(*store_, peer, SIZE_MAX).ok());
  ASSERT_TRUE(stage_shard(peer, *store_, 10'000).ok());
  faults_->fails_next_sync = true;
  EXPECT_FALSE(commit_shard(*store_).ok());
  EXPECT_EQ(get_failures().size(), 1);
}

TEST_F(RowStoreFaultTest, ClosesWhileStagedFileWaitsForDiskSpace) {
  MemoryStore peer(loop_);
  ASSERT_TRUE(copy_shard(*store_, peer, SIZE_MAX).ok());
  ASSERT_TRUE(stage_shard(peer, *store_, 10'000).ok());
  faults_->is_full = true;
  store_->commit_chunks(kTestShard, kTestImportId, [](const absl::Status&) { ADD_FAILURE() << "the disk is full"; });
  loop_.run_until([&] { return store_->is_overloaded(); });
  close_store();
  EXPECT_THAT(get_failures(), IsEmpty());
}

TEST_F(RowStoreFaultTest, DetectsManifestThatLacksIngestedFile) {
  MemoryStore peer(loop_);
  ASSERT_TRUE(copy_shard(*store_, peer, SIZE_MAX).ok());
  const uintmax_t manifest_bytes = fs::file_size(find_file("MANIFEST"));
  ASSERT_TRUE(stage_shard(peer, *store_, 10'000).ok());
  ASSERT_TRUE(commit_shard(*store_).ok());
  flush_store();
  close_store();
  fs::remove(find_file("MIRROR"));
  fs::resize_file(find_file("MANIFEST"), manifest_bytes);
  EXPECT_TRUE(absl::IsDataLoss(reopen_store()));
}

TEST_F(RowStoreFaultTest, FailedSyncIsFinal) {
  write_rows("second");
  faults_->fails_next_sync = true;
  store_->wait_for_flush(FlushUrgency::kImmediate, [] { ADD_FAILURE() << "flushed after a failed sync"; });
  loop_.run_until([&] { return !get_failures().empty(); });
  EXPECT_FALSE(absl::IsDataLoss(get_failures().front()));
  EXPECT_TRUE(store_->is_overloaded());
  EXPECT_EQ(read_partition("second").size(), kRowCount);
}

// The first flush syncs the MANIFEST once, and the change of options that follows it a second time.
class ManifestSyncFaultTest : public RowStoreFixture, public testing::WithParamInterface<int> {};

TEST_P(ManifestSyncFaultTest, FailedSyncIsFinal) {
  const auto faults = std::make_shared<DiskFaults>();
  options_.file_system = std::make_shared<FaultyFileSystem>(faults);
  ASSERT_TRUE(reopen_store().ok());
  faults->manifest_sync_countdown = GetParam();
  for (size_t index = 0; index < kRowCount; ++index) write_row("first", std::to_string(index), 1, "value");
  store_->wait_for_flush(FlushUrgency::kImmediate, [] {});
  loop_.run_until([&] { return !get_failures().empty(); });
  EXPECT_FALSE(absl::IsDataLoss(get_failures().front()));
  EXPECT_EQ(read_partition("first").size(), kRowCount);
}

INSTANTIATE_TEST_SUITE_P(SyncNumbers, ManifestSyncFaultTest, testing::Values(1, 2));

TEST_F(RowStoreFaultTest, PageCacheMissIsNeitherErrorNorCachedAsAbsent) {
  const net::FileDescriptor table_file(::open(find_file(".sst").c_str(), O_RDONLY | O_CLOEXEC));
  write_row("first", "0", 2, "buffered");
  for (size_t index = 0; index < kRowCount; index += 100) {
    ASSERT_EQ(::posix_fadvise(table_file.get_value(), 0, 0, POSIX_FADV_DONTNEED), 0);
    const std::string key = std::to_string(index);
    const ReadRequest request{.store_name = kTestStore, .partition_key = "first", .ranges = {make_row_range(key)}};
    const std::vector<RowText> expected{"first/" + key + (index == 0 ? " 1=buffered" : " 1=value")};
    for (int count = 0; count < 3; ++count) EXPECT_EQ(read_pages(*store_, request).value(), expected);
  }
  EXPECT_THAT(get_failures(), IsEmpty());
}

TEST_F(RowStoreFaultTest, DamagedChunkChangesNothing) {
  const std::string chunk = wait_for_result<absl::StatusOr<SnapshotChunk>>([&](auto on_done) {
                              store_->export_chunk(kTestShard, {"", 200}, on_done);
                            })
                                .value()
                                .data;
  MemoryStore peer(loop_);
  const auto import_chunk = [&](ShardId shard_id, const std::string& data) {
    return wait_for_result<absl::Status>([&](auto on_done) { peer.import_chunk(shard_id, data, on_done); });
  };
  for (size_t offset = 0; offset < chunk.size(); ++offset) {
    std::string damaged = chunk;
    damaged[offset] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(import_chunk(kTestShard, damaged)));
    EXPECT_TRUE(absl::IsDataLoss(list_chunk_stores(chunk.substr(0, offset)).status()));
  }
  EXPECT_TRUE(absl::IsDataLoss(import_chunk(ShardId{0}, chunk)));
  EXPECT_EQ(peer.get_record_count(), 0);
  EXPECT_EQ(list_chunk_stores(chunk).value().written_stores, std::vector{kTestStore});
}

}  // namespace
}  // namespace tidemark::storage
