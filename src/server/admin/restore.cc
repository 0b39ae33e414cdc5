#include "server/admin/restore.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <thread>

#include "backup/row_block.h"
#include "backup/timeouts.h"
#include "base/concurrent_steps.h"
#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "catalog/restore_mark.h"
#include "model/mutation.h"
#include "model/token.h"
#include "server/admin/backup.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

using backup::SchemaChange;
using catalog::Conditional;
using catalog::RestorePhase;
using replication::Outcome;
using std::chrono::steady_clock;

constexpr size_t kConcurrentChangeCount = 16;
// Per request. More would only queue ahead of the tenants' writes, and time out on a slow disk.
constexpr size_t kMaxPendingWriteCount = 512;
constexpr size_t kMaxPendingBytes = size_t{512} << 10;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);
// How long writes start with one version. Replicas refuse it once it is older than their closed timestamp lag.
constexpr Duration kRoundDuration = std::chrono::seconds(2);
// A request that has made progress returns after this time.
constexpr Duration kPartialWriteDuration = std::chrono::seconds(5);

constexpr ClockMicros count_micros(Duration duration) { return duration / std::chrono::microseconds(1); }

// Makes the catalog refuse a change that would undo a later DROP, REVOKE or ALTER.
class RestoreStatement final : public catalog::Statement {
 public:
  explicit RestoreStatement(ClockMicros start_micros) : start_micros_(start_micros) {}

  std::optional<ClockMicros> find_start_micros() override { return start_micros_; }
  [[nodiscard]] Duration get_age() const override { return steady_clock::now() - arrival_time_; }
  [[nodiscard]] bool is_delayed() const override { return true; }
  [[nodiscard]] bool is_size_limited() const override { return false; }
  void rule_out_store_writes(const StoreName& /*store_name*/, ClockMicros /*max_micros*/,
                             Callback<bool> on_done) override {
    on_done(false);
  }

 private:
  ClockMicros start_micros_;
  MonotonicTime arrival_time_ = steady_clock::now();
};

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

absl::Status make_phase_error(const std::string& keyspace_name) {
  return absl::AbortedError(
      fmt::format("the keyspace {} was dropped, altered, or completed by another run of this restore", keyspace_name));
}

// Yields Aborted unless the keyspace is in `phase`.
void check_guard(catalog::Catalog& catalog, const backup::KeyspaceGuard& guard, RestorePhase phase,
                 StatusCallback on_done) {
  catalog.load_keyspace(
      guard.name(), catalog::Freshness::kStrong,
      [guard, phase, on_done = std::move(on_done)](const absl::StatusOr<catalog::KeyspacePointer>& keyspace) mutable {
        if (!keyspace.ok() && !absl::IsNotFound(keyspace.status())) return on_done(keyspace.status());
        const bool is_in_phase = keyspace.ok() && (*keyspace)->descriptor.keyspace_id() == guard.keyspace_id() &&
                                 get_restore_mark((*keyspace)->descriptor.options()).phase == phase;
        on_done(is_in_phase ? check_restore_resumable(guard.name(), (*keyspace)->descriptor.options())
                            : make_phase_error(guard.name()));
      });
}

absl::Status advance_phase(const catalog::KeyspaceDescriptor& requested, catalog::KeyspaceOptions& options) {
  const auto [phase, restore_id] = get_restore_mark(options);
  catalog::RestoreMark next_mark = get_restore_mark(requested.options());
  if (phase == RestorePhase::kNone) return make_phase_error(requested.name());
  TIDEMARK_RETURN_IF_ERROR(check_restore_resumable(requested.name(), options));
  // The command finishes a keyspace by sending it without a mark.
  if (next_mark.phase == RestorePhase::kNone) next_mark = {RestorePhase::kFinished, restore_id};
  if (phase >= next_mark.phase) return absl::OkStatus();
  set_restore_mark(options, next_mark);
  // A restore that release 0.4 began has lifted the quota of its loading keyspace.
  if (phase == RestorePhase::kLoading && options.max_table_count() == UINT32_MAX) {
    options.clear_max_table_count();
    if (requested.options().has_max_table_count()) options.set_max_table_count(requested.options().max_table_count());
  }
  return absl::OkStatus();
}

