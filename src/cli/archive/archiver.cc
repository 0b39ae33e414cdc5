#include "cli/archive/archiver.h"

#include <fmt/format.h>

#include "backup/archive_schema.h"
#include "base/random_id.h"
#include "catalog/descriptor_records.h"
#include "catalog/restore_mark.h"
#include "cli/archive/generation_objects.h"
#include "cli/backup/parallel_steps.h"
#include "cli/backup/schema_reader.h"

namespace tidemark::cli {
namespace {

using backup::Series;
using catalog::KeyspaceDescriptor;

constexpr ClockMicros kMicrosPerSecond = 1'000'000;
// Exceeds the difference between two nodes' readings of the cluster time.
constexpr ClockMicros kClockErrorMicros = 500'000;
// A write that was planned before a revision floor has a version below the floor's completion plus this.
constexpr ClockMicros kBarrierMicros = 4 * kMicrosPerSecond;
// A late write has a version above its keyspace's creation minus this.
constexpr ClockMicros kMaxWriteAgeMicros = 10 * kMicrosPerSecond;
// Each round gives this much time to base copies. It overlaps the wait for the closed timestamps.
constexpr ClockMicros kCopySliceMicros = 20 * kMicrosPerSecond;
// After an error of one keyspace. Each attempt can delay the round of the others.
constexpr ClockMicros kFailureRetryMicros = 300 * kMicrosPerSecond;

ClockMicros get_retention_micros(const KeyspaceDescriptor& keyspace) {
  return keyspace.options().history_retention_seconds() * kMicrosPerSecond;
}

const backup::Schema* find_schema(const std::map<uint64_t, backup::Schema>& schemas, const Series& series) {
  const auto found = schemas.find(series.keyspace().keyspace_id());
  return found == schemas.end() ? nullptr : &found->second;
}

// The generations of `series` were read before the start of a base copy.
std::set<StoreName> list_backfilled_stores(const Series& series, const backup::StoreSelection& stores) {
  std::set<StoreName> store_names;
  for (const auto& [store_name, store] : stores) {
    if (store_name.format == kBackfillStoreFormat) store_names.insert(store_name);
  }
  for (const backup::TableGeneration& generation : series.generations()) {
    if (!generation.table().options().keeps_tombstones())
      store_names.erase(catalog::get_store_name(generation.table()));
  }
  return store_names;
}

// What one round has read, in this order.
struct Round {
  ClockMicros start_micros = 0;
  std::map<uint64_t, backup::Schema> schemas;
  ClockMicros end_micros = 0;  // Of the fetched history, which thus has the notice of whatever `schemas` lack.
  FetchResult fetched;
  std::map<uint64_t, backup::Schema> later_schemas;
  backup::WallOffsets wall_offsets;
};

// Whether an entry above `version_micros` can have expired before `round` read it.
bool may_have_expired(const Round& round, ClockMicros version_micros, uint32_t retention_seconds) {
  return version_micros + retention_seconds * kMicrosPerSecond <= round.fetched.clock_micros + kClockErrorMicros;
}

// Whether the cluster may have lost history that the first round of `series` needs.
bool has_lost_initial_history(const Round& round, const Series& series) {
  // Only a series from the creation has a base copy by then, and needs earlier history.
  if (series.base_copies().empty()) return false;
  const ClockMicros creation_micros = series.base_copies(0).end_micros();
  return round.fetched.last_loss_micros >= series.fetched_micros() ||
         round.fetched.last_recovery_micros + kClockErrorMicros >= creation_micros;
}

// Returns why the fetched history may be incomplete, or an empty string.
std::string find_gap(const Round& round, const Series& series) {
  if (series.has_recovery_sum() ? series.recovery_sum() != round.fetched.recovery_sum
                                : has_lost_initial_history(round, series))
    return "`repair --accept-loss` or `tidemark recover` has changed the cluster";
  if (may_have_expired(round, series.fetched_micros(), series.keyspace().options().history_retention_seconds()))
    return "its history expired before it was archived";
  return "";
}

// If a change of the retention since the last round has left writes out of the fetched history, returns a time below
// their versions. `options` were read after that history.
std::optional<ClockMicros> find_history_end(const Round& round, const Series& series,
                                            const catalog::KeyspaceOptions& options) {
  const uint32_t known_count = series.keyspace().options().history_change_count();
  for (uint32_t count = known_count + 1; count <= options.history_change_count(); ++count) {
    catalog::HistoryChange change;
    change.set_retention_seconds(count == options.history_change_count() ? options.history_retention_seconds() : 0);
    const auto recorded = std::ranges::find(options.history_changes(), count, &catalog::HistoryChange::change_count);
    if (recorded != options.history_changes().end()) change = *recorded;
    const ClockMicros end_micros =
        std::max<ClockMicros>(change.clock_micros(), kMaxWriteAgeMicros) - kMaxWriteAgeMicros;
    // Unlike fetched_micros, series.end_micros() advances only in a round that has checked the changes.
    if (change.retention_seconds() == 0 ||
        may_have_expired(round, std::max<ClockMicros>(end_micros, series.end_micros()), change.retention_seconds()))
      return end_micros;
  }
  return std::nullopt;
}

// Without a history, a TRUNCATE or DROP leaves no notice with its generation's last descriptor.
bool are_generations_current(const Series& series, const backup::Schema& schema) {
  std::set<StoreName> store_names;
  for (const catalog::TableDescriptor& table : schema.tables()) store_names.insert(catalog::get_store_name(table));
  return std::ranges::all_of(series.generations(), [&](const backup::TableGeneration& generation) {
    return generation.table().state() != catalog::OBJECT_STATE_LIVE ||
           store_names.contains(catalog::get_store_name(generation.table()));
  });
}

// A TRUNCATE or CREATE that is decided during a round can be dated before its start. The next round knows the
// generation.
ClockMicros find_described_end(const Round& round, const FetchedHistory& history, const Series& series) {
  std::map<StoreName, ClockMicros> unknown_stores = history.first_write_micros;
  for (const backup::TableGeneration& generation : series.generations())
    unknown_stores.erase(catalog::get_store_name(generation.table()));
  ClockMicros end_micros = round.start_micros;
  for (const auto& [store_name, first_micros] : unknown_stores) end_micros = std::min(end_micros, first_micros - 1);
  return end_micros;
}

// Returns false if `series` ends with a gap.
bool extend_series(const Round& round, Series& series) {
  const FetchedHistory& history = round.fetched.histories.at(series.keyspace().keyspace_id());
  const backup::Schema* schema = find_schema(round.schemas, series);
  const backup::Schema* later_schema = find_schema(round.later_schemas, series);
  if (schema != nullptr) {
    for (const catalog::TableDescriptor& table : schema->tables())
      record_generation(schema->keyspaces(0), table, series);
  }
  const KeyspaceDescriptor* dropped = nullptr;
  for (const catalog::RemovalNotice& notice : history.notices) {
    if (notice.has_table()) record_generation(notice.keyspace(), notice.table(), series);
    if (!notice.has_table() && !find_history_end(round, series, notice.keyspace().options()))
      dropped = &notice.keyspace();
  }
  // A late write up to the start may have been planned until the closure, so only the later read vouches for its tag.
  const std::optional<ClockMicros> history_end =
      later_schema == nullptr ? std::nullopt : find_history_end(round, series, later_schema->keyspaces(0).options());
  series.set_recovery_sum(round.fetched.recovery_sum);
  series.set_segment_count(history.segment_count);
  record_wall_offsets(round.wall_offsets, round.end_micros, series);
  series.set_fetched_micros(round.end_micros);
  if (dropped != nullptr) {
    *series.mutable_keyspace() = *dropped;
    series.set_end_micros(std::max<ClockMicros>(dropped->removal_micros(), 1) - 1);
    series.set_end_reason("the keyspace was dropped");
    return true;
  }
  const ClockMicros described_micros = find_described_end(round, history, series);
  if (schema == nullptr || history_end) {
    series.set_end_reason("history_retention_seconds was changed");
    if (schema == nullptr || !history_end || !are_generations_current(series, *schema)) return false;
    series.set_end_micros(std::max<ClockMicros>(series.end_micros(), std::min(*history_end, described_micros)));
    // A history that was disabled for good, and is archived up to then, has no gap.
    const catalog::KeyspaceOptions& options = later_schema->keyspaces(0).options();
    return options.history_retention_seconds() == 0 && *history_end != 0 &&
           options.history_change_count() == series.keyspace().options().history_change_count() + 1 &&
           described_micros >= std::min(*history_end, round.start_micros);
  }
  if (later_schema != nullptr && schema->keyspaces(0).state() == catalog::OBJECT_STATE_LIVE) {
    *series.mutable_keyspace() = schema->keyspaces(0);
    series.set_end_micros(described_micros);
  }
  return true;
}

// Returns the lowest retention since the creation, or zero if the descriptor lacks one of the values.
uint32_t find_min_retention_seconds(const catalog::KeyspaceOptions& options) {
  if (options.history_change_count() == 0) return options.history_retention_seconds();
  if (static_cast<uint32_t>(options.history_changes_size()) != options.history_change_count() + 1) return 0;
  return std::ranges::min(options.history_changes(), {}, &catalog::HistoryChange::retention_seconds)
      .retention_seconds();
}

// Whether a round that starts at `now_micros` fetches the first history entries of `keyspace` before they expire.
bool is_creation_retained(const KeyspaceDescriptor& keyspace, ClockMicros now_micros) {
  return keyspace.statement_times().creation_micros() +
             find_min_retention_seconds(keyspace.options()) * kMicrosPerSecond >
         now_micros + kMaxWriteAgeMicros + 2 * kCopySliceMicros;
}

// Returns the series of a keyspace whose whole past is in its history, so that its base copy is empty.
Series make_series_from_creation(const KeyspaceDescriptor& keyspace) {
  const ClockMicros creation_micros = keyspace.statement_times().creation_micros();
  Series series;
  series.set_series_id(generate_nonzero_id<uint64_t>());
  *series.mutable_keyspace() = keyspace;
  // The first round then checks every change of the retention.
  if (catalog::KeyspaceOptions& options = *series.mutable_keyspace()->mutable_options();
      options.history_change_count() != 0) {
    options.set_history_retention_seconds(options.history_changes(0).retention_seconds());
    options.set_history_change_count(0);
    options.clear_history_changes();
  }
  series.set_fetched_micros(creation_micros - kMaxWriteAgeMicros);
  backup::BaseCopy& base = *series.add_base_copies();
  base.set_start_micros(series.fetched_micros());
  base.set_end_micros(creation_micros);
  return series;
}

}  // namespace

absl::StatusOr<ArchiveProgress> Archiver::run_round() {
  source_.wait_until(last_copy_end_micros_);  // So that this round makes that copy usable.
  Round round;
  TIDEMARK_ASSIGN_OR_RETURN(round.start_micros, source_.read_clock());
  if (!std::exchange(is_loaded_, true)) TIDEMARK_RETURN_IF_ERROR(load_archive(round.start_micros));
  TIDEMARK_RETURN_IF_ERROR(retry_failures(round.start_micros));
  TIDEMARK_ASSIGN_OR_RETURN(round.schemas, read_schemas());
  ArchiveProgress progress{.archived_micros = round.start_micros};
  TIDEMARK_ASSIGN_OR_RETURN(progress.wall_offsets, check_cluster_record());
  TIDEMARK_RETURN_IF_ERROR(start_new_series(round.schemas, round.start_micros));
  TIDEMARK_RETURN_IF_ERROR(remove_old_series(round.start_micros));
  const bool continues_search = search_end_micros_ != 0;
  if (open_series_.empty() && !continues_search) {
    TIDEMARK_RETURN_IF_ERROR(store_search_end(round.start_micros - kClockErrorMicros));
    count_keyspaces(progress);
    return progress;
  }
  TIDEMARK_RETURN_IF_ERROR(enforce_changed_retentions(round.schemas));

  TIDEMARK_ASSIGN_OR_RETURN(round.end_micros, source_.read_clock());
  for (const auto& [keyspace_id, series] : open_series_)
    round.end_micros = std::max<ClockMicros>({round.end_micros, series.fetched_micros(), series.tagged_micros()});
  round.end_micros += kClockErrorMicros;
  source_.wait_until(round.end_micros);
  TIDEMARK_RETURN_IF_ERROR(request_closure(source_, round.end_micros, options_.thread_count));
  TIDEMARK_RETURN_IF_ERROR(continue_base_copies(round.end_micros + kCopySliceMicros));
  TIDEMARK_ASSIGN_OR_RETURN(
      round.fetched, fetch_history(source_, store_, open_series_,
                                   continues_search ? search_end_micros_ : round.start_micros - kClockErrorMicros,
                                   round.end_micros, options_.thread_count));
  TIDEMARK_ASSIGN_OR_RETURN(round.later_schemas, read_schemas());
  TIDEMARK_ASSIGN_OR_RETURN(round.wall_offsets, check_cluster_record());
  progress.wall_offsets = round.wall_offsets;

  // Their heads precede those that pass their notices. The next round fetches their history.
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<Series> dropped_series,
                            start_dropped_series(round.fetched.dropped_keyspaces, round.fetched.clock_micros));
  progress.keyspace_count = progress.pending_keyspace_count = dropped_series.size();
  std::vector<Series*> changed_series;
  listed_stores_.clear();
  for (auto& [keyspace_id, series] : open_series_) {
    changed_series.push_back(&series);
    series.set_end_reason(find_gap(round, series));
    if (!series.end_reason().empty() || !extend_series(round, series)) {
      const ClockMicros gap_micros =
          series.end_micros() != 0 ? series.end_micros() : std::min(series.fetched_micros(), round.start_micros);
      progress.gaps.push_back(fmt::format(
          "the archive of keyspace {} has a gap after {}, because {}", series.keyspace().name(),
          backup::format_time(backup::convert_to_wall_time(round.wall_offsets, gap_micros)), series.end_reason()));
    }
    const backup::Schema* schema = find_schema(round.later_schemas, series);
    if (series.end_reason().empty()) {
      if (schema != nullptr && needs_base_copy(series)) listed_stores_[keyspace_id] = select_stores(*schema);
    } else if (running_copy_ && running_copy_->keyspace_id == keyspace_id) {
      running_copy_.reset();
    }
    // A series that has ended has a successor in the next round, unless the keyspace no longer keeps a history.
    if (!series.end_reason().empty() && schema != nullptr && get_retention_micros(schema->keyspaces(0)) != 0)
      progress.keyspace_count = ++progress.pending_keyspace_count;
  }
  std::vector<absl::Status> statuses(changed_series.size());
  TIDEMARK_RETURN_IF_ERROR(
      run_parallel_steps("Writing heads", changed_series.size(), options_.thread_count, [&](size_t index) {
        statuses[index] = store_series(*changed_series[index], round.start_micros);
        return absl::OkStatus();
      }));
  std::map<std::string, absl::Status> keyspace_statuses;
  for (size_t index = 0; index < statuses.size(); ++index)
    keyspace_statuses[changed_series[index]->keyspace().name()].Update(statuses[index]);
  std::erase_if(open_series_, [this](const auto& entry) {
    if (!entry.second.end_reason().empty()) ended_series_.push_back(entry.second);
    return !entry.second.end_reason().empty();
  });
  for (const auto& [name, status] : keyspace_statuses)
    TIDEMARK_RETURN_IF_ERROR(suspend_keyspace(name, status, round.start_micros));
  count_keyspaces(progress);
  for (const Series& series : dropped_series) {
    if (!is_suspended(series.keyspace().name())) open_series_.emplace(series.keyspace().keyspace_id(), series);
  }
  TIDEMARK_RETURN_IF_ERROR(store_search_end(round.end_micros));
  return progress;
}

