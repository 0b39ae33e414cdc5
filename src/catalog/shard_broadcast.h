#pragma once

#include <string>

#include "base/concurrent_steps.h"
#include "catalog/environment.h"

namespace tidemark::catalog {

// Writes `mutation`, a drop fence or a revision floor, to every shard. After OK, two replicas of each have applied it.
// Idempotent. Fails with Unavailable if a shard has not confirmed it after several seconds of retries.
void write_to_all_shards(const Environment& environment, std::string mutation, StatusCallback on_done);

}  // namespace tidemark::catalog
