// The rules for the option `cdc` of a table (docs/change-feed.md).
#pragma once

#include "catalog/descriptor_update.h"

namespace tidemark::catalog {

// Follows each edit of the columns or options of `table`, whose feed had `previous_ttl_seconds`. Refuses what the feed
// cannot express, and assigns the start of one that the edit has enabled.
absl::Status update_change_feed(const Environment& environment, uint32_t previous_ttl_seconds, TableDescriptor& table);

}  // namespace tidemark::catalog
