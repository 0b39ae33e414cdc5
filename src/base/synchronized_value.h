#pragma once

#include <utility>

#include "base/mutex.h"

namespace tidemark {

// A value that threads read and replace as a whole.
template <typename Value>
class SynchronizedValue {
 public:
  explicit SynchronizedValue(Value value = {}) : value_(std::move(value)) {}

  [[nodiscard]] Value get_value() const {
    const MutexLock lock(mutex_);
    return value_;
  }

  void set_value(Value value) {
    const MutexLock lock(mutex_);
    std::swap(value_, value);
  }

 private:
  mutable Mutex mutex_;
  Value value_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark
