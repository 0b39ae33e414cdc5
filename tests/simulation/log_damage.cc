#include "simulation/log_damage.h"

#include "storage/log/log_recovery.h"

namespace tidemark::simulation {

std::vector<LogBatch> read_intact_batches(const Node& node, const std::string& directory) {
  std::vector<LogBatch> batches;
  absl::Status damage;
  const auto add_batch = [&](const LogBatch& batch) {
    batches.push_back(batch);
    return absl::OkStatus();
  };
  storage::read_closed_log(node.get_files(), directory, add_batch, &damage).IgnoreError();
  return batches;
}

void damage_batch(const Node& node, const std::string& directory, LogPosition position, DamageKind kind) {
  storage::MemoryFileSystem& files = node.get_files();
  const auto segments = storage::LogControlFile(files, directory).load_control().value().segments;
  const auto segment = std::find_if(segments.rbegin(), segments.rend(),
                                    [&](const storage::Segment& other) { return other.base_position <= position; });
  const std::string path = directory + "/" + storage::get_segment_name(segment->base_position);
  const uint64_t offset = position - segment->base_position;
  kind == DamageKind::kUnreadableBlock ? files.add_bad_block(path, offset) : files.flip_byte(path, offset);
}

}  // namespace tidemark::simulation
