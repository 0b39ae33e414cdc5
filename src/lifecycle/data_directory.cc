#include "lifecycle/data_directory.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <map>
#include <thread>
#include <utility>

#include "base/loop_assignment.h"
#include "base/mutex.h"
#include "base/random_id.h"
#include "base/status_macros.h"
#include "lifecycle/directory_layout.h"
#include "lifecycle/directory_lock.h"
#include "lifecycle/entry_collection.h"
#include "lifecycle/stamp_writer.h"
#include "lifecycle/state_file_writer.h"
#include "lifecycle/store_check.h"
#include "storage/background_thread.h"
#include "storage/disk_errors.h"
#include "storage/log/threaded_log.h"

namespace tidemark::lifecycle {
namespace {

// Correctness rests on the sync before each flush; this interval only keeps the journal on disk current.
constexpr std::chrono::seconds kJournalSyncInterval{1};
constexpr std::chrono::seconds kOpenRetryInterval{1};
// Keeps the search for unexplained data away from log replay and catch-up.
constexpr std::chrono::seconds kReconciliationDelay{10};
constexpr std::chrono::seconds kCollectionInterval{15};

void log_store_problems(const absl::StatusOr<StoreReport>& report) {
  if (!report.ok()) {
    spdlog::error("cannot compare the lifecycle journal with the row store: {}", report.status().ToString());
    return;
  }
  for (const std::string& problem : report->problems) spdlog::error("{}; the data is kept", problem);
}

class DataDirectoryImpl final : public DataDirectory {
 public:
  DataDirectoryImpl(DataDirectoryOptions options, std::vector<LoopBinding> loops, std::unique_ptr<DirectoryLock> lock)
      : options_(std::move(options)), loops_(std::move(loops)), lock_(std::move(lock)) {
    if (options_.new_disk_id == 0) options_.new_disk_id = generate_nonzero_id<uint64_t>();
    options_.row_store.directory = layout_.get_rows_path();
    options_.row_store.format_gate = &gate_;
    options_.row_store.loop_count = loops_.size();
  }
  DataDirectoryImpl(const DataDirectoryImpl&) = delete;
  DataDirectoryImpl& operator=(const DataDirectoryImpl&) = delete;

  ~DataDirectoryImpl() override {
    is_closing_ = true;
    state_writers_.clear();
    journal_thread_.reset();
    if (log_) prepare_exit();
  }

  absl::Status open_when_space_allows() {
    for (bool has_warned = false;; has_warned = true) {
      absl::Status status = open_or_reset_contents();
      if (!absl::IsResourceExhausted(status)) return status;
      if (!has_warned) spdlog::warn("the disk is full: start-up waits for space: {}", std::string(status.message()));
      std::this_thread::sleep_for(kOpenRetryInterval);
    }
  }

  void start_loops() {
    std::vector<storage::ThreadedLog::PostFunction> post_functions;
    for (const LoopBinding& loop : loops_) {
      post_functions.push_back(loop.post_task);
      row_handles_.push_back(row_store_->create_handle(loop.scheduler, loop.post_task));
      stores_.push_back(std::make_unique<JournaledStore>(
          *row_handles_.back(), *journal_,
          [this, &loop](Task on_flushed) { stamp_flush(loop, std::move(on_flushed)); }));
    }
    log_ = std::make_unique<storage::ThreadedLog>(std::move(opened_log_), std::move(post_functions));
    journal_thread_ = std::make_unique<storage::BackgroundThread>(
        "journal-sync", kJournalSyncInterval, [this] { storage::check_disk_write(journal_->sync_changes()); });
    for (size_t index = 0; index < loops_.size(); ++index) {
      loops_[index].post_task([this, index] { recover_stores(index); });
    }
    schedule_collection();
  }

  Log& get_log(size_t loop_index) override { return log_->get_handle(loop_index); }
  JournaledStore& get_replica_store(size_t loop_index) override { return *stores_.at(loop_index); }
  storage::RowStore& get_row_store() override { return *row_store_; }
  [[nodiscard]] const format::FormatGate& get_format_gate() const override { return gate_; }

  [[nodiscard]] format::Manifest get_manifest() const override {
    const MutexLock lock(manifest_mutex_);
    return manifest_;
  }

  absl::Status activate_format(format::FormatVersion format) override {
    if (gate_.is_active(format)) return absl::OkStatus();
    TIDEMARK_RETURN_IF_ERROR(format::check_manifest({.active_format = format}));
    const MutexLock lock(write_mutex_);
    if (gate_.is_active(format)) return absl::OkStatus();
    const format::Manifest manifest = format::upgrade_manifest(get_manifest(), format);
    TIDEMARK_RETURN_IF_ERROR(layout_.write_manifest(manifest));
    publish_manifest(manifest);
    return absl::OkStatus();
  }

