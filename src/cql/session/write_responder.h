#pragma once

#include <memory>
#include <vector>

#include "base/scheduler.h"

namespace tidemark::cql {

class ClientRequest;

// Answers the successful writes of one event loop in small batches. Their state has left the processor's cache during
// their wait, and each part of it points to the next, so only the misses of different requests can overlap.
class WriteResponder {
 public:
  explicit WriteResponder(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Sends the result of `request` before the loop flushes its output, possibly inside the call.
  void add_request(std::shared_ptr<ClientRequest> request);

 private:
  void send_results();

  Scheduler& scheduler_;
  std::vector<std::shared_ptr<ClientRequest>> requests_;
  bool has_deferred_task_ = false;
};

}  // namespace tidemark::cql
