// A grant ends with its keyspace, but stays in its role. So each addition to a large role removes a few ended grants.
#pragma once

#include <cstdint>
#include <set>

#include "catalog/descriptor_update.h"

namespace tidemark::catalog {

// Yields the keyspace ids of some grants of the role `key` that can never apply again. A failed read yields fewer.
void sample_ended_grants(Context& context, const RegisterKey& key, Callback<std::set<uint64_t>> on_done);

void remove_grants(RoleDescriptor& role, const std::set<uint64_t>& keyspace_ids);

}  // namespace tidemark::catalog
