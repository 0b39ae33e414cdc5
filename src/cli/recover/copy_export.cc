#include "cli/recover/copy_export.h"

#include <absl/time/clock.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <filesystem>

#include "backup/backup_files.h"
#include "backup/shard_file.h"
#include "backup/shard_view.h"
#include "backup/wall_offsets.h"
#include "base/random_id.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"
#include "cli/backup/transfer_report.h"
#include "cli/recover/copy_requests.h"
#include "cli/recover/export_schema.h"
#include "model/record_filter.h"
#include "model/token.h"
#include "replication/vector.h"
#include "server/recovery/offline_node.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::cli {
namespace {

using replication::proto::CopyReport;

constexpr const char* kCopiesName = "copies";
constexpr size_t kThreadCount = 4;

std::string get_record_directory(const std::string& directory) { return directory + "/records"; }

bool is_replaced(const CopyReport& copy) {
  return copy.is_disk_old() ||
         replication::make_holders(copy.holders())[copy.region()].generation != copy.holder().generation();
}

// Keeps the cells that have expired, which the restore omits, because `now_micros` only estimates the cluster time.
absl::StatusOr<backup::ShardFile> write_rows(const server::CopyAccess& access, ShardId shard_id,
                                             const std::vector<backup::Store>& stores, ClockMicros now_micros,
                                             ClockMicros closed_micros, const std::string& directory) {
  auto pinned_shard = access.await_result<std::unique_ptr<storage::PinnedShard>>(
      [&](auto on_done) { access.store.pin_shard(shard_id, std::move(on_done)); });
  backup::ShardView view(shard_id, std::move(pinned_shard), /*closed_micros=*/0);
  view.keep_expired_cells();
  return view.write_files(stores, now_micros, closed_micros, directory);
}

absl::Status add_attribute_ids(const std::string& chunk, ExportedCatalog& copy) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto records,
                            storage::decode_chunk(static_cast<ShardId>(copy.catalog.shard_id()), chunk));
  for (const storage::ChunkRecord& record : records) {
    const storage::RecordKey& key = record.parsed_key;
    if (is_system_store(key.store_name)) continue;
    RecordReader reader(record.record);
    for (Cell cell; reader.read_cell(cell);) {
      if (is_live_cell(cell, Version{}, /*now_micros=*/0)) copy.attribute_ids[key.store_name].insert(cell.attribute_id);
    }
  }
  return absl::OkStatus();
}

// Also sets the attribute ids of `copy`.
absl::StatusOr<backup::ShardFile> write_records(const server::CopyAccess& access, ExportedCatalog& copy,
                                                const std::string& directory) {
  const auto shard_id = static_cast<ShardId>(copy.catalog.shard_id());
  backup::ShardFileWriter file(get_record_directory(directory), to_underlying(shard_id));
  TIDEMARK_RETURN_IF_ERROR(
      read_chunks(access, shard_id, storage::get_shard_range(shard_id), [&](const std::string& chunk) -> absl::Status {
        TIDEMARK_RETURN_IF_ERROR(add_attribute_ids(chunk, copy));
        backup::RowBlock block;
        block.add_table_ids(0);
        block.set_compressed_rows(chunk);
        return file.append_block(block);
      }));
  return file.finish_files();
}

absl::Status add_cluster_schema(const AdminOptions& admin, ExportSchema& schema) {
  TIDEMARK_ASSIGN_OR_RETURN(const auto client, ClusterClient::create_client({.admin = admin}));
  TIDEMARK_ASSIGN_OR_RETURN(backup::Schema cluster_schema, read_schema(*client, "", RoleSelection::kNone));
  schema.add_source(std::move(cluster_schema));
  TIDEMARK_ASSIGN_OR_RETURN(const AdminClient admin_client, AdminClient::create_client(admin));
  TIDEMARK_ASSIGN_OR_RETURN(const ClusterSurvey survey, survey_cluster(admin_client));
  TIDEMARK_ASSIGN_OR_RETURN(const auto catalogs, fetch_catalogs(survey));
  for (const auto& [node_id, copies] : catalogs) {
    for (const server::CopyCatalog& copy : copies.catalogs()) {
      if (!copy.is_displaced()) schema.add_cluster_history(copy);
    }
  }
  return absl::OkStatus();
}

