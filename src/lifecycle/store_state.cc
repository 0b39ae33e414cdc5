#include "lifecycle/store_state.h"

#include "base/bytes.h"

namespace tidemark::lifecycle {
namespace {

constexpr uint8_t kCreationMask = 0x03;
constexpr uint8_t kQuarantinedFlag = 0x04;
constexpr uint8_t kDropIntentFlag = 0x08;
constexpr uint8_t kReclaimedFlag = 0x10;
constexpr uint8_t kKnownFlags = kCreationMask | kQuarantinedFlag | kDropIntentFlag | kReclaimedFlag;

void append_shard_set(std::string& output, const std::bitset<kShardCount>& shards) {
  for (size_t first = 0; first < kShardCount; first += 8) {
    uint8_t byte = 0;
    for (size_t bit = 0; bit < 8; ++bit) byte |= static_cast<uint8_t>(shards[first + bit]) << bit;
    append_fixed(output, byte);
  }
}

std::bitset<kShardCount> read_shard_set(ByteReader& reader) {
  std::bitset<kShardCount> shards;
  for (size_t first = 0; first < kShardCount; first += 64) {
    shards |= std::bitset<kShardCount>(reader.read_fixed<uint64_t>()) << first;
  }
  return shards;
}

}  // namespace

std::string_view get_state_name(const StoreState& state) {
  if (state.drop_intent_shards.any()) return "drop_intent";
  if (state.reclaimed_shards.any()) return "reclaimed";
  if (state.is_quarantined) return "quarantined";
  return state.creation == CreationState::kCreated ? "created" : "create_intent";
}

void append_journal_entry(std::string& batch, const StoreName& store_name, const StoreState& state) {
  append_store_name(batch, store_name);
  uint8_t flags = to_underlying(state.creation);
  if (state.is_quarantined) flags |= kQuarantinedFlag;
  if (state.drop_intent_shards.any()) flags |= kDropIntentFlag;
  if (state.reclaimed_shards.any()) flags |= kReclaimedFlag;
  append_fixed(batch, flags);
  if (state.drop_intent_shards.any()) append_shard_set(batch, state.drop_intent_shards);
  if (state.reclaimed_shards.any()) append_shard_set(batch, state.reclaimed_shards);
}

absl::Status read_journal_entries(std::string_view batch,
                                  const std::function<void(const StoreName&, const StoreState&)>& visit_entry) {
  for (ByteReader reader(batch); !reader.is_at_end();) {
    const StoreName store_name = read_store_name(reader);
    const auto flags = reader.read_fixed<uint8_t>();
    StoreState state{.creation = static_cast<CreationState>(flags & kCreationMask),
                     .is_quarantined = (flags & kQuarantinedFlag) != 0};
    if ((flags & kDropIntentFlag) != 0) state.drop_intent_shards = read_shard_set(reader);
    if ((flags & kReclaimedFlag) != 0) state.reclaimed_shards = read_shard_set(reader);
    if (!reader.is_ok() || (flags & ~kKnownFlags) != 0 || state.creation > CreationState::kCreated) {
      return absl::DataLossError("lifecycle journal: malformed entry");
    }
    visit_entry(store_name, state);
  }
  return absl::OkStatus();
}

}  // namespace tidemark::lifecycle
