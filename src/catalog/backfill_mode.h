#pragma once

#include <absl/status/statusor.h>

#include "catalog/descriptor_update.h"

// A table that is created with TableOptions.keeps_tombstones has a backfill store (model/explicit_timestamp.h).
namespace tidemark::catalog {

// Applies `editor` to the options of `table`. Returns whether its store must then be released, which a repetition of
// the statement does again. Returns InvalidArgument if the editor starts the mode.
absl::StatusOr<bool> edit_table_options(TableDescriptor& table, const Editor<TableOptions>& editor);

// Lets the shards purge the store of the decided `table`, if that has left the mode.
void release_backfill_store(Context& context, const TableDescriptor& table, StatusCallback on_done);

}  // namespace tidemark::catalog
