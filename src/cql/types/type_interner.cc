#include "cql/types/type_interner.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <tuple>
#include <unordered_map>

#include "base/mutex.h"

namespace tidemark::cql {
namespace {

auto get_own_members(const Type& type) {
  return std::tie(type.kind, type.is_frozen, type.keyspace, type.name, type.field_names, type.type_id);
}

bool is_identical(const TypePtr& left, const TypePtr& right) {
  return left == right || (get_own_members(*left) == get_own_members(*right) &&
                           std::ranges::equal(left->parameters, right->parameters, is_identical));
}

class TypeInterner {
 public:
  TypePtr intern_type(const TypePtr& type) {
    const size_t hash = absl::Hash<decltype(get_own_members(*type))>()(get_own_members(*type));
    const MutexLock lock(mutex_);
    for (auto [entry, end] = types_.equal_range(hash); entry != end; ++entry) {
      if (TypePtr known = entry->second.lock(); known != nullptr && is_identical(known, type)) return known;
    }
    if (types_.size() > 2 * live_count_) {
      std::erase_if(types_, [](const auto& entry) { return entry.second.expired(); });
      live_count_ = types_.size();
    }
    types_.emplace(hash, type);
    return type;
  }

 private:
  Mutex mutex_;
  std::unordered_multimap<size_t, std::weak_ptr<const Type>> types_ ABSL_GUARDED_BY(mutex_);  // By hash.
  size_t live_count_ ABSL_GUARDED_BY(mutex_) = 0;  // After the last removal of expired entries.
};

}  // namespace

TypePtr intern_user_type(TypePtr type) {
  static auto* const kInterner = new TypeInterner;
  return type->kind == TypeKind::kUserType ? kInterner->intern_type(type) : std::move(type);
}

}  // namespace tidemark::cql
