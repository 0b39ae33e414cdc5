#include "net/peer/message_counts.h"

#include <array>
#include <atomic>

#include "net/peer/frame.h"

namespace tidemark::net {
namespace {

constexpr size_t kTypeCount = 128;
constexpr size_t kSlotCount = kTypeCount + kProtocolMask + 1;  // The replication types, and then the protocols.
constexpr size_t kStripeCount = 16;

struct alignas(64) Stripe {
  std::array<std::array<std::atomic<uint64_t>, kSlotCount>, 2> counts_by_direction{};
};

std::array<Stripe, kStripeCount>& get_stripes() {
  static std::array<Stripe, kStripeCount> stripes;
  return stripes;
}

}  // namespace

void count_message(size_t loop_index, Direction direction, Protocol protocol, std::string_view message) {
  const size_t slot = protocol == Protocol::kReplication && !message.empty()
                          ? static_cast<uint8_t>(message.front()) % kTypeCount
                          : kTypeCount + (to_underlying(protocol) & kProtocolMask);
  Stripe& stripe = get_stripes()[loop_index % kStripeCount];
  stripe.counts_by_direction[to_underlying(direction)][slot].fetch_add(1, std::memory_order_relaxed);
}

std::vector<MessageCount> list_message_counts() {
  std::vector<MessageCount> counts;
  for (const Direction direction : {Direction::kSent, Direction::kReceived}) {
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      uint64_t count = 0;
      for (const Stripe& stripe : get_stripes()) {
        count += stripe.counts_by_direction[to_underlying(direction)][slot].load(std::memory_order_relaxed);
      }
      if (count == 0) continue;
      counts.push_back(slot < kTypeCount
                           ? MessageCount{direction, Protocol::kReplication, static_cast<uint8_t>(slot), count}
                           : MessageCount{direction, static_cast<Protocol>(slot - kTypeCount), 0, count});
    }
  }
  return counts;
}

}  // namespace tidemark::net
