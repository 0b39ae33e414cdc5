#include "storage/row_store.h"

#include "base/status_macros.h"
#include "storage/engine/engine_handle.h"
#include "storage/engine/engine_source.h"
#include "storage/rows/shard_scan.h"

namespace tidemark::storage {
namespace {

absl::Status load_boot_state(Engine& engine, BootState& state) {
  state = {.checkpoints = engine.get_checkpoints(), .indexes = std::make_shared<StoredIndexes>()};
  const std::shared_ptr<const KeyRangeSet> damaged_ranges = engine.get_damage_registry().get_ranges();
  EngineSource source(engine, nullptr);
  source.bypass_cache();
  for (size_t index = 0; index < kShardCount; ++index) {
    const auto shard_id = static_cast<ShardId>(index);
    source.permit_damage(shard_id, PermittedDamage::kAll);  // See ReplicaStore::may_lack_fences.
    TIDEMARK_RETURN_IF_ERROR(state.tombstone_filter.load_shard(source, shard_id));
    if (damaged_ranges && damaged_ranges->overlaps_range(get_store_range(shard_id, kTombstoneFilterStore))) {
      state.tombstone_filter.add_all_stores(shard_id);
    }
    TIDEMARK_RETURN_IF_ERROR(state.fences.load_shard(source, shard_id));
    TIDEMARK_RETURN_IF_ERROR(load_revision_floors(source, shard_id, state.floors));
    TIDEMARK_RETURN_IF_ERROR(load_stored_indexes(source, shard_id, *state.indexes));
  }
  return absl::OkStatus();
}

class EngineRowStore final : public RowStore {
 public:
  EngineRowStore(std::unique_ptr<Engine> engine, BootState state)
      : engine_(std::move(engine)), state_(std::move(state)) {}

  std::unique_ptr<StoreHandle> create_handle(Scheduler& scheduler, std::function<void(Task)> post_task) override {
    return std::make_unique<EngineHandle>(*engine_, state_, scheduler, std::move(post_task));
  }

  absl::Status compact_shards(ShardId first_id, ShardId last_id) override {
    return engine_->compact_range(get_shard_range(first_id).start, get_shard_range(last_id).end);
  }

  [[nodiscard]] double get_write_pressure() const override {
    return engine_->refuses_writes() ? 0 : engine_->get_write_pressure().get_value();
  }

  [[nodiscard]] RowStoreStatistics get_statistics() const override {
    using Properties = rocksdb::DB::Properties;
    const std::shared_ptr<const KeyRangeSet> damaged_ranges = engine_->get_damage_registry().get_ranges();
    return {.disk_bytes = get_property(Properties::kTotalSstFilesSize),
            .memory_bytes = get_property(Properties::kBlockCacheUsage),  // Includes the memtables.
            .pending_compaction_bytes = get_property(Properties::kEstimatePendingCompactionBytes),
            .purged_key_count = engine_->get_purged_key_count(),
            .written_bytes = engine_->get_file_system().get_written_bytes(),
            .disk_read_count = engine_->get_file_system().get_disk_read_count(),
            .read_failure_count = engine_->get_read_failure_count(),
            .damaged_range_count = damaged_ranges ? damaged_ranges->list_ranges().size() : 0};
  }

 private:
  [[nodiscard]] uint64_t get_property(const std::string& name) const {
    uint64_t value = 0;
    engine_->get_database().GetIntProperty(name, &value);
    return value;
  }

  std::unique_ptr<Engine> engine_;
  BootState state_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<RowStore>> RowStore::open_store(RowStoreOptions options) {
  BootState state;
  TIDEMARK_ASSIGN_OR_RETURN(std::unique_ptr<Engine> engine, Engine::open_engine(options, [&](Engine& opened) {
                              return load_boot_state(opened, state);
                            }));
  return std::make_unique<EngineRowStore>(std::move(engine), std::move(state));
}

}  // namespace tidemark::storage
