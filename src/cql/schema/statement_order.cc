#include "cql/schema/statement_order.h"

#include <algorithm>

#include "catalog/statement_times.h"
#include "clock/epoch_planner.h"

namespace tidemark::cql {
namespace {

// About the time that a timely statement takes to be decided on the reference WAN.
constexpr Duration kMaxTimelyAge = std::chrono::milliseconds(250);

class ClientStatement final : public catalog::Statement {
 public:
  explicit ClientStatement(const SchemaOperation& operation)
      : database_(operation.database),
        start_time_(database_.get_hardware_time() - operation.age),
        version_micros_(operation.start_micros),
        is_delayed_(operation.age > kMaxTimelyAge),
        start_micros_(compute_start_micros()) {}

  std::optional<ClockMicros> find_start_micros() override {
    if (!start_micros_) start_micros_ = compute_start_micros();
    return start_micros_;
  }

  std::optional<ClockMicros> find_present_version_micros() override {
    const clock::ClockReference reference = database_.read_clock_reference();
    const auto latest_micros = static_cast<ClockMicros>(reference.latest / std::chrono::microseconds(1));
    const std::optional<clock::AssignedVersion> assigned = database_.assign_version({reference.time, latest_micros}, 0);
    return assigned && assigned->is_dated ? std::optional(assigned->version.clock_micros) : std::nullopt;
  }

  [[nodiscard]] Duration get_age() const override { return database_.get_hardware_time() - start_time_; }
  [[nodiscard]] bool is_delayed() const override { return is_delayed_; }

  void rule_out_store_writes(const StoreName& store_name, ClockMicros max_micros, Callback<bool> on_done) override {
    database_.rule_out_store_writes(store_name, max_micros, std::move(on_done));
  }

 private:
  [[nodiscard]] ClockMicros advance_version(ClockMicros version_micros, Duration delay) const override {
    return clock::advance_version(database_.read_clock_reference().schedule, version_micros, delay);
  }

  // The version is missing if the node had no clock, and too early if the client's clock is behind.
  [[nodiscard]] std::optional<ClockMicros> compute_start_micros() const {
    const std::optional<ClockMicros> now_micros = database_.read_clock();
    if (!now_micros) return version_micros_ == 0 ? std::nullopt : std::optional(version_micros_);
    return std::max<ClockMicros>(version_micros_, *now_micros - get_age() / std::chrono::microseconds(1));
  }

  coordination::Database& database_;
  const MonotonicTime start_time_;
  const ClockMicros version_micros_;
  const bool is_delayed_;
  std::optional<ClockMicros> start_micros_;
};

}  // namespace

catalog::StatementPointer make_catalog_statement(const SchemaOperation& operation) {
  return std::make_shared<ClientStatement>(operation);
}

absl::Status check_keyspace_order(const SchemaOperation& operation, const catalog::KeyspaceDescriptor& keyspace) {
  const catalog::StatementTimes times =
      catalog::complete_statement_times(keyspace.statement_times(), keyspace.change_micros());
  return catalog::check_statement_order(operation.catalog_statement, times.creation_micros());
}

}  // namespace tidemark::cql
