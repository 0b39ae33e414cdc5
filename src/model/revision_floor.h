// A request names the catalog revisions that it was planned with, and a replica refuses it if it stores a floor above
// one of them (docs/formats/catalog.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/store_name.h"

namespace tidemark {

// One revision of a table, keyspace or role.
struct ObjectRevision {
  uint64_t object_id = 0;
  uint64_t revision = 0;

  auto operator<=>(const ObjectRevision&) const = default;
};

// Appends `guard` to the encoded revision guards of a request for `store_name`.
void append_revision_guard(std::string& guards, const StoreName& store_name, const ObjectRevision& guard);

// Returns the guards of a request for `source_store` in the encoding for `target_store`.
std::string convert_revision_guards(std::string_view guards, const StoreName& source_store,
                                    const StoreName& target_store);

// Returns the stamped mutation of kFloorStore that raises the object's floor in the shard to which it is written.
std::string make_floor_mutation(const ObjectRevision& floor);

// Returns zero if the record of kFloorStore holds no floor.
uint64_t read_floor_revision(std::string_view record);

// The floors that one event loop knows. A floor states that its revision is published, so it holds for every shard.
class RevisionFloors {
 public:
  // Takes the floor in a record of kFloorStore. The tombstone of a floor that no request can meet any more
  // removes it.
  void add_record(std::string_view partition_key, std::string_view record);

  // Whether one of `guards`, which belong to a request for `store_name`, is below its object's floor.
  [[nodiscard]] bool is_any_stale(const StoreName& store_name, std::string_view guards) const;

 private:
  absl::flat_hash_map<uint64_t, uint64_t> revisions_;  // By object id.
};

}  // namespace tidemark
