#pragma once

#include <memory>
#include <vector>

#include "batch/intent.h"
#include "replication/shard_client.h"

namespace tidemark::server {

// Reports true if strong reads show that the committed `parts` have no conflict up to `max_micros`, as
// search_conflicts would. Reads return no tombstones, but a live cell that they return has lost to none. False proves
// nothing. `on_done` runs exactly once, possibly inside the call.
void read_back_write(replication::ShardClient& shard_client,
                     const std::shared_ptr<const std::vector<batch::Part>>& parts, ClockMicros max_micros,
                     Callback<bool> on_done);

}  // namespace tidemark::server
