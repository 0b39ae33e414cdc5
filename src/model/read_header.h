#pragma once

#include <optional>
#include <string_view>

#include "model/store_name.h"

namespace tidemark {

// The leading fields of an encoded ReadRequest.
struct ReadHeader {
  StoreName store_name;
  std::optional<std::string_view> partition_key;
};

// Returns nullopt if `request` is too short. Does not validate the other fields.
std::optional<ReadHeader> read_request_header(std::string_view request);

}  // namespace tidemark