  absl::Status require_format(format::FormatVersion format) override {
    TIDEMARK_RETURN_IF_ERROR(format::check_manifest({.active_format = format}));
    const MutexLock lock(write_mutex_);
    format::Manifest manifest = get_manifest();
    manifest.features = format::upgrade_manifest(manifest, format).features;
    TIDEMARK_RETURN_IF_ERROR(layout_.write_manifest(manifest));
    publish_manifest(manifest);
    return absl::OkStatus();
  }

  [[nodiscard]] storage::SyncStatistics get_sync_statistics() const override { return log_->get_sync_statistics(); }

  absl::Status record_founding_id(uint64_t founding_id) override {
    return stamp_writer_->record_founding_id(founding_id);
  }

  [[nodiscard]] uint64_t get_founding_id() const override { return stamp_writer_->get_founding_id(); }

  absl::StatusOr<std::string> read_state_file(const std::string& name) override {
    return storage::read_checksummed_file(file_system_, layout_.get_state_path() + "/" + name);
  }

  absl::Status write_state_file(const std::string& name, std::string_view contents) override {
    const MutexLock lock(write_mutex_);
    return storage::replace_file(file_system_, layout_.get_state_path(), name, storage::add_checksum(contents));
  }

  void write_state_file_async(std::string name, std::string contents, Task on_durable) override {
    const MutexLock lock(state_writer_mutex_);
    StateFileWriter& writer =
        state_writers_.try_emplace(name, file_system_, layout_.get_state_path(), name).first->second;
    writer.write_contents(std::move(contents), std::move(on_durable));
  }

  [[nodiscard]] bool is_store_explained(const StoreName& store_name) const override {
    const StoreState state = journal_->get_state(store_name);
    return (state.creation != CreationState::kAbsent || journal_->has_lost_entries()) && !state.is_quarantined;
  }

  absl::StatusOr<StoreReport> check_stores() override {
    StoreReport merged;
    for (size_t index = 0; index < loops_.size(); ++index) {
      const auto promise = std::make_shared<std::promise<absl::StatusOr<StoreReport>>>();
      loops_[index].post_task([this, index, promise] {
        lifecycle::check_stores(
            *stores_[index], *journal_, list_loop_shards(index, loops_.size()), UnexplainedData::kReport,
            [promise](absl::StatusOr<StoreReport> report) { promise->set_value(std::move(report)); });
      });
      TIDEMARK_ASSIGN_OR_RETURN(StoreReport report, promise->get_future().get());
      merged.stores_with_data.merge(report.stores_with_data);
      merged.problems.insert(merged.problems.end(), report.problems.begin(), report.problems.end());
    }
    return merged;
  }

  absl::Status mark_lost(const std::string& reason) override { return layout_.mark_lost(reason); }

  [[nodiscard]] absl::StatusOr<bool> has_lost_data() const override { return layout_.has_lost_contents(); }
  absl::Status protect_lost_data() override { return layout_.protect_lost_contents(); }

  void remove_lost_data() override {
    lost_data_removal_ = std::async(std::launch::async, [this] {
      const absl::Status status = layout_.remove_lost_contents();
      if (!status.ok()) spdlog::warn("cannot remove lost data: {}", std::string(status.message()));
    });
  }

  void prepare_exit() final {
    log_->stop_writer();
    storage::check_disk_write(journal_->sync_changes());
    storage::check_disk_write(stamp_writer_->write_stamps());
  }

 private:
  absl::Status open_or_reset_contents() {
    TIDEMARK_RETURN_IF_ERROR(load_manifest());
    absl::Status status = open_contents();
    if (!absl::IsDataLoss(status)) return status;
    TIDEMARK_RETURN_IF_ERROR(mark_lost(std::string(status.message())));
    options_.new_disk_id = generate_nonzero_id<uint64_t>();
    return open_contents();
  }

  absl::Status load_manifest() {
    TIDEMARK_ASSIGN_OR_RETURN(const std::optional<format::Manifest> stored, layout_.read_supported_manifest());
    const format::Manifest manifest = stored ? *stored : format::make_manifest(options_.initial_format);
    if (!stored) TIDEMARK_RETURN_IF_ERROR(layout_.begin_initialization(manifest));
    publish_manifest(manifest);
    return absl::OkStatus();
  }

  void publish_manifest(const format::Manifest& manifest) {
    const MutexLock lock(manifest_mutex_);
    manifest_ = manifest;
    gate_.advance_format(manifest.active_format);
  }

