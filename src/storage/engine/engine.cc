#include "storage/engine/engine.h"

#include <fmt/format.h>
#include <rocksdb/listener.h>

#include <thread>

#include "base/status_macros.h"
#include "storage/engine/engine_errors.h"
#include "storage/engine/engine_options.h"
#include "storage/engine/engine_source.h"
#include "storage/engine/manifest_mirror.h"
#include "storage/engine/record_converter.h"
#include "storage/engine/table_file_reader.h"

namespace tidemark::storage {
namespace {

constexpr std::chrono::milliseconds kStallRetryInterval{2};
// RocksDB 7.8 can stop writes with no compaction scheduled; see journal/rocksdb-version.md.
constexpr int kStallRetriesPerScheduling = std::chrono::seconds(1) / kStallRetryInterval;

// How often start-up is repeated after a failure that no damaged table file explains.
constexpr int kMaxOpenRetryCount = 2;

constexpr std::string_view kStagedFilePrefix = "STAGED-";

// Whether a compaction that has failed with `status` may succeed later.
bool is_repeatable(const rocksdb::Status& status) {
  return status.IsCorruption() || is_table_read_error(status) || is_compaction_out_of_space(status);
}

}  // namespace

class Engine::Listener final : public rocksdb::EventListener {
 public:
  explicit Listener(Engine& engine) : engine_(engine) {}

  // RocksDB calls this after it has selected the memtables to flush.
  void OnFlushBegin(rocksdb::DB* /*database*/, const rocksdb::FlushJobInfo& /*flush*/) override {
    engine_.is_flushing_ = true;
    if (engine_.options_.before_flush) engine_.options_.before_flush();
  }

  // RocksDB calls this after it has synced the MANIFEST, in the order of the memtables.
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& flush) override {
    const absl::Status status = engine_.flush_marks_.store_marks(flush.largest_seqno);
    if (!status.ok()) engine_.fail_engine(status);
    engine_.is_flushing_ = false;
    engine_.level0_compactor_.record_flush(flush.flush_reason == rocksdb::FlushReason::kWriteBufferFull);
    engine_.advance_durable_sequence(flush.largest_seqno);
    engine_.update_pressure(*database);
    engine_.request_level0_update();
  }

  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& file) override {
    announce_table_file(file.reason == rocksdb::TableFileCreationReason::kCompaction);
  }

  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& compaction) override {
    engine_.update_pressure(*database);
    engine_.request_level0_update();
    if (!compaction.status.IsCorruption()) return;
    for (const std::string& path : compaction.input_files) {
      engine_.salvage_thread_.report_read_failure(path, compaction.status);
    }
  }

  // RocksDB repeats a failed compaction after a second, and removes its output.
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && is_repeatable(*status)) {
      *status = rocksdb::Status::OK();
    } else {
      engine_.fail_engine(convert_engine_status(*status));
    }
  }

  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* recovers_automatically) override {
    *recovers_automatically = false;
  }

 private:
  Engine& engine_;
};

absl::StatusOr<std::unique_ptr<Engine>> Engine::open_engine(const RowStoreOptions& options,
                                                            BootReader read_boot_state) {
  auto engine = std::make_unique<Engine>(options);
  absl::Status mirror_read_error;
  TIDEMARK_RETURN_IF_ERROR(restore_manifest(get_posix_file_system(), options.directory, mirror_read_error));
  TIDEMARK_RETURN_IF_ERROR(engine->damage_registry_.load_ranges());
  for (int retry_count = 0;;) {
    absl::Status status = engine->open_database();
    if (status.ok()) status = engine->load_checkpoints();
    if (status.ok()) status = read_boot_state(*engine);
    if (status.ok()) break;
    engine->database_.reset();
    const absl::StatusOr<SalvageOutcome> outcome =
        engine->salvager_.salvage_closed_store(engine->make_options(), options.directory);
    if (outcome.value_or(SalvageOutcome::kIntact) == SalvageOutcome::kIntact && retry_count++ == kMaxOpenRetryCount) {
      if (absl::IsDataLoss(status)) TIDEMARK_RETURN_IF_ERROR(mirror_read_error);
      return outcome.ok() || absl::IsDataLoss(outcome.status()) ? status : outcome.status();
    }
    if (outcome.ok() && *outcome == SalvageOutcome::kUndecided) std::this_thread::sleep_for(kSalvageRetryInterval);
  }
  TIDEMARK_RETURN_IF_ERROR(engine->start_background_work());
  return engine;
}

