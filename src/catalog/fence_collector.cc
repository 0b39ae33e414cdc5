#include "catalog/fence_collector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/definition_copies.h"
#include "catalog/descriptor_listing.h"
#include "catalog/descriptor_records.h"
#include "catalog/notifications.pb.h"
#include "catalog/timeouts.h"
#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"

namespace tidemark::catalog {
namespace {

using replication::Outcome;

// Each removal is one write per shard. Their concurrency grows with the backlog, so that it keeps up with the drops.
constexpr size_t kMinConcurrentRemovalCount = 4;
constexpr size_t kMaxConcurrentRemovalCount = 64;
constexpr size_t kRowsPerConcurrentRemoval = 256;
constexpr size_t kMaxConcurrentShardCount = 64;
constexpr Duration kRemovalInterval = std::chrono::milliseconds(50);
// The drop of a type leaves no fence, so every so many passes also look for definition copies without one.
constexpr size_t kPassesPerCopySearch = 20;
constexpr AttributeId kDropAttribute = 1;

uint64_t read_object_id(std::string_view key) { return ByteReader(key).read_fixed<uint64_t>(); }

bool has_table(const std::set<StoreName>& stores, uint64_t table_id) {
  const auto generation = stores.lower_bound({.table_id = table_id});
  return generation != stores.end() && generation->table_id == table_id;
}

}  // namespace

std::string make_drop_fence_mutation(const StoreName& store_name) {
  const std::string plain_fence = make_fence_mutation(store_name);
  const MutationHeader header = read_mutation_header(plain_fence).value_or(MutationHeader{});
  MutationBuilder builder(kFenceStore, header.partition_key);
  builder.begin_versioned_row("", header.version);
  builder.set_row_marker();
  builder.set_cell(kDropAttribute, {});
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, header.version);
  return mutation;
}

void FenceCollector::set_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  if (!is_running_) finish_pass();
}

void FenceCollector::finish_pass() {
  rows_ = {};
  type_names_.clear();
  is_running_ = is_enabled_;
  if (is_running_)
    environment_.scheduler.schedule_task(environment_.options.max_staleness / 2, [this] { start_pass(); });
}

void FenceCollector::start_pass() {
  list_rows(kFenceStore, {}, [this] {
    const bool has_fences = !rows_.empty();
    if (++pass_count_ % kPassesPerCopySearch != 0 && !has_fences) return finish_pass();
    list_rows(kFloorStore, {},
              [this, has_fences] { has_fences || !type_names_.empty() ? read_keyspaces({}) : finish_pass(); });
  });
}

void FenceCollector::list_rows(const StoreName& store_name, std::string resume_position, Task on_done) {
  environment_.shard_client.read_rows(
      kCollectorShard, replication::ReadLevel::kUnprobed,
      encode_read_request({.store_name = store_name, .resume_position = std::move(resume_position), .row_limit = 1000}),
      [this, store_name, on_done = std::move(on_done)](const replication::ReadResult& result) mutable {
        if (result.outcome != Outcome::kSuccess) return finish_pass();
        ReadResultReader reader(result.rows);
        for (ResultRow row; reader.read_row(row);) {
          Row& added =
              rows_.emplace_back(Row{store_name, std::string(row.partition_key), std::string(row.clustering_key)});
          added.is_drop_fence = store_name == kFenceStore && !row.cells.empty();
          if (Cell cell; !row.clustering_key.empty() && RecordReader(row.cells).read_cell(cell)) {
            added.revision = cell.version.clock_micros;
            type_names_.try_emplace(read_object_id(row.clustering_key));
          }
        }
        if (reader.get_resume_position().empty()) return on_done();
        list_rows(store_name, std::string(reader.get_resume_position()), std::move(on_done));
      });
}

// A restore keeps the names of its stores for as long as it runs.
void FenceCollector::read_keyspaces(const std::string& cursor) {
  list_keyspaces(registers_, cursor, Fallback::kNone, [this](const absl::StatusOr<Page<KeyspaceDescriptor>>& page) {
    const auto is_being_restored = [](const KeyspaceDescriptor& keyspace) {
      return keyspace.options().replication().contains(kRestoreLoadingKey);
    };
    if (!page.ok() || std::ranges::any_of(page->descriptors, is_being_restored)) return finish_pass();
    for (const KeyspaceDescriptor& keyspace : page->descriptors) record_type_names(keyspace);
    if (!page->next_cursor.empty()) return read_keyspaces(page->next_cursor);
    list_described_stores(registers_, [this](const absl::StatusOr<std::set<StoreName>>& stores) {
      stores.ok() ? select_candidates(*stores) : finish_pass();
    });
  });
}

void FenceCollector::record_type_names(const KeyspaceDescriptor& keyspace) {
  const auto entry = type_names_.find(keyspace.keyspace_id());
  if (entry == type_names_.end()) return;
  std::set<std::string>& names = entry->second.emplace();
  for (const UserType& type : keyspace.user_types()) names.insert(type.name());
}

bool FenceCollector::is_copy_needed(const Row& row, const std::set<uint64_t>& dropped_ids) const {
  const uint64_t object_id = read_object_id(row.clustering_key);
  const auto entry = type_names_.find(object_id);
  if (entry == type_names_.end()) return true;
  const std::optional<std::set<std::string>>& names = entry->second;
  // A descriptor may also be missing because its shard was lost, so a drop needs its own fence.
  if (!names) return !dropped_ids.contains(object_id);
  // The subject is a type's name, which a dot and a field's index may follow.
  const std::string subject = row.clustering_key.substr(sizeof(object_id));
  return names->contains(subject) || names->contains(subject.substr(0, subject.rfind('.')));
}

