#include "storage/engine/chunk_ingester.h"

#include <rocksdb/sst_file_writer.h>

#include <thread>

#include "base/status_macros.h"

namespace tidemark::storage {
namespace {

constexpr size_t kImportThreadCount = 3;  // One may be syncing a file.
constexpr std::chrono::milliseconds kAdmissionPollInterval{2};
// Lets a rebuild progress on a node whose clients keep the compactions behind.
constexpr std::chrono::seconds kMaxPressureWait{5};
// Bounds the files that can reach level 0 before the write pressure shows them.
constexpr int kMaxAdmittedFileCount = 4;

}  // namespace

// One thread at a time uses it. Destroying it removes the file unless RocksDB has adopted it.
class ChunkIngester::StagedFile {
 public:
  StagedFile(Engine& engine, ShardId shard_id)
      : engine_(engine), shard_id_(shard_id), path_(engine.allocate_staging_path()) {
    engine.get_import_partitioner().begin_import(shard_id);
  }
  StagedFile(const StagedFile&) = delete;
  StagedFile& operator=(const StagedFile&) = delete;
  ~StagedFile() {
    writer_.reset();
    engine_.get_database().GetEnv()->DeleteFile(path_).PermitUncheckedError();  // Opening the engine removes the rest.
    engine_.get_import_partitioner().end_import(shard_id_);
  }

  absl::StatusOr<IndexedRecords> append_chunk(std::string_view data) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::vector<ChunkRecord> records, decode_chunk(shard_id_, data));
    for (const ChunkRecord& record : records) {
      if (writer_ == nullptr) TIDEMARK_RETURN_IF_ERROR(open_writer());
      TIDEMARK_RETURN_IF_ERROR(engine_.check_staging_status(writer_->Merge(record.key, record.record)));
    }
    return list_indexed_records(records, engine_.get_options().purge_interval_micros);
  }

  // Syncs the file.
  absl::Status finish_file() {
    return writer_ == nullptr ? absl::OkStatus() : engine_.check_staging_status(writer_->Finish());
  }

  // A file that overlaps others adds to the compaction backlog, so it waits until `deadline` while that slows writes.
  bool try_admitting(MonotonicTime deadline) {
    if (engine_.get_write_pressure().get_value() > 0 && std::chrono::steady_clock::now() < deadline) return false;
    is_admitted_ = true;
    if (++engine_.get_admitted_file_count() > kMaxAdmittedFileCount) end_admission();
    return is_admitted_;
  }

  void end_admission() {
    if (std::exchange(is_admitted_, false)) --engine_.get_admitted_file_count();
  }

  absl::Status ingest_file(rocksdb::WriteBatch& batch) {
    if (writer_ == nullptr) return absl::OkStatus();
    // Makes the next flush write a file and raise the flush mark, which then also detects a MANIFEST that has lost this
    // file. No record has this key.
    batch.Delete(get_shard_range(shard_id_).start);
    return engine_.ingest_file(path_);
  }

 private:
  absl::Status open_writer() {
    const rocksdb::Options options = engine_.get_database().GetOptions();
    writer_ = std::make_unique<rocksdb::SstFileWriter>(rocksdb::EnvOptions(options), options);
    return engine_.check_staging_status(writer_->Open(path_));
  }

  Engine& engine_;
  const ShardId shard_id_;
  const std::string path_;
  bool is_admitted_ = false;
  std::unique_ptr<rocksdb::SstFileWriter> writer_;  // Null until the first record: RocksDB refuses an empty file.
};

ChunkIngester::ChunkIngester(Engine& engine, WritePipeline& pipeline, const LoopChannel& channel)
    : engine_(engine), pipeline_(pipeline), channel_(channel), import_threads_("store-import", kImportThreadCount) {}

ChunkIngester::~ChunkIngester() {
  is_stopping_ = true;
  if (!files_.empty()) engine_.begin_closing();  // A worker may be waiting for disk space.
  import_threads_.stop_threads();
}

template <typename Result, typename Work>
void ChunkIngester::run_on_worker(Work work, Callback<Result> on_done) {
  import_threads_.post_task([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    channel_.post_task([on_done = std::move(on_done), result = work()]() mutable { on_done(std::move(result)); });
  });
}

void ChunkIngester::write_chunk(ShardId shard_id, ImportId import_id, std::string data,
                                Callback<absl::StatusOr<IndexedRecords>> on_done) {
  std::shared_ptr<StagedFile>& file = files_[import_id];
  if (file == nullptr) file = std::make_shared<StagedFile>(engine_, shard_id);
  run_on_worker([&file = *file, data = std::move(data)] { return file.append_chunk(data); }, std::move(on_done));
}

void ChunkIngester::seal_import(ImportId import_id, Callback<absl::Status> on_done) {
  run_on_worker(
      [this, &file = *files_.at(import_id)] {
        TIDEMARK_RETURN_IF_ERROR(file.finish_file());
        const auto deadline = std::chrono::steady_clock::now() + kMaxPressureWait;
        while (!file.try_admitting(deadline) && !is_stopping_) std::this_thread::sleep_for(kAdmissionPollInterval);
        if (engine_.get_options().before_flush) engine_.get_options().before_flush();
        return absl::OkStatus();
      },
      std::move(on_done));
}

// The writer thread orders the file with the shard's removals and with the reads and writes of purging.
void ChunkIngester::merge_import(ImportId import_id, Callback<absl::Status> on_done) {
  const auto status = std::make_shared<absl::Status>();
  pipeline_.submit_batch(
      [status, file = files_.at(import_id)](rocksdb::WriteBatch& batch) {
        *status = file->ingest_file(batch);
        return absl::OkStatus();
      },
      [this, import_id, status, on_done = std::move(on_done)]() mutable {
        discard_import(import_id);
        on_done(*status);
      });
}

void ChunkIngester::discard_import(ImportId import_id) {
  std::shared_ptr<StagedFile> file = std::move(files_.extract(import_id).mapped());
  file->end_admission();
  import_threads_.post_task([file = std::move(file)] {});  // The destructor waits for the disk.
}

}  // namespace tidemark::storage
