#include "simulation/cql/catalog_changes.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;

// The bcrypt hash of kPassword, at the lowest cost.
constexpr const char* kPasswordHash = "$2b$04$abcdefghijklmnopqrstuughE8Ev8uGFaUgY2cNEySvxngrb/Jzdm";
// Longer than any tolerance, so that a failed statement must not undo those that follow its repetition.
constexpr Duration kRepetitionDelay = 1600ms;

struct Change {
  std::string text;
  Table* table = nullptr;
  std::optional<Operation::Kind> removal_kind;
  std::vector<std::pair<CatalogFlag*, bool>> flag_values;
  std::vector<Table*> other_tables;  // Also removed, by DROP KEYSPACE.
};

Record& add_record(Workload& workload, const Change& change) {
  Record& record = workload.history.records.emplace_back();
  record.call.request.statements = {{change.text}};
  record.changes_catalog = true;
  if (change.table == nullptr) return record;
  record.changed_table = change.table;
  std::vector<Table*> tables = change.other_tables;
  tables.push_back(change.table);
  for (Table* table : tables) {
    table->schema_calls.push_back(&record.call);
    if (!change.removal_kind) continue;
    record.parts.push_back({table, nullptr, {.kind = *change.removal_kind}});
    for (int row = 0; row <= kStaticRow; ++row)
      record.parts.back().operation.edits.push_back({Edit::Kind::kDeleteRow, row});
  }
  return record;
}

void repeat_until_success(Workload& workload, const Change& change, const std::function<void()>& on_done) {
  for (const auto& [flag, value] : change.flag_values) {
    if (flag->get_value() == !value) flag->set_value(workload.simulator.get_time(), std::nullopt);
  }
  workload.wait_for_connection(
      workload.get_administrator(), workload.draw_node_id(), [=, &workload](const auto& connection) {
        Record& record = add_record(workload, change);
        workload.start_call(workload.get_administrator(), connection, record, [=, &workload, &record] {
          if (record.call.find_result() == nullptr)
            return workload.run_later(kRepetitionDelay,
                                      [=, &workload] { repeat_until_success(workload, change, on_done); });
          for (const auto& [flag, value] : change.flag_values) flag->set_value(workload.simulator.get_time(), value);
          on_done();
        });
      });
}

void remove_and_restore(Workload& workload, const Change& removal, const Change& restoration, bool& is_changing,
                        const std::function<void()>& on_removed) {
  is_changing = true;
  repeat_until_success(workload, removal, [=, &workload, &is_changing] {
    const Duration delay = workload.simulator.draw_duration({}, workload.simulator.draw_chance(0.5) ? 1s : 0s);
    const bool reports_restoration = workload.simulator.draw_chance(0.5);
    workload.run_later(delay, [=, &workload, &is_changing] {
      repeat_until_success(workload, restoration, [=, &is_changing] {
        is_changing = false;
        if (reports_restoration) on_removed();
      });
    });
    if (!reports_restoration) on_removed();
  });
}

Change make_creation(Table& table) {
  return {
      fmt::format("CREATE TABLE IF NOT EXISTS {} (k int, c int, {}{}, PRIMARY KEY (k, c)){}",
                  table.get_qualified_name(), table.has_counters ? "a counter, b counter" : "a int, b int, l list<int>",
                  table.has_static_columns ? ", sa int static, sb int static, sl list<int> static" : "",
                  table.is_in_backfill_mode ? " WITH tombstone_gc = {'mode': 'disabled'}" : ""),
      &table,
      std::nullopt,
      {{&table.exists, true}}};
}

// The flag is set by the last creation, and cleared by the first drop.
std::vector<Change> make_index_changes(Table& table, bool is_creation) {
  std::vector<Change> changes;
  for (const char* column_name : {"a", "l"}) {
    const std::string name = table.get_qualified_name();
    changes.push_back({is_creation ? fmt::format("CREATE INDEX IF NOT EXISTS ON {} ({})", name, column_name)
                                   : fmt::format("DROP INDEX IF EXISTS {}_{}_idx", name, column_name),
                       &table});
  }
  (is_creation ? changes.back() : changes.front()).flag_values = {{&table.has_indexes, is_creation}};
  return changes;
}

