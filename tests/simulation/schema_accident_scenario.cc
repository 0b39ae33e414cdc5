#include "simulation/schema_accident_scenario.h"

#include <fmt/ranges.h>

#include "catalog/descriptor_records.h"
#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "model/revision_floor.h"
#include "simulation/catalog_node.h"
#include "simulation/recovery_operator.h"
#include "simulation/scenario.h"

namespace tidemark::simulation {
namespace {

using catalog::Conditional;
using catalog::Freshness;
using catalog::TableDescriptor;
using std::chrono::seconds;

constexpr const char* kKeyspace = "tenant";
constexpr const char* kRole = "clerk";
constexpr size_t kTableCount = 3;
constexpr Duration kMaxPurgeDelay = seconds(40);

// The unique keys of the rows, by table name. The value of each cell is the name of its column.
using Rows = std::map<std::string, std::set<std::string>>;

// What the statements of one side of the recovery have done.
struct Changes {
  size_t statement_count = 0;
  std::set<std::string> emptied_tables;
  bool has_dropped_keyspace = false;
};

// A statement that no other request overlaps.
class SequentialStatement final : public catalog::Statement {
 public:
  explicit SequentialStatement(std::optional<ClockMicros> start_micros) : start_micros_(start_micros) {}

  std::optional<ClockMicros> find_start_micros() override { return start_micros_; }
  [[nodiscard]] Duration get_age() const override { return {}; }
  [[nodiscard]] bool is_delayed() const override { return false; }
  void rule_out_store_writes(const StoreName& /*store_name*/, ClockMicros /*max_micros*/,
                             Callback<bool> on_done) override {
    on_done(true);
  }

 private:
  const std::optional<ClockMicros> start_micros_;
};

class SchemaAccidentScenario {
 public:
  explicit SchemaAccidentScenario(Simulator& simulator) : simulator_(simulator) {
    for (const auto& node : cluster_.nodes) {
      node->boot_listeners.emplace_back([this](Node& booted) {
        auto catalog_node = std::make_shared<CatalogNode>(cluster_, booted, catalog::Options());
        catalog_nodes_[booted.get_id()] = catalog_node.get();
        booted.get_boot()->attachments.push_back(std::move(catalog_node));
      });
    }
  }

