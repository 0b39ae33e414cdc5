#pragma once

#include <map>

#include "backup/backup.pb.h"
#include "model/store_name.h"

namespace tidemark::backup {

// The stores that a backup copies.
using StoreSelection = std::map<StoreName, Store>;

inline StoreName get_store_name(const Store& store) {
  return {store.table_id(), store.generation(), static_cast<StoreFormat>(store.format())};
}

inline Store make_store(const StoreName& name) {
  Store store;
  store.set_table_id(name.table_id);
  store.set_generation(name.generation);
  store.set_format(name.format);
  return store;
}

}  // namespace tidemark::backup
