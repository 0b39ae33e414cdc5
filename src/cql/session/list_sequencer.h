#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/scheduler.h"
#include "cql/query/list_access.h"

namespace tidemark::cql {

// Makes a list edit read the list as the earlier requests of its connection left it, and before the later ones change
// it (P9). A conditional write waits for the earlier writes to its partition. Requests that do not depend on each other
// never wait.
class ListSequencer {
 public:
  using RequestId = uint64_t;

  // Call in the order of arrival, for each request that may be a write.
  RequestId add_request();
  // Call once the request is answered or known to be no write. May be repeated.
  void remove_request(RequestId request_id);
  // Call once a conditional write is sent to its proposer, which orders the later conditional writes after it.
  void mark_write_submitted(RequestId request_id);

  // Returns true if the request may proceed. Otherwise `on_change` runs later, when the call is worth repeating, and
  // must not call the sequencer itself.
  bool try_start_accesses(RequestId request_id, const ListAccesses& accesses, Task on_change);

 private:
  struct Request {
    std::optional<ListAccesses> accesses;  // Absent until the request has been evaluated.
    bool is_edit = false;
    std::vector<Task> waiters;
  };

  std::map<RequestId, Request> requests_;
  RequestId next_request_id_ = 0;
  size_t edit_count_ = 0;
};

}  // namespace tidemark::cql
