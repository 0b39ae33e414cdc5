#include "cli/archive/archiver.h"

#include <gmock/gmock.h>

#include <fstream>

#include "backup/backup_files.h"
#include "backup/row_block.h"
#include "backup/shard_file.h"
#include "batch/batch_writer.h"
#include "catalog/descriptor_records.h"
#include "cli/archive/archive_replay.h"
#include "model/history.h"
#include "model/history_loss.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/token.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/snapshot_chunk.h"
#include "support/memory_store.h"
#include "support/open_bugs.h"
#include "support/task_queue.h"
#include "support/temporary_directory.h"

namespace tidemark::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Keys = std::set<std::string>;

constexpr ClockMicros kSecond = 1'000'000;
constexpr uint64_t kKeyspaceId = 1000;

// One replica of every shard, in virtual time.
class FakeCluster final : public ArchiveSource, public replication::ShardClient {
 public:
  FakeCluster() {
    record.set_active_format(format::kFormat5);
    record.mutable_timestamp_schedule()->add_epochs();
    catalog::KeyspaceDescriptor& keyspace = *schema.add_keyspaces();
    keyspace.set_name("shop");
    keyspace.set_keyspace_id(kKeyspaceId);
    keyspace.set_state(catalog::OBJECT_STATE_LIVE);
    keyspace.mutable_statement_times()->set_creation_micros(now_micros);
    keyspace.mutable_options()->set_history_retention_seconds(600);
    catalog::TableDescriptor& table = *schema.add_tables();
    table.set_name("orders");
    table.set_keyspace_id(kKeyspaceId);
    table.set_table_id(2000);
    table.set_generation(1);
    table.set_store_format(kCompactStoreFormat);
    table.set_state(catalog::OBJECT_STATE_LIVE);
  }

  // Begins an epoch as the time servers do, 7 s after the wall clocks have stepped. Returns the time of the step.
  ClockMicros change_wall_offset(int64_t offset_micros) {
    auto& epochs = *record.mutable_timestamp_schedule()->mutable_epochs();
    const int64_t change_micros = offset_micros - epochs.rbegin()->wall_offset_micros();
    const ClockMicros step_micros = std::exchange(now_micros, now_micros + 7 * kSecond);
    const int64_t end_micros = static_cast<int64_t>(now_micros) - epochs.rbegin()->wall_offset_micros();
    const bool is_continuous = change_micros >= -1'000'000 && change_micros <= 60'000'000;
    cluster::TimestampEpoch& epoch = *epochs.Add();
    epoch.set_previous_end_micros(end_micros);
    epoch.set_first_timestamp_micros(is_continuous ? end_micros : end_micros - change_micros);
    epoch.set_wall_offset_micros(offset_micros);
    return step_micros;
  }

  // A node of release 0.6 records no change.
  void change_retention(uint32_t seconds, bool is_recorded = true) {
    catalog::KeyspaceOptions& options = *schema.mutable_keyspaces(0)->mutable_options();
    if (is_recorded && options.history_change_count() == 0)
      options.add_history_changes()->set_retention_seconds(options.history_retention_seconds());
    options.set_history_retention_seconds(seconds);
    options.set_history_change_count(options.history_change_count() + 1);
    if (!is_recorded) return;
    catalog::HistoryChange& change = *options.add_history_changes();
    change.set_change_count(options.history_change_count());
    change.set_clock_micros(now_micros);
    change.set_retention_seconds(seconds);
  }

  // Makes the keyspace's first series need a base copy.
  void restart_history() {
    change_retention(0);
    change_retention(600);
  }

  void drop_keyspace() {
    catalog::RemovalNotice notice;
    schema.mutable_keyspaces(0)->set_removal_micros(++now_micros);
    schema.mutable_tables(0)->set_state(catalog::OBJECT_STATE_DROPPING);
    schema.mutable_tables(0)->mutable_next_generation_start()->set_clock_micros(now_micros);
    finish_drop();
    *notice.mutable_keyspace() = schema.keyspaces(0);
    store_.apply_mutation({}, make_history_mutation({keyspace_id, 600}, {++now_micros}, HistoryKind::kRemovalNotice,
                                                    notice.SerializeAsString()));
    schema.Clear();
  }

  void accept_loss() { store_.apply_mutation(kHistoryLossShards[0], make_history_loss_mutation(++now_micros)); }

  // Only one shard may have lost writes.
  void recover_shards() {
    ++recovery_number;
    store_.apply_mutation(ShardId{7}, make_history_loss_mutation(++now_micros, kHistoryRecoveryPartitionKey));
  }

  // The cells of an insert with `cell_micros` have that version.
  void write_row(const std::string& key, bool is_delete = false, ClockMicros cell_micros = 0) {
    MutationBuilder builder(catalog::get_store_name(schema.tables(0)), key);
    if (const uint32_t seconds = schema.keyspaces(0).options().history_retention_seconds(); seconds != 0)
      builder.keep_history(keyspace_id, seconds);
    cell_micros == 0 ? builder.begin_row("") : builder.begin_versioned_row("", {cell_micros});
    is_delete ? builder.delete_row() : builder.set_cell(1, "value");
    std::string mutation = builder.finish_mutation();
    stamp_mutation(mutation, {++now_micros});
    if (const auto history = make_history_mutation(mutation)) store_.apply_mutation(get_partition_shard(key), *history);
    store_.apply_mutation(get_partition_shard(key), mutation);
  }

  // Ends the table's generation as the last step of a DROP TABLE does.
  void finish_drop() {
    store_notice(schema.tables(0));
    schema.clear_tables();
  }

  // Without `removal_micros`, the statement starts now.
  void truncate_table(int table_index, ClockMicros removal_micros = 0) {
    catalog::TableDescriptor& table = *schema.mutable_tables(table_index);
    table.set_state(catalog::OBJECT_STATE_TRUNCATING);
    table.mutable_next_generation_start()->set_clock_micros(removal_micros != 0 ? removal_micros : ++now_micros);
    table.mutable_next_generation_start()->set_generation(table.generation() + 1);
    store_notice(table);
    fenced_stores_.insert(catalog::get_store_name(table));
    table.set_state(catalog::OBJECT_STATE_LIVE);
    table.set_generation(table.generation() + 1);
    *table.mutable_generation_start() = table.next_generation_start();
    table.clear_next_generation_start();
  }

  // Finishes a logged batch whose coordinator has failed. It has one row, named after its table, in each of `planned`.
  void recover_batch(const backup::Schema& planned, const Version& version) {
    std::vector<batch::Part> parts;
    for (const catalog::TableDescriptor& table : planned.tables()) {
      MutationBuilder builder(catalog::get_store_name(table), table.name());
      builder.keep_history(keyspace_id, 600);
      builder.begin_row("");
      builder.set_cell(1, "value");
      parts.push_back({get_partition_shard(table.name()), builder.finish_mutation()});
      stamp_mutation(parts.back().mutation, version);
    }
    const auto find_successor = [&](const StoreName& store_name, const Version&, batch::SuccessorCallback on_done) {
      const auto& table = *std::ranges::find(schema.tables(), store_name.table_id, &catalog::TableDescriptor::table_id);
      const bool follows_truncation =
          table.generation() > store_name.generation && version.clock_micros > table.generation_start().clock_micros();
      on_done(follows_truncation ? std::optional(catalog::get_store_name(table)) : std::nullopt);
    };
    batch::BatchWriter(
        *this, [] { return std::nullopt; }, find_successor, &format_gate.value())
        .recover_batch(version, std::move(parts), [](const replication::WriteResult& result) {
          EXPECT_NE(result.outcome, replication::Outcome::kTimeout);
        });
  }

