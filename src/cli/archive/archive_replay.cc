#include "cli/archive/archive_replay.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <thread>

#include "backup/archive_schema.h"
#include "backup/archive_store.h"
#include "backup/backup_files.h"
#include "backup/shard_view.h"
#include "backup/wall_offsets.h"
#include "catalog/descriptor_records.h"
#include "cli/archive/generation_objects.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "server/admin/loop_call.h"
#include "storage/file_system.h"
#include "storage/row_store.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::cli {
namespace {

using backup::Series;
using server::wait_for_callback;

// Each holds a decompressed object.
constexpr size_t kReaderCount = 4;

// A row store that merges what it is given, and purges nothing. Its methods block and are thread-safe.
class ScratchStore {
 public:
  ScratchStore() = default;
  ScratchStore(const ScratchStore&) = delete;
  ScratchStore& operator=(const ScratchStore&) = delete;
  ~ScratchStore() {
    if (handle_) loop_->stop_thread();
  }

  absl::Status open_store(const std::string& directory) {
    TIDEMARK_ASSIGN_OR_RETURN(loop_, net::EventLoop::create_loop());
    TIDEMARK_ASSIGN_OR_RETURN(store_, storage::RowStore::open_store({.directory = directory,
                                                                     .creates_if_missing = true,
                                                                     .format_gate = &format_gate_,
                                                                     .on_failure = [this](const absl::Status& status) {
                                                                       const MutexLock lock(mutex_);
                                                                       failure_.Update(status);
                                                                     }}));
    directory_ = directory;
    handle_ = store_->create_handle(*loop_, [this](Task task) { loop_->post_task(std::move(task)); });
    loop_->start_thread("scratch");
    return absl::OkStatus();
  }

  absl::Status import_chunk(ShardId shard_id, const std::string& chunk) {
    TIDEMARK_RETURN_IF_ERROR(wait_for_capacity());
    return wait_for_callback<absl::Status>(
        *loop_, [&](auto on_done) { handle_->import_chunk(shard_id, chunk, std::move(on_done)); });
  }

  absl::Status apply_mutations(const std::vector<const backup::ArchiveObject::Item*>& items) {
    TIDEMARK_RETURN_IF_ERROR(wait_for_capacity());
    loop_->run_task_and_wait([&] {
      for (const auto* item : items) handle_->apply_mutation(static_cast<ShardId>(item->shard()), item->data());
    });
    return absl::OkStatus();
  }

  std::unique_ptr<storage::PinnedShard> pin_shard(ShardId shard_id) {
    return wait_for_callback<std::unique_ptr<storage::PinnedShard>>(
        *loop_, [&](auto on_done) { handle_->pin_shard(shard_id, std::move(on_done)); });
  }

  absl::Status get_failure() {
    const MutexLock lock(mutex_);
    return failure_;
  }

