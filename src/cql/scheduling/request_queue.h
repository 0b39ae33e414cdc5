#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/prefetch.h"
#include "cql/scheduling/scheduled_request.h"

namespace tidemark::cql {

// The requests of one tenant that wait for their start. Each connection has a lane for its late writes and one for its
// other requests. The lanes take turns, so that one with a backlog does not delay the others.
class RequestQueue {
 public:
  [[nodiscard]] bool empty() const { return turns_.empty(); }
  [[nodiscard]] const ScheduledRequest& get_next_request() const { return *turns_.front().front(); }

  [[nodiscard]] size_t get_lane_count() const { return turns_.size(); }

  [[nodiscard]] size_t get_lane_length(const void* connection_id, bool is_late) const {
    const auto entry = lanes_.find({connection_id, is_late});
    return entry != lanes_.end() ? entry->second->size() : 0;
  }

  ScheduledRequest& push_request(ScheduledPointer request) {
    Requests*& requests = lanes_[{request->connection_id, request->is_late}];
    if (requests == nullptr) requests = &turns_.emplace_back();
    return *requests->emplace_back(std::move(request));
  }

  ScheduledPointer pop_request() {
    ScheduledPointer request = std::move(turns_.front().front());
    turns_.front().pop_front();
    if (turns_.front().empty()) {
      lanes_.erase({request->connection_id, request->is_late});
      turns_.pop_front();
    } else {
      skip_lane();
    }
    if (!empty()) prefetch_request(turns_.front());
    return request;
  }

  void skip_lane() { turns_.splice(turns_.end(), turns_, turns_.begin()); }

 private:
  using Requests = std::list<ScheduledPointer>;

  // A queued request has usually left the processor's cache.
  static void prefetch_request(const Requests& lane) {
    constexpr size_t kRequestBytes = 768;
    prefetch_bytes(lane.front().get(), kRequestBytes);
    if (lane.size() > 1) prefetch_objects(*std::next(lane.begin()));
  }

  std::list<Requests> turns_;  // None is empty.
  absl::flat_hash_map<std::pair<const void*, bool>, Requests*> lanes_;
};

}  // namespace tidemark::cql
