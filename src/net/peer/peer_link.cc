#include "net/peer/peer_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/counter.h"
#include "base/status_macros.h"
#include "net/peer/hello.pb.h"
#include "net/peer/peer_timeouts.h"
#include "net/socket.h"

namespace tidemark::net {
namespace {

using std::chrono_literals::operator""ms;

constexpr int kInUseTickCount = 1200ms / Heartbeat::kTickInterval;
constexpr int kExpiryTickCount = 15'000ms / Heartbeat::kTickInterval;
constexpr Backoff kRedialBackoff{.first_delay = 10ms, .max_delay = 400ms};

const Counter kSentTransferBytes("transfer_sent_bytes_total", "Sent for catch-up, rebuilds and moves.");
const Counter kReceivedTransferBytes("transfer_received_bytes_total", "Received for catch-up, rebuilds and moves.");
const Counter kLinkFailures("link_failures_total", "How often a link to another node has gone down.");
const Counter kDials("peer_dials_total", "Attempts to connect to another node.");
const Counter kHandshakes("peer_handshakes_total", "Connections to and from other nodes that were established.");

}  // namespace

PeerLink::PeerLink(LinkEnvironment& environment, NodeId node_id, LinkChannel channel)
    : environment_(environment),
      node_id_(node_id),
      channel_(channel),
      // Bulk transfers limit their own messages in flight.
      queue_limit_(channel == LinkChannel::kBulk ? QueueLimit::kMaxBytes
                                                 : environment.directory.get_identity().max_queued_bytes),
      unused_tick_count_(kInUseTickCount),
      redial_timer_(environment.loop, [this] {
        if (unused_tick_count_ < kExpiryTickCount) dial_peer();
      }) {}

bool PeerLink::send_frame(const Frame& frame) {
  record_use();
  if (is_down() || !queue_limit_.admit_message(get_queued_bytes(), kFrameHeaderBytes + frame.payload.size())) {
    return false;
  }
  if (channel_ == LinkChannel::kBulk) kSentTransferBytes.add_count(frame.payload.size());
  if (sending_ != nullptr) {
    sending_->send_frame(frame);
  } else {
    append_frame(pending_frames_, frame);
  }
  return true;
}

void PeerLink::handle_message(const Frame& frame) {
  if (channel_ == LinkChannel::kBulk) kReceivedTransferBytes.add_count(frame.payload.size());
  environment_.deliver_message(node_id_, frame);
}

LinkStatus PeerLink::get_status() {
  record_use();
  const Duration round_trip = sending_ != nullptr ? sending_->get_heartbeat().get_round_trip() : Duration::zero();
  if (round_trip != Duration::zero()) round_trip_ = round_trip;
  if (is_down()) return {.state = LinkState::kDown, .round_trip = round_trip_};
  return {.state = sending_ != nullptr ? LinkState::kUp : LinkState::kUnknown, .round_trip = round_trip_};
}

void PeerLink::record_use() {
  unused_tick_count_ = 0;
  if (sending_ == nullptr) [[unlikely]] {
    dial_peer();
  }
}

bool PeerLink::is_in_use() const { return unused_tick_count_ < kInUseTickCount; }

bool PeerLink::is_expired() const { return connections_.empty() && unused_tick_count_ >= kExpiryTickCount; }

void PeerLink::handle_tick() {
  if (channel_ != LinkChannel::kBulk) queue_limit_.handle_tick(get_queued_bytes());
  for (const auto& connection : connections_) {
    const bool is_sending = connection.get() == sending_;
    connection->handle_tick(is_sending && unused_tick_count_ == 0,
                            is_sending && channel_ == LinkChannel::kLive ? kLiveIdleTimeout : kIdleTimeout);
  }
  unused_tick_count_ = std::min(unused_tick_count_ + 1, kExpiryTickCount);
}

void PeerLink::dial_peer() {
  if (sending_ != nullptr || dialling_ != nullptr || redial_timer_.is_running()) return;
  kDials.add_count();
  if (const absl::Status status = open_connection(); !status.ok()) handle_dial_failure(status);
}

absl::Status PeerLink::open_connection() {
  const PeerIdentity& identity = environment_.directory.get_identity();
  const std::optional<SocketAddress> address = environment_.directory.find_address(node_id_);
  if (!address) return absl::NotFoundError("the node's address is unknown");
  TIDEMARK_ASSIGN_OR_RETURN(FileDescriptor socket, open_connecting_socket(identity.listen_address, *address));
  auto tls = identity.tls_context != nullptr ? identity.tls_context->create_session(TlsRole::kClient) : nullptr;
  dialling_ = connections_.emplace_back(std::make_unique<PeerConnection>(std::move(socket), std::move(tls))).get();
  dialling_->attach_to_loop(environment_.loop, *this);
  send_hello(*dialling_);
  return absl::OkStatus();
}

void PeerLink::send_hello(PeerConnection& connection) {
  Hello hello = environment_.directory.make_hello(node_id_);
  hello.set_loop_index(environment_.loop_index);
  hello.set_channel(to_underlying(channel_));
  const std::optional<SocketAddress> address = environment_.directory.find_address(node_id_);
  if (channel_ == LinkChannel::kBulk) {
    connection.prefer_throughput();
  } else if (address) {
    connection.offer_datagrams(environment_.datagram_socket, *address, hello);
  }
  if (channel_ == LinkChannel::kBulk) connection.segment_output();
  connection.send_hello(hello);
}

void PeerLink::handle_dial_failure(const absl::Status& reason) {
  if (sending_ != nullptr) return;
  if (!std::exchange(has_failed_, true)) kLinkFailures.add_count();
  pending_frames_ = std::string();
  if (reason.code() != logged_failure_.code()) {
    logged_failure_ = reason;
    spdlog::warn("peer link is down: node_id={} loop_index={} reason={:?}", to_underlying(node_id_),
                 environment_.loop_index, std::string(reason.message()));
  }
  redial_timer_.start_timer(kRedialBackoff.get_delay(redial_count_++));
}

absl::Status PeerLink::handle_hello(PeerConnection& connection, const Hello& hello) {
  TIDEMARK_RETURN_IF_ERROR(environment_.directory.check_hello(hello));
  if (NodeId{hello.sender_id()} != node_id_) {
    return absl::FailedPreconditionError(fmt::format("the address belongs to node {}", hello.sender_id()));
  }
  dialling_ = nullptr;
  offer_connection(connection, /*is_dialled_locally=*/true);
  return absl::OkStatus();
}

void PeerLink::adopt_connection(std::unique_ptr<PeerConnection> connection) {
  connection->attach_to_loop(environment_.loop, *this);
  send_hello(*connection);
  offer_connection(*connections_.emplace_back(std::move(connection)), /*is_dialled_locally=*/false);
}

// When both nodes dial at once, both prefer the connection of the lower id, so that TCP acknowledgements travel with
// the replies. The other connection becomes idle and closes.
void PeerLink::offer_connection(PeerConnection& connection, bool is_dialled_locally) {
  kHandshakes.add_count();
  const bool is_preferred = is_dialled_locally == (environment_.directory.get_identity().node_id < node_id_);
  if (sending_ != nullptr && !sending_->get_heartbeat().is_silent() && is_sending_preferred_ && !is_preferred) return;
  sending_ = &connection;
  is_sending_preferred_ = is_preferred;
  has_failed_ = false;
  redial_count_ = 0;
  redial_timer_.cancel_timer();
  connection.send_ping();
  connection.send_encoded_frames(std::exchange(pending_frames_, {}));
  if (!std::exchange(logged_failure_, {}).ok()) {
    spdlog::info("peer link is up: node_id={} loop_index={}", to_underlying(node_id_), environment_.loop_index);
  }
}

void PeerLink::handle_close(PeerConnection& connection, const absl::Status& reason) {
  const bool was_dialling = &connection == dialling_;
  const bool was_sending = &connection == sending_;
  const bool was_silent = connection.get_heartbeat().is_silent();
  std::erase_if(connections_, [&](const auto& other) { return other.get() == &connection; });
  if (was_dialling) {
    dialling_ = nullptr;
    handle_dial_failure(reason);
  } else if (was_sending) {
    // After a reset the state is kUnknown and messages are queued, so a successful redial fails no request.
    sending_ = nullptr;
    if (was_silent) {
      handle_dial_failure(reason);
    } else if (is_in_use()) {
      dial_peer();
    }
  }
}

}  // namespace tidemark::net
