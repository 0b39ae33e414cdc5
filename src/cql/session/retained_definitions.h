#pragma once

#include <map>
#include <memory>

#include "cql/query/memory_permit.h"

namespace tidemark::cql {

// Reserves the memory of each definition that the running requests of one loop retain, once for all of them.
class RetainedDefinitions {
 public:
  using Reservation = std::shared_ptr<MemoryPermit>;

  explicit RetainedDefinitions(NodeMemory& memory) : memory_(memory) {}

  // Returns null if `definition` has no reservation, and there is no room for one. `owner` pays for a new one.
  Reservation try_reserve(const std::shared_ptr<const void>& definition, size_t size_bytes, const MemoryOwner& owner) {
    if (reservations_.size() > 2 * live_count_) {
      std::erase_if(reservations_, [](const auto& entry) { return entry.second.expired(); });
      live_count_ = reservations_.size();
    }
    std::weak_ptr<MemoryPermit>& entry = reservations_[definition];
    if (Reservation reservation = entry.lock()) return reservation;
    auto reservation = std::make_shared<MemoryPermit>(memory_, &owner);
    if (!reservation->try_resize(MemoryUse::kDefinitions, size_bytes)) return nullptr;
    entry = reservation;
    return reservation;
  }

 private:
  NodeMemory& memory_;
  std::map<std::weak_ptr<const void>, std::weak_ptr<MemoryPermit>, std::owner_less<>> reservations_;
  size_t live_count_ = 0;  // After the last removal of expired entries.
};

}  // namespace tidemark::cql