void apply_change(catalog::Catalog& catalog, const SchemaChange& change, const catalog::StatementPointer& statement,
                  catalog::ChangeCallback on_done) {
  switch (change.change_case()) {
    case SchemaChange::kCreateKeyspace:
      return catalog.create_keyspace(change.create_keyspace(), Conditional::kYes, std::move(on_done), statement);
    case SchemaChange::kReplaceKeyspaceOptions: {
      const catalog::KeyspaceDescriptor& keyspace = change.replace_keyspace_options();
      return catalog.alter_keyspace(keyspace.name(), keyspace.keyspace_id(), std::bind_front(advance_phase, keyspace),
                                    std::move(on_done));
    }
    case SchemaChange::kCreateTable:
      return catalog.create_table(change.create_table(), Conditional::kYes, std::move(on_done), statement);
    case SchemaChange::kCreateRole:
      return catalog.create_role(change.create_role(), Conditional::kYes, std::move(on_done), statement);
    case SchemaChange::kGrantPermissions:
      return catalog.grant_permissions(change.grant_permissions().role_name(), change.grant_permissions().grant(),
                                       std::move(on_done), statement);
    case SchemaChange::kMakeSuperuser: {
      const auto make_superuser = [](catalog::RoleDescriptor& role) {
        role.set_is_superuser(true);
        return absl::OkStatus();
      };
      return catalog.alter_role(change.make_superuser(), make_superuser, std::move(on_done), statement);
    }
    case SchemaChange::CHANGE_NOT_SET:
      on_done(absl::InvalidArgumentError("a schema change is empty or of an unknown kind"));
  }
}

// Writes the nonempty `mutations`, `window_size` at a time, until one fails or kRoundDuration has passed, and clears
// those that were acknowledged. A failure halves `window_size`. Returns the number of leading ones that are now empty.
absl::StatusOr<size_t> write_round(const LoopHandles& handles, ShardId shard_id, std::span<std::string> mutations,
                                   const Version& version, size_t& window_size) {
  const MonotonicTime end_time = steady_clock::now() + kRoundDuration;
  bool has_failed = false;
  const auto write_step = [&](size_t index, StatusCallback on_done) {
    if (has_failed || mutations[index].empty() || steady_clock::now() > end_time) return on_done(absl::OkStatus());
    stamp_mutation(mutations[index], version);
    const MutationHeader header = read_mutation_header(mutations[index]).value_or(MutationHeader{});
    handles.router.write_mutation(
        is_system_store(header.store_name) ? shard_id : get_partition_shard(header.partition_key),
        {mutations[index], version.clock_micros},
        [&, index, on_done = std::move(on_done)](const replication::WriteResult& result) mutable {
          const Outcome outcome = result.outcome;
          if (outcome == Outcome::kSuccess) mutations[index].clear();
          has_failed |= outcome != Outcome::kSuccess;
          on_done(outcome == Outcome::kFenced
                      ? absl::FailedPreconditionError("a table was dropped or truncated meanwhile")
                      : absl::OkStatus());
        });
  };
  TIDEMARK_RETURN_IF_ERROR(run_steps_on_loop(handles.loop, mutations.size(), window_size, write_step));
  if (has_failed) {
    window_size = (window_size + 1) / 2;
    std::this_thread::sleep_for(kRetryDelay);
  }
  return static_cast<size_t>(std::ranges::find_if_not(mutations, &std::string::empty) - mutations.begin());
}

absl::StatusOr<backup::WriteReply> make_write_reply(const absl::Status& status) {
  if (!status.ok() && !absl::IsAborted(status)) return status;
  backup::WriteReply reply;
  reply.set_refusal(std::string(status.message()));
  return reply;
}

// Returns a version below that of every write that clients can make to the keyspaces of `request`.
absl::StatusOr<Version> choose_row_version(const NodeHandles& node, const LoopHandles& handles,
                                           const backup::WriteRequest& request) {
  TIDEMARK_RETURN_IF_ERROR(check_deadline(node, request.deadline_micros()));
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  TIDEMARK_RETURN_IF_ERROR(run_steps_on_loop(handles.loop, request.guards_size(), kMaxPendingWriteCount,
                                             [&](size_t index, StatusCallback on_done) {
                                               check_guard(handles.catalog, request.guards(static_cast<int>(index)),
                                                           RestorePhase::kLoading, std::move(on_done));
                                             }));
  return Version{.clock_micros = now_micros - count_micros(backup::kRestoredVersionAge)};
}

