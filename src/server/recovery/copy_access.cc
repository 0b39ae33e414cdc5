#include "server/recovery/copy_access.h"

#include <absl/algorithm/container.h>

#include <set>
#include <thread>

#include "backup/store.h"
#include "base/status_macros.h"
#include "catalog/definition_copies.h"
#include "catalog/descriptor_records.h"
#include "cluster/record_shard.h"
#include "model/history.h"
#include "model/mutation.h"
#include "model/revision_floor.h"
#include "server/admin/loop_call.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::server {
namespace {

using CopyTask = CopyTasks::CopyTask;

constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr size_t kScanStepBytes = size_t{16} << 20;

void add_record(CopyCatalog& catalog, const storage::RecordKey& key, std::string_view record) {
  if (const std::optional<StoreName> fenced_store = get_fenced_store(key))
    *catalog.add_fenced_stores() = backup::make_store(*fenced_store);
  Cell cell;
  if (!RecordReader(record).read_cell(cell)) return;
  if (key.store_name == kFloorStore &&
      ByteReader(key.partition_key).read_fixed<uint64_t>() == catalog::kDefinitionCopyId) {
    CopyCatalog::Definition& definition = *catalog.add_definitions();
    ByteReader reader(key.clustering_key);
    definition.set_object_id(reader.read_fixed<uint64_t>());
    definition.set_subject(std::string(reader.get_remaining()));
    definition.set_revision(cell.version.clock_micros);
    definition.set_serialized_copy(std::string(cell.value));
  } else if (key.store_name == kFloorStore) {
    uint64_t& revision = (*catalog.mutable_floors())[ByteReader(key.partition_key).read_fixed<uint64_t>()];
    revision = std::max(revision, read_floor_revision(record));
  }
  const bool is_published = key.store_name == kDescriptorStore;
  // The cells of an acceptor's promises are empty.
  if (!is_published && (key.store_name != kAcceptorStore || cell.value.empty())) return;
  if (catalog::RegisterRecord parsed;
      is_published &&
      catalog::RegisterKey{std::string(key.partition_key), std::string(key.clustering_key)} ==
          cluster::get_record_key() &&
      parsed.ParseFromString(std::string(cell.value)) && parsed.revision() > catalog.cluster_register().revision()) {
    *catalog.mutable_cluster_register() = std::move(parsed);
  }
  using enum catalog::DescriptorKind;
  const auto is_of_kind = [&](catalog::DescriptorKind kind) { return has_kind(key.clustering_key, kind); };
  if (absl::c_none_of(std::array{kKeyspace, kRole, kTable}, is_of_kind)) return;
  CopyCatalog::Register row;
  row.set_partition(std::string(key.partition_key));
  row.set_name(std::string(key.clustering_key));
  if (row.mutable_record()->ParseFromString(std::string(cell.value)))
    *(is_published ? catalog.add_registers() : catalog.add_accepted_registers()) = std::move(row);
}

absl::Status read_store(const CopyAccess& access, ShardId shard_id, const StoreName& store_name, CopyCatalog& catalog) {
  const storage::KeyRange range = storage::get_store_range(shard_id, store_name);
  return read_chunks(access, shard_id, range, [&](const std::string& chunk) -> absl::Status {
    TIDEMARK_ASSIGN_OR_RETURN(const auto records, storage::decode_chunk(shard_id, chunk));
    for (const storage::ChunkRecord& record : records) add_record(catalog, record.parsed_key, record.record);
    return absl::OkStatus();
  });
}

}  // namespace

CopyAccess make_copy_access(net::EventLoop& loop, replication::ShardHost& shard_host, storage::StoreHandle& store) {
  return {shard_host, store, [&loop](Callback<Task> operation) {
            wait_for_callback<bool>(loop, [operation = std::move(operation)](Callback<bool> on_done) mutable {
              operation([on_done = std::move(on_done)]() mutable { on_done(true); });
            });
          }};
}

