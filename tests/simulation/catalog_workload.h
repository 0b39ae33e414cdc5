#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "simulation/catalog_history.h"
#include "simulation/catalog_node.h"
#include "simulation/role_history.h"

namespace tidemark::simulation {

// Races schema statements on a few names through random nodes, and checks each acknowledged one through another node.
// Tables in the keyspace "permanent" are never dropped, so all of their creations and additions must stay visible.
class CatalogWorkload {
 public:
  // Must be created before the nodes start.
  explicit CatalogWorkload(Cluster& cluster);

  void set_running(bool is_running) { is_running_ = is_running; }

  // Also creates, restricts and drops roles while running.
  void start_next_role_statement();

  // Runs statements on the healed cluster, where the fence of a drop must follow its answer promptly.
  void run_without_faults();

  // On a healed, idle cluster: every operation is finished, acknowledged changes are visible, decided ones are
  // enforced, and each store that was ever seen either belongs to a live table or is fenced on every replica, until its
  // fences are removed.
  void check_final_state();

 private:
  using Reference = catalog::Catalog::TableReference;
  using Table = std::optional<catalog::TableDescriptor>;

  // Runs `action` on a random node, unless that is stopped or paused.
  void run_on_random_node(const std::function<void(CatalogNode&)>& action);
  // Calls `on_loaded` unless the load fails; NotFound yields nullopt.
  void load_table(const Reference& reference, catalog::Freshness freshness,
                  std::function<void(const Table&)> on_loaded);
  // Returns the callback that counts the result of a statement and passes on that of a successful one.
  catalog::ChangeCallback expect_result(const std::string& statement, std::function<void(bool)> on_success);

  void start_next_statement();
  void use_cached_table(const Reference& reference);
  void create_keyspace(const std::string& keyspace_name);
  void exceed_table_quota();
  // Writes the record that DROP TABLE IF EXISTS leaves of a missing table, beside the name of `reference`.
  void record_absent_name(const Reference& reference);
  // Requires that a listing, from `cursor` on, shows `table_names` of the permanent keyspace.
  void require_listed_tables(CatalogNode& node, const std::string& cursor, std::set<std::string> table_names);
  void create_table(const Reference& reference);
  void add_attribute(const Reference& reference);
  // Requires that a node whose cached table lacks the acknowledged attribute `name` can neither write nor read
  // strongly.
  void require_attribute(const Reference& reference, uint64_t table_id, const std::string& name);
  // Runs a DROP TABLE, TRUNCATE or DROP KEYSPACE, then requires that the table's former store refuses writes.
  void retire_store(const Reference& reference);
  void require_fenced(const StoreName& store_name, std::string_view revision_guards);
  void require_refused_write(CatalogNode& node, const StoreName& store_name, std::string_view revision_guards,
                             const std::string& description);

  // Requires that the replicas refuse a write that was planned with `revision`.
  void require_floor_above(const StoreName& store_name, const ObjectRevision& revision, const std::string& object_name);
  void check_role_floors();

  [[nodiscard]] std::set<StoreName> list_described_stores();
  void check_fences(const StoreName& store_name, bool expects_fence);

  Cluster& cluster_;
  Simulator& simulator_;
  // A short one lets fences be removed during the run.
  const Duration max_staleness_ =
      simulator_.draw_chance(0.5) ? std::chrono::seconds(3) : catalog::Options().max_staleness;
  CatalogHistory history_;
  RoleHistory role_history_;
  std::set<std::string> role_names_;
  // By an acknowledged statement. True if that was a TRUNCATE, which returns only after its fence.
  std::map<StoreName, bool> dropped_stores_;
  std::map<NodeId, std::weak_ptr<CatalogNode>> catalog_nodes_;
  bool is_running_ = false;
  bool is_cluster_healthy_ = false;
  size_t attribute_count_ = 0;
  size_t limited_keyspace_count_ = 0;
  std::set<std::string> created_permanent_names_;                      // Those whose CREATE reported a change.
  std::map<std::string, std::set<std::string>> permanent_attributes_;  // By the name of each table known to exist.
};

// One seed's run of the catalog workload under random faults. Throws Violation.
void run_catalog_scenario(Simulator& simulator);
// The same with role statements.
void run_role_scenario(Simulator& simulator);

}  // namespace tidemark::simulation
