#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/timer.h"
#include "base/transport.h"
#include "net/peer/peer_connection.h"
#include "net/peer/peer_directory.h"
#include "net/peer/queue_limit.h"

namespace tidemark::net {

// What the links of one event loop share.
struct LinkEnvironment {
  EventLoop& loop;
  uint32_t loop_index = 0;
  const PeerDirectory& directory;
  DatagramSocket& datagram_socket;
  Callback<NodeId, const Frame&> deliver_message;
};

// One channel from one event loop to one node. Sends on one connection, dialled by either side, and receives on all of
// them. Dials on first use, and again after a failure for as long as it is in use.
class PeerLink final : private PeerConnectionObserver {
 public:
  PeerLink(LinkEnvironment& environment, NodeId node_id, LinkChannel channel);

  // Returns false if the link is down or its queue is full.
  bool send_frame(const Frame& frame);

  LinkStatus get_status();
  // Does not count as a use. Only a link in use pings its peer, so the silence of any other may be outdated.
  [[nodiscard]] bool is_known_down() const { return is_down() && (sending_ == nullptr || is_in_use()); }

  // Takes over a detached connection whose hello was accepted, and replies to it.
  void adopt_connection(std::unique_ptr<PeerConnection> connection);

  // Called every Heartbeat::kTickInterval.
  void handle_tick();

  // Whether the link has no connection and has not been used for a while.
  [[nodiscard]] bool is_expired() const;

 private:
  absl::Status handle_hello(PeerConnection& connection, const Hello& hello) override;
  void handle_message(const Frame& frame) override;
  void handle_close(PeerConnection& connection, const absl::Status& reason) override;

  void record_use();
  [[nodiscard]] bool is_in_use() const;
  [[nodiscard]] bool is_down() const {
    return sending_ != nullptr ? sending_->get_heartbeat().is_silent() : has_failed_;
  }
  [[nodiscard]] size_t get_queued_bytes() const {
    return sending_ != nullptr ? sending_->get_queued_bytes() : pending_frames_.size();
  }
  void dial_peer();
  absl::Status open_connection();
  void send_hello(PeerConnection& connection);
  void handle_dial_failure(const absl::Status& reason);
  void offer_connection(PeerConnection& connection, bool is_dialled_locally);

  LinkEnvironment& environment_;
  const NodeId node_id_;
  const LinkChannel channel_;
  std::vector<std::unique_ptr<PeerConnection>> connections_;
  PeerConnection* sending_ = nullptr;  // Established.
  PeerConnection* dialling_ = nullptr;
  std::string pending_frames_;  // Queued while the state is kUnknown.
  QueueLimit queue_limit_;
  Duration round_trip_{};
  uint64_t redial_count_ = 0;
  absl::Status logged_failure_;
  int unused_tick_count_;
  bool has_failed_ = false;
  bool is_sending_preferred_ = false;
  Timer redial_timer_;
};

}  // namespace tidemark::net
