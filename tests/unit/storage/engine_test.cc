#include "storage/engine/engine.h"

#include <gtest/gtest.h>
#include <rocksdb/sst_file_writer.h>

#include <future>

#include "support/temporary_directory.h"

namespace tidemark::storage {
namespace {

TEST(EngineTest, WriteStopWithoutScheduledCompactionEnds) {
  const test::TemporaryDirectory directory;
  const auto engine = Engine::open_engine({.directory = directory.get_path(), .creates_if_missing = true}, [](Engine&) {
                        return absl::OkStatus();
                      }).value();
  // Fills level 0 without any event that the engine or RocksDB reacts to.
  rocksdb::DB& database = engine->get_database();
  std::string is_write_stopped;
  while (database.GetProperty(rocksdb::DB::Properties::kIsWriteStopped, &is_write_stopped) && is_write_stopped == "0") {
    ASSERT_TRUE(
        database
            .SetOptions({{"level0_file_num_compaction_trigger", "1000"}, {"level0_slowdown_writes_trigger", "1000"}})
            .ok());
    const std::string path = engine->allocate_staging_path();
    rocksdb::SstFileWriter writer({}, database.GetOptions());
    ASSERT_TRUE(writer.Open(path).ok() && writer.Put("key", "").ok() && writer.Finish().ok());
    ASSERT_TRUE(database.IngestExternalFile({path}, {}).ok());
  }

  rocksdb::WriteBatch batch;
  batch.Put("key", "");
  std::atomic<bool> is_cancelled = false;
  auto is_written = std::async(std::launch::async, [&] { return engine->write_batch(batch, is_cancelled); });
  is_written.wait_for(std::chrono::seconds(60));
  is_cancelled = true;
  EXPECT_TRUE(is_written.get());
}

}  // namespace
}  // namespace tidemark::storage
