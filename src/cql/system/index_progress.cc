#include "cql/system/index_progress.h"

#include "catalog/descriptor_records.h"
#include "cql/types/wire.h"
#include "model/read_request.h"
#include "model/read_result.h"
#include "model/secondary_index.h"

namespace tidemark::cql {
namespace {

// A shard that does not answer counts as not built.
Coroutine<int32_t> count_built_shards(coordination::Database& database, const catalog::TableDescriptor& table,
                                      const catalog::IndexDescriptor& index) {
  const std::string request = encode_read_request({.store_name = catalog::get_store_name(table),
                                                   .index_lookups = {{compute_index_id(index.definition())}},
                                                   .reads_index_state = true});
  int32_t count = 0;
  CallbackGroup reads;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    database.read_rows(static_cast<ShardId>(shard), replication::ReadLevel::kUnprobed, request,
                       reads.make_callback([&count](const replication::ReadResult& result) {
                         count += ReadResultReader(result.rows).get_row_count() > 0 ? 1 : 0;
                       }));
  }
  co_await reads.wait_for_all();
  co_return count;
}

}  // namespace

Coroutine<absl::StatusOr<VirtualRows>> read_index_progress(coordination::Database& database, WorkScheduler& work,
                                                           SchemaPage page) {
  VirtualRows result{.next_partition_key = page.next_keyspace_name, .next_clustering_text = page.next_table_name};
  for (const KeyspaceContents& contents : page.keyspaces) {
    for (const catalog::TableDescriptor& table : contents.tables) {
      for (const catalog::IndexDescriptor& index : table.indexes()) {
        result.rows.push_back({table.keyspace_name(), table.name(), index.name()});
        if (index.definition().empty()) continue;
        work.charge_cost(kShardCount);
        const int32_t built_count = co_await count_built_shards(database, table, index);
        result.rows.back().emplace_back(encode_number(built_count));
        result.rows.back().emplace_back(encode_number(static_cast<int32_t>(kShardCount)));
        co_await work.await_step();
      }
    }
  }
  co_return result;
}

}  // namespace tidemark::cql