size_t compute_window_size(const std::vector<std::string>& mutations) {
  size_t size_bytes = 1;
  for (const std::string& mutation : mutations) size_bytes += mutation.size();
  return std::clamp<size_t>(kMaxPendingBytes * mutations.size() / size_bytes, 1, kMaxPendingWriteCount);
}

}  // namespace

absl::StatusOr<ClockMicros> get_send_time(const NodeHandles& node, ClockMicros deadline_micros) {
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  if (deadline_micros <= count_micros(backup::kRequestDeadline)) return now_micros;
  return std::min(now_micros, deadline_micros - count_micros(backup::kRequestDeadline));
}

absl::StatusOr<backup::WriteReply> apply_schema_changes(const NodeHandles& node, const backup::ChangeRequest& request) {
  const LoopHandles& handles = node.loops.back();
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros send_micros, get_send_time(node, request.deadline_micros()));
  const auto statement = std::make_shared<RestoreStatement>(send_micros);
  const auto run_change = [&](size_t index, StatusCallback on_done) {
    const SchemaChange& change = request.changes(static_cast<int>(index));
    auto on_checked = [&, on_done = std::move(on_done)](absl::Status status) mutable {
      status.Update(check_deadline(node, request.deadline_micros()));
      if (!status.ok()) return on_done(status);
      apply_change(handles.catalog, change, statement, discard_value(std::move(on_done)));
    };
    if (!change.has_guard()) return on_checked(absl::OkStatus());
    check_guard(handles.catalog, change.guard(),
                change.has_create_table() ? RestorePhase::kLoading : RestorePhase::kLoaded, std::move(on_checked));
  };
  return make_write_reply(run_steps_on_loop(handles.loop, request.changes_size(), kConcurrentChangeCount, run_change));
}

absl::Status write_until_deadline(const NodeHandles& node, ShardId shard_id, std::vector<std::string> mutations,
                                  const Version& version, ClockMicros deadline_micros) {
  const LoopHandles& handles = node.loops[get_loop_index(shard_id, node.loops.size())];
  size_t window_size = compute_window_size(mutations);
  for (size_t written_count = 0; written_count < mutations.size();) {
    TIDEMARK_RETURN_IF_ERROR(check_deadline(node, deadline_micros));
    TIDEMARK_ASSIGN_OR_RETURN(written_count, write_round(handles, shard_id, mutations, version, window_size));
  }
  return absl::OkStatus();
}

absl::StatusOr<backup::WriteReply> write_row_block(const NodeHandles& node, const backup::WriteRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(request.shard()));
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  // List elements are ordered by the cluster time of their writes, so later appends need a later time.
  if (now_micros < request.block().read_time_micros()) {
    return absl::UnavailableError(fmt::format("the cluster time is {} microseconds behind the backup's",
                                              request.block().read_time_micros() - now_micros));
  }
  TIDEMARK_ASSIGN_OR_RETURN(backup::BlockMutations block, backup::decode_row_block(request, now_micros));
  const LoopHandles& handles = node.loops[get_loop_index(shard_id, node.loops.size())];
  const MonotonicTime return_time = steady_clock::now() + kPartialWriteDuration;
  backup::WriteReply reply;
  reply.set_row_count(block.row_count);
  reply.set_first_row_hash(block.first_row_hash);
  reply.set_last_row_hash(block.last_row_hash);
  size_t window_size = compute_window_size(block.mutations);
  for (size_t written_count = 0; written_count < block.mutations.size();) {
    if (request.has_start_offset() && written_count > 0 && steady_clock::now() > return_time) {
      reply.set_next_offset(block.offsets[written_count]);
      break;
    }
    const absl::StatusOr<Version> version = choose_row_version(node, handles, request);
    if (!version.ok()) return make_write_reply(version.status());
    TIDEMARK_ASSIGN_OR_RETURN(written_count, write_round(handles, shard_id, block.mutations, *version, window_size));
  }
  return reply;
}

}  // namespace tidemark::server
