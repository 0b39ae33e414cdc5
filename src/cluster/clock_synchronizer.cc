#include "cluster/clock_synchronizer.h"

#include <array>
#include <map>
#include <span>

#include "cluster/clock_samples.h"
#include "cluster/time_server.h"

namespace tidemark::cluster {
namespace {

using std::chrono::milliseconds;

constexpr Duration kPollInterval = milliseconds(200);
constexpr Duration kStartupPollInterval = milliseconds(50);
constexpr Duration kStartupPeriod = std::chrono::seconds(5);
// Samples that expire soon are used only if no majority remains without them, so that the published bounds outlast a
// delay of this loop.
constexpr std::array<Duration, 3> kMinLeases = {milliseconds(1000), milliseconds(400), Duration::zero()};
// Each level of the relay tree uses up to one poll interval of the lease, so relayed bounds start from newer samples.
constexpr std::array<Duration, 4> kRelayedMinLeases = {milliseconds(1500), milliseconds(1300), milliseconds(1100),
                                                       milliseconds(900)};
// A node polls the time servers themselves for this long after it last assigned a version or lacked relayed bounds.
constexpr Duration kDirectPollPeriod = std::chrono::seconds(10);

class Synchronizer final : public ClockSynchronizer {
 public:
  explicit Synchronizer(ClockEnvironment environment)
      : environment_(std::move(environment)),
        boot_nonce_(environment_.scheduler.generate_random()),
        boot_time_(environment_.clock.get_hardware_time()) {
    for (const NodeId node_id : environment_.time_server_ids) samples_[node_id];
    if (samples_.contains(environment_.node_id)) time_server_.emplace(environment_, boot_nonce_);
  }

  void poll_servers() {
    const MonotonicTime now = environment_.clock.get_hardware_time();
    const bool is_starting = now < boot_time_ + kStartupPeriod && !is_ready();
    environment_.scheduler.schedule_task(is_starting ? kStartupPollInterval : kPollInterval,
                                         [this] { poll_servers(); });
    if (environment_.clock.is_contradicted()) {
      for (auto& [node_id, samples] : samples_) samples.clear_samples();
      relayed_samples_.clear_samples();
      environment_.clock.revoke_bounds();
    }
    ClockMessage message;
    ClockRequest& request = *message.mutable_request();
    request.set_origin_time(now.time_since_epoch().count());
    request.set_boot_nonce(boot_nonce_);
    request.set_reading_micros(environment_.clock.read_clock().value_or(0));
    if (time_server_) {
      time_server_->update_clock(observe_peers(now), now);
      samples_[environment_.node_id].add_reply(time_server_->answer_request(request, now), now);
    }
    publish_bounds(now);
    if (environment_.clock.take_use() || !relayed_samples_.get_bounds(now, kRelayedMinLeases.back())) {
      direct_poll_end_time_ = now + kDirectPollPeriod;
    }
    for (const NodeId node_id : environment_.time_server_ids) {
      if (node_id != environment_.node_id && now < direct_poll_end_time_) send_message(node_id, message);
    }
    request.set_is_relayed(true);
    if (environment_.relay_id) send_message(*environment_.relay_id, message);
  }

  void handle_message(NodeId sender_id, std::string_view bytes) override {
    ClockMessage message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
    const MonotonicTime now = environment_.clock.get_hardware_time();
    if (message.has_request()) return answer_request(sender_id, message.request(), now);
    const ClockReply& reply = message.reply();
    if (reply.request().boot_nonce() != boot_nonce_) return;
    if (reply.request().is_relayed()) {
      relayed_samples_.add_reply(reply, now);
    } else if (const auto found = samples_.find(sender_id); found != samples_.end()) {
      found->second.add_reply(reply, now);
    }
    publish_bounds(now);
  }

  [[nodiscard]] bool is_ready() const override {
    const VersionClock& clock = environment_.clock;
    return clock.get_uncertainty() && clock.read_clock() &&
           (!time_server_ || time_server_->is_serving(clock.get_hardware_time()));
  }

 private:
  void send_message(NodeId node_id, const ClockMessage& message) {
    environment_.transport.send_message({.node_id = node_id, .protocol = Protocol::kClock},
                                        message.SerializeAsString());
  }

  [[nodiscard]] std::vector<ServerObservation> observe_peers(MonotonicTime now) const {
    std::vector<ServerObservation> peers;
    for (const auto& [node_id, samples] : samples_) {
      if (node_id == environment_.node_id) continue;
      if (const auto observation = samples.get_observation(now)) peers.push_back(*observation);
    }
    return peers;
  }

  void answer_request(NodeId sender_id, const ClockRequest& request, MonotonicTime now) {
    ClockMessage message;
    ClockReply& reply = *message.mutable_reply();
    if (request.is_relayed()) {
      const std::optional<ClockBounds> bounds = compute_bounds(now, kRelayedMinLeases);
      if (!bounds) return;
      const auto lease_micros = (bounds->expiry_time - now) / std::chrono::microseconds(1);
      *reply.mutable_request() = request;
      reply.set_time_micros(bounds->earliest);
      reply.set_step_micros(bounds->latest - bounds->earliest);
      reply.set_lease_micros(lease_micros - lease_micros / 1000);
    } else if (time_server_) {
      reply = time_server_->answer_request(request, now);
    } else {
      return;
    }
    send_message(sender_id, message);
  }

  // Uses the first of `min_leases` for which there are enough samples.
  [[nodiscard]] std::optional<ClockBounds> compute_bounds(MonotonicTime now,
                                                          std::span<const Duration> min_leases) const {
    if (environment_.clock.is_contradicted()) return std::nullopt;
    const size_t majority_size = samples_.size() / 2 + 1;
    for (const Duration min_lease : min_leases) {
      std::vector<ClockBounds> server_bounds;
      for (const auto& [node_id, samples] : samples_) {
        if (const auto bounds = samples.get_bounds(now, min_lease)) server_bounds.push_back(*bounds);
      }
      if (server_bounds.size() >= majority_size) return combine_bounds(server_bounds, majority_size);
      if (const auto bounds = relayed_samples_.get_bounds(now, min_lease)) return bounds;
    }
    return std::nullopt;
  }

  void publish_bounds(MonotonicTime now) {
    if (const auto bounds = compute_bounds(now, kMinLeases)) environment_.clock.publish_bounds(*bounds);
  }

  ClockEnvironment environment_;
  const uint64_t boot_nonce_;
  const MonotonicTime boot_time_;
  std::map<NodeId, ClockSamples> samples_;  // One element for each time server.
  ClockSamples relayed_samples_;
  MonotonicTime direct_poll_end_time_;
  std::optional<TimeServer> time_server_;
};

}  // namespace

std::unique_ptr<ClockSynchronizer> ClockSynchronizer::start_synchronizer(ClockEnvironment environment) {
  auto synchronizer = std::make_unique<Synchronizer>(std::move(environment));
  synchronizer->poll_servers();
  return synchronizer;
}

}  // namespace tidemark::cluster
