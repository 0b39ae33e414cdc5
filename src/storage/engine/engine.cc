#include "storage/engine/engine.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <rocksdb/listener.h>

#include <thread>

#include "base/status_macros.h"
#include "storage/engine/engine_options.h"
#include "storage/engine/record_converter.h"

namespace tidemark::storage {
namespace {

constexpr std::chrono::milliseconds kStallRetryInterval{2};

// Holds the highest flushed sequence. RocksDB opens a truncated MANIFEST without an error, as an older state.
constexpr const char* kFlushMarkFileName = "FLUSHED";

constexpr std::string_view kStagedFilePrefix = "STAGED-";

absl::Status convert_error(const rocksdb::Status& status) {
  const std::string message = fmt::format("row store: {}", status.ToString());
  const bool is_data_loss = status.IsCorruption() || status.IsNotFound() || status.IsPathNotFound();
  return is_data_loss ? absl::DataLossError(message) : absl::InternalError(message);
}

}  // namespace

class Engine::Listener final : public rocksdb::EventListener {
 public:
  explicit Listener(Engine& engine) : engine_(engine) {}

  // RocksDB calls this after it has selected the memtables to flush.
  void OnFlushBegin(rocksdb::DB* /*database*/, const rocksdb::FlushJobInfo& /*flush*/) override {
    if (engine_.options_.before_flush) engine_.options_.before_flush();
  }

  // RocksDB calls this after it has synced the MANIFEST, in the order of the memtables.
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& flush) override {
    engine_.store_flush_mark(flush.largest_seqno);
    engine_.advance_durable_sequence(flush.largest_seqno);
    engine_.update_pressure(*database);
  }

  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& /*compaction*/) override {
    engine_.update_pressure(*database);
  }

  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    engine_.fail_engine(convert_error(*status));
  }

  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* recovers_automatically) override {
    *recovers_automatically = false;
  }

 private:
  Engine& engine_;
};

absl::StatusOr<std::unique_ptr<Engine>> Engine::open_engine(RowStoreOptions options) {
  auto engine = std::make_unique<Engine>(std::move(options));
  TIDEMARK_RETURN_IF_ERROR(engine->open_database());
  return engine;
}

Engine::Engine(RowStoreOptions options)
    : options_(std::move(options)),
      budget_(options_.memory_budget_bytes, options_.loop_count),
      file_system_(std::make_shared<EngineFileSystem>(options_.file_system ? options_.file_system
                                                                           : rocksdb::FileSystem::Default())),
      environment_(rocksdb::NewCompositeEnv(file_system_)) {}

void Engine::begin_closing() {
  is_closing_ = true;
  file_system_->stop_retries();
}

Engine::~Engine() {
  begin_closing();
  flush_thread_.stop_threads();
  database_.reset();
}

absl::Status Engine::open_database() {
  const std::filesystem::path current_file = options_.directory / "CURRENT";
  if (environment_->FileExists(current_file).IsNotFound() &&
      (!options_.creates_if_missing || environment_->FileExists(options_.directory / kFlushMarkFileName).ok())) {
    return absl::DataLossError(fmt::format("row store: {} is missing", current_file.string()));
  }
  if (const rocksdb::Status status = file_system_->retry_while_full(
          [&] { return file_system_->CreateDirIfMissing(options_.directory, {}, nullptr); });
      !status.ok()) {
    return convert_error(status);
  }
  rocksdb::Options options = make_engine_options(budget_, options_.loop_count);
  options.create_if_missing = options_.creates_if_missing;
  options.compaction_filter_factory = make_record_converter(*options_.format_gate);
  options.periodic_compaction_seconds = 0;  // With a filter, the default rewrites all data every 30 days.
  options.sst_partitioner_factory = import_partitioner_;
  options.env = environment_.get();
  options.listeners.push_back(std::make_shared<Listener>(*this));
  options.disable_auto_compactions = true;  // Until the state is known to be complete.
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, options_.directory, &database);
  database_.reset(database);
  if (!status.ok()) return convert_error(status);
  durable_sequence_ = database_->GetLatestSequenceNumber();
  TIDEMARK_RETURN_IF_ERROR(check_flush_mark());
  TIDEMARK_RETURN_IF_ERROR(remove_staged_files());
  const rocksdb::Status enabled = database_->EnableAutoCompaction({database_->DefaultColumnFamily()});
  return enabled.ok() ? absl::OkStatus() : convert_error(enabled);
}

