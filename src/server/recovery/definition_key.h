// In CopyCatalogs, a definition copy without types and attributes stands for the last preceding one with its key.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "catalog/definition_copy.pb.h"

namespace tidemark::server {

using DefinitionKey = std::tuple<uint64_t, uint64_t, std::string>;

inline DefinitionKey get_definition_key(const catalog::DefinitionCopy& definition) {
  return {definition.object_id(), definition.revision(), definition.subject()};
}

}  // namespace tidemark::server
