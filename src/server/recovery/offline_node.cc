#include "server/recovery/offline_node.h"

#include <fmt/format.h>

#include <filesystem>
#include <future>

#include "base/status_macros.h"
#include "cluster/membership.h"
#include "lifecycle/data_directory.h"
#include "lifecycle/directory_layout.h"
#include "lifecycle/directory_lock.h"
#include "lifecycle/directory_survey.h"
#include "lifecycle/renewed_disk_id.h"
#include "server/disk_identity.h"

namespace tidemark::server {
namespace {

// The node's surroundings: no peer answers, and no unfinished batch permits a closed timestamp.
class Isolation final : public Transport, public replication::IntentSource {
 public:
  bool send_message(const Route& /*route*/, std::string_view /*message*/) override { return false; }
  LinkStatus get_link_status(NodeId /*node_id*/) override { return {.state = LinkState::kDown}; }
  [[nodiscard]] std::optional<ClockMicros> get_closure_limit(std::string_view /*mutation*/) const override { return 0; }
  void find_closure_limit(ShardId /*shard_id*/, ClockMicros first_micros, ClockMicros /*last_micros*/,
                          Callback<ClockMicros> on_done) override {
    on_done(first_micros);
  }
};

absl::Status copy_directory(const std::string& source, const std::string& target) {
  namespace fs = std::filesystem;
  std::error_code error;
  fs::create_directory(target, error);
  if (!error) {
    for (const fs::directory_entry& entry : fs::directory_iterator(source, error)) {
      const fs::path name = entry.path().filename();
      if (!error && name != "lost" && name != "lost+found")
        fs::copy(entry, target / name, fs::copy_options::recursive, error);
    }
  }
  if (!error) return absl::OkStatus();
  return absl::ErrnoToStatus(error.value(), fmt::format("cannot copy {} to {}", source, target));
}

absl::StatusOr<cluster::ClusterRecord> read_record(const lifecycle::DirectoryLayout& layout) {
  const std::string path = layout.get_state_path() + "/" + cluster::kRecordFileName;
  TIDEMARK_ASSIGN_OR_RETURN(const std::string bytes, read_checksummed_file(storage::get_posix_file_system(), path));
  return cluster::decode_record(bytes);
}

// `source_directory` is the node's own, whose stamps opening `log` has not replaced.
LogEnd check_log_end(const std::string& source_directory, const std::vector<DurableMark>& marks, const Log& log) {
  if (!std::ranges::all_of(marks, [&](DurableMark mark) { return log.contains_mark(mark); })) return LogEnd::kTruncated;
  const auto stamp = lifecycle::read_stamp(storage::get_posix_file_system(), source_directory + "/log");
  if (!stamp.ok()) return LogEnd::kUnverified;
  const auto [boot_id, position] = stamp->log_mark;
  const bool is_end_stamped = !log.contains_mark({boot_id, position + 1});
  return is_end_stamped || std::ranges::count(marks, boot_id, &DurableMark::boot_id) > 0 ? LogEnd::kComplete
                                                                                         : LogEnd::kUnverified;
}

class ScratchNode final : public OfflineNode {
 public:
  ScratchNode() = default;
  ScratchNode(const ScratchNode&) = delete;
  ScratchNode& operator=(const ScratchNode&) = delete;
  ~ScratchNode() override {
    if (loop_) loop_->stop_thread();
  }

