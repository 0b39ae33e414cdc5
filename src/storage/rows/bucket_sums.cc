#include "storage/rows/bucket_sums.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/status_macros.h"
#include "model/big_endian.h"
#include "model/counter_cells.h"
#include "storage/rows/fragment_removal.h"

namespace tidemark::storage {
namespace {

// At 10,000 increments per second, a minute has about as many buckets as a bucket has increments.
constexpr ClockMicros kBucketMicros = 1 << 16;

ClockMicros get_bucket_start(const Version& version) { return version.clock_micros / kBucketMicros * kBucketMicros; }

// `value` ends with a number.
std::string negate_amount(std::string_view value) {
  ByteReader number(value.substr(value.size() - sizeof(uint64_t)));
  std::string negated;
  append_big_endian(negated, 0 - read_big_endian<uint64_t>(number));
  return negated;
}

// `visit_sum` takes the key and the cell of a sum, which is a tombstone if it is invalid.
template <typename Visitor>
absl::Status scan_sums(RecordSource& source, const FragmentKeys& keys, Visitor visit_sum) {
  absl::Status status;
  TIDEMARK_RETURN_IF_ERROR(source.scan_records(keys.get_range(FragmentKind::kBucketSum), ScanDirection::kAscending,
                                               [&](std::string_view key, std::string_view fragment) {
                                                 const std::optional<Cell> sum = decode_cell_fragment(key, fragment);
                                                 if (!sum) status = make_malformed_record_error(key);
                                                 if (sum) visit_sum(key, *sum);
                                                 return status.ok();
                                               }));
  return status;
}

}  // namespace

absl::Status add_to_bucket_sum(RecordEditor& editor, const FragmentKeys& keys, const Cell& increment,
                               std::string_view earlier_attempt) {
  const std::string bucket_key = make_first_increment_key(get_bucket_start(increment.version));
  const std::string key =
      keys.make_cell_key(FragmentKind::kBucketSum,
                         {.attribute_id = increment.attribute_id, .is_element = true, .element_key = bucket_key});
  TIDEMARK_ASSIGN_OR_RETURN(const std::string_view stored_sum, editor.get_record(key));
  std::string sum;
  RecordWriter writer(sum, kCompactStoreFormat, Version{}, 0);
  TotalWriter totals(writer);
  bool is_well_formed = totals.add_cell({.value = increment.value, .version = increment.version});
  Cell cell;
  if (RecordReader(stored_sum).read_cell(cell)) {
    if (cell.is_tombstone) return absl::OkStatus();
    is_well_formed &= totals.add_cell(cell);
  }
  if (RecordReader(earlier_attempt).read_cell(cell))
    is_well_formed &= cell.value.size() >= sizeof(uint64_t) && totals.add_cell({.value = negate_amount(cell.value)});
  if (!is_well_formed) return make_malformed_record_error(key);
  totals.finish_counter();
  writer.finish_record();
  editor.replace_record(key, std::move(sum));
  return absl::OkStatus();
}

absl::Status remove_folded_sums(RecordEditor& editor, const FragmentKeys& keys, ClockMicros horizon) {
  TIDEMARK_ASSIGN_OR_RETURN(const bool remains_split, has_fragments(editor, keys));
  return scan_sums(editor.get_source(), keys, [&](std::string_view key, const Cell& sum) {
    const ClockMicros start_micros = get_bucket_start(sum.version);
    if (!remains_split || start_micros + kBucketMicros <= horizon) {
      editor.remove_record(key);
    } else if (start_micros <= horizon) {
      // A new sum would lack the bucket's remaining fragments.
      editor.replace_record(key, encode_cell_fragment({.is_tombstone = true, .version = sum.version}));
    }
  });
}

absl::StatusOr<std::vector<BucketSum>> read_bucket_sums(RecordSource& source, const StoredRow& row) {
  RecordReader reader(row.record);
  const ClockMicros row_micros = std::max(row.covering_version, reader.get_delete_version()).clock_micros;
  absl::flat_hash_map<AttributeId, ClockMicros> own_cell_micros;
  // An increment in the record may or may not repeat a fragment.
  absl::flat_hash_set<std::pair<AttributeId, ClockMicros>> open_buckets;
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.is_element) {
      open_buckets.emplace(cell.attribute_id, get_bucket_start(cell.version));
    } else {
      own_cell_micros[cell.attribute_id] = cell.version.clock_micros;
    }
  }
  std::vector<BucketSum> sums;
  TIDEMARK_RETURN_IF_ERROR(scan_sums(source, FragmentKeys(row.key), [&](std::string_view /*key*/, const Cell& sum) {
    const ClockMicros start_micros = get_bucket_start(sum.version);
    if (sum.is_tombstone || start_micros <= std::max(row_micros, own_cell_micros[sum.attribute_id]) ||
        open_buckets.contains({sum.attribute_id, start_micros})) {
      return;
    }
    sums.push_back({sum.attribute_id, sum.version, std::string(sum.value),
                    make_element_range(sum.attribute_id, sum.element_key,
                                       make_first_increment_key(start_micros + kBucketMicros))});
  }));
  return sums;
}

}  // namespace tidemark::storage
