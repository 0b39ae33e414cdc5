#include "cli/archive/generation_objects.h"

#include <fmt/format.h>

#include "backup/archive_schema.h"
#include "base/status_macros.h"
#include "catalog/descriptor_records.h"
#include "cli/archive/object_writer.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxEndedBytes = size_t{256} << 10;
constexpr size_t kObjectBytes = size_t{16} << 20;

}  // namespace

absl::Status store_ended_generations(backup::ArchiveStore& store, backup::Series& series) {
  size_t ended_bytes = 0;
  for (const backup::TableGeneration& generation : series.generations()) {
    if (generation.table().state() != catalog::OBJECT_STATE_LIVE) ended_bytes += generation.ByteSizeLong();
  }
  if (ended_bytes <= kMaxEndedBytes) return absl::OkStatus();
  ObjectWriter writer(
      store, [&](uint64_t index) { return get_generation_object_name(series, index); },
      series.generation_object_count(), 0);
  for (const backup::TableGeneration& generation : remove_ended_generations(series.fetched_micros(), series))
    TIDEMARK_RETURN_IF_ERROR(writer.add_item({}, generation.SerializeAsString(), kObjectBytes));
  TIDEMARK_ASSIGN_OR_RETURN(const uint64_t object_count, writer.flush_items(0));
  series.set_generation_object_count(object_count);
  return absl::OkStatus();
}

absl::Status load_ended_generations(const backup::ArchiveStore& store, const backup::BaseCopy& base,
                                    ClockMicros time_micros, backup::Series& series) {
  // Of two descriptors with the same state, the later one applies, so those of the head are added last.
  auto head_generations = std::exchange(*series.mutable_generations(), {});
  for (uint64_t index = base.first_generation_object_index(); index < series.generation_object_count(); ++index) {
    TIDEMARK_ASSIGN_OR_RETURN(const auto object, store.read_object(get_generation_object_name(series, index)));
    for (const backup::ArchiveObject::Item& item : object.items()) {
      backup::TableGeneration generation;
      if (!generation.ParseFromString(item.data()))
        return absl::DataLossError(fmt::format("the archive is damaged: {} is malformed", object.name()));
      if (catalog::find_generation_start(generation.table()).value_or(0) <= time_micros)
        add_generation(std::move(generation), series);
    }
  }
  for (backup::TableGeneration& generation : head_generations) add_generation(std::move(generation), series);
  return absl::OkStatus();
}

}  // namespace tidemark::cli
