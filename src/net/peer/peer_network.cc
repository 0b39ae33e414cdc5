#include "net/peer/peer_network.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "base/bytes.h"
#include "base/loop_assignment.h"
#include "base/status_macros.h"
#include "net/peer/format_barrier.h"
#include "net/peer/message_counts.h"
#include "net/peer/peer_acceptor.h"
#include "net/peer/peer_link.h"
#include "net/socket.h"

namespace tidemark::net {
namespace {

struct ForwardedHeader {
  NodeId sender_id{};
  uint32_t payload_bytes = 0;
  FrameType type{};
  ShardId shard_id{};
};

LinkChannel select_channel(const Route& route) {
  if (route.channel == Channel::kBulk) return LinkChannel::kBulk;
  const bool is_control = route.protocol == Protocol::kClock || route.protocol == Protocol::kGossip ||
                          route.protocol == Protocol::kDiskMark;
  return is_control ? LinkChannel::kControl : LinkChannel::kLive;
}

}  // namespace

class PeerNetwork::LoopTransport final : public Transport {
 public:
  LoopTransport(PeerNetwork& network, EventLoop& loop, uint32_t loop_index, size_t loop_count,
                FileDescriptor datagram_socket)
      : network_(network),
        loop_index_(loop_index),
        datagram_socket_(loop, loop_index, std::move(datagram_socket)),
        environment_{.loop = loop,
                     // A peer expects the control connections on its first loop.
                     .loop_index = loop_index + 1 == loop_count ? 0 : loop_index,
                     .directory = network.directory_,
                     .datagram_socket = datagram_socket_,
                     .deliver_message = [this](NodeId sender_id,
                                               const Frame& frame) { format_barrier_.pass_frame(sender_id, frame); }},
        format_barrier_(loop, network.directory_.get_identity(),
                        [this](NodeId sender_id, const Frame& frame) { receive_message(sender_id, frame); }),
        forwarded_batches_(loop_count) {}

  bool send_message(const Route& route, std::string_view message) override {
    if (message.size() > kMaxMessageBytes) [[unlikely]] {
      spdlog::error("refused an oversized message: protocol={} message_bytes={}", to_underlying(route.protocol),
                    message.size());
      return false;
    }
    // Gossip stays readable, because it tells a node of an older release that it must exit.
    const format::FormatVersion format = route.protocol == Protocol::kGossip
                                             ? format::kOldestFormat
                                             : network_.directory_.get_identity().format_gate->get_active_format();
    const Frame frame{
        .type = make_message_type(route.protocol, format), .shard_id = route.shard_id, .payload = message};
    if (is_local_node(route.node_id)) {
      if (!route.may_overtake || !get_loop().is_in_urgent_work()) return forward_message(route.node_id, frame);
      forward_urgent_message(route.node_id, frame);
      return true;
    }
    const LinkChannel channel = select_channel(route);
    LoopTransport& control = *network_.transports_.back();
    if (channel != LinkChannel::kControl || &control == this) {
      if (!get_link(route.node_id, channel).send_frame(frame)) return false;
      count_message(Direction::kSent, route.protocol, message);
      return true;
    }
    get_loop().send_task(control.get_loop(),
                         [&control, route, copy = std::string(message)] { control.send_message(route, copy); });
    return true;
  }

  LinkStatus get_link_status(NodeId node_id) override {
    if (is_local_node(node_id)) return {.state = LinkState::kUp};
    return get_link(node_id, LinkChannel::kLive).get_status();
  }

  [[nodiscard]] std::vector<NodeId> list_unreachable_nodes() const {
    std::vector<NodeId> node_ids;
    for (const auto& [key, link] : links_) {
      if (static_cast<uint8_t>(key) == to_underlying(LinkChannel::kLive) && link->is_known_down())
        node_ids.push_back(static_cast<NodeId>(key >> 8));
    }
    return node_ids;
  }

  void adopt_connection(AcceptedConnection accepted) {
    get_link(accepted.sender_id, accepted.channel).adopt_connection(std::move(accepted.connection));
  }

  [[nodiscard]] EventLoop& get_loop() const { return environment_.loop; }

 private:
  [[nodiscard]] bool is_local_node(NodeId node_id) const {
    return node_id == network_.directory_.get_identity().node_id;
  }

  [[nodiscard]] LoopTransport& get_owner(const Frame& frame) const {
    if (get_protocol(frame.type) == Protocol::kClock) return *network_.transports_.back();
    return *network_.transports_[get_loop_index(frame.shard_id, network_.get_shard_loop_count())];
  }

  PeerLink& get_link(NodeId node_id, LinkChannel channel) {
    std::unique_ptr<PeerLink>& link = links_[uint64_t{to_underlying(node_id)} << 8 | to_underlying(channel)];
    if (link == nullptr) [[unlikely]] {
      link = std::make_unique<PeerLink>(environment_, node_id, channel);
      if (links_.size() == 1) schedule_tick();
    }
    return *link;
  }

  void schedule_tick() {
    get_loop().schedule_task(Heartbeat::kTickInterval, [this] {
      for (const auto& [key, link] : links_) link->handle_tick();
      absl::erase_if(links_, [](const auto& entry) { return entry.second->is_expired(); });
      if (!links_.empty()) schedule_tick();
    });
  }

  void receive_message(NodeId sender_id, const Frame& frame) {
    count_message(Direction::kReceived, get_protocol(frame.type), frame.payload);
    if (&get_owner(frame) == this) {
      deliver_message(sender_id, frame);
    } else {
      forward_message(sender_id, frame);
    }
  }

