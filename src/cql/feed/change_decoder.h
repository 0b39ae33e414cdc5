// Converts one stored change to rows of the log table.
#pragma once

#include <absl/functional/function_ref.h>

#include "cql/feed/log_table.h"

namespace tidemark::cql {

// The values of `cdc$operation`.
enum class LogOperation : uint8_t {
  kUpdate = 1,
  kInsert = 2,
  kRowDelete = 3,
  kPartitionDelete = 4,
  kInclusiveRangeStart = 5,
  kExclusiveRangeStart = 6,
  kInclusiveRangeEnd = 7,
  kExclusiveRangeEnd = 8,
};

// `table` has a change feed, and all columns and fields of `mutation`. Calls `consume_row` with the record of each row,
// in the order of `cdc$batch_seq_no`, until it returns false. Applied in that order, the rows have the effect of the
// mutation. Returns DataLoss if that is malformed.
absl::Status decode_change(const TableSchema& table, std::string_view mutation,
                           absl::FunctionRef<bool(std::string_view record)> consume_row);

}  // namespace tidemark::cql