 private:
  absl::Status wait_for_capacity() {
    while (server::call_on_loop(*loop_, [this] { return handle_->is_overloaded(); })) {
      TIDEMARK_RETURN_IF_ERROR(get_failure());
      TIDEMARK_ASSIGN_OR_RETURN(const auto space, storage::get_posix_file_system().get_volume_space(directory_));
      if (space.free_bytes < kMinFreeBytes)
        return absl::ResourceExhaustedError(fmt::format("{} is full; select another --scratch-directory", directory_));
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return get_failure();
  }

  static constexpr uint64_t kMinFreeBytes = uint64_t{256} << 20;

  std::string directory_;
  Mutex mutex_;
  absl::Status failure_;
  format::FormatGate format_gate_{format::kNewestFormat};
  std::unique_ptr<net::EventLoop> loop_;
  std::unique_ptr<storage::RowStore> store_;
  std::unique_ptr<storage::StoreHandle> handle_;
};

// Returns the latest copy that precedes `time_micros`, or null if `series` does not cover that time.
const backup::BaseCopy* find_base_copy(const Series& series, ClockMicros time_micros) {
  const auto& copies = series.base_copies();
  const auto found = std::find_if(copies.rbegin(), copies.rend(),
                                  [&](const backup::BaseCopy& base) { return base.end_micros() <= time_micros; });
  return found == copies.rend() || time_micros > series.end_micros() ? nullptr : &*found;
}

// Converts options.time_micros to the cluster time of the result.
absl::StatusOr<Series> select_series(const backup::ArchiveStore& archive, ReplayOptions& options) {
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<Series> all_series, archive.list_series(options.keyspace_name));
  std::erase_if(all_series,
                [](const Series& series) { return find_base_copy(series, series.end_micros()) == nullptr; });
  if (all_series.empty()) {
    return absl::NotFoundError(fmt::format("the archive has no complete copy of keyspace {:?}", options.keyspace_name));
  }
  std::ranges::sort(all_series, {},
                    [](const Series& series) { return std::pair(series.recovery_sum(), series.end_micros()); });
  const Series* selected = nullptr;
  std::set<ClockMicros> cluster_times;
  // Intervals overlap if a recovery has set the cluster time back. The later series then wins.
  for (const Series& series : all_series) {
    const std::vector<ClockMicros> times = options.is_cluster_time
                                               ? std::vector{options.time_micros}
                                               : backup::list_cluster_times(series.wall_offsets(), options.time_micros);
    if (std::ranges::none_of(times, [&](ClockMicros micros) { return find_base_copy(series, micros); })) continue;
    const bool follows_recovery = selected != nullptr && selected->recovery_sum() != series.recovery_sum();
    // A keyspace that release 0.6 created without a clock has the creation time of its dropped namesake (K1620).
    if (selected != nullptr && !follows_recovery && times.size() == 1 && cluster_times.contains(times.front()))
      continue;
    if (follows_recovery) cluster_times.clear();
    cluster_times.insert(times.begin(), times.end());
    selected = &series;
  }
  if (cluster_times.size() > 1) {
    std::vector<std::string> texts;
    std::ranges::transform(cluster_times, std::back_inserter(texts), backup::format_time);
    return absl::OutOfRangeError(
        fmt::format("{} is ambiguous, because the wall clocks stepped around that time; select another time, or pass "
                    "--cluster-time with --at {}",
                    backup::format_time(options.time_micros), fmt::join(texts, " or ")));
  }
  if (selected != nullptr) {
    options.time_micros = *cluster_times.begin();
    return *selected;
  }
  std::vector<std::string> intervals;
  for (const Series& series : all_series) {
    const auto format_bound = [&](ClockMicros micros) {
      return backup::format_time(options.is_cluster_time ? micros
                                                         : backup::convert_to_wall_time(series.wall_offsets(), micros));
    };
    intervals.push_back(fmt::format("from {} to {}{}", format_bound(series.base_copies(0).end_micros()),
                                    format_bound(series.end_micros()),
                                    series.end_reason().empty() ? "" : " (then " + series.end_reason() + ")"));
  }
  return absl::OutOfRangeError(fmt::format("{} is outside the archive, which holds keyspace {} {}",
                                           backup::format_time(options.time_micros), options.keyspace_name,
                                           fmt::join(intervals, " and ")));
}

class Replay {
 public:
  Replay(const ReplayOptions& options, const backup::ArchiveStore& archive, const Series& series,
         const backup::Schema& schema)
      : options_(options),
        archive_(archive),
        series_(series),
        base_(*find_base_copy(series, options.time_micros)),
        schema_(schema),
        stores_(select_stores(schema)) {}

