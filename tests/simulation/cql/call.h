#pragma once

#include "base/ids.h"
#include "base/scheduler.h"
#include "simulation/cql/protocol.h"

namespace tidemark::simulation::application {

class Connection;

inline constexpr Duration kNever = std::chrono::hours(1'000'000);

enum class Outcome : uint8_t { kSuccess, kRefused, kUnknown };

struct Attempt {
  NodeId node_id{};
  const Connection* connection = nullptr;
  size_t message_index = 0;  // On the connection.
  Duration send_time{};
  Duration response_time = kNever;
  std::optional<Response> response;
  // When the connection ended before the response, or before the repetition that follows Unprepared.
  Duration connection_loss_time = kNever;
};

// The record of one request of the application, with all attempts that the driver made. Times are simulated real times.
struct Call {
  // Takes the responses that arrived after end_time into account.
  [[nodiscard]] Outcome get_outcome() const;
  // The attempt whose response the application got, or null after a client timeout or a lost connection.
  [[nodiscard]] const Attempt* find_answer() const { return answer_index ? &attempts[*answer_index] : nullptr; }
  // Null unless the application got a success.
  [[nodiscard]] const Response* find_result() const;
  // Whether each has one attempt, and `later` followed this call on the same connection without a lower timestamp.
  [[nodiscard]] bool is_sent_before(const Call& later) const;
  [[nodiscard]] std::string describe_call() const;

  Request request;
  bool is_idempotent = false;
  bool is_prepared = false;
  bool is_pinned = false;  // All attempts use one connection.
  // Only kIncreasing needs no feature. A call without a timestamp has one attempt.
  enum class Stamping : uint8_t { kIncreasing, kWallClock, kOmitted } stamping = Stamping::kIncreasing;

  size_t client_index = 0;
  Duration clock_error{};  // The timestamp minus start_time.
  // How far the cluster time was certainly behind a correct client's clock at start_time, as after a restart of all
  // time servers. Requests without a timestamp are dated by the cluster time. At most what the injected faults explain.
  Duration cluster_clock_lag{};
  Duration start_time{};
  Duration end_time = kNever;
  std::vector<Attempt> attempts;
  std::optional<size_t> answer_index;
};

}  // namespace tidemark::simulation::application