  void run_scenario() {
    Node& survivor = *cluster_.nodes[0];
    cluster_.start_nodes();
    check_convergence(cluster_);
    simulator_.run_for(seconds(3));
    catalog::RoleDescriptor role;
    role.set_name(kRole);
    run_statement([&](auto on_done) { get_catalog().create_role(role, Conditional::kYes, std::move(on_done)); });
    run_statements();
    check_convergence(cluster_);
    const bool follows_drop = drop_time_ && simulator_.get_time() < *drop_time_ + seconds(2);
    const std::vector<replication::Vector> survivor_positions = list_applied_positions(survivor);
    survivor.crash_node(/*loses_power=*/false);
    // The other two purge only beside a running third replica.
    std::optional<Disk> image;
    if (simulator_.draw_chance(0.2)) {
      image = survivor.copy_disk();
      survivor.start_node();
    }
    simulator_.run_for(seconds(3));
    // The last step of a drop follows its answer, and is then a lost change too. Nothing else has written meanwhile.
    const bool may_lose_drop = follows_drop && list_applied_positions(*cluster_.nodes[1]) != survivor_positions;
    if (follows_drop) simulator_.count_event(may_lose_drop ? "drop unfinished at the crash" : "drop just finished");
    const Changes lost_changes = simulator_.draw_chance(0.5) ? run_statements() : Changes();
    for (const std::string& name : list_tables()) insert_row(name);
    delete_some_rows(read_tables());
    const Rows lost_rows = read_tables();
    std::vector<TableDescriptor> lost_tables;
    for (const std::string& name : list_tables()) lost_tables.push_back(get_descriptor(load_table(name)));
    if (image) {
      simulator_.run_for(simulator_.draw_duration({}, kMaxPurgeDelay));
      survivor.crash_node(/*loses_power=*/true);
      survivor.restore_disk(std::exchange(*image, {}));
      survivor.on_old_disk = [](const std::string& /*reason*/) {};  // A status in flight may expose it.
    }

    cluster_.nodes[1]->crash_node(simulator_.draw_chance(0.5));
    cluster_.nodes[2]->crash_node(/*loses_power=*/true);
    cluster_.nodes[2]->erase_disk();
    cluster_.nodes[2]->start_node();
    survivor.start_node();
    simulator_.run_for(seconds(3));
    for (size_t count = simulator_.draw_index(12); count > 0; --count) damage_rows(survivor);
    recover_with_catalog(cluster_);
    for (const size_t index : {0, 2}) cluster_.nodes[index]->get_boot()->synchronizer->accept_lost_ceilings();
    simulator_.run_for(seconds(30));
    coordinator_id_ = survivor.get_id();
    const Changes later_changes = run_statements();
    delete_some_rows(lost_rows);
    const Rows later_rows = read_tables();
    const std::string later_catalog = describe_catalog();
    const bool is_given_up = simulator_.draw_chance(0.2);
    if (is_given_up) run_on_empty_disk(*cluster_.nodes[1]);

    const std::set<ShardId> frozen_shard_ids = merge_returning_node();
    const bool is_merged = frozen_shard_ids.empty();
    if (!is_merged) {
      for (const TableDescriptor& table : lost_tables)
        check_frozen_rows(table, frozen_shard_ids, lost_rows.at(table.name()));
      recover_with_catalog(cluster_, /*loss_probability=*/0, cluster_.nodes[1]->get_id());
    }
    check_convergence(cluster_);
    check_digests(cluster_);
    if (!is_merged && lost_changes.statement_count == 0 && !may_lose_drop && !has_damage_ && !image && !is_given_up)
      throw Violation("the merge is refused without a cause");
    simulator_.record_event(is_merged ? "the returning copies are merged" : "the returning copies are discarded");
    if (describe_catalog() != later_catalog) throw Violation("the returning node has changed the catalog");
    const Rows merged_rows = read_tables();
    if (!is_merged && merged_rows != later_rows) throw Violation("a frozen copy has changed the rows");
    check_merged_rows(lost_rows, frozen_shard_ids, later_rows, later_changes, merged_rows);
    check_truncations(merged_rows);
  }

 private:
  catalog::Catalog& get_catalog() { return catalog_nodes_.at(coordinator_id_)->get_catalog(); }
  Boot& get_boot() { return *cluster_.get_node(coordinator_id_).get_boot(); }
  catalog::StatementPointer start_statement() {
    return std::make_shared<SequentialStatement>(get_boot().clock.read_clock());
  }

  // By shard.
  [[nodiscard]] std::vector<replication::Vector> list_applied_positions(const Node& node) const {
    std::vector<replication::Vector> positions;
    for (const auto& [shard_id, assignment] : cluster_.assignments) {
      positions.push_back(node.find_replica_status(shard_id).value().applied);
      positions.back().front() = 0;  // A seal or a restart advances the survivor's own stream.
    }
    return positions;
  }

  template <typename Result, typename Start>
  Result await_result(Start start) {
    const auto result = std::make_shared<std::optional<Result>>();
    start([result](Result value) { *result = std::move(value); });
    simulator_.run_until([&] { return result->has_value(); }, seconds(30));
    if (const std::optional<Result>& value = *result) return *value;
    throw Violation("a request has no answer");
  }

  // Returns false if the object does not exist.
  template <typename Start>
  bool run_statement(Start start) {
    const absl::Status status = await_result<absl::StatusOr<bool>>(start).status();
    if (!status.ok() && !absl::IsNotFound(status)) throw Violation("a statement failed: {}", status.ToString());
    return status.ok();
  }

  Changes run_statements() {
    Changes changes;
    for (size_t count = simulator_.draw_index(10); count > 0; --count) {
      ++changes.statement_count;
      simulator_.draw_chance(0.3) ? change_role()
                                  : change_schema(fmt::format("t{}", simulator_.draw_index(kTableCount)), changes);
      for (const std::string& name : list_tables()) insert_row(name);
    }
    return changes;
  }