  absl::Status open_contents() {
    row_store_.reset();  // Of an attempt on a full disk.
    storage::RowStoreOptions row_options = options_.row_store;
    TIDEMARK_RETURN_IF_ERROR(layout_.prepare_contents(options_.new_disk_id, [row_options]() mutable {
      row_options.creates_if_missing = true;
      return storage::RowStore::open_store(row_options).status();
    }));
    TIDEMARK_ASSIGN_OR_RETURN(journal_, LifecycleJournal::open_journal(file_system_, layout_.get_journal_path(), {}));
    TIDEMARK_ASSIGN_OR_RETURN(opened_log_,
                              storage::SegmentedLog::open_log(file_system_, layout_.get_log_path(),
                                                              generate_nonzero_id<uint32_t>(), options_.log));
    if (journal_->get_disk_id() != opened_log_->get_disk_id()) {
      return absl::DataLossError("the lifecycle journal and the log have different disk ids");
    }
    stamp_writer_ = std::make_unique<StampWriter>(file_system_, options_.path, options_.owner, *opened_log_, *journal_);
    row_options.creates_if_missing = false;
    row_options.before_flush = [this] { prepare_flush(); };
    TIDEMARK_ASSIGN_OR_RETURN(row_store_, storage::RowStore::open_store(row_options));
    return stamp_writer_->write_stamps();
  }

  void stamp_flush(const LoopBinding& loop, Task on_stamped) {
    journal_thread_->post_task([this, &thread = *journal_thread_, &loop, on_stamped = std::move(on_stamped)]() mutable {
      while (!storage::check_disk_write(stamp_writer_->record_flush())) {
        if (!thread.sleep_for(storage::kFullDiskRetryInterval)) return;
      }
      loop.post_task(std::move(on_stamped));
    });
  }

  void prepare_flush() {
    while (!storage::check_disk_write(journal_->sync_changes()) ||
           !storage::check_disk_write(stamp_writer_->prepare_flush())) {
      // The flush can neither proceed nor be cancelled, and the log holds all of its data.
      if (is_closing_) storage::check_disk_write(absl::AbortedError("the disk is full during shutdown"));
      std::this_thread::sleep_for(storage::kFullDiskRetryInterval);
    }
  }

  void recover_stores(size_t loop_index) {
    stores_[loop_index]->settle_intents(list_loop_shards(loop_index, loops_.size()));
    loops_[loop_index].scheduler.schedule_task(kReconciliationDelay, [this, loop_index] {
      lifecycle::check_stores(*stores_[loop_index], *journal_, list_loop_shards(loop_index, loops_.size()),
                              UnexplainedData::kQuarantine, [this](const absl::StatusOr<StoreReport>& report) {
                                log_store_problems(report);
                                if (report.ok() && ++reconciled_loop_count_ == loops_.size())
                                  journal_->record_restoration();
                              });
    });
  }

  void schedule_collection() {
    std::vector<CollectedLoop> loops;
    for (size_t index = 0; index < loops_.size(); ++index)
      loops.push_back({*stores_[index], list_loop_shards(index, loops_.size()), loops_[index].post_task});
    loops_.front().post_task([this, loops = std::move(loops)] {
      loops_.front().scheduler.schedule_task(kCollectionInterval, [this, loops] {
        collect_journal_entries(*journal_, loops, [this] { schedule_collection(); });
      });
    });
  }

  DataDirectoryOptions options_;
  const std::vector<LoopBinding> loops_;
  const std::unique_ptr<DirectoryLock> lock_;
  storage::FileSystem& file_system_ = storage::get_posix_file_system();
  DirectoryLayout layout_{file_system_, options_.path};
  std::atomic<bool> is_closing_ = false;
  std::atomic<size_t> reconciled_loop_count_ = 0;

  Mutex write_mutex_;  // Serializes the replacement of the manifest and of state files.
  mutable Mutex manifest_mutex_;
  format::Manifest manifest_ ABSL_GUARDED_BY(manifest_mutex_);
  format::FormatGate gate_{format::kOldestFormat};

  std::unique_ptr<LifecycleJournal> journal_;
  std::unique_ptr<storage::SegmentedLog> opened_log_;  // Until start_loops moves it into log_.
  std::unique_ptr<storage::ThreadedLog> log_;
  std::unique_ptr<StampWriter> stamp_writer_;
  std::unique_ptr<storage::RowStore> row_store_;
  std::vector<std::unique_ptr<storage::StoreHandle>> row_handles_;
  std::vector<std::unique_ptr<JournaledStore>> stores_;
  std::unique_ptr<storage::BackgroundThread> journal_thread_;
  Mutex state_writer_mutex_;
  std::map<std::string, StateFileWriter> state_writers_ ABSL_GUARDED_BY(state_writer_mutex_);  // By file name.
  std::future<void> lost_data_removal_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<DataDirectory>> DataDirectory::open_directory(DataDirectoryOptions options,
                                                                             std::vector<LoopBinding> loops) {
  if (options.path.empty()) return absl::InvalidArgumentError("the data directory's path is empty");
  TIDEMARK_ASSIGN_OR_RETURN(auto lock, DirectoryLock::create_locked_directory(options.path));
  auto directory = std::make_unique<DataDirectoryImpl>(std::move(options), std::move(loops), std::move(lock));
  TIDEMARK_RETURN_IF_ERROR(directory->open_when_space_allows());
  directory->start_loops();
  return directory;
}

}  // namespace tidemark::lifecycle
