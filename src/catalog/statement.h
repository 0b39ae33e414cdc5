#pragma once

#include <absl/status/status.h>

#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/scheduler.h"
#include "model/store_name.h"

namespace tidemark::catalog {

class RoleDescriptor;

// On what a statement that changes a role rests.
struct Authorization {
  bool is_delegated = false;  // The client's role is no superuser, or is the changed role.
  // Optional. Runs in each edit of the changed role, which may be missing, and yields that edit's error.
  std::function<absl::Status(const RoleDescriptor&)> check_role;
};

// The client's request behind a change. The catalog refuses the change if it would undo a later statement or write.
class Statement {
 public:
  virtual ~Statement() = default;

  [[nodiscard]] const Authorization& get_authorization() const { return authorization_; }
  void set_authorization(Authorization authorization) { authorization_ = std::move(authorization); }

  // The cluster time at which the client started it. Constant once known; nullopt until the node has a clock.
  virtual std::optional<ClockMicros> find_start_micros() = 0;

  // An upper bound on the version of a write that starts now, or nullopt if none is known.
  virtual std::optional<ClockMicros> find_present_version_micros() { return std::nullopt; }

  // The highest version that counts as concurrent: at most that of a request that starts `tolerance` after the
  // statement, whose start is `start_micros`.
  [[nodiscard]] ClockMicros compute_max_concurrent_micros(ClockMicros start_micros, Duration tolerance) const {
    return is_delayed() ? start_micros : advance_version(start_micros, tolerance);
  }

  [[nodiscard]] virtual Duration get_age() const = 0;

  // Whether it was already old when its execution began, so that nothing after its start counts as concurrent.
  [[nodiscard]] virtual bool is_delayed() const = 0;

  // False for a restore, whose definitions may have grown past the limit of a client's statement by assigned fields.
  [[nodiscard]] virtual bool is_size_limited() const { return true; }

  // Yields true if the store certainly has no acknowledged value with a version above `max_micros`.
  virtual void rule_out_store_writes(const StoreName& store_name, ClockMicros max_micros, Callback<bool> on_done) = 0;

 private:
  // A lower bound on the version of a request that starts `delay` after one with the version `version_micros`.
  [[nodiscard]] virtual ClockMicros advance_version(ClockMicros version_micros, Duration delay) const {
    return version_micros + delay / std::chrono::microseconds(1);
  }

  Authorization authorization_;
};

// Null for a change that takes effect whenever it runs.
using StatementPointer = std::shared_ptr<Statement>;

}  // namespace tidemark::catalog
