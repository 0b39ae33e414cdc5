#include "server/usage/request_ledger.h"

#include <fmt/format.h>

#include <map>
#include <random>

#include "base/status_macros.h"
#include "format/release.h"
#include "server/admin/loop_call.h"
#include "server/admin/member_calls.h"
#include "server/admin/node_report.h"
#include "server/usage/register_scan.h"

namespace tidemark::server {
namespace {

constexpr const char* kLedgerFileName = "usage";
constexpr const char* kLedgerPartition = "$usage";
constexpr const char* kLedgerNamePrefix = "u";
// Bounds the replies in memory.
constexpr int kMaxConcurrentCallCount = 64;
// Exceeds the timeout of a register update.
constexpr Duration kLedgerCallTimeout = std::chrono::seconds(15);

void merge_ledger(const UsageLedger& ledger, cql::KeyspaceCounts& counts) {
  const int entry_count = std::min({ledger.keyspace_ids_size(), ledger.read_counts_size(), ledger.write_counts_size()});
  for (int index = 0; index < entry_count; ++index) {
    cql::RequestCounts& entry = counts[ledger.keyspace_ids(index)];
    entry.read_count = std::max(entry.read_count, ledger.read_counts(index));
    entry.write_count = std::max(entry.write_count, ledger.write_counts(index));
  }
}

UsageLedger make_ledger(uint64_t ledger_id, const cql::KeyspaceCounts& counts) {
  UsageLedger ledger;
  ledger.set_ledger_id(ledger_id);
  for (const auto& [keyspace_id, entry] : counts) {
    ledger.add_keyspace_ids(keyspace_id);
    ledger.add_read_counts(entry.read_count);
    ledger.add_write_counts(entry.write_count);
  }
  return ledger;
}

void add_counts(const cql::KeyspaceCounts& counts, cql::KeyspaceCounts& sums) {
  for (const auto& [keyspace_id, entry] : counts) {
    cql::RequestCounts& sum = sums[keyspace_id];
    sum.read_count += entry.read_count;
    sum.write_count += entry.write_count;
  }
}

// An update that has timed out may take effect after a later one.
absl::StatusOr<std::optional<catalog::RegisterChange>> merge_register(const UsageLedger& ledger,
                                                                      const catalog::RegisterRecord& current) {
  cql::KeyspaceCounts counts;
  if (UsageLedger published; published.ParseFromString(current.value())) merge_ledger(published, counts);
  merge_ledger(ledger, counts);
  return catalog::RegisterChange{make_ledger(ledger.ledger_id(), counts).SerializeAsString()};
}

using LedgersById = std::map<uint64_t, UsageLedger>;

LedgersById fetch_member_ledgers(const NodeHandles& node, std::vector<uint32_t>& silent_node_ids) {
  LedgersById ledgers;
  const cluster::ClusterRecord record = copy_record(node);
  for (int first_index = 0; first_index < record.members_size(); first_index += kMaxConcurrentCallCount) {
    std::vector<HttpCall> calls;
    for (int index = first_index; index < std::min(first_index + kMaxConcurrentCallCount, record.members_size());
         ++index) {
      HttpCall& call = calls.emplace_back(make_member_call(record.members(index), "/v1/node/usage"));
      call.json_body = "{}";
      const auto is_live = [&] { return node.membership.is_live(NodeId{record.members(index).node_id()}); };
      if (call_on_loop(node.loops.front().loop, is_live)) call.timeout = kLedgerCallTimeout;
    }
    int index = first_index;
    for (const absl::StatusOr<std::string>& body : call_members(node, std::move(calls))) {
      if (UsageLedger ledger; body.ok() && ledger.ParseFromString(*body)) {
        ledgers[ledger.ledger_id()].Swap(&ledger);
      } else {
        silent_node_ids.push_back(record.members(index).node_id());
      }
      ++index;
    }
  }
  return ledgers;
}

}  // namespace

RequestLedger::RequestLedger(lifecycle::DataDirectory& data_directory) {
  UsageLedger ledger;
  if (!ledger.ParseFromString(data_directory.read_state_file(kLedgerFileName).value_or(""))) ledger.Clear();
  std::random_device random;
  ledger_id_ = ledger.ledger_id() != 0 ? ledger.ledger_id() : uint64_t{random()} << 32 | random() | 1;
  merge_ledger(ledger, counts_);
  initial_counts_ = counts_;
  saved_revision_ = revision_ = counts_.empty() ? 0 : 1;
}

absl::Status RequestLedger::save_counts(const NodeHandles& node) {
  const MutexLock file_lock(file_mutex_);
  uint64_t revision = 0;
  for (const LoopHandles& handles : node.loops) {
    const auto counts = call_on_loop(handles.loop, [&] { return handles.session_host.take_keyspace_counts(); });
    const MutexLock lock(mutex_);
    add_counts(counts, counts_);
    revision = revision_ += counts.empty() ? 0 : 1;
  }
  if (revision == saved_revision_) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(node.data_directory.write_state_file(kLedgerFileName, copy_ledger().SerializeAsString()));
  saved_revision_ = revision;
  return absl::OkStatus();
}

absl::Status RequestLedger::recover_published_counts(const NodeHandles& node, const std::string& register_name) {
  const LoopHandles& handles = node.loops.front();
  const auto record = wait_for_callback<absl::StatusOr<catalog::RegisterRecord>>(handles.loop, [&](auto on_done) {
    catalog::RegisterClient(handles.loop, handles.router)
        .read_register({kLedgerPartition, register_name}, replication::ReadLevel::kStrong, std::move(on_done));
  });
  TIDEMARK_RETURN_IF_ERROR(record.status());
  cql::KeyspaceCounts initial_counts = *std::exchange(initial_counts_, std::nullopt);
  cql::KeyspaceCounts missing_counts = initial_counts;
  if (UsageLedger published; published.ParseFromString(record->value())) merge_ledger(published, missing_counts);
  for (auto& [keyspace_id, entry] : missing_counts) {
    entry.read_count -= initial_counts[keyspace_id].read_count;
    entry.write_count -= initial_counts[keyspace_id].write_count;
  }
  const MutexLock lock(mutex_);
  add_counts(missing_counts, counts_);
  ++revision_;
  return absl::OkStatus();
}

absl::Status RequestLedger::publish_counts(const NodeHandles& node) {
  const MutexLock register_lock(register_mutex_);
  MutexLock lock(mutex_);
  const bool is_published = revision_ == published_revision_;
  const std::string register_name = fmt::format("{}{:016x}", kLedgerNamePrefix, ledger_id_);
  lock.unlock();
  if (is_published || !node.data_directory.get_format_gate().is_active(format::kFormat5)) return absl::OkStatus();
  if (initial_counts_) TIDEMARK_RETURN_IF_ERROR(recover_published_counts(node, register_name));
  lock.lock();
  const uint64_t revision = revision_;
  const auto ledger = std::make_shared<const UsageLedger>(make_ledger(ledger_id_, counts_));
  lock.unlock();
  catalog::RegisterUpdate update{
      .key = {kLedgerPartition, register_name},
      .updater = [ledger](const auto& current, const auto& /*parent*/) { return merge_register(*ledger, current); }};
  const LoopHandles& handles = node.loops.front();
  const auto result = wait_for_callback<absl::StatusOr<catalog::UpdateResult>>(handles.loop, [&](auto on_done) {
    catalog::RegisterClient(handles.loop, handles.router).update_register(std::move(update), std::move(on_done));
  });
  if (result.ok()) published_revision_ = revision;
  return result.status();
}

UsageLedger RequestLedger::copy_ledger() const {
  const MutexLock lock(mutex_);
  return make_ledger(ledger_id_, counts_);
}

absl::StatusOr<cql::KeyspaceCounts> collect_request_counts(const NodeHandles& node,
                                                           std::vector<uint32_t>& silent_node_ids) {
  LedgersById member_ledgers = fetch_member_ledgers(node, silent_node_ids);
  cql::KeyspaceCounts sums;
  const auto add_ledger = [&](const UsageLedger& ledger) {
    cql::KeyspaceCounts counts;
    merge_ledger(ledger, counts);
    if (const auto member_ledger = member_ledgers.extract(ledger.ledger_id()))
      merge_ledger(member_ledger.mapped(), counts);
    add_counts(counts, sums);
  };
  TIDEMARK_RETURN_IF_ERROR(visit_registers(node, {make_partition_scan(kLedgerPartition, kLedgerNamePrefix)},
                                           replication::ReadLevel::kStrong, [&](const catalog::RegisterRow& row) {
                                             if (UsageLedger ledger; ledger.ParseFromString(row.record.value()))
                                               add_ledger(ledger);
                                           }));
  while (!member_ledgers.empty()) add_ledger(member_ledgers.extract(member_ledgers.begin()).mapped());
  return sums;
}

}  // namespace tidemark::server
