#include "batch/batch_writer.h"

#include <gtest/gtest.h>

#include "batch/intent_resolver.h"
#include "model/history.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/revision_floor.h"
#include "support/memory_store.h"
#include "support/task_queue.h"

namespace tidemark::batch {
namespace {

using replication::Effect;
using replication::Outcome;
using replication::WriteResult;

constexpr Version kVersion{.clock_micros = 1000};
constexpr StoreName kStore{.table_id = kFirstUserTableId, .generation = 1};

// Replicas without intents, which answer each write with the result of `answer_write`.
struct FakeShardClient final : replication::ShardClient {
  void write_mutation(ShardId /*shard_id*/, replication::WriteRequest request, Callback<WriteResult> on_done) override {
    on_done(answer_write(request));
  }
  void read_rows(ShardId /*shard_id*/, replication::ReadLevel /*level*/, std::string /*request*/,
                 Callback<replication::ReadResult> on_done) override {
    on_done({Outcome::kSuccess});
  }
  void call_replica(ShardId /*shard_id*/, replication::CallRequest request,
                    Callback<absl::StatusOr<replication::CallReply>> on_done) override {
    call_payloads.insert(request.payload);
    on_done(replication::make_unsent_call_error());
  }

  std::function<WriteResult(replication::WriteRequest&)> answer_write;
  std::set<std::string> call_payloads;
};

std::vector<Part> make_parts(size_t part_count, const StoreName& store_name = kStore, bool keeps_history = false) {
  std::vector<Part> parts;
  for (size_t index = 0; index < part_count; ++index) {
    MutationBuilder builder(store_name, std::to_string(index));
    if (keeps_history) builder.keep_history(/*keyspace_id=*/1000, /*retention_seconds=*/60);
    builder.begin_row("");
    builder.set_cell(1, "value");
    Part& part = parts.emplace_back(Part{static_cast<ShardId>(index), builder.finish_mutation()});
    stamp_mutation(part.mutation, kVersion);
    append_revision_guard(part.revision_guards, store_name, {store_name.table_id, 1});
  }
  return parts;
}

TEST(BatchWriterTest, WritesNothingWithoutGuardsUnlessAnIntentIsStored) {
  FakeShardClient client;
  int unguarded_write_count = 0;
  client.answer_write = [&](replication::WriteRequest& request) -> WriteResult {
    // One replica refuses the write while the attempt at another is open.
    if (!read_mutation_extensions(request.mutation).revision_guards.empty())
      return {Outcome::kFenced, Effect::kUnknown};
    ++unguarded_write_count;
    return {Outcome::kSuccess};
  };
  BatchWriter writer(client, [] { return Version{.clock_micros = 2000}; });
  std::optional<WriteResult> result;
  writer.write_batch(kVersion, make_parts(2), [&](const WriteResult& value) { result = value; });
  EXPECT_EQ(unguarded_write_count, 0);
  EXPECT_EQ(result.value().outcome, Outcome::kTimeout);
  EXPECT_EQ(result.value().effect, Effect::kUnknown);
}

// K297. Recovers a batch with one part in the fenced kStore, and one in kOtherStore.
class FencedPartTest : public testing::TestWithParam<format::FormatVersion> {
 protected:
  static constexpr StoreName kOtherStore{.table_id = kStore.table_id + 1, .generation = 1};
  static constexpr StoreName kSuccessor{.table_id = kStore.table_id, .generation = 2};

  Outcome recover_batch(const absl::StatusOr<std::optional<StoreName>>& successor) {
    FakeShardClient client;
    client.answer_write = [this](const replication::WriteRequest& request) -> WriteResult {
      EXPECT_TRUE(is_well_formed_mutation(request.mutation));
      const MutationHeader header = read_mutation_header(request.mutation).value();
      if (fenced_stores_.contains(header.store_name)) return {Outcome::kFenced, Effect::kNone};
      has_intents_ &= request.is_batch_part;
      if (!is_system_store(header.store_name) && header.version == kVersion)
        written_stores_.push_back(header.store_name);
      return {Outcome::kSuccess};
    };
    const format::FormatGate format_gate(GetParam());
    BatchWriter writer(
        client, [] { return Version{.clock_micros = 2000}; },
        [&](const StoreName& store_name, const Version&, SuccessorCallback on_done) {
          on_done(store_name == kStore ? successor : std::optional<StoreName>());
        },
        &format_gate);
    std::vector<Part> parts = make_parts(1, kStore, keeps_history_);
    parts.push_back(make_parts(1, kOtherStore).front());
    std::optional<Outcome> outcome;
    for (Part& part : parts) part.revision_guards.clear();
    writer.recover_batch(kVersion, std::move(parts), [&](const WriteResult& result) { outcome = result.outcome; });
    return outcome.value();
  }

