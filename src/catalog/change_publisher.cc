#include "catalog/change_publisher.h"

#include <deque>
#include <map>
#include <memory>
#include <utility>

#include "base/check.h"
#include "catalog/definition_copies.h"
#include "catalog/floor_survey.h"
#include "catalog/shard_broadcast.h"
#include "catalog/timeouts.h"
#include "model/token.h"
#include "replication/lease/floor_lease.h"

namespace tidemark::catalog {
namespace {

constexpr size_t kMaxRememberedFloorCount = 1024;
// The margin allows for clock drift.
constexpr Duration kFloorLeaseWait = replication::kFloorLeaseDuration + std::chrono::milliseconds(50);

// Sends one request to a set of replicas, and repeats it for those that missed it until cached descriptors have
// expired.
class Delivery : public std::enable_shared_from_this<Delivery> {
 public:
  Delivery(const Environment& environment, const CatalogRequest& request)
      : environment_(environment),
        payload_(request.SerializeAsString()),
        deadline_(environment.scheduler.get_time() + environment.options.max_staleness) {}

  void add_shard(ShardId shard_id) {
    for (RegionIndex region = 0; region < kReplicaCount; ++region) replicas_.emplace_back(shard_id, region);
  }

  // Calls `on_done` once each replica has been tried once, with whether all have confirmed.
  void start_delivery(Callback<bool> on_done) { call_replicas(replicas_.size(), std::move(on_done)); }

 private:
  void call_replicas(size_t call_count, Callback<bool> on_done) {
    const size_t previous_count = replicas_.size();
    run_steps(
        call_count, call_count,
        [this](size_t /*index*/, StatusCallback on_called) { call_next_replica(std::move(on_called)); },
        [self = shared_from_this(), previous_count,
         on_done = std::move(on_done)](const absl::Status& /*status*/) mutable {
          self->schedule_retry(/*has_progress=*/self->replicas_.size() < previous_count);
          on_done(self->replicas_.empty() && self->are_epochs_equal_);
        });
  }

  void call_next_replica(StatusCallback on_done) {
    const auto replica = replicas_.front();
    replicas_.pop_front();
    environment_.shard_client.call_replica(
        replica.first, {replica.second, replication::ServiceId::kCatalog, payload_, kNotifyTimeout},
        [this, replica, on_done = std::move(on_done)](const absl::StatusOr<replication::CallReply>& reply) mutable {
          if (reply.ok()) {
            are_epochs_equal_ &= epochs_.try_emplace(replica.first, reply->epoch).first->second == reply->epoch;
          } else {
            replicas_.push_back(replica);
          }
          on_done(reply.status());
        });
  }

  // While a node stays down, each attempt costs one call.
  void schedule_retry(bool has_progress) {
    if (replicas_.empty() || environment_.scheduler.get_time() >= deadline_) return;
    environment_.scheduler.schedule_task(kPropagationRetryDelay, [self = shared_from_this(), has_progress] {
      self->call_replicas(has_progress ? self->replicas_.size() : 1, [](bool /*is_confirmed*/) {});
    });
  }