  void write_mutation(ShardId shard_id, replication::WriteRequest request,
                      Callback<replication::WriteResult> on_done) override {
    if (fenced_stores_.contains(read_mutation_header(request.mutation).value().store_name))
      return on_done({replication::Outcome::kFenced, replication::Effect::kNone});
    std::ignore = expand_mutation(request.mutation, [&](RecordKind, std::string_view, std::string_view record) {
      if (read_history_entry(record).value_or(HistoryEntry{}).kind == HistoryKind::kMovablePart) ++movable_part_count;
    });
    if (const auto history = make_history_mutation(request.mutation)) store_.apply_mutation(shard_id, *history);
    store_.apply_mutation(shard_id, request.mutation);
    on_done({replication::Outcome::kSuccess});
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string /*request*/,
                 Callback<replication::ReadResult> on_done) override {
    on_done({replication::Outcome::kUnavailable});
  }
  void call_replica(ShardId /*shard_id*/, replication::CallRequest /*request*/,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    on_done(replication::make_unsent_call_error());
  }

  absl::StatusOr<ClockMicros> read_clock() override { return ++now_micros; }
  void wait_until(ClockMicros time_micros) override { now_micros = std::max(now_micros, time_micros); }
  absl::StatusOr<cluster::ClusterRecord> fetch_record() override { return record; }
  absl::StatusOr<backup::Schema> read_schema() override { return schema; }
  absl::StatusOr<ClockMicros> enforce_history(const catalog::KeyspaceDescriptor& /*keyspace*/) override {
    if (after_enforcement) after_enforcement();
    return now_micros;
  }

  absl::StatusOr<backup::ArchiveReadReply> read_records(const backup::ArchiveReadRequest& request) override {
    if (before_read) TIDEMARK_RETURN_IF_ERROR(before_read(request));
    const auto shard_id = static_cast<ShardId>(request.shard());
    backup::ArchiveReadReply reply;
    reply.set_clock_micros(now_micros);
    reply.set_recovery_number(recovery_number);
    reply.set_is_waiting(request.min_closed_micros() + 10 * kSecond > now_micros);
    if (reply.is_waiting()) return reply;
    store_.set_purge_horizon(shard_id, now_micros - 20 * kSecond);
    bool is_done = false;
    store_.export_chunk(
        shard_id,
        {.cursor = request.ranges(0).start_cursor(), .max_bytes = 200, .end_cursor = request.ranges(0).end_cursor()},
        [&](const absl::StatusOr<SnapshotChunk>& chunk) {
          reply.add_chunks(chunk->data);
          reply.set_next_cursor(chunk->next_cursor);
          reply.set_finished_range_count(chunk->next_cursor.empty() ? 1 : 0);
          is_done = true;
        });
    queue_.run_until([&] { return is_done; });
    return reply;
  }

  ClockMicros now_micros = 1'900'000'000 * kSecond;
  uint64_t keyspace_id = kKeyspaceId;  // Of the history entries.
  backup::Schema schema;
  cluster::ClusterRecord record;
  std::optional<format::FormatGate> format_gate{format::kFormat6};
  int movable_part_count = 0;
  uint64_t recovery_number = 0;  // Of every shard.
  std::function<absl::Status(const backup::ArchiveReadRequest&)> before_read;
  std::function<void()> after_enforcement;

 private:
  void store_notice(const catalog::TableDescriptor& table) {
    catalog::RemovalNotice notice;
    *notice.mutable_keyspace() = schema.keyspaces(0);
    *notice.mutable_table() = table;
    store_.apply_mutation({}, make_history_mutation({keyspace_id, 600}, {++now_micros}, HistoryKind::kRemovalNotice,
                                                    notice.SerializeAsString()));
  }

  std::set<StoreName> fenced_stores_;
  test::TaskQueue queue_;
  storage::MemoryStore store_{queue_};
};

class ArchiverTest : public testing::Test {
 protected:
  ArchiveProgress run_rounds(int round_count) {
    ArchiveProgress progress;
    for (int index = 0; index < round_count; ++index) progress = archiver_->run_round().value();
    return progress;
  }

  void restart_archiver(ArchiverOptions options = {.thread_count = 1}) { archiver_.emplace(cluster_, store_, options); }

  absl::StatusOr<Keys> restore_keys(ClockMicros time_micros, bool is_cluster_time = false) {
    const test::TemporaryDirectory output;
    TIDEMARK_RETURN_IF_ERROR(
        replay_archive({directory_.get_path(), "shop", {}, time_micros, 1, is_cluster_time}, output.get_path()));
    const backup::Manifest& manifest = manifest_ = backup::read_manifest(output.get_path()).value();
    if (manifest.schema().tables().empty()) return absl::NotFoundError("no table");
    Keys keys;
    const auto add_keys = [&](backup::RowBlock block) {
      read_times_.insert(block.read_time_micros());
      backup::WriteRequest request;
      for (const uint64_t id : {2000, 2001}) (*request.mutable_targets())[id] = backup::make_store({id});
      *request.mutable_block() = std::move(block);
      const backup::BlockMutations decoded = backup::decode_row_block(request, time_micros).value();
      for (const std::string& mutation : decoded.mutations)
        keys.emplace(read_mutation_header(mutation).value().partition_key);
      return absl::OkStatus();
    };
    for (const backup::ShardFile& file : manifest.files())
      TIDEMARK_RETURN_IF_ERROR(backup::read_shard_file(output.get_path(), file, std::nullopt, add_keys).status());
    return keys;
  }

  std::string get_refusal(ClockMicros time_micros) { return std::string(restore_keys(time_micros).status().message()); }

  // Returns a time after it.
  ClockMicros write_row(const std::string& key, bool is_delete = false) {
    cluster_.write_row(key, is_delete);
    return cluster_.now_micros;
  }

  [[nodiscard]] size_t count_objects(std::string_view prefix) const {
    return std::ranges::count_if(
        std::filesystem::recursive_directory_iterator(directory_.get_path()),
        [&](const auto& entry) { return entry.path().filename().string().starts_with(prefix); });
  }

  FakeCluster cluster_;
  std::set<ClockMicros> read_times_;  // Of all restored blocks.
  backup::Manifest manifest_;         // Of the last restore.
  test::TemporaryDirectory directory_;
  backup::ArchiveStore store_{directory_.get_path()};
  net::FileDescriptor lock_ = store_.open_for_writing("0000000000000000").value();
  std::optional<Archiver> archiver_{std::in_place, cluster_, store_, ArchiverOptions{.thread_count = 1}};
};

