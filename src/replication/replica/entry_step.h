#pragma once

#include <cstdint>

namespace tidemark::replication {

// The visits of a live entry to a replica that append to its queues.
enum class EntryStep : uint8_t { kArrival, kSync };

}  // namespace tidemark::replication
