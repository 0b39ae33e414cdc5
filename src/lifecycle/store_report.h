#pragma once

#include <set>
#include <string>
#include <vector>

#include "model/store_name.h"

namespace tidemark::lifecycle {

// The result of comparing a node's lifecycle journal with its row store.
struct StoreReport {
  // The stores that hold unfenced data on this node. The catalog must have a descriptor for each.
  std::set<StoreName> stores_with_data;
  // One message for each disagreement, naming the store and the shard. Empty if the two agree.
  std::vector<std::string> problems;
};

}  // namespace tidemark::lifecycle
