#include "lifecycle/store_state.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <random>

namespace tidemark::lifecycle {
namespace {

constexpr StoreName kStore{.table_id = 0x4d2, .generation = 2, .format = 1};

TEST(StoreStateTest, EncodesDocumentedBytes) {
  StoreState state{.creation = CreationState::kCreated};
  state.reclaimed_shards.set(9).set(255);
  std::string batch;
  append_journal_entry(batch, kStore, state);
  EXPECT_EQ(absl::BytesToHexString(batch), "00000000000004d20000000201120002" + std::string(58, '0') + "80");

  std::vector<std::pair<StoreName, StoreState>> entries;
  ASSERT_TRUE(
      read_journal_entries(batch, [&](const auto& name, const auto& read) { entries.emplace_back(name, read); }).ok());
  EXPECT_THAT(entries, ::testing::ElementsAre(std::pair(kStore, state)));
}

TEST(StoreStateTest, RandomBytesAreRejectedOrRoundTrip) {
  std::mt19937_64 random(1);
  size_t accepted_count = 0;
  for (int round = 0; round < 100'000; ++round) {
    std::string batch(kStoreNameBytes + random() % 70, '\0');
    for (char& byte : batch) byte = static_cast<char>(random() % 40);
    std::string encoded;
    const absl::Status status = read_journal_entries(
        batch, [&](const StoreName& name, const StoreState& state) { append_journal_entry(encoded, name, state); });
    ASSERT_TRUE(status.ok() ? encoded == batch : absl::IsDataLoss(status)) << absl::BytesToHexString(batch);
    accepted_count += status.ok() ? 1 : 0;
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace
}  // namespace tidemark::lifecycle
