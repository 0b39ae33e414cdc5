#pragma once

#include <chrono>

#include "backup/volume.h"
#include "cli/s3/object_codec.h"
#include "cli/s3/object_store.h"

namespace tidemark::cli {

struct ObjectVolumeOptions {
  std::string url;  // Begins every path of the volume.
  ObjectCodec codec;
  size_t part_bytes = size_t{8} << 20;
  std::chrono::milliseconds lease_period = std::chrono::seconds(16);
};

// Stores files as objects (docs/formats/objects.md). Each open file buffers one part.
backup::Directory create_object_directory(std::shared_ptr<ObjectStore> store, ObjectVolumeOptions options);

}  // namespace tidemark::cli
