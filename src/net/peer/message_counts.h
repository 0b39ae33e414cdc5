#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/transport.h"

// Totals of the messages that this process has exchanged with other nodes. Thread-safe.
namespace tidemark::net {

enum class Direction : uint8_t { kSent, kReceived };

struct MessageCount {
  Direction direction{};
  Protocol protocol{};
  uint8_t type = 0;  // The first byte of a replication message; zero for the other protocols.
  uint64_t count = 0;
};

// `loop_index` selects the counters, so that loops share no cache line.
void count_message(size_t loop_index, Direction direction, Protocol protocol, std::string_view message);

// Omits zeros.
std::vector<MessageCount> list_message_counts();

}  // namespace tidemark::net
