#include "storage/engine/table_salvager.h"

#include <rocksdb/sst_file_reader.h>
#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "storage/engine/engine_errors.h"
#include "storage/engine/engine_source.h"
#include "storage/rows/range_replacement.h"
#include "storage/salvage/table_copy.h"

namespace tidemark::storage {
namespace {

// Opening the engine removes it.
constexpr const char* kCopyFileName = "STAGED-salvage";

std::string get_file_name(const std::string& path) { return std::filesystem::path(path).filename(); }

std::vector<TableDescription> list_tables(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::vector<TableDescription> tables;
  tables.reserve(files.size());
  for (const rocksdb::LiveFileMetaData& file : files) {
    tables.push_back({.path = file.directory + "/" + file.relative_filename,
                      .size_bytes = file.size,
                      .key_range = {.start = file.smallestkey, .end = get_next_key(file.largestkey)},
                      .smallest_sequence = file.smallest_seqno});
  }
  return tables;
}

}  // namespace

bool TableSalvager::add_suspect(const std::string& path) {
  const MutexLock lock(mutex_);
  return suspect_names_.insert(get_file_name(path)).second;
}

absl::StatusOr<SalvageOutcome> TableSalvager::salvage_closed_store(rocksdb::Options options,
                                                                   const std::string& directory) {
  options.paranoid_checks = false;
  options.listeners.clear();
  rocksdb::DB* opened = nullptr;
  const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, directory, &opened);
  const std::unique_ptr<rocksdb::DB> database(opened);
  if (!status.ok()) return convert_engine_status(status);
  for (const TableDescription& table : list_tables(*database)) {
    std::error_code error;
    if (std::filesystem::file_size(table.path, error) > table.size_bytes && !error) {
      std::filesystem::resize_file(table.path, table.size_bytes, error);
    }
    rocksdb::SstFileReader reader(options);
    if (!reader.Open(table.path).ok() || !reader.GetTableProperties()) add_suspect(table.path);
  }
  return salvage_suspects(*database);
}

absl::StatusOr<SalvageOutcome> TableSalvager::salvage_suspects(rocksdb::DB& database) {
  std::set<std::string> names;
  {
    const MutexLock lock(mutex_);
    names = suspect_names_;
  }
  SalvageOutcome worst_outcome = SalvageOutcome::kIntact;
  for (const TableDescription& table : list_tables(database)) {
    if (!names.contains(get_file_name(table.path))) continue;
    TIDEMARK_ASSIGN_OR_RETURN(const SalvageOutcome outcome, salvage_table(database, table));
    if (outcome == SalvageOutcome::kUndecided) names.erase(get_file_name(table.path));
    worst_outcome = std::max(worst_outcome, outcome);
  }
  const MutexLock lock(mutex_);
  for (const std::string& name : names) suspect_names_.erase(name);
  return worst_outcome;
}

absl::StatusOr<SalvageOutcome> TableSalvager::salvage_table(rocksdb::DB& database, const TableDescription& table) {
  TIDEMARK_ASSIGN_OR_RETURN(TableFile file, TableFile::open_table(file_system_, table));
  const TableSurvey survey = survey_table(file);
  if (file.get_failed_read_count() > 0 && !is_failure_permanent(file, survey)) return SalvageOutcome::kUndecided;
  if (!survey.is_intact()) TIDEMARK_RETURN_IF_ERROR(replace_table(database, file, survey));
  read_failures_.erase(table.path);
  if (survey.is_intact()) return SalvageOutcome::kIntact;
  return survey.is_metadata_intact ? SalvageOutcome::kReplaced : SalvageOutcome::kNeedsReopening;
}

bool TableSalvager::is_failure_permanent(const TableFile& file, const TableSurvey& survey) {
  ReadFailure failure{.start_time = std::chrono::steady_clock::now(),
                      .is_partly_readable = file.get_successful_read_count() > 0};
  for (const DataBlock& block : survey.intact_blocks) failure.intact_offsets.push_back(block.handle.offset);
  ReadFailure& first_failure = read_failures_.try_emplace(file.get_description().path, failure).first->second;
  // An outage may have ended during this survey.
  if (first_failure.intact_offsets != failure.intact_offsets ||
      first_failure.is_partly_readable != failure.is_partly_readable) {
    first_failure = failure;
  }
  return failure.start_time - first_failure.start_time >=
         (failure.is_partly_readable ? options_.bad_block_timeout : options_.bad_file_timeout);
}

absl::Status TableSalvager::replace_table(rocksdb::DB& database, TableFile& file, const TableSurvey& survey) {
  const std::filesystem::path path = file.get_description().path;
  const std::string copy_path = path.parent_path() / kCopyFileName;
  TIDEMARK_RETURN_IF_ERROR(file_system_.remove_entry(copy_path));
  TIDEMARK_ASSIGN_OR_RETURN(const std::unique_ptr<File> copy, file_system_.open_file(copy_path, OpenMode::kWrite));
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<KeyRange> lost_ranges, copy_intact_blocks(file, survey, *copy));
  EngineSource source(database, registry_, nullptr);
  for (KeyRange& range : lost_ranges) range = widen_lost_range(source, std::move(range));
  spdlog::error(
      "a table file is damaged; its lost ranges are repaired from the other replicas: path={} lost_range_count={} "
      "intact_block_count={} is_metadata_intact={}",
      path.string(), lost_ranges.size(), survey.intact_blocks.size(), survey.is_metadata_intact);

  registry_.add_ranges(lost_ranges);
  TIDEMARK_RETURN_IF_ERROR(registry_.store_ranges());
  std::error_code ignored_error;  // The file is missing, or has lost no entry.
  std::filesystem::create_hard_link(path, registry_.get_directory() / path.filename(), ignored_error);
  if (survey.is_metadata_intact) TIDEMARK_RETURN_IF_ERROR(engine_files_.redirect_reads(path, copy_path));
  TIDEMARK_RETURN_IF_ERROR(file_system_.rename_entry(copy_path, path));
  return file_system_.sync_directory(path.parent_path());
}

}  // namespace tidemark::storage
