#pragma once

#include <deque>

#include "simulation/cql/operation.h"

namespace tidemark::simulation::application {

// A property of the schema or of a role, which one statement at a time changes.
class CatalogFlag {
 public:
  explicit CatalogFlag(bool value) : periods_{{Duration{}, value}} {}

  // Pass nullopt when a change begins, and the new value when it has been acknowledged.
  void set_value(Duration time, std::optional<bool> value) { periods_.emplace_back(time, value); }
  [[nodiscard]] std::optional<bool> get_value() const { return periods_.back().second; }
  // Whether the flag can have had `value` at some time between `start_time` and `end_time`.
  [[nodiscard]] bool may_have_value(bool value, Duration start_time, Duration end_time) const;
  [[nodiscard]] std::string describe_periods() const;

 private:
  std::vector<std::pair<Duration, std::optional<bool>>> periods_;  // With their start times.
};

struct Keyspace {
  std::string name;
  // The permissions of the tenant's role.
  CatalogFlag may_select{true};
  CatalogFlag may_modify{true};
  bool is_changing = false;
};

inline constexpr std::chrono::seconds kDefaultTtl{3};

struct Table {
  [[nodiscard]] std::string get_qualified_name() const { return keyspace.name + "." + name; }

  Keyspace& keyspace;
  std::string name;
  bool has_counters = false;
  bool is_in_backfill_mode = false;
  bool has_static_columns = false;
  CatalogFlag exists{true};
  CatalogFlag has_added_column{false};
  CatalogFlag has_default_ttl{false};  // Of kDefaultTtl.
  CatalogFlag has_indexes{false};      // On `a` and on `l`.
  bool is_changing = false;
  std::vector<const Call*> schema_calls;
};

struct Partition {
  Table& table;
  int key = 0;
};

// A call with its meaning in the model.
struct Record {
  // The call succeeds only while `flag` is set, and may get `error_code` only while it is not.
  struct Requirement {
    const CatalogFlag* flag = nullptr;
    cql::ErrorCode error_code{};
  };
  // The call's effect on one partition, or on all partitions of `table` if that is null.
  struct Part {
    Table* table = nullptr;
    const Partition* partition = nullptr;
    Operation operation;
  };

  Call call;
  std::vector<Part> parts;
  std::vector<Requirement> requirements;
  std::vector<int> selected_rows;  // By a page, in the order of its result.
  bool changes_catalog = false;
  const Table* changed_table = nullptr;  // By a schema statement.
};

// All that the clients of one run have sent and received. Elements keep their addresses.
struct History {
  std::deque<Keyspace> keyspaces;
  std::deque<Table> tables;
  std::deque<Partition> partitions;
  std::deque<Record> records;
};

}  // namespace tidemark::simulation::application
