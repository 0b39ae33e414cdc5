#include "simulation/catalog_node.h"

#include "catalog/notifications.pb.h"
#include "model/mutation.h"
#include "model/token.h"

namespace tidemark::simulation {

using replication::ServiceId;

CatalogNode::CatalogNode(Cluster& cluster, Node& node, const catalog::Options& options)
    : cluster_(cluster), node_id_(node.get_id()), boot_(*node.get_boot()) {
  catalog_host_ = catalog::CatalogHost::create_host(
      {.node_id = node_id_,
       .region = get_region(node_id_),
       .scheduler = boot_.process,
       .transport = boot_.transport,
       .shard_client = *this,
       .format_gate = node.format_gate,
       .compile_table =
           [](const catalog::KeyspaceDescriptor& /*keyspace*/, const catalog::TableDescriptor& table) {
             return std::shared_ptr<const void>(std::make_shared<catalog::TableDescriptor>(table));
           },
       .validate_types = [](const catalog::KeyspaceDescriptor& /*keyspace*/,
                            const catalog::TypeUses& /*uses*/) { return absl::OkStatus(); },
       .options = options,
       .read_clock = [this] { return boot_.clock.read_clock(); },
       .list_pending_tables = [] { return std::vector<uint64_t>(); },
       .observe_store = std::bind_front(&lifecycle::JournaledStore::add_observer, &boot_.lifecycle->get_store())},
      catalog::create_node_cache(options));
  boot_.host->register_service(ServiceId::kPaxos, catalog_host_->get_paxos_service());
  boot_.host->register_service(ServiceId::kCatalog, catalog_host_->get_catalog_service());
  boot_.message_handlers[Protocol::kCatalog] = [this](NodeId /*sender_id*/, std::string_view message) {
    catalog_host_->handle_message(message);
  };
  follow_assignments();
}

void CatalogNode::follow_assignments() {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, assignment] : cluster_.assignments) {
    if (assignment.placement[get_region(node_id_)] == node_id_) shard_ids.push_back(shard_id);
  }
  catalog_host_->set_replica_shards(shard_ids);
  boot_.process.schedule_task(std::chrono::seconds(1), [this] { follow_assignments(); });
}

ShardId CatalogNode::map_shard(ShardId shard_id) const {
  return static_cast<ShardId>(to_underlying(shard_id) % cluster_.options.shard_count);
}

void CatalogNode::write_mutation(ShardId shard_id, replication::WriteRequest request,
                                 Callback<replication::WriteResult> on_done) {
  const StoreName store_name = read_mutation_header(request.mutation).value_or(MutationHeader()).store_name;
  if ((store_name == kFenceStore || store_name == kFloorStore) && map_shard(shard_id) != shard_id)
    return on_done({replication::Outcome::kSuccess});
  boot_.host->write_mutation(map_shard(shard_id), std::move(request), std::move(on_done));
}

void CatalogNode::read_rows(ShardId shard_id, replication::ReadLevel level, std::string request,
                            Callback<replication::ReadResult> on_done) {
  boot_.host->read_rows(map_shard(shard_id), level, std::move(request), std::move(on_done));
}

void CatalogNode::call_replica(ShardId shard_id, replication::CallRequest request,
                               Callback<absl::StatusOr<replication::CallReply>> on_done) {
  catalog::CatalogRequest parsed;
  if (request.service_id == ServiceId::kCatalog && map_shard(shard_id) != shard_id &&
      parsed.ParseFromString(request.payload) && parsed.has_notify() &&
      get_partition_shard(parsed.notify().partition()) != shard_id) {
    return on_done(replication::CallReply());
  }
  boot_.host->call_replica(map_shard(shard_id), std::move(request), std::move(on_done));
}

}  // namespace tidemark::simulation