TEST_F(ArchiverTest, ExpiredHistoryIsAGap) {
  const ClockMicros first_micros = write_row("a");
  EXPECT_THAT(run_rounds(1).gaps, IsEmpty());
  const ClockMicros lost_micros = write_row("b");
  cluster_.now_micros += 700 * kSecond;
  EXPECT_THAT(run_rounds(1).gaps, ElementsAre(HasSubstr("its history expired")));
  EXPECT_EQ(run_rounds(3).pending_keyspace_count, 0);
  const ClockMicros last_micros = write_row("c");
  run_rounds(1);
  EXPECT_EQ(restore_keys(first_micros).value(), Keys({"a"}));
  EXPECT_THAT(get_refusal(lost_micros), HasSubstr("(then its history expired before it was archived) and from"));
  EXPECT_EQ(restore_keys(last_micros).value(), Keys({"a", "b", "c"}));
}

TEST_F(ArchiverTest, WritesWithoutHistoryBetweenTwoRoundsAreAGap) {
  run_rounds(1);
  cluster_.change_retention(0);
  const ClockMicros lost_micros = write_row("a");
  cluster_.change_retention(600);
  const ArchiveProgress progress = run_rounds(1);
  EXPECT_EQ(progress.pending_keyspace_count, 1);
  EXPECT_THAT(progress.gaps, ElementsAre(HasSubstr("history_retention_seconds was changed")));
  run_rounds(3);
  const ClockMicros last_micros = write_row("b");
  run_rounds(1);
  EXPECT_THAT(get_refusal(lost_micros), HasSubstr("history_retention_seconds was changed"));
  EXPECT_EQ(restore_keys(last_micros).value(), Keys({"a", "b"}));
}

// F32.
TEST_F(ArchiverTest, AnotherRetentionContinuesTheSeries) {
  Keys keys;
  run_rounds(1);
  for (const auto& [seconds, is_recorded] : {std::pair(900, false), std::pair(300, true)}) {
    const ClockMicros time_micros = write_row(*keys.insert(std::to_string(seconds)).first);
    cluster_.now_micros += 100 * kSecond;
    if (is_recorded) cluster_.change_retention(1200);
    cluster_.change_retention(seconds, is_recorded);
    const ArchiveProgress progress = run_rounds(1);
    EXPECT_THAT(progress.gaps, IsEmpty());
    EXPECT_EQ(progress.pending_keyspace_count, 0);
    EXPECT_EQ(restore_keys(time_micros).value(), keys);
  }
}

// The parameter is the new retention, with which the later write has expired or has no entry.
class RetentionEndTest : public ArchiverTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(RetentionEndTest, SeriesReachesTheChange) {
  run_rounds(1);
  const ClockMicros kept_micros = write_row("a");
  cluster_.now_micros += 100 * kSecond;
  cluster_.change_retention(GetParam());
  const ClockMicros lost_micros = write_row("b");
  cluster_.now_micros += 100 * kSecond;
  EXPECT_EQ(run_rounds(1).gaps.size(), GetParam() == 0 ? 0 : 1);
  EXPECT_EQ(restore_keys(kept_micros).value(), Keys({"a"}));
  EXPECT_THAT(get_refusal(lost_micros), HasSubstr("history_retention_seconds was changed"));
}

INSTANTIATE_TEST_SUITE_P(Retentions, RetentionEndTest, testing::Values(0, 60));

TEST_F(ArchiverTest, DropWithoutNoticeAfterTheHistoryHasEndedIsAGap) {
  run_rounds(1);
  const ClockMicros time_micros = write_row("a");
  cluster_.now_micros += 100 * kSecond;
  cluster_.change_retention(0);
  cluster_.schema.clear_tables();
  EXPECT_THAT(run_rounds(1).gaps, ElementsAre(HasSubstr("history_retention_seconds was changed")));
  EXPECT_THAT(get_refusal(time_micros), HasSubstr("is outside the archive"));
}

// L12.
TEST_F(ArchiverTest, KeyspaceThatLivesBetweenTwoRoundsIsArchived) {
  const backup::Schema schema = std::exchange(cluster_.schema, {});
  run_rounds(1);
  cluster_.schema = schema;
  cluster_.schema.mutable_keyspaces(0)->mutable_statement_times()->set_creation_micros(cluster_.now_micros);
  const ClockMicros time_micros = write_row("a");
  cluster_.drop_keyspace();
  for (const size_t pending_count : {1, 0, 0}) {
    restart_archiver();
    EXPECT_EQ(run_rounds(1).pending_keyspace_count, pending_count);
  }
  EXPECT_EQ(restore_keys(time_micros).value(), Keys({"a"}));
  EXPECT_EQ(count_objects("series-"), 1);
}

// L12. The round that waited for the damaged range must notice it, although the row is above its end.
// K1621. The parameter is the age of the keyspace at its first round, in seconds. Its retention is 60 s.
class NewKeyspaceTest : public ArchiverTest, public testing::WithParamInterface<ClockMicros> {};

TEST_P(NewKeyspaceTest, IsArchivedFromItsCreationOrHasAGap) {
  const backup::Schema schema = std::exchange(cluster_.schema, {});
  run_rounds(1);
  cluster_.schema = schema;
  cluster_.schema.mutable_keyspaces(0)->mutable_options()->set_history_retention_seconds(60);
  const ClockMicros time_micros = write_row("a");
  cluster_.now_micros += GetParam() * kSecond;
  restart_archiver();
  const bool has_expired = GetParam() > 60;
  EXPECT_EQ(run_rounds(1).gaps.size(), has_expired ? 1 : 0);
  EXPECT_EQ(run_rounds(3).pending_keyspace_count, 0);
  EXPECT_EQ(restore_keys(time_micros).value_or(Keys()), has_expired ? Keys() : Keys({"a"}));
}

INSTANTIATE_TEST_SUITE_P(Ages, NewKeyspaceTest, testing::Values(12, 70));

// K1621
TEST_F(ArchiverTest, SelectedKeyspaceThatLivesBetweenTwoRoundsIsArchived) {
  const backup::Schema schema = cluster_.schema;
  const ArchiverOptions options{.keyspace_name = "shop", .thread_count = 1};
  restart_archiver(options);
  run_rounds(1);
  cluster_.drop_keyspace();
  run_rounds(1);
  cluster_.schema = schema;
  cluster_.schema.mutable_keyspaces(0)->set_keyspace_id(++cluster_.keyspace_id);
  cluster_.schema.mutable_keyspaces(0)->mutable_statement_times()->set_creation_micros(cluster_.now_micros);
  cluster_.schema.mutable_tables(0)->set_keyspace_id(cluster_.keyspace_id);
  const ClockMicros time_micros = write_row("a");
  cluster_.drop_keyspace();
  cluster_.now_micros += 15 * kSecond;
  restart_archiver(options);
  run_rounds(2);
  EXPECT_EQ(restore_keys(time_micros).value_or(Keys()), Keys({"a"}));
}