void Archiver::count_keyspaces(ArchiveProgress& progress) const {
  for (const auto& [keyspace_id, series] : open_series_) {
    const bool has_failed = failures_.contains(series.keyspace().name());
    progress.has_due_base_copy |= !has_failed && listed_stores_.contains(keyspace_id);
    ++progress.keyspace_count;
    if (!series.base_copies().empty() && series.base_copies(0).end_micros() <= series.end_micros()) {
      progress.archived_micros = std::min<ClockMicros>(progress.archived_micros, series.end_micros());
    } else {
      ++progress.pending_keyspace_count;
      progress.failed_keyspace_count += has_failed ? 1 : 0;
    }
  }
  for (const auto& [name, failure] : failures_) {
    progress.failures.push_back(failure.message);
    if (!failure.is_suspended) continue;
    ++progress.keyspace_count;
    ++progress.pending_keyspace_count;
    ++progress.failed_keyspace_count;
  }
}

absl::StatusOr<backup::WallOffsets> Archiver::check_cluster_record() {
  TIDEMARK_ASSIGN_OR_RETURN(const cluster::ClusterRecord record, source_.fetch_record());
  if (const std::string cluster_id = fmt::format("{:016x}", record.cluster_id()); cluster_id != label_.cluster_id()) {
    return absl::FailedPreconditionError(fmt::format(
        "the archive is that of cluster {}, but the nodes now belong to {}", label_.cluster_id(), cluster_id));
  }
  if (record.active_format() > label_.cluster_format()) {
    label_.set_cluster_format(record.active_format());
    TIDEMARK_RETURN_IF_ERROR(store_.write_label(label_));
  }
  return backup::list_wall_offsets(record);
}

