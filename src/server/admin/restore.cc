#include "server/admin/restore.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "backup/row_block.h"
#include "base/concurrent_steps.h"
#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "model/mutation.h"
#include "model/token.h"
#include "server/admin/backup.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

using backup::SchemaChange;
using catalog::Conditional;
using replication::Outcome;

constexpr size_t kConcurrentChangeCount = 16;
// Per request. More would only queue ahead of the tenants' writes, and time out on a slow disk.
constexpr size_t kMaxPendingWriteCount = 512;
constexpr size_t kMaxPendingBytes = size_t{512} << 10;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

absl::Status check_deadline(const NodeHandles& node, ClockMicros deadline_micros) {
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  if (now_micros <= deadline_micros) return absl::OkStatus();
  return absl::DeadlineExceededError("the node is overloaded, or reaches too few replicas to write");
}

absl::Status run_steps_on_loop(net::EventLoop& loop, size_t step_count, size_t max_concurrency,
                               const IndexedStep& step) {
  return wait_for_callback<absl::Status>(
      loop, [&](StatusCallback on_done) { run_steps(step_count, max_concurrency, step, std::move(on_done)); });
}

void apply_change(catalog::Catalog& catalog, const SchemaChange& change, catalog::ChangeCallback on_done) {
  switch (change.change_case()) {
    case SchemaChange::kCreateKeyspace:
      return catalog.create_keyspace(change.create_keyspace(), Conditional::kYes, std::move(on_done));
    case SchemaChange::kReplaceKeyspaceOptions: {
      const catalog::KeyspaceDescriptor& keyspace = change.replace_keyspace_options();
      auto replace_options = [new_options = keyspace.options()](catalog::KeyspaceOptions& options) {
        options = new_options;
        return absl::OkStatus();
      };
      return catalog.alter_keyspace(keyspace.name(), keyspace.keyspace_id(), replace_options, std::move(on_done));
    }
    case SchemaChange::kCreateTable:
      return catalog.create_table(change.create_table(), Conditional::kYes, std::move(on_done));
    case SchemaChange::kCreateRole:
      return catalog.create_role(change.create_role(), Conditional::kYes, std::move(on_done));
    case SchemaChange::kGrantPermissions:
      return catalog.grant_permissions(change.grant_permissions().role_name(), change.grant_permissions().grant(),
                                       std::move(on_done));
    case SchemaChange::CHANGE_NOT_SET:
      on_done(absl::InvalidArgumentError("a schema change is empty or of an unknown kind"));
  }
}

void write_mutation(cql::Database& database, ShardId shard_id, std::string mutation, ClockMicros deadline_micros,
                    Callback<replication::WriteResult> on_done) {
  const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
  if (!is_system_store(header.store_name)) shard_id = get_partition_shard(header.partition_key);
  const std::optional<clock::AssignedVersion> assigned = database.assign_current_version();
  if (!assigned || assigned->version.clock_micros > deadline_micros) return on_done({Outcome::kUnavailable});
  stamp_mutation(mutation, assigned->version);
  database.write_mutation(*assigned, shard_id, std::move(mutation), std::move(on_done));
}

// Writes `mutations`, `window_size` at a time, until one fails, and removes those that were acknowledged.
absl::Status write_mutations(const LoopHandles& handles, ShardId shard_id, std::vector<std::string>& mutations,
                             size_t window_size, ClockMicros deadline_micros) {
  bool has_failed = false;
  const auto write_step = [&](size_t index, StatusCallback on_done) {
    if (has_failed) return on_done(absl::OkStatus());
    write_mutation(handles.database, shard_id, mutations[index], deadline_micros,
                   [&, index, on_done = std::move(on_done)](const replication::WriteResult& result) mutable {
                     const Outcome outcome = result.outcome;
                     if (outcome == Outcome::kSuccess) mutations[index].clear();
                     has_failed |= outcome != Outcome::kSuccess;
                     on_done(outcome == Outcome::kFenced
                                 ? absl::FailedPreconditionError("a table was dropped or truncated meanwhile")
                                 : absl::OkStatus());
                   });
  };
  absl::Status status = run_steps_on_loop(handles.loop, mutations.size(), window_size, write_step);
  std::erase(mutations, std::string());
  return status;
}

size_t compute_window_size(const std::vector<std::string>& mutations) {
  size_t size_bytes = 1;
  for (const std::string& mutation : mutations) size_bytes += mutation.size();
  return std::clamp<size_t>(kMaxPendingBytes * mutations.size() / size_bytes, 1, kMaxPendingWriteCount);
}

}  // namespace

absl::StatusOr<backup::WriteReply> apply_schema_changes(const NodeHandles& node, const backup::ChangeRequest& request) {
  const LoopHandles& handles = node.loops.back();
  TIDEMARK_RETURN_IF_ERROR(run_steps_on_loop(
      handles.loop, request.changes_size(), kConcurrentChangeCount, [&](size_t index, StatusCallback on_done) {
        if (absl::Status status = check_deadline(node, request.deadline_micros()); !status.ok()) return on_done(status);
        apply_change(handles.catalog, request.changes(static_cast<int>(index)), discard_value(std::move(on_done)));
      }));
  return backup::WriteReply();
}

absl::Status write_until_deadline(const NodeHandles& node, ShardId shard_id, std::vector<std::string> mutations,
                                  ClockMicros deadline_micros) {
  const LoopHandles& handles = node.loops[get_loop_index(shard_id, node.loops.size())];
  for (size_t window_size = compute_window_size(mutations);; window_size = (window_size + 1) / 2) {
    TIDEMARK_RETURN_IF_ERROR(check_deadline(node, deadline_micros));
    TIDEMARK_RETURN_IF_ERROR(write_mutations(handles, shard_id, mutations, window_size, deadline_micros));
    if (mutations.empty()) return absl::OkStatus();
    std::this_thread::sleep_for(kRetryDelay);
  }
}

absl::StatusOr<backup::WriteReply> write_row_block(const NodeHandles& node, const backup::WriteRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(request.shard()));
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  // List elements are ordered by the cluster time of their writes, so later appends need a later time.
  if (now_micros < request.block().read_time_micros()) {
    return absl::FailedPreconditionError(fmt::format("the cluster time is {} microseconds behind the backup's",
                                                     request.block().read_time_micros() - now_micros));
  }
  TIDEMARK_ASSIGN_OR_RETURN(backup::BlockMutations block, backup::decode_row_block(request, now_micros));
  TIDEMARK_RETURN_IF_ERROR(write_until_deadline(node, shard_id, std::move(block.mutations), request.deadline_micros()));
  backup::WriteReply reply;
  reply.set_row_count(block.row_count);
  return reply;
}

}  // namespace tidemark::server
