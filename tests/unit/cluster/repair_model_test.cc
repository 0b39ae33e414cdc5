// Damages each data block of a store with split rows and range tombstones, repairs it from two peers, continues to
// write and purge, and compares the store with ReferenceTable.

#include <deque>
#include <fstream>
#include <random>
#include <set>

#include "cluster/scrub/shard_repair.h"
#include "storage/salvage/table_survey.h"
#include "support/memory_store.h"
#include "unit/storage/reference_table.h"
#include "unit/storage/row_store_fixture.h"

namespace tidemark::storage {
namespace {

namespace fs = std::filesystem;

// Partition p0 receives every kind of mutation. So does p1, but its range tombstones start after the first purge, so
// that no older file holds their owner. In p2, only the first row is ever split.
constexpr uint64_t kPartitionCount = 3;
constexpr uint32_t kValueId = 1;
constexpr uint32_t kCollectionId = 2;
constexpr uint64_t kRowCount = 24;
constexpr ClockMicros kTickMicros = 1000;
constexpr uint64_t kMaxDelayTickCount = 30;

enum class Operation : uint8_t { kDeletePartition, kDeleteRange, kDeleteRow, kSetValue, kDeleteElements, kSetElements };

// Finds no block in a missing file.
TableSurvey survey_file(const fs::path& path) {
  std::error_code error;
  const uint64_t size_bytes = fs::file_size(path, error);
  TableFile file =
      TableFile::open_table(get_posix_file_system(), {.path = path, .size_bytes = error ? 0 : size_bytes}).value();
  return survey_table(file);
}

// Passes calls to `handle_call`, which is all that a repair needs.
class DirectShardClient final : public replication::ShardClient {
 public:
  using CallHandler = std::function<void(const replication::CallRequest&, Callback<cluster::ScrubReply>)>;

  explicit DirectShardClient(CallHandler handle_call) : handle_call_(std::move(handle_call)) {}

  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest /*request*/,
                      Callback<replication::WriteResult> /*on_done*/) override {
    FAIL() << "unexpected write";
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string /*request*/,
                 Callback<replication::ReadResult> /*on_done*/) override {
    FAIL() << "unexpected read";
  }
  void call_replica(ShardId /*shard_id*/, replication::CallRequest request,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    handle_call_(request, [on_done = std::move(on_done)](const cluster::ScrubReply& reply) mutable {
      on_done(replication::CallReply{.payload = reply.SerializeAsString()});
    });
  }

 private:
  CallHandler handle_call_;
};

class RepairModelTest : public RowStoreFixture, public testing::WithParamInterface<int> {
 protected:
  struct History {
    ClockMicros now = kTickMicros;
    ClockMicros horizon = 0;
    std::map<ClockMicros, std::string> mutations;  // By version.
    ReferenceTable reference;
  };

  RepairModelTest() {
    options_.format_gate = &gate_;
    options_.split_limits = kTinySplitLimits;
    restore_history({});
  }
  ~RepairModelTest() override { close_store(); }

  void restore_history(const History& history) {
    history_ = history;
    for (auto& peer : peers_) {
      // Earlier peers stay alive for their scheduled tasks.
      peer = &peer_stores_.emplace_back(loop_, MemoryStoreOptions{.format_gate = &gate_});
      for (const auto& [time, mutation] : history_.mutations) peer->apply_mutation(kTestShard, mutation);
    }
    peers_[0]->set_purge_horizon(kTestShard, history_.horizon);
  }

  void apply_mutation(std::string mutation, ClockMicros time) {
    stamp_mutation(mutation, {.clock_micros = time, .writer_id = 1});
    store_->apply_mutation(kTestShard, mutation);
    for (MemoryStore* peer : peers_) peer->apply_mutation(kTestShard, mutation);
    history_.mutations.emplace(time, std::move(mutation));
  }

  // Above a large base level, small files are not compacted.
  void fill_base_level() {
    std::string value(size_t{512} << 10, '\0');
    for (char& byte : value) byte = static_cast<char>(random_());
    MutationBuilder builder({.table_id = kTestStore.table_id - 1}, "filler");
    builder.begin_row("");
    builder.set_cell(1, value);
    apply_mutation(builder.finish_mutation(), 1);
    flush_store();
    ASSERT_EQ(row_store_->compact_shards(kTestShard, kTestShard), absl::OkStatus());
  }

  void apply_operation(Operation operation, const std::string& partition_key, uint64_t row_index) {
    history_.now += kTickMicros;
    apply_mutation(make_mutation(operation, partition_key, row_index, history_.now), history_.now);
    wait_for_writer();
  }

  void apply_mutations(uint64_t count) {
    for (; count > 0; --count) {
      history_.now += kTickMicros;
      ClockMicros time = 0;  // Unique, above the horizon and out of order.
      do {
        time = history_.now - draw_below(std::min(history_.now - history_.horizon, kMaxDelayTickCount * kTickMicros));
      } while (history_.mutations.contains(time));
      apply_mutation(draw_mutation(time), time);
      if (draw_below(4) == 0 && !is_repairing_) wait_for_writer();
    }
  }