absl::Status Archiver::load_archive(ClockMicros now_micros) {
  TIDEMARK_ASSIGN_OR_RETURN(label_, store_.read_label());
  if (!options_.keyspace_name.empty()) return load_series(options_.keyspace_name, now_micros);
  search_end_micros_ = label_.search_end_micros();
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<std::string> names, store_.list_keyspace_names());
  for (const std::string& name : names) TIDEMARK_RETURN_IF_ERROR(load_series(name, now_micros));
  return absl::OkStatus();
}

absl::Status Archiver::load_series(const std::string& keyspace_name, ClockMicros now_micros) {
  absl::StatusOr<std::vector<Series>> all_series = store_.list_series(keyspace_name);
  if (!all_series.ok()) return suspend_keyspace(keyspace_name, all_series.status(), now_micros);
  for (Series& series : *all_series) {
    TIDEMARK_RETURN_IF_ERROR(store_.remove_unused_objects(series));
    // The label describes only the rounds of all keyspaces.
    if (!options_.keyspace_name.empty() && series.has_recovery_sum())
      search_end_micros_ = std::max<ClockMicros>(search_end_micros_, series.fetched_micros());
    const uint64_t keyspace_id = series.keyspace().keyspace_id();
    (series.end_reason().empty() ? open_series_[keyspace_id] : ended_series_.emplace_back()) = std::move(series);
  }
  return absl::OkStatus();
}

