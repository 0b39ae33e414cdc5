#include "catalog/descriptor_loader.h"

#include <algorithm>

#include "base/fan_in.h"
#include "catalog/missing_table.h"
#include "catalog/table_operations.h"
#include "catalog/type_usage.h"
#include "catalog/write_block.h"
#include "catalog/write_pause.h"

namespace tidemark::catalog {
namespace {

using replication::ReadLevel;

// The ratio of a parsed or compiled descriptor's memory to its serialized size.
constexpr size_t kMemoryFactor = 4;

// A strong read polls this often for the end of a truncation before it finishes the truncation itself.
constexpr uint32_t kMaxTruncationPolls = 10;
constexpr Duration kTruncationPollInterval = std::chrono::milliseconds(50);

const CachedDescriptor* get_parent(const CachedDescriptor& /*descriptor*/) { return nullptr; }
const CachedDescriptor* get_parent(const CachedTable& table) { return table.keyspace.get(); }

bool is_reusable(const CachedDescriptor& /*descriptor*/) { return true; }
bool is_reusable(const CachedTable& table) { return !table.keyspace->is_superseded; }

bool has_write_block(const CachedRole& /*role*/) { return false; }
bool has_write_block(const CachedKeyspace& keyspace) { return get_block_id(keyspace.descriptor) != 0; }

// A drop announces the revision after its block in advance, and a region that is cut off may never receive that.
template <typename Pointer>
ResultCallback<Pointer> use_if_unavailable(Pointer blocked, ResultCallback<Pointer> on_done) {
  return [blocked = std::move(blocked), on_done = std::move(on_done)](absl::StatusOr<Pointer> result) mutable {
    on_done(absl::IsUnavailable(result.status()) ? blocked : std::move(result));
  };
}

}  // namespace

struct DescriptorLoader::TableRead {
  RegisterKey key;
  ReadLevel level{};
  ResultCallback<TablePointer> on_done;
  bool is_read_only = false;
  uint32_t poll_count = 0;
  uint64_t block_id = 0;  // Of the last write block that it met, at `block_time`.
  MonotonicTime block_time;
  FanIn reads;
  MonotonicTime read_time;
  absl::StatusOr<RegisterRecord> record;
  absl::StatusOr<KeyspacePointer> keyspace;
};

DescriptorLoader::DescriptorLoader(Context& context)
    : context_(context), coalescer_(context.registers, [&context](const RegisterKey& key) {
        // The subscription of a keyspace covers its tables.
        if (!has_kind(key.name, DescriptorKind::kTable)) context.notifier.subscribe_cache(key.partition);
      }) {}

template <typename Cached, typename Builder>
absl::StatusOr<std::shared_ptr<const Cached>> DescriptorLoader::cache_record(const RegisterKey& key,
                                                                             const RegisterRecord& record,
                                                                             MonotonicTime read_time,
                                                                             Builder build_descriptor) {
  const Options& options = context_.environment.options;
  const auto extend_lifetime = [&](const CachedDescriptor& descriptor) {
    descriptor.revalidation_time = read_time + options.revalidation_interval;
    descriptor.expiry_time = read_time + options.max_staleness;
  };
  std::string cache_key = make_cache_key(key);
  const DescriptorPointer known = context_.cache.find_descriptor(cache_key);
  if (known != nullptr && !known->is_superseded && known->revision == record.revision() &&
      known->update_id == get_last_update_id(record)) {
    auto cached = std::static_pointer_cast<const Cached>(known);
    if (is_reusable(*cached)) {
      extend_lifetime(*cached);
      context_.cache.renew_descriptor(cache_key);
      return cached;
    }
  }
  auto built = std::make_shared<Cached>();
  TIDEMARK_RETURN_IF_ERROR(build_descriptor(*built));
  built->revision = record.revision();
  built->update_id = get_last_update_id(record);
  built->cache_key = std::move(cache_key);
  extend_lifetime(*built);
  built->size_bytes += kMemoryFactor * record.value().size();
  context_.cache.store_descriptor(built, built->size_bytes, get_parent(*built));
  return built;
}

template <typename Cached>
void DescriptorLoader::read_descriptor(const RegisterKey& key, ReadLevel level,
                                       ResultCallback<std::shared_ptr<const Cached>> on_done) {
  using Descriptor = decltype(Cached::descriptor);
  if (!is_valid_key(key)) return on_done(make_not_found_error(key));
  coalescer_.read_register(key, level,
                           [this, key, level, on_done = std::move(on_done)](
                               const absl::StatusOr<RegisterRecord>& record, MonotonicTime read_time) mutable {
                             if (!record.ok()) return on_done(record.status());
                             auto cached =
                                 cache_record<Cached>(key, *record, read_time, [&](Cached& built) -> absl::Status {
                                   TIDEMARK_ASSIGN_OR_RETURN(built.descriptor, parse_descriptor<Descriptor>(*record));
                                   return is_visible(built.descriptor) ? absl::OkStatus() : make_not_found_error(key);
                                 });
                             if (!cached.ok() && record->revision() != 0) {
                               context_.cache.invalidate_descriptor(make_cache_key(key), record->revision());
                             }
                             if (level == ReadLevel::kLocal && (!cached.ok() || (*cached)->is_superseded)) {
                               if (cached.ok() && has_write_block(**cached))
                                 on_done = use_if_unavailable(*cached, std::move(on_done));
                               return read_descriptor<Cached>(key, ReadLevel::kStrong, std::move(on_done));
                             }
                             on_done(std::move(cached));
                           });
}

void DescriptorLoader::read_role(const RegisterKey& key, ResultCallback<RolePointer> on_done) {
  read_descriptor<CachedRole>(key, ReadLevel::kStrong, std::move(on_done));
}

void DescriptorLoader::load_keyspace(const std::string& keyspace_name, ReadLevel level,
                                     ResultCallback<KeyspacePointer> on_done) {
  const RegisterKey key = make_descriptor_key(DescriptorKind::kKeyspace, keyspace_name);
  const MonotonicTime now = context_.environment.scheduler.get_time();
  KeyspacePointer keyspace =
      level == ReadLevel::kLocal ? find_servable<CachedKeyspace>(context_.cache, make_cache_key(key), now) : nullptr;
  if (keyspace == nullptr) return read_descriptor<CachedKeyspace>(key, level, std::move(on_done));
  if (claim_revalidation(*keyspace, now, context_.environment.options)) {
    read_descriptor<CachedKeyspace>(key, level, [](const absl::StatusOr<KeyspacePointer>& /*result*/) {});
  }
  on_done(std::move(keyspace));
}

void DescriptorLoader::read_table(const RegisterKey& key, ReadLevel level, ResultCallback<TablePointer> on_done,
                                  bool is_read_only) {
  if (!is_valid_key(key)) return on_done(make_not_found_error(key));
  const auto read = std::make_shared<TableRead>();
  read->key = key;
  read->level = level;
  read->is_read_only = is_read_only;
  read->on_done = std::move(on_done);
  start_table_read(read);
}

void DescriptorLoader::start_table_read(const std::shared_ptr<TableRead>& read) {
  read->reads.add_operation();  // With the initial one, the keyspace and the table.
  load_keyspace(read->key.partition, read->level, [this, read](absl::StatusOr<KeyspacePointer> keyspace) {
    read->keyspace = std::move(keyspace);
    finish_table_read(read);
  });
  coalescer_.read_register(read->key, read->level,
                           [this, read](const absl::StatusOr<RegisterRecord>& record, MonotonicTime read_time) {
                             read->record = record;
                             read->read_time = read_time;
                             finish_table_read(read);
                           });
}

void DescriptorLoader::finish_table_read(const std::shared_ptr<TableRead>& read) {
  if (!read->reads.finish_operation()) return;
  if (!read->keyspace.ok()) return read->on_done(read->keyspace.status());
  if (!read->record.ok()) return read->on_done(read->record.status());
  const KeyspacePointer keyspace = *read->keyspace;
  const RegisterRecord& record = *read->record;
  const absl::StatusOr<TableDescriptor> table = parse_descriptor<TableDescriptor>(record);
  if (!table.ok()) return read->on_done(table.status());
  const bool is_strong = read->level == ReadLevel::kStrong;
  const auto read_again = [&] {
    read->level = ReadLevel::kStrong;
    start_table_read(read);
  };
  if (is_visible(*table) && table->keyspace_revision() > keyspace->revision) return read_again();
  if (!is_visible(*table) || table->keyspace_id() != keyspace->descriptor.keyspace_id()) {
    if (!is_strong) return read_again();
    if (record.revision() != 0) context_.cache.invalidate_descriptor(make_cache_key(read->key), record.revision());
    return read->on_done(attach_keyspace_id(make_not_found_error(read->key), keyspace->descriptor.keyspace_id()));
  }
  // No floor refuses a request that is planned with one of these revisions.
  const bool is_blocked = get_block_id(*table) != 0 || get_block_id(keyspace->descriptor) != 0;
  if (is_blocked || table->state() == OBJECT_STATE_TRUNCATING) {
    if (is_strong) return is_blocked ? await_write_block(read, *table) : await_truncation(read, *table);
    if (read->is_read_only) add_fallback(*read, *table);
    return read_again();
  }
  if (is_write_paused(context_, keyspace->descriptor, *table)) {
    return context_.environment.scheduler.schedule_task(kTruncationPollInterval,
                                                        [this, read] { start_table_read(read); });
  }
  absl::StatusOr<TablePointer> cached = cache_record<CachedTable>(
      read->key, record, read->read_time, [&](CachedTable& built) { return compile_table(keyspace, *table, built); });
  if (!is_strong && (!cached.ok() || (*cached)->is_superseded)) return read_again();
  read->on_done(std::move(cached));
}

absl::Status DescriptorLoader::compile_table(const KeyspacePointer& keyspace, const TableDescriptor& table,
                                             CachedTable& built) const {
  built.keyspace = keyspace;
  built.size_bytes = kMemoryFactor * measure_used_types(keyspace->descriptor, table);
  TIDEMARK_ASSIGN_OR_RETURN(built.compiled_schema, context_.environment.compile_table(keyspace->descriptor, table));
  return absl::OkStatus();
}

// A blocked store is current until its fence, and a decided truncation is final.
void DescriptorLoader::add_fallback(TableRead& read, TableDescriptor table) {
  const uint64_t revision = read.record->revision();
  const bool is_truncating = table.state() == OBJECT_STATE_TRUNCATING;
  if (is_truncating) finish_truncation(context_.environment, table);
  read.on_done = [this, revision, is_truncating, table = std::move(table), keyspace = *read.keyspace,
                  cache_key = make_cache_key(read.key),
                  on_done = std::move(read.on_done)](absl::StatusOr<TablePointer> result) mutable {
    // This node may have read a later generation.
    const DescriptorPointer known = context_.cache.find_descriptor(cache_key);
    const bool is_outdated = known != nullptr && known->revision > revision + (is_truncating ? 1 : 0);
    if (is_outdated || !absl::IsUnavailable(result.status())) return on_done(std::move(result));
    const auto built = std::make_shared<CachedTable>();
    built->revision = revision;
    const absl::Status status = compile_table(keyspace, table, *built);
    status.ok() ? on_done(TablePointer(built)) : on_done(status);
  };
}

void DescriptorLoader::await_write_block(const std::shared_ptr<TableRead>& read, const TableDescriptor& table) {
  const bool is_table_block = get_block_id(table) != 0;
  const WriteBlock& block = is_table_block ? table.write_block() : (*read->keyspace)->descriptor.write_block();
  const uint64_t block_id = block.block_id();
  Scheduler& scheduler = context_.environment.scheduler;
  if (std::exchange(read->block_id, block_id) != block_id) read->block_time = scheduler.get_time();
  const Duration age = std::max<Duration>(scheduler.get_time() - read->block_time,
                                          find_block_age(context_.environment, block).value_or(Duration::zero()));
  if (age < kWriteBlockTimeout)
    return scheduler.schedule_task(kTruncationPollInterval, [this, read] { start_table_read(read); });
  const auto [iterator, is_new] = block_waiters_.try_emplace(block_id);
  iterator->second.push_back(read);
  if (!is_new) return;
  const auto cancel_block =
      is_table_block ? cancel_write_block<TableDescriptor> : cancel_write_block<KeyspaceDescriptor>;
  cancel_block(
      context_, is_table_block ? read->key : make_descriptor_key(DescriptorKind::kKeyspace, read->key.partition),
      block_id, [this, block_id](const absl::Status& status) {
        const auto node = block_waiters_.extract(block_id);
        for (const std::shared_ptr<TableRead>& waiter : node.mapped()) {
          if (status.ok()) {
            start_table_read(waiter);
          } else {
            waiter->on_done(absl::UnavailableError(describe_key(waiter->key) + " has an undecided TRUNCATE or DROP"));
          }
        }
      });
}

void DescriptorLoader::await_truncation(const std::shared_ptr<TableRead>& read, const TableDescriptor& table) {
  // Polling keeps every writer of a table from repeating the fence writes of a truncation that is about to end.
  if (read->poll_count++ < kMaxTruncationPolls) {
    return context_.environment.scheduler.schedule_task(kTruncationPollInterval,
                                                        [this, read] { start_table_read(read); });
  }
  const auto [iterator, is_new] = truncation_waiters_.try_emplace(get_store_name(table));
  iterator->second.push_back(read);
  if (!is_new) return;
  finish_table_operation(context_, table, [this, store_name = get_store_name(table)](const absl::Status& status) {
    const auto node = truncation_waiters_.extract(store_name);
    for (const std::shared_ptr<TableRead>& waiter : node.mapped()) {
      if (status.ok()) {
        start_table_read(waiter);
      } else {
        waiter->on_done(absl::UnavailableError(describe_key(waiter->key) + " is still being truncated"));
      }
    }
  });
}

}  // namespace tidemark::catalog
