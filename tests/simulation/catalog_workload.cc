#include "simulation/catalog_workload.h"

#include <algorithm>

#include "catalog/descriptor_listing.h"
#include "catalog/descriptor_records.h"
#include "model/mutation.h"
#include "model/mutation_extensions.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "model/revision_floor.h"
#include "simulation/fault_injector.h"
#include "simulation/scenario.h"

namespace tidemark::simulation {
namespace {

using catalog::Conditional;
using catalog::Freshness;
using catalog::TableDescriptor;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr const char* kRefusedKey = "refused";

constexpr const char* kPermanentKeyspace = "permanent";
constexpr std::array<const char*, 2> kVolatileKeyspaces = {"first", "second"};
constexpr size_t kVolatileTableCount = 3;
// The prefix of keyspaces in each of which kBurstSize creates compete for a quota of kLimitedTableCount.
constexpr const char* kLimitedKeyspace = "limited";
constexpr size_t kBurstSize = 4;
constexpr uint32_t kLimitedTableCount = 2;
// From the answer to a drop until its fence is in every shard, on a healthy cluster.
constexpr Duration kMaxFenceDelay = seconds(2);

bool has_attribute(const TableDescriptor& table, const std::string& name) {
  return std::any_of(table.attributes().begin(), table.attributes().end(),
                     [&](const catalog::Attribute& attribute) { return attribute.name() == name; });
}

// Returns the revision guards of a request that is planned with `cached`.
std::string make_guards(const catalog::CachedTable& cached) {
  const auto& table = *static_cast<const TableDescriptor*>(cached.compiled_schema.get());
  const StoreName store_name = catalog::get_store_name(table);
  std::string guards;
  append_revision_guard(guards, store_name, {table.table_id(), cached.revision});
  append_revision_guard(guards, store_name, {table.keyspace_id(), cached.keyspace->revision});
  return guards;
}

}  // namespace

CatalogWorkload::CatalogWorkload(Cluster& cluster) : cluster_(cluster), simulator_(cluster.simulator) {
  const catalog::Options options{
      .max_cache_bytes = simulator_.draw_chance(0.3) ? size_t{2000} : size_t{1} << 20,
      .revalidation_interval = simulator_.draw_duration(milliseconds(200), seconds(20)),
      .max_staleness = max_staleness_,
      .resume_delay = simulator_.draw_duration(milliseconds(100), seconds(3)),
      .scan_row_limit = simulator_.draw_chance(0.3) ? 1000 : 3 + static_cast<uint32_t>(simulator_.draw_index(6))};
  for (const auto& node : cluster.nodes) {
    node->boot_listeners.emplace_back([this, options](Node& booted) {
      auto catalog_node = std::make_shared<CatalogNode>(cluster_, booted, options);
      catalog_nodes_[booted.get_id()] = catalog_node;
      booted.get_boot()->attachments.push_back(std::move(catalog_node));
    });
  }
  start_next_statement();
}

void CatalogWorkload::run_on_random_node(const std::function<void(CatalogNode&)>& action) {
  const Node& node = cluster_.draw_node();
  if (node.is_responsive()) action(*catalog_nodes_.at(node.get_id()).lock());
}

void CatalogWorkload::load_table(const Reference& reference, Freshness freshness,
                                 std::function<void(const Table&)> on_loaded) {
  run_on_random_node([&](CatalogNode& node) {
    node.get_catalog().load_table(
        reference.keyspace_name, reference.table_name, freshness,
        [this, on_loaded = std::move(on_loaded)](const absl::StatusOr<catalog::TablePointer>& cached) {
          if (absl::IsNotFound(cached.status())) return on_loaded(std::nullopt);
          if (!cached.ok()) return;
          const auto& table = *static_cast<const TableDescriptor*>((*cached)->compiled_schema.get());
          history_.record_table((*cached)->revision, table);
          on_loaded(table);
        });
  });
}

catalog::ChangeCallback CatalogWorkload::expect_result(const std::string& statement,
                                                       std::function<void(bool)> on_success) {
  return [this, statement, on_success = std::move(on_success)](const absl::StatusOr<bool>& result) {
    const absl::StatusCode code = result.status().code();
    simulator_.record_event(fmt::format("{}: {}", statement, absl::StatusCodeToString(code)),
                            result.status().ToString());
    if (result.ok()) return on_success(*result);
    // Attribute names are unique, so InvalidArgument would mean that an addition was applied twice.
    if (code != absl::StatusCode::kNotFound && code != absl::StatusCode::kUnavailable &&
        code != absl::StatusCode::kDeadlineExceeded) {
      throw Violation("P3: {} failed with {}", statement, result.status().ToString());
    }
  };
}

void CatalogWorkload::start_next_statement() {
  simulator_.schedule_event(simulator_.draw_duration({}, milliseconds(120)), [this] { start_next_statement(); });
  if (!is_running_) return;
  if (simulator_.draw_chance(0.03)) return exceed_table_quota();
  const bool is_permanent = simulator_.draw_chance(0.5);
  // A permanent name is in use for about two seconds.
  const size_t table_index = is_permanent ? simulator_.get_time() / seconds(1) + simulator_.draw_index(2)
                                          : simulator_.draw_index(kVolatileTableCount);
  const Reference reference{
      is_permanent ? kPermanentKeyspace : kVolatileKeyspaces.at(simulator_.draw_index(kVolatileKeyspaces.size())), 0,
      std::to_string(table_index)};
  if (simulator_.draw_chance(0.3)) record_absent_name(reference);
  if (simulator_.draw_chance(0.1)) {
    std::set<std::string> table_names;
    for (const auto& [name, attributes] : permanent_attributes_) table_names.insert(name);
    run_on_random_node([&](CatalogNode& node) { require_listed_tables(node, {}, table_names); });
  }
  const size_t choice = simulator_.draw_index(10);
  if (choice < 2) return create_keyspace(reference.keyspace_name);
  if (choice < 5) return create_table(reference);
  if (choice < 6) return use_cached_table(reference);
  if (choice < 8 || is_permanent) return add_attribute(reference);
  retire_store(reference);
}

void CatalogWorkload::start_next_role_statement() {
  simulator_.schedule_event(simulator_.draw_duration({}, milliseconds(120)), [this] { start_next_role_statement(); });
  if (!is_running_) return;
  // A name is in use for about two seconds, so that few later statements hide an interrupted one.
  const std::string name = fmt::format("role{}", simulator_.get_time() / milliseconds(250) + simulator_.draw_index(8));
  role_names_.insert(name);
  catalog::RoleDescriptor role;
  role.set_name(name);
  role.add_grants()->set_permissions(catalog::PERMISSION_ALL);
  catalog::Grant grant;
  grant.set_permissions(1U << simulator_.draw_index(6));
  run_on_random_node([&](CatalogNode& node) {
    catalog::Catalog& catalog = node.get_catalog();
    catalog.load_role(
        name, Freshness::kStrong, [=, this, &catalog](const absl::StatusOr<catalog::RolePointer>& loaded) {
          const auto expect_success = [this](const char* statement) { return expect_result(statement, [](bool) {}); };
          if (!loaded.ok()) return catalog.create_role(role, Conditional::kYes, expect_success("create role"));
          role_history_.record_role(**loaded);
          const size_t choice = simulator_.draw_index(3);
          if (choice == 0) return catalog.grant_permissions(name, grant, expect_success("grant"));
          if (choice == 1) return catalog.revoke_permissions(name, grant, expect_success("revoke"));
          catalog.drop_role(name, Conditional::kYes, expect_success("drop role"));
        });
  });
}

void CatalogWorkload::use_cached_table(const Reference& reference) {
  run_on_random_node([&](CatalogNode& node) {
    node.get_catalog().load_table(
        reference.keyspace_name, reference.table_name, Freshness::kCached,
        [this, &node](const absl::StatusOr<catalog::TablePointer>& cached) {
          if (!cached.ok()) return;
          const auto& table = *static_cast<const TableDescriptor*>((*cached)->compiled_schema.get());
          history_.record_table((*cached)->revision, table);
          const StoreName store_name = catalog::get_store_name(table);
          if (!dropped_stores_.contains(store_name) ||
              node.get_boot().process.get_time() >= (*cached)->expiry_time.load())
            return;
          require_refused_write(
              node, store_name, dropped_stores_.at(store_name) ? std::string() : make_guards(**cached),
              fmt::format("P3: a write with the cached, dropped store {}", format_store_name(store_name)));
        });
  });
}

void CatalogWorkload::create_keyspace(const std::string& keyspace_name) {
  catalog::KeyspaceDescriptor keyspace;
  keyspace.set_name(keyspace_name);
  run_on_random_node([&](CatalogNode& node) {
    node.get_catalog().create_keyspace(keyspace, Conditional::kYes, expect_result("create keyspace", [](bool) {}));
  });
}

void CatalogWorkload::record_absent_name(const Reference& reference) {
  const std::string name = fmt::format("{}_{}", reference.table_name, simulator_.draw_index(8));
  run_on_random_node([&](CatalogNode& node) {
    catalog::RegisterClient(node.get_boot().process, node)
        .settle_revision(catalog::make_descriptor_key(catalog::DescriptorKind::kTable, reference.keyspace_name, name),
                         1, [](const absl::StatusOr<catalog::UpdateResult>& /*result*/) {});
  });
}

void CatalogWorkload::require_listed_tables(CatalogNode& node, const std::string& cursor,
                                            std::set<std::string> table_names) {
  node.get_catalog().list_tables(kPermanentKeyspace, cursor,
                                 [this, &node, table_names = std::move(table_names)](
                                     const absl::StatusOr<catalog::Page<TableDescriptor>>& page) mutable {
                                   if (!page.ok()) return;
                                   for (const TableDescriptor& table : page->descriptors)
                                     table_names.erase(table.name());
                                   if (!page->next_cursor.empty())
                                     return require_listed_tables(node, page->next_cursor, std::move(table_names));
                                   if (!table_names.empty())
                                     throw Violation("P11: a listing lacks the table {}", *table_names.begin());
                                   simulator_.record_event("complete listing");
                                 });
}

void CatalogWorkload::exceed_table_quota() {
  const std::string keyspace_name = kLimitedKeyspace + std::to_string(limited_keyspace_count_++);
  catalog::KeyspaceDescriptor keyspace;
  keyspace.set_name(keyspace_name);
  keyspace.mutable_options()->set_max_table_count(kLimitedTableCount);
  const auto create_tables = [this, keyspace_name](bool) {
    for (size_t index = 0; index < kBurstSize; ++index) {
      simulator_.schedule_event(simulator_.draw_duration({}, milliseconds(300)), [this, keyspace_name, index] {
        run_on_random_node([&](CatalogNode& node) {
          node.get_catalog().create_table(history_.propose_table(keyspace_name, std::to_string(index), 1),
                                          Conditional::kNo, [this](const absl::StatusOr<bool>& result) {
                                            if (absl::IsResourceExhausted(result.status()))
                                              simulator_.record_event("table quota reached");
                                          });
        });
      });
    }
  };
  run_on_random_node([&](CatalogNode& node) {
    node.get_catalog().create_keyspace(keyspace, Conditional::kYes, expect_result("create keyspace", create_tables));
  });
}

void CatalogWorkload::create_table(const Reference& reference) {
  const auto check_creation = [this, reference](bool is_created) {
    const bool is_permanent = reference.keyspace_name == kPermanentKeyspace;
    if (is_permanent && is_created && !created_permanent_names_.insert(reference.table_name).second) {
      throw Violation("P3: two CREATEs of {} succeeded", reference.table_name);
    }
    if (is_permanent) permanent_attributes_.try_emplace(reference.table_name);
    load_table(reference, Freshness::kCached, [is_permanent, reference](const Table& table) {
      if (is_permanent && !table) throw Violation("P3: {} is missing after its CREATE", reference.table_name);
    });
  };
  for (size_t creator_count = 1 + simulator_.draw_index(3); creator_count > 0; --creator_count) {
    run_on_random_node([&](CatalogNode& node) {
      node.get_catalog().create_table(
          history_.propose_table(reference.keyspace_name, reference.table_name, 1 + simulator_.draw_index(5)),
          Conditional::kYes, expect_result("create table", check_creation));
    });
  }
}

void CatalogWorkload::add_attribute(const Reference& reference) {
  catalog::Attribute attribute;
  attribute.set_name(fmt::format("a{}", attribute_count_++));
  load_table(reference, Freshness::kStrong, [this, reference, attribute](const Table& before) {
    if (!before) return;
    const auto check_addition = [this, reference, name = attribute.name(), table_id = before->table_id()](bool) {
      if (reference.keyspace_name == kPermanentKeyspace) permanent_attributes_[reference.table_name].insert(name);
      for (size_t count = 0; count < cluster_.nodes.size(); ++count) require_attribute(reference, table_id, name);
      load_table(reference, Freshness::kStrong, [name, table_id](const Table& after) {
        if (after && after->table_id() == table_id && !has_attribute(*after, name)) {
          throw Violation("P3: the acknowledged attribute {} is missing", name);
        }
      });
    };
    run_on_random_node([&](CatalogNode& node) {
      node.get_catalog().add_attributes(reference, {attribute}, Conditional::kNo,
                                        expect_result("add attribute", check_addition));
    });
  });
}

void CatalogWorkload::require_attribute(const Reference& reference, uint64_t table_id, const std::string& name) {
  const auto use_table = [this, table_id, name](CatalogNode& node, const catalog::CachedTable& cached) {
    const auto& table = *static_cast<const TableDescriptor*>(cached.compiled_schema.get());
    if (table.table_id() != table_id || has_attribute(table, name)) return;
    ReadRequest request{.store_name = catalog::get_store_name(table), .partition_key = "key"};
    append_revision_guard(request.revision_guards, request.store_name, {table_id, cached.revision});
    require_refused_write(node, request.store_name, request.revision_guards,
                          fmt::format("P11: a write without the attribute {}", name));
    node.read_rows(cluster_.draw_shard(), replication::ReadLevel::kStrong, encode_read_request(request),
                   [name](const replication::ReadResult& result) {
                     if (result.outcome != replication::Outcome::kSuccess) return;
                     throw Violation("P11: a strong read without the attribute {} succeeded", name);
                   });
  };
  // A node that missed the change may be reachable again by then.
  simulator_.schedule_event(simulator_.draw_duration({}, seconds(2)), [this, reference, use_table] {
    run_on_random_node([&](CatalogNode& node) {
      if (const catalog::TablePointer* table =
              node.get_catalog().find_table(reference.keyspace_name, reference.table_name)) {
        use_table(node, *catalog::TablePointer(*table));
      }
    });
  });
}

void CatalogWorkload::retire_store(const Reference& reference) {
  const auto remove_table = [this, reference](const absl::StatusOr<catalog::TablePointer>& cached) {
    if (!cached.ok()) return;
    const auto& table = *static_cast<const TableDescriptor*>((*cached)->compiled_schema.get());
    history_.record_table((*cached)->revision, table);
    // A drop may return before its fence, so until then only the floor refuses the write.
    const auto make_check = [this, store_name = catalog::get_store_name(table), guards = make_guards(**cached),
                             start_time = simulator_.get_time()](bool has_fence) {
      return [=, this](bool) {
        dropped_stores_[store_name] |= has_fence;
        if (simulator_.get_time() < start_time + max_staleness_) require_fenced(store_name, has_fence ? "" : guards);
        if (has_fence || !is_cluster_healthy_) return;
        simulator_.schedule_event(kMaxFenceDelay, [=, this] {
          if (simulator_.get_time() >= start_time + max_staleness_) return;
          simulator_.record_event("fence required after a drop");
          require_fenced(store_name, "");
        });
      };
    };
    run_on_random_node([&](CatalogNode& node) {
      catalog::Catalog& catalog = node.get_catalog();
      const size_t choice = simulator_.draw_index(5);
      if (choice < 2) return catalog.truncate_table(reference, expect_result("truncate", make_check(true)));
      if (choice < 4)
        return catalog.drop_table(reference, Conditional::kYes, expect_result("drop table", make_check(false)));
      catalog.drop_keyspace(reference.keyspace_name, 0, Conditional::kYes,
                            expect_result("drop keyspace", make_check(false)));
    });
  };
  run_on_random_node([&](CatalogNode& node) {
    node.get_catalog().load_table(reference.keyspace_name, reference.table_name, Freshness::kStrong, remove_table);
  });
}

void CatalogWorkload::require_fenced(const StoreName& store_name, std::string_view revision_guards) {
  run_on_random_node([&](CatalogNode& node) {
    require_refused_write(node, store_name, revision_guards,
                          fmt::format("P3: a write to the dropped store {}", format_store_name(store_name)));
  });
}

void CatalogWorkload::require_refused_write(CatalogNode& node, const StoreName& store_name,
                                            std::string_view revision_guards, const std::string& description) {
  const std::optional<ClockMicros> now_micros = node.get_boot().clock.read_clock();
  if (!now_micros) return;
  MutationBuilder builder(store_name, kRefusedKey);
  builder.begin_row("");
  builder.set_row_marker();
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, {*now_micros, 0, simulator_.generate_random()});
  add_revision_guards(mutation, revision_guards);
  const ShardId shard_id = cluster_.draw_shard();
  const std::string read = encode_read_request({.store_name = store_name, .partition_key = kRefusedKey});
  simulator_.schedule_event(seconds(1), [this, shard_id, read, description] {
    run_on_random_node([&](CatalogNode& reader) {
      reader.read_rows(
          shard_id, replication::ReadLevel::kStrong, read, [description](const replication::ReadResult& result) {
            if (result.outcome == replication::Outcome::kSuccess && ReadResultReader(result.rows).get_row_count() > 0)
              throw Violation("{} took effect", description);
          });
    });
  });
  const char* event =
      revision_guards.empty() ? "write to a dropped store refused" : "write with a stale schema refused";
  node.write_mutation(shard_id, {mutation, *now_micros}, [this, event, description](replication::WriteResult result) {
    if (result.outcome == replication::Outcome::kFenced) simulator_.record_event(event);
    if (result.outcome == replication::Outcome::kSuccess) throw Violation("{} was acknowledged", description);
  });
}