absl::Status Archiver::suspend_keyspace(const std::string& keyspace_name, const absl::Status& status,
                                        ClockMicros now_micros) {
  if (!absl::IsDataLoss(status) && !absl::IsOutOfRange(status)) return status;
  failures_[keyspace_name] = {
      fmt::format("keyspace {} is not archived: {}", keyspace_name, std::string(status.message())),
      now_micros + kFailureRetryMicros, /*is_suspended=*/true,
      search_end_micros_ != 0 ? search_end_micros_ : now_micros - kClockErrorMicros};
  const auto has_name = [&](const Series& series) { return series.keyspace().name() == keyspace_name; };
  std::erase_if(ended_series_, has_name);
  std::erase_if(open_series_, [&](const auto& entry) { return has_name(entry.second); });
  std::erase_if(listed_stores_, [this](const auto& entry) { return !open_series_.contains(entry.first); });
  if (running_copy_ && !open_series_.contains(running_copy_->keyspace_id)) running_copy_.reset();
  return absl::OkStatus();
}

bool Archiver::is_suspended(const std::string& keyspace_name) const {
  const auto failure = failures_.find(keyspace_name);
  return failure != failures_.end() && failure->second.is_suspended;
}

absl::Status Archiver::retry_failures(ClockMicros now_micros) {
  for (const auto& [name, failure] : std::map(failures_)) {
    if (failure.retry_micros > now_micros) continue;
    failures_.erase(name);
    search_end_micros_ = std::min(search_end_micros_, failure.search_end_micros);
    if (failure.is_suspended) TIDEMARK_RETURN_IF_ERROR(load_series(name, now_micros));
  }
  return absl::OkStatus();
}

