#pragma once

#include <absl/status/status.h>

#include <string>
#include <vector>

#include "base/scheduler.h"

namespace tidemark::cql {

class ClientRequest;

// The events of one request that has the tracing flag.
class RequestTrace {
 public:
  // `request` owns the trace, and has retained its body.
  explicit RequestTrace(const ClientRequest& request);

  // A version 1 UUID whose last four bytes are the id of this node.
  [[nodiscard]] const std::string& get_id() const { return id_; }

  // Beyond a limit, only the latest event is kept.
  void add_event(std::string activity);

  // Puts the trace into the node's TraceStore.
  void finish_trace(const absl::Status& status, size_t response_bytes);

 private:
  const ClientRequest& request_;
  const int64_t start_micros_;  // Unix time.
  const std::string id_;
  std::vector<std::pair<Duration, std::string>> events_;  // With the time since the request's arrival.
  size_t omitted_count_ = 0;
};

}  // namespace tidemark::cql
