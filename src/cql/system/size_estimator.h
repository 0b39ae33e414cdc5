#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <vector>

#include "coordination/database.h"
#include "cql/query/work_scheduler.h"
#include "model/store_name.h"

namespace tidemark::cql {

struct SizeEstimate {
  int64_t partition_count = 0;
  int64_t mean_partition_bytes = 0;  // At most about 4 MiB.
};

// Estimates each of `store_names` from local reads of a sample of its shards, whose cost does not grow with the data.
// `database` and `work` must stay valid until `on_done` is called, possibly inside the call.
void estimate_sizes(coordination::Database& database, WorkScheduler& work, std::vector<StoreName> store_names,
                    Callback<absl::StatusOr<std::vector<SizeEstimate>>> on_done);

}  // namespace tidemark::cql
