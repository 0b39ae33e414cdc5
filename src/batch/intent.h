#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/read_request.h"
#include "model/version.h"
#include "replication/partition_hash.h"
#include "replication/shard_client.h"

// The rows of kIntentStore (docs/formats/batches.md).
namespace tidemark::batch {

// One stamped mutation of a batch.
struct Part {
  ShardId shard_id{};
  std::string mutation;
  std::string revision_guards;  // For the mutation's store. Checked before the batch commits, and not stored.
};

// What one shard stores of an unfinished batch.
struct Intent {
  Version version;                 // Of the batch.
  std::vector<ShardId> shard_ids;  // All shards of the batch.
  std::vector<Part> parts;         // Those of this shard.
};

// The clock reading with which a batch's intents are written, and which closed timestamps may reach while they exist.
// It is below the batch's own, so the parts stay acceptable, and no batch delays the abort of one that is not newer.
constexpr ClockMicros get_intent_micros(const Version& batch_version) { return batch_version.clock_micros - 1; }

replication::WriteRequest make_intent_write(const Intent& intent);
replication::WriteRequest make_intent_removal(const Version& batch_version, const Version& removal_version);
// A write without effect, which an origin accepts if it would accept a part of the batch.
replication::WriteRequest make_part_probe(const Version& batch_version);

// Returns nullopt unless `mutation` is that of a make_intent_write.
std::optional<Intent> decode_intent_write(ShardId shard_id, std::string_view mutation);

// Returns the parts of an intent, or `mutation` itself if it belongs to a user table, or else nothing.
std::vector<std::string> list_user_mutations(std::string_view mutation);

replication::PartitionHash hash_intent_partition();

// Selects the intent of one batch.
ReadRequest make_intent_read(const Version& batch_version);
// Selects the intents whose get_intent_micros is in [first_micros, last_micros], oldest first.
ReadRequest make_intent_scan(ClockMicros first_micros, ClockMicros last_micros);

// Decodes the result of either request to `shard_id`. Returns nullopt if `rows` is malformed.
std::optional<std::vector<Intent>> decode_intents(ShardId shard_id, std::string_view rows);

struct Progress {
  std::vector<Intent> intents;
  // In the last page: the clock reading of the latest removal. Each removed batch had finished by then.
  ClockMicros removal_micros = 0;
};

// As make_intent_scan and decode_intents, with the latest removal.
ReadRequest make_progress_scan(ClockMicros first_micros, ClockMicros last_micros);
std::optional<Progress> decode_progress(ShardId shard_id, std::string_view rows);

}  // namespace tidemark::batch
