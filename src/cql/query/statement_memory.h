#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

namespace tidemark::cql {

// The limits that follow from a node's memory (docs/memory.md). The defaults are their largest values.
struct StatementLimits {
  // Of the cells that a SELECT reads of one row, or that one request writes, as get_cell_cost counts them.
  size_t max_row_bytes = size_t{56} << 20;
  // Of a result without paging, and of the intermediate values of one row or statement.
  size_t max_result_bytes = size_t{128} << 20;
  // Of the rows and results that all running statements hold.
  size_t max_reserved_bytes = size_t{1} << 30;

  // Of a statement or JSON document. Each token becomes a term of about this size.
  [[nodiscard]] size_t get_max_token_count() const { return max_row_bytes / 112; }
};

inline constexpr size_t kUncountedStatementBytes = size_t{64} << 10;

// Counts what the running statements of a node hold beyond the size of their requests. Thread-safe.
struct StatementMemory {
  const StatementLimits limits{};
  const size_t uncounted_bytes = kUncountedStatementBytes;  // A reservation up to this size counts as empty.
  alignas(64) std::atomic<size_t> reserved_bytes = 0;
  // While that pool is full, tenants that hold at most half of its limit use this one, which has half the limit.
  std::atomic<size_t> fallback_bytes = 0;
};

class MemoryOwner {
 public:
  virtual ~MemoryOwner() = default;

  // Returns what the owner's tenant holds of `memory`, or null if it has no tenant.
  [[nodiscard]] virtual std::shared_ptr<std::atomic<size_t>> get_tenant_bytes(const StatementMemory& /*memory*/) const {
    return nullptr;
  }
};

// One statement's part of a StatementMemory, which must outlive it. Used by one thread at a time.
class MemoryReservation {
 public:
  // `owner` must be valid whenever the reservation grows. Without one, it has no access to the fallback pool.
  explicit MemoryReservation(StatementMemory& memory, const MemoryOwner* owner = nullptr)
      : memory_(memory), owner_(owner) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { release_bytes(); }

  // Returns false, having changed nothing, if the reservation would grow while the others have reached the limit. The
  // caller then frees what it holds before it waits, so that statements never wait for each other in a cycle.
  [[nodiscard]] bool try_resize(size_t size_bytes) {
    if (size_bytes <= std::max(memory_.uncounted_bytes, get_size_bytes())) {
      force_resize(size_bytes);
      return true;
    }
    const size_t max_bytes = memory_.limits.max_reserved_bytes;
    const size_t added_bytes = size_bytes - get_size_bytes();
    select_tenant();
    if (!try_add_bytes(memory_.reserved_bytes, reserved_bytes_, added_bytes, max_bytes) &&
        (tenant_bytes_ == nullptr || *tenant_bytes_ + added_bytes > max_bytes / 2 ||
         !try_add_bytes(memory_.fallback_bytes, fallback_bytes_, added_bytes, max_bytes / 2))) {
      return false;
    }
    if (tenant_bytes_ != nullptr) *tenant_bytes_ += added_bytes;
    return true;
  }

  // Ignores the limit. For memory that is already allocated.
  void force_resize(size_t size_bytes) {
    if (size_bytes <= memory_.uncounted_bytes) size_bytes = 0;
    if (size_bytes == get_size_bytes()) return;
    select_tenant();
    if (tenant_bytes_ != nullptr) *tenant_bytes_ += size_bytes - get_size_bytes();
    const size_t fallback_bytes = std::min(fallback_bytes_, size_bytes);
    const size_t reserved_bytes = size_bytes - fallback_bytes;
    memory_.fallback_bytes += fallback_bytes - std::exchange(fallback_bytes_, fallback_bytes);
    memory_.reserved_bytes += reserved_bytes - std::exchange(reserved_bytes_, reserved_bytes);
  }

  void release_bytes() { force_resize(0); }

 private:
  static bool try_add_bytes(std::atomic<size_t>& pool_bytes, size_t& own_bytes, size_t added_bytes, size_t max_bytes) {
    size_t total_bytes = pool_bytes.load(std::memory_order_relaxed);
    do {
      if (total_bytes - own_bytes >= max_bytes) return false;
    } while (!pool_bytes.compare_exchange_weak(total_bytes, total_bytes + added_bytes));
    own_bytes += added_bytes;
    return true;
  }

  [[nodiscard]] size_t get_size_bytes() const { return reserved_bytes_ + fallback_bytes_; }

  void select_tenant() {
    if (get_size_bytes() == 0 && owner_ != nullptr) tenant_bytes_ = owner_->get_tenant_bytes(memory_);
  }

  StatementMemory& memory_;
  const MemoryOwner* owner_;
  std::shared_ptr<std::atomic<size_t>> tenant_bytes_;
  size_t reserved_bytes_ = 0;
  size_t fallback_bytes_ = 0;
};

}  // namespace tidemark::cql
