#include "server/disk_identity.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "lifecycle/renewed_disk_id.h"
#include "net/file_descriptor.h"

namespace tidemark::server {
namespace {

using replication::BootRecord;

constexpr size_t kMaxRecordCount = 2048;
constexpr int kLockAttemptCount = 50;
constexpr Duration kLockRetryInterval = std::chrono::milliseconds(20);

uint64_t compute_hash(const std::string& text) { return XXH3_64bits(text.data(), text.size()); }

// Fails while a running node maps the record. The mapping keeps the lock.
bool try_locking(const net::FileDescriptor& file) { return flock(file.get_value(), LOCK_EX | LOCK_NB) == 0; }

// Short-lived clusters would otherwise fill /dev/shm.
void remove_oldest_records(const std::string& prefix) {
  std::multimap<std::filesystem::file_time_type, std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm", error)) {
    std::string name = "/" + entry.path().filename().string();
    if (name.starts_with(prefix)) names.emplace(entry.last_write_time(error), std::move(name));
  }
  for (; names.size() > kMaxRecordCount; names.erase(names.begin())) {
    const char* name = names.begin()->second.c_str();
    if (try_locking(net::FileDescriptor(shm_open(name, O_RDWR, 0)))) shm_unlink(name);
  }
}

// Moving a field of BootRecord needs another prefix.
std::string make_record_prefix(uid_t user_id) { return fmt::format("/tidemark-boot1-{}-", user_id); }

// Any user can create files in /dev/shm.
bool is_private_file(const net::FileDescriptor& file, uid_t user_id) {
  struct stat status {};
  return fstat(file.get_value(), &status) == 0 && status.st_uid == user_id && status.st_nlink == 1 &&
         (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

// The name identifies the node, whichever directory it runs on.
std::shared_ptr<BootRecord> map_boot_record(const Config& config, uint64_t cluster_id) {
  const std::string prefix = make_record_prefix(geteuid());
  const std::string name = fmt::format(
      "{}{:016x}-{:016x}", prefix, cluster_id,
      compute_hash(fmt::format("{} {}", to_underlying(config.node_id), cluster::format_address(config.peer_address))));
  const net::FileDescriptor file(shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR));
  // A killed process releases its memory after its sockets.
  for (int attempt = 0; file.is_valid() && attempt < kLockAttemptCount && !try_locking(file); ++attempt) {
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  // The allocation prevents a SIGBUS if /dev/shm is full.
  const bool is_usable = try_locking(file) && is_private_file(file, geteuid()) &&
                         posix_fallocate(file.get_value(), 0, sizeof(BootRecord)) == 0 &&
                         futimens(file.get_value(), nullptr) == 0;
  remove_oldest_records(prefix);
  void* memory = is_usable ? mmap(nullptr, sizeof(BootRecord), PROT_READ | PROT_WRITE, MAP_SHARED, file.get_value(), 0)
                           : MAP_FAILED;
  if (memory == MAP_FAILED) {
    spdlog::warn("cannot use /dev/shm{}; after a crash, each replica will wait for both of its peers", name);
    return std::make_shared<BootRecord>();
  }
  return {static_cast<BootRecord*>(memory), [](BootRecord* record) { munmap(record, sizeof(BootRecord)); }};
}

uint64_t generate_id() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>(uint64_t{1} << 32, UINT64_MAX)(random);
}

// A file system such as ext4 or XFS creates /sys/fs/TYPE/DEVICE at its first mount, and sysfs does not reuse inode
// numbers. Unlike a mount id, that number is the same in every mount namespace.
std::optional<uint64_t> find_superblock_id(const struct statx& status) {
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", status.stx_dev_major, status.stx_dev_minor), error);
  if (error) return std::nullopt;
  for (const auto& type : std::filesystem::directory_iterator("/sys/fs", error)) {
    struct stat entry {};
    if (stat((type.path() / device.filename()).c_str(), &entry) == 0) return entry.st_ino;
  }
  return std::nullopt;
}

// Returns an id that changes with the kernel's boot, the mount, and the directory's inode. Stores it in `record` if
// only the mount namespace has changed since the previous process.
uint64_t update_directory_id(const std::string& path, BootRecord& record) {
  std::string kernel_boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> kernel_boot_id;
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME | STATX_MNT_ID, &status) != 0) return generate_id();
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  const std::string inode = fmt::format("{}:{} {} {}.{}", status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                                        status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  const uint64_t directory_id = compute_hash(fmt::format("{} {} {}", kernel_boot_id, status.stx_mnt_id, inode));
  if (const std::optional<uint64_t> superblock_id = find_superblock_id(status)) {
    const auto hash_file_system = [&](uint64_t id) {
      return compute_hash(fmt::format("{} {} {} {}", kernel_boot_id, *superblock_id, inode, id));
    };
    if (record.file_system_hash == hash_file_system(record.directory_id)) record.directory_id = directory_id;
    record.file_system_hash = hash_file_system(directory_id);
  }
  return directory_id;
}

}  // namespace

BootHistory read_boot_history(const std::string& data_directory, uint64_t cluster_id, uint64_t disk_id) {
  struct stat status {};
  if (stat(data_directory.c_str(), &status) != 0) return {};
  const std::string prefix = fmt::format("{}{:016x}-", make_record_prefix(status.st_uid), cluster_id);
  BootHistory history;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm", error)) {
    const std::string name = "/" + entry.path().filename().string();
    if (!name.starts_with(prefix)) continue;
    const net::FileDescriptor file(shm_open(name.c_str(), O_RDONLY | O_NONBLOCK, 0));
    BootRecord record;
    if (!is_private_file(file, status.st_uid) || read(file.get_value(), &record, sizeof(record)) <= 0 ||
        record.disk_id != disk_id)
      continue;
    history.marks.push_back({record.boot_id, record.position});
    for (size_t index = 0; record.lost_tail_position != 0 && index < kShardCount; ++index) {
      if (!record.is_current[index]) history.truncated_shards.set(index);
    }
  }
  return history;
}

DiskIdentity::DiskIdentity(const Config& config, uint64_t cluster_id, uint64_t disk_id,
                           lifecycle::DataDirectory& directory, StopSignal& stop_signal)
    : directory_(directory),
      stop_signal_(stop_signal),
      record_(map_boot_record(config, cluster_id)),
      evidence_(*record_, update_directory_id(config.data_directory, *record_), disk_id, directory.get_log(0)),
      trusts_earlier_boots_(format::get_required_format(directory.get_manifest()) >= format::kFormat3) {
  if (!trusts_earlier_boots_) std::ranges::fill(record_->is_current, false);
}

void DiskIdentity::report_old_disk(const std::string& reason) {
  if (is_renewing_.exchange(true)) return;
  spdlog::error(
      "the disk is an old copy; each replica is kept until two others hold its data, and then rebuilt: reason={:?}",
      reason);
  lifecycle::renew_disk_id(directory_, generate_id(), [this] {
    stop_signal_.report_failure(absl::AbortedError("the node restarts under a new disk id"));
  });
}

}  // namespace tidemark::server
