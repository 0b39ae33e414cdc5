#include "server/usage/register_scan.h"

#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "server/admin/loop_call.h"

namespace tidemark::server {
namespace {

constexpr size_t kMaxConcurrentReadCount = 16;

}  // namespace

catalog::RegisterScan make_partition_scan(const std::string& partition, const std::string& name_prefix) {
  return {.shard_id = get_partition_shard(partition),
          .partition = partition,
          .names = {name_prefix, std::string(1, static_cast<char>(name_prefix.front() + 1))}};
}

absl::Status visit_registers(const NodeHandles& node, std::vector<catalog::RegisterScan> scans,
                             replication::ReadLevel level,
                             absl::FunctionRef<void(const catalog::RegisterRow&)> visit_row) {
  using PageResult = absl::StatusOr<catalog::RegisterPage>;
  while (!scans.empty()) {
    std::vector<std::pair<catalog::RegisterScan, std::future<PageResult>>> reads;
    for (; !scans.empty() && reads.size() < kMaxConcurrentReadCount; scans.pop_back()) {
      const catalog::RegisterScan& scan = scans.back();
      const LoopHandles& handles = node.loops[get_loop_index(scan.shard_id, node.loops.size())];
      reads.emplace_back(
          scan, start_on_loop<PageResult>(handles.loop, [&handles, scan, level](auto on_done) {
            catalog::RegisterClient(handles.loop, handles.router).list_registers(scan, level, std::move(on_done));
          }));
    }
    for (auto& [scan, future] : reads) {
      TIDEMARK_ASSIGN_OR_RETURN(const catalog::RegisterPage page, future.get());
      for (const catalog::RegisterRow& row : page.rows) visit_row(row);
      scan.cursor = page.next_cursor;
      if (!scan.cursor.empty()) scans.push_back(std::move(scan));
    }
  }
  return absl::OkStatus();
}

}  // namespace tidemark::server
