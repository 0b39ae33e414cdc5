#pragma once

#include <optional>
#include <string_view>

#include "model/mutation.h"

namespace tidemark::replication {

// Identifies a partition of a table, on every node alike. A collision only makes a read wait longer.
using PartitionHash = uint32_t;

// Stands for a scan, and for a mutation that may affect any read, such as a drop fence.
inline constexpr PartitionHash kAnyPartition = 0;

PartitionHash hash_partition(const StoreName& store_name, std::string_view partition_key);
PartitionHash hash_written_partition(const MutationHeader& header);

// Returns nullopt for a request that is empty or malformed, or reads a system store.
std::optional<PartitionHash> hash_read_partition(std::string_view request);

constexpr bool may_overlap(PartitionHash left, PartitionHash right) {
  return left == right || left == kAnyPartition || right == kAnyPartition;
}

}  // namespace tidemark::replication
