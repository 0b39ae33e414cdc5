#include "lifecycle/part_stamp.h"

#include "base/bytes.h"
#include "base/status_macros.h"

namespace tidemark::lifecycle {

std::string encode_stamp(const PartStamp& stamp) {
  std::string bytes;
  append_fixed<uint32_t>(bytes, to_underlying(stamp.owner.node_id));
  append_fixed<uint64_t>(bytes, stamp.owner.cluster_id);
  append_fixed<uint64_t>(bytes, stamp.owner.founding_id);
  append_fixed<uint64_t>(bytes, stamp.disk_id);
  append_fixed<uint32_t>(bytes, stamp.log_mark.boot_id);
  append_fixed<uint64_t>(bytes, stamp.log_mark.position);
  append_fixed<uint64_t>(bytes, stamp.journal_position);
  append_fixed<uint64_t>(bytes, stamp.rows_sequence);
  return bytes;
}

absl::StatusOr<PartStamp> read_stamp(storage::FileSystem& file_system, const std::string& part_path) {
  const std::string path = part_path + "/" + kStampFileName;
  TIDEMARK_ASSIGN_OR_RETURN(
      const std::string bytes,
      storage::convert_read_error(file_system, path, storage::read_checksummed_file(file_system, path)));
  ByteReader reader(bytes);
  const PartStamp stamp{
      .owner = {.node_id = NodeId{reader.read_fixed<uint32_t>()},
                .cluster_id = reader.read_fixed<uint64_t>(),
                .founding_id = reader.read_fixed<uint64_t>()},
      .disk_id = reader.read_fixed<uint64_t>(),
      .log_mark = {.boot_id = reader.read_fixed<uint32_t>(), .position = reader.read_fixed<uint64_t>()},
      .journal_position = reader.read_fixed<uint64_t>(),
      .rows_sequence = reader.read_fixed<uint64_t>()};
  if (!reader.is_ok()) return absl::DataLossError(path + " is truncated");
  return stamp;
}

}  // namespace tidemark::lifecycle
