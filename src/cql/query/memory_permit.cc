#include "cql/query/memory_permit.h"

#include <algorithm>
#include <utility>

namespace tidemark::cql {
namespace {

bool try_add_bytes(std::atomic<size_t>& pool_bytes, size_t& own_bytes, size_t added_bytes, size_t max_bytes) {
  size_t total_bytes = pool_bytes.load();
  do {
    if (total_bytes - own_bytes >= max_bytes) return false;
  } while (!pool_bytes.compare_exchange_weak(total_bytes, total_bytes + added_bytes));
  own_bytes += added_bytes;
  return true;
}

}  // namespace

NodeMemory::NodeMemory(const StatementLimits& statement_limits) : limits(statement_limits) {
  for (MemoryBudget& budget : budgets_) budget.max_bytes = limits.max_reserved_bytes;
}

void NodeMemory::notify_on_release(Task listener) {
  const MutexLock lock(mutex_);
  listeners_.push_back(std::move(listener));
  has_listeners_ = true;
}

void NodeMemory::notify_listeners() {
  if (!has_listeners_) return;
  MutexLock lock(mutex_);
  has_listeners_ = false;
  std::vector<Task> listeners = std::exchange(listeners_, {});
  lock.unlock();
  for (Task& listener : listeners) listener();
}

bool MemoryPermit::try_resize(MemoryUse use, size_t size_bytes) {
  MemoryBudget& budget = memory_.get_budget(use);
  if (size_bytes <= std::max(budget.uncounted_bytes, get_size_bytes(use))) {
    force_resize(use, size_bytes);
    return true;
  }
  Part& part = get_part(use);
  const size_t added_bytes = size_bytes - part.get_size_bytes();
  std::atomic<size_t>* const tenant_bytes =
      holdings_->tenant != nullptr ? &(*holdings_->tenant)[get_budget_index(use)] : nullptr;
  if (!try_add_bytes(budget.reserved_bytes, part.reserved_bytes, added_bytes, budget.max_bytes) &&
      (!budget.has_fallback || tenant_bytes == nullptr || *tenant_bytes + added_bytes > budget.max_bytes / 2 ||
       !try_add_bytes(budget.fallback_bytes, part.fallback_bytes, added_bytes, budget.max_bytes / 2))) {
    return false;
  }
  if (tenant_bytes != nullptr) *tenant_bytes += added_bytes;
  return true;
}

void MemoryPermit::force_resize(MemoryUse use, size_t size_bytes) {
  MemoryBudget& budget = memory_.get_budget(use);
  if (size_bytes <= budget.uncounted_bytes) size_bytes = 0;
  const size_t old_bytes = get_size_bytes(use);
  if (size_bytes == old_bytes) return;
  Part& part = get_part(use);
  if (holdings_->tenant != nullptr) (*holdings_->tenant)[get_budget_index(use)] += size_bytes - old_bytes;
  const size_t fallback_bytes = std::min(part.fallback_bytes, size_bytes);
  const size_t reserved_bytes = size_bytes - fallback_bytes;
  budget.fallback_bytes += fallback_bytes - std::exchange(part.fallback_bytes, fallback_bytes);
  budget.reserved_bytes += reserved_bytes - std::exchange(part.reserved_bytes, reserved_bytes);
  if (size_bytes < old_bytes && use != MemoryUse::kResponses) memory_.notify_listeners();
}

void MemoryPermit::release_all() {
  if (holdings_ == nullptr) return;
  for (size_t index = 0; index < holdings_->parts.size(); ++index) release_bytes(static_cast<MemoryUse>(index));
}

size_t MemoryPermit::get_size_bytes(MemoryUse use) const {
  return holdings_ != nullptr ? holdings_->parts[static_cast<size_t>(use)].get_size_bytes() : 0;
}

// The tenant of a superuser's connection changes, so an empty permit takes the current one.
MemoryPermit::Part& MemoryPermit::get_part(MemoryUse use) {
  if (holdings_ == nullptr) holdings_ = std::make_unique<Holdings>();
  const auto is_empty = [](const Part& part) { return part.get_size_bytes() == 0; };
  if (owner_ != nullptr && std::ranges::all_of(holdings_->parts, is_empty))
    holdings_->tenant = owner_->get_tenant_memory();
  return holdings_->parts[static_cast<size_t>(use)];
}

}  // namespace tidemark::cql
