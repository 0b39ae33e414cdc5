#include "cql/session/trace_store.h"

#include "cql/types/wire.h"

namespace tidemark::cql {
namespace {

// The memory of a trace beside its encoding.
constexpr size_t kTraceOverheadBytes = 192;
constexpr char kRequestType = 0;
constexpr char kReplyType = 1;
// A message may be lost, or sent before the connection is up. The attempts end within a driver's shortest timeout.
constexpr int kAttemptCount = 4;
constexpr Duration kAttemptInterval = std::chrono::milliseconds(400);

std::string encode_trace(const StoredTrace& trace) {
  std::string bytes = encode_number(trace.role_id);
  for (const VirtualRow& row : trace.rows) {
    bytes += static_cast<char>(row.size());
    for (const std::optional<std::string>& value : row) append_value(bytes, value ? Value{*value} : Value::make_null());
  }
  return bytes;
}

}  // namespace

std::optional<StoredTrace> decode_trace(std::string_view bytes) {
  ByteReader reader(bytes);
  StoredTrace trace{.role_id = read_big_endian<uint64_t>(reader)};
  while (reader.is_ok() && !reader.is_at_end()) {
    for (std::optional<std::string>& value : trace.rows.emplace_back(reader.read_fixed<uint8_t>())) {
      if (const Value read = read_value(reader); read.is_present()) value = read.bytes;
    }
  }
  return reader.is_ok() && !trace.rows.empty() ? std::optional(std::move(trace)) : std::nullopt;
}

void TraceStore::add_trace(const std::string& trace_id, const StoredTrace& trace) {
  std::string bytes = encode_trace(trace);
  bytes.shrink_to_fit();
  const size_t size_bytes = bytes.size() + kTraceOverheadBytes;
  const MutexLock lock(mutex_);
  if (!traces_.try_emplace(trace_id, std::move(bytes)).second) return;
  roles_[trace.role_id].ids.push_back(trace_id);
  roles_[trace.role_id].size_bytes += size_bytes;
  size_bytes_ += size_bytes;
  while (size_bytes_ > kMaxSizeBytes) {
    const auto largest =
        std::ranges::max_element(roles_, {}, [](const auto& entry) { return entry.second.size_bytes; });
    RoleTraces& role = largest->second;
    const size_t removed_bytes = traces_.extract(role.ids.front()).mapped().size() + kTraceOverheadBytes;
    role.ids.pop_front();
    role.size_bytes -= removed_bytes;
    size_bytes_ -= removed_bytes;
    if (role.ids.empty()) roles_.erase(largest);
  }
}

std::string TraceStore::find_trace(const std::string& trace_id) const {
  const MutexLock lock(mutex_);
  const auto found = traces_.find(trace_id);
  return found == traces_.end() ? "" : found->second;
}

std::vector<std::string> TraceStore::list_trace_ids(std::optional<uint64_t> role_id, const std::string& first_id,
                                                    size_t max_count) const {
  std::vector<std::string> ids;
  const MutexLock lock(mutex_);
  for (auto entry = traces_.lower_bound(first_id); entry != traces_.end() && ids.size() < max_count; ++entry) {
    if (!role_id || decode_number<uint64_t>(entry->second) == *role_id) ids.push_back(entry->first);
  }
  return ids;
}

void TraceFetcher::fetch_trace(NodeId node_id, const std::string& trace_id,
                               Callback<std::optional<std::string>> on_done) {
  if (transport_ == nullptr) return on_done(std::nullopt);
  const uint64_t call_id = scheduler_.generate_random();
  calls_[call_id] = std::move(on_done);
  send_request(node_id, call_id, trace_id, kAttemptCount);
}

void TraceFetcher::send_request(NodeId node_id, uint64_t call_id, const std::string& trace_id, int remaining_count) {
  if (!calls_.contains(call_id)) return;
  if (remaining_count == 0) return calls_.extract(call_id).mapped()(std::nullopt);
  transport_->send_message({node_id, Protocol::kTrace, loop_shard_id_},
                           kRequestType + encode_number(call_id) + trace_id);
  scheduler_.schedule_task(kAttemptInterval, [this, node_id, call_id, trace_id, remaining_count] {
    send_request(node_id, call_id, trace_id, remaining_count - 1);
  });
}

// The reply has the shard of the request, and so reaches the loop that asked.
void TraceFetcher::handle_message(NodeId sender_id, ShardId shard_id, std::string_view payload) {
  ByteReader reader(payload);
  const auto type = static_cast<char>(reader.read_fixed<uint8_t>());
  const auto call_id = read_big_endian<uint64_t>(reader);
  std::string contents(reader.read_remaining());
  if (!reader.is_ok()) return;
  if (type == kRequestType) {
    transport_->send_message({sender_id, Protocol::kTrace, shard_id},
                             kReplyType + encode_number(call_id) + store_.find_trace(contents));
  } else if (auto call = calls_.extract(call_id)) {
    call.mapped()(std::move(contents));
  }
}

}  // namespace tidemark::cql
