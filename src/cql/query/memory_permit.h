#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "base/scheduler.h"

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

// What a request or connection holds beyond the bytes that AdmissionControl counts. Each use has its own budget, so
// that a request which waits for one holds none of it.
enum class MemoryUse : uint8_t {
  kResults,        // Rows, keys and filters.
  kState,          // Mutations and query states for which AdmissionControl had no room.
  kDefinitions,    // Of tables and keyspaces, also after the catalog cache evicts them.
  kSchemaChanges,  // Their copies of keyspace descriptors.
  kListings,       // Of the schema or the roles.
  kResponses,      // Those that have not been written to a socket.
  kStaleIds,       // Prepared ids that were refused on a connection and have not been prepared on it since.
  kTypes,          // Those that a request has compiled. They share the budget of kResults.
};
inline constexpr size_t kMemoryBudgetCount = static_cast<size_t>(MemoryUse::kTypes);

constexpr size_t get_budget_index(MemoryUse use) {
  return static_cast<size_t>(use == MemoryUse::kTypes ? MemoryUse::kResults : use);
}

struct MemoryBudget {
  size_t max_bytes = 0;
  size_t uncounted_bytes = kUncountedStatementBytes;  // A permit holds up to this much without a count.
  // While the budget is full, tenants that hold at most half as much use a fallback of half its size.
  bool has_fallback = true;
  alignas(64) std::atomic<size_t> reserved_bytes = 0;
  std::atomic<size_t> fallback_bytes = 0;
};

// What one tenant holds of each budget.
using TenantMemory = std::array<std::atomic<size_t>, kMemoryBudgetCount>;

// The budgets of a node. Thread-safe once they are set.
class NodeMemory {
 public:
  // Gives each budget the size limits.max_reserved_bytes.
  explicit NodeMemory(const StatementLimits& statement_limits = {});

  MemoryBudget& get_budget(MemoryUse use) { return budgets_[get_budget_index(use)]; }

  // Runs `listener` once, on the thread that next releases memory for which a request can wait.
  void notify_on_release(Task listener);

  const StatementLimits limits;

 private:
  friend class MemoryPermit;

  void notify_listeners();

  std::array<MemoryBudget, kMemoryBudgetCount> budgets_;
  std::atomic<bool> has_listeners_ = false;
  Mutex mutex_;
  std::vector<Task> listeners_ ABSL_GUARDED_BY(mutex_);
};

class MemoryOwner {
 public:
  virtual ~MemoryOwner() = default;

  // Returns null if the owner has no tenant.
  [[nodiscard]] virtual std::shared_ptr<TenantMemory> get_tenant_memory() const { return nullptr; }
};

// One holder's part of the budgets of its tenant and its node, until its destruction. Used by one thread at a time.
class MemoryPermit {
 public:
  // `memory` must outlive the permit, and `owner` must be valid whenever it grows. Without a tenant, it has no
  // fallback.
  explicit MemoryPermit(NodeMemory& memory, const MemoryOwner* owner = nullptr) : memory_(memory), owner_(owner) {}
  MemoryPermit(const MemoryPermit&) = delete;
  MemoryPermit& operator=(const MemoryPermit&) = delete;
  ~MemoryPermit() { release_all(); }

  // Returns false, having changed nothing, if the permit would grow while the others have filled the budget. The caller
  // then frees what it holds before it waits, so that statements never wait for each other in a cycle.
  [[nodiscard]] bool try_resize(MemoryUse use, size_t size_bytes);
  // Ignores the limit. For memory that is already allocated.
  void force_resize(MemoryUse use, size_t size_bytes);

  void release_bytes(MemoryUse use) { force_resize(use, 0); }
  void release_all();

 private:
  struct Part {
    [[nodiscard]] size_t get_size_bytes() const { return reserved_bytes + fallback_bytes; }

    size_t reserved_bytes = 0;
    size_t fallback_bytes = 0;
  };
  // Allocated on first use, which most requests never reach.
  struct Holdings {
    std::shared_ptr<TenantMemory> tenant;
    std::array<Part, kMemoryBudgetCount + 1> parts;
  };

  [[nodiscard]] size_t get_size_bytes(MemoryUse use) const;
  Part& get_part(MemoryUse use);

  NodeMemory& memory_;
  const MemoryOwner* owner_;
  std::unique_ptr<Holdings> holdings_;
};

}  // namespace tidemark::cql