absl::Status complete_schema(const ExportOptions& options, const AdminOptions& admin, ExportSchema& schema) {
  for (const std::string& directory : options.schema_directories) {
    TIDEMARK_ASSIGN_OR_RETURN(const backup::Manifest manifest, backup::read_manifest(directory));
    schema.add_source(manifest.schema());
  }
  schema.select_tables();
  if (!schema.needs_cluster() || admin.url.empty()) return absl::OkStatus();
  TIDEMARK_RETURN_IF_ERROR(add_cluster_schema(admin, schema));
  schema.select_tables();
  return absl::OkStatus();
}

class Exporter {
 public:
  Exporter(const ExportOptions& options, server::OfflineNode& node) : options_(options), node_(node) {}

  absl::Status write_export(const AdminOptions& admin) {
    TIDEMARK_RETURN_IF_ERROR(read_catalogs());
    TIDEMARK_RETURN_IF_ERROR(write_record_files());
    ExportSchema schema(catalogs_);
    TIDEMARK_RETURN_IF_ERROR(complete_schema(options_, admin, schema));
    *manifest_.mutable_schema() = schema.get_schema();
    for (const std::string& note : schema.get_renaming_notes()) report_.add_warnings(note);
    add_losses(schema);
    TIDEMARK_RETURN_IF_ERROR(write_row_files(schema));
    exported_.set_cluster_id(node_.get_record().cluster_id());
    exported_.mutable_copies()->Assign(node_.get_copies().begin(), node_.get_copies().end());
    TIDEMARK_RETURN_IF_ERROR(replace_file(storage::get_posix_file_system(), options_.directory, kCopiesName,
                                          storage::add_checksum(exported_.SerializeAsString())));
    manifest_.set_backup_id(generate_nonzero_id<uint64_t>());
    manifest_.set_cluster_name(node_.get_record().cluster_name());
    manifest_.set_cluster_format(node_.get_record().active_format());
    // The node's last epoch is the best estimate of the present one.
    if (const backup::WallOffsets offsets = backup::list_wall_offsets(node_.get_record()); !offsets.empty()) {
      manifest_.set_cluster_id(node_.get_record().cluster_id());
      manifest_.set_wall_offset_micros(offsets.rbegin()->offset_micros());
    }
    manifest_.set_start_time_micros(absl::ToUnixMicros(absl::Now()) + manifest_.wall_offset_micros());
    return backup::write_manifest(options_.directory, manifest_);
  }

  void print_report(bool prints_json) const { print_transfer_report("Exported", manifest_, report_, prints_json); }

 private:
  absl::Status read_catalogs() {
    if (node_.get_copies().empty())
      return absl::FailedPreconditionError(fmt::format("{} holds no complete copy", options_.data_directory));
    std::vector<uint32_t> damaged_ids;
    for (const CopyReport& copy : node_.get_copies()) {
      const auto shard_id = static_cast<ShardId>(copy.shard_id());
      TIDEMARK_ASSIGN_OR_RETURN(const bool has_damage, node_.accept_damage(shard_id));
      if (has_damage) exported_.add_damaged_shard_ids(copy.shard_id());
      if (has_damage || copy.is_log_damaged()) damaged_ids.push_back(copy.shard_id());
      TIDEMARK_ASSIGN_OR_RETURN(server::CopyCatalog catalog, read_copy_catalog(node_.get_access(), shard_id));
      if (!catalog.are_stores_listed())
        return absl::DataLossError(fmt::format("the tables of shard {} cannot be listed", copy.shard_id()));
      catalogs_.push_back({std::move(catalog), is_replaced(copy)});
    }
    if (!damaged_ids.empty()) {
      manifest_.add_warnings(fmt::format("shards {} are damaged, so their rows may be missing, outdated or undeleted",
                                         fmt::join(damaged_ids, ", ")));
    }
    if (const std::vector<uint32_t>& incomplete_ids = node_.get_incomplete_shard_ids(); !incomplete_ids.empty()) {
      manifest_.add_warnings(
          fmt::format("the export LACKS ALL ROWS of {} shards that the node had not finished copying: {}",
                      incomplete_ids.size(), fmt::join(incomplete_ids, ", ")));
    }
    if (node_.get_log_end() == server::LogEnd::kTruncated) {
      manifest_.add_warnings(
          "the export LACKS THE LATEST WRITES that the node had synced: the end of its log was erased, or the "
          "directory is an older copy");
    } else if (node_.get_log_end() == server::LogEnd::kUnverified) {
      manifest_.add_warnings(
          "the node did not stop cleanly, and the exporting machine has no boot record of it, so an erased end of its "
          "log cannot be ruled out");
    }
    return absl::OkStatus();
  }

