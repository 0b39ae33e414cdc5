#include "batch/batch_writer.h"

#include <algorithm>
#include <map>
#include <memory>
#include <numeric>
#include <set>

#include "base/check.h"
#include "base/concurrent_steps.h"
#include "model/guard_read.h"
#include "model/history.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/revision_floor.h"

namespace tidemark::batch {
namespace {

using replication::Effect;
using replication::Outcome;
using replication::WriteResult;

// The results of concurrent requests, in the order of their arrival.
struct ResultSet {
  std::vector<WriteResult> results;

  [[nodiscard]] bool has_any(Outcome outcome) const {
    return std::ranges::count(results, outcome, &WriteResult::outcome) > 0;
  }
  [[nodiscard]] bool has_any(Effect effect) const {
    return std::ranges::count(results, effect, &WriteResult::effect) > 0;
  }
  [[nodiscard]] WriteResult get_combined() const {
    return std::accumulate(results.begin(), results.end(), results.front(), replication::combine_results);
  }
};

// Calls `send_request(element, on_result)` for each of `elements` before it returns, and `on_done` after the last
// result.
template <typename Elements, typename Sender>
void send_requests(Elements& elements, Sender send_request, Callback<const ResultSet&> on_done) {
  TIDEMARK_CHECK(!elements.empty(), "a batch has no parts");
  const auto result_set = std::make_shared<ResultSet>();
  auto next = elements.begin();
  const auto send_next = [&](size_t /*index*/, StatusCallback on_sent) {
    send_request(*next++, [result_set, on_sent = std::move(on_sent)](const WriteResult& result) mutable {
      result_set->results.push_back(result);
      on_sent(absl::OkStatus());
    });
  };
  run_steps(elements.size(), elements.size(), send_next,
            [result_set, on_done = std::move(on_done)](const absl::Status&) mutable { on_done(*result_set); });
}

std::vector<ShardId> list_shards(const std::vector<Part>& parts) {
  std::vector<ShardId> shard_ids;
  shard_ids.reserve(parts.size());
  for (const Part& part : parts) shard_ids.push_back(part.shard_id);
  std::sort(shard_ids.begin(), shard_ids.end());
  shard_ids.erase(std::unique(shard_ids.begin(), shard_ids.end()), shard_ids.end());
  return shard_ids;
}

StoreName get_store_name(const Part& part) {
  return read_mutation_header(part.mutation).value_or(MutationHeader{}).store_name;
}

std::set<StoreName> list_stores(const std::vector<Part>& parts) {
  std::set<StoreName> store_names;
  for (const Part& part : parts) store_names.insert(get_store_name(part));
  return store_names;
}

bool has_history(const Part& part) { return read_mutation_extensions(part.mutation).history_tag.has_value(); }

void send_intents(replication::ShardClient& shard_client, const Version& version, std::vector<Part> parts,
                  std::string_view revision_guards, Callback<const ResultSet&> on_done) {
  const std::vector<ShardId> shard_ids = list_shards(parts);
  std::map<ShardId, std::vector<Part>> shard_parts;
  for (Part& part : parts) shard_parts[part.shard_id].push_back(std::move(part));
  const auto send_intent = [&](auto& element, Callback<WriteResult> on_written) {
    auto& [shard_id, own_parts] = element;
    replication::WriteRequest request = make_intent_write({version, shard_ids, std::move(own_parts)});
    add_revision_guards(request.mutation, revision_guards);
    shard_client.write_mutation(shard_id, std::move(request), std::move(on_written));
  };
  send_requests(shard_parts, send_intent, std::move(on_done));
}

// No origin logs a part whose store has been removed, but a restore to an earlier time needs the whole batch.
void send_part(replication::ShardClient& shard_client, const Version& version, const Part& part,
               Callback<WriteResult> on_done) {
  std::string mutation = part.mutation;
  add_revision_guards(mutation, part.revision_guards);
  // A part with guards is sent again without them.
  std::optional<std::string> history = part.revision_guards.empty() ? make_history_mutation(mutation) : std::nullopt;
  auto keep_history = [&shard_client, shard_id = part.shard_id, version, history = std::move(history),
                       on_done = std::move(on_done)](const WriteResult& result) mutable {
    if (result.outcome != Outcome::kFenced || !history) return on_done(result);
    shard_client.write_mutation(shard_id, {*std::move(history), version.clock_micros, true},
                                [result, on_done = std::move(on_done)](const WriteResult& kept) mutable {
                                  on_done(kept.outcome == Outcome::kSuccess ? result : WriteResult{Outcome::kTimeout});
                                });
  };
  shard_client.write_mutation(part.shard_id, {std::move(mutation), version.clock_micros, true},
                              std::move(keep_history));
}

}  // namespace

// Dropping a part whose store is fenced is atomic only if the whole batch can be ordered before the DROP or
// TRUNCATE, so a batch with several stores first confirms that none of them was fenced before it began.
void BatchWriter::write_batch(const Version& version, std::vector<Part> parts, Callback<WriteResult> on_done) {
  std::map<StoreName, Part> stores;
  for (const Part& part : parts) {
    const std::optional<MutationHeader> header = read_mutation_header(part.mutation);
    TIDEMARK_CHECK(header && header->version == version, "a part lacks the version of batch {}", version.clock_micros);
    stores.try_emplace(header->store_name, Part{part.shard_id, {}, part.revision_guards});
  }
  if (stores.size() == 1) {
    const auto& [store_name, part] = *stores.begin();
    return write_intents(version, std::move(parts),
                         convert_revision_guards(part.revision_guards, store_name, kIntentStore), std::move(on_done));
  }
  const auto check_store = [this](const auto& element, Callback<WriteResult> on_checked) {
    const auto& [store_name, part] = element;
    const ReadRequest request = make_guard_read(store_name, part.revision_guards);
    shard_client_.read_rows(part.shard_id, replication::ReadLevel::kStrong, encode_read_request(request),
                            [on_checked = std::move(on_checked)](const replication::ReadResult& result) mutable {
                              on_checked({result.outcome});
                            });
  };
  send_requests(
      stores, check_store,
      [this, version, parts = std::move(parts), on_done = std::move(on_done)](const ResultSet& reads) mutable {
        if (reads.get_combined().outcome == Outcome::kSuccess)
          return write_intents(version, std::move(parts), {}, std::move(on_done));
        on_done({reads.has_any(Outcome::kFenced) ? Outcome::kFenced : Outcome::kUnavailable});
      });
}

void BatchWriter::write_intents(const Version& version, std::vector<Part> parts, std::string_view revision_guards,
                                Callback<WriteResult> on_done) {
  std::vector<Part> sent_parts = parts;
  send_intents(
      shard_client_, version, std::move(sent_parts), revision_guards,
      [this, version, parts = std::move(parts), on_done = std::move(on_done)](const ResultSet& writes) mutable {
        if (writes.get_combined().effect == Effect::kCommitted)
          return commit_batch(version, std::move(parts), std::move(on_done));
        if (!writes.has_any(Effect::kNone) && writes.has_any(Outcome::kFenced)) {
          if (writes.has_any(Effect::kCommitted))
            return finish_stale_batch(version, std::move(parts), std::move(on_done));
          return resolve_stale_batch(version, std::move(parts), std::move(on_done));
        }
        if (!writes.has_any(Effect::kNone)) return on_done({Outcome::kTimeout});
        remove_intents(version, list_shards(parts));
        if (writes.has_any(Outcome::kFenced)) return on_done({Outcome::kFenced, Effect::kNone});
        const auto is_overtaken = [](const WriteResult& write) {
          return write.outcome == Outcome::kTimeout && write.effect == Effect::kNone;
        };
        if (std::ranges::any_of(writes.results, is_overtaken)) return on_done({Outcome::kTimeout, Effect::kNone});
        on_done({writes.has_any(Outcome::kOverloaded) ? Outcome::kOverloaded : Outcome::kUnavailable});
      });
}

// Every intent may be stored, so the batch cannot be aborted. It may also have started after the change that made it
// stale had returned, unless one intent is stored. Without that evidence, the replicas' resolvers decide it.
void BatchWriter::resolve_stale_batch(const Version& version, std::vector<Part> parts, Callback<WriteResult> on_done) {
  const std::vector<ShardId> shard_ids = list_shards(parts);
  const auto find_intent = [&](ShardId shard_id, Callback<WriteResult> on_read) {
    shard_client_.read_rows(shard_id, replication::ReadLevel::kStrong, encode_read_request(make_intent_read(version)),
                            [shard_id, on_read = std::move(on_read)](const replication::ReadResult& result) mutable {
                              const auto intents = result.outcome == Outcome::kSuccess
                                                       ? decode_intents(shard_id, result.rows)
                                                       : std::nullopt;
                              on_read({intents && !intents->empty() ? Outcome::kSuccess : Outcome::kTimeout});
                            });
  };
  send_requests(
      shard_ids, find_intent,
      [this, version, parts = std::move(parts), on_done = std::move(on_done)](const ResultSet& reads) mutable {
        if (!reads.has_any(Outcome::kSuccess)) return on_done({Outcome::kTimeout});
        finish_stale_batch(version, std::move(parts), std::move(on_done));
      });
}

// A replica has logged one intent with its guards, so the batch overlaps the change and may be ordered before it. The
// caller decides whether the change affects it.
void BatchWriter::finish_stale_batch(const Version& version, std::vector<Part> parts, Callback<WriteResult> on_done) {
  std::vector<Part> sent_parts = parts;
  send_intents(
      shard_client_, version, std::move(sent_parts), {},
      [this, version, parts = std::move(parts), on_done = std::move(on_done)](const ResultSet& writes) mutable {
        if (writes.get_combined().outcome != Outcome::kSuccess) return on_done({Outcome::kTimeout});
        commit_stale_batch(version, std::move(parts), std::move(on_done));
      });
}

void BatchWriter::commit_stale_batch(const Version& version, std::vector<Part> parts, Callback<WriteResult> on_done) {
  for (Part& part : parts) part.revision_guards.clear();
  commit_batch(version, std::move(parts), [on_done = std::move(on_done)](const WriteResult& result) mutable {
    on_done(result.outcome == Outcome::kSuccess ? WriteResult{Outcome::kFenced, Effect::kCommitted} : result);
  });
}

// The parts carry their guards at first, so that no batch is acknowledged after a write block has stopped its table.
void BatchWriter::commit_batch(const Version& version, std::vector<Part> parts, Callback<WriteResult> on_done) {
  const bool has_guards = std::ranges::any_of(parts, [](const Part& part) { return !part.revision_guards.empty(); });
  const auto write_part = [&](const Part& part, Callback<WriteResult> on_written) {
    send_part(shard_client_, version, part, std::move(on_written));
  };
  const auto sent_parts = std::make_shared<std::vector<Part>>(std::move(parts));
  auto finish_batch = [this, version, sent_parts, has_guards,
                       on_done = std::move(on_done)](const ResultSet& writes) mutable {
    const WriteResult combined = writes.get_combined();
    const bool is_finished = combined.outcome == Outcome::kSuccess || combined.outcome == Outcome::kFenced;
    if (!is_finished) return on_done({Outcome::kTimeout, Effect::kCommitted});
    if (has_guards && combined.outcome == Outcome::kFenced)
      return commit_stale_batch(version, std::move(*sent_parts), std::move(on_done));
    // Even if these writes had no effect, an IntentResolver may have written the parts before the fences.
    const WriteResult result = writes.has_any(Outcome::kSuccess)
                                   ? WriteResult{Outcome::kSuccess, Effect::kCommitted, combined.replica_clock_micros}
                                   : WriteResult{Outcome::kFenced, Effect::kUnknown};
    auto report_result = [this, version, sent_parts, on_done = std::move(on_done)](const WriteResult& final) mutable {
      if (final.outcome != Outcome::kTimeout) remove_intents(version, list_shards(*sent_parts));
      on_done(final);
    };
    // Parts without guards pass a write block, so a TRUNCATE that has missed them may yet fence any store.
    const bool may_follow_truncation = !has_guards && find_successor_ && list_stores(*sent_parts).size() > 1;
    // If all parts are erased together, the caller may repeat the batch with another version.
    const bool is_erased = result.outcome == Outcome::kFenced && std::ranges::none_of(*sent_parts, has_history);
    if (!may_follow_truncation || is_erased) return report_result(result);
    start_coroutine(redirect_parts(version, sent_parts, result), std::move(report_result));
  };
  send_requests(*sent_parts, write_part, std::move(finish_batch));
}

// A stalled truncation can fence a store after a later batch has committed. That batch's parts belong to the table's
// next generation. If that has ended too, only a restore needs them.
Coroutine<WriteResult> BatchWriter::redirect_parts(Version version, std::shared_ptr<const std::vector<Part>> parts,
                                                   WriteResult result) {
  const std::set<StoreName> stores = list_stores(*parts);
  std::map<StoreName, StoreName> successors;
  bool has_failed = false;
  CallbackGroup requests;
  for (const StoreName& store_name : stores) {
    const auto add_successor = [&](const absl::StatusOr<std::optional<StoreName>>& successor) {
      has_failed |= !successor.ok();
      if (successor.ok() && *successor) successors[store_name] = **successor;
    };
    find_successor_(store_name, version, requests.make_callback(add_successor));
  }
  co_await requests.wait_for_all();
  if (has_failed) co_return WriteResult{Outcome::kTimeout, Effect::kCommitted};
  if (result.outcome == Outcome::kFenced && !successors.empty()) {
    // No restore shows a part whose version follows the end of its generation.
    if (successors.size() == stores.size()) co_return result;
    result = {Outcome::kSuccess, Effect::kCommitted};
  }
  const auto record_result = [&](const WriteResult& write) { has_failed |= write.outcome != Outcome::kSuccess; };
  for (const Part& part : *parts) {
    const auto successor = successors.find(get_store_name(part));
    // The archiver of release 0.6 would take a movable part for a removal notice.
    if (successor == successors.end() && (format_gate_ == nullptr || !format_gate_->is_active(format::kFormat6)))
      continue;
    std::optional<std::string> mutation = successor != successors.end()
                                              ? replace_store_name(part.mutation, successor->second)
                                              : make_history_mutation(part.mutation, HistoryKind::kMovablePart);
    if (!mutation) continue;
    shard_client_.write_mutation(part.shard_id, {*std::move(mutation), version.clock_micros, true},
                                 requests.make_callback(record_result));
  }
  co_await requests.wait_for_all();
  if (has_failed) co_return WriteResult{Outcome::kTimeout, Effect::kCommitted};
  co_return result;
}

void BatchWriter::recover_batch(const Version& version, std::vector<Part> parts, Callback<WriteResult> on_done) {
  const std::vector<ShardId> shard_ids = list_shards(parts);
  const auto probe_shard = [&](ShardId shard_id, Callback<WriteResult> on_written) {
    shard_client_.write_mutation(shard_id, make_part_probe(version), std::move(on_written));
  };
  send_requests(
      shard_ids, probe_shard,
      [this, version, parts = std::move(parts), on_done = std::move(on_done)](const ResultSet& probes) mutable {
        if (probes.get_combined().outcome != Outcome::kSuccess) return on_done({Outcome::kTimeout, Effect::kCommitted});
        commit_batch(version, std::move(parts), std::move(on_done));
      });
}

void BatchWriter::remove_intents(const Version& version, const std::vector<ShardId>& shard_ids, Task on_done) {
  const std::optional<Version> removal_version = assign_version_();
  if (!removal_version) return on_done();
  const auto remove_intent = [&](ShardId shard_id, Callback<WriteResult> on_written) {
    shard_client_.write_mutation(shard_id, make_intent_removal(version, *removal_version), std::move(on_written));
  };
  send_requests(shard_ids, remove_intent, [on_done = std::move(on_done)](const ResultSet&) mutable { on_done(); });
}

}  // namespace tidemark::batch