Engine::Engine(RowStoreOptions options)
    : options_(std::move(options)),
      budget_(options_.memory_budget_bytes, options_.loop_count),
      file_system_(std::make_shared<EngineFileSystem>(
          options_.file_system ? options_.file_system : rocksdb::FileSystem::Default(),
          [this](const std::string& path, const rocksdb::Status& status) {
            salvage_thread_.report_read_failure(path, status);
          })),
      environment_(rocksdb::NewCompositeEnv(file_system_)) {}

void Engine::begin_closing() {
  is_closing_ = true;
  file_system_->stop_retries();
}

Engine::~Engine() {
  begin_closing();
  salvage_thread_.stop_thread();
  flush_thread_.stop_threads();
  level0_thread_.stop_threads();
  database_.reset();
}

absl::Status Engine::open_database() {
  const std::filesystem::path current_file = options_.directory / "CURRENT";
  if (environment_->FileExists(current_file).IsNotFound() &&
      (!options_.creates_if_missing ||
       environment_->FileExists(options_.directory / FlushMarks::kFlushMarkFileName).ok())) {
    return absl::DataLossError(fmt::format("row store: {} is missing", current_file.string()));
  }
  if (const rocksdb::Status status = file_system_->retry_while_full(
          [&] { return file_system_->CreateDirIfMissing(options_.directory, {}, nullptr); });
      !status.ok()) {
    return convert_engine_status(status);
  }
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(make_options(), options_.directory, &database);
  database_.reset(database);
  if (!status.ok()) return convert_engine_status(status);
  durable_sequence_ = database_->GetLatestSequenceNumber();
  TIDEMARK_RETURN_IF_ERROR(flush_marks_.load_marks(durable_sequence_));
  TIDEMARK_RETURN_IF_ERROR(convert_engine_status(stored_versions_->load_files(*database_)));
  return remove_staged_files();
}

rocksdb::Options Engine::make_options() {
  rocksdb::Options options = make_engine_options(budget_, options_.loop_count);
  options.create_if_missing = options_.creates_if_missing;
  options.compaction_filter_factory = make_record_converter(*options_.format_gate);
  options.periodic_compaction_seconds = 0;  // With a filter, the default rewrites all data every 30 days.
  options.level0_file_num_compaction_trigger = Level0Compactor::kSuspendedFileCount;
  options.sst_partitioner_factory = import_partitioner_;
  options.table_properties_collector_factories.push_back(flush_marks_.get_tracker());
  options.table_properties_collector_factories.push_back(stored_versions_);
  options.env = environment_.get();
  options.listeners.push_back(std::make_shared<Listener>(*this));
  options.disable_auto_compactions = true;  // Until the state is known to be complete.
  return options;
}

absl::Status Engine::load_checkpoints() {
  const std::shared_ptr<const KeyRangeSet> damaged_ranges = damage_registry_.get_ranges();
  EngineSource source(*this, nullptr);
  source.bypass_cache();
  CheckpointCopy copy{.sequence = durable_sequence_};
  for (size_t index = 0; index < kShardCount; ++index) {
    const std::string key = make_store_prefix(static_cast<ShardId>(index), kCheckpointStore);
    if (damaged_ranges && damaged_ranges->contains_key(key)) {
      TIDEMARK_ASSIGN_OR_RETURN(copy.checkpoints[index], flush_marks_.get_checkpoint(static_cast<ShardId>(index)));
    } else {
      TIDEMARK_ASSIGN_OR_RETURN(copy.checkpoints[index], source.get_record(key));
    }
  }
  return flush_marks_.start_tracking(copy);
}

absl::Status Engine::start_background_work() {
  file_system_->finish_start_up();
  request_level0_update();
  salvage_thread_.start_thread(*database_, [this] {
    fail_engine(absl::AbortedError("row store: the metadata of a damaged table file has been rebuilt"));
  });
  return convert_engine_status(database_->EnableAutoCompaction({database_->DefaultColumnFamily()}));
}

void Engine::mark_repaired(const std::vector<KeyRange>& ranges, uint64_t addition_count) {
  for (const KeyRange& range : ranges) damage_registry_.remove_range(range, addition_count, durable_sequence_);
  salvage_thread_.store_ranges();
}