  absl::Status open_directory(const std::string& source_directory, const std::string& path,
                              const lifecycle::DirectorySurvey& survey, RecordFetcher fetch_record) {
    const lifecycle::DirectoryOwner& owner = *survey.owner;
    lifecycle::DirectoryLayout layout(storage::get_posix_file_system(), path);
    const auto stored_record = read_record(layout);
    if (!survey.manifest_damage.empty()) {
      const format::FormatVersion format = stored_record.ok() ? stored_record->active_format() : format::kNewestFormat;
      TIDEMARK_RETURN_IF_ERROR(format::check_manifest({.active_format = format}));
      TIDEMARK_RETURN_IF_ERROR(layout.write_manifest(format::make_manifest(format)));
    }
    TIDEMARK_ASSIGN_OR_RETURN(loop_, net::EventLoop::create_loop());
    lifecycle::DataDirectoryOptions options{.path = path, .owner = owner};
    options.row_store.on_failure = [](const absl::Status& /*failure*/) {};  // Every later read fails.
    const lifecycle::LoopBinding binding{*loop_, [this](Task task) { loop_->post_task(std::move(task)); }};
    TIDEMARK_ASSIGN_OR_RETURN(directory_, lifecycle::DataDirectory::open_directory(std::move(options), {binding}));
    const Log& log = directory_->get_log(0);
    TIDEMARK_ASSIGN_OR_RETURN(const uint64_t disk_id, lifecycle::load_disk_id(*directory_, log.get_disk_id()));
    boot_history_ = read_boot_history(source_directory, owner.cluster_id, disk_id);
    log_end_ = check_log_end(source_directory, boot_history_.marks, log);
    record_.set_cluster_id(owner.cluster_id);
    if (stored_record.ok()) record_ = *stored_record;
    std::optional<RegionIndex> region = find_region(owner.node_id);
    if (!region && !stored_record.ok()) {
      TIDEMARK_ASSIGN_OR_RETURN(record_, fetch_record());
      if (record_.cluster_id() != owner.cluster_id)
        return absl::FailedPreconditionError("--admin and --data-directory belong to different clusters");
      region = find_region(owner.node_id);
    }
    if (region) return replay_log(owner.node_id, *region, disk_id);
    return absl::FailedPreconditionError(
        fmt::format("neither the cluster record nor a copy names the region of node {}", to_underlying(owner.node_id)));
  }

  [[nodiscard]] const cluster::ClusterRecord& get_record() const override { return record_; }
  [[nodiscard]] const std::vector<replication::proto::CopyReport>& get_copies() const override { return copies_; }
  [[nodiscard]] const std::vector<uint32_t>& get_incomplete_shard_ids() const override { return incomplete_ids_; }
  [[nodiscard]] LogEnd get_log_end() const override { return log_end_; }
  CopyAccess get_access() override { return make_copy_access(*loop_, *host_, directory_->get_replica_store(0)); }

  absl::StatusOr<bool> accept_damage(ShardId shard_id) override {
    const CopyAccess access = get_access();
    for (bool has_damage = false;; has_damage = true) {
      CopyTasks tasks;
      tasks.add_tasks()->set_shard_id(to_underlying(shard_id));
      TIDEMARK_RETURN_IF_ERROR(retry_store_reads([&] { return scan_copies(access, tasks, [] { return false; }); }));
      if (tasks.unreadable_shard_ids().empty()) return has_damage;
      access.run_operation([&](Task on_done) { access.store.accept_damage(shard_id, std::move(on_done)); });
    }
  }

 private:
  // A removed node has stored a record without itself, and then the checkpoints name its region.
  std::optional<RegionIndex> find_region(NodeId node_id) {
    if (const cluster::Member* member = find_member(record_, node_id))
      return static_cast<RegionIndex>(member->region());
    for (size_t index = 0; index < kShardCount; ++index) {
      replication::proto::ShardState state;
      if (!state.ParseFromString(directory_->get_replica_store(0).get_checkpoint(static_cast<ShardId>(index))))
        continue;
      const auto& holders = state.holders();
      const auto own = std::ranges::find(holders, to_underlying(node_id), &replication::proto::Holder::node_id);
      if (own != holders.end()) return static_cast<RegionIndex>(own - holders.begin());
    }
    return std::nullopt;
  }

