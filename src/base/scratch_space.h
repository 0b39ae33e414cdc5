#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/scheduler.h"

namespace tidemark {

// Locates a block in a ScratchSpace.
struct ScratchBlock {
  uint64_t checksum = 0;
  uint32_t file_id = 0;
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
};

// One event loop's handle on disk space for data that can be recomputed. Nothing survives a restart.
// No method blocks on the disk, and callbacks run on that loop, never inside the call.
class ScratchSpace {
 public:
  virtual ~ScratchSpace() = default;

  // Stores `data` in the background. If that fails, a read of the block fails.
  virtual ScratchBlock write_block(std::string data) = 0;

  // Returns the concatenated data of `blocks`, or an error if one of them is damaged or was not written.
  virtual void read_blocks(std::vector<ScratchBlock> blocks, Callback<absl::StatusOr<std::string>> on_done) = 0;

  // Must be called once for each block that is no longer needed. Reads that were started before are not affected.
  virtual void release_block(const ScratchBlock& block) = 0;

  // The disk space that all loops of the node use.
  [[nodiscard]] virtual uint64_t get_size_bytes() const = 0;
};

}  // namespace tidemark