// K1620
TEST_F(ArchiverTest, SuccessorWithTheSameCreationTimeDoesNotHideDroppedKeyspace) {
  const backup::Schema schema = cluster_.schema;
  const ClockMicros time_micros = write_row("a");
  cluster_.drop_keyspace();
  run_rounds(2);
  *cluster_.schema.add_keyspaces() = schema.keyspaces(0);
  cluster_.schema.mutable_keyspaces(0)->set_keyspace_id(kKeyspaceId + 1);
  run_rounds(1);
  ASSERT_EQ(count_objects("series-"), 2);
  EXPECT_EQ(restore_keys(time_micros).value_or(Keys()), Keys({"a"}));
}

TEST_F(ArchiverTest, AcceptedLossIsAGap) {
  run_rounds(1);
  const ClockMicros time_micros = write_row("a");
  cluster_.before_read = [&, is_accepted = false](const backup::ArchiveReadRequest& request) mutable {
    if (request.shard() == 200 && cluster_.now_micros > time_micros + 5 * kSecond && !std::exchange(is_accepted, true))
      cluster_.accept_loss();
    return absl::OkStatus();
  };
  EXPECT_THAT(run_rounds(1).gaps, ElementsAre(HasSubstr("--accept-loss")));
  EXPECT_THAT(get_refusal(time_micros), HasSubstr("is outside the archive"));
  EXPECT_EQ(run_rounds(3).pending_keyspace_count, 0);
}

// K1320.
TEST_F(ArchiverTest, DropDuringARoundDoesNotHideExpiredHistory) {
  run_rounds(1);
  cluster_.change_retention(60);
  const ClockMicros lost_micros = write_row("a");
  const ClockMicros drop_micros = (cluster_.now_micros += 100 * kSecond) + 10 * kSecond;
  cluster_.before_read = [&](const backup::ArchiveReadRequest& /*request*/) {
    if (cluster_.now_micros > drop_micros && !cluster_.schema.keyspaces().empty()) cluster_.drop_keyspace();
    return absl::OkStatus();
  };
  EXPECT_THAT(run_rounds(2).gaps, ElementsAre(HasSubstr("history_retention_seconds was changed")));
  EXPECT_THAT(get_refusal(lost_micros), HasSubstr("is outside the archive"));
}

// K1321.
TEST_F(ArchiverTest, TimeBeforeTheOldestRememberedEpochIsAmbiguous) {
  constexpr int64_t kStepMicros = -8'000'000;
  const ClockMicros first_micros = write_row("a");
  cluster_.now_micros += 50 * kSecond;
  cluster_.change_wall_offset(kStepMicros);
  cluster_.now_micros += 50 * kSecond;
  cluster_.change_wall_offset(kStepMicros);
  cluster_.record.mutable_timestamp_schedule()->mutable_epochs()->DeleteSubrange(0, 2);
  const ClockMicros last_micros = write_row("b") - kStepMicros;
  write_row("c");
  run_rounds(1);
  EXPECT_THAT(get_refusal(first_micros), HasSubstr("is ambiguous"));
  EXPECT_THAT(get_refusal(first_micros + 20 * kSecond), HasSubstr("is ambiguous"));
  EXPECT_EQ(restore_keys(first_micros, /*is_cluster_time=*/true).value(), Keys({"a"}));
  EXPECT_EQ(restore_keys(last_micros).value(), Keys({"a", "b"}));
}

// K1321. The cluster has forgotten the epochs of a step and of its reversal.
TEST_F(ArchiverTest, TimeBetweenForgottenStepsIsExactOrRefused) {
  constexpr int64_t kStepMicros = -8'000'000;
  cluster_.change_wall_offset(kStepMicros);
  cluster_.now_micros += 50 * kSecond;
  const ClockMicros wall_micros = write_row("a") - kStepMicros;
  cluster_.now_micros += kSecond;
  write_row("later");
  for (int index = 0; index < 2; ++index) {
    cluster_.now_micros += 50 * kSecond;
    cluster_.change_wall_offset(0);
  }
  cluster_.record.mutable_timestamp_schedule()->mutable_epochs()->DeleteSubrange(0, 3);
  run_rounds(1);
  ASSERT_EQ(restore_keys(wall_micros + kStepMicros, /*is_cluster_time=*/true).value(), Keys({"a"}));
  const absl::StatusOr<Keys> keys = restore_keys(wall_micros);
  test::expect_open_bug("K1321", !keys.ok() || *keys == Keys({"a"}));
}

// K1323. The parameter is whether a round precedes the creation of the dropped keyspace.
class ExpiredDropTest : public ArchiverTest, public testing::WithParamInterface<bool> {};

