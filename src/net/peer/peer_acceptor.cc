#include "net/peer/peer_acceptor.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "net/peer/hello.pb.h"

namespace tidemark::net {
namespace {

constexpr size_t kMaxSocketCount = 1024;  // Queued, or in a handshake.
constexpr Duration kWarningInterval = std::chrono::seconds(10);

bool is_closed_by_peer(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get_value(), .events = POLLRDHUP, .revents = 0};
  return ::poll(&request, 1, 0) > 0;
}

}  // namespace

PeerAcceptor::PeerAcceptor(EventLoop& loop, const PeerDirectory& directory, FileDescriptor listening_socket,
                           Callback<AcceptedConnection> on_accept)
    : loop_(loop),
      directory_(directory),
      on_accept_(std::move(on_accept)),
      batch_timer_(loop, [this] { start_batch(); }),
      listener_(
          loop, std::move(listening_socket), [this](FileDescriptor socket) { enqueue_socket(std::move(socket)); },
          /*batch_size=*/kMaxSocketCount) {}

void PeerAcceptor::enqueue_socket(FileDescriptor socket) {
  queued_sockets_.push_back(std::move(socket));
  if (queued_sockets_.size() + handshakes_.size() > kMaxSocketCount) queued_sockets_.pop_front();
  if (!batch_timer_.is_running()) batch_timer_.start_timer(Duration::zero());
}

void PeerAcceptor::start_batch() {
  const size_t handshake_limit = handshakes_.size() + kHandshakeBatchSize;
  for (; !queued_sockets_.empty() && handshakes_.size() < handshake_limit; queued_sockets_.pop_back()) {
    if (!is_closed_by_peer(queued_sockets_.back())) start_handshake(std::move(queued_sockets_.back()));
  }
  if (!queued_sockets_.empty()) batch_timer_.start_timer(Duration::zero());
}

void PeerAcceptor::start_handshake(FileDescriptor socket) {
  const TlsContext* tls_context = directory_.get_identity().tls_context;
  auto connection = std::make_unique<PeerConnection>(
      std::move(socket), tls_context != nullptr ? tls_context->create_session(TlsRole::kServer) : nullptr);
  connection->attach_to_loop(loop_, *this);
  handshakes_.emplace(connection.get(), std::move(connection));
  schedule_tick();
}

void PeerAcceptor::schedule_tick() {
  if (handshakes_.empty() || std::exchange(is_tick_scheduled_, true)) return;
  loop_.schedule_task(Heartbeat::kTickInterval, [this] {
    is_tick_scheduled_ = false;
    for (const auto& [key, connection] : handshakes_) connection->handle_tick(/*was_used=*/false, Duration::max());
    schedule_tick();
  });
}

absl::Status PeerAcceptor::handle_hello(PeerConnection& connection, const Hello& hello) {
  AcceptedConnection accepted{.sender_id = NodeId{hello.sender_id()},
                              .sender_loop_index = hello.loop_index(),
                              .channel = static_cast<LinkChannel>(hello.channel())};
  if (absl::Status status = directory_.check_hello(hello); !status.ok()) {
    Hello reply = directory_.make_hello(accepted.sender_id);
    reply.set_refusal(std::string(status.message()));
    connection.send_hello(reply);
    return status;
  }
  // Deferred, because the connection is still inside its read. It cannot close before the flush, which follows.
  loop_.defer_task([this, key = &connection, accepted = std::move(accepted)]() mutable {
    accepted.connection = std::move(handshakes_.extract(key).mapped());
    accepted.connection->detach_from_loop();
    on_accept_(std::move(accepted));
  });
  return absl::OkStatus();
}

void PeerAcceptor::handle_close(PeerConnection& connection, const absl::Status& reason) {
  handshakes_.erase(&connection);
  if (absl::IsUnavailable(reason) || loop_.get_iteration_time() < next_warning_time_) return;
  next_warning_time_ = loop_.get_iteration_time() + kWarningInterval;
  spdlog::warn("refused a peer connection: reason={:?}", std::string(reason.message()));
}

}  // namespace tidemark::net