  // Leaves the tombstones of the last `tick_count` ticks. The second peer never purges.
  void purge_tombstones(uint64_t tick_count) {
    history_.horizon = std::max(history_.horizon, history_.now - tick_count * kTickMicros);
    store_->set_purge_horizon(kTestShard, history_.horizon);
    peers_[0]->set_purge_horizon(kTestShard, history_.horizon);
    for (int idle_count = 0; idle_count < 4;) {
      const uint64_t purged_count = row_store_->get_statistics().purged_key_count;
      wait_for_writer();
      idle_count = purged_count == row_store_->get_statistics().purged_key_count ? idle_count + 1 : 0;
    }
  }

  void check_rows(std::string_view phase) {
    SCOPED_TRACE(phase);
    for (uint64_t index = 0; index < 2 * kPartitionCount; ++index) {
      const ReadRequest request{.store_name = kTestStore,
                                .partition_key = fmt::format("p{}", index / 2),
                                .is_reversed = index % 2 == 1,
                                .reads_static_cells = true,
                                .returns_static_only_rows = true,
                                .now_micros = history_.now};
      ASSERT_EQ(read_pages(*store_, request).value(), history_.reference.read_rows(request));
    }
    EXPECT_EQ(compute_digest(*store_, history_.now), compute_digest(*peers_[1], history_.now));
  }

  // Returns the file and an offset of each data block.
  [[nodiscard]] std::set<std::pair<fs::path, uint64_t>> list_blocks() const {
    std::set<std::pair<fs::path, uint64_t>> blocks;
    for (const auto& entry : fs::directory_iterator(options_.directory)) {
      if (entry.path().extension() != ".sst") continue;
      for (const DataBlock& block : survey_file(entry.path()).intact_blocks)
        blocks.emplace(entry.path(), block.handle.offset);
    }
    return blocks;
  }

  // Returns whether the damage in `path` has affected any range.
  bool repair_store(const fs::path& path) {
    // A scan finds most damage. A compaction finds the rest, but RocksDB pauses for a second after each failed one.
    const auto digest = wait_for_result<absl::StatusOr<DigestResult>>(
        [&](auto on_done) { store_->compute_digest(kTestShard, {.max_bytes = SIZE_MAX}, on_done); });
    if (!digest.ok()) loop_.run_until([&] { return survey_file(path).damaged_blocks.empty(); });
    loop_.run_until([&] { return row_store_->compact_shards(kTestShard, kTestShard).ok(); });
    DamageRepair& repair = store_->get_damage_repair();
    if (!repair.get_damage().ranges) return false;
    is_repairing_ = true;
    const cluster::ScrubEnvironment environment = make_environment(*store_);
    for (DamageReport damage = repair.get_damage(); damage.ranges; damage = repair.get_damage()) {
      const auto result = wait_for_result<cluster::ShardRepairResult>([&](auto on_done) {
        cluster::repair_shard(environment,
                              {.shard_id = kTestShard,
                               .region = 2,
                               .damaged_ranges = damage.ranges->list_ranges(),
                               .includes_acceptor_state = true},
                              on_done);
      });
      EXPECT_EQ(result.status, absl::OkStatus());
      if (!result.status.ok()) break;
      wait_for_result<bool>([&](auto on_done) {
        repair.finish_repair(result.repaired_ranges, damage.addition_count, [on_done] { on_done(true); });
      });
    }
    is_repairing_ = false;
    return true;
  }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  History history_;

 private:
  static std::string make_key(uint64_t index) { return fmt::format("{:02}", index); }
  std::string draw_value() { return fmt::format("{:x}{:x}{:x}", random_(), random_(), random_()); }

  std::string draw_mutation(ClockMicros time) {
    using enum Operation;
    const uint64_t partition_index = draw_below(kPartitionCount);
    auto operation = static_cast<Operation>(std::discrete_distribution({1, 50, 20, 50, 30, 150})(random_));
    const bool has_ranges = partition_index == 0 || (partition_index == 1 && history_.horizon > 0);
    if (operation == kDeleteRange && !has_ranges) operation = kSetValue;
    const uint64_t row_index = partition_index == 2 && draw_below(4) == 0 ? 0 : draw_below(kRowCount + 2);
    if (partition_index == 2 && row_index != 0 && operation > kSetValue) operation = kSetValue;
    return make_mutation(operation, fmt::format("p{}", partition_index), row_index, time);
  }

