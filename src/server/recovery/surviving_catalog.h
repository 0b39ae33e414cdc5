// The catalog from which a recovery continues. Its descriptors, fences and floors span shards.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/definition_copy.pb.h"
#include "catalog/descriptor_records.h"
#include "server/admin/replica_recovery.pb.h"

namespace tidemark::server {

using Registers = std::map<catalog::RegisterKey, catalog::RegisterRecord>;

// Raises each of `registers` to its highest revision in `copy`.
void add_registers(const CopyCatalog& copy, Registers& registers);

// Returns nullopt unless `record` is that of a visible table.
std::optional<catalog::TableDescriptor> parse_visible_table(const catalog::RegisterKey& key,
                                                            const catalog::RegisterRecord& record);

// Returns the id of the visible keyspace, table or role in `record`, or zero.
uint64_t get_object_id(const catalog::RegisterKey& key, const catalog::RegisterRecord& record);

// Whether `revision` is one of the history of `record`, and not one that a recovery has skipped.
bool includes_revision(const catalog::RegisterRecord& record, uint64_t revision);

struct SurvivingCatalog {
  // `copy` must outlive this object.
  void add_copy(const CopyCatalog& copy);

  // Gives each register of the shard the continued revision that a recovery of release 0.5 has not stored, where its
  // update ids show it. `recoveries` are all of the shard's, by generation.
  void infer_continued_revisions(uint32_t shard_id, const std::map<uint64_t, replication::proto::Recovery>& recoveries);

  // Returns the definition copies of the object with a higher revision than `revision`, in ascending order of revision.
  [[nodiscard]] std::vector<catalog::DefinitionCopy> list_later_definitions(uint64_t object_id,
                                                                            uint64_t revision) const;

  std::array<std::vector<const CopyCatalog*>, kShardCount> copies;  // By shard id.
  std::array<Registers, kShardCount> registers;                     // By shard id.
  std::set<StoreName> fenced_stores;
  // By object id: the revisions of its floors and definition copies.
  std::map<uint64_t, std::set<uint64_t>> change_revisions;
  // By object id, revision and subject: serialized definition copies.
  std::map<std::tuple<uint64_t, uint64_t, std::string>, std::string_view> definitions;
};

}  // namespace tidemark::server