  void change_schema(const std::string& name, Changes& changes) {
    const catalog::Catalog::TableReference reference{kKeyspace, 0, name};
    catalog::Attribute attribute;
    attribute.set_name(fmt::format("c{}", simulator_.draw_index(3)));
    const size_t choice = simulator_.draw_index(20);
    simulator_.record_event("schema statement",
                            fmt::format("choice={} table={} column={}", choice, name, attribute.name()));
    if (choice < 9) return create_table(name);
    if (choice < 13) {
      run_statement([&](auto on_done) {
        get_catalog().add_attributes(reference, {attribute}, Conditional::kYes, std::move(on_done));
      });
    } else if (choice < 17) {
      if (run_statement([&](auto on_done) { get_catalog().truncate_table(reference, std::move(on_done)); }))
        changes.emptied_tables.insert(name);
    } else if (choice < 19) {
      if (!run_statement(
              [&](auto on_done) { get_catalog().drop_table(reference, Conditional::kNo, std::move(on_done)); }))
        return;
      changes.emptied_tables.insert(name);
    } else {
      if (!run_statement([&](auto on_done) {
            get_catalog().drop_keyspace(kKeyspace, 0, Conditional::kNo, std::move(on_done), start_statement());
          }))
        return;
      changes.has_dropped_keyspace = true;
    }
    if (choice >= 17) drop_time_ = simulator_.get_time();
  }

  void create_table(const std::string& name) {
    catalog::KeyspaceDescriptor keyspace;
    keyspace.set_name(kKeyspace);
    run_statement([&](auto on_done) {
      get_catalog().create_keyspace(keyspace, Conditional::kYes, std::move(on_done), start_statement());
    });
    TableDescriptor table;
    table.set_keyspace_name(kKeyspace);
    table.set_name(name);
    table.add_attributes()->set_name(simulator_.draw_chance(0.8) ? "value" : "other");
    run_statement([&](auto on_done) { get_catalog().create_table(table, Conditional::kYes, std::move(on_done)); });
  }

  void change_role() {
    catalog::Grant grant;
    grant.set_permissions(1U << simulator_.draw_index(3));
    const size_t choice = simulator_.draw_index(5);
    simulator_.record_event("role statement", fmt::format("choice={} permissions={}", choice, grant.permissions()));
    if (choice == 0) {
      const auto set_password = [password = std::to_string(++unique_number_)](catalog::RoleDescriptor& role) {
        role.set_password_hash(password);
        return absl::OkStatus();
      };
      run_statement([&](auto on_done) { get_catalog().alter_role(kRole, set_password, std::move(on_done)); });
    } else if (choice < 3) {
      run_statement([&](auto on_done) { get_catalog().grant_permissions(kRole, grant, std::move(on_done)); });
    } else {
      run_statement([&](auto on_done) { get_catalog().revoke_permissions(kRole, grant, std::move(on_done)); });
    }
  }

  std::vector<std::string> list_tables() {
    const auto page = await_result<absl::StatusOr<catalog::Page<TableDescriptor>>>(
        [&](auto on_done) { get_catalog().list_tables(kKeyspace, {}, std::move(on_done)); });
    if (!page.ok()) throw Violation("the tables cannot be listed: {}", page.status().ToString());
    std::vector<std::string> names;
    for (const TableDescriptor& table : page->descriptors) names.push_back(table.name());
    return names;
  }

  catalog::TablePointer load_table(const std::string& name) {
    const auto table = await_result<absl::StatusOr<catalog::TablePointer>>(
        [&](auto on_done) { get_catalog().load_table(kKeyspace, name, Freshness::kStrong, std::move(on_done)); });
    if (!table.ok()) throw Violation("table {} cannot be loaded: {}", name, table.status().ToString());
    return *table;
  }

  static const TableDescriptor& get_descriptor(const catalog::TablePointer& table) {
    return *static_cast<const TableDescriptor*>(table->compiled_schema.get());
  }

  void insert_row(const std::string& name) {
    const TableDescriptor table = get_descriptor(load_table(name));
    const catalog::Attribute& attribute =
        table.attributes(static_cast<int>(simulator_.draw_index(table.attributes_size())));
    MutationBuilder builder(get_store_name(table), std::to_string(++unique_number_));
    builder.begin_row("");
    builder.set_cell(attribute.attribute_id(), attribute.name());
    write_mutation(shard_ids_[std::to_string(unique_number_)] = cluster_.draw_shard(), builder, name);
  }

