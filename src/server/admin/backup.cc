#include "server/admin/backup.h"

#include <fmt/format.h>

#include "backup/row_block.h"
#include "backup/store.h"
#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "catalog/descriptor_records.h"
#include "catalog/paxos/register_client.h"
#include "model/read_request.h"
#include "model/resume_position.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

using catalog::DescriptorKind;
using replication::ReadLevel;

// A page can occupy the event loop, so it is small unless one partition needs more.
constexpr uint32_t kPageBytes = uint32_t{256} << 10;
constexpr uint32_t kLargePartitionPageBytes = uint32_t{8} << 20;
constexpr uint32_t kLargePartitionDeadRowCount = 100'000;

// A block ends after the page that reaches either limit.
constexpr size_t kBlockBytes = size_t{2} << 20;
constexpr Duration kBlockDuration = std::chrono::seconds(2);

// This node's replica of one shard.
class OwnReplica {
 public:
  OwnReplica(const NodeHandles& node, ShardId shard_id)
      : node_id_(node.config.node_id),
        shard_id_(shard_id),
        handles_(node.loops[get_loop_index(shard_id, node.loops.size())]),
        store_(node.data_directory.get_replica_store(get_loop_index(shard_id, node.loops.size()))) {}

  // Succeeds if this replica serves an empty read at `level`. After kStrong its store holds every acknowledged write.
  // A later kLocal shows that the shard did not move away, and leave the store empty, in between.
  [[nodiscard]] absl::Status check_serving(ReadLevel level) const {
    const auto result = wait_for_callback<replication::ReadResult>(
        handles_.loop, [&](auto on_done) { handles_.router.read_rows(shard_id_, level, {}, std::move(on_done)); });
    if (result.outcome == replication::Outcome::kSuccess && result.replica_id == node_id_) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("node {} has no current replica of shard {}, or reaches no second one",
                                              to_underlying(node_id_), to_underlying(shard_id_)));
  }

  [[nodiscard]] absl::StatusOr<std::vector<StoreName>> list_stores() const {
    return wait_for_callback<absl::StatusOr<std::vector<StoreName>>>(
        handles_.loop, [&](auto on_done) { store_.list_stores(shard_id_, std::move(on_done)); });
  }

  // Appends one page to `writer` and advances `position`. Returns whether the store is exhausted.
  absl::StatusOr<bool> copy_page(const StoreName& store_name, ClockMicros now_micros, backup::ScanPosition& position,
                                 backup::RowBlockWriter& writer) const {
    const std::string request = encode_read_request(make_page_request(store_name, now_micros, position));
    const auto page = wait_for_callback<absl::StatusOr<std::string>>(
        handles_.loop, [&](auto on_done) { store_.read_rows(shard_id_, request, std::move(on_done)); });
    if (absl::IsFailedPrecondition(page.status())) return true;
    TIDEMARK_RETURN_IF_ERROR(page.status());

    ReadResultReader reader(*page);
    const std::optional<ResumePosition> resume = decode_resume_position(reader.get_resume_position());
    // The last partition of an ordinary page may be incomplete, so the next page starts with it.
    std::optional<Token> next_token;
    if (resume && !position.is_large_partition()) next_token = compute_token(resume->partition_key);
    for (ResultRow row; reader.read_row(row) && !(next_token && compute_token(row.partition_key) == next_token);) {
      writer.append_row(store_name.table_id, row);
    }
    if (next_token) {
      position.set_is_large_partition(next_token == position.first_token());
      position.set_first_token(*next_token);
      return false;
    }
    position.set_resume_position(std::string(reader.get_resume_position()));
    if (resume) return false;
    if (!position.is_large_partition() || position.first_token() >= get_last_token(shard_id_)) return true;
    position.set_is_large_partition(false);
    position.set_first_token(position.first_token() + 1);
    return false;
  }

 private:
  [[nodiscard]] ReadRequest make_page_request(const StoreName& store_name, ClockMicros now_micros,
                                              const backup::ScanPosition& position) const {
    ReadRequest request{.store_name = store_name,
                        .first_token = position.first_token(),
                        .last_token = get_last_token(shard_id_),
                        .reads_static_cells = true,
                        .returns_static_only_rows = true,
                        .keeps_row_markers = true,
                        .resume_position = position.resume_position(),
                        .byte_limit = kPageBytes,
                        .now_micros = now_micros};
    if (position.is_large_partition()) {
      request.last_token = request.first_token;
      request.byte_limit = kLargePartitionPageBytes;
      request.dead_row_limit = kLargePartitionDeadRowCount;
    }
    return request;
  }

  NodeId node_id_;
  ShardId shard_id_;
  const LoopHandles& handles_;
  storage::StoreHandle& store_;
};

