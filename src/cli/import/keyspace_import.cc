#include "cli/import/keyspace_import.h"

#include <fmt/format.h>

#include <thread>

#include "base/mutex.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"
#include "cli/import/source_masks.h"
#include "cql/syntax/lexer.h"

namespace tidemark::cli {
namespace {

constexpr Duration kProgressInterval = std::chrono::seconds(5);
constexpr int kMaxListedDifferenceCount = 20;
// A change of a list is not idempotent. If one side has applied it and the other has not, an import makes the lists
// equal only until it arrives. An imported list is therefore compared this much later.
constexpr Duration kDualWriteTimeout = std::chrono::seconds(10);
constexpr int kMaxConfirmationCount = 4;

// Returns the rows with lists that an interrupted copy wrote after it had saved its progress. Another copy would give
// their elements other keys than those which live writes have changed.
absl::StatusOr<ImportRowKeys> find_copied_lists(const cql::TableSchema& table, const ImportTarget& target,
                                                Token first_token) {
  ImportRowKeys keys;
  if (!has_list_column(table)) return keys;
  for (RangeCursor cursor{first_token, get_last_token(target.get_shard_id())}; !cursor.is_exhausted;) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::vector<ImportRow> rows, target.read_page(table.store_name, cursor));
    for (const ImportRow& row : rows) {
      if (has_imported_list(table, row)) keys.insert(row.key);
    }
  }
  return keys;
}

absl::Status copy_table(const SourceTable& source, const ImportTarget& target, Token first_token,
                        std::atomic<uint64_t>& row_count) {
  const cql::TableSchema& table = source.get_schema();
  TIDEMARK_ASSIGN_OR_RETURN(const ImportRowKeys copied_keys, find_copied_lists(table, target, first_token));
  std::optional<ImportRowKey> static_key;  // A page repeats the static row of the partition that it continues.
  MonotonicTime progress_time = std::chrono::steady_clock::now();
  for (RangeCursor cursor{first_token, get_last_token(target.get_shard_id())}; !cursor.is_exhausted;) {
    TIDEMARK_ASSIGN_OR_RETURN(const std::vector<ImportRow> rows, source.read_page(cursor, target.get_cluster_time()));
    std::vector<std::string> mutations;
    for (const ImportRow& row : rows) {
      if (!row.key.clustering_key && std::exchange(static_key, row.key) == row.key) continue;
      if (!copied_keys.contains(row.key)) TIDEMARK_RETURN_IF_ERROR(append_row_mutations(table, row, mutations));
    }
    TIDEMARK_RETURN_IF_ERROR(target.write_mutations(std::move(mutations)));
    row_count += std::count_if(rows.begin(), rows.end(), [](const ImportRow& row) { return row.key.clustering_key; });
    if (rows.empty() || std::chrono::steady_clock::now() < progress_time + kProgressInterval) continue;
    TIDEMARK_RETURN_IF_ERROR(target.save_progress(table.store_name, rows.back().key.token));
    progress_time = std::chrono::steady_clock::now();
  }
  return target.save_progress(table.store_name, std::nullopt);
}

}  // namespace

absl::Status KeyspaceImport::open_target() {
  TIDEMARK_ASSIGN_OR_RETURN(client_, ClusterClient::create_client(options_.transfer));
  return read_target_schema();
}

absl::Status KeyspaceImport::read_target_schema() {
  const std::string& keyspace_name = options_.transfer.keyspace_name;
  TIDEMARK_ASSIGN_OR_RETURN(backup::Schema schema, read_schema(*client_, keyspace_name, RoleSelection::kNone));
  TIDEMARK_RETURN_IF_ERROR(select_keyspace(schema, keyspace_name));
  if (!schema_.keyspaces().empty() && schema.keyspaces(0).keyspace_id() != schema_.keyspaces(0).keyspace_id())
    return absl::FailedPreconditionError(fmt::format("keyspace {:?} was dropped meanwhile", keyspace_name));
  if (schema.keyspaces(0).options().history_retention_seconds() != 0) {
    return absl::FailedPreconditionError(fmt::format(
        "keyspace {:?} has history_retention_seconds, and its history would lack the imported rows; set it to 0 until "
        "the import has ended",
        keyspace_name));
  }
  schema_ = std::move(schema);
  return absl::OkStatus();
}

absl::Status KeyspaceImport::open_source() {
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<SourcePage::Row> rows,
                            source_.read_rows("SELECT partitioner FROM system.local"));
  if (rows.empty() || !rows[0][0].value_or("").ends_with("Murmur3Partitioner")) {
    return absl::FailedPreconditionError("the source does not use Murmur3Partitioner");
  }
  return open_new_tables();
}

