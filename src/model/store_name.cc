#include "model/store_name.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <vector>

#include "model/big_endian.h"

namespace tidemark {

void append_store_name(std::string& output, const StoreName& name) {
  struct [[gnu::packed]] Encoding {
    uint64_t table_id;
    uint32_t generation;
    StoreFormat format;
  };
  static_assert(sizeof(Encoding) == kStoreNameBytes);
  append_fixed(output, Encoding{swap_bytes(name.table_id), swap_bytes(name.generation), name.format});
}

StoreName read_store_name(ByteReader& reader) {
  return {.table_id = read_big_endian<uint64_t>(reader),
          .generation = read_big_endian<uint32_t>(reader),
          .format = reader.read_fixed<StoreFormat>()};
}

std::string format_store_name(const StoreName& name) {
  return fmt::format("{:016x}-g{}-f{}", name.table_id, name.generation, name.format);
}

absl::StatusOr<StoreName> parse_store_name(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("-"));
  StoreName name;
  uint32_t format = 0;
  if (parts.size() == 3 && !parts[1].empty() && !parts[2].empty() && absl::SimpleHexAtoi(parts[0], &name.table_id) &&
      absl::SimpleAtoi(parts[1].substr(1), &name.generation) && absl::SimpleAtoi(parts[2].substr(1), &format)) {
    name.format = static_cast<StoreFormat>(format);
    if (format_store_name(name) == text) return name;
  }
  return absl::InvalidArgumentError(fmt::format("'{}' is not a store name such as 00000000000004d2-g2-f1", text));
}

}  // namespace tidemark
