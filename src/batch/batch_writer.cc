#include "batch/batch_writer.h"

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include "model/mutation.h"

namespace tidemark::batch {
namespace {

using replication::Outcome;
using replication::WriteResult;

// Counts the outcomes of concurrent requests, and calls `on_done` after the last.
class OutcomeCounts {
 public:
  OutcomeCounts(size_t request_count, Callback<const OutcomeCounts&> on_done)
      : request_count_(request_count), on_done_(std::move(on_done)) {}

  void add_result(const WriteResult& result) {
    ++counts_[to_underlying(result.outcome)];
    replica_clock_micros_ = std::max(replica_clock_micros_, result.replica_clock_micros);
    if (++result_count_ == request_count_) on_done_(*this);
  }

  [[nodiscard]] bool has_any(Outcome outcome) const { return counts_[to_underlying(outcome)] > 0; }
  [[nodiscard]] bool has_only(Outcome outcome) const { return counts_[to_underlying(outcome)] == request_count_; }
  [[nodiscard]] bool has_refusal() const { return has_any(Outcome::kUnavailable) || has_any(Outcome::kOverloaded); }
  [[nodiscard]] ClockMicros get_replica_clock_micros() const { return replica_clock_micros_; }

 private:
  size_t request_count_;
  size_t result_count_ = 0;
  std::array<size_t, to_underlying(Outcome::kTimeout) + 1> counts_{};
  ClockMicros replica_clock_micros_ = 0;
  Callback<const OutcomeCounts&> on_done_;
};

std::vector<ShardId> list_shards(const std::vector<Part>& parts) {
  std::vector<ShardId> shard_ids;
  shard_ids.reserve(parts.size());
  for (const Part& part : parts) shard_ids.push_back(part.shard_id);
  std::sort(shard_ids.begin(), shard_ids.end());
  shard_ids.erase(std::unique(shard_ids.begin(), shard_ids.end()), shard_ids.end());
  return shard_ids;
}

}  // namespace

// A part whose store is fenced is dropped. That is atomic only if the whole batch can be ordered before the DROP or
// TRUNCATE, so a batch with several stores first confirms that none of them was fenced before it began.
void BatchWriter::write_batch(const Version& version, std::vector<Part> parts, Callback<BatchResult> on_done) {
  std::map<StoreName, ShardId> stores;
  for (const Part& part : parts) {
    stores.emplace(read_mutation_header(part.mutation).value_or(MutationHeader{}).store_name, part.shard_id);
  }
  if (stores.size() == 1) return write_intents(version, std::move(parts), std::move(on_done));
  const auto counts = std::make_shared<OutcomeCounts>(
      stores.size(),
      [this, version, parts = std::move(parts), on_done = std::move(on_done)](const OutcomeCounts& reads) mutable {
        if (reads.has_only(Outcome::kSuccess)) return write_intents(version, std::move(parts), std::move(on_done));
        on_done({reads.has_any(Outcome::kFenced) ? Outcome::kFenced : Outcome::kUnavailable});
      });
  for (const auto& [store_name, shard_id] : stores) {
    // No user table has the empty partition key, so the read returns no data.
    const ReadRequest request{.store_name = store_name, .partition_key = "", .ranges = {make_row_range("")}};
    shard_client_.read_rows(shard_id, replication::ReadLevel::kStrong, encode_read_request(request),
                            [counts](const replication::ReadResult& result) { counts->add_result({result.outcome}); });
  }
}

void BatchWriter::write_intents(const Version& version, std::vector<Part> parts, Callback<BatchResult> on_done) {
  const std::vector<ShardId> shard_ids = list_shards(parts);
  std::map<ShardId, std::vector<Part>> shard_parts;
  for (const Part& part : parts) shard_parts[part.shard_id].push_back(part);
  const auto counts = std::make_shared<OutcomeCounts>(
      shard_ids.size(),
      [this, version, parts = std::move(parts), on_done = std::move(on_done)](const OutcomeCounts& writes) mutable {
        if (writes.has_only(Outcome::kSuccess)) return commit_batch(version, std::move(parts), std::move(on_done));
        if (!writes.has_refusal()) return on_done({Outcome::kTimeout});
        remove_intents(version, list_shards(parts));
        on_done({writes.has_any(Outcome::kOverloaded) ? Outcome::kOverloaded : Outcome::kUnavailable});
      });
  for (auto& [shard_id, own_parts] : shard_parts) {
    shard_client_.write_mutation(shard_id, make_intent_write({version, shard_ids, std::move(own_parts)}),
                                 [counts](const WriteResult& result) { counts->add_result(result); });
  }
}

void BatchWriter::commit_batch(const Version& version, std::vector<Part> parts, Callback<BatchResult> on_done) {
  const auto counts = std::make_shared<OutcomeCounts>(
      parts.size(), [this, version, shard_ids = list_shards(parts),
                     on_done = std::move(on_done)](const OutcomeCounts& writes) mutable {
        if (writes.has_refusal() || writes.has_any(Outcome::kTimeout)) return on_done({Outcome::kTimeout, true});
        remove_intents(version, shard_ids);
        if (writes.has_only(Outcome::kFenced)) return on_done({Outcome::kFenced});
        on_done({Outcome::kSuccess, true, writes.get_replica_clock_micros()});
      });
  for (Part& part : parts) {
    shard_client_.write_mutation(part.shard_id, {std::move(part.mutation), version.clock_micros, true},
                                 [counts](const WriteResult& result) { counts->add_result(result); });
  }
}

void BatchWriter::remove_intents(const Version& version, const std::vector<ShardId>& shard_ids) {
  const std::optional<Version> removal_version = assign_version_();
  if (!removal_version) return;
  for (const ShardId shard_id : shard_ids) {
    shard_client_.write_mutation(shard_id, make_intent_removal(version, *removal_version), [](const WriteResult&) {});
  }
}

}  // namespace tidemark::batch
