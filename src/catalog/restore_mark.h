// A restore records its progress in a keyspace's `replication` option, which has no other effect and is not shown to
// clients (docs/formats/backup.md).
#pragma once

#include <string>

#include "catalog/descriptors.pb.h"

namespace tidemark::catalog {

// The phase of a restored keyspace only ascends, except that ALTER KEYSPACE can reset kLoading to kNone.
enum class RestorePhase : uint8_t {
  kNone,
  kLoading,  // The restore writes rows, and clients cannot.
  kLoaded,   // The restore creates roles and grants permissions.
  kFinished,
};

struct RestoreMark {
  RestorePhase phase = RestorePhase::kNone;
  std::string restore_id;
};

RestoreMark get_restore_mark(const KeyspaceOptions& options);
void set_restore_mark(KeyspaceOptions& options, const RestoreMark& mark);

}  // namespace tidemark::catalog
