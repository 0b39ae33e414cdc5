#pragma once

#include <span>

#include "backup/backup.pb.h"
#include "backup/import.pb.h"
#include "cli/import/table_comparison.h"

namespace tidemark::cli {

struct ImportOptions {
  TransferOptions transfer;
  SourceOptions source;
  bool ignores_collection_ttls = false;
  bool skips_counter_tables = false;
};

// The steps of `tidemark import` (docs/migrating-from-cassandra.md). Each can be repeated after any failure.
class KeyspaceImport {
 public:
  // `options` must outlive the object.
  explicit KeyspaceImport(const ImportOptions& options)
      : options_(options), source_(options.source, std::chrono::seconds(options.transfer.retry_seconds)) {}

  // Precedes all other steps.
  absl::Status open_target();
  // Checks that every table of the source's keyspace has an equal one here. Precedes the other steps but end_import.
  absl::Status open_source();

  absl::Status begin_import();
  // Returns FailedPrecondition, having copied nothing, unless the import is open in every shard or about to end.
  absl::Status copy_tables();
  // Includes the tables that are created in the source meanwhile.
  absl::Status compare_tables(ComparisonMode mode);
  absl::Status end_import();

  [[nodiscard]] const backup::ImportReport& get_report() const { return report_; }

 private:
  absl::Status read_target_schema();
  absl::Status remove_counter_tables(std::vector<SourcePage::Row>& table_names);
  // Appends the source's tables that tables_ lacks.
  absl::Status open_new_tables();
  absl::Status compare_table_rows(std::span<const SourceTable> tables, ComparisonMode mode);
  absl::Status run_on_shards(std::string_view activity, absl::FunctionRef<absl::Status(const ImportTarget&)> run_step,
                             const std::atomic<uint64_t>* row_count = nullptr);

  const ImportOptions& options_;
  SourceClient source_;
  std::unique_ptr<ClusterClient> client_;
  backup::Schema schema_;
  std::vector<SourceTable> tables_;
  backup::ImportReport report_;
};

}  // namespace tidemark::cli
