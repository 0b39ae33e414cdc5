#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>

#include "storage/engine/write_buffer.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

using WriteBufferList = absl::InlinedVector<std::shared_ptr<WriteBuffer>, 2>;

// Merges write buffers over another source. Merging is idempotent, so `base` may already hold their records.
class BufferedSource final : public RecordSource {
 public:
  // The arguments must outlive the source and must not change. Scans call update_order, so buffers that several threads
  // read must already be ordered.
  BufferedSource(RecordSource& base, const WriteBufferList& buffers) : base_(base), buffers_(buffers) {}

  // Makes reads return ResourceExhausted once they have cost about as much as copying `max_bytes`.
  void limit_work(size_t max_bytes) { remaining_bytes_ = max_bytes; }

  absl::StatusOr<std::string_view> get_record(std::string_view key) override;
  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override;

 private:
  using RecordList = absl::InlinedVector<std::string_view, 8>;

  // Merges `records`, using `storage` if there are several, and charges the work.
  absl::StatusOr<std::string_view> merge_and_charge(std::string_view key, const RecordList& records,
                                                    std::string& storage);

  RecordSource& base_;
  const WriteBufferList& buffers_;
  size_t remaining_bytes_ = SIZE_MAX;
  size_t fragment_bytes_ = 0;  // Read so far.
  std::string merged_record_;
};

}  // namespace tidemark::storage