absl::StatusOr<Archiver::Schemas> Archiver::read_schemas() {
  TIDEMARK_ASSIGN_OR_RETURN(backup::Schema schema, source_.read_schema());
  Schemas schemas;
  for (KeyspaceDescriptor& keyspace : *schema.mutable_keyspaces()) {
    backup::Schema& own_schema = schemas[keyspace.keyspace_id()];
    *own_schema.add_keyspaces() = std::move(keyspace);
  }
  for (catalog::TableDescriptor& table : *schema.mutable_tables()) {
    backup::Schema& own_schema = schemas.at(table.keyspace_id());
    *own_schema.add_tables() = std::move(table);
  }
  return schemas;
}

absl::Status Archiver::start_new_series(const Schemas& schemas, ClockMicros now_micros) {
  std::vector<const KeyspaceDescriptor*> keyspaces;
  for (const auto& [keyspace_id, schema] : schemas) {
    const KeyspaceDescriptor& keyspace = schema.keyspaces(0);
    // The rows that a restore writes bypass the history.
    if (get_retention_micros(keyspace) != 0 && keyspace.state() == catalog::OBJECT_STATE_LIVE &&
        get_restore_mark(keyspace.options()).phase != catalog::RestorePhase::kLoading &&
        !open_series_.contains(keyspace_id) && !is_suspended(keyspace.name()))
      keyspaces.push_back(&keyspace);
  }
  std::vector<Series> new_series(keyspaces.size());
  const auto start_series = [&](size_t index) -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(new_series[index], create_series(*keyspaces[index], now_micros));
    return store_.write_series(new_series[index]);
  };
  TIDEMARK_RETURN_IF_ERROR(
      run_parallel_steps("Adding keyspaces", keyspaces.size(), options_.thread_count, start_series));
  for (const Series& series : new_series) open_series_[series.keyspace().keyspace_id()] = series;
  return absl::OkStatus();
}

