#pragma once

#include <unistd.h>

#include <utility>

namespace tidemark::net {

// Owns a descriptor and closes it on destruction. A negative value means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) ::close(value_);
  }

  [[nodiscard]] int get_value() const { return value_; }
  [[nodiscard]] bool is_valid() const { return value_ >= 0; }

  // The caller takes ownership.
  [[nodiscard]] int release_value() { return std::exchange(value_, -1); }

 private:
  int value_ = -1;
};

}  // namespace tidemark::net
