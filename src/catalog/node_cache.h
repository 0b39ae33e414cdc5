#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <string>
#include <string_view>

#include "base/mutex.h"
#include "catalog/cached_descriptors.h"
#include "catalog/descriptor_records.h"

namespace tidemark::catalog {

using DescriptorPointer = std::shared_ptr<const CachedDescriptor>;

// Replaces `output` with the key of a descriptor in the cache. The arguments are those of make_descriptor_key.
void write_cache_key(std::string& output, DescriptorKind kind, std::string_view partition, std::string_view table_name);
std::string make_cache_key(const RegisterKey& key);

// Holds the latest known revision of each recently read descriptor, once per node. Thread-safe. Each loop keeps its own
// small table of pointers in front of it, and learns through CachedDescriptor::is_superseded that one is obsolete.
class NodeCache {
 public:
  explicit NodeCache(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns nullptr if nothing is known. A superseded result states only the lowest acceptable revision; any other
  // result has the type that the key's kind names.
  DescriptorPointer find_descriptor(std::string_view cache_key) const;

  // Stores `descriptor` unless a later revision is known, in which case it marks `descriptor` as superseded. Evicts
  // the least recently stored or renewed descriptors beyond the size limit. `parent` is a descriptor that `descriptor`
  // retains, if any. Some time after that is superseded, `descriptor` is evicted too.
  void store_descriptor(const DescriptorPointer& descriptor, size_t size_bytes,
                        const CachedDescriptor* parent = nullptr);

  // Postpones the eviction of a descriptor that is in use.
  void renew_descriptor(std::string_view cache_key);

  // Records that `revision` exists, which supersedes earlier ones, including those that a read is about to store.
  void invalidate_descriptor(std::string cache_key, uint64_t revision);

  // Forgets every descriptor and revision, since a recovery may have ended their history.
  void clear_descriptors();

 private:
  struct Entry {
    DescriptorPointer descriptor;
    size_t size_bytes = 0;
    const CachedDescriptor* parent = nullptr;
  };
  using Entries = std::list<Entry>;

  void replace_entry(const DescriptorPointer& descriptor, size_t size_bytes, bool replaces_equal_revision,
                     const CachedDescriptor* parent = nullptr);
  void release_superseded_parents() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void erase_entry(Entries::iterator entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t max_bytes_;
  mutable Mutex mutex_;
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t erased_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // Since release_superseded_parents.
  Entries entries_ ABSL_GUARDED_BY(mutex_);          // In eviction order.
  absl::flat_hash_map<std::string_view, Entries::iterator, std::hash<std::string_view>, std::equal_to<>> index_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::catalog
