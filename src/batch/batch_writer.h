#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/coroutine.h"
#include "batch/intent.h"
#include "format/format_gate.h"

namespace tidemark::batch {

using SuccessorCallback = Callback<absl::StatusOr<std::optional<StoreName>>>;
// Yields the current store of the table of `fenced_store`, or nullopt if the table is dropped or a batch with `version`
// is ordered before its last truncation.
using SuccessorLookup =
    std::function<void(const StoreName& fenced_store, const Version& version, SuccessorCallback on_done)>;

// Writes logged batches (docs/batches.md). Bound to one event loop, and must outlive its last task. Each callback runs
// exactly once, possibly inside the call.
// Invariants: a part is written only after all intents of its batch were durable, and an intent is removed only after
// all parts are durable or another intent can never exist.
class BatchWriter {
 public:
  // `assign_version` returns nullopt while the clock is not synchronized. Without `find_successor`, every fenced
  // part is discarded. Without `format_gate`, which must outlive this object, no part is stored as movable.
  BatchWriter(replication::ShardClient& shard_client, std::function<std::optional<Version>()> assign_version,
              SuccessorLookup find_successor = nullptr, const format::FormatGate* format_gate = nullptr)
      : shard_client_(shard_client),
        assign_version_(std::move(assign_version)),
        find_successor_(std::move(find_successor)),
        format_gate_(format_gate) {}

  // As `other`, but writes through `shard_client`.
  BatchWriter(replication::ShardClient& shard_client, const BatchWriter& other)
      : BatchWriter(shard_client, other.assign_version_, other.find_successor_, other.format_gate_) {}

  // `parts` is not empty, and its mutations carry `version`. After kSuccess every part is durable, or its store was
  // fenced after the batch began. After Effect::kUnknown all parts take effect eventually, or none.
  void write_batch(const Version& version, std::vector<Part> parts, Callback<replication::WriteResult> on_done);

  // Writes the parts of a batch whose intents all exist, then starts to remove the intents.
  void commit_batch(const Version& version, std::vector<Part> parts, Callback<replication::WriteResult> on_done);

  // As commit_batch, for a batch so old that only the origin of an intent may still accept its shard's parts. Writes no
  // part unless every shard does.
  void recover_batch(const Version& version, std::vector<Part> parts, Callback<replication::WriteResult> on_done);

  // Calls `on_done` once each removal has ended. An intent whose removal fails is found by an IntentResolver.
  void remove_intents(
      const Version& version, const std::vector<ShardId>& shard_ids, Task on_done = [] {});

 private:
  // Returns the result of the batch, given the `result` of writing its parts.
  Coroutine<replication::WriteResult> redirect_parts(Version version, std::shared_ptr<const std::vector<Part>> parts,
                                                     replication::WriteResult result);
  void resolve_stale_batch(const Version& version, std::vector<Part> parts, Callback<replication::WriteResult> on_done);
  void finish_stale_batch(const Version& version, std::vector<Part> parts, Callback<replication::WriteResult> on_done);
  void commit_stale_batch(const Version& version, std::vector<Part> parts, Callback<replication::WriteResult> on_done);
  void write_intents(const Version& version, std::vector<Part> parts, std::string_view revision_guards,
                     Callback<replication::WriteResult> on_done);

  replication::ShardClient& shard_client_;
  std::function<std::optional<Version>()> assign_version_;
  SuccessorLookup find_successor_;
  const format::FormatGate* format_gate_;
};

}  // namespace tidemark::batch
