#include "base/object_cache.h"

#include <new>
#include <utility>

namespace tidemark {
namespace {

constexpr size_t kMaxBinBytes = size_t{128} << 10;
constexpr size_t kMaxBinObjectCount = 512;

}  // namespace

ObjectCache::Storage::Storage(ObjectCache& cache) : cache_(cache) {
  for (size_t size_bytes = kMinObjectBytes; size_bytes <= kMaxObjectBytes; size_bytes = round_up_size(size_bytes + 1)) {
    std::vector<void*>& stack = stacks_.emplace_back(std::min(kMaxBinObjectCount, kMaxBinBytes / size_bytes));
    cache.get_bin(size_bytes) = {stack.data(), stack.data(), stack.data() + stack.size()};
  }
}

ObjectCache::Storage::~Storage() {
  for (const Bin& bin : std::exchange(cache_.bins_, {})) {
    for (void** object = bin.bottom; object != bin.top; ++object) operator delete(*object);
  }
}

}  // namespace tidemark