  absl::Status write_rows(const std::string& directory, backup::Manifest& manifest) {
    TIDEMARK_RETURN_IF_ERROR(scratch_.open_store(directory + "/store"));
    TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Loading the base copy", base_.object_count(), kReaderCount,
                                                [this](size_t index) { return load_base_object(index); }));
    TIDEMARK_RETURN_IF_ERROR(
        run_parallel_steps("Replaying history", series_.segment_count() - base_.first_segment_index(), 1,
                           [this](size_t index) { return replay_segment(base_.first_segment_index() + index); }));
    std::vector<backup::Store> stores;
    for (const auto& [store_name, store] : stores_) stores.push_back(store);
    std::vector<backup::ShardFile> files(kShardCount);
    const auto write_files = [&](size_t index) -> absl::Status {
      const auto shard_id = static_cast<ShardId>(index);
      const backup::ShardView view(shard_id, scratch_.pin_shard(shard_id), /*closed_micros=*/0);
      TIDEMARK_ASSIGN_OR_RETURN(files[index],
                                view.write_files(stores, options_.time_micros, options_.time_micros, directory));
      return absl::OkStatus();
    };
    TIDEMARK_RETURN_IF_ERROR(run_parallel_steps("Merging rows", kShardCount, options_.thread_count, write_files));
    for (const backup::ShardFile& file : files) {
      if (file.size_bytes() != 0) *manifest.add_files() = file;
      manifest.set_row_count(manifest.row_count() + file.row_count());
    }
    return scratch_.get_failure();
  }

  // After write_rows: whether the replayed history has a mutation of the store.
  [[nodiscard]] bool is_store_written(const StoreName& store_name) const {
    return written_stores_.contains(store_name);
  }

 private:
  absl::Status load_base_object(size_t index) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto object, archive_.read_object(get_base_object_name(series_, base_, index)));
    for (const backup::ArchiveObject::Item& item : object.items()) {
      TIDEMARK_ASSIGN_OR_RETURN(const storage::ChunkStores chunk, storage::list_chunk_stores(item.data()));
      if (std::ranges::any_of(chunk.written_stores, [this](const StoreName& name) { return stores_.contains(name); }))
        TIDEMARK_RETURN_IF_ERROR(scratch_.import_chunk(static_cast<ShardId>(item.shard()), item.data()));
    }
    return absl::OkStatus();
  }

  absl::Status replay_segment(uint64_t index) {
    if (complete_micros_ >= options_.time_micros) return absl::OkStatus();
    TIDEMARK_ASSIGN_OR_RETURN(auto segment, archive_.read_object(get_segment_name(series_, index)));
    complete_micros_ = segment.complete_micros();
    std::vector<const backup::ArchiveObject::Item*> items;
    for (backup::ArchiveObject::Item& item : *segment.mutable_items()) {
      if (item.is_movable_part()) move_part(*item.mutable_data());
      const std::optional<MutationHeader> header = read_mutation_header(item.data());
      if (!header || !is_well_formed_mutation(item.data()))
        return absl::DataLossError(fmt::format("{} has a mutation that this release cannot read", segment.name()));
      if (header->version.clock_micros > options_.time_micros || !stores_.contains(header->store_name)) continue;
      written_stores_.insert(header->store_name);
      if (may_undo_purged_delete(*header, item.data())) {
        const auto shard_id = static_cast<ShardId>(item.shard());
        TIDEMARK_RETURN_IF_ERROR(scratch_.import_chunk(shard_id, encode_later_cells(shard_id, *header, item.data())));
      } else {
        items.push_back(&item);
      }
    }
    return scratch_.apply_mutations(items);
  }

  // Assigns `mutation` to the restored generation of its table, unless that began after its version.
  void move_part(std::string& mutation) const {
    const MutationHeader header = read_mutation_header(mutation).value_or(MutationHeader{});
    for (const catalog::TableDescriptor& table : schema_.tables()) {
      if (table.table_id() == header.store_name.table_id && table.generation() > header.store_name.generation &&
          header.version.clock_micros > catalog::find_generation_start(table).value_or(UINT64_MAX))
        mutation = replace_store_name(mutation, catalog::get_store_name(table));
    }
  }

  // A cell of USING TIMESTAMP can lie below a tombstone that precedes the history and that the base copy lacks. The
  // copy has such a cell if it is live.
  [[nodiscard]] bool may_undo_purged_delete(const MutationHeader& header, std::string_view mutation) const {
    return header.version.clock_micros <= base_.closed_micros() && summarize_mutation(mutation).has_other_versions &&
           std::ranges::count(base_.stores(), header.store_name, backup::get_store_name) > 0;
  }

  [[nodiscard]] std::string encode_later_cells(ShardId shard_id, const MutationHeader& header,
                                               std::string_view mutation) const {
    std::string prefix;
    storage::append_partition_prefix(prefix, shard_id, header.store_name, header.partition_key);
    const auto is_later = [this](const Cell& cell) { return cell.version.clock_micros > base_.start_micros(); };
    std::vector<std::pair<std::string, std::string>> records;
    std::ignore = expand_mutation(mutation, [&](RecordKind kind, std::string_view row, std::string_view record) {
      if (std::string filtered; filter_cells(record, is_later, filtered) && !filtered.empty())
        records.emplace_back(storage::make_record_key(prefix, kind, row), std::move(filtered));
    });
    return storage::encode_records(shard_id, records);
  }

  const ReplayOptions& options_;
  const backup::ArchiveStore& archive_;
  const Series& series_;
  const backup::BaseCopy& base_;
  const backup::Schema& schema_;
  const backup::StoreSelection stores_;
  ScratchStore scratch_;
  ClockMicros complete_micros_ = 0;
  std::set<StoreName> written_stores_;
};

