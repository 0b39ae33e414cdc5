#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/release.h"
#include "server/admin/replica_recovery.pb.h"

namespace tidemark::server {

// How the catalog continues after a recovery, whose descriptors, fences and floors span shards.
struct CatalogPlan {
  std::map<uint32_t, CopyTasks> rewrites;       // By node id. They must finish before a RecoveryPlan is applied.
  std::set<std::string> notes;                  // Sentences for the operator.
  std::set<std::string> conflicts;              // If there is one, nothing may be applied.
  std::map<uint64_t, std::string> table_names;  // By table id, of the tables whose rows are visible afterwards.
  std::set<uint64_t> rewritten_table_ids;  // This merge or an earlier one adds or removes rows in some copies only.
};

// Sets the mutations of `plans`, and adds the purge checks of lost truncations.
// `catalogs` has those of all running nodes, by node id, with their registers. Pure.
CatalogPlan plan_catalog_recovery(std::vector<replication::proto::RecoveryPlan>& plans,
                                  const std::map<uint32_t, CopyCatalogs>& catalogs,
                                  format::FormatVersion active_format);

}  // namespace tidemark::server
