#pragma once

#include "catalog/concurrent_steps.h"
#include "catalog/environment.h"
#include "model/store_name.h"

namespace tidemark::catalog {

// Writes the permanent drop fence of `store_name` to every shard. After OK, no write to the store is acknowledged.
// Idempotent. Fails with Unavailable if a shard has not confirmed the fence after several seconds of retries.
void fence_store(const Environment& environment, const StoreName& store_name, StatusCallback on_done);

}  // namespace tidemark::catalog
