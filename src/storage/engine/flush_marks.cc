#include "storage/engine/flush_marks.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/status_macros.h"
#include "storage/engine/engine_errors.h"
#include "storage/file_system.h"

namespace tidemark::storage {
namespace {

constexpr const char* kCheckpointFileName = "CHECKPOINTS";

// Starts a FLUSHED that was written after CHECKPOINTS, and so cannot exceed the checksummed sequence there. Release 0.3
// parses it as a sign, and writes neither it nor CHECKPOINTS.
constexpr char kCopiedMarkPrefix = '+';

// Returns the sequence in FLUSHED, or zero if the file is missing.
absl::StatusOr<uint64_t> decode_flush_mark(const absl::StatusOr<std::string>& text,
                                           const std::optional<CheckpointCopy>& copy) {
  if (absl::IsNotFound(text.status())) return 0;
  TIDEMARK_RETURN_IF_ERROR(text.status());
  uint64_t sequence = 0;
  if (!absl::SimpleAtoi(*text, &sequence) || !text->ends_with('\n') ||
      (copy && text->starts_with(kCopiedMarkPrefix) && sequence > copy->sequence)) {
    return absl::DataLossError("row store: FLUSHED is damaged");
  }
  return sequence;
}

}  // namespace

absl::StatusOr<uint64_t> read_flushed_sequence(FileSystem& file_system, const std::filesystem::path& directory) {
  const std::string path = directory / FlushMarks::kFlushMarkFileName;
  const absl::StatusOr<std::string> text = convert_read_error(file_system, path, read_file(file_system, path));
  const std::optional<CheckpointCopy> copy =
      decode_checkpoint_copy(read_checksummed_file(file_system, directory / kCheckpointFileName).value_or(""));
  absl::StatusOr<uint64_t> mark = decode_flush_mark(text, copy);
  if (copy) return std::max(copy->sequence, mark.value_or(0));
  return mark;
}

absl::Status FlushMarks::load_marks(uint64_t durable_sequence) {
  FileSystem& file_system = get_posix_file_system();
  const absl::StatusOr<std::string> payload = read_checksummed_file(file_system, directory_ / kCheckpointFileName);
  copy_read_error_ = is_missing_or_damaged(payload.status()) ? absl::OkStatus() : payload.status();
  loaded_copy_ = decode_checkpoint_copy(payload.value_or(""));
  const auto mark = decode_flush_mark(read_file(file_system, directory_ / kFlushMarkFileName), loaded_copy_);
  if (mark.value_or(0) == 0) TIDEMARK_RETURN_IF_ERROR(copy_read_error_);
  if (!mark.ok() && !loaded_copy_) return mark.status();
  is_flush_mark_intact_ = mark.ok();
  const uint64_t flushed_sequence = mark.value_or(durable_sequence);
  const uint64_t recorded_sequence = std::max(flushed_sequence, loaded_copy_ ? loaded_copy_->sequence : 0);
  if (recorded_sequence > durable_sequence) {
    return absl::DataLossError(fmt::format("row store {}: the MANIFEST ends at sequence {}, before the flush of {}",
                                           directory_.string(), durable_sequence, recorded_sequence));
  }
  if (loaded_copy_ && loaded_copy_->sequence < flushed_sequence) loaded_copy_.reset();  // Release 0.3 has flushed.
  return absl::OkStatus();
}

absl::StatusOr<std::string> FlushMarks::get_checkpoint(ShardId shard_id) const {
  if (loaded_copy_) return loaded_copy_->checkpoints[to_underlying(shard_id)];
  TIDEMARK_RETURN_IF_ERROR(copy_read_error_);
  return absl::DataLossError(
      fmt::format("row store: no copy of the checkpoint of shard {} is intact", to_underlying(shard_id)));
}

absl::Status FlushMarks::start_tracking(const CheckpointCopy& copy) {
  tracker_->reset_checkpoints(copy);
  const bool is_current = is_flush_mark_intact_ && loaded_copy_ && loaded_copy_->checkpoints == copy.checkpoints;
  loaded_copy_.reset();
  return is_current || copy.sequence == 0 ? absl::OkStatus() : store_marks(copy.sequence);
}

absl::Status FlushMarks::store_marks(uint64_t sequence) {
  const CheckpointCopy copy{.sequence = sequence, .checkpoints = tracker_->get_checkpoints()};
  TIDEMARK_RETURN_IF_ERROR(write_file(kCheckpointFileName, add_checksum(encode_checkpoint_copy(copy))));
  TIDEMARK_RETURN_IF_ERROR(get_posix_file_system().sync_directory(directory_));
  // An older mark is safe after a crash.
  return write_file(kFlushMarkFileName, fmt::format("{}{}\n", kCopiedMarkPrefix, sequence));
}

absl::Status FlushMarks::write_file(const char* name, std::string_view contents) {
  const std::string path = directory_ / name;
  const std::string temporary_path = path + ".tmp";
  rocksdb::Status status = rocksdb::WriteStringToFile(&environment_, contents, temporary_path, /*should_sync=*/true);
  if (status.ok()) status = environment_.RenameFile(temporary_path, path);
  return convert_engine_status(status);
}

}  // namespace tidemark::storage
