#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "cli/s3/object_store.h"

namespace tidemark::cli {

// As in S3, equal contents have equal versions.
class MemoryObjectStore final : public ObjectStore {
 public:
  absl::StatusOr<StoredObject> get_object(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    if (!objects.contains(name)) return absl::NotFoundError(name);
    return StoredObject{objects.at(name), get_version(name)};
  }

  absl::StatusOr<std::string> put_object(const std::string& name, std::string_view contents,
                                         std::optional<std::string_view> expected_version) override {
    const std::lock_guard lock(mutex_);
    const auto apply_write = [this, name, contents = std::string(contents),
                              version = std::optional<std::string>(expected_version)] {
      if (checks_conditions && version && *version != get_version(name)) return false;
      objects[name] = contents;
      return true;
    };
    if (!delayed_suffix.empty() && name.ends_with(delayed_suffix)) {
      delayed_write = apply_write;
      delayed_suffix.clear();
      return absl::UnavailableError("timeout");
    }
    if (!apply_write()) return absl::AbortedError(name);
    return get_version(name);
  }

  absl::Status delete_object(const std::string& name) override {
    const std::lock_guard lock(mutex_);
    objects.erase(name);
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<std::string>> list_objects(const std::string& prefix) override {
    const std::lock_guard lock(mutex_);
    std::set<std::string> names;
    for (const auto& [name, contents] : objects) {
      if (!name.starts_with(prefix)) continue;
      const size_t slash_index = name.find('/', prefix.size());
      names.insert(name.substr(0, std::min(slash_index, name.size()) + 1).substr(prefix.size()));
    }
    return std::vector(names.begin(), names.end());
  }

  std::map<std::string, std::string> objects;
  bool checks_conditions = true;
  // The next write to a name with this suffix times out. delayed_write then applies it, and returns whether it could.
  std::string delayed_suffix;
  std::function<bool()> delayed_write;

 private:
  [[nodiscard]] std::string get_version(const std::string& name) const {
    return objects.contains(name) ? std::to_string(std::hash<std::string>()(objects.at(name))) : "";
  }

  std::mutex mutex_;
};

}  // namespace tidemark::cli