void run_in_sequence(Workload& workload, const std::vector<Change>& changes, const std::function<void()>& on_done,
                     size_t index = 0) {
  if (index == changes.size()) return on_done();
  repeat_until_success(workload, changes[index],
                       [=, &workload] { run_in_sequence(workload, changes, on_done, index + 1); });
}

Change make_role_creation(const Workload& workload) {
  return {fmt::format("CREATE ROLE IF NOT EXISTS {} WITH HASHED PASSWORD = '{}' AND LOGIN = true", workload.tenant_name,
                      kPasswordHash)};
}

Change make_grant(const Workload& workload, Keyspace& keyspace) {
  return {.text = fmt::format("GRANT ALL ON KEYSPACE {} TO {}", keyspace.name, workload.tenant_name),
          .flag_values = {{&keyspace.may_select, true}, {&keyspace.may_modify, true}}};
}

void recreate_keyspace(Workload& workload, Keyspace& keyspace, const std::function<void()>& on_done) {
  const bool has_roles = workload.features.contains(Feature::kRoles);
  Change drop{.text = "DROP KEYSPACE IF EXISTS " + keyspace.name, .removal_kind = Operation::Kind::kDrop};
  if (has_roles) drop.flag_values = {{&keyspace.may_select, false}, {&keyspace.may_modify, false}};
  std::vector<Change> changes{{}, {"CREATE KEYSPACE IF NOT EXISTS " + keyspace.name}};
  for (Table& table : workload.history.tables) {
    if (&table.keyspace != &keyspace) continue;
    if (Table* previous = std::exchange(drop.table, &table)) drop.other_tables.push_back(previous);
    for (CatalogFlag* flag : {&table.exists, &table.has_added_column, &table.has_indexes})
      drop.flag_values.emplace_back(flag, false);
    changes.push_back(make_creation(table));
  }
  changes.front() = drop;
  if (has_roles) changes.push_back(make_grant(workload, keyspace));
  run_in_sequence(workload, changes, on_done);
}

void recreate_role(Workload& workload, const std::function<void()>& on_done) {
  Change drop{"DROP ROLE IF EXISTS " + workload.tenant_name};
  std::vector<Change> grants;
  for (Keyspace& keyspace : workload.history.keyspaces) {
    for (CatalogFlag* flag : {&keyspace.may_select, &keyspace.may_modify}) drop.flag_values.emplace_back(flag, false);
    grants.push_back(make_grant(workload, keyspace));
  }
  run_in_sequence(workload, {drop, make_role_creation(workload)}, [&workload, grants, on_done] {
    // The connections belong to the dropped role.
    for (Client& client : workload.clients) {
      if (client.options.role_name == workload.tenant_name) client.close_connections();
    }
    run_in_sequence(workload, grants, on_done);
  });
}

}  // namespace

void create_catalog(Workload& workload) {
  History& history = workload.history;
  std::vector<Change> changes;
  const bool has_roles = workload.features.contains(Feature::kRoles);
  if (has_roles) changes.push_back(make_role_creation(workload));
  for (const std::string& keyspace_name : {make_catalog_name("first"), make_catalog_name("second")}) {
    Keyspace& keyspace = history.keyspaces.emplace_back(Keyspace{keyspace_name});
    const char* options = workload.features.contains(Feature::kHistory) ? " WITH history_retention_seconds = 3600" : "";
    changes.push_back({"CREATE KEYSPACE IF NOT EXISTS " + keyspace_name + options});
    if (has_roles)
      changes.push_back({fmt::format("GRANT ALL ON KEYSPACE {} TO {}", keyspace_name, workload.tenant_name)});
    const bool has_counters = history.keyspaces.size() == 2 && workload.features.contains(Feature::kCounters);
    for (const char* table_name : {"stable", "changing"}) {
      Table& table = history.tables.emplace_back(Table{keyspace, table_name, has_counters});
      table.is_in_backfill_mode = !has_counters && workload.draw_feature(Feature::kExplicitTimestamps, 0.5);
      table.has_static_columns = !has_counters && workload.features.contains(Feature::kStaticColumns);
      changes.push_back(make_creation(table));
      if (!has_counters && workload.draw_feature(Feature::kIndexes, 0.6))
        std::ranges::copy(make_index_changes(table, /*is_creation=*/true), std::back_inserter(changes));
    }
  }
  run_in_sequence(workload, changes, [] {});
}