// A counter that was read from the source may or may not include each increment that both sides have received.
absl::Status KeyspaceImport::remove_counter_tables(std::vector<SourcePage::Row>& table_names) {
  TIDEMARK_ASSIGN_OR_RETURN(
      const std::vector<SourcePage::Row> columns,
      source_.read_rows("SELECT table_name, type FROM system_schema.columns WHERE keyspace_name = " +
                        cql::quote_string(options_.transfer.keyspace_name)));
  for (const SourcePage::Row& column : columns) {
    if (column.at(1) != "counter") continue;
    if (!options_.skips_counter_tables) {
      return absl::FailedPreconditionError(
          fmt::format("table {:?} has counters, which cannot be imported; pass --skip-counter-tables, and copy them "
                      "while nothing increments them",
                      column[0].value_or("")));
    }
    std::erase(table_names, SourcePage::Row{column[0]});
  }
  return absl::OkStatus();
}

absl::Status KeyspaceImport::open_new_tables() {
  const std::string& keyspace_name = options_.transfer.keyspace_name;
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<SourcePage::Row> rows,
                            source_.read_rows("SELECT table_name FROM system_schema.tables WHERE keyspace_name = " +
                                              cql::quote_string(keyspace_name)));
  if (rows.empty()) return absl::NotFoundError(fmt::format("the source has no table in keyspace {:?}", keyspace_name));
  TIDEMARK_RETURN_IF_ERROR(remove_counter_tables(rows));
  std::erase_if(rows, [this](const SourcePage::Row& row) {
    return std::ranges::any_of(tables_, [&](const SourceTable& table) { return table.get_schema().name == row[0]; });
  });
  if (rows.empty()) return absl::OkStatus();
  if (!tables_.empty()) TIDEMARK_RETURN_IF_ERROR(read_target_schema());
  const catalog::KeyspaceDescriptor& keyspace = schema_.keyspaces(0);
  Duration unmasking_delay{};
  for (const SourcePage::Row& row : rows) {
    const auto table = std::find_if(schema_.tables().begin(), schema_.tables().end(),
                                    [&](const auto& candidate) { return candidate.name() == row[0]; });
    if (table == schema_.tables().end()) {
      return absl::FailedPreconditionError(
          fmt::format("the source's table {:?} has not been created here", row[0].value_or("")));
    }
    TIDEMARK_ASSIGN_OR_RETURN(auto table_schema, cql::TableSchema::create_schema(keyspace, *table));
    TIDEMARK_ASSIGN_OR_RETURN(SourceTable source_table, SourceTable::open_table(source_, std::move(table_schema),
                                                                                !options_.ignores_collection_ttls));
    TIDEMARK_ASSIGN_OR_RETURN(const Duration delay, find_unmasking_delay(source_, source_table.get_schema()));
    unmasking_delay = std::max(unmasking_delay, delay);
    tables_.push_back(std::move(source_table));
  }
  std::this_thread::sleep_for(unmasking_delay);
  report_.set_table_count(static_cast<double>(tables_.size()));
  return absl::OkStatus();
}

absl::Status KeyspaceImport::begin_import() {
  std::vector<StoreName> store_names;
  store_names.reserve(tables_.size());
  for (const SourceTable& table : tables_) store_names.push_back(table.get_schema().store_name);
  return run_on_shards("Suspending purging",
                       [&](const ImportTarget& target) { return target.begin_import(store_names); });
}

absl::Status KeyspaceImport::copy_tables() {
  std::vector<ImportProgress> progress(kShardCount);
  TIDEMARK_RETURN_IF_ERROR(run_on_shards("Reading the progress", [&](const ImportTarget& target) -> absl::Status {
    ImportProgress& shard_progress = progress[to_underlying(target.get_shard_id())];
    TIDEMARK_ASSIGN_OR_RETURN(shard_progress, target.read_progress());
    return absl::OkStatus();
  }));
  const auto is_copied = [this](const ImportProgress& shard_progress) {
    return std::ranges::none_of(tables_, [&](const SourceTable& table) {
      const auto entry = shard_progress.find(table.get_schema().store_name);
      return entry != shard_progress.end() && entry->second.has_value();
    });
  };
  // If some shards have no import and all others are copied, the end of the import was interrupted.
  const auto idle_count = static_cast<size_t>(std::ranges::count(progress, ImportProgress()));
  if (idle_count == kShardCount || (idle_count > 0 && !std::ranges::all_of(progress, is_copied))) {
    return absl::FailedPreconditionError(
        "the keyspace's import has not begun, or has ended: see 'tidemark import begin'");
  }
  std::atomic<uint64_t> row_count = 0;
  const auto copy_shard = [&](const ImportTarget& target) -> absl::Status {
    for (const SourceTable& table : tables_) {
      // A table that was created or truncated after the import began has no entry, and holds only live writes.
      const std::optional<Token> next_token =
          progress[to_underlying(target.get_shard_id())][table.get_schema().store_name];
      if (next_token) TIDEMARK_RETURN_IF_ERROR(copy_table(table, target, *next_token, row_count));
    }
    return absl::OkStatus();
  };
  TIDEMARK_RETURN_IF_ERROR(run_on_shards("Copying", copy_shard, &row_count));
  report_.set_copied_row_count(static_cast<double>(row_count));
  return absl::OkStatus();
}

