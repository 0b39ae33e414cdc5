#include "coordination/successor_wait.h"

#include "base/counter.h"

namespace tidemark::coordination {
namespace {

const Counter kWatches("successor_watches_total", "Late writes that waited at the remote replicas for an overwrite.");
const Counter kSuccessors("reported_successors_total", "Such writes for which a replica reported the overwrite.");

}  // namespace

void await_successor(replication::ShardClient& shard_client, const clock::AssignedVersion& assigned,
                     const batch::Part& part, Task on_superseded) {
  kWatches.add_count();
  shard_client.write_mutation(part.shard_id,
                              {.mutation = part.mutation,
                               .version_micros = assigned.version.clock_micros,
                               .max_visible_micros = assigned.max_visible_micros,
                               .awaits_successor = true},
                              [&shard_client, shard_id = part.shard_id, on_superseded = std::move(on_superseded)](
                                  const replication::WriteResult& result) mutable {
                                if (result.outcome != replication::Outcome::kSuccess) return;
                                kSuccessors.add_count();
                                // A replica that lacks the successor may still show a write that the late one had to
                                // replace.
                                shard_client.read_rows(shard_id, replication::ReadLevel::kPublishing, {},
                                                       [on_superseded = std::move(on_superseded)](
                                                           const replication::ReadResult& publication) mutable {
                                                         if (publication.outcome == replication::Outcome::kSuccess)
                                                           on_superseded();
                                                       });
                              });
}

}  // namespace tidemark::coordination