bool Archiver::should_start_at_creation(const KeyspaceDescriptor& keyspace, ClockMicros now_micros) const {
  const ClockMicros creation_micros = keyspace.statement_times().creation_micros();
  // If the keyspace was created after a round of this archive, expired history is a gap, which its series reports.
  const bool follows_round = search_end_micros_ != 0 && creation_micros + kMaxWriteAgeMicros > search_end_micros_;
  return find_min_retention_seconds(keyspace.options()) != 0 && creation_micros > kMaxWriteAgeMicros &&
         (follows_round || is_creation_retained(keyspace, now_micros)) &&
         std::ranges::none_of(ended_series_, [&](const Series& ended) {
           return ended.keyspace().keyspace_id() == keyspace.keyspace_id();
         });
}

absl::Status Archiver::enforce_changed_retentions(const Schemas& schemas) {
  for (auto& [keyspace_id, series] : open_series_) {
    const backup::Schema* schema = find_schema(schemas, series);
    if (schema == nullptr || get_retention_micros(schema->keyspaces(0)) == 0 ||
        schema->keyspaces(0).options().history_change_count() == series.keyspace().options().history_change_count())
      continue;
    TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros enforced_micros, source_.enforce_history(schema->keyspaces(0)));
    series.set_tagged_micros(enforced_micros + kBarrierMicros);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Series>> Archiver::start_dropped_series(
    const std::map<uint64_t, KeyspaceDescriptor>& keyspaces, ClockMicros now_micros) {
  std::vector<Series> new_series;
  for (const auto& [keyspace_id, keyspace] : keyspaces) {
    const bool is_selected = options_.keyspace_name.empty() || options_.keyspace_name == keyspace.name();
    if (!is_selected || is_suspended(keyspace.name()) || !should_start_at_creation(keyspace, now_micros)) continue;
    TIDEMARK_RETURN_IF_ERROR(store_.write_series(new_series.emplace_back(make_series_from_creation(keyspace))));
  }
  return new_series;
}

absl::Status Archiver::store_search_end(ClockMicros end_micros) {
  search_end_micros_ = end_micros;
  if (!options_.keyspace_name.empty()) return absl::OkStatus();
  for (const auto& [name, failure] : failures_) end_micros = std::min(end_micros, failure.search_end_micros);
  label_.set_search_end_micros(end_micros);
  return store_.write_label(label_);
}

absl::StatusOr<Series> Archiver::create_series(const KeyspaceDescriptor& keyspace, ClockMicros now_micros) {
  if (should_start_at_creation(keyspace, now_micros)) return make_series_from_creation(keyspace);
  Series series;
  series.set_series_id(generate_nonzero_id<uint64_t>());
  *series.mutable_keyspace() = keyspace;
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros enforced_micros, source_.enforce_history(keyspace));
  series.set_tagged_micros(enforced_micros + kBarrierMicros);
  // The notices of the tables that this round has listed follow this time.
  series.set_fetched_micros(now_micros - kClockErrorMicros);
  return series;
}