absl::Status KeyspaceImport::compare_tables(ComparisonMode mode) {
  const auto has_lists = [](const SourceTable& table) { return has_list_column(table.get_schema()); };
  if (mode == ComparisonMode::kImportsAgain && std::ranges::any_of(tables_, has_lists))
    std::this_thread::sleep_for(kDualWriteTimeout);
  for (size_t compared_count = 0; compared_count < tables_.size();) {
    TIDEMARK_RETURN_IF_ERROR(compare_table_rows(std::span(tables_).subspan(compared_count), mode));
    compared_count = tables_.size();
    // A column or field that the source has gained meanwhile was neither copied nor compared.
    for (const SourceTable& table : tables_) {
      TIDEMARK_RETURN_IF_ERROR(table.check_schema());
      TIDEMARK_RETURN_IF_ERROR(find_unmasking_delay(source_, table.get_schema()).status());
    }
    TIDEMARK_RETURN_IF_ERROR(open_new_tables());
  }
  return absl::OkStatus();
}

absl::Status KeyspaceImport::compare_table_rows(std::span<const SourceTable> tables, ComparisonMode mode) {
  Mutex report_mutex;
  const auto report_row = [&](std::string description) {
    const MutexLock lock(report_mutex);
    report_.set_differing_row_count(report_.differing_row_count() + 1);
    if (report_.differences_size() < kMaxListedDifferenceCount) report_.add_differences(std::move(description));
  };
  std::atomic<uint64_t> row_count = 0;
  std::vector<std::map<const SourceTable*, UnconfirmedRows>> unconfirmed_keys(kShardCount);
  const auto compare_shard = [&](const ImportTarget& target) -> absl::Status {
    ImportProgress progress;
    if (mode == ComparisonMode::kImportsAgain) {
      TIDEMARK_ASSIGN_OR_RETURN(progress, target.read_progress());
    }
    for (const SourceTable& table : tables) {
      const bool is_imported = progress.contains(table.get_schema().store_name);
      TIDEMARK_ASSIGN_OR_RETURN(
          UnconfirmedRows keys,
          compare_table(table, target, is_imported ? mode : ComparisonMode::kReadOnly, row_count, report_row));
      if (!keys.empty()) unconfirmed_keys[to_underlying(target.get_shard_id())][&table] = std::move(keys);
    }
    return absl::OkStatus();
  };
  const auto confirm_shard = [&](const ImportTarget& target) -> absl::Status {
    auto& shard_keys = unconfirmed_keys[to_underlying(target.get_shard_id())];
    for (const auto& [table, previous_keys] : std::exchange(shard_keys, {})) {
      TIDEMARK_ASSIGN_OR_RETURN(UnconfirmedRows keys, compare_rows(*table, target, mode, previous_keys, report_row));
      if (!keys.empty()) shard_keys[table] = std::move(keys);
    }
    return absl::OkStatus();
  };
  TIDEMARK_RETURN_IF_ERROR(run_on_shards("Comparing", compare_shard, &row_count));
  for (int count = 1; std::ranges::any_of(unconfirmed_keys, [](const auto& keys) { return !keys.empty(); }); ++count) {
    if (count == kMaxConfirmationCount) mode = ComparisonMode::kReadOnly;
    std::this_thread::sleep_for(kDualWriteTimeout);
    TIDEMARK_RETURN_IF_ERROR(run_on_shards("Comparing lists again", confirm_shard));
  }
  report_.set_compared_row_count(report_.compared_row_count() + static_cast<double>(row_count));
  return absl::OkStatus();
}

absl::Status KeyspaceImport::end_import() {
  return run_on_shards("Resuming purging", [](const ImportTarget& target) { return target.end_import(); });
}

absl::Status KeyspaceImport::run_on_shards(std::string_view activity,
                                           absl::FunctionRef<absl::Status(const ImportTarget&)> run_step,
                                           const std::atomic<uint64_t>* row_count) {
  const auto run_on_shard = [&](size_t index) {
    return run_step(ImportTarget(*client_, schema_.keyspaces(0).keyspace_id(), static_cast<ShardId>(index)));
  };
  return run_parallel_steps(activity, kShardCount, options_.transfer.concurrency, run_on_shard, row_count);
}

}  // namespace tidemark::cli
