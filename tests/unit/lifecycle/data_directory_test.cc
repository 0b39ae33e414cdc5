#include "lifecycle/data_directory.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <future>
#include <map>

#include "base/status_macros.h"
#include "storage/file_system.h"
#include "support/task_queue.h"
#include "support/temporary_directory.h"
#include "test_mutations.h"

namespace tidemark::lifecycle {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr StoreName kStore{.table_id = 1000, .generation = 1};
constexpr ShardId kShard{7};

class DataDirectoryTest : public ::testing::Test {
 protected:
  DataDirectoryTest() { EXPECT_EQ(reopen_directory(), absl::OkStatus()); }

  absl::StatusOr<std::unique_ptr<DataDirectory>> open_directory() {
    return DataDirectory::open_directory({.path = path}, {{*queue, queue->get_post_function()}});
  }

  absl::Status reopen_directory() {
    directory.reset();
    queue = std::make_unique<test::TaskQueue>();
    TIDEMARK_ASSIGN_OR_RETURN(directory, open_directory());
    return absl::OkStatus();
  }

  void write_and_flush_row(storage::StoreHandle& store) {
    store.apply_mutation(kShard, make_row_mutation(kStore));
    bool is_flushed = false;
    store.wait_for_flush(FlushUrgency::kImmediate, [&] { is_flushed = true; });
    queue->run_until([&] { return is_flushed; });
  }

  StoreReport check_stores() {
    auto report = std::async(std::launch::async, [&] { return directory->check_stores(); });
    queue->run_until([&] { return report.wait_for(Duration{}) == std::future_status::ready; });
    return report.get().value();
  }

  // Maps each entry to its modification time and contents.
  std::map<std::string, std::pair<int64_t, std::string>> read_tree() {
    std::map<std::string, std::pair<int64_t, std::string>> tree;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(path)) {
      tree[entry.path()] = {entry.last_write_time().time_since_epoch().count(),
                            storage::read_file(file_system, entry.path()).value_or("")};
    }
    return tree;
  }

  storage::FileSystem& file_system = storage::get_posix_file_system();
  test::TemporaryDirectory parent;
  std::string path = parent.get_path() / "missing" / "node";
  std::unique_ptr<test::TaskQueue> queue;
  std::unique_ptr<DataDirectory> directory;
};

TEST_F(DataDirectoryTest, KeepsDiskIdStoresAndStateFilesAcrossRestart) {
  const uint64_t disk_id = directory->get_log(0).get_disk_id();
  write_and_flush_row(directory->get_replica_store(0));
  EXPECT_TRUE(absl::IsNotFound(directory->read_state_file("record").status()));
  std::atomic<bool> is_durable = false;
  directory->write_state_file_async("record", "first", [] {});
  directory->write_state_file_async("record", "second", [&] { is_durable = true; });
  queue->run_until([&] { return is_durable.load(); });

  ASSERT_TRUE(reopen_directory().ok());
  EXPECT_EQ(directory->get_log(0).get_disk_id(), disk_id);
  EXPECT_EQ(directory->read_state_file("record").value(), "second");
  const StoreReport report = check_stores();
  EXPECT_THAT(report.stores_with_data, ElementsAre(kStore));
  EXPECT_THAT(report.problems, IsEmpty());
}

TEST_F(DataDirectoryTest, OverwritesSmallStateFileInPlaceWhileItsSizeStays) {
  const auto write_file = [&](const std::string& contents) {
    std::atomic<bool> is_durable = false;
    directory->write_state_file_async("ceiling", contents, [&] { is_durable = true; });
    queue->run_until([&] { return is_durable.load(); });
    EXPECT_EQ(directory->read_state_file("ceiling").value(), contents);
  };
  const auto is_overwritten_in_place = [&](const std::string& first_contents, const std::string& second_contents) {
    write_file(first_contents);
    const std::filesystem::path link_path = parent.get_path() / "link";
    std::filesystem::remove(link_path);
    std::filesystem::create_hard_link(path + "/state/ceiling", link_path);
    write_file(second_contents);
    return std::filesystem::equivalent(path + "/state/ceiling", link_path);
  };
  EXPECT_TRUE(is_overwritten_in_place("first", "other"));
  EXPECT_FALSE(is_overwritten_in_place("first", "second"));
  EXPECT_FALSE(is_overwritten_in_place(std::string(512, 'a'), std::string(512, 'b')));
}

TEST_F(DataDirectoryTest, RefusesSecondOpen) {
  EXPECT_THAT(open_directory().status().ToString(), HasSubstr("locked by another process"));
}

TEST_F(DataDirectoryTest, RefusesLaterFormatAndChangesNoByte) {
  format::Manifest manifest = directory->get_manifest();
  directory.reset();
  manifest.active_format = format::kNewestFormat + 1;
  manifest.features.push_back({.name = "future_rows", .first_release = "9.4"});
  ASSERT_TRUE(storage::replace_file(file_system, path, "manifest.json", format::encode_manifest(manifest)).ok());
  const auto tree = read_tree();
  EXPECT_THAT(reopen_directory().ToString(), AllOf(HasSubstr("future_rows"), HasSubstr("9.4")));
  EXPECT_TRUE(read_tree() == tree);
}

TEST_F(DataDirectoryTest, RefusesToActivateUnsupportedFormat) {
  const format::Manifest manifest = directory->get_manifest();
  EXPECT_TRUE(absl::IsFailedPrecondition(directory->activate_format(format::kNewestFormat + 1)));
  ASSERT_TRUE(reopen_directory().ok());
  EXPECT_EQ(directory->get_manifest(), manifest);
}

TEST_F(DataDirectoryTest, RefusesFilesWithoutManifestAndChangesNoByte) {
  directory.reset();
  std::filesystem::remove(path + "/manifest.json");
  const auto tree = read_tree();
  EXPECT_THAT(reopen_directory().ToString(), HasSubstr("manifest.json is missing"));
  EXPECT_TRUE(read_tree() == tree);
}

TEST_F(DataDirectoryTest, StartsEmptyUnderNewDiskIdWhenAnyPartIsMissing) {
  ASSERT_TRUE(directory->write_state_file("record", "kept").ok());
  for (const char* name : {"log", "journal", "rows"}) {
    SCOPED_TRACE(name);
    const uint64_t disk_id = directory->get_log(0).get_disk_id();
    write_and_flush_row(directory->get_replica_store(0));
    directory.reset();
    std::filesystem::remove_all(path + "/" + name);
    ASSERT_EQ(reopen_directory(), absl::OkStatus());
    EXPECT_NE(directory->get_log(0).get_disk_id(), disk_id);
    EXPECT_THAT(check_stores().stores_with_data, IsEmpty());
  }
  EXPECT_EQ(directory->read_state_file("record").value(), "kept");
  EXPECT_THAT(file_system.list_directory(path + "/lost").value(), ElementsAre("1", "2", "3"));
  directory->remove_lost_data();
  queue->run_until([&] { return !std::filesystem::exists(path + "/lost"); });
}

TEST_F(DataDirectoryTest, FindsOrphanPlantedInRowStore) {
  write_and_flush_row(*directory->get_row_store().create_handle(*queue, queue->get_post_function()));
  ASSERT_TRUE(reopen_directory().ok());
  EXPECT_THAT(check_stores().problems, ElementsAre(HasSubstr(format_store_name(kStore))));
}

}  // namespace
}  // namespace tidemark::lifecycle
