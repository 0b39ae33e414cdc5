#include "storage/engine/appended_records.h"

#include <algorithm>
#include <cstring>

namespace tidemark::storage {
namespace {

void store_entry(char* entry, std::string_view record, const RecordCoverage& coverage) {
  *entry = static_cast<char>(record.size());
  std::memcpy(entry + 1, &coverage, sizeof(coverage));
  std::copy(record.begin(), record.end(), entry + AppendedRecords::kHeaderBytes);
}

}  // namespace

bool AppendedRecords::try_replace_record(std::string_view record, const RecordCoverage& coverage) {
  if (coverage.attribute_mask == 0) return false;
  char* const end = data + size_bytes;
  for (char* entry = data; entry != end; entry += get_entry_size(entry)) {
    RecordCoverage other;
    std::memcpy(&other, entry + 1, sizeof(other));
    if (other.overwrites(coverage)) return true;
    if (!coverage.overwrites(other)) continue;
    const size_t entry_bytes = get_entry_size(entry);
    if (entry_bytes == kHeaderBytes + record.size()) {
      store_entry(entry, record, coverage);
      return true;
    }
    std::copy(entry + entry_bytes, end, entry);
    size_bytes -= entry_bytes;
    --count;
    break;
  }
  return false;
}

size_t AppendedRecords::get_needed_capacity(size_t record_bytes) const {
  const size_t needed_bytes = size_bytes + kHeaderBytes + record_bytes;
  if (needed_bytes <= capacity_bytes) return 0;
  // Most rows have few writes. A list of records whose sizes vary grows geometrically, even if it is full.
  return std::max(needed_bytes * std::min(2 * (count + size_t{1}), kMaxCount) / (count + 1),
                  capacity_bytes + capacity_bytes / size_t{4});
}

void AppendedRecords::move_records(char* storage, size_t storage_bytes) {
  std::copy_n(data, size_bytes, storage);
  data = storage;
  capacity_bytes = static_cast<uint16_t>(storage_bytes);
}

void AppendedRecords::add_record(std::string_view record, const RecordCoverage& coverage) {
  store_entry(data + size_bytes, record, coverage);
  size_bytes += kHeaderBytes + record.size();
  ++count;
}

}  // namespace tidemark::storage
