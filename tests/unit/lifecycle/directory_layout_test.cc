#include "lifecycle/directory_layout.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "storage/log/segmented_log.h"
#include "support/crash_points.h"

namespace tidemark::lifecycle {
namespace {

constexpr const char* kPath = "/node";

// Starts a node whose row store is one file that holds its disk id. Returns that id.
absl::StatusOr<uint64_t> start_node(storage::FileSystem& disk, uint64_t new_disk_id) {
  DirectoryLayout layout(disk, kPath);
  TIDEMARK_ASSIGN_OR_RETURN(const auto manifest, layout.read_manifest());
  if (!manifest) TIDEMARK_RETURN_IF_ERROR(layout.begin_initialization(format::make_manifest(format::kOldestFormat)));
  TIDEMARK_RETURN_IF_ERROR(layout.prepare_contents(new_disk_id, [&] {
    return storage::replace_file(disk, layout.get_rows_path(), "id", std::to_string(new_disk_id));
  }));
  TIDEMARK_ASSIGN_OR_RETURN(const auto log, storage::SegmentedLog::open_log(disk, layout.get_log_path(), 1, {}));
  TIDEMARK_ASSIGN_OR_RETURN(const auto journal,
                            storage::SegmentedLog::open_log(disk, layout.get_journal_path(), 1, {}));
  TIDEMARK_ASSIGN_OR_RETURN(const auto rows_id, storage::read_file(disk, layout.get_rows_path() + "/id"));
  EXPECT_EQ(journal->get_disk_id(), log->get_disk_id());
  EXPECT_EQ(rows_id, std::to_string(log->get_disk_id()));
  return log->get_disk_id();
}

void create_node_directory(storage::FileSystem& disk) {
  EXPECT_TRUE(disk.create_directory(kPath).ok());
  EXPECT_TRUE(disk.sync_directory("/").ok());
}

TEST(DirectoryLayoutCrashTest, InitializesOnceDespiteCrashAtEveryOperation) {
  test::run_crash_pairs([](test::CrashCase& crashes) {
    storage::MemoryFileSystem& disk = crashes.get_disk();
    create_node_directory(disk);
    std::vector<uint64_t> disk_ids;
    const auto run_boot = [&](uint64_t new_disk_id) {
      TIDEMARK_ASSIGN_OR_RETURN(const uint64_t disk_id, start_node(disk, new_disk_id));
      disk_ids.push_back(disk_id);
      return absl::OkStatus();
    };
    crashes.run_first([&] { return run_boot(1); });
    crashes.run_second([&] { return run_boot(2); });
    ASSERT_EQ(run_boot(3), absl::OkStatus());
    EXPECT_THAT(disk_ids, ::testing::Each(disk_ids.front()));
  });
}

TEST(DirectoryLayoutCrashTest, KeepsLostDataAndStartsEmptyDespiteCrashAtEveryOperation) {
  spdlog::set_level(spdlog::level::critical);
  test::run_crash_pairs([](test::CrashCase& crashes) {
    storage::MemoryFileSystem& disk = crashes.get_disk();
    create_node_directory(disk);
    ASSERT_TRUE(start_node(disk, 1).ok());
    DirectoryLayout layout(disk, kPath);
    ASSERT_TRUE(layout.mark_lost("damaged").ok());
    crashes.run_first([&] { return start_node(disk, 2).status(); });
    crashes.run_second([&] { return start_node(disk, 3).status(); });
    EXPECT_NE(start_node(disk, 4).value(), 1);

    const std::vector<std::string> numbers = disk.list_directory(layout.get_lost_path()).value();
    std::vector<std::string> lost_names;
    for (const std::string& number : numbers) {
      const std::vector<std::string> names = disk.list_directory(layout.get_lost_path() + "/" + number).value();
      lost_names.insert(lost_names.end(), names.begin(), names.end());
    }
    EXPECT_THAT(lost_names, ::testing::UnorderedElementsAre("log", "journal", "rows"));
  });
}

TEST(DirectoryLayoutTest, KeepsDataThatLiesBesideMarkerOfInterruptedInitialization) {
  storage::MemoryFileSystem disk(1);
  create_node_directory(disk);
  ASSERT_TRUE(start_node(disk, 1).ok());
  ASSERT_TRUE(storage::replace_file(disk, "/node/rows", "000007.sst", "data").ok());
  ASSERT_TRUE(storage::replace_file(disk, kPath, "initializing", "").ok());
  EXPECT_EQ(start_node(disk, 2).value(), 2);
  EXPECT_EQ(storage::read_file(disk, "/node/lost/1/rows/000007.sst").value(), "data");
}

void check_manifest_replacement(const format::Manifest& new_manifest) {
  const format::Manifest old_manifest = format::make_manifest(format::kOldestFormat);
  test::run_crash_pairs([&](test::CrashCase& crashes) {
    create_node_directory(crashes.get_disk());
    DirectoryLayout layout(crashes.get_disk(), kPath);
    ASSERT_TRUE(layout.begin_initialization(old_manifest).ok());
    crashes.run_first([&] { return layout.write_manifest(new_manifest); });
    crashes.run_second([&] { return layout.write_manifest(new_manifest); });
    const format::Manifest manifest = layout.read_manifest().value().value();
    const bool was_acknowledged = !crashes.has_first_crashed() || !crashes.has_second_crashed();
    EXPECT_TRUE(manifest == new_manifest || (manifest == old_manifest && !was_acknowledged));
  });
}

TEST(DirectoryLayoutCrashTest, ManifestIsOldOrNewAfterCrashAtEveryOperation) {
  format::Manifest large_manifest = format::make_manifest(format::kOldestFormat);
  large_manifest.features.push_back({.name = std::string(2000, 'x')});
  check_manifest_replacement(large_manifest);
  // This one uses the reserved file.
  check_manifest_replacement(
      format::upgrade_manifest(format::make_manifest(format::kOldestFormat), format::kNewestFormat));
}

}  // namespace
}  // namespace tidemark::lifecycle