  void delete_some_rows(const Rows& rows) {
    for (const std::string& name : list_tables()) {
      if (!rows.contains(name)) continue;
      for (const std::string& key : rows.at(name)) {
        if (!simulator_.draw_chance(0.3)) continue;
        MutationBuilder builder(get_store_name(get_descriptor(load_table(name))), key);
        builder.begin_row("");
        builder.delete_row();
        write_mutation(shard_ids_.at(key), builder, name);
        deleted_keys_.insert(key);
      }
    }
  }

  // The shards purge again while the node has a new disk. Its old one then returns.
  void run_on_empty_disk(Node& node) {
    Disk disk = node.copy_disk();
    node.erase_disk();
    node.start_node();
    simulator_.run_for(simulator_.draw_duration({}, kMaxPurgeDelay));
    node.crash_node(/*loses_power=*/true);
    node.restore_disk(std::move(disk));
  }

  void write_mutation(ShardId shard_id, MutationBuilder& builder, const std::string& name) {
    std::string mutation = builder.finish_mutation();
    const ClockMicros now_micros = get_boot().clock.read_clock().value_or(0);
    stamp_mutation(mutation, {.clock_micros = now_micros, .writer_id = 1});
    const auto result = await_result<replication::WriteResult>([&](auto on_done) {
      get_boot().host->write_mutation(shard_id, {mutation, now_micros}, std::move(on_done));
    });
    if (result.outcome != replication::Outcome::kSuccess) throw Violation("table {} refuses a write", name);
  }

  Rows read_tables() {
    Rows rows;
    for (const std::string& name : list_tables()) {
      const catalog::TablePointer cached = load_table(name);
      const TableDescriptor& table = get_descriptor(cached);
      ReadRequest request{.store_name = get_store_name(table), .row_limit = 1000};
      append_revision_guard(request.revision_guards, request.store_name, {table.table_id(), cached->revision});
      append_revision_guard(request.revision_guards, request.store_name,
                            {table.keyspace_id(), cached->keyspace->revision});
      for (const auto& [shard_id, assignment] : cluster_.assignments) {
        const auto result = await_result<replication::ReadResult>([&, shard_id = shard_id](auto on_done) {
          get_boot().host->read_rows(shard_id, replication::ReadLevel::kStrong, encode_read_request(request),
                                     std::move(on_done));
        });
        if (result.outcome != replication::Outcome::kSuccess) throw Violation("table {} refuses a read", name);
        add_rows(table, result.rows, rows[name]);
      }
    }
    return rows;
  }

  static void add_rows(const TableDescriptor& table, std::string_view result, std::set<std::string>& keys) {
    ReadResultReader reader(result);
    for (ResultRow row; reader.read_row(row);) {
      Cell cell;
      if (!RecordReader(row.cells).read_cell(cell)) continue;
      const auto attribute =
          std::ranges::find(table.attributes(), cell.attribute_id, &catalog::Attribute::attribute_id);
      if (attribute == table.attributes().end() || attribute->name() != cell.value)
        throw Violation("column {} of table {} is missing or has another name", cell.value, table.name());
      keys.emplace(row.partition_key);
    }
  }

  void damage_rows(Node& node) {
    const ShardId shard_id = cluster_.draw_shard();
    node.get_boot()->store->lose_block(shard_id, 1 + simulator_.draw_index(8), [&](const storage::KeyRange& range) {
      if (range.start < storage::make_store_prefix(shard_id, {.table_id = kFirstUserTableId})) return false;
      simulator_.record_event("lost block on the survivor");
      has_damage_ = true;
      return true;
    });
  }

  // Returns the shards whose returning copies stay frozen. The first attempt may be interrupted.
  std::set<ShardId> merge_returning_node() {
    cluster_.start_nodes();
    simulator_.run_for(seconds(5));
    if (simulator_.draw_chance(0.5)) {
      recover_with_catalog(cluster_, /*loss_probability=*/0.3);
      simulator_.run_for(simulator_.draw_duration({}, seconds(2)));
      cluster_.draw_node().crash_node(/*loses_power=*/false);
      cluster_.start_nodes();
      simulator_.run_for(seconds(5));
    }
    std::set<ShardId> frozen_shard_ids;
    for (int round = 0; round < 3; ++round) {
      for (const auto& plan : recover_with_catalog(cluster_)) {
        if (!plan.frozen_copies().empty()) frozen_shard_ids.insert(static_cast<ShardId>(plan.shard_id()));
      }
      simulator_.run_for(seconds(10));
    }
    return frozen_shard_ids;
  }