void CatalogWorkload::require_floor_above(const StoreName& store_name, const ObjectRevision& revision,
                                          const std::string& object_name) {
  std::string guards;
  append_revision_guard(guards, store_name, revision);
  run_on_random_node([&](CatalogNode& node) {
    require_refused_write(
        node, store_name, guards,
        fmt::format("P11: a write with the outdated revision {} of {}", revision.revision, object_name));
  });
}

void CatalogWorkload::check_role_floors() {
  for (const std::string& name : role_names_) {
    const auto check_role = [this, name](const absl::StatusOr<catalog::RolePointer>& role) {
      if (!role.ok() && !absl::IsNotFound(role.status())) throw Violation("the healed cluster cannot load {}", name);
      const catalog::RoleDescriptor latest = role.ok() ? (*role)->descriptor : catalog::RoleDescriptor();
      for (const ObjectRevision& revision : role_history_.list_withdrawn_revisions(name, latest))
        require_floor_above({kFirstUserTableId, 1}, revision, name);
    };
    run_on_random_node([&](CatalogNode& node) { node.get_catalog().load_role(name, Freshness::kStrong, check_role); });
  }
}

std::set<StoreName> CatalogWorkload::list_described_stores() {
  const auto store_names = std::make_shared<absl::StatusOr<std::set<StoreName>>>();
  run_on_random_node([&](CatalogNode& node) {
    catalog::list_described_stores({node.get_boot().process, node},
                                   [store_names](auto result) { *store_names = std::move(result); });
  });
  if (!simulator_.run_until([&] { return store_names->ok(); }, seconds(30))) {
    throw Violation("the healed cluster cannot list its tables: {}", store_names->status().ToString());
  }
  return **store_names;
}

