#include "catalog/paxos/register_client.h"

#include <algorithm>

#include "base/concurrent_steps.h"
#include "catalog/descriptor_records.h"
#include "catalog/environment.h"
#include "catalog/paxos/paxos_timeouts.h"
#include "catalog/paxos/quorum_call.h"
#include "catalog/paxos/register_rows.h"

namespace tidemark::catalog {
namespace {

using RevisionsCallback = Callback<absl::StatusOr<ProposedRevisions>>;

constexpr size_t kMaxConcurrentSettlements = 64;
// A keyspace's drop lists its tables while their writes wait, so only the size in bytes should end a page.
constexpr uint32_t kChildrenPerPage = 8000;

absl::StatusOr<std::string> extract_rows(replication::ReadResult& result) {
  if (result.outcome == replication::Outcome::kSuccess) return std::move(result.rows);
  if (result.outcome == replication::Outcome::kUnavailable) {
    return absl::UnavailableError("too few replicas of the catalog shard are reachable");
  }
  return absl::DeadlineExceededError("the replicas of the catalog shard did not answer in time");
}

void list_children_from(const RegisterClient& client, PaxosRequest request, ProposedRevisions names,
                        RevisionsCallback on_done) {
  call_quorum<ListChildrenReply>(
      client, request,
      [client, request, names = std::move(names),
       on_done = std::move(on_done)](const absl::StatusOr<Quorum<ListChildrenReply>>& replies) mutable {
        if (!replies.ok()) return on_done(replies.status());
        // The union is complete only up to the end of the shorter page.
        std::optional<std::string> last_name;
        for (const ListChildrenReply& reply : *replies) {
          if (reply.promised_revisions_size() != reply.names_size()) {
            return on_done(absl::InternalError("an acceptor listed unequal numbers of names and revisions"));
          }
          for (int index = 0; index < reply.names_size(); ++index) {
            uint64_t& revision = names[reply.names(index)];
            revision = std::max(revision, reply.promised_revisions(index));
          }
          if (!reply.has_more() || reply.names().empty()) continue;
          const std::string& page_end = *reply.names().rbegin();
          if (!last_name || page_end < *last_name) last_name = page_end;
        }
        if (last_name) {
          request.mutable_list_children()->set_first_name(*last_name + '\0');
          return list_children_from(client, std::move(request), std::move(names), std::move(on_done));
        }
        names.erase(request.name());
        std::erase_if(names, [](const auto& entry) { return entry.second == 0; });  // These only ended a page.
        on_done(std::move(names));
      });
}

// Decides `proposals`, and visits the resulting records.
void settle_proposals(const RegisterClient& client, const std::string& partition, const ProposedRevisions& proposals,
                      const RecordsVisitor& visit_records, StatusCallback on_done) {
  std::vector<std::pair<std::string, uint64_t>> open_proposals;
  for (const auto& [name, revision] : proposals) {
    if (revision > 0) open_proposals.emplace_back(name, revision);
  }
  const auto settle_proposal = [client, partition, open_proposals, visit_records](size_t index,
                                                                                  StatusCallback on_settled) {
    const std::string& name = open_proposals[index].first;
    client.settle_revision(
        {partition, name}, open_proposals[index].second,
        [name, visit_records, on_settled = std::move(on_settled)](const absl::StatusOr<UpdateResult>& result) mutable {
          on_settled(result.ok() ? visit_records({{name, result->record}}) : result.status());
        });
  };
  run_steps(open_proposals.size(), kMaxConcurrentSettlements, settle_proposal, std::move(on_done));
}

void list_accepted_children(const RegisterClient& client, const RegisterKey& parent_key, uint64_t parent_revision,
                            RevisionsCallback on_done) {
  PaxosRequest request = make_paxos_request(parent_key);
  request.mutable_list_children()->set_parent_revision(parent_revision);
  list_children_from(client, std::move(request), {}, std::move(on_done));
}

void read_page(const RegisterClient& client, const RegisterKey& parent_key, std::string cursor, PageCallback on_done) {
  client.list_registers({.shard_id = get_register_shard(parent_key),
                         .partition = parent_key.partition,
                         .cursor = std::move(cursor),
                         .row_limit = kChildrenPerPage},
                        replication::ReadLevel::kStrong, std::move(on_done));
}

// Raises `revisions` to those of the published records from `cursor` on.
void add_published_revisions(const RegisterClient& client, const RegisterKey& parent_key, std::string cursor,
                             const std::shared_ptr<ProposedRevisions>& revisions, StatusCallback on_done) {
  read_page(client, parent_key, std::move(cursor),
            [client, parent_key, revisions, on_done = std::move(on_done)](absl::StatusOr<RegisterPage> page) mutable {
              if (!page.ok()) return on_done(page.status());
              for (const RegisterRow& row : page->rows) {
                if (find_drop_time(row.key, row.record)) continue;
                uint64_t& revision = (*revisions)[row.key.name];
                revision = std::max(revision, row.record.revision());
              }
              if (page->next_cursor.empty()) return on_done(absl::OkStatus());
              add_published_revisions(client, parent_key, std::move(page->next_cursor), revisions, std::move(on_done));
            });
}

// Visits the records of `page` and of the following pages that have reached their revision in `proposals`, and finally
// settles the other proposals.
void visit_pages(const RegisterClient& client, const RegisterKey& parent_key, absl::StatusOr<RegisterPage> page,
                 ProposedRevisions proposals, RecordsVisitor visit_records, StatusCallback on_done) {
  if (!page.ok()) return on_done(page.status());
  RegisterRecords records;
  for (RegisterRow& row : page->rows) {
    if (proposals[row.key.name] > row.record.revision()) continue;
    proposals.erase(row.key.name);
    records[row.key.name] = std::move(row.record);
  }
  if (absl::Status status = visit_records(records); !status.ok()) return on_done(std::move(status));
  if (page->next_cursor.empty())
    return settle_proposals(client, parent_key.partition, proposals, visit_records, std::move(on_done));
  read_page(client, parent_key, std::move(page->next_cursor),
            [client, parent_key, proposals = std::move(proposals), visit_records = std::move(visit_records),
             on_done = std::move(on_done)](absl::StatusOr<RegisterPage> next_page) mutable {
              visit_pages(client, parent_key, std::move(next_page), std::move(proposals), std::move(visit_records),
                          std::move(on_done));
            });
}

// Whether dropped names have cut `page` short, or fill much of it.
bool needs_live_scan(const Environment& environment, const RegisterPage& page) {
  const size_t min_count = page.next_cursor.empty() ? environment.options.scan_row_limit : 1;
  const auto is_absent = [](const RegisterRow& row) { return find_drop_time(row.key, row.record).has_value(); };
  return environment.format_gate.is_active(format::kFormat6) && page.rows.size() >= min_count &&
         static_cast<size_t>(std::ranges::count_if(page.rows, is_absent)) >= min_count;
}

// Reads the page of `scan` again without its retired registers, from the replica that has answered `read` and so has
// every write that this had to see. Yields `page` if that fails.
void scan_live_registers(replication::ShardClient& shard_client, const RegisterScan& scan,
                         const replication::ReadResult& read, RegisterPage page, PageCallback on_done) {
  PaxosRequest request;
  ScanRequest& message = *request.mutable_scan();
  message.set_node_id(to_underlying(read.replica_id));
  if (scan.partition) message.set_partition(*scan.partition);
  message.set_start_name(scan.names.start);
  message.set_end_name(scan.names.end);
  message.set_cursor(scan.cursor);
  message.set_page_bytes(scan.page_bytes);
  message.set_max_row_bytes(scan.max_row_bytes);
  message.set_row_limit(scan.row_limit);
  shard_client.call_replica(
      scan.shard_id,
      {read.replica_region, replication::ServiceId::kPaxos, request.SerializeAsString(), kAcceptorTimeout},
      [page = std::move(page),
       on_done = std::move(on_done)](const absl::StatusOr<replication::CallReply>& result) mutable {
        ScanReply reply;
        if (result.ok() && reply.ParseFromString(result->payload) && reply.has_next_cursor()) {
          page = {.next_cursor = reply.next_cursor()};
          for (ScanReply::Row& row : *reply.mutable_rows())
            page.rows.push_back({{row.partition(), row.name()}, std::move(*row.mutable_record())});
        }
        on_done(std::move(page));
      });
}

}  // namespace

RegisterClient::RegisterClient(const Environment& environment, const RowObserver* observe_row)
    : scheduler_(&environment.scheduler),
      shard_client_(&environment.shard_client),
      environment_(&environment),
      observe_row_(observe_row) {}

void RegisterClient::read_register(const RegisterKey& key, replication::ReadLevel level, RecordCallback on_done) const {
  // Revisions order a register's values, not the read floor. Completing the floor of every catalog shard after a
  // restart would connect a node to all members of the other regions.
  if (level == replication::ReadLevel::kLocal) level = replication::ReadLevel::kUnprobed;
  shard_client_->read_rows(get_register_shard(key), level, make_point_request(kDescriptorStore, key),
                           [on_done = std::move(on_done)](replication::ReadResult result) mutable {
                             on_done(decode_register_record(extract_rows(result)));
                           });
}

void RegisterClient::list_registers(const RegisterScan& scan, replication::ReadLevel level,
                                    PageCallback on_done) const {
  auto yield_page = [observe_row = observe_row_,
                     on_done = std::move(on_done)](absl::StatusOr<RegisterPage> page) mutable {
    if (page.ok() && observe_row != nullptr) {
      for (const RegisterRow& row : page->rows) (*observe_row)(row);
    }
    on_done(std::move(page));
  };
  shard_client_->read_rows(
      scan.shard_id, level, make_scan_request(kDescriptorStore, scan),
      [environment = environment_, scan, yield_page = std::move(yield_page)](replication::ReadResult result) mutable {
        absl::StatusOr<RegisterPage> page = decode_register_page(extract_rows(result));
        if (environment == nullptr || !page.ok() || !needs_live_scan(*environment, *page))
          return yield_page(std::move(page));
        scan_live_registers(environment->shard_client, scan, result, *std::move(page), std::move(yield_page));
      });
}

void RegisterClient::clear_pending_steps(const RegisterKey& key, const RegisterRecord& record) const {
  shard_client_->write_mutation(get_register_shard(key), {.mutation = make_completion_mutation(key, record)},
                                [](const replication::WriteResult& /*result*/) {});
}

void RegisterClient::settle_revision(RegisterKey key, uint64_t revision, UpdateCallback on_done) const {
  auto rewrite_value = [revision](const RegisterRecord& current,
                                  const RegisterRecord& /*parent*/) -> std::optional<RegisterChange> {
    if (current.revision() >= revision) return std::nullopt;
    return RegisterChange{current.value(), current.is_counted()};
  };
  update_register({.key = std::move(key), .updater = rewrite_value}, std::move(on_done));
}

void RegisterClient::list_children(const RegisterKey& parent_key, uint64_t parent_revision,
                                   RevisionsCallback on_done) const {
  const auto revisions = std::make_shared<ProposedRevisions>();
  const auto start_step = [client = *this, parent_key, parent_revision, revisions](size_t index,
                                                                                   StatusCallback on_step) {
    if (index == 0) return add_published_revisions(client, parent_key, {}, revisions, std::move(on_step));
    list_accepted_children(
        client, parent_key, parent_revision,
        [revisions, on_step = std::move(on_step)](absl::StatusOr<ProposedRevisions> accepted) mutable {
          if (!accepted.ok()) return on_step(accepted.status());
          for (const auto& [name, revision] : *accepted) (*revisions)[name] = std::max((*revisions)[name], revision);
          on_step(absl::OkStatus());
        });
  };
  run_steps(
      2, 2, start_step,
      [revisions, parent_name = parent_key.name, on_done = std::move(on_done)](const absl::Status& status) mutable {
        if (!status.ok()) return on_done(status);
        revisions->erase(parent_name);
        on_done(*revisions);
      });
}

void RegisterClient::settle_children(const RegisterKey& parent_key, uint64_t parent_revision,
                                     RecordsVisitor visit_records, StatusCallback on_done) const {
  // The first page need not follow the listing: a record that it lacks, or shows below its listed revision, is settled.
  struct FirstRound {
    absl::StatusOr<ProposedRevisions> proposals;
    absl::StatusOr<RegisterPage> page;
  };
  const auto round = std::make_shared<FirstRound>();
  const auto start_step = [client = *this, parent_key, parent_revision, round](size_t index, StatusCallback on_step) {
    const auto store_result = [&](auto& target) {
      return [round, &target, on_step = std::move(on_step)](auto result) mutable {
        target = std::move(result);
        on_step(target.status());
      };
    };
    index == 0 ? list_accepted_children(client, parent_key, parent_revision, store_result(round->proposals))
               : read_page(client, parent_key, {}, store_result(round->page));
  };
  run_steps(2, 2, start_step,
            [client = *this, parent_key, round, visit_records = std::move(visit_records),
             on_done = std::move(on_done)](const absl::Status& status) mutable {
              if (!status.ok()) return on_done(status);
              visit_pages(client, parent_key, std::move(round->page), *std::move(round->proposals),
                          std::move(visit_records), std::move(on_done));
            });
}

void RegisterClient::list_proposals(const RegisterKey& parent_key, uint64_t count_ballot,
                                    RevisionsCallback on_done) const {
  PaxosRequest request = make_paxos_request(parent_key);
  request.mutable_list_children()->set_count_ballot(count_ballot);
  list_children_from(*this, std::move(request), {}, std::move(on_done));
}

}  // namespace tidemark::catalog
