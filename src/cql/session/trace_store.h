#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "base/transport.h"
#include "cql/query/virtual_table.h"

namespace tidemark::cql {

struct StoredTrace {
  uint64_t role_id = 0;          // Of the role that sent the request.
  std::vector<VirtualRow> rows;  // That of system_traces.sessions, then those of system_traces.events.
};

// Returns nullopt if `bytes` is empty or malformed. See docs/formats/peer-protocol.md.
std::optional<StoredTrace> decode_trace(std::string_view bytes);

// The latest traces of the requests that this node has coordinated, in memory. When it is full, the role with the most
// bytes loses its oldest. Thread-safe.
class TraceStore {
 public:
  static constexpr size_t kMaxSizeBytes = size_t{2} << 20;

  void add_trace(const std::string& trace_id, const StoredTrace& trace);

  // Returns the encoded trace, or an empty string.
  [[nodiscard]] std::string find_trace(const std::string& trace_id) const;

  // Returns the ids of one role's traces, or of all, from `first_id` on in ascending order of their bytes.
  [[nodiscard]] std::vector<std::string> list_trace_ids(std::optional<uint64_t> role_id, const std::string& first_id,
                                                        size_t max_count) const;

 private:
  struct RoleTraces {
    std::deque<std::string> ids;  // The oldest first.
    size_t size_bytes = 0;
  };

  mutable Mutex mutex_;
  std::map<std::string, std::string> traces_ ABSL_GUARDED_BY(mutex_);  // By id.
  std::map<uint64_t, RoleTraces> roles_ ABSL_GUARDED_BY(mutex_);
  size_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Fetches a trace from the node that its id names, with Protocol::kTrace. Used on one event loop, which it outlives.
class TraceFetcher {
 public:
  // `loop_shard_id` is a shard of this loop. Without `transport`, only this node's traces are found.
  TraceFetcher(const TraceStore& store, Scheduler& scheduler, Transport* transport, ShardId loop_shard_id)
      : store_(store), scheduler_(scheduler), transport_(transport), loop_shard_id_(loop_shard_id) {}

  // Yields what TraceStore::find_trace returns on `node_id`, or nullopt if that node does not answer.
  void fetch_trace(NodeId node_id, const std::string& trace_id, Callback<std::optional<std::string>> on_done);

  void handle_message(NodeId sender_id, ShardId shard_id, std::string_view payload);

 private:
  void send_request(NodeId node_id, uint64_t call_id, const std::string& trace_id, int remaining_count);

  const TraceStore& store_;
  Scheduler& scheduler_;
  Transport* const transport_;
  const ShardId loop_shard_id_;
  std::map<uint64_t, Callback<std::optional<std::string>>> calls_;  // By a random id.
};

}  // namespace tidemark::cql
