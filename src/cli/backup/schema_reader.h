#pragma once

#include <string>

#include "backup/backup.pb.h"
#include "backup/store.h"
#include "cli/backup/cluster_snapshot.h"

namespace tidemark::cli {

enum class RoleSelection : uint8_t { kNone, kAll, kAllAndDropped };
enum class UnfinishedDrops : bool { kOmit, kList };

// Selects the schema of a snapshot.
struct SnapshotSchemaSource {
  const ClusterSnapshot& snapshot;
  ClockMicros max_removal_micros;  // The read fails with Aborted if the schema shows a later drop or truncation.
};

// Strongly reads the keyspace `keyspace_name`, or all if it is empty, with its tables. The result has no keyspace if
// there is none of that name. Every table belongs to one of the keyspaces, which defines all of its types.
absl::StatusOr<backup::Schema> read_schema(ClusterClient& client, const std::string& keyspace_name,
                                           RoleSelection role_selection, const SnapshotSchemaSource* source = nullptr,
                                           UnfinishedDrops drops = UnfinishedDrops::kOmit);

// Returns the stores of the tables in the state LIVE.
backup::StoreSelection select_stores(const backup::Schema& schema);

// Reduces `schema` to one tenant: the keyspace, its tables, and the roles with a grant on it. Those keep only that
// grant and are not superusers. Returns NotFound if there is no such keyspace.
absl::Status select_keyspace(backup::Schema& schema, const std::string& keyspace_name);

// Keeps the elements of a repeated field that satisfy `predicate`, in their order.
template <typename Field, typename Predicate>
void keep_elements(Field& field, Predicate predicate) {
  field.erase(std::remove_if(field.begin(), field.end(), std::not_fn(predicate)), field.end());
}

}  // namespace tidemark::cli
