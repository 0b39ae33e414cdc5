#include "simulation/cql/history_store_check.h"

#include "catalog/descriptor_records.h"
#include "catalog/removal_notice.pb.h"
#include "model/history.h"
#include "model/mutation.h"
#include "storage/rows/record_pieces.h"
#include "storage/rows/snapshot_chunk.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using storage::encode_record_cursor;

template <typename Result, typename Start>
Result await_result(Simulator& simulator, Start start) {
  const auto result = std::make_shared<std::optional<Result>>();
  start([result](Result value) { *result = std::move(value); });
  if (!simulator.run_until([&] { return result->has_value(); }, 5s)) throw Violation("a replica cannot be read");
  return std::move(**result);
}

HistoryEntry parse_entry(const std::string& record) {
  const std::optional<HistoryEntry> entry = read_history_entry(record);
  if (!entry) throw Violation("a history entry is malformed");
  return *entry;
}

}  // namespace

void HistoryStoreCheck::schedule_sample() {
  Simulator& simulator = cluster_.simulator;
  simulator.schedule_event(simulator.draw_duration({}, 1s), [this] {
    Node& node = cluster_.draw_node();
    for (size_t index = 0; index < std::min<size_t>(cluster_.options.shard_count, 8); ++index) {
      read_replica(node, static_cast<ShardId>(index), [this](Sample sample) { samples_.push_back(std::move(sample)); });
    }
    schedule_sample();
  });
}

void HistoryStoreCheck::read_replica(Node& node, ShardId shard_id, Callback<Sample> on_done) {
  using enum replication::ReplicaPhase;
  Boot* boot = node.get_boot();
  const auto status = boot != nullptr && boot->host ? boot->host->find_replica_status(shard_id) : std::nullopt;
  if (!status || (status->phase != kActive && status->phase != kResynchronizing) || status->is_receiving_snapshot)
    return;
  const storage::KeyRange range = storage::get_store_range(shard_id, kHistoryStore);
  boot->store->export_chunk(
      shard_id, {.cursor = encode_record_cursor({range.start}), .end_cursor = encode_record_cursor({range.end})},
      [sample = Sample{shard_id, node.get_id(), status->closed_micros},
       on_done = std::move(on_done)](const absl::StatusOr<SnapshotChunk>& chunk) mutable {
        if (!chunk.ok()) return;
        const auto records = storage::decode_chunk(sample.shard_id, chunk->data);
        for (const storage::ChunkRecord& record : records.value()) {
          if (record.parsed_key.store_name == kHistoryStore)
            sample.entries.emplace(record.parsed_key.clustering_key, record.record);
        }
        on_done(std::move(sample));
      });
}

void HistoryStoreCheck::check_history() {
  std::set<StoreName> fenced_stores;
  std::set<StoreName> noticed_stores;
  for (size_t index = 0; index < cluster_.options.shard_count; ++index) {
    const auto shard_id = static_cast<ShardId>(index);
    const auto has_replica = [shard_id](const auto& node) {
      const auto status =
          node->get_boot() != nullptr ? node->get_boot()->host->find_replica_status(shard_id) : std::nullopt;
      return status && status->phase == replication::ReplicaPhase::kActive;
    };
    Node& node = **std::ranges::find_if(cluster_.nodes, has_replica);
    const auto sample =
        await_result<Sample>(cluster_.simulator, [&](auto on_done) { read_replica(node, shard_id, on_done); });
    check_samples(sample);
    check_replay(sample, fenced_stores);
    for (const auto& [key, record] : sample.entries) {
      const HistoryEntry entry = parse_entry(record);
      catalog::RemovalNotice notice;
      if (entry.kind == HistoryKind::kRemovalNotice && notice.ParseFromString(std::string(entry.payload)))
        noticed_stores.insert(catalog::get_store_name(notice.table()));
    }
  }
  for (const StoreName& store_name : fenced_stores) {
    if (!noticed_stores.contains(store_name))
      throw Violation("store {} was removed without a notice in the history", format_store_name(store_name));
  }
}

void HistoryStoreCheck::check_samples(const Sample& final_sample) const {
  for (const Sample& sample : samples_) {
    if (sample.shard_id != final_sample.shard_id) continue;
    const auto list_closed_keys = [bound = make_history_bound(sample.closed_micros + 1)](const Entries& entries) {
      std::vector<std::string_view> keys;
      for (auto entry = entries.begin(); entry != entries.lower_bound(bound); ++entry) keys.push_back(entry->first);
      return keys;
    };
    if (list_closed_keys(sample.entries) == list_closed_keys(final_sample.entries)) continue;
    throw Violation(
        "node {} had {} history entries of shard {} up to its closed timestamp {}, and node {} ends with {}",
        to_underlying(sample.node_id), list_closed_keys(sample.entries).size(), to_underlying(sample.shard_id),
        sample.closed_micros, to_underlying(final_sample.node_id), list_closed_keys(final_sample.entries).size());
  }
}

void HistoryStoreCheck::check_replay(const Sample& sample, std::set<StoreName>& fenced_stores) {
  Simulator& simulator = cluster_.simulator;
  Boot& boot = *cluster_.get_node(sample.node_id).get_boot();
  const auto listed_stores = await_result<absl::StatusOr<std::vector<StoreName>>>(
      simulator, [&](auto on_done) { boot.store->list_stores(sample.shard_id, on_done); });
  std::set<StoreName> store_names(listed_stores.value().begin(), listed_stores.value().end());
  store_names.erase(kHistoryStore);
  // Its tasks may outlive this call.
  storage::MemoryStore& replayed = *replayed_stores_.emplace_back(std::make_unique<storage::MemoryStore>(boot.process));
  for (const auto& [key, record] : sample.entries) {
    const HistoryEntry entry = parse_entry(record);
    if (entry.kind != HistoryKind::kMutation) continue;
    store_names.insert(read_mutation_header(entry.payload).value().store_name);
    replayed.apply_mutation(sample.shard_id, entry.payload);
  }
  for (const StoreName& store_name : store_names) {
    if (boot.store->is_store_fenced(sample.shard_id, store_name)) {
      fenced_stores.insert(store_name);
      continue;
    }
    const storage::KeyRange range = storage::get_store_range(sample.shard_id, store_name);
    const storage::DigestRequest request{.start_cursor = encode_record_cursor({range.start}),
                                         .end_cursor = encode_record_cursor({range.end}),
                                         .now_micros = boot.clock.read_clock().value()};
    const auto compute_digest = [&](storage::MemoryStore& store) {
      return await_result<absl::StatusOr<storage::DigestResult>>(
                 simulator, [&](auto on_done) { store.compute_digest(sample.shard_id, request, on_done); })
          .value();
    };
    const storage::DigestResult expected = compute_digest(*boot.store);
    if (compute_digest(replayed).digest == expected.digest) continue;
    throw Violation("the history of shard {} does not yield the {} rows of store {}", to_underlying(sample.shard_id),
                    expected.row_count, format_store_name(store_name));
  }
}

}  // namespace tidemark::simulation::application
