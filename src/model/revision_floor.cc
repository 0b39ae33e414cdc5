#include "model/revision_floor.h"

#include <algorithm>

#include "model/mutation.h"
#include "model/record.h"

namespace tidemark {

void append_revision_guard(std::string& guards, const StoreName& store_name, const ObjectRevision& guard) {
  append_varint(guards, guard.object_id ^ store_name.table_id);  // One byte for the request's own table.
  append_varint(guards, guard.revision);
}

std::string convert_revision_guards(std::string_view guards, const StoreName& source_store,
                                    const StoreName& target_store) {
  std::string converted;
  for (ByteReader reader(guards); !reader.is_at_end();) {
    append_revision_guard(converted, target_store,
                          {reader.read_varint() ^ source_store.table_id, reader.read_varint()});
  }
  return converted;
}

std::string make_floor_mutation(const ObjectRevision& floor) {
  std::string partition_key;
  append_fixed(partition_key, floor.object_id);
  MutationBuilder builder(kFloorStore, partition_key);
  builder.begin_row("");
  builder.set_row_marker();
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {.clock_micros = floor.revision});
  return mutation;
}

uint64_t read_floor_revision(std::string_view record) {
  RecordReader reader(record);
  for (Cell cell; reader.read_cell(cell);) {
    if (cell.attribute_id == kRowMarkerId) return cell.version.clock_micros;
  }
  return 0;
}

void RevisionFloors::add_record(std::string_view partition_key, std::string_view record) {
  const uint64_t floor_revision = read_floor_revision(record);
  const auto object_id = ByteReader(partition_key).read_fixed<uint64_t>();
  if (floor_revision == 0) {
    // The row's other cells, such as index definitions, are written without its floor.
    if (RecordReader(record).get_delete_version() != Version{}) revisions_.erase(object_id);
    return;
  }
  uint64_t& revision = revisions_[object_id];
  revision = std::max(revision, floor_revision);
}

bool RevisionFloors::is_any_stale(const StoreName& store_name, std::string_view guards) const {
  if (revisions_.empty()) return false;
  for (ByteReader reader(guards); !reader.is_at_end();) {
    const auto floor = revisions_.find(reader.read_varint() ^ store_name.table_id);
    const uint64_t revision = reader.read_varint();
    if (floor != revisions_.end() && revision < floor->second) return true;
  }
  return false;
}

}  // namespace tidemark
