#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark::cli {

struct StoredObject {
  std::string contents;
  std::string version;  // The ETag.
};

// The version of an object that does not exist.
inline constexpr std::string_view kAbsentVersion;

// A strongly consistent store of objects under one prefix. Thread-safe; all methods block.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Returns NotFound if the object is missing.
  virtual absl::StatusOr<StoredObject> get_object(const std::string& name) = 0;

  // Returns the new version, or Aborted unless the object has `expected_version`.
  virtual absl::StatusOr<std::string> put_object(const std::string& name, std::string_view contents,
                                                 std::optional<std::string_view> expected_version) = 0;

  // Succeeds if the object is missing.
  virtual absl::Status delete_object(const std::string& name) = 0;

  // Returns what follows `prefix` in each name that starts with it, up to and including the next slash.
  virtual absl::StatusOr<std::vector<std::string>> list_objects(const std::string& prefix) = 0;
};

}  // namespace tidemark::cli
