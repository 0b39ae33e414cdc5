#include "backup/compression.h"

#include <fmt/format.h>
#include <zstd.h>

#include <memory>

#include "base/check.h"

namespace tidemark::backup {
namespace {

constexpr int kCompressionLevel = 1;

}  // namespace

std::string compress_bytes(const std::string& bytes) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size_bytes = ZSTD_compress2(context.get(), frame.data(), frame.size(), bytes.data(), bytes.size());
  TIDEMARK_CHECK(ZSTD_isError(size_bytes) == 0, "cannot compress {} bytes: {}", bytes.size(),
                 ZSTD_getErrorName(size_bytes));
  frame.resize(size_bytes);
  return frame;
}

absl::StatusOr<std::string> decompress_bytes(const std::string& frame) {
  // The error values of this function exceed the limit too.
  const uint64_t size_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size_bytes <= kMaxBlockBytes) {
    std::string bytes(size_bytes, '\0');
    if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) == size_bytes) return bytes;
  }
  return absl::InvalidArgumentError(fmt::format("the block of {} bytes is not a valid zstd frame", frame.size()));
}

}  // namespace tidemark::backup
