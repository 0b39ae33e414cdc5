#include "simulation/cql/call.h"

#include <algorithm>

namespace tidemark::simulation::application {
namespace {

double get_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

bool is_refused(const Attempt& attempt) {
  using enum cql::ErrorCode;
  if (!attempt.response || !attempt.response->error_code) return false;
  if (attempt.response->message.find("not executed") != std::string::npos) return true;
  return attempt.response->error_code != kWriteTimeout && attempt.response->error_code != kTruncateError;
}

}  // namespace

Outcome Call::get_outcome() const {
  if (find_result() != nullptr) return Outcome::kSuccess;
  return std::ranges::all_of(attempts, is_refused) ? Outcome::kRefused : Outcome::kUnknown;
}

const Response* Call::find_result() const {
  const Attempt* answer = find_answer();
  return answer != nullptr && !answer->response->error_code ? &*answer->response : nullptr;
}

bool Call::is_sent_before(const Call& later) const {
  const std::optional<int64_t>& later_micros = later.request.timestamp_micros;
  if (request.timestamp_micros && later_micros && *later_micros < *request.timestamp_micros) return false;
  return attempts.size() == 1 && later.attempts.size() == 1 && attempts[0].connection == later.attempts[0].connection &&
         attempts[0].message_index < later.attempts[0].message_index;
}

std::string Call::describe_call() const {
  std::string text = fmt::format("{:.6f} client {}", get_seconds(start_time), client_index);
  if (!request.timestamp_micros) text += " (no timestamp)";
  if (clock_error != Duration{}) text += fmt::format(" (clock {:+.3f} s)", get_seconds(clock_error));
  text += ": " + request.describe_request();
  for (const Attempt& attempt : attempts) {
    text += fmt::format("\n      {:.6f} to node {} as message {}: ", get_seconds(attempt.send_time),
                        to_underlying(attempt.node_id), attempt.message_index);
    text += attempt.response
                ? fmt::format("{:.6f} {}", get_seconds(attempt.response_time), attempt.response->describe_response())
                : "no response";
  }
  return text;
}

}  // namespace tidemark::simulation::application
