#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/scheduler.h"

namespace tidemark::cli {

enum class Readiness : uint8_t { kNoAnswer, kNotReady, kReady };

// Requests /ready from the given nodes of a local cluster, all at once, and returns the results in the same order.
std::vector<Readiness> probe_nodes(const std::vector<size_t>& node_indexes, int admin_port, Duration timeout);

}  // namespace tidemark::cli
