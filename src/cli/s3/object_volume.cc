#include "cli/s3/object_volume.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/status_macros.h"
#include "cli/s3/object_lease.h"

namespace tidemark::cli {
namespace {

using backup::Precondition;

// The object that has a file's name. The file consists of its parts, which are files too, and then the tail.
struct FileHead {
  uint64_t part_count = 0;
  uint64_t part_bytes = 0;
  std::string tail;
};

std::string get_part_path(const std::string& path, uint64_t index) { return fmt::format("{}.{:07}", path, index); }

class ObjectVolume final : public backup::Volume {
 public:
  ObjectVolume(std::shared_ptr<ObjectStore> store, ObjectVolumeOptions options)
      : store_(std::move(store)), options_(std::move(options)) {}

  absl::StatusOr<std::string> read_file(const std::string& path) override {
    TIDEMARK_ASSIGN_OR_RETURN(StoredObject object, store_->get_object(get_name(path)));
    save_version(path, object.version);
    TIDEMARK_ASSIGN_OR_RETURN(FileHead head, decode_head(path, object.contents));
    return std::move(head.tail);
  }

  absl::Status write_file(const std::string& path, std::string_view contents, Precondition precondition) override {
    return write_head(path, {.tail = std::string(contents)}, precondition);
  }

  absl::StatusOr<std::unique_ptr<backup::InputFile>> open_file(const std::string& path) override;
  absl::StatusOr<std::unique_ptr<backup::OutputFile>> create_file(const std::string& path) override;

  absl::Status create_directory(const std::string& /*path*/) override { return absl::OkStatus(); }
  absl::Status sync_directory(const std::string& /*path*/) override { return absl::OkStatus(); }

  absl::StatusOr<std::vector<std::string>> list_names(const std::string& path) override {
    TIDEMARK_ASSIGN_OR_RETURN(std::vector<std::string> names, store_->list_objects(get_name(path + "/")));
    for (std::string& name : names) {
      if (name.ends_with('/')) name.pop_back();
    }
    std::ranges::sort(names);
    return names;
  }

  absl::Status remove_entry(const std::string& path) override {
    TIDEMARK_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_names(path));
    for (const std::string& name : names) TIDEMARK_RETURN_IF_ERROR(remove_entry(fmt::format("{}/{}", path, name)));
    TIDEMARK_RETURN_IF_ERROR(check_lease());
    save_version(path, std::string(kAbsentVersion));
    return names.empty() ? store_->delete_object(get_name(path)) : absl::OkStatus();
  }

  absl::StatusOr<std::unique_ptr<backup::VolumeLock>> try_lock_file(const std::string& path) override {
    struct Lock final : backup::VolumeLock {
      std::shared_ptr<ObjectLease> lease;
    };
    auto lock = std::make_unique<Lock>();
    TIDEMARK_ASSIGN_OR_RETURN(lock->lease, ObjectLease::acquire_lease(*store_, get_name(path), options_.lease_period));
    if (lock->lease == nullptr) return nullptr;
    const MutexLock guard(mutex_);
    lease_ = lock->lease;
    return lock;
  }

  absl::StatusOr<FileHead> read_head(const std::string& path) {
    TIDEMARK_ASSIGN_OR_RETURN(const StoredObject object, store_->get_object(get_name(path)));
    return decode_head(path, object.contents);
  }

  absl::StatusOr<std::string> read_part(const std::string& path, const FileHead& head, uint64_t index) {
    const std::string part_path = get_part_path(path, index);
    absl::StatusOr<FileHead> part = read_head(part_path);
    if (absl::IsNotFound(part.status())) return absl::DataLossError(part_path + " is missing");
    TIDEMARK_RETURN_IF_ERROR(part.status());
    if (part->tail.size() != head.part_bytes) return absl::DataLossError(part_path + " has a wrong size");
    return std::move(part->tail);
  }

  absl::Status write_head(const std::string& path, const FileHead& head, Precondition precondition) {
    std::string payload;
    append_fixed(payload, head.part_count);
    append_fixed(payload, head.part_bytes);
    const std::string contents = options_.codec.encode_object(get_name(path), std::move(payload.append(head.tail)));
    std::optional<std::string> expected_version;
    if (precondition != Precondition::kNone) expected_version = kAbsentVersion;
    if (const MutexLock lock(mutex_); precondition == Precondition::kUnchanged && versions_.contains(path))
      expected_version = versions_.at(path);
    TIDEMARK_RETURN_IF_ERROR(check_lease());
    const absl::StatusOr<std::string> version = store_->put_object(get_name(path), contents, expected_version);
    if (absl::IsAborted(version.status())) return absl::UnavailableError(version.status().message());
    if (version.ok() && precondition == Precondition::kUnchanged) save_version(path, *version);
    return version.status();
  }

 private:
  [[nodiscard]] std::string get_name(const std::string& path) const { return path.substr(options_.url.size() + 1); }

