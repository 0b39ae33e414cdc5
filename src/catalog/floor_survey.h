#pragma once

#include <optional>
#include <set>

#include "catalog/environment.h"
#include "catalog/notifications.pb.h"
#include "model/revision_floor.h"

namespace tidemark::catalog {

// The ids of the tables with a conditional write that a proposer had not answered when its replica had the floor.
using PendingTableIds = std::optional<std::set<uint64_t>>;

// Runs beside the broadcast of `floor`, and delivers `notification` to all replicas. Yields nullopt in format 5, and
// unless each has soon applied the floor; the caller must then deliver it again, after the broadcast.
void survey_floor(const Environment& environment, const Notification& notification, const ObjectRevision& floor,
                  Callback<PendingTableIds> on_done);

}  // namespace tidemark::catalog
