#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

namespace tidemark::cli {

// Frames the contents of objects, and encrypts them if it has a key (docs/formats/objects.md). Thread-safe.
class ObjectCodec {
 public:
  ObjectCodec() = default;

  // The file holds 64 hexadecimal digits.
  static absl::StatusOr<ObjectCodec> load_key_file(const std::string& path);

  // No two results are equal, so each write gives its object a new ETag.
  [[nodiscard]] std::string encode_object(const std::string& name, std::string payload) const;

  // Returns FailedPrecondition for a missing, needless or different key, and DataLoss for an object that is damaged or
  // was encrypted under another name. The message is a predicate, for the object's path to precede.
  [[nodiscard]] absl::StatusOr<std::string> decode_object(const std::string& name, std::string_view contents) const;

 private:
  std::string key_;  // Empty: no encryption.
  std::string key_id_;
};

}  // namespace tidemark::cli
