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

void count_message(Direction direction, Protocol protocol, std::string_view message);

// Omits zeros.
std::vector<MessageCount> list_message_counts();

}  // namespace tidemark::net
