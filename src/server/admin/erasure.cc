#include "server/admin/erasure.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "server/admin/archive.h"
#include "server/admin/backup.h"
#include "server/admin/compaction.h"
#include "server/admin/loop_call.h"
#include "storage/rows/purge_index.h"
#include "storage/rows/record_pieces.h"

namespace tidemark::server {
namespace {

using replication::ReplicaStatus;
using std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kIdleTimeout = std::chrono::minutes(1);
// Purge times are rounded up to 10 s, and the Paxos state of an earlier conditional write lasts 2 s longer.
constexpr ClockMicros kPurgeMarginMicros = 13'000'000;
// Purging trails the closed timestamp by this much.
constexpr ClockMicros kPurgeDelayMicros = 10'000'000;

// Removes deleted data from one node, in the steps of journal/erasure.md. All methods block.
class Eraser {
 public:
  Eraser(const NodeHandles& node, ErasureState& state) : node_(node), state_(state) {}

  // Returns once nothing is left to do, or the command is gone.
  void run_erasure() {
    MutexLock lock(state_.mutex);
    for (bool has_succeeded = true; has_succeeded;) {
      const ClockMicros purge_micros = state_.purge_target_micros;
      const ClockMicros rewrite_micros = state_.rewrite_target_micros;
      const bool purges = state_.purged_micros < purge_micros;
      if (!purges && state_.rewritten_micros >= rewrite_micros) break;
      lock.unlock();
      has_succeeded = purges ? purge_rows(purge_micros + kPurgeMarginMicros) : rewrite_files();
      lock.lock();
      if (has_succeeded && purges) state_.purged_micros = purge_micros;
      if (has_succeeded && !purges) state_.rewritten_micros = rewrite_micros;
    }
    state_.is_running = false;
  }

 private:
  bool purge_rows(ClockMicros time_micros) {
    const auto check_purged = [&](const ReplicaStatus& replica) { return check_purge(replica, time_micros); };
    const auto check_swept = [&](const ReplicaStatus& replica) {
      const ShardId shard_id = replica.shard_id;
      const bool is_scanning = call_store(shard_id, [&](auto& store) { return store.is_scanning_indexes(shard_id); });
      return is_scanning ? absl::UnavailableError("its indexes are being scanned") : absl::OkStatus();
    };
    const auto start_sweep = [&](const ReplicaStatus& replica) {
      const ShardId shard_id = replica.shard_id;
      return call_store(shard_id, [&](auto& store) {
        // A pass that is running may have kept entries before their rows were purged.
        if (store.is_scanning_indexes(shard_id)) return absl::UnavailableError("its indexes are being scanned");
        store.sweep_indexes(shard_id);
        return absl::OkStatus();
      });
    };
    return wait_for_shards(check_purged) && wait_for_shards(start_sweep) &&
           wait_for_shards([&](const ReplicaStatus& replica) { return remove_orphaned_entries(replica.shard_id); }) &&
           wait_for_shards(check_swept);
  }

