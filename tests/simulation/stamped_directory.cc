#include "simulation/stamped_directory.h"

#include "base/status_macros.h"
#include "cluster/membership.h"
#include "server/startup/stored_record.h"
#include "storage/engine/flush_marks.h"
#include "storage/log/log_recovery.h"

namespace tidemark::simulation {
namespace {

constexpr const char* kTableFileName = "000001.sst";
constexpr storage::LogOptions kLogOptions{
    .min_segment_bytes = 16 << 10, .max_segment_bytes = 16 << 10, .zero_fill_bytes = 0};

StoreName make_store_name(WriteId write_id) { return {.table_id = kFirstUserTableId + write_id}; }

}  // namespace

absl::Status StampedDirectory::open_parts(const server::StartupPlan& plan, uint32_t boot_id) {
  TIDEMARK_RETURN_IF_ERROR(file_system_.create_directory(path_));
  TIDEMARK_RETURN_IF_ERROR(file_system_.sync_directory("/"));
  TIDEMARK_ASSIGN_OR_RETURN(const auto manifest, layout_.read_supported_manifest());
  if (!manifest) {
    TIDEMARK_RETURN_IF_ERROR(layout_.begin_initialization(format::make_manifest(plan.record.active_format())));
  }
  TIDEMARK_RETURN_IF_ERROR(layout_.prepare_contents(plan.new_disk_id, [this] {
    return storage::replace_file(file_system_, layout_.get_rows_path(), kTableFileName, "0");
  }));
  TIDEMARK_ASSIGN_OR_RETURN(
      journal_, lifecycle::LifecycleJournal::open_journal(file_system_, layout_.get_journal_path(),
                                                          {.log = kLogOptions, .compaction_slack_bytes = 32 << 10}));
  TIDEMARK_ASSIGN_OR_RETURN(
      log_, storage::SegmentedLog::open_log(file_system_, layout_.get_log_path(), boot_id, kLogOptions));
  stamp_writer_ = std::make_unique<lifecycle::StampWriter>(file_system_, path_, plan.owner, *log_, *journal_);
  TIDEMARK_RETURN_IF_ERROR(stamp_writer_->write_stamps());
  TIDEMARK_RETURN_IF_ERROR(
      write_missing_state_file(server::kNodeIdFileName, std::to_string(to_underlying(plan.owner.node_id))));
  TIDEMARK_RETURN_IF_ERROR(write_missing_state_file(cluster::kRecordFileName, plan.record.SerializeAsString()));
  if (plan.record.founding_id() != 0) {
    TIDEMARK_RETURN_IF_ERROR(stamp_writer_->record_founding_id(plan.record.founding_id()));
  }
  return load_writes();
}

absl::Status StampedDirectory::load_writes() {
  TIDEMARK_ASSIGN_OR_RETURN(const std::string rows,
                            storage::read_file(file_system_, layout_.get_rows_path() + "/" + kTableFileName));
  flushed_id_ = std::stoul(rows);
  return storage::read_closed_log(file_system_, layout_.get_log_path(), [this](const LogBatch& batch) {
    const WriteId write_id = logged_ids_.emplace_back(std::stoul(batch.data));
    if (write_id > flushed_id_) journal_->record_create_intent(make_store_name(write_id));
    return absl::OkStatus();
  });
}

absl::Status StampedDirectory::write_missing_state_file(const std::string& name, const std::string& contents) {
  if (storage::read_checksummed_file(file_system_, layout_.get_state_path() + "/" + name).ok()) return absl::OkStatus();
  return storage::replace_file(file_system_, layout_.get_state_path(), name, storage::add_checksum(contents));
}

absl::Status StampedDirectory::append_write(WriteId write_id) {
  const std::string batch = std::to_string(write_id);
  TIDEMARK_RETURN_IF_ERROR(log_->write_group({&batch, 1}).status());
  logged_ids_.push_back(write_id);
  journal_->record_create_intent(make_store_name(write_id));
  return absl::OkStatus();
}

absl::Status StampedDirectory::flush_rows() {
  if (flushed_id_ == get_last_id()) return absl::OkStatus();
  const std::string rows_path = layout_.get_rows_path();
  TIDEMARK_RETURN_IF_ERROR(sync_journal());
  TIDEMARK_RETURN_IF_ERROR(stamp_writer_->prepare_flush());
  flushed_id_ = get_last_id();
  TIDEMARK_RETURN_IF_ERROR(storage::replace_file(file_system_, rows_path, kTableFileName, std::to_string(flushed_id_)));
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t sequence, storage::read_flushed_sequence(file_system_, rows_path));
  TIDEMARK_RETURN_IF_ERROR(
      storage::replace_file(file_system_, rows_path, "FLUSHED", std::to_string(sequence + 1) + "\n"));
  TIDEMARK_RETURN_IF_ERROR(stamp_writer_->record_flush());
  TIDEMARK_RETURN_IF_ERROR(log_->release_before(log_->get_end_position()));
  return log_->remove_spare_segments(0);
}

absl::Status StampedDirectory::prepare_exit() {
  TIDEMARK_RETURN_IF_ERROR(log_->seal_last_group());
  TIDEMARK_RETURN_IF_ERROR(sync_journal());
  return stamp_writer_->write_stamps();
}

bool StampedDirectory::is_journaled(WriteId write_id) const {
  return journal_->get_state(make_store_name(write_id)).creation != lifecycle::CreationState::kAbsent;
}

}  // namespace tidemark::simulation