  absl::Status replay_log(NodeId node_id, RegionIndex region, uint64_t disk_id) {
    Log& log = directory_->get_log(0);
    evidence_.emplace(boot_record_, /*directory_id=*/0, disk_id, log);
    const auto report_failure = [this](const std::string& reason) { replay_.set_value(absl::DataLossError(reason)); };
    // The replay of a complete copy does not depend on its assignment.
    std::map<ShardId, replication::ShardAssignment> assignments;
    for (size_t index = 0; index < kShardCount; ++index) {
      const auto shard_id = static_cast<ShardId>(index);
      assignments[shard_id] =
          record_.shards().empty() ? replication::ShardAssignment() : get_assignment(record_, shard_id);
    }
    host_ = replication::ShardHost::create_host({.node_id = node_id,
                                                 .region = region,
                                                 .scheduler = *loop_,
                                                 .transport = isolation_,
                                                 .log = log,
                                                 .store = directory_->get_replica_store(0),
                                                 .disk_evidence = *evidence_,
                                                 .read_clock = [] { return std::nullopt; },
                                                 .report_lost_disk = report_failure,
                                                 .report_old_disk = report_failure,
                                                 .format_gate = directory_->get_format_gate()},
                                                assignments);
    host_->register_intent_source(isolation_);
    loop_->start_thread("export");
    loop_->post_task([this] { host_->start_recovery([this] { replay_.set_value(absl::OkStatus()); }); });
    TIDEMARK_RETURN_IF_ERROR(replay_.get_future().get());
    loop_->run_task_and_wait([this] {
      for (replication::proto::CopyReport& copy : host_->get_copy_reports()) {
        if (!copy.is_joined()) continue;
        host_->apply_logged_entries(static_cast<ShardId>(copy.shard_id()));
        if (boot_history_.truncated_shards[copy.shard_id()]) log_end_ = LogEnd::kTruncated;
        copies_.push_back(std::move(copy));
      }
    });
    for (const auto& [shard_id, assignment] : assignments) {
      const bool is_assigned = assignment.placement[region] == node_id || assignment.incoming[region] == node_id;
      if (is_assigned &&
          std::ranges::count(copies_, to_underlying(shard_id), &replication::proto::CopyReport::shard_id) == 0)
        incomplete_ids_.push_back(to_underlying(shard_id));
    }
    return absl::OkStatus();
  }

  std::unique_ptr<net::EventLoop> loop_;
  std::unique_ptr<lifecycle::DataDirectory> directory_;
  cluster::ClusterRecord record_;
  BootHistory boot_history_;
  LogEnd log_end_ = LogEnd::kUnverified;
  Isolation isolation_;
  replication::BootRecord boot_record_;
  std::optional<replication::DiskEvidence> evidence_;
  std::promise<absl::Status> replay_;
  std::unique_ptr<replication::ShardHost> host_;
  std::vector<replication::proto::CopyReport> copies_;
  std::vector<uint32_t> incomplete_ids_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<OfflineNode>> OfflineNode::open_node(const std::string& data_directory,
                                                                    const std::string& scratch_directory,
                                                                    RecordFetcher fetch_record) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto lock, lifecycle::DirectoryLock::lock_directory(data_directory));
  TIDEMARK_ASSIGN_OR_RETURN(const lifecycle::DirectorySurvey survey,
                            lifecycle::survey_directory(storage::get_posix_file_system(), data_directory));
  if (!survey.inconsistency.empty())
    return absl::FailedPreconditionError(fmt::format("in {}, {}", data_directory, survey.inconsistency));
  if (!survey.has_data || !survey.owner)
    return absl::FailedPreconditionError(fmt::format("{} holds no data of a node", data_directory));
  TIDEMARK_RETURN_IF_ERROR(copy_directory(data_directory, scratch_directory));
  auto node = std::make_unique<ScratchNode>();
  TIDEMARK_RETURN_IF_ERROR(node->open_directory(data_directory, scratch_directory, survey, fetch_record));
  return node;
}

}  // namespace tidemark::server
