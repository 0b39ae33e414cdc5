#include "storage/engine/write_pressure.h"

#include <absl/strings/numbers.h>

#include <utility>

namespace tidemark::storage {
namespace {

constexpr double kGibibyte = 1 << 30;

// Maps `first` to 0 and `last` to 1.
double interpolate_value(double value, double first, double last) { return (value - first) / (last - first); }

double read_property(rocksdb::DB& database, const std::string& name) {
  std::string text;
  uint64_t value = 0;
  return database.GetProperty(name, &text) && absl::SimpleAtoi(text, &value) ? static_cast<double>(value) : 0;
}

}  // namespace

void WritePressure::Contribution::set_value(double value) {
  const auto unit_count = static_cast<int>(std::clamp(value, 0.0, 1.0) * kUnitsPerValue);
  if (unit_count == unit_count_) return;
  pressure_.unit_count_.fetch_add(unit_count - std::exchange(unit_count_, unit_count), std::memory_order_relaxed);
}

double measure_database_pressure(rocksdb::DB& database, const MemoryBudget& budget) {
  using Properties = rocksdb::DB::Properties;
  const double memtable_count =
      read_property(database, Properties::kCurSizeAllMemTables) / static_cast<double>(budget.memtable_bytes);
  const double level0_file_count = read_property(database, Properties::kNumFilesAtLevelPrefix + "0");
  const double pending_gibibytes = read_property(database, Properties::kEstimatePendingCompactionBytes) / kGibibyte;
  return std::max({interpolate_value(memtable_count, 1.5, MemoryBudget::kMaxMemtableCount),
                   interpolate_value(level0_file_count, 8, WritePressure::kMaxLevel0FileCount - 4),
                   interpolate_value(pending_gibibytes, 32, 128)});
}

double compute_buffer_pressure(size_t buffered_bytes, const MemoryBudget& budget) {
  const size_t excess_bytes = buffered_bytes - std::min(buffered_bytes, budget.write_buffer_bytes);
  return interpolate_value(static_cast<double>(excess_bytes) / static_cast<double>(budget.sealed_buffer_bytes), 0.25,
                           0.875);
}

}  // namespace tidemark::storage