  const Environment& environment_;
  const std::string payload_;
  const MonotonicTime deadline_;
  std::deque<std::pair<ShardId, RegionIndex>> replicas_;  // Those that are neither being called nor have confirmed.
  // A replica that does not know of its successor confirms with an older epoch than its peers.
  std::map<ShardId, uint64_t> epochs_;
  bool are_epochs_equal_ = true;
};

void notify_all_replicas(const Environment& environment, const CatalogRequest& request, Callback<bool> on_done) {
  const auto delivery = std::make_shared<Delivery>(environment, request);
  for (size_t index = 0; index < kShardCount; ++index) delivery->add_shard(static_cast<ShardId>(index));
  delivery->start_delivery(std::move(on_done));
}

struct FloorProgress {
  MonotonicTime broadcast_end_time;
  bool is_confirmed = false;  // By all replicas, which have also got the notification.
};

void raise_floor(const Environment& environment, const Notification& notification, const Enforcement& enforcement,
                 const std::shared_ptr<FloorProgress>& progress, StatusCallback on_done) {
  const ObjectRevision floor{enforcement.object_id, notification.revision()};
  std::vector<std::string> mutations{make_floor_mutation(floor)};
  if (!enforcement.definition_copy.empty())
    mutations.push_back(make_copy_mutation(enforcement.definition_copy, floor.revision));
  const auto start_step = [&environment, notification, floor, mutations, progress](size_t index,
                                                                                   StatusCallback on_step) {
    if (index == mutations.size()) {
      return survey_floor(environment, notification, floor,
                          [progress, on_step = std::move(on_step)](const PendingTableIds& table_ids) mutable {
                            progress->is_confirmed = table_ids.has_value();
                            on_step(absl::OkStatus());
                          });
    }
    write_to_all_shards(environment, mutations[index],
                        [&environment, progress, on_step = std::move(on_step)](const absl::Status& status) mutable {
                          progress->broadcast_end_time = environment.scheduler.get_time();
                          on_step(status);
                        });
  };
  environment.scheduler.schedule_task(
      enforcement.changes_mutations ? kWriteDrainDelay : Duration::zero(),
      [count = mutations.size() + 1, start_step, on_done = std::move(on_done)]() mutable {
        run_steps(count, count, start_step, std::move(on_done));
      });
}

}  // namespace

void ChangePublisher::notify_subscribers(const Notification& notification) {
  CatalogRequest request;
  *request.mutable_notify() = notification;
  const auto delivery = std::make_shared<Delivery>(environment_, request);
  delivery->add_shard(get_partition_shard(notification.partition()));
  delivery->start_delivery([](bool /*is_confirmed*/) {});
}

void ChangePublisher::publish_change(const Notification& notification, const Enforcement& enforcement,
                                     StatusCallback on_done) {
  TIDEMARK_CHECK(notification.revision() > 0, "register {} has no decided revision", notification.partition());
  notify_subscribers(notification);

  const ObjectRevision floor{enforcement.object_id, notification.revision()};
  const bool has_floor = floor.object_id != 0;
  CatalogRequest request;
  *request.mutable_notify() = notification;
  request.mutable_notify()->clear_event();
  const MonotonicTime end_time = environment_.scheduler.get_time() + enforcement.min_duration;
  const auto progress = std::make_shared<FloorProgress>();
  auto notify_replicas = [this, end_time, floor, has_floor, request, progress,
                          on_done = std::move(on_done)](const absl::Status& status) mutable {
    // A replica that does not confirm may log writes with an older revision until its floor lease ends.
    const MonotonicTime lease_end_time =
        has_floor && status.ok() ? progress->broadcast_end_time + kFloorLeaseWait : end_time;
    auto finish_change = [this, end_time, lease_end_time, floor, status,
                          on_done = std::move(on_done)](bool is_confirmed) mutable {
      const MonotonicTime return_time = is_confirmed ? end_time : std::max(end_time, lease_end_time);
      environment_.scheduler.schedule_task(std::max(return_time - environment_.scheduler.get_time(), Duration::zero()),
                                           [this, floor, status, on_done = std::move(on_done)]() mutable {
                                             if (enforced_floors_.size() == kMaxRememberedFloorCount)
                                               enforced_floors_.clear();
                                             if (status.ok() && floor.object_id != 0) enforced_floors_.insert(floor);
                                             on_done(status);
                                           });
    };
    if (progress->is_confirmed) return finish_change(/*is_confirmed=*/true);
    // The third replica of a shard may not have received the floor yet.
    if (has_floor && status.ok()) request.mutable_notify()->set_floor_object_id(floor.object_id);
    notify_all_replicas(environment_, request, std::move(finish_change));
  };
  if (!has_floor) return notify_replicas(absl::OkStatus());
  raise_floor(environment_, notification, enforcement, progress, std::move(notify_replicas));
}

}  // namespace tidemark::catalog