  // Succeeds once the replica has applied every write up to `time_micros`, and purged what those delete.
  absl::Status check_purge(const ReplicaStatus& replica, ClockMicros time_micros) {
    const ShardId shard_id = replica.shard_id;
    // An idle shard closes timestamps only for a read that waits for them.
    backup::ArchiveReadRequest closure;
    closure.set_shard(to_underlying(shard_id));
    closure.set_min_closed_micros(time_micros + kPurgeDelayMicros);
    const std::string cursor = storage::encode_record_cursor({.key = storage::get_shard_range(shard_id).start});
    closure.add_ranges()->set_start_cursor(cursor);
    closure.mutable_ranges(0)->set_end_cursor(cursor);
    TIDEMARK_ASSIGN_OR_RETURN(const backup::ArchiveReadReply reply, read_closed_records(node_, closure));
    if (reply.is_waiting() || replica.closed_micros < time_micros)
      return absl::UnavailableError("its timestamps are not closed yet");

    using StoreNames = absl::StatusOr<std::vector<StoreName>>;
    TIDEMARK_ASSIGN_OR_RETURN(const auto store_names,
                              wait_for_callback<StoreNames>(get_loop(shard_id).loop, [&](auto on_done) {
                                get_store(shard_id).list_stores(shard_id, std::move(on_done));
                              }));
    const bool has_dropped_rows = call_store(shard_id, [&](auto& store) {
      return std::ranges::any_of(store_names,
                                 [&](const StoreName& name) { return store.is_store_fenced(shard_id, name); });
    });
    if (has_dropped_rows) return absl::UnavailableError("a dropped table is being removed");

    bool has_tombstones = false;
    TIDEMARK_RETURN_IF_ERROR(
        remove_keys(shard_id, [&](storage::RecordSource& source) -> absl::StatusOr<std::vector<std::string>> {
          const auto visit_entry = [&](std::string_view key, std::string_view /*record*/) {
            has_tombstones = storage::read_index_time(key) <= time_micros;
            return false;
          };
          TIDEMARK_RETURN_IF_ERROR(source.scan_records(storage::get_purge_index_range(shard_id, 0),
                                                       storage::ScanDirection::kAscending, visit_entry));
          return std::vector<std::string>();
        }));
    return has_tombstones ? absl::UnavailableError("its tombstones are not purged yet") : absl::OkStatus();
  }

  absl::Status remove_orphaned_entries(ShardId shard_id) {
    set_activity(
        fmt::format("shard {}: the keys of deleted rows with a TTL are being removed", to_underlying(shard_id)));
    for (storage::KeyRange range = storage::get_purge_index_range(shard_id, 0); range.start < range.end;) {
      const MonotonicTime start_time = steady_clock::now();
      TIDEMARK_RETURN_IF_ERROR(
          remove_keys(shard_id, [&](auto& source) { return find_orphaned_entries(source, range); }));
      // The steps share a thread with live writes.
      if (range.start < range.end) std::this_thread::sleep_for(3 * (steady_clock::now() - start_time));
    }
    return absl::OkStatus();
  }

  bool rewrite_files() {
    lifecycle::DataDirectory& directory = node_.data_directory;
    storage::RowStore& store = directory.get_row_store();
    directory.retire_log_segments();
    const auto rewrite = [&] {
      flush_loops(node_);
      set_activity("the table files are being rewritten");
      return store.rewrite_files(
          [&] { return wait_for_retry("the table files are rewritten after the running backups"); });
    };
    std::optional<std::vector<std::string>> old_names;
    const auto check_removed = [&]() -> absl::Status {
      TIDEMARK_ASSIGN_OR_RETURN(std::vector<std::string> names, store.list_unused_files());
      if (old_names)
        std::erase_if(names, [&](const auto& name) { return !std::ranges::binary_search(*old_names, name); });
      old_names = names;
      if (!names.empty()) return absl::UnavailableError(fmt::format("the file {} is still in use", names.front()));
      TIDEMARK_ASSIGN_OR_RETURN(const bool has_log_files, directory.has_retired_log_files());
      const auto get_backlog_bytes = [&] { return directory.get_log(0).get_scratch_space().get_size_bytes(); };
      if (has_log_files || call_on_loop(node_.loops.front().loop, get_backlog_bytes) > 0)
        return absl::UnavailableError("the log is retained until every replica has caught up and flushed");
      TIDEMARK_ASSIGN_OR_RETURN(const bool has_lost_data, directory.has_lost_data());
      return has_lost_data ? absl::UnavailableError("delete lost/ in the data directory") : absl::OkStatus();
    };
    return wait_until(rewrite) && wait_until(check_removed);
  }

