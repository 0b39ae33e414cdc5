#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "base/timer.h"
#include "net/listener.h"
#include "net/peer/peer_connection.h"
#include "net/peer/peer_directory.h"

namespace tidemark::net {

// A detached connection whose hello was accepted but not answered yet.
struct AcceptedConnection {
  std::unique_ptr<PeerConnection> connection;
  NodeId sender_id{};
  uint32_t sender_loop_index = 0;
  LinkChannel channel = LinkChannel::kLive;
};

// Accepts peer connections on one event loop and checks their hellos. Must outlive the loop's last task.
//
// All nodes dial a restarted one at once. If it lacks CPU time, every handshake would outlast its dialler's
// timeout, whether they ran concurrently or in the order of arrival, and the redials would sustain that state. Each
// iteration therefore starts only a batch of handshakes, newest connection first.
class PeerAcceptor final : private PeerConnectionObserver {
 public:
  static constexpr size_t kHandshakeBatchSize = 16;

  PeerAcceptor(EventLoop& loop, const PeerDirectory& directory, FileDescriptor listening_socket,
               Callback<AcceptedConnection> on_accept);

 private:
  absl::Status handle_hello(PeerConnection& connection, const Hello& hello) override;
  // A dialler sends no message before the reply to its hello.
  void handle_message(const Frame& /*frame*/) override {}
  void handle_close(PeerConnection& connection, const absl::Status& reason) override;

  void enqueue_socket(FileDescriptor socket);
  void start_batch();
  void start_handshake(FileDescriptor socket);
  void schedule_tick();

  EventLoop& loop_;
  const PeerDirectory& directory_;
  Callback<AcceptedConnection> on_accept_;
  absl::flat_hash_map<const PeerConnection*, std::unique_ptr<PeerConnection>> handshakes_;
  std::deque<FileDescriptor> queued_sockets_;  // Oldest first.
  Timer batch_timer_;
  MonotonicTime next_warning_time_;
  bool is_tick_scheduled_ = false;
  Listener listener_;
};

}  // namespace tidemark::net
