#include "net/peer/message_counts.h"

#include <array>
#include <atomic>
#include <deque>

#include "base/mutex.h"
#include "net/peer/frame.h"

namespace tidemark::net {
namespace {

constexpr size_t kTypeCount = 128;
constexpr size_t kSlotCount = kTypeCount + kProtocolMask + 1;  // The replication types, and then the protocols.

// Only one thread writes them, so an increment needs no locked instruction, which would wait for the stores of the
// message.
struct alignas(64) ThreadCounts {
  std::array<std::array<std::atomic<uint64_t>, kSlotCount>, 2> counts_by_direction{};
};

struct Registry {
  Mutex mutex;
  std::deque<ThreadCounts> threads ABSL_GUARDED_BY(mutex);  // The counts of a thread outlive it.
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

ThreadCounts& get_thread_counts() {
  thread_local ThreadCounts* counts = nullptr;
  if (counts == nullptr) [[unlikely]] {
    Registry& registry = get_registry();
    const MutexLock lock(registry.mutex);
    counts = &registry.threads.emplace_back();
  }
  return *counts;
}

}  // namespace

void count_message(Direction direction, Protocol protocol, std::string_view message) {
  const size_t slot = protocol == Protocol::kReplication && !message.empty()
                          ? static_cast<uint8_t>(message.front()) % kTypeCount
                          : kTypeCount + (to_underlying(protocol) & kProtocolMask);
  std::atomic<uint64_t>& count = get_thread_counts().counts_by_direction[to_underlying(direction)][slot];
  count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

std::vector<MessageCount> list_message_counts() {
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  std::vector<MessageCount> counts;
  for (const Direction direction : {Direction::kSent, Direction::kReceived}) {
    for (size_t slot = 0; slot < kSlotCount; ++slot) {
      uint64_t count = 0;
      for (const ThreadCounts& thread : registry.threads) {
        count += thread.counts_by_direction[to_underlying(direction)][slot].load(std::memory_order_relaxed);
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