bool Engine::write_batch(rocksdb::WriteBatch& batch, const std::atomic<bool>& is_cancelled) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  options.no_slowdown = true;  // A write that RocksDB blocks could not be cancelled.
  for (int64_t retry_count = 1; !is_cancelled && !has_failed_; ++retry_count) {
    const rocksdb::Status status = database_->Write(options, &batch);
    update_pressure(*database_);
    if (status.ok()) return true;
    if (!status.IsIncomplete()) fail_engine(convert_engine_status(status));
    if (retry_count % kStallRetriesPerScheduling == 0 && !file_system_->is_disk_full()) {
      level0_compactor_.request_scheduling();
      request_level0_update();
    }
    std::this_thread::sleep_for(kStallRetryInterval);
  }
  return false;
}

void Engine::update_pressure(rocksdb::DB& database) {
  const MutexLock lock(pressure_mutex_);
  database_pressure_.set_value(measure_database_pressure(database, budget_));
}

void Engine::request_level0_update() {
  level0_thread_.post_task([this] {
    std::vector<std::string> paths;
    const rocksdb::Status status = level0_compactor_.update_level0(*database_, durable_sequence_, paths);
    update_pressure(*database_);
    if (status.IsIOError() && !is_repeatable(status)) fail_engine(convert_engine_status(status));
    if (!status.IsCorruption()) return;
    for (const std::string& path : paths) salvage_thread_.report_read_failure(path, status);
  });
}

std::string Engine::allocate_staging_path() {
  return options_.directory / fmt::format("{}{}", kStagedFilePrefix, ++staged_file_count_);
}

absl::Status Engine::remove_staged_files() {
  std::vector<std::string> names;
  rocksdb::Status status = environment_->GetChildren(options_.directory, &names);
  for (const std::string& name : names) {
    if (status.ok() && name.starts_with(kStagedFilePrefix) && name != DamageRegistry::kDirectoryName)
      status = environment_->DeleteFile(options_.directory / name);
  }
  return convert_engine_status(status);
}

absl::Status Engine::check_staging_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  if (status.IsIOError() && !status.IsNoSpace() && !is_table_read_error(status))
    fail_engine(convert_engine_status(status));
  return convert_engine_status(status);
}

absl::Status Engine::ingest_file(const std::string& path) {
  if (has_failed_) return absl::InternalError("row store: the engine has failed");
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;  // The MANIFEST holds the sequence, and the synced file stays unchanged.
  // Otherwise a file that overlaps no key needs no sequence, but becomes visible in older snapshots.
  options.snapshot_consistency = pinned_shard_count_ > 0;
  const rocksdb::Status status = database_->IngestExternalFile({path}, options);
  request_level0_update();
  return check_staging_status(status);
}

void Engine::request_flush(Sequence sequence, Duration delay) {
  flush_thread_.post_task([this, sequence, start_time = std::chrono::steady_clock::now() + delay] {
    std::this_thread::sleep_until(start_time);
    if (sequence <= durable_sequence_ || has_failed_) return;
    const Sequence latest_sequence = database_->GetLatestSequenceNumber();
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    const rocksdb::Status status = database_->Flush(options);
    if (!status.ok()) return fail_engine(convert_engine_status(status));
    if (!is_flushing_) advance_durable_sequence(latest_sequence);
  });
}

absl::Status Engine::compact_range(rocksdb::Slice start, rocksdb::Slice end) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;  // Otherwise level 0 would fill meanwhile, and stall writes.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  const rocksdb::Status status = database_->CompactRange(options, &start, &end);
  return convert_engine_status(status);
}

void Engine::advance_durable_sequence(Sequence sequence) {
  const MutexLock lock(listener_mutex_);
  if (sequence <= durable_sequence_ || has_failed_) return;
  durable_sequence_ = sequence;
  for (const auto& [owner, on_flush] : flush_listeners_) on_flush();
}

void Engine::add_flush_listener(const void* owner, std::function<void()> on_flush) {
  const MutexLock lock(listener_mutex_);
  flush_listeners_.emplace(owner, std::move(on_flush));
}

void Engine::remove_flush_listener(const void* owner) {
  const MutexLock lock(listener_mutex_);
  flush_listeners_.erase(owner);
}

void Engine::fail_engine(const absl::Status& status) {
  if (has_failed_.exchange(true) || is_closing_ || !options_.on_failure) return;
  options_.on_failure(absl::IsAborted(status) ? status : absl::InternalError(status.message()));
}

}  // namespace tidemark::storage