template <typename Descriptor>
absl::Status append_descriptor(const catalog::RegisterRow& row, DescriptorKind kind,
                               google::protobuf::RepeatedPtrField<Descriptor>& descriptors) {
  if (!catalog::has_kind(row.key.name, kind)) return absl::OkStatus();
  TIDEMARK_ASSIGN_OR_RETURN(Descriptor descriptor, catalog::parse_descriptor<Descriptor>(row.record));
  if (catalog::is_visible(descriptor)) descriptors.Add(std::move(descriptor));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ShardId> parse_shard_id(uint32_t shard) {
  if (shard < kShardCount) return static_cast<ShardId>(shard);
  return absl::InvalidArgumentError(fmt::format("shard={} is not below {}", shard, kShardCount));
}

absl::StatusOr<ClockMicros> read_cluster_time(const NodeHandles& node) {
  if (const std::optional<ClockMicros> now_micros = node.clock.read_clock()) return *now_micros;
  return absl::UnavailableError("the node's clock is not synchronized");
}

absl::StatusOr<backup::SchemaPage> read_schema_page(const NodeHandles& node, const backup::SchemaRequest& request) {
  catalog::RegisterScan scan{.cursor = request.cursor()};
  TIDEMARK_ASSIGN_OR_RETURN(scan.shard_id, parse_shard_id(request.shard()));
  if (!request.keyspace_name().empty()) scan.partition = request.keyspace_name();
  if (request.reads_only_roles()) scan.names = make_row_range(std::string(1, to_underlying(DescriptorKind::kRole)));
  const LoopHandles& handles = node.loops[get_loop_index(scan.shard_id, node.loops.size())];
  const auto registers = wait_for_callback<absl::StatusOr<catalog::RegisterPage>>(handles.loop, [&](auto on_done) {
    catalog::RegisterClient(handles.loop, handles.router).list_registers(scan, ReadLevel::kStrong, std::move(on_done));
  });
  TIDEMARK_RETURN_IF_ERROR(registers.status());
  backup::SchemaPage page;
  backup::Schema& schema = *page.mutable_schema();
  for (const catalog::RegisterRow& row : registers->rows) {
    TIDEMARK_RETURN_IF_ERROR(append_descriptor(row, DescriptorKind::kKeyspace, *schema.mutable_keyspaces()));
    TIDEMARK_RETURN_IF_ERROR(append_descriptor(row, DescriptorKind::kTable, *schema.mutable_tables()));
    TIDEMARK_RETURN_IF_ERROR(append_descriptor(row, DescriptorKind::kRole, *schema.mutable_roles()));
  }
  page.set_next_cursor(registers->next_cursor);
  TIDEMARK_ASSIGN_OR_RETURN(const ClockMicros now_micros, read_cluster_time(node));
  page.set_clock_micros(now_micros);
  return page;
}

absl::StatusOr<backup::StoresReply> list_shard_stores(const NodeHandles& node, const backup::StoresRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(request.shard()));
  const OwnReplica replica(node, shard_id);
  TIDEMARK_RETURN_IF_ERROR(replica.check_serving(ReadLevel::kStrong));
  TIDEMARK_ASSIGN_OR_RETURN(const std::vector<StoreName> store_names, replica.list_stores());
  TIDEMARK_RETURN_IF_ERROR(replica.check_serving(ReadLevel::kLocal));
  backup::StoresReply reply;
  for (const StoreName& store_name : store_names) *reply.add_stores() = backup::make_store(store_name);
  return reply;
}

absl::StatusOr<backup::RowsReply> read_row_block(const NodeHandles& node, const backup::RowsRequest& request) {
  TIDEMARK_ASSIGN_OR_RETURN(const ShardId shard_id, parse_shard_id(request.shard()));
  const OwnReplica replica(node, shard_id);
  TIDEMARK_RETURN_IF_ERROR(replica.check_serving(ReadLevel::kStrong));
  TIDEMARK_ASSIGN_OR_RETURN(ClockMicros now_micros, read_cluster_time(node));

  backup::ScanPosition start_position;
  start_position.set_first_token(get_first_token(shard_id));
  backup::ScanPosition position = request.has_position() ? request.position() : start_position;
  backup::RowBlockWriter writer;
  const MonotonicTime end_time = std::chrono::steady_clock::now() + kBlockDuration;
  int store_index = 0;
  while (store_index < request.stores_size() && writer.get_size_bytes() < kBlockBytes &&
         std::chrono::steady_clock::now() < end_time) {
    const StoreName store_name = backup::get_store_name(request.stores(store_index));
    TIDEMARK_ASSIGN_OR_RETURN(const bool is_exhausted, replica.copy_page(store_name, now_micros, position, writer));
    if (!is_exhausted) continue;
    ++store_index;
    position = start_position;
  }
  TIDEMARK_RETURN_IF_ERROR(replica.check_serving(ReadLevel::kLocal));

  backup::RowsReply reply;
  TIDEMARK_ASSIGN_OR_RETURN(now_micros, read_cluster_time(node));
  TIDEMARK_ASSIGN_OR_RETURN(*reply.mutable_block(), writer.finish_block(now_micros));
  reply.set_finished_store_count(store_index);
  *reply.mutable_position() = std::move(position);
  return reply;
}

}  // namespace tidemark::server
