#include "server/admin/admin_event_log.h"

#include <spdlog/spdlog.h>

namespace tidemark::server {
namespace {

constexpr size_t kMaxLoggedBodyBytes = 512;
constexpr Duration kRepeatInterval = std::chrono::seconds(10);

void write_line(const HttpRequest& request, const HttpResponse& response, std::string_view body) {
  const bool has_failed = response.status_code != 200;
  spdlog::log(has_failed ? spdlog::level::warn : spdlog::level::info, "admin request: path={} client={} status={}{}{}",
              request.path, request.client_address, response.status_code,
              body.empty() ? "" : fmt::format(" body={:?}", body.substr(0, kMaxLoggedBodyBytes)),
              has_failed ? fmt::format(" reason={:?}",
                                       response.body.substr(0, std::min(response.body.find('\n'), kMaxLoggedBodyBytes)))
                         : "");
}

}  // namespace

void AdminEventLog::log_operation(const HttpRequest& request, const HttpResponse& response) {
  write_line(request, response, request.body);
}

void AdminEventLog::log_repeated_request(const HttpRequest& request, const HttpResponse& response) {
  const std::string host = request.client_address.substr(0, request.client_address.rfind(':'));
  const std::string key = fmt::format("{} {} {}", request.path, host, response.status_code);
  const MonotonicTime now = std::chrono::steady_clock::now();
  const MutexLock lock(mutex_);
  std::erase_if(next_log_times_, [now](const auto& entry) { return entry.second <= now; });
  if (next_log_times_.try_emplace(key, now + kRepeatInterval).second) write_line(request, response, {});
}

}  // namespace tidemark::server