absl::Status retry_store_reads(absl::FunctionRef<absl::Status()> attempt) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 1;; ++attempt_count) {
    absl::Status status = attempt();
    const bool is_transient = absl::IsUnavailable(status) || absl::IsDataLoss(status);
    if (!is_transient || attempt_count == kMaxAttemptCount) return status;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

absl::Status read_chunks(const CopyAccess& access, ShardId shard_id, const storage::KeyRange& range,
                         absl::FunctionRef<absl::Status(const std::string&)> consume_chunk) {
  ChunkRequest request{.cursor = storage::encode_record_cursor({.key = range.start}),
                       .max_bytes = kChunkBytes,
                       .end_cursor = storage::encode_record_cursor({.key = range.end}),
                       .permits_damage = true};
  do {
    const auto export_chunk = [&](auto on_done) { access.store.export_chunk(shard_id, request, std::move(on_done)); };
    TIDEMARK_ASSIGN_OR_RETURN(const SnapshotChunk chunk,
                              access.await_result<absl::StatusOr<SnapshotChunk>>(export_chunk));
    TIDEMARK_RETURN_IF_ERROR(consume_chunk(chunk.data));
    request.cursor = chunk.next_cursor;
  } while (!request.cursor.empty() && storage::decode_record_cursor(request.cursor).key < range.end);
  return absl::OkStatus();
}

absl::StatusOr<CopyCatalog> read_copy_catalog(const CopyAccess& access, ShardId shard_id) {
  CopyCatalog catalog;
  catalog.set_shard_id(to_underlying(shard_id));
  std::set<StoreName> store_names;
  access.run_on_loop([&] {
    const auto status = access.shard_host.find_replica_status(shard_id).value_or(replication::ReplicaStatus());
    catalog.set_is_displaced(is_displaced(status.phase));
    // These precede the store, since they may be applied meanwhile.
    for (const std::string& mutation : access.shard_host.list_unapplied_mutations(shard_id)) {
      const std::optional<MutationHeader> header = read_mutation_header(mutation);
      if (!header) continue;
      if (!is_system_store(header->store_name)) {
        store_names.insert(header->store_name);
        continue;
      }
      storage::RecordKey key{.store_name = header->store_name, .partition_key = header->partition_key};
      std::ignore =
          expand_mutation(mutation, [&](RecordKind /*kind*/, std::string_view clustering_key, std::string_view record) {
            key.clustering_key = clustering_key;
            add_record(catalog, key, record);
          });
    }
  });
  for (const StoreName& store_name : {kFenceStore, kFloorStore, kDescriptorStore})
    TIDEMARK_RETURN_IF_ERROR(read_store(access, shard_id, store_name, catalog));
  if (catalog.is_displaced()) TIDEMARK_RETURN_IF_ERROR(read_store(access, shard_id, kAcceptorStore, catalog));
  const auto stores = access.await_result<absl::StatusOr<std::vector<StoreName>>>(
      [&](auto on_done) { access.store.list_stores(shard_id, std::move(on_done)); });
  catalog.set_are_stores_listed(stores.ok());
  if (stores.ok()) store_names.insert(stores->begin(), stores->end());
  store_names.erase(kHistoryStore);
  for (const StoreName& store_name : store_names) *catalog.add_stores() = backup::make_store(store_name);
  return catalog;
}

absl::Status scan_copies(const CopyAccess& access, CopyTasks& tasks, const DeadlineCheck& is_expired) {
  while (!tasks.tasks().empty()) {
    CopyTask& task = *tasks.mutable_tasks()->rbegin();
    const auto digest = access.await_result<absl::StatusOr<storage::DigestResult>>([&](auto on_done) {
      access.store.compute_digest(static_cast<ShardId>(task.shard_id()),
                                  {.start_cursor = task.cursor(), .max_bytes = kScanStepBytes}, std::move(on_done));
    });
    if (!digest.ok()) {
      bool is_damaged = false;
      access.run_on_loop([&] { is_damaged = access.store.is_shard_damaged(static_cast<ShardId>(task.shard_id())); });
      if (!is_damaged) return absl::UnavailableError(digest.status().message());
      tasks.add_unreadable_shard_ids(task.shard_id());
    }
    task.set_cursor(digest.ok() ? digest->next_cursor : "");
    if (task.cursor().empty()) tasks.mutable_tasks()->RemoveLast();
    if (is_expired()) break;
  }
  return absl::OkStatus();
}

}  // namespace tidemark::server
