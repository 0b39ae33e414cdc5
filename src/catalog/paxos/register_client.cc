#include "catalog/paxos/register_client.h"

#include <algorithm>
#include <set>

#include "catalog/paxos/quorum_call.h"
#include "catalog/paxos/register_rows.h"

namespace tidemark::catalog {
namespace {

using NamesCallback = Callback<absl::StatusOr<std::vector<std::string>>>;

absl::StatusOr<std::string> extract_rows(replication::ReadResult result) {
  if (result.outcome == replication::Outcome::kSuccess) return std::move(result.rows);
  if (result.outcome == replication::Outcome::kUnavailable) {
    return absl::UnavailableError("too few replicas of the catalog shard are reachable");
  }
  return absl::DeadlineExceededError("the replicas of the catalog shard did not answer in time");
}

void list_children_from(const RegisterClient& client, PaxosRequest request, std::set<std::string> names,
                        NamesCallback on_done) {
  call_quorum<ListChildrenReply>(
      client, request,
      [client, request, names = std::move(names),
       on_done = std::move(on_done)](const absl::StatusOr<Quorum<ListChildrenReply>>& replies) mutable {
        if (!replies.ok()) return on_done(replies.status());
        // The union is complete only up to the end of the shorter page.
        std::optional<std::string> last_name;
        for (const ListChildrenReply& reply : *replies) {
          names.insert(reply.names().begin(), reply.names().end());
          if (!reply.has_more() || reply.names().empty()) continue;
          const std::string& page_end = *reply.names().rbegin();
          if (!last_name || page_end < *last_name) last_name = page_end;
        }
        if (last_name) {
          request.mutable_list_children()->set_first_name(*last_name + '\0');
          return list_children_from(client, std::move(request), std::move(names), std::move(on_done));
        }
        names.erase(request.name());
        on_done(std::vector<std::string>(names.begin(), names.end()));
      });
}

}  // namespace

void RegisterClient::read_register(const RegisterKey& key, replication::ReadLevel level, RecordCallback on_done) const {
  // Revisions order a register's values, not the read floor. Completing the floor of every catalog shard after a
  // restart would connect a node to all members of the other regions.
  if (level == replication::ReadLevel::kLocal) level = replication::ReadLevel::kUnprobed;
  shard_client_->read_rows(get_register_shard(key), level, make_point_request(kDescriptorStore, key),
                           [on_done = std::move(on_done)](replication::ReadResult result) mutable {
                             on_done(decode_register_record(extract_rows(std::move(result))));
                           });
}

void RegisterClient::list_registers(const RegisterScan& scan, replication::ReadLevel level,
                                    PageCallback on_done) const {
  shard_client_->read_rows(scan.shard_id, level, make_scan_request(kDescriptorStore, scan),
                           [on_done = std::move(on_done)](replication::ReadResult result) mutable {
                             on_done(decode_register_page(extract_rows(std::move(result))));
                           });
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
                                   NamesCallback on_done) const {
  PaxosRequest request = make_paxos_request(parent_key);
  request.mutable_list_children()->set_parent_revision(parent_revision);
  list_children_from(*this, std::move(request), {}, std::move(on_done));
}

}  // namespace tidemark::catalog