void CatalogWorkload::check_fences(const StoreName& store_name, bool expects_fence) {
  for (const auto& [shard_id, assignment] : cluster_.assignments) {
    for (const NodeId node_id : assignment.placement) {
      if (cluster_.get_node(node_id).get_boot()->store->is_store_fenced(shard_id, store_name) == expects_fence)
        continue;
      throw Violation("P3: store {} is {} on node {}", format_store_name(store_name),
                      expects_fence ? "not fenced" : "fenced", to_underlying(node_id));
    }
  }
}

void CatalogWorkload::run_without_faults() {
  is_cluster_healthy_ = is_running_ = true;
  simulator_.run_for(seconds(4));
  is_running_ = false;
  simulator_.run_for(seconds(10));
}

void CatalogWorkload::check_final_state() {
  // Taken first, since a strong load finishes a truncation that the replicas should have finished by themselves.
  const std::set<StoreName> described_stores = list_described_stores();
  std::vector<Reference> references;
  for (int64_t index = 0; index <= simulator_.get_time() / seconds(1); ++index) {
    references.push_back({kPermanentKeyspace, 0, std::to_string(index)});
  }
  for (const char* keyspace_name : kVolatileKeyspaces) {
    for (size_t index = 0; index < kVolatileTableCount; ++index) {
      references.push_back({keyspace_name, 0, std::to_string(index)});
    }
  }
  for (size_t index = 0; index < limited_keyspace_count_ * kBurstSize; ++index) {
    references.push_back(
        {kLimitedKeyspace + std::to_string(index / kBurstSize), 0, std::to_string(index % kBurstSize)});
  }
  std::set<StoreName> live_stores;
  std::map<std::string, size_t> table_counts;
  size_t loaded_count = 0;
  for (const Reference& reference : references) {
    load_table(reference, Freshness::kStrong, [&, reference](const Table& table) {
      ++loaded_count;
      if (table) {
        live_stores.insert(catalog::get_store_name(*table));
        for (const uint64_t revision : history_.list_outdated_revisions(*table))
          require_floor_above(catalog::get_store_name(*table), {table->table_id(), revision}, "table " + table->name());
      }
      if (table && reference.keyspace_name.starts_with(kLimitedKeyspace) &&
          ++table_counts[reference.keyspace_name] > kLimitedTableCount) {
        throw Violation("P8: keyspace {} exceeds its quota of {} tables", reference.keyspace_name, kLimitedTableCount);
      }
      const auto expected = permanent_attributes_.find(reference.table_name);
      if (reference.keyspace_name != kPermanentKeyspace || expected == permanent_attributes_.end()) return;
      if (!table || !std::all_of(expected->second.begin(), expected->second.end(),
                                 [&](const std::string& name) { return has_attribute(*table, name); })) {
        throw Violation("P3: table {} or one of its acknowledged attributes is lost", reference.table_name);
      }
    });
  }
  if (!simulator_.run_until([&] { return loaded_count == references.size(); }, seconds(30))) {
    throw Violation("the healed cluster cannot load its tables");
  }
  if (described_stores != live_stores) throw Violation("P3: a table is unfinished, or outlived its keyspace");
  for (const StoreName& store_name : history_.get_store_names())
    if (live_stores.contains(store_name) || simulator_.get_time() < 2 * max_staleness_)
      check_fences(store_name, !live_stores.contains(store_name));
  check_role_floors();
  simulator_.run_for(seconds(3));  // For the writes of require_floor_above.
  if (max_staleness_ == catalog::Options().max_staleness) return;

  // The fences of the dropped stores are removed too.
  simulator_.run_for(seconds(60));
  for (const StoreName& store_name : history_.get_store_names()) check_fences(store_name, /*expects_fence=*/false);
  simulator_.record_event("all fences removed");
  simulator_.run_for(seconds(20));
  for (const auto& node : cluster_.nodes) {
    const auto has_entry = std::bind_front(&TableLifecycle::has_dropped_entry, node->get_boot()->lifecycle.get());
    const size_t entry_count = std::ranges::count_if(history_.get_store_names(), has_entry);
    if (entry_count > history_.get_store_names().size() / 16)
      throw Violation("P13: node {} keeps the entries of {} dropped stores", to_underlying(node->get_id()),
                      entry_count);
  }
}

namespace {

void run_workload(Simulator& simulator, bool has_roles) {
  Cluster cluster(simulator, draw_cluster_options(simulator));
  CatalogWorkload workload(cluster);
  if (has_roles) workload.start_next_role_statement();
  FaultInjector fault_injector(cluster);
  cluster.start_nodes();
  check_convergence(cluster);
  workload.set_running(true);
  fault_injector.inject_faults(simulator.draw_duration(seconds(5), seconds(40)));
  fault_injector.heal_cluster();
  workload.set_running(false);
  check_convergence(cluster);
  simulator.run_for(seconds(30));
  check_convergence(cluster);
  workload.check_final_state();  // Later statements could finish the operations that the faults have interrupted.
  workload.run_without_faults();
  workload.check_final_state();
  check_lifecycle_journals(cluster);
}

}  // namespace

void run_catalog_scenario(Simulator& simulator) { run_workload(simulator, /*has_roles=*/false); }
void run_role_scenario(Simulator& simulator) { run_workload(simulator, /*has_roles=*/true); }

}  // namespace tidemark::simulation
