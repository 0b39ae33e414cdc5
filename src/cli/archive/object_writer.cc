#include "cli/archive/object_writer.h"

#include "base/status_macros.h"

namespace tidemark::cli {

absl::Status ObjectWriter::add_item(ShardId shard_id, std::string data, size_t max_object_bytes, bool is_movable_part) {
  MutexLock lock(mutex_);
  size_bytes_ += data.size();
  backup::ArchiveObject::Item& item = *object_.add_items();
  item.set_shard(to_underlying(shard_id));
  item.set_data(std::move(data));
  item.set_is_movable_part(is_movable_part);
  if (size_bytes_ < max_object_bytes) return absl::OkStatus();
  const backup::ArchiveObject object = take_object(complete_micros_);
  lock.unlock();
  return store_.write_object(object);
}

absl::StatusOr<uint64_t> ObjectWriter::flush_items(ClockMicros complete_micros) {
  const MutexLock lock(mutex_);
  if (!object_.items().empty()) TIDEMARK_RETURN_IF_ERROR(store_.write_object(take_object(complete_micros)));
  return next_index_;
}

backup::ArchiveObject ObjectWriter::take_object(ClockMicros complete_micros) {
  backup::ArchiveObject object = std::exchange(object_, {});
  size_bytes_ = 0;
  object.set_name(get_name_(next_index_++));
  object.set_complete_micros(complete_micros);
  return object;
}

}  // namespace tidemark::cli
