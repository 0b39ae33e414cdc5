#include "catalog/recovery_ids.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace tidemark::catalog {
namespace {

// The generations of a shard's recoveries are at least 256 apart.
constexpr int kRevisionShift = 24;
constexpr int kGenerationShift = 8;

constexpr uint32_t kDerivedIdCount = uint32_t{1} << 24;

}  // namespace

uint64_t compute_recovered_revision(uint64_t recovery_generation, uint64_t max_revision) {
  return std::max(recovery_generation, (max_revision >> kRevisionShift) + 1) << kRevisionShift;
}

uint64_t get_recovery_number(uint64_t revision) { return revision >> kRevisionShift; }

uint64_t get_update_count(uint64_t revision) { return revision & ((uint64_t{1} << kRevisionShift) - 1); }

uint32_t compute_next_generation(uint32_t generation, uint64_t keyspace_revision) {
  return std::max(generation + 1, static_cast<uint32_t>(keyspace_revision >> kRevisionShift << kGenerationShift));
}

uint32_t derive_attribute_id(const TableDescriptor& table, const Attribute& attribute) {
  std::string definition =
      fmt::format("{}:{}:{}", static_cast<int>(attribute.kind()), attribute.cql_type(), attribute.name());
  // A lost column may have had another type of the same name.
  const uint64_t recovery_number = get_recovery_number(table.keyspace_revision());
  if (recovery_number != 0 && !attribute.user_type_names().empty()) definition += fmt::format(":{}", recovery_number);
  uint32_t attribute_id =
      kFirstDerivedId + static_cast<uint32_t>(XXH3_64bits(definition.data(), definition.size()) % kDerivedIdCount);
  while (std::ranges::count(table.attributes(), attribute_id, &Attribute::attribute_id) > 0) ++attribute_id;
  return attribute_id;
}

bool has_derived_attribute_ids(const TableDescriptor& table) {
  for (int index = 0; index < table.attributes_size(); ++index) {
    if (table.attributes(index).attribute_id() != static_cast<uint32_t>(index + 1)) return true;
  }
  return false;
}

}  // namespace tidemark::catalog
