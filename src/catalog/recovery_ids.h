// Keeps two histories of a shard from using one revision, generation or attribute id (docs/formats/catalog.md).
#pragma once

#include <cstdint>

#include "catalog/descriptors.pb.h"

namespace tidemark::catalog {

// The id of every other attribute is its index plus one.
inline constexpr uint32_t kFirstDerivedId = uint32_t{1} << 16;

// Returns the revision that the recovery `recovery_generation` gives a shard's descriptors. It exceeds `max_revision`.
uint64_t compute_recovered_revision(uint64_t recovery_generation, uint64_t max_revision);

// Returns a number that grows with each recovery before `revision`, and is at least that recovery's generation.
uint64_t get_recovery_number(uint64_t revision);

// Returns the number of updates between the last recovery before `revision` and `revision`.
uint64_t get_update_count(uint64_t revision);

// Returns the generation that follows a truncation. A nonzero `keyspace_revision` requires format 4.
uint32_t compute_next_generation(uint32_t generation, uint64_t keyspace_revision);

// Returns an id that `table` does not use, and that every history of it gives to `attribute` and to no other, unless
// their 24-bit hashes collide. A column with a user-defined type gets another id after each recovery.
uint32_t derive_attribute_id(const TableDescriptor& table, const Attribute& attribute);

// Whether an attribute's id is not its index plus one, so that the table needs format 4.
bool has_derived_attribute_ids(const TableDescriptor& table);

}  // namespace tidemark::catalog
