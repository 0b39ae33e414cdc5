#pragma once

#include "cluster/cluster_record.h"

namespace tidemark::cluster {

// Whether a recovery lies between the two revisions, so that `record` may lack changes of `earlier`.
[[nodiscard]] bool has_skipped_revisions(const ClusterRecord& record, const ClusterRecord& earlier);

// Adds the members and moves of `earlier` that a recovery has left out of `record`, and returns whether there were any.
// Their nodes may hold the only copies of writes.
bool merge_lost_changes(ClusterRecord& record, const ClusterRecord& earlier);

}  // namespace tidemark::cluster