TEST_P(ExpiredDropTest, IsAGapOnlyAfterAnEarlierRound) {
  const backup::Schema schema = std::exchange(cluster_.schema, {});
  if (GetParam()) run_rounds(1);
  cluster_.schema = schema;
  cluster_.now_micros += 700 * kSecond;
  catalog::KeyspaceDescriptor other = schema.keyspaces(0);
  other.set_name("other");
  other.set_keyspace_id(kKeyspaceId + 1);
  other.mutable_statement_times()->set_creation_micros(cluster_.now_micros);
  cluster_.drop_keyspace();
  *cluster_.schema.add_keyspaces() = other;
  EXPECT_THAT(run_rounds(1).gaps, IsEmpty());
  EXPECT_EQ(run_rounds(1).gaps.size(), GetParam() ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(EarlierRound, ExpiredDropTest, testing::Bool());

// K1325.
TEST_F(ArchiverTest, AcceptedLossBeforeTheFirstRoundIsAGap) {
  const ClockMicros time_micros = write_row("a");
  cluster_.accept_loss();
  EXPECT_THAT(run_rounds(1).gaps, ElementsAre(HasSubstr("--accept-loss")));
  EXPECT_EQ(run_rounds(3).pending_keyspace_count, 0);
  EXPECT_THAT(get_refusal(time_micros), HasSubstr("is outside the archive"));
}

TEST_F(ArchiverTest, AcceptedLossBeforeTheCreationIsNoGap) {
  cluster_.accept_loss();
  cluster_.now_micros += 100 * kSecond;
  cluster_.schema.mutable_keyspaces(0)->mutable_statement_times()->set_creation_micros(cluster_.now_micros);
  EXPECT_THAT(run_rounds(1).gaps, IsEmpty());
}

// Release 0.6 does not date its recoveries.
TEST_F(ArchiverTest, UndatedRecoveryBeforeTheFirstRoundIsAGap) {
  write_row("a");
  ++cluster_.recovery_number;
  test::expect_open_bug("K1325", !run_rounds(1).gaps.empty());
}

TEST_F(ArchiverTest, UndatedRecoveryAfterARoundIsAGap) {
  write_row("a");
  ASSERT_THAT(run_rounds(1).gaps, IsEmpty());
  ++cluster_.recovery_number;
  EXPECT_THAT(run_rounds(1).gaps, ElementsAre(HasSubstr("`tidemark recover`")));
  EXPECT_THAT(run_rounds(1).gaps, IsEmpty());
}

TEST_F(ArchiverTest, RecoveryBeforeTheCreationIsNoGap) {
  cluster_.recover_shards();
  cluster_.now_micros += kSecond;
  cluster_.schema.mutable_keyspaces(0)->mutable_statement_times()->set_creation_micros(cluster_.now_micros);
  const ClockMicros time_micros = write_row("a");
  for (int index = 0; index < 2; ++index) EXPECT_THAT(run_rounds(1).gaps, IsEmpty());
  EXPECT_EQ(restore_keys(time_micros).value(), Keys({"a"}));
}

// The parameter is whether the keyspace's first round precedes the recovery.
class RecoveryGapTest : public ArchiverTest, public testing::WithParamInterface<bool> {};

TEST_P(RecoveryGapTest, RecoveryAfterTheCreationIsAGap) {
  const backup::Schema schema = std::exchange(cluster_.schema, {});
  run_rounds(1);
  cluster_.schema = schema;
  cluster_.schema.mutable_keyspaces(0)->mutable_statement_times()->set_creation_micros(cluster_.now_micros);
  if (GetParam()) run_rounds(1);
  write_row("a");
  cluster_.recover_shards();
  EXPECT_THAT(run_rounds(1).gaps, ElementsAre(HasSubstr("`tidemark recover`")));
  EXPECT_THAT(run_rounds(1).gaps, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(EarlierRound, RecoveryGapTest, testing::Bool());

// K1326. The parameter is whether the keyspace is dropped.
class EarlyRetentionChangeTest : public ArchiverTest, public testing::WithParamInterface<bool> {};

TEST_P(EarlyRetentionChangeTest, SeriesStartsAtTheCreation) {
  const backup::Schema schema = std::exchange(cluster_.schema, {});
  run_rounds(1);
  cluster_.schema = schema;
  cluster_.schema.mutable_keyspaces(0)->mutable_statement_times()->set_creation_micros(cluster_.now_micros);
  const ClockMicros time_micros = write_row("a");
  cluster_.change_retention(1200);
  GetParam() ? cluster_.drop_keyspace() : cluster_.truncate_table(0);
  for (int index = 0; index < 2; ++index) EXPECT_THAT(run_rounds(1).gaps, IsEmpty());
  const absl::StatusOr<Keys> keys = restore_keys(time_micros);
  ASSERT_TRUE(keys.ok()) << keys.status();
  EXPECT_EQ(*keys, Keys({"a"}));
}

INSTANTIATE_TEST_SUITE_P(Dropped, EarlyRetentionChangeTest, testing::Bool());

TEST_F(ArchiverTest, SeriesStartsAtTheCreationAfterUnrecordedRetentionChange) {
  const ClockMicros time_micros = write_row("a");
  cluster_.change_retention(1200, /*is_recorded=*/false);
  ASSERT_EQ(run_rounds(4).pending_keyspace_count, 0);
  const ClockMicros last_micros = write_row("b");
  run_rounds(1);
  ASSERT_EQ(restore_keys(last_micros).value(), Keys({"a", "b"}));
  test::expect_open_bug("K1326", restore_keys(time_micros).ok());
}

// F33.
TEST_F(ArchiverTest, BlocksHaveTheTimeOfTheRestore) {
  const ClockMicros time_micros = write_row("a") + 5;
  cluster_.now_micros += kSecond;
  run_rounds(1);
  EXPECT_EQ(restore_keys(time_micros).value(), Keys({"a"}));
  EXPECT_THAT(read_times_, ElementsAre(time_micros));
}

TEST_F(ArchiverTest, FailedRoundIsRepeated) {
  Keys keys;
  for (int index = 0; index < 300; ++index) write_row(*keys.insert(std::to_string(index)).first);
  const ClockMicros time_micros = cluster_.now_micros;
  cluster_.before_read = [&](const backup::ArchiveReadRequest& request) {
    const bool is_closed = cluster_.now_micros > time_micros + 5 * kSecond;
    return is_closed && request.shard() == 200 ? absl::UnavailableError("down") : absl::OkStatus();
  };
  EXPECT_FALSE(archiver_->run_round().ok());
  EXPECT_THAT(get_refusal(time_micros), HasSubstr("no complete copy"));
  cluster_.before_read = nullptr;
  restart_archiver();
  run_rounds(1);
  EXPECT_EQ(restore_keys(time_micros).value(), keys);
}

TEST_F(ArchiverTest, SlowBaseCopyBesideWritesAndPurgesIsExact) {
  cluster_.change_retention(0);
  Keys keys;
  for (int index = 0; index < 100; ++index) write_row(*keys.insert(std::to_string(index)).first);
  cluster_.change_retention(600);
  cluster_.before_read = [&, index = 0](const backup::ArchiveReadRequest& /*request*/) mutable {
    cluster_.now_micros += 150'000;
    const std::string key = std::to_string(++index * 7 % 150);
    const bool is_delete = index % 11 < 5;
    write_row(key, is_delete);
    is_delete ? static_cast<void>(keys.erase(key)) : static_cast<void>(keys.insert(key));
    return absl::OkStatus();
  };
  int round_count = 1;
  while (run_rounds(1).pending_keyspace_count != 0) ++round_count;
  EXPECT_GT(round_count, 3);
  const Keys expected = keys;
  const ClockMicros time_micros = cluster_.now_micros;
  run_rounds(1);
  EXPECT_EQ(restore_keys(time_micros).value(), expected);
}

TEST_F(ArchiverTest, BackdatedCellStaysBelowPurgedTombstone) {
  cluster_.restart_history();
  run_rounds(1);
  restart_archiver();
  const ClockMicros delete_micros = write_row("deleted", /*is_delete=*/true);
  // The base copy starts before these writes, and reads their shards after the purge.
  bool is_written = false;
  cluster_.before_read = [&](const backup::ArchiveReadRequest& /*request*/) {
    if (std::exchange(is_written, true)) return absl::OkStatus();
    cluster_.write_row("deleted", false, delete_micros - 1);
    cluster_.write_row("live", false, delete_micros - 1);
    return absl::OkStatus();
  };
  run_rounds(1);
  cluster_.now_micros += 60 * kSecond;
  EXPECT_EQ(run_rounds(2).pending_keyspace_count, 0);
  const ClockMicros time_micros = cluster_.now_micros;
  run_rounds(1);
  EXPECT_EQ(restore_keys(time_micros).value(), Keys({"live"}));
}

TEST_F(ArchiverTest, BaseCopyIsRepeatedIfBackfillModeEndsDuringIt) {
  catalog::TableDescriptor& table = *cluster_.schema.mutable_tables(0);
  table.set_store_format(kBackfillStoreFormat);
  table.mutable_options()->set_keeps_tombstones(true);
  cluster_.restart_history();
  run_rounds(1);
  table.mutable_options()->set_keeps_tombstones(false);
  EXPECT_EQ(run_rounds(2).pending_keyspace_count, 1);
  EXPECT_EQ(run_rounds(1).pending_keyspace_count, 0);
}

TEST_F(ArchiverTest, UnfinishedDropEndsTheTable) {
  const ClockMicros live_micros = write_row("a");
  cluster_.schema.mutable_tables(0)->set_state(catalog::OBJECT_STATE_DROPPING);
  cluster_.schema.mutable_tables(0)->mutable_next_generation_start()->set_clock_micros(++cluster_.now_micros);
  for (const bool is_finished : {false, true}) {
    if (is_finished) cluster_.finish_drop();
    run_rounds(1);
    EXPECT_EQ(restore_keys(live_micros).value(), Keys({"a"}));
    EXPECT_EQ(get_refusal(live_micros + 1), "no table");
  }
}

// K787.
TEST_F(ArchiverTest, DropJustAfterTheStartOfASeriesEndsTheTable) {
  cluster_.restart_history();
  cluster_.after_enforcement = [&] {
    cluster_.schema.mutable_tables(0)->set_state(catalog::OBJECT_STATE_DROPPING);
    cluster_.schema.mutable_tables(0)->mutable_next_generation_start()->set_clock_micros(cluster_.now_micros);
    cluster_.finish_drop();
  };
  EXPECT_EQ(run_rounds(3).pending_keyspace_count, 0);
  const ClockMicros time_micros = cluster_.now_micros;
  run_rounds(1);
  EXPECT_EQ(get_refusal(time_micros), "no table");
}

// K930. The parameter is the index of the table that is truncated after the batch.
class RacingBatchTest : public ArchiverTest, public testing::WithParamInterface<int> {};

TEST_P(RacingBatchTest, IsRestoredWholeBetweenTwoTruncations) {
  catalog::TableDescriptor& items = *cluster_.schema.add_tables() = cluster_.schema.tables(0);
  items.set_name("items");
  items.set_table_id(2001);
  const backup::Schema planned = cluster_.schema;
  cluster_.truncate_table(0);
  const ClockMicros batch_micros = ++cluster_.now_micros;
  cluster_.truncate_table(GetParam());
  cluster_.recover_batch(planned, {batch_micros});
  const ClockMicros last_micros = cluster_.now_micros;
  run_rounds(2);
  EXPECT_THAT(restore_keys(batch_micros - 1).value(), IsEmpty());
  EXPECT_EQ(restore_keys(batch_micros).value(), Keys({"items", "orders"}));
  EXPECT_EQ(restore_keys(last_micros).value(), Keys({GetParam() == 0 ? "items" : "orders"}));
}

INSTANTIATE_TEST_SUITE_P(Tables, RacingBatchTest, testing::Values(0, 1));

// K950. The statement and the batch start before a round, and take effect after it has read the schemas.
TEST_F(ArchiverTest, EndsBeforeAWriteToAGenerationThatItDoesNotKnow) {
  catalog::TableDescriptor& items = *cluster_.schema.add_tables() = cluster_.schema.tables(0);
  items.set_name("items");
  items.set_table_id(2001);
  const ClockMicros batch_micros = cluster_.now_micros += 2;
  bool is_truncated = false;
  cluster_.before_read = [&](const backup::ArchiveReadRequest& /*request*/) {
    if (std::exchange(is_truncated, true)) return absl::OkStatus();
    cluster_.truncate_table(0, batch_micros - 1);
    cluster_.recover_batch(cluster_.schema, {batch_micros});
    return absl::OkStatus();
  };
  EXPECT_LT(run_rounds(1).archived_micros, batch_micros);
  EXPECT_THAT(get_refusal(batch_micros), HasSubstr("is outside the archive"));
  run_rounds(1);
  EXPECT_EQ(restore_keys(batch_micros).value(), Keys({"items", "orders"}));
}

// The archiver of release 0.6 knows only two kinds of entries.
TEST_F(ArchiverTest, Format5HasNoMovablePart) {
  catalog::TableDescriptor& items = *cluster_.schema.add_tables() = cluster_.schema.tables(0);
  items.set_name("items");
  items.set_table_id(2001);
  for (const format::FormatVersion format : {format::kFormat5, format::kFormat6}) {
    cluster_.format_gate.emplace(format);
    cluster_.movable_part_count = 0;
    const backup::Schema planned = cluster_.schema;
    const ClockMicros batch_micros = ++cluster_.now_micros;
    cluster_.truncate_table(0);
    cluster_.recover_batch(planned, {batch_micros});
    EXPECT_EQ(cluster_.movable_part_count > 0, format == format::kFormat6);
  }
}

// F27.
TEST_F(ArchiverTest, LabelAndManifestNameTheClusterFormat) {
  for (const auto& [format, label_version, manifest_version] : {std::tuple(5U, 1U, 1U), std::tuple(6U, 2U, 3U)}) {
    cluster_.record.set_active_format(format);
    const ClockMicros time_micros = write_row("a");
    run_rounds(1);
    EXPECT_EQ(restore_keys(time_micros).value(), Keys({"a"}));
    EXPECT_EQ(store_.read_label().value().format_version(), label_version);
    EXPECT_EQ(manifest_.format_version(), manifest_version);
    EXPECT_EQ(manifest_.cluster_format(), format);
  }
  backup::ArchiveLabel label = store_.read_label().value();
  label.set_cluster_format(format::kNewestFormat + 1);
  ASSERT_TRUE(store_.write_label(label).ok());
  EXPECT_THAT(get_refusal(cluster_.now_micros), HasSubstr("cannot read"));
}

// K1180.
TEST_F(ArchiverTest, AnotherClusterAtTheSameAddressesIsRefused) {
  run_rounds(1);
  cluster_.record.set_cluster_id(7);
  EXPECT_THAT(std::string(archiver_->run_round().status().message()), HasSubstr("the nodes now belong to"));
}

// F28. The parameter is the number of seconds by which the wall clocks step back.
class WallClockStepTest : public ArchiverTest, public testing::WithParamInterface<int64_t> {};

TEST_P(WallClockStepTest, TimesAreWallTimesAndAmbiguousOnesAreRefused) {
  const int64_t offset_micros = GetParam() * 1'000'000;
  const ClockMicros first_micros = write_row("a");
  cluster_.now_micros += 200 * kSecond;
  run_rounds(1);
  const ClockMicros last_old_micros = write_row("b");
  cluster_.change_wall_offset(offset_micros);
  cluster_.now_micros += 200 * kSecond;
  const ClockMicros later_micros = write_row("c");
  write_row("d");
  const ArchiveProgress progress = run_rounds(1);
  EXPECT_EQ(backup::find_wall_offset(progress.wall_offsets, progress.archived_micros), offset_micros);
  EXPECT_EQ(restore_keys(first_micros).value(), Keys({"a"}));
  EXPECT_EQ(restore_keys(later_micros - offset_micros).value(), Keys({"a", "b", "c"}));
  EXPECT_EQ(manifest_.start_time_micros() - manifest_.wall_offset_micros(), later_micros - offset_micros);
  // The clocks showed these times just before and just after their step.
  EXPECT_THAT(get_refusal(last_old_micros), HasSubstr("is ambiguous"));
  EXPECT_THAT(get_refusal(last_old_micros + kSecond - offset_micros), HasSubstr("is ambiguous"));
  EXPECT_EQ(restore_keys(last_old_micros, /*is_cluster_time=*/true).value(), Keys({"a", "b"}));
}

INSTANTIATE_TEST_SUITE_P(Steps, WallClockStepTest, testing::Values(-100, 8, 100));

// Release 0.6 stores no wall offsets in a series.
TEST_F(ArchiverTest, TimeWithoutArchivedWallOffsetIsExactOrRefused) {
  constexpr int64_t kStepMicros = 8'000'000;
  cluster_.change_wall_offset(kStepMicros);
  cluster_.now_micros += 100 * kSecond;
  const ClockMicros wall_micros = write_row("a") - kStepMicros;
  run_rounds(1);
  ASSERT_EQ(restore_keys(wall_micros).value(), Keys({"a"}));
  backup::Series series = store_.list_series("shop").value().at(0);
  series.clear_wall_offsets();
  series.clear_wall_offsets_end_micros();
  ASSERT_TRUE(store_.write_series(series).ok());
  ASSERT_EQ(restore_keys(wall_micros + kStepMicros, /*is_cluster_time=*/true).value(), Keys({"a"}));
  const absl::StatusOr<Keys> keys = restore_keys(wall_micros);
  test::expect_open_bug("F28", !keys.ok() || *keys == Keys({"a"}));
}

// K1181. The cluster time is 5 ms ahead of the epoch's offset, and acknowledges a write as it passes its version.
TEST_F(ArchiverTest, TimeSeparatesAcknowledgedFromLaterWritesDespiteDrift) {
  constexpr ClockMicros kLeadMicros = 30'000;
  cluster_.record.mutable_timestamp_schedule()->mutable_epochs(0)->set_lead_micros(kLeadMicros);
  const ClockMicros wall_micros = write_row("acknowledged") - 5'000;
  cluster_.now_micros = wall_micros + kLeadMicros;
  write_row("later");
  run_rounds(1);
  EXPECT_EQ(restore_keys(wall_micros).value(), Keys({"acknowledged"}));
}

// A table's first generation starts at the clock reading of its CREATE, without the version lead.
TEST_F(ArchiverTest, TableCreatedJustAfterTheTimeIsAbsent) {
  constexpr ClockMicros kLeadMicros = 30'000;
  cluster_.record.mutable_timestamp_schedule()->mutable_epochs(0)->set_lead_micros(kLeadMicros);
  const ClockMicros creation_micros = cluster_.now_micros += kSecond;
  auto& generation_start = *cluster_.schema.mutable_tables(0)->mutable_generation_start();
  generation_start.set_generation(1);
  generation_start.set_clock_micros(creation_micros);
  cluster_.now_micros += kSecond;
  run_rounds(1);
  ASSERT_EQ(get_refusal(creation_micros - kLeadMicros), "no table");
  ASSERT_THAT(restore_keys(creation_micros + kLeadMicros).value(), IsEmpty());
  EXPECT_EQ(get_refusal(creation_micros - 5'000), "no table");
  EXPECT_THAT(restore_keys(creation_micros).value(), IsEmpty());
}

// Across regions, the clock reading that dates a generation is about 40 ms behind the start of its CREATE.
TEST_F(ArchiverTest, TableWithALaggingClockReadingIsAbsentBeforeItsCreation) {
  constexpr ClockMicros kLeadMicros = 30'000;
  cluster_.record.mutable_timestamp_schedule()->mutable_epochs(0)->set_lead_micros(kLeadMicros);
  const ClockMicros start_micros = cluster_.now_micros += kSecond;
  catalog::TableDescriptor& table = *cluster_.schema.mutable_tables(0);
  table.mutable_statement_times()->set_creation_micros(start_micros + kLeadMicros);
  table.mutable_generation_start()->set_generation(1);
  table.mutable_generation_start()->set_clock_micros(start_micros - 40'000);
  cluster_.now_micros += kSecond;
  run_rounds(1);
  ASSERT_EQ(get_refusal(start_micros - 100'000), "no table");
  test::expect_open_bug("K1327", get_refusal(start_micros - 5'000) == "no table");
}

// K1327. The parameter is whether the generation follows a truncation, instead of having a write before the cut.
class GenerationBeforeTheCutTest : public ArchiverTest, public testing::WithParamInterface<bool> {};

TEST_P(GenerationBeforeTheCutTest, TableIsRestored) {
  cluster_.record.mutable_timestamp_schedule()->mutable_epochs(0)->set_lead_micros(30'000);
  const ClockMicros start_micros = cluster_.now_micros += kSecond;
  auto& generation_start = *cluster_.schema.mutable_tables(0)->mutable_generation_start();
  generation_start.set_generation(1);
  generation_start.set_clock_micros(start_micros);
  generation_start.set_is_truncation(GetParam());
  if (!GetParam()) write_row("a");
  cluster_.now_micros += kSecond;
  run_rounds(1);
  const absl::StatusOr<Keys> keys = restore_keys(start_micros - 5'000);
  ASSERT_TRUE(keys.ok()) << keys.status();
  EXPECT_EQ(*keys, GetParam() ? Keys() : Keys({"a"}));
}

INSTANTIATE_TEST_SUITE_P(Truncation, GenerationBeforeTheCutTest, testing::Bool());

// K951.
TEST_F(ArchiverTest, TimesOfForgottenEpochsAreRefused) {
  constexpr int64_t kStepMicros = 5 * kSecond;
  const ClockMicros first_micros = write_row("a");
  cluster_.now_micros += 100 * kSecond;
  run_rounds(1);
  cluster_.change_wall_offset(kStepMicros);
  cluster_.now_micros += 100 * kSecond;
  const ClockMicros missed_micros = write_row("b") - kStepMicros;
  cluster_.now_micros += 100 * kSecond;
  cluster_.change_wall_offset(kStepMicros);
  cluster_.record.mutable_timestamp_schedule()->mutable_epochs()->DeleteSubrange(0, 2);
  cluster_.now_micros += 100 * kSecond;
  const ClockMicros last_micros = write_row("c") - kStepMicros;
  write_row("d");
  run_rounds(1);
  EXPECT_EQ(restore_keys(first_micros).value(), Keys({"a"}));
  EXPECT_THAT(get_refusal(missed_micros), HasSubstr("is ambiguous"));
  EXPECT_EQ(restore_keys(last_micros).value(), Keys({"a", "b", "c"}));
}

TEST_F(ArchiverTest, PruningKeepsEveryTimeOfTheRequestedPeriod) {
  restart_archiver({.thread_count = 1, .base_interval_seconds = 100, .keep_seconds = 250});
  std::vector<std::pair<ClockMicros, Keys>> states;
  Keys keys;
  for (int index = 0; index < 20; ++index) {
    const ClockMicros time_micros = write_row(*keys.insert(std::to_string(index)).first);
    states.emplace_back(time_micros, keys);
    cluster_.now_micros += 40 * kSecond;
    run_rounds(1);
  }
  EXPECT_THAT(get_refusal(states.front().first), HasSubstr("is outside the archive"));
  for (const auto& [time_micros, expected] : states) {
    if (time_micros + 250 * kSecond < cluster_.now_micros) continue;
    EXPECT_EQ(restore_keys(time_micros).value(), expected);
  }
  EXPECT_LE(count_objects("base-"), 3);
  EXPECT_LE(count_objects("history-"), 10);

  cluster_.change_retention(0);
  run_rounds(1);
  cluster_.now_micros += 300 * kSecond;
  run_rounds(1);
  EXPECT_EQ(count_objects("series-"), 0);
}

// F39. The table's descriptor has 100 KB.
class TruncationArchiveTest : public ArchiverTest {
 protected:
  TruncationArchiveTest() { cluster_.schema.mutable_tables(0)->add_attributes()->set_name(std::string(100'000, 'c')); }

  // Returns the time of each generation's row, whose key is its index.
  std::vector<ClockMicros> truncate_repeatedly(int count) {
    std::vector<ClockMicros> times;
    for (int index = 0; index < count; ++index) {
      cluster_.truncate_table(0);
      times.push_back(write_row(std::to_string(index)));
      if (index % 2 == 1) run_rounds(1);
    }
    return times;
  }
};

TEST_F(TruncationArchiveTest, HeadStaysSmallAndEveryGenerationIsRestored) {
  cluster_.record.set_active_format(format::kFormat6);
  const std::vector<ClockMicros> times = truncate_repeatedly(14);
  EXPECT_LT(store_.list_series("shop").value().at(0).ByteSizeLong(), 400'000);
  restart_archiver();
  run_rounds(1);
  for (size_t index = 0; index < times.size(); ++index)
    EXPECT_EQ(restore_keys(times[index]).value(), Keys({std::to_string(index)}));
}

// Release 0.6 would not read the objects.
TEST_F(TruncationArchiveTest, Format5KeepsAllGenerationsInTheHead) {
  truncate_repeatedly(6);
  EXPECT_EQ(store_.list_series("shop").value().at(0).generations_size(), 7);
  EXPECT_EQ(count_objects("generations-"), 0);
}

TEST_F(TruncationArchiveTest, PruningRemovesGenerationObjects) {
  cluster_.record.set_active_format(format::kFormat6);
  restart_archiver({.thread_count = 1, .base_interval_seconds = 30, .keep_seconds = 60});
  const std::vector<ClockMicros> times = truncate_repeatedly(60);
  EXPECT_LT(count_objects("generations-"), store_.list_series("shop").value().at(0).generation_object_count());
  for (size_t index = times.size() - 8; index < times.size(); ++index)
    EXPECT_EQ(restore_keys(times[index]).value(), Keys({std::to_string(index)}));
}

// The parameter is whether the archiver restarts after the repair.
class SuspendedNameTest : public ArchiverTest, public testing::WithParamInterface<bool> {};

TEST_P(SuspendedNameTest, KeyspaceThatWasDroppedMeanwhileIsArchived) {
  const backup::Schema schema = std::exchange(cluster_.schema, {});
  run_rounds(1);
  const std::filesystem::path damaged_directory = directory_.get_path() / "shop" / "series-0000000000000001";
  std::filesystem::create_directories(damaged_directory);
  std::ofstream(damaged_directory / "head") << "damaged";
  cluster_.schema = schema;
  const ClockMicros time_micros = write_row("a");
  cluster_.drop_keyspace();
  restart_archiver();
  EXPECT_EQ(run_rounds(2).failures.size(), 1);
  std::filesystem::remove_all(damaged_directory);
  cluster_.now_micros += 300 * kSecond;
  if (GetParam()) restart_archiver();
  EXPECT_THAT(run_rounds(2).failures, IsEmpty());
  EXPECT_EQ(restore_keys(time_micros).value_or(Keys()), Keys({"a"}));
}

INSTANTIATE_TEST_SUITE_P(Restarts, SuspendedNameTest, testing::Bool());

// F39. The keyspace "neighbor" fails beside "shop".
class NeighborFailureTest : public ArchiverTest {
 protected:
  NeighborFailureTest() {
    catalog::KeyspaceDescriptor& keyspace = *cluster_.schema.add_keyspaces() = cluster_.schema.keyspaces(0);
    keyspace.set_name("neighbor");
    keyspace.set_keyspace_id(kKeyspaceId + 1);
    keyspace.clear_statement_times();  // It needs a base copy.
    table_ = cluster_.schema.tables(0);
    table_.set_keyspace_id(kKeyspaceId + 1);
    table_.set_table_id(3000);
    *cluster_.schema.add_tables() = table_;
  }

  void expect_isolated_failure(const std::string& message) {
    const ClockMicros time_micros = write_row("a");
    const ArchiveProgress progress = run_rounds(3);
    EXPECT_THAT(progress.failures, ElementsAre(HasSubstr(message)));
    EXPECT_EQ(std::tuple(progress.keyspace_count, progress.pending_keyspace_count, progress.failed_keyspace_count),
              std::tuple(2, 1, 1));
    EXPECT_FALSE(progress.has_due_base_copy);
    EXPECT_EQ(restore_keys(time_micros).value(), Keys({"a"}));
  }

  void expect_recovery() {
    cluster_.now_micros += 330 * kSecond;
    const ArchiveProgress progress = run_rounds(3);
    EXPECT_THAT(progress.failures, IsEmpty());
    EXPECT_EQ(std::pair(progress.keyspace_count, progress.pending_keyspace_count), std::pair(size_t{2}, size_t{0}));
    EXPECT_EQ(store_.list_series("neighbor").value().size(), 1);
  }

  catalog::TableDescriptor table_;
};

TEST_F(NeighborFailureTest, OversizedHeadSuspendsOnlyItsKeyspace) {
  cluster_.schema.mutable_tables(1)->add_attributes()->set_name(std::string(size_t{97} << 20, 'c'));
  expect_isolated_failure("keyspace neighbor is not archived");
  *cluster_.schema.mutable_tables(1) = table_;
  expect_recovery();
}

TEST_F(NeighborFailureTest, DamagedHeadSuspendsOnlyItsKeyspace) {
  run_rounds(1);
  const std::filesystem::path neighbor_directory = directory_.get_path() / "neighbor";
  std::ofstream(std::filesystem::directory_iterator(neighbor_directory)->path() / "head") << "damaged";
  restart_archiver();
  expect_isolated_failure("the archive is damaged: neighbor/series-");
  std::filesystem::remove_all(neighbor_directory);
  expect_recovery();
}

TEST_F(NeighborFailureTest, UnreadableRowsFailOnlyTheBaseCopy) {
  cluster_.before_read = [&](const backup::ArchiveReadRequest& request) {
    const storage::KeyRange range = storage::get_store_range(ShardId{7}, catalog::get_store_name(table_));
    return request.ranges(0).end_cursor() == storage::encode_record_cursor({.key = range.end})
               ? absl::UnavailableError("damaged")
               : absl::OkStatus();
  };
  expect_isolated_failure("the base copy of keyspace neighbor has failed: damaged");
  cluster_.before_read = nullptr;
  expect_recovery();
}

}  // namespace
}  // namespace tidemark::cli
