// Usage: plant_row DATA_DIRECTORY STORE_NAME PARTITION_KEY
//
// Adds a row to a stopped node's row store, bypassing replication and the lifecycle journal, and prints its shard. The
// tests of `verify` and of the scrub use it to plant a difference.

#include <span>

#include "model/mutation.h"
#include "model/token.h"
#include "storage/row_store.h"
#include "support/task_queue.h"

int main(int argument_count, char** argument_values) {
  using namespace tidemark;  // NOLINT(google-build-using-namespace)
  const std::span arguments(argument_values, argument_count);
  TIDEMARK_CHECK(arguments.size() == 4, "usage: plant_row DATA_DIRECTORY STORE_NAME PARTITION_KEY");
  const auto store = storage::RowStore::open_store({.directory = std::filesystem::path(arguments[1]) / "rows"});
  const auto store_name = parse_store_name(arguments[2]);
  TIDEMARK_CHECK(store.ok() && store_name.ok(), "{} {}", store.status().ToString(), store_name.status().ToString());

  MutationBuilder builder(*store_name, arguments[3]);
  builder.begin_row("");
  builder.set_row_marker();
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, Version{.clock_micros = 1});

  test::TaskQueue queue;
  const auto handle = (*store)->create_handle(queue, queue.get_post_function());
  const ShardId shard_id = get_partition_shard(arguments[3]);
  handle->apply_mutation(shard_id, mutation);
  bool is_flushed = false;
  handle->wait_for_flush(FlushUrgency::kImmediate, [&] { is_flushed = true; });
  queue.run_until([&] { return is_flushed; });
  fmt::print("{}\n", to_underlying(shard_id));
  return 0;
}