bool Archiver::needs_base_copy(const Series& series) const {
  return series.base_copies().empty() ||
         series.base_copies().rbegin()->end_micros() + options_.base_interval_seconds * kMicrosPerSecond <
             std::min<ClockMicros>(series.fetched_micros(), options_.max_due_micros);
}

absl::Status Archiver::continue_base_copies(ClockMicros deadline_micros) {
  // A keyspace without any copy precedes the others.
  std::vector<uint64_t> keyspace_ids;
  for (const auto& [keyspace_id, stores] : listed_stores_) keyspace_ids.push_back(keyspace_id);
  std::partition(keyspace_ids.begin(), keyspace_ids.end(),
                 [this](uint64_t id) { return !open_series_.at(id).base_copies().empty(); });
  while (running_copy_ || !keyspace_ids.empty()) {
    const uint64_t keyspace_id = running_copy_ ? running_copy_->keyspace_id : keyspace_ids.back();
    std::erase(keyspace_ids, keyspace_id);
    const std::string& name = open_series_.at(keyspace_id).keyspace().name();
    if (!running_copy_ && failures_.contains(name)) continue;
    const absl::StatusOr<bool> has_time = continue_base_copy(keyspace_id, deadline_micros);
    if (has_time.value_or(false)) continue;
    if (!absl::IsUnavailable(has_time.status())) return has_time.status();
    // Its rows may be unreadable, as in a range that is damaged on all replicas. Any other outage fails the fetch too.
    running_copy_.reset();
    failures_[name] = {
        fmt::format("the base copy of keyspace {} has failed: {}", name, std::string(has_time.status().message())),
        deadline_micros + kFailureRetryMicros};
    break;
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> Archiver::continue_base_copy(uint64_t keyspace_id, ClockMicros deadline_micros) {
  if (!running_copy_) {
    const Series& series = open_series_.at(keyspace_id);
    TIDEMARK_ASSIGN_OR_RETURN(const bool is_imported, is_being_imported(source_, keyspace_id));
    if (is_imported) {
      const std::string& name = series.keyspace().name();
      failures_[name] = {fmt::format("the base copy of keyspace {} waits for the end of its import", name)};
      return true;
    }
    const backup::StoreSelection& stores = listed_stores_.at(keyspace_id);
    running_copy_ = {keyspace_id, std::make_unique<BaseCopier>(source_, store_, series, stores),
                     list_backfilled_stores(series, stores)};
  }
  TIDEMARK_ASSIGN_OR_RETURN(const auto base,
                            running_copy_->copier->continue_copy(deadline_micros, options_.thread_count));
  if (!base) return false;
  TIDEMARK_RETURN_IF_ERROR(add_base_copy(*running_copy_, *base));
  running_copy_.reset();
  return base->end_micros() < deadline_micros;
}

absl::Status Archiver::add_base_copy(const RunningCopy& copy, const backup::BaseCopy& base) {
  if (!copy.backfilled_stores.empty()) {
    TIDEMARK_ASSIGN_OR_RETURN(const backup::Schema schema, source_.read_schema());
    const auto is_released = [&](const catalog::TableDescriptor& table) {
      return !table.options().keeps_tombstones() && copy.backfilled_stores.contains(catalog::get_store_name(table));
    };
    if (std::ranges::any_of(schema.tables(), is_released)) return absl::OkStatus();
  }
  *open_series_.at(copy.keyspace_id).add_base_copies() = base;
  last_copy_end_micros_ = base.end_micros();
  return absl::OkStatus();
}

ClockMicros Archiver::get_prune_time(ClockMicros now_micros) const {
  return options_.keep_seconds == 0 ? 0 : now_micros - std::min(now_micros, options_.keep_seconds * kMicrosPerSecond);
}

absl::Status Archiver::store_series(Series& series, ClockMicros now_micros) {
  const ClockMicros prune_micros = std::min<ClockMicros>(get_prune_time(now_micros), series.end_micros());
  // The objects of a running copy are not in the head yet.
  const bool is_being_copied = running_copy_ && running_copy_->keyspace_id == series.keyspace().keyspace_id();
  bool is_pruned = false;
  while (!is_being_copied && series.base_copies_size() > 1 && series.base_copies(1).end_micros() <= prune_micros) {
    series.mutable_base_copies()->DeleteSubrange(0, 1);
    // An object may hold an earlier generation of a dropped table, which would return without the later one.
    if (series.base_copies(0).first_generation_object_index() == series.generation_object_count())
      remove_ended_generations(series.base_copies(0).end_micros(), series);
    is_pruned = true;
  }
  if (label_.cluster_format() >= format::kFormat6) TIDEMARK_RETURN_IF_ERROR(store_ended_generations(store_, series));
  TIDEMARK_RETURN_IF_ERROR(store_.write_series(series));
  return is_pruned || !series.end_reason().empty() ? store_.remove_unused_objects(series) : absl::OkStatus();
}

absl::Status Archiver::remove_old_series(ClockMicros now_micros) {
  const auto is_old = [&](const Series& series) { return series.fetched_micros() < get_prune_time(now_micros); };
  for (const Series& series : ended_series_) {
    if (is_old(series)) TIDEMARK_RETURN_IF_ERROR(store_.remove_series(series));
  }
  std::erase_if(ended_series_, is_old);
  return absl::OkStatus();
}

}  // namespace tidemark::cli