  // Repeats `step` for each of the node's replicas until it has succeeded on that replica while it was active.
  bool wait_for_shards(absl::FunctionRef<absl::Status(const ReplicaStatus&)> step) {
    std::set<ShardId> finished_ids;
    return wait_until([&] {
      if (!node_.is_accepting_clients()) return absl::UnavailableError("the node is starting");
      absl::Status first_failure;
      for (const LoopHandles& handles : node_.loops) {
        for (const auto& replica :
             call_on_loop(handles.loop, [&] { return handles.shard_host.get_replica_statuses(); })) {
          if (finished_ids.contains(replica.shard_id)) continue;
          const bool is_active = replica.phase == replication::ReplicaPhase::kActive && !replica.is_receiving_snapshot;
          const absl::Status status = is_active ? step(replica) : absl::UnavailableError("it is not current");
          if (status.ok()) finished_ids.insert(replica.shard_id);
          first_failure.Update({status.code(), fmt::format("shard {}: {}", to_underlying(replica.shard_id),
                                                           std::string(status.message()))});
        }
      }
      return first_failure;
    });
  }

  bool wait_until(absl::FunctionRef<absl::Status()> step) {
    for (absl::Status status = step(); !status.ok(); status = step()) {
      if (!wait_for_retry(std::string(status.message()))) return false;
    }
    return true;
  }

  // Returns false if the command is gone.
  bool wait_for_retry(std::string reason) {
    set_activity(std::move(reason));
    std::this_thread::sleep_for(kPollInterval);
    // Purging and the release of the log follow flushes.
    if (++wait_count_ % 4 == 0) flush_loops(node_);
    const MutexLock lock(state_.mutex);
    return steady_clock::now() < state_.request_time + kIdleTimeout;
  }

  void set_activity(std::string activity) {
    const MutexLock lock(state_.mutex);
    state_.activity = std::move(activity);
  }

  absl::Status remove_keys(ShardId shard_id, storage::StoreHandle::KeySelector select_keys) {
    const bool has_succeeded = wait_for_callback<bool>(get_loop(shard_id).loop, [&](auto on_done) {
      get_store(shard_id).remove_local_keys(shard_id, std::move(select_keys), std::move(on_done));
    });
    return has_succeeded ? absl::OkStatus() : absl::UnavailableError("it is damaged");
  }

  template <typename Function>
  std::invoke_result_t<Function, storage::StoreHandle&> call_store(ShardId shard_id, Function function) {
    return call_on_loop(get_loop(shard_id).loop, [&] { return function(get_store(shard_id)); });
  }

  [[nodiscard]] const LoopHandles& get_loop(ShardId shard_id) const {
    return node_.loops[get_loop_index(shard_id, node_.loops.size())];
  }

  [[nodiscard]] storage::StoreHandle& get_store(ShardId shard_id) const {
    return node_.data_directory.get_replica_store(get_loop_index(shard_id, node_.loops.size()));
  }

  const NodeHandles& node_;
  ErasureState& state_;
  uint64_t wait_count_ = 0;
};

}  // namespace

absl::StatusOr<ErasureReply> handle_erasure_request(const NodeHandles& node, const ErasureRequest& request,
                                                    ErasureState& state) {
  if (!node.data_directory.get_format_gate().is_active(format::kFormat5))
    return absl::FailedPreconditionError("erase needs format 5; run 'tidemark upgrade finalize' first");
  ErasureReply reply;
  reply.set_node_id(to_underlying(node.config.node_id));
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  reply.set_clock_micros(now_micros);
  const ClockMicros time_micros = request.time_micros();
  if (time_micros > now_micros + kPurgeMarginMicros)
    return absl::InvalidArgumentError(fmt::format("time_micros={} is in the future", time_micros));

  const MutexLock lock(state.mutex);
  state.request_time = steady_clock::now();
  state.purge_target_micros = std::max(state.purge_target_micros, time_micros);
  if (request.rewrites_files()) state.rewrite_target_micros = std::max(state.rewrite_target_micros, time_micros);
  if ((request.rewrites_files() ? state.rewritten_micros : state.purged_micros) >= time_micros) return reply;
  if (!std::exchange(state.is_running, true)) {
    state.activity = "it is starting";
    std::thread([&node, state = state.shared_from_this()] { Eraser(node, *state).run_erasure(); }).detach();
  }
  reply.set_activity(state.activity);
  return reply;
}

}  // namespace tidemark::server
