#include "simulation/driver.h"

#include "model/mutation.h"

namespace tidemark::simulation {
namespace {

using namespace std::chrono_literals;
using replication::Outcome;

constexpr int64_t kStartTimestampMicros = 1'800'000'000'000'000;
constexpr int kMaxClockWaitCount = 100;

// What cql::WriteExecution does with one mutation.
struct ServerRequest : std::enable_shared_from_this<ServerRequest> {
  ServerRequest(Boot& node_boot, std::shared_ptr<cql::RequestStamper> connection, int64_t timestamp_micros,
                MonotonicTime arrival_time)
      : boot(node_boot), stamper(std::move(connection)), stamp(*stamper, timestamp_micros, arrival_time) {}

  void execute_write(const Call& call, Attempt& attempt, const std::function<void(Outcome)>& on_done) {
    std::optional<clock::AssignedVersion> assigned = stamp.get_version();
    if (!assigned) {
      const absl::StatusOr<Duration> hold_time = stamp.check_timestamp(/*is_write=*/true);
      if (!hold_time.ok()) return on_done(Outcome::kTimeout);
      if (++clock_wait_count > kMaxClockWaitCount) return on_done(Outcome::kUnavailable);
      return boot.process.schedule_task(
          *hold_time > 0s ? *hold_time : 10ms,
          [self = shared_from_this(), &call, &attempt, on_done] { self->execute_write(call, attempt, on_done); });
    }
    if (call.is_delete) assigned->rank_as_delete();
    const uint64_t partition_hash = std::hash<std::string_view>()(read_mutation_header(call.mutation)->partition_key);
    if (!stamp.try_order_write(assigned->version, std::array{partition_hash})) return on_done(Outcome::kTimeout);
    attempt.version = assigned->version;
    attempt.assignment_delay = assigned->assignment_time - assigned->start.arrival_time;
    const clock::TimestampEpoch epoch = boot.clock.read_reference().schedule.epochs.front();
    attempt.measured_constant = 1us * (epoch.wall_offset_micros + epoch.lead_micros);
    std::string mutation = call.mutation;
    stamp_mutation(mutation, assigned->version);
    boot.database->write_mutation(*assigned, call.shard_id, std::move(mutation),
                                  [on_done](const replication::WriteResult& result) { on_done(result.outcome); });
  }

  Boot& boot;
  std::shared_ptr<cql::RequestStamper> stamper;
  cql::RequestStamp stamp;
  int clock_wait_count = 0;
};

void finish_call(Call& call, Outcome outcome) {
  if (call.outcome) return;
  call.outcome = outcome;
  std::exchange(call.on_done, nullptr)();
}

}  // namespace

Driver::Driver(Cluster& cluster, const DriverOptions& options)
    : cluster_(cluster), simulator_(cluster.simulator), options_(options) {
  for (const auto& node : cluster.nodes)
    node->boot_listeners.emplace_back([this](Node& booted) { reconnect_node(booted); });
}

void Driver::reconnect_node(Node& node) {
  connections_[node.get_id()] = {std::make_shared<cql::RequestStamper>(*node.get_boot()->database, [this, &node] {
    return kStartTimestampMicros + (simulator_.get_time() + node.wall_clock_error) / 1us;
  })};
}

Duration Driver::get_clock_error() const {
  return options_.clock_error - (simulator_.get_time() - drift_start_time_) * drift_ppm_ / 1'000'000;
}

Node& Driver::draw_node() const {
  while (true) {
    Node& node = cluster_.draw_node();
    if (!options_.region || get_region(node.get_id()) == *options_.region) return node;
  }
}

int64_t Driver::read_timestamp() {
  int64_t micros = kStartTimestampMicros + (simulator_.get_time() + get_clock_error()) / 1us;
  micros -= micros % options_.resolution_micros;
  return last_timestamp_micros_ = options_.is_monotonic ? std::max(micros, last_timestamp_micros_ + 1) : micros;
}

void Driver::disturb_clock(Duration step, int64_t drift_ppm) {
  options_.clock_error = get_clock_error() + step;
  drift_start_time_ = simulator_.get_time();
  drift_ppm_ = drift_ppm;
}

void Driver::hold_requests(const Node& node, Duration duration) {
  Duration& delivery_time = connections_[node.get_id()].delivery_time;
  delivery_time = std::max(delivery_time, simulator_.get_time() + duration);
}

void Driver::start_call(Call& call, Node& node) {
  call.start_time = simulator_.get_time();
  const int64_t timestamp_micros = read_timestamp();
  send_attempt(call, node, timestamp_micros);
  simulator_.schedule_event(options_.timeout, [&call] { finish_call(call, Outcome::kTimeout); });
  if (!options_.speculation_delay) return;
  simulator_.schedule_event(*options_.speculation_delay,
                            [this, &call, timestamp_micros] { send_further_attempt(call, timestamp_micros); });
}

void Driver::send_further_attempt(Call& call, int64_t timestamp_micros) {
  if (call.outcome || call.attempts.size() == options_.max_attempt_count) return;
  simulator_.record_event("further driver attempt");
  send_attempt(call, draw_node(), options_.stamps_each_attempt ? read_timestamp() : timestamp_micros);
}

void Driver::handle_outcome(Call& call, int64_t timestamp_micros, Outcome outcome) {
  const bool is_final = outcome == Outcome::kSuccess || call.attempts.size() == options_.max_attempt_count;
  is_final ? finish_call(call, outcome) : send_further_attempt(call, timestamp_micros);
}

void Driver::send_attempt(Call& call, Node& node, int64_t timestamp_micros) {
  const Duration now = simulator_.get_time();
  Attempt& attempt = call.attempts.emplace_back(Attempt{timestamp_micros, node.get_id()});
  const auto send_response = [this, &call, timestamp_micros](Outcome outcome) {
    simulator_.schedule_event(50us, [=, this, &call] { handle_outcome(call, timestamp_micros, outcome); });
  };
  Connection& connection = connections_[node.get_id()];
  connection.delivery_time = std::max(connection.delivery_time, now + simulator_.draw_duration(50us, 500us));
  simulator_.schedule_event(
      connection.delivery_time - now, [=, this, &call, &attempt, &node, &connection, stamper = connection.stamper] {
        if (node.get_boot() == nullptr || stamper != connection.stamper) return send_response(Outcome::kTimeout);
        Boot& boot = *node.get_boot();
        // As if a later segment had always replaced the kernel's receive time.
        boot.process.run_task([=, this, &call, &attempt, &boot] {
          attempt.arrival_time = simulator_.get_time();
          std::make_shared<ServerRequest>(boot, stamper, timestamp_micros, boot.clock.get_hardware_time())
              ->execute_write(call, attempt, send_response);
        });
      });
}

}  // namespace tidemark::simulation
