#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "model/mutation.h"
#include "model/read_request.h"
#include "storage/row_store.h"
#include "support/task_queue.h"
#include "support/temporary_directory.h"

namespace tidemark::storage {

inline constexpr StoreName kTestStore{.table_id = 1000};
inline constexpr ShardId kTestShard{255};
inline constexpr ImportId kTestImportId = 1;

// One live row as text: "partition/clustering" or "partition/static", then " attribute[element]=value" for each cell.
using RowText = std::string;

// Opens a RowStore in a temporary directory and makes its operations synchronous. All partitions go to kTestShard.
class RowStoreFixture : public testing::Test {
 protected:
  RowStoreFixture();
  ~RowStoreFixture() override { close_store(); }

  // Closing does not flush, so reopening is a crash.
  absl::Status reopen_store();
  void close_store();

  // Calls `start` with a completion handler, and returns what that receives.
  template <typename Result, typename Start>
  Result wait_for_result(Start start) {
    std::optional<Result> result;
    start([&result](Result value) { result = std::move(value); });
    loop_.run_until([&] { return result.has_value(); });
    return *std::move(result);
  }

  void flush_store(FlushUrgency urgency = FlushUrgency::kImmediate);

  void apply_changes(std::string_view partition_key, ClockMicros clock_micros,
                     const std::function<void(MutationBuilder&)>& add_changes,
                     const StoreName& store_name = kTestStore);
  void write_row(std::string_view partition_key, std::string_view clustering_key, ClockMicros clock_micros,
                 std::string_view value, const StoreName& store_name = kTestStore);

  // Reads all pages, and checks each against the limits of `request`.
  absl::StatusOr<std::vector<RowText>> read_pages(StoreHandle& store, ReadRequest request);
  std::vector<RowText> read_partition(std::string_view partition_key);

  // Adds the digests of ranges of about `max_bytes`.
  DigestResult compute_digest(StoreHandle& store, ClockMicros now_micros, size_t max_bytes = SIZE_MAX);

  absl::Status copy_shard(StoreHandle& source, StoreHandle& destination, size_t max_chunk_bytes);
  absl::Status stage_shard(StoreHandle& source, StoreHandle& destination, size_t max_chunk_bytes);
  absl::Status commit_shard(StoreHandle& destination);

  // Counts the records that a snapshot holds, tombstones included.
  size_t count_stored_records();

  std::vector<absl::Status> get_failures();

  test::TemporaryDirectory directory_;
  test::TaskQueue loop_;
  RowStoreOptions options_;
  std::unique_ptr<RowStore> row_store_;
  std::unique_ptr<StoreHandle> store_;
  size_t page_count_ = 0;  // Of the last read_pages.

 private:
  using ChunkImporter = std::function<void(std::string data, Callback<absl::Status> on_done)>;
  absl::Status transfer_chunks(StoreHandle& source, size_t max_chunk_bytes, const ChunkImporter& import_chunk);

  std::mutex failure_mutex_;
  std::vector<absl::Status> failures_;
};

}  // namespace tidemark::storage
