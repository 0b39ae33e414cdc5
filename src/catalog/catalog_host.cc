#include "catalog/catalog_host.h"

#include <algorithm>

#include "catalog/descriptor_listing.h"
#include "catalog/fence_collector.h"
#include "catalog/field_addition.h"
#include "catalog/index_operations.h"
#include "catalog/keyspace_operations.h"
#include "catalog/loop_cache.h"
#include "catalog/paxos/paxos_service.h"
#include "catalog/pending_steps.h"
#include "catalog/role_operations.h"
#include "catalog/subscription_service.h"
#include "catalog/table_operations.h"
#include "catalog/type_operations.h"
#include "catalog/write_block.h"

namespace tidemark::catalog {
namespace {

// Returns the id of the operation that finish_operation would finish, or zero.
uint64_t get_operation_id(const RegisterKey& key, const RegisterRecord& record) {
  if (has_kind(key.name, DescriptorKind::kTable)) {
    const TableDescriptor table = parse_descriptor<TableDescriptor>(record).value_or(TableDescriptor());
    if (get_block_id(table) != 0) return get_block_id(table);
    if (is_unfinished_table(table)) return (table.table_id() + 2 * uint64_t{table.generation()}) | 1;
    uint64_t digest = table.table_id();
    for (const IndexDescriptor& index : table.indexes()) digest += std::hash<std::string>()(index.name());
    return table.has_unpublished_indexes() ? digest | 1 : 0;
  }
  if (!has_kind(key.name, DescriptorKind::kKeyspace)) return 0;
  const KeyspaceDescriptor keyspace = parse_descriptor<KeyspaceDescriptor>(record).value_or(KeyspaceDescriptor());
  if (get_block_id(keyspace) != 0) return get_block_id(keyspace);
  if (const UserType* type = find_marked_type(keyspace)) return type->drop_id();
  if (is_visible(keyspace) && keyspace.has_pending_field()) return keyspace.pending_field().addition_id() | 1;
  return keyspace.state() == OBJECT_STATE_DROPPING ? keyspace.keyspace_id() | 1 : 0;
}

bool is_unfinished_operation(const RegisterKey& key, const RegisterRecord& record) {
  return get_operation_id(key, record) != 0;
}

template <typename Descriptor>
void cancel_abandoned_block(Context& context, const RegisterKey& key, const Descriptor& descriptor,
                            StatusCallback on_done) {
  const std::optional<Duration> age = find_block_age(context.environment, descriptor.write_block());
  if (age && *age < kBroadcastTimeout) return on_done(absl::OkStatus());
  cancel_write_block<Descriptor>(context, key, get_block_id(descriptor), std::move(on_done));
}

void finish_operation(Context& context, const RegisterKey& key, const RegisterRecord& record,
                      StatusCallback on_finished) {
  if (!is_unfinished_operation(key, record)) return on_finished(absl::OkStatus());
  if (has_kind(key.name, DescriptorKind::kTable)) {
    const TableDescriptor table = *parse_descriptor<TableDescriptor>(record);
    if (get_block_id(table) != 0) return cancel_abandoned_block(context, key, table, std::move(on_finished));
    if (!is_unfinished_table(table))
      return finish_index_change(context, table, record.revision(), std::move(on_finished));
    return finish_table_operation(context, table, std::move(on_finished));
  }
  const KeyspaceDescriptor keyspace = *parse_descriptor<KeyspaceDescriptor>(record);
  if (get_block_id(keyspace) != 0) return cancel_abandoned_block(context, key, keyspace, std::move(on_finished));
  if (const UserType* type = find_marked_type(keyspace)) {
    return finish_type_drop(context, keyspace, record.revision(), *type, std::move(on_finished));
  }
  if (is_visible(keyspace)) {
    return finish_field_addition(context, keyspace, record.revision(), discard_value(std::move(on_finished)));
  }
  finish_keyspace_drop(context, keyspace, record.revision(), std::move(on_finished));
}

ResumableOperations make_resumable_operations(Context& context) {
  static constexpr auto kIgnoreStatus = [](Task on_done) -> StatusCallback {
    return [on_done = std::move(on_done)](const absl::Status& /*status*/) mutable { on_done(); };
  };
  ResumableOperations operations;
  operations.is_unfinished = [](const RegisterKey& key, const RegisterRecord& record) {
    return !record.pending_steps().empty() || is_unfinished_operation(key, record);
  };
  operations.get_operation_id = [](const RegisterKey& key, const RegisterRecord& record) {
    const uint64_t operation_id = get_operation_id(key, record);
    return operation_id != 0 ? operation_id : get_pending_revision(record);
  };
  operations.finish_operation = [&context](const RegisterKey& key, const RegisterRecord& record, Task on_done) {
    const auto finish_part = [&context, key, record](size_t index, StatusCallback on_step) {
      (index == 0 ? finish_pending_steps : finish_operation)(context, key, record, std::move(on_step));
    };
    run_steps(2, 2, finish_part, kIgnoreStatus(std::move(on_done)));
  };
  operations.finish_overdue_steps = [&context](const RegisterKey& key, const RegisterRecord& record,
                                               uint64_t max_revision, Task on_done) {
    if (!has_pending_floor(record, max_revision)) return on_done();
    finish_pending_steps(context, key, record, kIgnoreStatus(std::move(on_done)));
  };
  return operations;
}

// Connects the parts of one loop's catalog.
class LoopCatalog final : public CatalogHost, public Catalog {
 public:
  LoopCatalog(Environment environment, std::shared_ptr<NodeCache> node_cache)
      : environment_(std::move(environment)), node_cache_(std::move(node_cache)) {}