  void deliver_message(NodeId sender_id, const Frame& frame) const {
    network_.handle_message_({.loop_index = loop_index_,
                              .sender_id = sender_id,
                              .protocol = get_protocol(frame.type),
                              .shard_id = frame.shard_id,
                              .payload = frame.payload});
  }

  // Delivers a copy on the owning loop, after this call has returned. The messages of one round share one task.
  bool forward_message(NodeId sender_id, const Frame& frame) {
    LoopTransport& owner = get_owner(frame);
    std::string& batch = forwarded_batches_[owner.loop_index_];
    const size_t max_bytes = 2 * network_.directory_.get_identity().max_queued_bytes;
    if (batch.size() + owner.backlog_bytes_.load(std::memory_order_relaxed) >= max_bytes) return false;
    if (batch.empty()) get_loop().defer_task([this, &owner] { send_batch(owner); });
    append_fixed(batch, ForwardedHeader{.sender_id = sender_id,
                                        .payload_bytes = static_cast<uint32_t>(frame.payload.size()),
                                        .type = frame.type,
                                        .shard_id = frame.shard_id});
    batch.append(frame.payload);
    return true;
  }

  // Keeps a light tenant's read out of the batch of a heavy tenant's messages.
  void forward_urgent_message(NodeId sender_id, const Frame& frame) {
    LoopTransport& owner = get_owner(frame);
    get_loop().send_task_with_priority(
        owner.get_loop(), [&owner, sender_id, frame, payload = std::string(frame.payload)] {
          owner.deliver_message(sender_id, {.type = frame.type, .shard_id = frame.shard_id, .payload = payload});
        });
  }

  void send_batch(LoopTransport& owner) {
    std::string& batch = forwarded_batches_[owner.loop_index_];
    if (&owner == this) {
      delivered_batch_.swap(batch);
      deliver_batch(delivered_batch_);
      reset_buffer(delivered_batch_);
      return;
    }
    owner.backlog_bytes_.fetch_add(batch.size(), std::memory_order_relaxed);
    get_loop().send_task(owner.get_loop(), [&owner, batch = std::exchange(batch, {})] {
      owner.backlog_bytes_.fetch_sub(batch.size(), std::memory_order_relaxed);
      owner.deliver_batch(batch);
    });
  }

  void deliver_batch(std::string_view batch) const {
    for (ByteReader reader(batch); !reader.is_at_end();) {
      environment_.loop.allow_preemption();
      const auto header = reader.read_fixed<ForwardedHeader>();
      deliver_message(
          header.sender_id,
          {.type = header.type, .shard_id = header.shard_id, .payload = reader.read_bytes(header.payload_bytes)});
    }
  }

  PeerNetwork& network_;
  const size_t loop_index_;
  DatagramSocket datagram_socket_;
  LinkEnvironment environment_;
  FormatBarrier format_barrier_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<PeerLink>> links_;  // A tick is scheduled unless it is empty.
  std::vector<std::string> forwarded_batches_;                      // By owning loop.
  std::string delivered_batch_;
  alignas(64) std::atomic<size_t> backlog_bytes_ = 0;  // Of the batches that other loops have sent to this one.
};

PeerNetwork::PeerNetwork(PeerIdentity identity, std::function<void(const IncomingMessage&)> handle_message)
    : directory_(std::move(identity)), handle_message_(std::move(handle_message)) {}

absl::StatusOr<std::unique_ptr<PeerNetwork>> PeerNetwork::open_network(
    PeerIdentity identity, const std::vector<EventLoop*>& loops,
    std::function<void(const IncomingMessage&)> handle_message) {
  const SocketAddress address = identity.listen_address;
  std::unique_ptr<PeerNetwork> network(new PeerNetwork(std::move(identity), std::move(handle_message)));
  TIDEMARK_ASSIGN_OR_RETURN(network->listening_socket_, open_listening_socket(address));
  TIDEMARK_ASSIGN_OR_RETURN(std::vector<FileDescriptor> sockets, open_datagram_sockets(address, loops.size()));
  for (size_t index = 0; index < loops.size(); ++index) {
    network->transports_.push_back(
        std::make_unique<LoopTransport>(*network, *loops[index], index, loops.size(), std::move(sockets[index])));
  }
  TIDEMARK_ASSIGN_OR_RETURN(network->acceptor_loop_, EventLoop::create_loop());
  network->acceptor_loop_->start_thread("acceptor");
  return network;
}

PeerNetwork::~PeerNetwork() {
  if (acceptor_loop_ != nullptr) acceptor_loop_->stop_thread();
}

void PeerNetwork::start_accepting() {
  acceptor_loop_->post_task([this] {
    if (acceptor_ == nullptr) create_acceptor();
  });
}

void PeerNetwork::create_acceptor() {
  EventLoop& loop = *acceptor_loop_;
  acceptor_ = std::make_unique<PeerAcceptor>(
      loop, directory_, std::move(listening_socket_), [this, &loop](AcceptedConnection accepted) {
        LoopTransport& owner = accepted.channel == LinkChannel::kControl
                                   ? *transports_.back()
                                   : *transports_[accepted.sender_loop_index % get_shard_loop_count()];
        loop.send_task(owner.get_loop(), [&owner, accepted = std::move(accepted)]() mutable {
          owner.adopt_connection(std::move(accepted));
        });
      });
}

Transport& PeerNetwork::get_transport(size_t loop_index) { return *transports_[loop_index]; }

std::vector<NodeId> PeerNetwork::list_unreachable_nodes(size_t loop_index) const {
  return transports_[loop_index]->list_unreachable_nodes();
}

}  // namespace tidemark::net