  std::set<StoreName> fenced_stores_{kStore};
  std::vector<StoreName> written_stores_;
  bool has_intents_ = true;
  bool keeps_history_ = false;
};

INSTANTIATE_TEST_SUITE_P(All, FencedPartTest, testing::Values(format::kFormat5, format::kFormat6));

TEST_P(FencedPartTest, EntersTheGenerationOfAnEarlierTruncation) {
  EXPECT_EQ(recover_batch(kSuccessor), Outcome::kSuccess);
  EXPECT_EQ(written_stores_, (std::vector{kOtherStore, kSuccessor}));
  EXPECT_FALSE(has_intents_);
}

// K431. The truncation has searched kStore, and fences it after the parts are written.
TEST_P(FencedPartTest, EntersTheGenerationOfATruncationThatHasYetToFence) {
  fenced_stores_.clear();
  EXPECT_EQ(recover_batch(kSuccessor), Outcome::kSuccess);
  EXPECT_EQ(written_stores_, (std::vector{kStore, kOtherStore, kSuccessor}));
  EXPECT_FALSE(has_intents_);
}

TEST_P(FencedPartTest, IsDiscardedWithoutSuccessor) {
  EXPECT_EQ(recover_batch(std::optional<StoreName>()), Outcome::kSuccess);
  EXPECT_EQ(written_stores_, std::vector{kOtherStore});
  EXPECT_FALSE(has_intents_);
}

// K784.
TEST_P(FencedPartTest, EntersTheHistoryBeforeItsIntentIsRemoved) {
  keeps_history_ = true;
  fenced_stores_.insert(kHistoryStore);
  EXPECT_EQ(recover_batch(std::optional<StoreName>()), Outcome::kTimeout);
  EXPECT_TRUE(has_intents_);
  fenced_stores_.erase(kHistoryStore);
  written_stores_.clear();
  EXPECT_EQ(recover_batch(std::optional<StoreName>()), Outcome::kSuccess);
  std::vector expected_stores{kHistoryStore, kOtherStore};
  if (GetParam() >= format::kFormat6) expected_stores.push_back(kHistoryStore);  // The movable part.
  EXPECT_EQ(written_stores_, expected_stores);
}

TEST_P(FencedPartTest, IsDiscardedIfEveryStoreIsFenced) {
  fenced_stores_.insert(kOtherStore);
  EXPECT_EQ(recover_batch(kSuccessor), Outcome::kFenced);
  EXPECT_TRUE(written_stores_.empty());
  EXPECT_FALSE(has_intents_);
}

TEST_P(FencedPartTest, KeepsItsIntentIfTheLookupOrTheWriteFails) {
  EXPECT_EQ(recover_batch(absl::UnavailableError("no quorum")), Outcome::kTimeout);
  fenced_stores_.insert(kSuccessor);
  EXPECT_EQ(recover_batch(kSuccessor), Outcome::kTimeout);
  EXPECT_TRUE(has_intents_);
}

TEST(IntentResolverTest, ReachesBatchesBehindUndecidableOnes) {
  constexpr size_t kBatchCount = 50;
  test::TaskQueue scheduler;
  storage::MemoryStore store(scheduler);
  for (size_t index = 0; index < kBatchCount; ++index) {
    store.apply_mutation(ShardId{0},
                         make_intent_write({{.clock_micros = 1000 + index}, {ShardId{0}}, make_parts(1)}).mutation);
  }
  FakeShardClient client;
  IntentResolver resolver(0, scheduler, client, store, BatchWriter(client, [] { return std::nullopt; }));
  for (int scan_count = 0; scan_count < 4; ++scan_count) {
    resolver.find_closure_limit(ShardId{0}, 0, 2000, [](ClockMicros limit_micros) { EXPECT_EQ(limit_micros, 999); });
  }
  EXPECT_EQ(client.call_payloads.size(), kBatchCount);
}

}  // namespace
}  // namespace tidemark::batch
