#pragma once

#include <map>
#include <string>

#include "base/mutex.h"
#include "server/admin/http_server.h"

namespace tidemark::server {

// Logs who changed, exported or was refused what at the admin endpoint. Thread-safe.
class AdminEventLog {
 public:
  // Logs one line with the start of the request's body.
  static void log_operation(const HttpRequest& request, const HttpResponse& response);

  // For refusals and for the many steps of one backup, restore or scan. Logs no body, and at most one line in ten
  // seconds for each path, client host and status code.
  void log_repeated_request(const HttpRequest& request, const HttpResponse& response);

 private:
  Mutex mutex_;
  std::map<std::string, MonotonicTime> next_log_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tidemark::server
