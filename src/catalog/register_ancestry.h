// Relates the records of one register in two histories: the current one, and that of a copy which a recovery left out.
#pragma once

#include <optional>

#include "catalog/descriptor_records.h"

namespace tidemark::catalog {

// Returns the id of the last update that changed the value, or zero.
uint64_t get_last_update_id(const RegisterRecord& record);

// Whether `later` includes all updates of `earlier`. False also if `later` no longer lists that far back.
bool is_ancestor(const RegisterRecord& earlier, const RegisterRecord& later);

bool has_common_update(const RegisterRecord& left, const RegisterRecord& right);

// Adds the value of `record` to its bases, and removes the oldest ones beyond their limits.
void add_recovery_base(const RegisterKey& key, RegisterRecord& record);

struct Ancestry {
  // Whether the returning record includes all updates of the current one. Nullopt if nothing proves either.
  std::optional<bool> is_unchanged;
  // The value of the current record's latest base that the returning record includes.
  std::optional<std::string> base_value;
};

Ancestry find_ancestry(const RegisterKey& key, const RegisterRecord& current, const RegisterRecord& returning);

template <typename Descriptor>
std::optional<Descriptor> parse_base(const Ancestry& ancestry) {
  Descriptor base;
  if (!ancestry.base_value || !base.ParseFromString(*ancestry.base_value)) return std::nullopt;
  return base;
}

}  // namespace tidemark::catalog