void start_truncation(Workload& workload, Client& client, const std::shared_ptr<Connection>& connection, Table& table,
                      const std::function<void()>& on_done) {
  const Change change{"TRUNCATE " + table.get_qualified_name(), &table, Operation::Kind::kTruncation};
  workload.start_call(client, connection, add_record(workload, change), on_done);
}

void start_drop(Workload& workload, Table& table, const std::function<void()>& on_done) {
  const Change drop{"DROP TABLE IF EXISTS " + table.get_qualified_name(),
                    &table,
                    Operation::Kind::kDrop,
                    {{&table.exists, false}, {&table.has_added_column, false}, {&table.has_indexes, false}}};
  remove_and_restore(workload, drop, make_creation(table), table.is_changing, on_done);
}

void start_ttl_change(Workload& workload, Table& table, const std::function<void()>& on_done) {
  const auto make_change = [&table](bool has_ttl) {
    return Change{fmt::format("ALTER TABLE {} WITH default_time_to_live = {}", table.get_qualified_name(),
                              has_ttl ? kDefaultTtl.count() : 0),
                  &table,
                  std::nullopt,
                  {{&table.has_default_ttl, has_ttl}}};
  };
  remove_and_restore(workload, make_change(true), make_change(false), table.is_changing, on_done);
}

void start_column_addition(Workload& workload, Table& table, const std::function<void()>& on_done) {
  table.is_changing = true;
  const Change addition{fmt::format("ALTER TABLE {} ADD IF NOT EXISTS x {}", table.get_qualified_name(),
                                    table.has_counters ? "counter" : "int"),
                        &table,
                        std::nullopt,
                        {{&table.has_added_column, true}}};
  repeat_until_success(workload, addition, [&table, on_done] {
    table.is_changing = false;
    on_done();
  });
}

// On one connection, DROP INDEX waits for the changes of the keyspace's other tables, and can then become too old.
bool try_index_change(Workload& workload, Table& table, const std::function<void()>& on_done) {
  std::vector<Table*> tables;
  for (Table& other : workload.history.tables) {
    if (&other.keyspace == &table.keyspace) tables.push_back(&other);
  }
  const bool is_creation = table.has_indexes.get_value() == false;
  if (table.has_counters || std::ranges::any_of(tables, &Table::is_changing) ||
      !workload.draw_feature(Feature::kIndexes, is_creation ? 0.03 : 0.003)) {
    return false;
  }
  for (Table* other : tables) other->is_changing = true;
  run_in_sequence(workload, make_index_changes(table, is_creation), [tables, on_done] {
    for (Table* other : tables) other->is_changing = false;
    on_done();
  });
  return true;
}

bool try_tenant_removal(Workload& workload, Keyspace& keyspace, const std::function<void()>& on_done) {
  History& history = workload.history;
  if (std::ranges::any_of(history.keyspaces, &Keyspace::is_changing) ||
      std::ranges::any_of(history.tables, &Table::is_changing) ||
      !workload.draw_feature(Feature::kTenantRemoval, 0.02)) {
    return false;
  }
  const auto set_changing = [&history](bool is_changing) {
    for (Keyspace& other : history.keyspaces) other.is_changing = is_changing;
    for (Table& table : history.tables) table.is_changing = is_changing;
  };
  set_changing(true);
  const auto finish_removal = [set_changing, on_done] {
    set_changing(false);
    on_done();
  };
  workload.draw_feature(Feature::kRoles, 0.5) ? recreate_role(workload, finish_removal)
                                              : recreate_keyspace(workload, keyspace, finish_removal);
  return true;
}

void start_revocation(Workload& workload, Keyspace& keyspace, const std::function<void()>& on_done) {
  const bool is_select = workload.simulator.draw_chance(0.4);
  CatalogFlag* flag = is_select ? &keyspace.may_select : &keyspace.may_modify;
  const std::string permission = fmt::format("{} ON KEYSPACE {}", is_select ? "SELECT" : "MODIFY", keyspace.name);
  remove_and_restore(
      workload,
      {.text = fmt::format("REVOKE {} FROM {}", permission, workload.tenant_name), .flag_values = {{flag, false}}},
      {.text = fmt::format("GRANT {} TO {}", permission, workload.tenant_name), .flag_values = {{flag, true}}},
      keyspace.is_changing, on_done);
}

}  // namespace tidemark::simulation::application
