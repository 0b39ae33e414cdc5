#include "simulation/network.h"

#include "replication/messages.h"

namespace tidemark::simulation {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr Duration kFailureDetectionDelay = milliseconds(800);
constexpr Duration kLanDelay = microseconds(100);

constexpr std::array<Duration, 3> kWanRoundTrips{milliseconds(60), milliseconds(80), milliseconds(140)};
constexpr std::array<Duration, 3> kLanRoundTrips{2 * kLanDelay, 2 * kLanDelay, 2 * kLanDelay};

bool has_type(const Route& route, std::string_view message, replication::MessageType type) {
  return route.protocol == Protocol::kReplication && message.starts_with(static_cast<char>(type));
}

bool reports_successor(const Route& route, std::string_view message) {
  replication::WriteReplyMessage reply;
  return has_type(route, message, replication::MessageType::kWriteReply) &&
         replication::decode_body(message.substr(1), reply) && reply.state == replication::WriteState::kSuperseded;
}

}  // namespace

Network::Network(Simulator& simulator, bool has_wan_delay)
    : simulator_(simulator), round_trips_(has_wan_delay ? kWanRoundTrips : kLanRoundTrips) {}

void Network::set_receiver(NodeId node_id, Receiver receiver) {
  set_silent(node_id, receiver == nullptr);
  endpoints_[node_id].receiver = std::move(receiver);
  reset_link(node_id, node_id);
}

void Network::set_silent(NodeId node_id, bool is_silent) {
  endpoints_[node_id].silence_time = is_silent ? std::optional(simulator_.get_time()) : std::nullopt;
}

void Network::set_blocked(NodeId sender_id, NodeId recipient_id, bool is_blocked) {
  std::optional<Duration>& block_time = links_[{sender_id, recipient_id}].block_time;
  block_time = is_blocked ? std::optional(block_time.value_or(simulator_.get_time())) : std::nullopt;
}

void Network::unblock_all() {
  for (auto& [node_ids, link] : links_) link.block_time.reset();
}

Duration Network::get_one_way_delay(NodeId sender_id, NodeId recipient_id) const {
  if (get_region(sender_id) == get_region(recipient_id)) return kLanDelay;
  return round_trips_[get_region(sender_id) + get_region(recipient_id) - 1] / 2;
}

LinkStatus Network::get_link_status(NodeId node_id, NodeId peer_id) {
  if (node_id == peer_id) return {LinkState::kUp};
  const auto is_detected = [this](const std::optional<Duration>& failure_time) {
    return failure_time && simulator_.get_time() - *failure_time >= kFailureDetectionDelay;
  };
  // With a one-way partition, only the node that hears nothing notices.
  const bool is_down =
      is_detected(endpoints_[peer_id].silence_time) || is_detected(links_[{peer_id, node_id}].block_time);
  return {is_down ? LinkState::kDown : LinkState::kUp, 2 * get_one_way_delay(node_id, peer_id)};
}

bool Network::send_message(NodeId sender_id, const Route& route, std::string_view message) {
  if (sender_id == route.node_id) {
    deliver_later(sender_id, route, message, {});
    return true;
  }
  if (get_link_status(sender_id, route.node_id).state == LinkState::kDown) return false;
  Link& link = links_[{sender_id, route.node_id}];
  if (link.block_time || simulator_.draw_chance(faults.loss_probability)) return true;
  if (route.channel == Channel::kBulk && route.node_id == blocks_bulk_channel_to) return true;
  if (sender_id == drops_appends_from && (has_type(route, message, replication::MessageType::kAppend) ||
                                          has_type(route, message, replication::MessageType::kEarlyAppend)))
    return true;
  if (has_type(route, message, replication::MessageType::kBacklogRequest)) simulator_.record_event("backlog request");
  if (has_type(route, message, replication::MessageType::kCompressed)) simulator_.record_event("compressed transfer");
  if (reports_successor(route, message)) simulator_.record_event("reported successor");
  const Duration base_delay = get_one_way_delay(sender_id, route.node_id);
  const Duration jitter = base_delay / 20 + endpoints_[sender_id].jitter + endpoints_[route.node_id].jitter;
  Duration& arrival_time = link.last_arrival_times[to_underlying(route.channel)];
  arrival_time =
      std::max(arrival_time, simulator_.get_time() + simulator_.draw_duration(base_delay, base_delay + jitter));
  if (route.channel == Channel::kBulk) arrival_time += bulk_time_per_byte * message.size();
  const bool is_late = simulator_.draw_chance(faults.reordering_probability);
  const Duration extra_delay = is_late ? simulator_.draw_duration({}, faults.max_reordering_delay) : Duration{};
  deliver_later(sender_id, route, message, arrival_time - simulator_.get_time() + extra_delay);
  return true;
}

void Network::deliver_later(NodeId sender_id, const Route& route, std::string_view message, Duration delay) {
  const Link& link = links_[{sender_id, route.node_id}];
  const format::FormatGate* sender_gate = endpoints_[sender_id].format_gate;
  const auto sender_format = sender_gate != nullptr ? sender_gate->get_active_format() : format::kOldestActiveFormat;
  simulator_.schedule_event(delay,
                            [this, sender_id, sender_format, route, &link, connection_count = link.connection_count,
                             message = std::string(message)]() mutable {
                              const Receiver& receiver = endpoints_[route.node_id].receiver;
                              if (edit_message) edit_message(route, message);
                              if (!receiver || link.connection_count != connection_count) return;
                              format::FormatGate* gate = endpoints_[route.node_id].format_gate;
                              if (gate != nullptr && !gate->is_active(sender_format))
                                gate->advance_format(sender_format);
                              receiver(sender_id, route, std::move(message));
                            });
}

}  // namespace tidemark::simulation