  Catalog& get_catalog() override { return *this; }
  replication::ShardService& get_paxos_service() override { return paxos_service_; }
  replication::ShardService& get_catalog_service() override { return subscription_service_; }
  void handle_message(std::string_view message) override { notifier_.handle_message(message); }
  void set_replica_shards(std::vector<ShardId> shard_ids) override {
    resumer_.set_replica_shards(shard_ids);
    fence_collector_.set_enabled(environment_.region == 0 &&
                                 std::ranges::count(shard_ids, FenceCollector::kCollectorShard) > 0);
  }

  const TablePointer* find_table(std::string_view keyspace_name, std::string_view table_name) override {
    return cache_.find_table(keyspace_name, table_name);
  }
  const RolePointer* find_role(std::string_view role_name) override { return cache_.find_role(role_name); }
  void load_table(std::string_view keyspace_name, std::string_view table_name, Freshness freshness,
                  ResultCallback<TablePointer> on_done) override {
    cache_.load_table(keyspace_name, table_name, freshness, std::move(on_done));
  }
  void load_keyspace(std::string_view keyspace_name, Freshness freshness,
                     ResultCallback<KeyspacePointer> on_done) override {
    cache_.load_keyspace(keyspace_name, freshness, std::move(on_done));
  }
  void load_role(std::string_view role_name, Freshness freshness, ResultCallback<RolePointer> on_done) override {
    cache_.load_role(role_name, freshness, std::move(on_done));
  }

  void confirm_role(std::string_view role_name, ResultCallback<RolePointer> on_done) override {
    cache_.confirm_role(role_name, std::move(on_done));
  }

  void read_table(std::string_view keyspace_name, std::string_view table_name, ResultCallback<TableDescriptor> on_done,
                  Fallback fallback) override {
    catalog::read_table(listing_registers_, keyspace_name, table_name, fallback, std::move(on_done));
  }
  void list_tables(std::string_view keyspace_name, std::string cursor, ResultCallback<Page<TableDescriptor>> on_done,
                   Fallback fallback) override {
    catalog::list_tables(listing_registers_, keyspace_name, cursor, fallback, std::move(on_done));
  }
  void list_keyspaces(std::string cursor, ResultCallback<Page<KeyspaceDescriptor>> on_done,
                      Fallback fallback) override {
    catalog::list_keyspaces(listing_registers_, cursor, fallback, std::move(on_done));
  }
  void list_roles(std::string cursor, ResultCallback<Page<RoleDescriptor>> on_done) override {
    catalog::list_roles(context_.registers, cursor, std::move(on_done));
  }

  void create_keyspace(KeyspaceDescriptor keyspace, Conditional conditional, ChangeCallback on_done,
                       const StatementPointer& statement) override {
    catalog::create_keyspace(context_, std::move(keyspace), /*creator=*/nullptr, conditional, statement,
                             std::move(on_done));
  }
  void create_owned_keyspace(KeyspaceDescriptor keyspace, const RolePointer& creator, Conditional conditional,
                             ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::create_keyspace(context_, std::move(keyspace), creator, conditional, statement, std::move(on_done));
  }
  void alter_keyspace(std::string keyspace_name, uint64_t keyspace_id, Editor<KeyspaceOptions> editor,
                      ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::alter_keyspace(context_, keyspace_name, keyspace_id, std::move(editor), statement, std::move(on_done));
  }
  void drop_keyspace(std::string keyspace_name, uint64_t keyspace_id, Conditional conditional, ChangeCallback on_done,
                     const StatementPointer& statement) override {
    catalog::drop_keyspace(context_, keyspace_name, keyspace_id, conditional, statement, std::move(on_done));
  }

  void create_type(std::string keyspace_name, uint64_t keyspace_id, UserType type, Conditional conditional,
                   ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::create_type(context_, keyspace_name, keyspace_id, std::move(type), conditional, statement,
                         std::move(on_done));
  }
  void add_type_field(std::string keyspace_name, uint64_t keyspace_id, std::string type_name, TypeField field,
                      Conditional conditional, ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::add_type_field(context_, keyspace_name, keyspace_id, type_name, std::move(field), conditional, statement,
                            std::move(on_done));
  }
  void drop_type(std::string keyspace_name, uint64_t keyspace_id, std::string type_name, Conditional conditional,
                 ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::drop_type(context_, keyspace_name, keyspace_id, type_name, conditional, statement, std::move(on_done));
  }

