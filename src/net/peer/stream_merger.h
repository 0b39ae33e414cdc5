#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace tidemark::net {

// Restores a byte stream from overlapping, duplicated and reordered pieces, so that each byte is delivered once and in
// order.
class StreamMerger {
 public:
  // Pieces beyond a gap are dropped once this many bytes are buffered.
  static constexpr size_t kMaxBufferedBytes = size_t{4} << 20;

  // `bytes` begin at `offset` of the stream. Calls `deliver_bytes` for whatever has become contiguous.
  void add_piece(uint64_t offset, std::string_view bytes, absl::FunctionRef<void(std::string_view)> deliver_bytes);

  [[nodiscard]] uint64_t get_delivered_offset() const { return delivered_offset_; }

 private:
  uint64_t delivered_offset_ = 0;
  std::map<uint64_t, std::string> early_pieces_;
  size_t buffered_bytes_ = 0;
};

}  // namespace tidemark::net