  // Also adds the mutation to the reference. A `row_index` from kRowCount on is the static row.
  std::string make_mutation(Operation operation, const std::string& partition_key, uint64_t row_index,
                            ClockMicros time) {
    using enum Operation;
    ReferenceTable& reference = history_.reference;
    MutationBuilder builder(kTestStore, partition_key);
    if (operation == kDeletePartition) {
      builder.delete_partition();
      reference.add_deletion(partition_key, {.time = time});
      return builder.finish_mutation();
    }
    if (operation == kDeleteRange) {
      const ClusteringRange range{.start = make_key(row_index), .end = make_key(row_index + 1 + draw_below(4))};
      builder.delete_range(range);
      reference.add_deletion(partition_key, {.time = time, .range = range});
      return builder.finish_mutation();
    }
    const ReferenceTable::ClusteringKey row =
        row_index >= kRowCount ? std::nullopt : std::optional(make_key(row_index));
    row ? builder.begin_row(*row) : builder.begin_static_row();
    if (operation == kDeleteRow) {
      builder.delete_row();
      reference.add_deletion(partition_key, {.time = time, .row = std::make_optional(row)});
    } else if (operation == kSetValue) {
      const std::string value = draw_value();
      builder.set_cell(kValueId, value);
      reference.add_write(partition_key, {.row = row, .attribute = kValueId, .value = value, .time = time});
    }
    for (uint64_t index = draw_below(8); operation > kSetValue && index < 50; index += 1 + draw_below(8)) {
      const std::string element = make_key(index);
      if (operation == kDeleteElements) {
        builder.delete_element(kCollectionId, element);
        reference.add_deletion(
            partition_key,
            {.time = time, .row = std::make_optional(row), .attribute = kCollectionId, .element = element});
        continue;
      }
      const std::string value = draw_value();
      builder.set_element(kCollectionId, element, value);
      reference.add_write(partition_key,
                          {.row = row, .attribute = kCollectionId, .element = element, .value = value, .time = time});
    }
    return builder.finish_mutation();
  }

  // Returns once RocksDB holds the applied mutations, and the splits that they cause.
  void wait_for_writer() {
    wait_for_result<std::unique_ptr<PinnedShard>>([&](auto on_done) { store_->pin_shard(kTestShard, on_done); });
  }

  cluster::ScrubEnvironment make_environment(StoreHandle& store) {
    return {.scheduler = loop_,
            .shard_client = client_,
            .store = store,
            .find_replica_status =
                [](ShardId) { return replication::ReplicaStatus{.phase = replication::ReplicaPhase::kActive}; },
            .is_store_explained = [](const StoreName&) { return true; }};
  }

  // Small chunks end within records. Some mutations arrive between the export of a chunk and its import.
  void export_chunk(const replication::CallRequest& call, Callback<cluster::ScrubReply> on_done) {
    cluster::ScrubRequest request;
    ASSERT_TRUE(request.ParseFromString(call.payload));
    request.set_max_bytes(1 + draw_below(draw_below(2) == 0 ? 200 : 4000));
    const auto service = std::make_shared<cluster::ScrubService>(make_environment(*peers_.at(call.replica)));
    service->handle_request(kTestShard, request,
                            [this, service, on_done = std::move(on_done)](cluster::ScrubReply reply) mutable {
                              if (draw_below(8) == 0) apply_mutations(1);
                              on_done(std::move(reply));
                            });
  }

  format::FormatGate gate_{format::kFormat3};
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::deque<MemoryStore> peer_stores_;
  std::array<MemoryStore*, 2> peers_{};
  DirectShardClient client_{std::bind_front(&RepairModelTest::export_chunk, this)};
  bool is_repairing_ = false;
};

TEST_P(RepairModelTest, MatchesReferenceAfterDamageToEachBlock) {
  ASSERT_EQ(reopen_store(), absl::OkStatus());
  fill_base_level();
  // Newer files delete keys of older ones.
  for (const uint64_t unpurged_tick_count : {0, 60}) {
    apply_mutations(120);
    apply_operation(Operation::kSetElements, "p0", 0);
    flush_store();
    apply_operation(Operation::kDeleteRow, "p2", 0);
    purge_tombstones(unpurged_tick_count);
    if (GetParam() % 2 == 0) break;
  }
  flush_store();
  apply_operation(Operation::kSetValue, "p0", 0);  // The last file ends with a split row.
  flush_store();
  check_rows("before the damage");
  close_store();
  const test::TemporaryDirectory backup;
  fs::copy(options_.directory, backup.get_path());
  const History history = history_;

  size_t repair_count = 0;
  for (const auto& [path, offset] : list_blocks()) {
    SCOPED_TRACE(fmt::format("offset {} of {}", offset, path.filename().string()));
    close_store();
    fs::remove_all(options_.directory);
    fs::copy(backup.get_path(), options_.directory);
    std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(static_cast<std::streamoff>(offset))
        << "damage";
    restore_history(history);
    ASSERT_EQ(reopen_store(), absl::OkStatus());
    repair_count += static_cast<size_t>(repair_store(path));
    ASSERT_FALSE(HasFailure());
    check_rows("after the repair");
    for (const uint64_t unpurged_tick_count : {20, 0}) {
      apply_mutations(40);
      check_rows("after further writes");
      purge_tombstones(unpurged_tick_count);
      check_rows("after the purge");
    }
    ASSERT_FALSE(HasFailure());
  }
  EXPECT_GE(repair_count, 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepairModelTest, testing::Range(0, 4));

}  // namespace
}  // namespace tidemark::storage
