#pragma once

#include "base/scheduler.h"
#include "base/status_macros.h"
#include "storage/rows/fragment_key.h"
#include "storage/rows/record_source.h"

namespace tidemark::storage {

// Fails a scan of one row's fragments with ResourceExhausted after `deadline`. The limits of a page end all other
// scans, whose results the DeadRangeCache needs however late they are.
class DeadlineSource final : public RecordSource {
 public:
  DeadlineSource(RecordSource& base, MonotonicTime deadline) : base_(base), deadline_(deadline) {}

  absl::StatusOr<std::string_view> get_record(std::string_view key) override { return base_.get_record(key); }
  void report_covered_fragments(std::string_view key) override { base_.report_covered_fragments(key); }

  absl::Status scan_records(const KeyRange& range, ScanDirection direction, RecordVisitor visit_record) override {
    if (!is_fragment_key(range.start)) return base_.scan_records(range, direction, visit_record);
    bool is_late = false;
    TIDEMARK_RETURN_IF_ERROR(base_.scan_records(range, direction, [&](std::string_view key, std::string_view record) {
      is_late = ++fragment_count_ % kCheckPeriod == 0 && std::chrono::steady_clock::now() > deadline_;
      return !is_late && visit_record(key, record);
    }));
    return is_late ? absl::ResourceExhaustedError("the read of a row has passed its deadline") : absl::OkStatus();
  }

 private:
  // Above the count at which a scan reports covered fragments, which starts their removal.
  static constexpr size_t kCheckPeriod = 20'000;

  RecordSource& base_;
  const MonotonicTime deadline_;
  size_t fragment_count_ = 0;
};

}  // namespace tidemark::storage