  void create_table(TableDescriptor table, Conditional conditional, ChangeCallback on_done,
                    const StatementPointer& statement) override {
    catalog::create_table(context_, std::move(table), conditional, statement, std::move(on_done));
  }
  void add_attributes(TableReference table, std::vector<Attribute> attributes, Conditional conditional,
                      ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::add_attributes(context_, table, std::move(attributes), conditional, statement, std::move(on_done));
  }
  void alter_table(TableReference table, Editor<TableOptions> editor, ChangeCallback on_done,
                   const StatementPointer& statement) override {
    catalog::alter_table(context_, table, std::move(editor), statement, std::move(on_done));
  }
  void truncate_table(TableReference table, ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::truncate_table(context_, table, statement, std::move(on_done));
  }
  void drop_table(TableReference table, Conditional conditional, ChangeCallback on_done,
                  const StatementPointer& statement) override {
    catalog::drop_table(context_, table, conditional, statement, std::move(on_done));
  }

  void create_index(TableReference table, uint64_t table_id, IndexDescriptor index, Conditional conditional,
                    ChangeCallback on_done, const StatementPointer& statement) override {
    catalog::create_index(context_, table, table_id, std::move(index), conditional, statement, std::move(on_done));
  }
  void begin_index_drop(std::string keyspace_name, uint64_t keyspace_id, std::string index_name,
                        ResultCallback<std::vector<std::string>> on_done, const StatementPointer& statement) override {
    catalog::begin_index_drop(context_, keyspace_name, keyspace_id, index_name, statement, std::move(on_done));
  }
  void drop_index(TableReference table, std::string index_name, ChangeCallback on_done,
                  const StatementPointer& statement) override {
    catalog::drop_index(context_, table, index_name, statement, std::move(on_done));
  }

  void create_role(RoleDescriptor role, Conditional conditional, ChangeCallback on_done,
                   const StatementPointer& statement) override {
    catalog::create_role(context_, std::move(role), conditional, statement, std::move(on_done));
  }
  void alter_role(std::string role_name, Editor<RoleDescriptor> editor, ChangeCallback on_done,
                  const StatementPointer& statement) override {
    catalog::alter_role(context_, role_name, std::move(editor), statement, std::move(on_done));
  }
  void drop_role(std::string role_name, Conditional conditional, ChangeCallback on_done,
                 const StatementPointer& statement) override {
    catalog::drop_role(context_, role_name, conditional, statement, std::move(on_done));
  }
  void grant_permissions(std::string role_name, Grant grant, ChangeCallback on_done,
                         const StatementPointer& statement) override {
    catalog::grant_permissions(context_, role_name, std::move(grant), statement, std::move(on_done));
  }
  void revoke_permissions(std::string role_name, Grant grant, ChangeCallback on_done,
                          const StatementPointer& statement) override {
    catalog::revoke_permissions(context_, role_name, std::move(grant), statement, std::move(on_done));
  }

  Watch watch_keyspace(std::string keyspace_name, std::function<void(const SchemaEvent&)> on_event) override {
    return notifier_.watch_keyspace(keyspace_name, std::move(on_event));
  }

 private:
  Environment environment_;
  std::shared_ptr<NodeCache> node_cache_;
  ChangeNotifier notifier_{environment_, *node_cache_};
  ChangePublisher publisher_{environment_};
  Context context_{environment_, RegisterClient(environment_), *node_cache_, notifier_, publisher_};
  LoopCache cache_{context_};
  // A listing can precede the notification of a change. Later requests on this node must use what it has shown.
  const RegisterClient::RowObserver invalidate_listed_row_ = [this](const RegisterRow& row) {
    if (row.record.revision() > 1) node_cache_->invalidate_descriptor(make_cache_key(row.key), row.record.revision());
  };
  const RegisterClient listing_registers_{environment_, &invalidate_listed_row_};
  UpdateResumer resumer_{context_.registers, environment_.region, environment_.options.resume_delay,
                         make_resumable_operations(context_)};
  FenceCollector fence_collector_{environment_};
  PaxosService paxos_service_{environment_, resumer_};
  SubscriptionService subscription_service_{environment_.scheduler, environment_.transport, *node_cache_,
                                            environment_.list_pending_tables};
};

}  // namespace

std::shared_ptr<NodeCache> create_node_cache(const Options& options) {
  return std::make_shared<NodeCache>(options.max_cache_bytes);
}

std::unique_ptr<CatalogHost> CatalogHost::create_host(Environment environment, std::shared_ptr<NodeCache> node_cache) {
  return std::make_unique<LoopCatalog>(std::move(environment), std::move(node_cache));
}

}  // namespace tidemark::catalog
