#pragma once

#include <absl/status/status.h>
#include <absl/strings/cord.h>

#include <cstdint>
#include <string>

namespace tidemark::catalog {

inline constexpr const char* kKeyspaceIdPayloadUrl = "tidemark/keyspace_id";

// Adds the id of the keyspace that lacks the table to `error`, the NotFound of a table's load.
inline absl::Status attach_keyspace_id(absl::Status error, uint64_t keyspace_id) {
  error.SetPayload(kKeyspaceIdPayloadUrl, absl::Cord(std::to_string(keyspace_id)));
  return error;
}

inline bool has_keyspace_id(const absl::Status& error, uint64_t keyspace_id) {
  return error.GetPayload(kKeyspaceIdPayloadUrl) == absl::Cord(std::to_string(keyspace_id));
}

}  // namespace tidemark::catalog