// The cut is half a version lead after the wall clock time, but a CREATE is dated by a clock reading. Removes the
// tables that were created in between, unless drift has put one of their writes before the cut.
void remove_later_tables(const Series& series, ClockMicros cut_micros, const Replay& replay, backup::Schema& schema) {
  const ClockMicros clock_micros =
      std::max(cut_micros - backup::find_offset_entry(series.wall_offsets(), cut_micros).half_lead_micros(),
               find_base_copy(series, cut_micros)->end_micros());
  const auto is_later = [&](const catalog::TableDescriptor& table) {
    return catalog::find_generation_start(table).value_or(0) > clock_micros &&
           !table.generation_start().is_truncation() && !replay.is_store_written(catalog::get_store_name(table));
  };
  auto& tables = *schema.mutable_tables();
  tables.erase(std::remove_if(tables.begin(), tables.end(), is_later), tables.end());
}

}  // namespace

absl::Status replay_archive(ReplayOptions options, const std::string& output_directory) {
  const backup::ArchiveStore archive(options.archive_directory);
  TIDEMARK_ASSIGN_OR_RETURN(Series series, select_series(archive, options));
  TIDEMARK_RETURN_IF_ERROR(
      load_ended_generations(archive, *find_base_copy(series, options.time_micros), options.time_micros, series));
  if (!options.is_cluster_time &&
      (options.time_micros > series.wall_offsets_end_micros() ||
       (!series.wall_offsets().empty() &&
        static_cast<int64_t>(options.time_micros) <
            series.wall_offsets(0).start_micros() + series.wall_offsets(0).offset_micros()))) {
    fmt::print(stderr,
               "warning: this time was archived without its wall offset, so --at may be off by an "
               "earlier step of the nodes' wall clocks\n");
  }
  TIDEMARK_ASSIGN_OR_RETURN(const backup::ArchiveLabel label, archive.read_label());
  backup::Manifest manifest;
  manifest.set_cluster_format(label.cluster_format());
  if (uint64_t cluster_id = 0; !series.wall_offsets().empty() && absl::SimpleHexAtoi(label.cluster_id(), &cluster_id))
    manifest.set_cluster_id(cluster_id);
  manifest.set_wall_offset_micros(backup::find_wall_offset(series.wall_offsets(), options.time_micros));
  TIDEMARK_ASSIGN_OR_RETURN(*manifest.mutable_schema(),
                            get_schema_at(series, options.time_micros, options.table_names));
  // A repeated command continues the same restore.
  manifest.set_backup_id(series.series_id() ^ options.time_micros);
  manifest.set_start_time_micros(options.time_micros);
  manifest.set_keyspace_name(options.keyspace_name);
  {
    Replay replay(options, archive, series, manifest.schema());
    TIDEMARK_RETURN_IF_ERROR(replay.write_rows(output_directory, manifest));
    if (!options.is_cluster_time) remove_later_tables(series, options.time_micros, replay, *manifest.mutable_schema());
  }
  TIDEMARK_RETURN_IF_ERROR(storage::get_posix_file_system().remove_entry(output_directory + "/store"));
  return backup::write_manifest(output_directory, manifest);
}

}  // namespace tidemark::cli
