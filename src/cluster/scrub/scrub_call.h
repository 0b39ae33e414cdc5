#pragma once

#include <absl/status/statusor.h>
#include <absl/types/span.h>

#include "cluster/scrub/scrub.pb.h"
#include "cluster/scrub/scrub_timeouts.h"
#include "replication/shard_client.h"

namespace tidemark::cluster {

using ScrubCallback = Callback<absl::StatusOr<ScrubReply>>;

// Calls one replica's ScrubService. A reply with an error becomes a status, which is NotFound if the replica has no
// copy yet, and OutOfRange if it is not closed; any other has complete vectors.
void call_scrub_service(replication::ShardClient& client, ShardId shard_id, RegionIndex replica,
                        const ScrubRequest& request, ScrubCallback on_done, Duration timeout = kScrubCallTimeout);

// Whether a replica with the vector `applied` has applied every entry that one with `other_applied` has.
bool covers_vector(absl::Span<const uint64_t> applied, absl::Span<const uint64_t> other_applied);

// Whether such a replica may import the chunk of `reply`. Otherwise a read could return a write that the replica's
// vector, and hence the reader's floor, does not include.
bool covers_reply(absl::Span<const uint64_t> applied, const ScrubReply& reply);

}  // namespace tidemark::cluster
