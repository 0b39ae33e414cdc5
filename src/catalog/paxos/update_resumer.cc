#include "catalog/paxos/update_resumer.h"

#include <algorithm>

#include "catalog/paxos/register_rows.h"

namespace tidemark::catalog {
namespace {

constexpr Duration kScanTimeout = std::chrono::seconds(10);
constexpr Duration kScanPageInterval = std::chrono::milliseconds(20);

}  // namespace

void UpdateResumer::set_replica_shards(const std::vector<ShardId>& shard_ids) {
  const std::set<ShardId> previous_ids = std::exchange(shard_ids_, {shard_ids.begin(), shard_ids.end()});
  for (const ShardId shard_id : shard_ids_) {
    if (previous_ids.contains(shard_id)) continue;
    schedule_scan(shard_id, {}, delay_ + delay_ * to_underlying(shard_id) / kShardCount);
  }
}

// The scan calls this node's own replica, since only a call provides a LocalReplica, and only while the replica votes.
void UpdateResumer::schedule_scan(ShardId shard_id, std::string cursor, Duration delay) {
  client_.get_scheduler().schedule_task(delay, [this, shard_id, cursor = std::move(cursor)] {
    if (!shard_ids_.contains(shard_id)) return;
    PaxosRequest request;
    request.mutable_inspect()->set_cursor(cursor);
    client_.get_shard_client().call_replica(
        shard_id, {region_, replication::ServiceId::kPaxos, request.SerializeAsString(), kScanTimeout},
        [this, shard_id, cursor](const absl::StatusOr<replication::CallReply>& result) {
          InspectReply reply;
          if (!result.ok() || !reply.ParseFromString(result->payload)) return schedule_scan(shard_id, cursor, delay_);
          if (!reply.next_cursor().empty()) schedule_scan(shard_id, reply.next_cursor(), kScanPageInterval);
        });
  });
}

void UpdateResumer::handle_inspect(replication::LocalReplica& replica, const InspectRequest& request,
                                   Callback<std::string> reply) {
  replica.read_local(
      make_scan_request(kAcceptorStore, {.cursor = request.cursor()}),
      [this, &replica, reply = std::move(reply)](const absl::StatusOr<std::string>& rows) mutable {
        const absl::StatusOr<AcceptorPage> page = decode_acceptor_page(rows);
        if (!page.ok()) return;
        for (const AcceptorRow& row : page->rows) {
          // A promise of round 0 belongs to no proposal.
          const uint64_t revision =
              get_ballot_revision(row.promised_ballot.logical_counter == 0 ? row.accepted_ballot : row.promised_ballot);
          if (revision == 0) continue;
          replica.read_local(
              make_point_request(kDescriptorStore, row.key),
              [this, key = row.key, revision](const absl::StatusOr<std::string>& published_rows) {
                const absl::StatusOr<RegisterRecord> record = decode_register_record(published_rows);
                if (!record.ok() || record->revision() < revision || operations_.is_unfinished(key, *record)) {
                  follow_register(key, revision);
                }
              });
        }
        InspectReply result;
        result.set_next_cursor(page->next_cursor);
        reply(result.SerializeAsString());
      });
}

void UpdateResumer::follow_register(const RegisterKey& key, uint64_t revision) {
  const auto [iterator, is_new] = accepted_revisions_.try_emplace(key, revision);
  iterator->second = std::max(iterator->second, revision);
  if (is_new) schedule_check(key);
}

void UpdateResumer::schedule_check(const RegisterKey& key) {
  // The regions are staggered, so that one replica normally finishes before the next one starts.
  const Duration delay = delay_ + delay_ * region_ / 2;
  client_.get_scheduler().schedule_task(delay, [this, key, revision = accepted_revisions_.at(key)] {
    client_.read_register(key, replication::ReadLevel::kLocal,
                          [this, key, revision](const absl::StatusOr<RegisterRecord>& record) {
                            record.ok() ? check_register(key, *record, revision) : schedule_check(key);
                          });
  });
}

void UpdateResumer::check_register(const RegisterKey& key, const RegisterRecord& record, uint64_t earlier_revision) {
  const uint64_t accepted_revision = accepted_revisions_.at(key);
  const bool is_published = record.revision() >= accepted_revision;
  const uint64_t operation_id = operations_.get_operation_id(key, record);
  const bool is_overdue = std::exchange(operation_ids_[key], operation_id) == operation_id && operation_id != 0;
  if (is_published && !operations_.is_unfinished(key, record)) {
    accepted_revisions_.erase(key);
    operation_ids_.erase(key);
  } else if (accepted_revision != earlier_revision && !is_overdue) {
    // Another node is making progress, but perhaps with other statements.
    operations_.finish_overdue_steps(key, record, earlier_revision, [this, key] { schedule_check(key); });
  } else if (is_published || accepted_revision != earlier_revision) {
    operations_.finish_operation(key, record, [this, key] { schedule_check(key); });
  } else {
    client_.settle_revision(key, accepted_revision,
                            [this, key](const absl::StatusOr<UpdateResult>& /*result*/) { schedule_check(key); });
  }
}

}  // namespace tidemark::catalog