  // What the operator exports must be exactly the rows that the table had in those shards when the node failed.
  void check_frozen_rows(const TableDescriptor& table, const std::set<ShardId>& frozen_shard_ids,
                         std::set<std::string> expected_keys) {
    std::erase_if(expected_keys, [&](const auto& key) { return !frozen_shard_ids.contains(shard_ids_.at(key)); });
    const std::string request = encode_read_request({.store_name = get_store_name(table), .row_limit = 1000});
    std::set<std::string> keys;
    for (const ShardId shard_id : frozen_shard_ids) {
      const auto rows = await_result<absl::StatusOr<std::string>>([&](auto on_done) {
        cluster_.nodes[1]->get_boot()->store->read_rows(shard_id, request, std::move(on_done));
      });
      if (!rows.ok()) throw Violation("the frozen copy refuses a read: {}", rows.status().ToString());
      add_rows(table, *rows, keys);
    }
    if (keys != expected_keys)
      throw Violation("the frozen copies of table {} hold the rows {} instead of {}", table.name(), keys,
                      expected_keys);
  }

  // The lost rows outside the frozen shards return, unless either side has deleted them, or a later statement has
  // removed their table.
  void check_merged_rows(Rows lost_rows, const std::set<ShardId>& frozen_shard_ids, Rows expected_rows,
                         const Changes& later_changes, const Rows& rows) const {
    for (auto& [name, keys] : lost_rows) {
      std::erase_if(keys, [&](const auto& key) { return frozen_shard_ids.contains(shard_ids_.at(key)); });
      if (keys.empty()) continue;
      if (!later_changes.has_dropped_keyspace && !later_changes.emptied_tables.contains(name))
        expected_rows[name].merge(keys);
    }
    const auto is_deleted = [&](const std::string& key) {
      return deleted_keys_.contains(key) && !frozen_shard_ids.contains(shard_ids_.at(key));
    };
    for (auto& [name, keys] : expected_rows) std::erase_if(keys, is_deleted);
    if (rows != expected_rows) throw Violation("the merge yields the rows {} instead of {}", rows, expected_rows);
  }

  std::string describe_catalog() {
    const auto role = await_result<absl::StatusOr<catalog::RolePointer>>(
        [&](auto on_done) { get_catalog().load_role(kRole, Freshness::kStrong, std::move(on_done)); });
    if (!role.ok()) throw Violation("the role cannot be loaded: {}", role.status().ToString());
    const catalog::RoleDescriptor& descriptor = (*role)->descriptor;
    std::string text = fmt::format("{} {}", descriptor.password_hash(), get_permissions(descriptor, 0));
    for (const std::string& name : list_tables()) {
      const TableDescriptor table = get_descriptor(load_table(name));
      text += fmt::format(" {} {} {}", name, table.table_id(), table.generation());
      for (const catalog::Attribute& attribute : table.attributes()) text += attribute.SerializeAsString();
    }
    return text;
  }

  // No fence or row of the other side may wait in a later generation.
  void check_truncations(const Rows& rows) {
    for (const auto& [name, keys] : rows) {
      run_statement([&, name = name](auto on_done) {
        get_catalog().truncate_table({kKeyspace, 0, name}, std::move(on_done));
      });
      insert_row(name);
    }
    for (const auto& [name, keys] : read_tables()) {
      if (keys.size() != 1) throw Violation("table {} has {} rows after a TRUNCATE and one insert", name, keys.size());
    }
  }

  Simulator& simulator_;
  Cluster cluster_{simulator_,
                   {.shard_count = 1 + simulator_.draw_index(3),
                    .has_fixed_placement = true,
                    .max_finalization_time = Duration::zero()}};
  std::map<NodeId, CatalogNode*> catalog_nodes_;  // Of each node's latest boot.
  NodeId coordinator_id_{2};
  uint64_t unique_number_ = 0;
  std::map<std::string, ShardId> shard_ids_;  // By key.
  std::set<std::string> deleted_keys_;
  std::optional<Duration> drop_time_;  // Of the latest successful drop.
  bool has_damage_ = false;
};

}  // namespace

void run_schema_accident_scenario(Simulator& simulator) { SchemaAccidentScenario(simulator).run_scenario(); }

}  // namespace tidemark::simulation