  absl::Status write_record_files() {
    storage::FileSystem& file_system = storage::get_posix_file_system();
    TIDEMARK_RETURN_IF_ERROR(file_system.create_directory(get_record_directory(options_.directory)));
    std::vector<backup::ShardFile> files(catalogs_.size());
    const auto write_file = [&](size_t index) -> absl::Status {
      TIDEMARK_ASSIGN_OR_RETURN(files[index], write_records(node_.get_access(), catalogs_[index], options_.directory));
      return absl::OkStatus();
    };
    TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Exporting records", catalogs_.size(), kThreadCount, write_file));
    exported_.mutable_record_files()->Assign(files.begin(), files.end());
    return file_system.sync_directory(get_record_directory(options_.directory));
  }

  void add_losses(const ExportSchema& schema) {
    std::map<std::pair<uint64_t, std::string>, std::vector<uint32_t>> losses;
    for (const ExportedCatalog& copy : catalogs_) {
      for (const auto& loss : schema.list_losses(copy)) losses[loss].push_back(copy.catalog.shard_id());
    }
    for (const auto& [key, shard_ids] : losses) {
      server::ExportedCopies::Loss& loss = *exported_.add_losses();
      loss.set_table_id(key.first);
      loss.set_description(key.second);
      loss.mutable_shard_ids()->Assign(shard_ids.begin(), shard_ids.end());
      manifest_.add_warnings(
          fmt::format("table id {:016x}, in {} shards: {}", key.first, shard_ids.size(), key.second));
    }
    if (!losses.empty())
      report_.add_warnings(
          "only records/ has all values of those tables; --admin or --schemas-from may supply their schemas");
  }

  absl::Status write_row_files(const ExportSchema& schema) {
    const ClockMicros closed_micros =
        std::ranges::max(node_.get_copies(), {}, &CopyReport::closed_micros).closed_micros();
    const auto now_micros = std::max<ClockMicros>(absl::ToUnixMicros(absl::Now()), closed_micros);
    std::vector<backup::ShardFile> row_files(catalogs_.size());
    const auto write_file = [&](size_t index) -> absl::Status {
      const ExportedCatalog& copy = catalogs_[index];
      TIDEMARK_ASSIGN_OR_RETURN(row_files[index],
                                write_rows(node_.get_access(), static_cast<ShardId>(copy.catalog.shard_id()),
                                           schema.select_stores(copy), now_micros, closed_micros, options_.directory));
      return absl::OkStatus();
    };
    TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Exporting rows", catalogs_.size(), kThreadCount, write_file));
    for (const backup::ShardFile& file : row_files) {
      if (file.size_bytes() == 0) continue;
      *manifest_.add_files() = file;
      manifest_.set_row_count(manifest_.row_count() + file.row_count());
      report_.set_size_bytes(report_.size_bytes() + static_cast<double>(file.size_bytes()));
    }
    report_.set_row_count(static_cast<double>(manifest_.row_count()));
    return absl::OkStatus();
  }

  const ExportOptions& options_;
  server::OfflineNode& node_;
  std::vector<ExportedCatalog> catalogs_;
  server::ExportedCopies exported_;
  backup::Manifest manifest_;
  backup::Report report_;
};

