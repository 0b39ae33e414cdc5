#pragma once

#include <absl/status/status.h>

#include "catalog/descriptors.pb.h"

namespace tidemark::catalog {

// The result never changes for a live table that passes check_counter_table.
bool is_counter_table(const TableDescriptor& table);

// Whether it has counter columns but no counter store, because a node of release 0.5 has restored it.
bool has_wrong_counter_store(const TableDescriptor& table);

// Returns InvalidArgument if `table` combines counters with other columns outside its key, or with a feature that they
// do not have. `was_counter_table` is the result of is_counter_table for the table's first revision.
absl::Status check_counter_table(const TableDescriptor& table, bool was_counter_table);

}  // namespace tidemark::catalog
