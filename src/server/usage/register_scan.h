#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/paxos/register_client.h"
#include "server/admin/node_handles.h"

namespace tidemark::server {

// Selects the registers of `partition` whose names start with `name_prefix`, which is one letter.
catalog::RegisterScan make_partition_scan(const std::string& partition, const std::string& name_prefix);

// Reads all pages of `scans`, several at a time, and visits their rows on the calling thread, in any order. Blocks.
absl::Status visit_registers(const NodeHandles& node, std::vector<catalog::RegisterScan> scans,
                             replication::ReadLevel level,
                             absl::FunctionRef<void(const catalog::RegisterRow&)> visit_row);

}  // namespace tidemark::server
