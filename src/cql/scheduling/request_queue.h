#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "cql/scheduling/scheduled_request.h"

namespace tidemark::cql {

// The requests of one tenant that wait for their start. Its connections take turns, so that one with a backlog does not
// delay the others, and the requests of each keep their order.
class RequestQueue {
 public:
  [[nodiscard]] bool empty() const { return turns_.empty(); }
  [[nodiscard]] const ScheduledRequest& get_next_request() const { return *turns_.front().front(); }

  // Returns null if no request of `connection_id` is queued.
  [[nodiscard]] const ScheduledRequest* find_oldest_request(const void* connection_id) const {
    const auto entry = connections_.find(connection_id);
    return entry != connections_.end() ? entry->second->front().get() : nullptr;
  }

  ScheduledRequest& push_request(ScheduledPointer request) {
    Requests*& requests = connections_[request->connection_id];
    if (requests == nullptr) requests = &turns_.emplace_back();
    return *requests->emplace_back(std::move(request));
  }

  ScheduledPointer pop_request() {
    ScheduledPointer request = std::move(turns_.front().front());
    turns_.front().pop_front();
    if (turns_.front().empty()) {
      connections_.erase(request->connection_id);
      turns_.pop_front();
    } else {
      turns_.splice(turns_.end(), turns_, turns_.begin());
    }
    return request;
  }

 private:
  using Requests = std::list<ScheduledPointer>;

  std::list<Requests> turns_;  // None is empty.
  absl::flat_hash_map<const void*, Requests*> connections_;
};

}  // namespace tidemark::cql
