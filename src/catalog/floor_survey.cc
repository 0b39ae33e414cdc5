#include "catalog/floor_survey.h"

#include <map>
#include <memory>

#include "base/concurrent_steps.h"
#include "catalog/timeouts.h"

namespace tidemark::catalog {

void survey_floor(const Environment& environment, const Notification& notification, const ObjectRevision& floor,
                  Callback<PendingTableIds> on_done) {
  if (!environment.format_gate.is_active(format::kFormat6)) return on_done(std::nullopt);
  struct Survey {
    std::string request;
    std::set<uint64_t> table_ids;
    std::map<ShardId, uint64_t> epochs;  // A replica that does not know of its successor has an older one.
  };
  CatalogRequest request;
  *request.mutable_survey()->mutable_notification() = notification;
  request.mutable_survey()->mutable_notification()->clear_event();
  request.mutable_survey()->set_object_id(floor.object_id);
  request.mutable_survey()->set_revision(floor.revision);
  const auto survey = std::make_shared<Survey>(Survey{request.SerializeAsString()});
  const auto ask_replica = [&environment, survey](size_t index, StatusCallback on_answered) {
    const auto shard_id = static_cast<ShardId>(index / kReplicaCount);
    environment.shard_client.call_replica(
        shard_id,
        {static_cast<RegionIndex>(index % kReplicaCount), replication::ServiceId::kCatalog, survey->request,
         kSurveyTimeout},
        [survey, shard_id,
         on_answered = std::move(on_answered)](const absl::StatusOr<replication::CallReply>& reply) mutable {
          WrittenTables tables;
          const bool has_floor = reply.ok() && tables.ParseFromString(reply->payload) && tables.is_known() &&
                                 survey->epochs.try_emplace(shard_id, reply->epoch).first->second == reply->epoch;
          survey->table_ids.insert(tables.table_ids().begin(), tables.table_ids().end());
          on_answered(has_floor ? absl::OkStatus() : absl::UnavailableError("a replica may lack the floor"));
        });
  };
  run_steps(kShardCount * kReplicaCount, kShardCount * kReplicaCount, ask_replica,
            [survey, on_done = std::move(on_done)](const absl::Status& status) mutable {
              on_done(status.ok() ? PendingTableIds(std::move(survey->table_ids)) : std::nullopt);
            });
}

}  // namespace tidemark::catalog