  [[nodiscard]] absl::StatusOr<FileHead> decode_head(const std::string& path, const std::string& contents) const {
    absl::StatusOr<std::string> payload = options_.codec.decode_object(get_name(path), contents);
    if (!payload.ok())
      return absl::Status(payload.status().code(), path + " " + std::string(payload.status().message()));
    ByteReader reader(*payload);
    FileHead head{reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()};
    if (!reader.is_ok() || (head.part_count != 0 && head.part_bytes == 0))
      return absl::DataLossError(path + " is damaged");
    head.tail = std::move(payload->erase(0, 2 * sizeof(uint64_t)));
    return head;
  }

  void save_version(const std::string& path, std::string version) {
    const MutexLock lock(mutex_);
    if (version == kAbsentVersion) {
      versions_.erase(path);
    } else {
      versions_[path] = std::move(version);
    }
  }

  absl::Status check_lease() {
    MutexLock lock(mutex_);
    const std::shared_ptr<ObjectLease> lease = lease_.lock();
    lock.unlock();
    return lease == nullptr ? absl::OkStatus() : lease->check_lease();
  }

  const std::shared_ptr<ObjectStore> store_;
  const ObjectVolumeOptions options_;
  Mutex mutex_;
  std::weak_ptr<ObjectLease> lease_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, std::string> versions_ ABSL_GUARDED_BY(mutex_);  // By path.
};

class PartReader final : public backup::InputFile {
 public:
  PartReader(ObjectVolume& volume, std::string path, FileHead head)
      : volume_(volume), path_(std::move(path)), head_(std::move(head)) {}

  absl::StatusOr<std::string> read_bytes(uint64_t offset, size_t size_bytes) override {
    std::string bytes;
    for (; bytes.size() < size_bytes && offset < get_tail_offset();
         offset += head_.part_bytes - offset % head_.part_bytes) {
      if (const uint64_t index = offset / head_.part_bytes; part_index_ != index) {
        TIDEMARK_ASSIGN_OR_RETURN(part_, volume_.read_part(path_, head_, index));
        part_index_ = index;
      }
      bytes.append(part_, offset % head_.part_bytes, size_bytes - bytes.size());
    }
    if (offset >= get_tail_offset() && offset - get_tail_offset() < head_.tail.size())
      bytes.append(head_.tail, offset - get_tail_offset(), size_bytes - bytes.size());
    return bytes;
  }

  absl::StatusOr<uint64_t> get_size() override { return get_tail_offset() + head_.tail.size(); }

 private:
  [[nodiscard]] uint64_t get_tail_offset() const { return head_.part_count * head_.part_bytes; }

  ObjectVolume& volume_;
  const std::string path_;
  const FileHead head_;
  std::optional<uint64_t> part_index_;
  std::string part_;
};

class PartWriter final : public backup::OutputFile {
 public:
  PartWriter(ObjectVolume& volume, std::string path, size_t part_bytes)
      : volume_(volume), path_(std::move(path)), head_{.part_bytes = part_bytes} {}

  absl::Status append_bytes(std::string_view bytes) override {
    for (head_.tail += bytes; head_.tail.size() >= head_.part_bytes; head_.tail.erase(0, head_.part_bytes)) {
      const std::string_view part = std::string_view(head_.tail).substr(0, head_.part_bytes);
      TIDEMARK_RETURN_IF_ERROR(volume_.write_file(get_part_path(path_, head_.part_count++), part, Precondition::kNone));
    }
    return absl::OkStatus();
  }

  absl::Status truncate_file(uint64_t size_bytes) override {
    if (const uint64_t index = size_bytes / head_.part_bytes; index < head_.part_count) {
      TIDEMARK_ASSIGN_OR_RETURN(head_.tail, volume_.read_part(path_, head_, index));
      head_.part_count = index;
    }
    head_.tail.resize(size_bytes % head_.part_bytes);
    return absl::OkStatus();
  }

  absl::Status sync_contents() override { return volume_.write_head(path_, head_, Precondition::kNone); }

 private:
  ObjectVolume& volume_;
  const std::string path_;
  FileHead head_;
};

absl::StatusOr<std::unique_ptr<backup::InputFile>> ObjectVolume::open_file(const std::string& path) {
  TIDEMARK_ASSIGN_OR_RETURN(FileHead head, read_head(path));
  return std::make_unique<PartReader>(*this, path, std::move(head));
}

absl::StatusOr<std::unique_ptr<backup::OutputFile>> ObjectVolume::create_file(const std::string& path) {
  TIDEMARK_RETURN_IF_ERROR(remove_entry(path));
  return std::make_unique<PartWriter>(*this, path, options_.part_bytes);
}

}  // namespace

backup::Directory create_object_directory(std::shared_ptr<ObjectStore> store, ObjectVolumeOptions options) {
  std::string url = options.url;
  return {std::make_shared<ObjectVolume>(std::move(store), std::move(options)), std::move(url)};
}

}  // namespace tidemark::cli
