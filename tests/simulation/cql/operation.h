#pragma once

#include <algorithm>
#include <functional>

#include "simulation/cql/call.h"
#include "simulation/cql/model.h"

namespace tidemark::simulation::application {

// What one call does to one partition, and what its answer says about it.
struct Operation {
  enum class Kind : uint8_t { kRead, kPlainWrite, kConditionalWrite, kTruncation, kDrop };

  [[nodiscard]] bool removes_table_data() const { return kind == Kind::kTruncation || kind == Kind::kDrop; }
  [[nodiscard]] FieldSet get_written_fields() const {
    FieldSet fields = 0;
    for (const Edit& edit : edits) fields |= edit.get_written_fields();
    return fields;
  }
  [[nodiscard]] bool has_increment() const {
    return std::ranges::count(edits, Edit::Kind::kIncrement, &Edit::kind) > 0;
  }
  [[nodiscard]] bool conflicts_with(const Operation& other) const {
    return ((get_written_fields() & (other.get_written_fields() | other.read_fields)) |
            (other.get_written_fields() & read_fields)) != 0;
  }

  Kind kind{};
  const Call* call = nullptr;
  Outcome outcome = Outcome::kUnknown;
  // The outcome is unknown, but the reads after all recovery must see the write.
  bool is_committed = false;
  // A concurrent removal of the table's data may have discarded it, before it read anything.
  bool may_be_discarded = false;
  // A later plain write that started before its answer replaces all of it, so it may be acknowledged without being
  // logged.
  bool may_be_superseded = false;
  Edits edits;
  std::optional<Duration> ttl;
  bool may_lack_ttl = false;              // `ttl` is a default that has changed during the call.
  bool is_refutation = false;             // A conditional write that is checked as a read.
  std::optional<Duration> explicit_time;  // The simulated real time that its USING TIMESTAMP names.
  FieldSet read_fields = 0;  // Those that its conditions test, and the lists that it edits by index or value.
  // Whether the operation can have read this state. Null if it reads nothing, or only for `edits`.
  std::function<bool(const PartitionState&)> is_view_valid;
};

}  // namespace tidemark::simulation::application