absl::Status Engine::check_flush_mark() {
  const std::filesystem::path path = options_.directory / kFlushMarkFileName;
  std::string text;
  const rocksdb::Status status = rocksdb::ReadFileToString(environment_.get(), path, &text);
  if (status.IsPathNotFound()) return absl::OkStatus();
  if (!status.ok()) return convert_error(status);
  if (Sequence flushed = 0; !absl::SimpleAtoi(text, &flushed) || flushed > durable_sequence_) {
    return absl::DataLossError(
        fmt::format("row store: the MANIFEST ends at sequence {}, before the flush recorded in {}",
                    durable_sequence_.load(), path.string()));
  }
  return absl::OkStatus();
}

void Engine::store_flush_mark(Sequence sequence) {
  const std::string path = options_.directory / kFlushMarkFileName;
  const std::string temporary_path = path + ".tmp";
  rocksdb::Status status = rocksdb::WriteStringToFile(environment_.get(), fmt::format("{}\n", sequence), temporary_path,
                                                      /*should_sync=*/true);
  // The directory is not synced: an older mark is safe.
  if (status.ok()) status = environment_->RenameFile(temporary_path, path);
  if (!status.ok()) fail_engine(convert_error(status));
}

bool Engine::write_batch(rocksdb::WriteBatch& batch, const std::atomic<bool>& is_cancelled) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  options.no_slowdown = true;  // A write that RocksDB blocks could not be cancelled.
  while (!is_cancelled && !has_failed_) {
    const rocksdb::Status status = database_->Write(options, &batch);
    update_pressure(*database_);
    if (status.ok()) return true;
    if (!status.IsIncomplete()) fail_engine(convert_error(status));
    std::this_thread::sleep_for(kStallRetryInterval);
  }
  return false;
}

void Engine::update_pressure(rocksdb::DB& database) {
  const std::lock_guard lock(pressure_mutex_);
  database_pressure_.set_value(measure_database_pressure(database, budget_));
}

std::string Engine::allocate_staging_path() {
  return options_.directory / fmt::format("{}{}", kStagedFilePrefix, ++staged_file_count_);
}

absl::Status Engine::remove_staged_files() {
  std::vector<std::string> names;
  rocksdb::Status status = environment_->GetChildren(options_.directory, &names);
  for (const std::string& name : names) {
    if (status.ok() && name.starts_with(kStagedFilePrefix))
      status = environment_->DeleteFile(options_.directory / name);
  }
  return status.ok() ? absl::OkStatus() : convert_error(status);
}

absl::Status Engine::check_staging_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  if (status.IsIOError() && !status.IsNoSpace()) fail_engine(convert_error(status));
  return convert_error(status);
}

absl::Status Engine::ingest_file(const std::string& path) {
  if (has_failed_) return absl::InternalError("row store: the engine has failed");
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;  // The MANIFEST holds the sequence, and the synced file stays unchanged.
  // Otherwise a file that overlaps no key needs no sequence, but becomes visible in older snapshots.
  options.snapshot_consistency = pinned_shard_count_ > 0;
  return check_staging_status(database_->IngestExternalFile({path}, options));
}

void Engine::request_flush(Sequence sequence) {
  flush_thread_.post_task([this, sequence] {
    if (sequence <= durable_sequence_ || has_failed_) return;
    const Sequence latest_sequence = database_->GetLatestSequenceNumber();
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    const rocksdb::Status status = database_->Flush(options);
    if (!status.ok()) return fail_engine(convert_error(status));
    advance_durable_sequence(latest_sequence);
  });
}

absl::Status Engine::compact_range(rocksdb::Slice start, rocksdb::Slice end) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;  // Otherwise level 0 would fill meanwhile, and stall writes.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  const rocksdb::Status status = database_->CompactRange(options, &start, &end);
  return status.ok() ? absl::OkStatus() : convert_error(status);
}

void Engine::advance_durable_sequence(Sequence sequence) {
  const std::lock_guard lock(listener_mutex_);
  if (sequence <= durable_sequence_ || has_failed_) return;
  durable_sequence_ = sequence;
  for (const auto& [owner, on_flush] : flush_listeners_) on_flush();
}

void Engine::add_flush_listener(const void* owner, std::function<void()> on_flush) {
  const std::lock_guard lock(listener_mutex_);
  flush_listeners_.emplace(owner, std::move(on_flush));
}

void Engine::remove_flush_listener(const void* owner) {
  const std::lock_guard lock(listener_mutex_);
  flush_listeners_.erase(owner);
}

void Engine::report_data_loss(const absl::Status& status) const {
  if (absl::IsDataLoss(status) && options_.on_failure) options_.on_failure(status);
}

void Engine::fail_engine(const absl::Status& status) {
  if (!has_failed_.exchange(true) && !is_closing_ && options_.on_failure) options_.on_failure(status);
}

}  // namespace tidemark::storage