void FenceCollector::select_candidates(const std::set<StoreName>& described_stores) {
  std::set<uint64_t> undescribed_ids;  // The objects with a fence and no descriptor.
  std::set<uint64_t> dropped_ids;      // Those among them whose fence is that of a drop.
  std::vector<Row> candidates;
  for (Row& row : rows_) {  // The fences come first.
    if (const std::optional<StoreName> store_name =
            get_fenced_store({.store_name = row.store_name, .partition_key = row.partition_key})) {
      if (described_stores.contains(*store_name)) continue;
      if (!has_table(described_stores, store_name->table_id)) {
        undescribed_ids.insert(store_name->table_id);
        if (row.is_drop_fence) dropped_ids.insert(store_name->table_id);
      }
    } else if (const uint64_t object_id = read_object_id(row.partition_key);
               object_id == kDefinitionCopyId ? is_copy_needed(row, dropped_ids)
                                              : !undescribed_ids.contains(object_id)) {
      continue;
    }
    candidates.push_back(std::move(row));
  }
  // Only its fence identifies the floor and copies of a dropped table or keyspace, so those are removed first.
  rows_.assign(candidates.rbegin(), candidates.rend());
  const std::optional<ClockMicros> now_micros = environment_.read_clock();
  rows_.empty() || !now_micros ? finish_pass() : wait_for_replicas(*now_micros);
}

void FenceCollector::wait_for_replicas(ClockMicros clock_micros) {
  CatalogRequest request;
  request.set_required_closed_micros(clock_micros);
  const auto ask_replica = [this, payload = request.SerializeAsString()](size_t index, StatusCallback on_done) {
    environment_.shard_client.call_replica(
        static_cast<ShardId>(index / kReplicaCount),
        {static_cast<RegionIndex>(index % kReplicaCount), replication::ServiceId::kCatalog, payload, kNotifyTimeout},
        [on_done = std::move(on_done)](const absl::StatusOr<replication::CallReply>& reply) mutable {
          on_done(reply.ok() && reply->payload.empty() ? absl::UnavailableError("the replica lags") : reply.status());
        });
  };
  run_steps(kShardCount * kReplicaCount, kMaxConcurrentShardCount, ask_replica,
            [this, clock_micros](const absl::Status& status) {
              const Duration max_staleness = environment_.options.max_staleness;
              if (!is_enabled_) return finish_pass();
              // A SELECT may run for as long again with a descriptor that was about to expire.
              if (status.ok())
                return environment_.scheduler.schedule_task(max_staleness * 9 / 4, [this] { remove_rows(); });
              environment_.scheduler.schedule_task(max_staleness / 4,
                                                   [this, clock_micros] { wait_for_replicas(clock_micros); });
            });
}

void FenceCollector::remove_rows() {
  const auto remove_everywhere = [this](size_t index, StatusCallback on_done) {
    const Row& row = rows_[index];
    run_steps(
        kShardCount - 1, kMaxConcurrentShardCount,
        [this, &row](size_t shard_index, StatusCallback on_removed) {
          remove_row(row, static_cast<ShardId>(shard_index + 1), std::move(on_removed));
        },
        [this, &row, on_done = std::move(on_done)](const absl::Status& status) mutable {
          environment_.scheduler.schedule_task(
              kRemovalInterval, [this, &row, status, on_done = std::move(on_done)]() mutable {
                status.ok() ? remove_row(row, kCollectorShard, std::move(on_done)) : on_done(status);
              });
        });
  };
  const size_t concurrency =
      std::clamp(rows_.size() / kRowsPerConcurrentRemoval, kMinConcurrentRemovalCount, kMaxConcurrentRemovalCount);
  run_steps(rows_.size(), concurrency, remove_everywhere, [this](const absl::Status& status) {
    if (status.ok())
      spdlog::info("removed fences, floors and definition copies of dropped objects from all shards: count={}",
                   rows_.size());
    finish_pass();
  });
}

void FenceCollector::remove_row(const Row& row, ShardId shard_id, StatusCallback on_done) {
  const std::optional<ClockMicros> now_micros = environment_.read_clock();
  if (!now_micros) return on_done(absl::UnavailableError("the clock is not synchronized"));
  MutationBuilder builder(row.store_name, row.partition_key);
  builder.begin_row(row.clustering_key);
  builder.delete_row();
  std::string mutation = builder.finish_mutation();
  // A type of the same name may have been created and altered since. Its copy has a later revision, and must stay.
  const bool may_be_rewritten = !row.clustering_key.empty() && type_names_.at(read_object_id(row.clustering_key));
  stamp_mutation(mutation, may_be_rewritten ? Version{row.revision, UINT32_MAX} : Version{.clock_micros = *now_micros});
  environment_.shard_client.write_mutation(
      shard_id, {.mutation = std::move(mutation), .version_micros = may_be_rewritten ? 0 : *now_micros},
      [on_done = std::move(on_done)](const replication::WriteResult& result) mutable {
        on_done(result.outcome == Outcome::kSuccess ? absl::OkStatus() : absl::UnavailableError("the write failed"));
      });
}

}  // namespace tidemark::catalog
