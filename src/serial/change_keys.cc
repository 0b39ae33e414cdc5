#include "serial/change_keys.h"

#include <algorithm>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/check.h"
#include "model/big_endian.h"
#include "model/list_element_key.h"
#include "model/mutation.h"
#include "model/record.h"
#include "model/token.h"

namespace tidemark::serial {
namespace {

constexpr uint64_t kInnerChange = 0;  // The effect on a target that encloses the changed one.
constexpr uint64_t kDeletion = 1;

uint64_t hash_numbers(std::initializer_list<uint64_t> numbers, std::string_view suffix = {}) {
  std::string bytes;
  for (const uint64_t number : numbers) append_big_endian(bytes, number);
  return static_cast<uint64_t>(compute_token(bytes.append(suffix)));
}

// Equal TTLs have one effect only if they end within the same second, as ConflictDetector tolerates no more.
uint64_t hash_effect(std::span<const Cell> cells) {
  constexpr ClockMicros kMicrosPerSecond = 1'000'000;
  std::string bytes;
  for (const Cell& cell : cells) {
    bytes.push_back(static_cast<char>(cell.is_tombstone));
    append_sized(bytes, cell.element_key);
    append_sized(bytes, cell.value);
    const ClockMicros expiry_micros = cell.is_tombstone ? 0 : cell.expiry_micros;
    append_big_endian(bytes, expiry_micros == 0 ? ClockMicros{0} : expiry_micros - cell.version.clock_micros);
    append_big_endian(bytes, expiry_micros / kMicrosPerSecond);
  }
  return static_cast<uint64_t>(compute_token(bytes)) >> 1;
}

// `cells` are those of one column. An assignment of a collection is one change, so equal ones commute.
void add_column_keys(std::vector<ChangeKey>& keys, uint64_t row, std::span<const Cell> cells, const Version& version) {
  const uint64_t column = hash_numbers({row, cells.front().attribute_id});
  if (!cells.front().is_element) return keys.push_back({column, hash_effect(cells)});
  keys.push_back({column, kInnerChange});
  for (const Cell& cell : cells) {
    if (is_added_at(cell.element_key, cell.version) || is_added_at(cell.element_key, version)) {
      keys.push_back({hash_numbers({column}),
                      hash_numbers({version.clock_micros, version.logical_counter, version.writer_id}) >> 1});
    }
    keys.push_back({hash_numbers({column, 0}, cell.element_key), hash_effect({&cell, 1})});
  }
}

void add_row_keys(std::vector<ChangeKey>& keys, uint64_t row, std::string_view record, const Version& version) {
  RecordReader reader(record);
  if (reader.get_delete_version() != Version{}) keys.push_back({row, kDeletion});
  std::vector<Cell> cells;
  for (Cell cell; reader.read_cell(cell);) cells.push_back(cell);
  if (!cells.empty()) keys.push_back({row, kInnerChange});
  for (auto first = cells.begin(); first != cells.end();) {
    const auto end = std::ranges::upper_bound(first, cells.end(), first->attribute_id, {}, &Cell::attribute_id);
    add_column_keys(keys, row, {first, end}, version);
    first = end;
  }
}

}  // namespace

std::vector<ChangeKey> list_change_keys(ShardId shard_id, replication::PartitionHash partition,
                                        std::string_view mutation) {
  const uint64_t target = hash_numbers({to_underlying(shard_id), partition});
  if (mutation.empty()) return {{target, kInnerChange}, {target, kDeletion}};
  const Version version = read_mutation_header(mutation).value_or(MutationHeader{}).version;
  std::vector<ChangeKey> keys;
  const auto add_record = [&](RecordKind kind, std::string_view clustering_key, std::string_view record) {
    if (kind == RecordKind::kPartitionTombstones) return keys.push_back({target, kDeletion});
    keys.push_back({target, kInnerChange});
    add_row_keys(keys, hash_numbers({target, static_cast<uint64_t>(kind)}, clustering_key), record, version);
  };
  const bool is_well_formed = expand_mutation(mutation, add_record);
  TIDEMARK_CHECK(is_well_formed, "a mutation of {} bytes is malformed", mutation.size());
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

}  // namespace tidemark::serial
