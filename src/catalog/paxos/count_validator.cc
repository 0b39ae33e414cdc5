#include "catalog/paxos/count_validator.h"

#include <algorithm>

#include "catalog/paxos/register_rows.h"

namespace tidemark::catalog {
namespace {

constexpr Duration kListingLifetime = std::chrono::seconds(10);
// A ballot is a counter above these random bits, which keep two validators from sharing it.
constexpr int kBallotRandomBits = 32;

}  // namespace

void CountValidator::prefetch_names(replication::LocalReplica& replica, const RegisterKey& parent_key) {
  if (!partitions_.try_emplace(parent_key).second) return;
  schedule_expiry(parent_key);
  start_listing(replica, parent_key);
}

void CountValidator::validate_name(replication::LocalReplica& replica, const RegisterKey& parent_key, std::string name,
                                   uint32_t max_count, uint64_t seen_ballot, Callback<bool> on_done) {
  prefetch_names(replica, parent_key);
  Partition& partition = partitions_.at(parent_key);
  partition.waiters.push_back({std::move(name), max_count, seen_ballot, std::move(on_done)});
  if (!partition.is_listing) answer_waiters(replica, parent_key);
}

void CountValidator::start_listing(replication::LocalReplica& replica, const RegisterKey& parent_key) {
  Partition& partition = partitions_.at(parent_key);
  partition.is_listing = true;
  partition.names.clear();
  for (Waiter& waiter : partition.waiters) {
    waiter.precedes_listing = true;
    partition.ballot = std::max(partition.ballot, waiter.seen_ballot);
  }
  // The local acceptor normally knows the latest ballot.
  replica.read_local(make_point_request(kAcceptorStore, parent_key), [this, &replica, parent_key, &partition](
                                                                         const absl::StatusOr<std::string>& rows) {
    const absl::StatusOr<AcceptorPage> page = decode_acceptor_page(rows);
    if (!page.ok()) return finish_listing(replica, parent_key, /*is_listed=*/false);
    for (const AcceptorRow& row : page->rows) partition.ballot = std::max(partition.ballot, row.count_ballot);
    partition.ballot = ((partition.ballot >> kBallotRandomBits) + 1) << kBallotRandomBits |
                       client_.get_scheduler().generate_random() >> (64 - kBallotRandomBits);
    client_.list_proposals(parent_key, partition.ballot,
                           [this, &replica, parent_key, &partition](absl::StatusOr<ProposedRevisions> revisions) {
                             if (!revisions.ok()) return finish_listing(replica, parent_key, /*is_listed=*/false);
                             partition.unpublished_revisions = *std::move(revisions);
                             read_published(replica, parent_key, {});
                           });
  });
}

// If the local rows lag, more names are unpublished, which is safe.
void CountValidator::read_published(replication::LocalReplica& replica, const RegisterKey& parent_key,
                                    std::string cursor) {
  scanner_.list_registers(replica, {.partition = parent_key.partition, .cursor = std::move(cursor)},
                          [this, &replica, parent_key](absl::StatusOr<RegisterPage> page) {
                            if (!page.ok()) return finish_listing(replica, parent_key, /*is_listed=*/false);
                            count_published(parent_key, *page);
                            if (!page->next_cursor.empty())
                              return read_published(replica, parent_key, std::move(page->next_cursor));
                            read_unpublished(replica, parent_key);
                          });
}

// A lagging acceptor lists names that the local listing omits as retired.
void CountValidator::read_unpublished(replication::LocalReplica& replica, const RegisterKey& parent_key) {
  ReadRequest request = make_scan_read(kDescriptorStore, {.partition = parent_key.partition});
  request.ranges.clear();
  for (const auto& [name, revision] : partitions_.at(parent_key).unpublished_revisions) {
    if (request.ranges.size() < request.row_limit) request.ranges.push_back(make_row_range(name));
  }
  if (request.ranges.empty()) return finish_listing(replica, parent_key, /*is_listed=*/true);
  replica.read_local(encode_read_request(request),
                     [this, &replica, parent_key](const absl::StatusOr<std::string>& rows) {
                       const absl::StatusOr<RegisterPage> page = decode_register_page(rows);
                       if (page.ok()) count_published(parent_key, *page);
                       Partition& partition = partitions_.at(parent_key);
                       for (const auto& [name, revision] : partition.unpublished_revisions)
                         partition.names.insert(name);
                       finish_listing(replica, parent_key, page.ok());
                     });
}

void CountValidator::count_published(const RegisterKey& parent_key, const RegisterPage& page) {
  Partition& partition = partitions_.at(parent_key);
  ProposedRevisions& unpublished = partition.unpublished_revisions;
  for (const RegisterRow& row : page.rows) {
    if (row.record.is_counted()) partition.names.insert(row.key.name);
    const auto proposed = unpublished.find(row.key.name);
    if (proposed != unpublished.end() && (row.record.is_counted() || proposed->second <= row.record.revision())) {
      unpublished.erase(proposed);
    }
  }
}

void CountValidator::finish_listing(replication::LocalReplica& replica, const RegisterKey& parent_key, bool is_listed) {
  Partition& partition = partitions_.at(parent_key);
  partition.is_listing = false;
  partition.is_listed = is_listed;
  answer_waiters(replica, parent_key);
}

void CountValidator::answer_waiters(replication::LocalReplica& replica, const RegisterKey& parent_key) {
  Partition& partition = partitions_.at(parent_key);
  // The callbacks may validate again, so they run after all decisions.
  std::vector<std::pair<Callback<bool>, bool>> answers;
  ProposedRevisions unsettled_revisions;
  for (Waiter& waiter : std::exchange(partition.waiters, {})) {
    const size_t count = partition.names.size() + (partition.names.contains(waiter.name) ? 0 : 1);
    const bool is_valid = partition.is_listed && waiter.seen_ballot <= partition.ballot && count <= waiter.max_count;
    if (!is_valid && !waiter.precedes_listing) {
      partition.waiters.push_back(std::move(waiter));
      continue;
    }
    if (is_valid) partition.names.insert(std::move(waiter.name));
    if (!is_valid && partition.is_listed) unsettled_revisions.merge(partition.unpublished_revisions);
    answers.emplace_back(std::move(waiter.on_done), is_valid);
  }
  std::erase_if(unsettled_revisions, [&](const auto& proposal) {
    return is_proposing_({parent_key.partition, proposal.first}, proposal.second);
  });
  if (!partition.waiters.empty()) start_listing(replica, parent_key);
  for (const auto& [name, revision] : unsettled_revisions) {
    client_.settle_revision({parent_key.partition, name}, revision,
                            [](const absl::StatusOr<UpdateResult>& /*result*/) {});
  }
  for (auto& [on_done, is_valid] : answers) on_done(is_valid);
}

void CountValidator::schedule_expiry(const RegisterKey& parent_key) {
  client_.get_scheduler().schedule_task(kListingLifetime, [this, parent_key] {
    if (partitions_.at(parent_key).is_listing) return schedule_expiry(parent_key);
    partitions_.erase(parent_key);
  });
}

}  // namespace tidemark::catalog
