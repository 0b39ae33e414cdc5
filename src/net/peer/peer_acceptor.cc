#include "net/peer/peer_acceptor.h"

#include <spdlog/spdlog.h>

#include "net/peer/hello.pb.h"

namespace tidemark::net {
namespace {

constexpr size_t kMaxHandshakeCount = 1024;
constexpr Duration kWarningInterval = std::chrono::seconds(10);

}  // namespace

PeerAcceptor::PeerAcceptor(EventLoop& loop, const PeerDirectory& directory, FileDescriptor listening_socket,
                           Callback<AcceptedConnection> on_accept)
    : loop_(loop),
      directory_(directory),
      on_accept_(std::move(on_accept)),
      listener_(loop, std::move(listening_socket),
                [this](FileDescriptor socket) { start_handshake(std::move(socket)); }) {}

void PeerAcceptor::start_handshake(FileDescriptor socket) {
  if (handshakes_.size() >= kMaxHandshakeCount) return;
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
