#pragma once

#include <string_view>

#include "base/ids.h"

namespace tidemark::lifecycle {

// Is told of changes to a JournaledStore, on its loop.
class StoreObserver {
 public:
  virtual ~StoreObserver() = default;

  virtual void handle_system_mutation(ShardId shard_id, std::string_view mutation) = 0;
  virtual void handle_user_mutation(ShardId shard_id, std::string_view mutation) = 0;

  // The shard imports a snapshot chunk or is cleared.
  virtual void handle_bulk_change(ShardId shard_id) = 0;
};

}  // namespace tidemark::lifecycle
