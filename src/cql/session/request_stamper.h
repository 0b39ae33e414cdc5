#pragma once

#include <functional>
#include <list>
#include <optional>

#include "clock/client_clock.h"
#include "cql/query/database.h"

namespace tidemark::cql {

class RequestStamper;

// The position of one request in the order of writes. It is fixed on construction, which precedes parsing, queueing and
// any read.
class RequestStamp {
 public:
  // `timestamp_micros` is the driver's, and `arrival_time` is of the hardware clock. `stamper` must outlive the stamp.
  RequestStamp(RequestStamper& stamper, std::optional<int64_t> timestamp_micros, MonotonicTime arrival_time);
  ~RequestStamp();
  RequestStamp(const RequestStamp&) = delete;
  RequestStamp& operator=(const RequestStamp&) = delete;

  // Returns nullopt until the version clock is synchronized, and then always the same version. A request that started
  // before the first synchronization never has one.
  std::optional<clock::AssignedVersion> get_version();

  // The time since the client stamped the request, plus the lag of its clock.
  [[nodiscard]] Duration get_age() const;
  // The excess of the age over the connection's lowest, which leaves out a constant lag.
  [[nodiscard]] Duration get_queue_delay() const;

 private:
  friend class RequestStamper;

  RequestStamper& stamper_;
  clock::RequestStart start_;
  bool has_timestamp_ = false;
  bool is_first_attempt_ = true;
  std::optional<clock::AssignedVersion> version_;
  std::list<RequestStamp*>::iterator waiting_position_;  // Valid while version_ is absent.
};

// Assigns the versions of one connection's requests, so that first attempts are ordered as sent (P9). Performs no I/O,
// so it also runs in the simulation.
class RequestStamper {
 public:
  // `read_wall_clock` reads this node's wall clock. `database` must outlive the stamper.
  RequestStamper(Database& database, std::function<ClockMicros()> read_wall_clock);

 private:
  friend class RequestStamp;

  clock::RequestStart estimate_start(std::optional<int64_t> timestamp_micros, MonotonicTime arrival_time);
  void add_request(RequestStamp& stamp, std::optional<int64_t> timestamp_micros);
  // Both return false if the version clock is not synchronized.
  bool assign_version(RequestStamp& stamp);
  bool assign_waiting_versions();

  Database& database_;
  const std::function<ClockMicros()> read_wall_clock_;
  clock::ClientClock client_clock_;
  // The timestamp and arrival of the first request, until the first synchronization lets client_clock_ take it.
  std::optional<std::pair<int64_t, MonotonicTime>> unsynchronized_request_;
  Duration min_age_ = Duration::max();  // Of the requests with a timestamp, at their arrival.
  int64_t last_timestamp_micros_ = 0;   // These three are of the last first attempt with a timestamp.
  ClockMicros last_start_micros_ = 0;
  ClockMicros last_version_micros_ = 0;
  ClockMicros max_version_micros_ = 0;
  std::list<RequestStamp*> waiting_stamps_;  // Those without a version, in the order of arrival.
};

}  // namespace tidemark::cql
