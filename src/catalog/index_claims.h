// An index name is unique in its keyspace, but each table has its own register. So CREATE INDEX first claims the name
// in its table, and then lists the other tables. Of two concurrent statements, at least one sees the other's claim.
#pragma once

#include <string>

#include "catalog/descriptor_update.h"

namespace tidemark::catalog {

// Returns the id of the claim of `table` on `index_name`, or zero.
uint64_t get_claim_id(const TableDescriptor& table, const std::string& index_name);

// Adds a claim on `index_name` unless `table` has one.
Edit add_claim(Context& context, TableDescriptor& table, const std::string& index_name);

// Returns whether `table` had the claim.
bool remove_claim(TableDescriptor& table, uint64_t claim_id);

// `table` is decided and has a claim on `index_name`. Removes the claims of the keyspace's other tables on that name,
// so that the index may be added as long as its claim remains. Fails with Aborted if another table has the index.
void enforce_claim(Context& context, const TableDescriptor& table, const std::string& index_name,
                   StatusCallback on_done);

bool has_index(const TableDescriptor& table, const std::string& index_name);

absl::Status make_name_conflict_error(const std::string& index_name);

}  // namespace tidemark::catalog
