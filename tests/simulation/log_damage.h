#pragma once

#include <string>
#include <vector>

#include "simulation/node.h"

// Damages a log in `directory` of a stopped node.
namespace tidemark::simulation {

enum class DamageKind : uint8_t { kFlippedByte, kUnreadableBlock };

std::vector<LogBatch> read_intact_batches(const Node& node, const std::string& directory);

void damage_batch(const Node& node, const std::string& directory, LogPosition position, DamageKind kind);

}  // namespace tidemark::simulation
