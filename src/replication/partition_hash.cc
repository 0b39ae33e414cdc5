#include "replication/partition_hash.h"

#include "model/read_header.h"
#include "model/token.h"

namespace tidemark::replication {

PartitionHash hash_partition(const StoreName& store_name, std::string_view partition_key) {
  // The token's high bits select the shard.
  return static_cast<PartitionHash>(static_cast<uint64_t>(compute_token(partition_key)) + store_name.table_id);
}

PartitionHash hash_written_partition(const MutationHeader& header) {
  return is_system_store(header.store_name) && header.store_name != kIntentStore
             ? kAnyPartition
             : hash_partition(header.store_name, header.partition_key);
}

std::optional<PartitionHash> hash_read_partition(std::string_view request) {
  const std::optional<ReadHeader> decoded = read_request_header(request);
  if (!decoded || is_system_store(decoded->store_name)) return std::nullopt;
  return decoded->partition_key ? hash_partition(decoded->store_name, *decoded->partition_key) : kAnyPartition;
}

}  // namespace tidemark::replication
