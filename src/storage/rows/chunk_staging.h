#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "storage/rows/snapshot_chunk.h"

namespace tidemark::storage {

// Where a MergingStore keeps the chunks of an import until it merges them. An import exists from its first write_chunk
// until merge_import or discard_import, and has at most one call in progress. Callbacks never run inside the call.
class ChunkStaging {
 public:
  virtual ~ChunkStaging() = default;

  // Appends the records of a chunk, whose keys follow those of the import's earlier chunks, and reports those that
  // need index entries. Returns DataLoss for a malformed chunk. After an error, the import can only be discarded.
  virtual void write_chunk(ShardId shard_id, ImportId import_id, std::string data,
                           Callback<absl::StatusOr<IndexedRecords>> on_done) = 0;

  // Does the slow part of merge_import, and everything that has to precede a flush. No write_chunk follows.
  virtual void seal_import(ImportId import_id, Callback<absl::Status> on_done) = 0;

  // Merges a sealed import into its shard, before any removal that is requested later. It may become durable before
  // earlier writes do.
  virtual void merge_import(ImportId import_id, Callback<absl::Status> on_done) = 0;

  virtual void discard_import(ImportId import_id) = 0;
};

}  // namespace tidemark::storage