absl::Status export_from_scratch_copy(const ExportOptions& options, const AdminOptions& admin,
                                      const std::string& scratch_directory) {
  const auto fetch_record = [&]() -> absl::StatusOr<cluster::ClusterRecord> {
    if (admin.url.empty()) {
      return absl::FailedPreconditionError(fmt::format(
          "the cluster record in {} is missing or damaged; add --admin, which supplies it", options.data_directory));
    }
    TIDEMARK_ASSIGN_OR_RETURN(const AdminClient client, AdminClient::create_client(admin));
    TIDEMARK_ASSIGN_OR_RETURN(const ClusterSurvey survey, survey_cluster(client));
    return survey.record;
  };
  TIDEMARK_ASSIGN_OR_RETURN(const auto node,
                            server::OfflineNode::open_node(options.data_directory, scratch_directory, fetch_record));
  Exporter exporter(options, *node);
  TIDEMARK_RETURN_IF_ERROR(exporter.write_export(admin));
  exporter.print_report(admin.prints_json);
  return absl::OkStatus();
}

}  // namespace

absl::Status export_copies(const ExportOptions& options, const AdminOptions& admin) {
  ::umask(S_IRWXG | S_IRWXO);  // The files hold the tenants' data and password hashes.
  spdlog::set_level(spdlog::level::off);
  std::error_code error;
  const auto relative_path = std::filesystem::relative(options.directory, options.data_directory, error);
  if (!relative_path.empty() && *relative_path.begin() != "..")
    return absl::InvalidArgumentError("the directory of --export must lie outside --data-directory");
  storage::FileSystem& file_system = storage::get_posix_file_system();
  TIDEMARK_RETURN_IF_ERROR(file_system.create_directory(options.directory));
  TIDEMARK_ASSIGN_OR_RETURN(const auto names, file_system.list_directory(options.directory));
  if (!names.empty())
    return absl::FailedPreconditionError(fmt::format("the directory {:?} is not empty", options.directory));
  TIDEMARK_RETURN_IF_ERROR(file_system.sync_directory(options.directory + "/.."));
  const std::string scratch_directory = options.directory + "/scratch";
  absl::Status status = export_from_scratch_copy(options, admin, scratch_directory);
  status.Update(file_system.remove_entry(scratch_directory));
  return status;
}

absl::StatusOr<server::ExportedCopies> verify_export(const std::string& directory) {
  TIDEMARK_ASSIGN_OR_RETURN(const backup::Manifest manifest, backup::read_manifest(directory));
  const auto bytes = read_checksummed_file(storage::get_posix_file_system(), directory + "/" + kCopiesName);
  server::ExportedCopies exported;
  if (!bytes.ok() || !exported.ParseFromString(*bytes)) {
    return absl::FailedPreconditionError(
        fmt::format("{:?} is no result of `recover --export`, or its file `copies` is damaged", directory));
  }
  const auto verify_files = [](const std::string& file_directory, const auto& files) -> absl::Status {
    const auto ignore_block = [](const backup::RowBlock& /*block*/) { return absl::OkStatus(); };
    for (const backup::ShardFile& file : files)
      TIDEMARK_RETURN_IF_ERROR(backup::read_shard_file(file_directory, file, std::nullopt, ignore_block).status());
    return absl::OkStatus();
  };
  TIDEMARK_RETURN_IF_ERROR(verify_files(directory, manifest.files()));
  TIDEMARK_RETURN_IF_ERROR(verify_files(get_record_directory(directory), exported.record_files()));
  return exported;
}

bool is_copy_exported(const server::ExportedCopies& exported, const cluster::ClusterRecord& record,
                      const CopyReport& copy) {
  using replication::make_vector;
  const auto found = std::ranges::find(exported.copies(), copy.shard_id(), &CopyReport::shard_id);
  return exported.cluster_id() == record.cluster_id() && found != exported.copies().end() &&
         found->holder().node_id() == copy.holder().node_id() &&
         found->holder().generation() == copy.holder().generation() &&
         replication::covers_vector(make_vector(found->logged()), make_vector(copy.logged())) &&
         replication::covers_vector(make_vector(found->fork_counts()), make_vector(copy.fork_counts()));
}

}  // namespace tidemark::cli
