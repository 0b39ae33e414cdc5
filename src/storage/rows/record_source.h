#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <string_view>

#include "storage/rows/record_key.h"

namespace tidemark::storage {

enum class ScanDirection : uint8_t { kAscending, kDescending };

// Returns whether the scan continues. The views end with the call.
using RecordVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view record)>;

// An ordered view of fully merged records. Everything in storage/rows reads through it, so RocksDB and the in-memory
// store of the tests share that logic. Not thread-safe.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Returns an empty view if `key` is absent. The view ends with the next get_record. May be called by a visitor.
  virtual absl::StatusOr<std::string_view> get_record(std::string_view key) = 0;

  // Visits the records in `range`, which may be empty or inverted.
  virtual absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) = 0;

  // Called by a scan that has passed many fragments under the tombstones of the row at `key`.
  virtual void report_covered_fragments(std::string_view /*key*/) {}
};

}  // namespace tidemark::storage
