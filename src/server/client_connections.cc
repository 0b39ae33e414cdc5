#include "server/client_connections.h"

#include <spdlog/spdlog.h>

#include "net/connection.h"

namespace tidemark::server {
namespace {

// After its FIN the server keeps reading for this long, because closing a socket with unread input sends a reset, which
// can discard the last responses.
constexpr Duration kLingerTimeout = std::chrono::seconds(1);

}  // namespace

class ClientConnections::Client final : private net::ConnectionHandler {
 public:
  Client(ClientConnections& owner, uint64_t client_id, net::FileDescriptor socket)
      : owner_(owner),
        client_id_(client_id),
        connection_(std::move(socket), owner.tls_context_ != nullptr
                                           ? owner.tls_context_->create_session(net::TlsRole::kServer)
                                           : nullptr),
        session_(owner.session_host_, [this] { connection_.request_flush(); }) {
    connection_.attach_to_loop(owner.loop_, *this);
  }

  void request_flush() { connection_.request_flush(); }

 private:
  void handle_input(std::string_view bytes) override {
    if (is_closing_) return;
    const bool is_refused = owner_.is_draining_ || connection_.is_input_stale();
    session_.receive_bytes(bytes, is_refused ? cql::Admission::kRefuse : cql::Admission::kAccept);
    if (!session_.is_accepting_input()) connection_.set_reading_paused(true);
  }

  void take_output(std::string& buffer) override {
    if (is_closing_) return;
    session_.take_output(buffer);
    if (session_.is_finished() || (owner_.is_draining_ && !session_.has_pending_requests())) start_closing();
    connection_.set_reading_paused(!is_closing_ && !session_.is_accepting_input());
  }

  void handle_close(const absl::Status& /*reason*/) override { owner_.clients_.erase(uint64_t{client_id_}); }

  void start_closing() {
    is_closing_ = true;
    connection_.shut_down_output();
    owner_.loop_.schedule_task(kLingerTimeout,
                               [&owner = owner_, client_id = client_id_] { owner.clients_.erase(client_id); });
  }

  ClientConnections& owner_;
  const uint64_t client_id_;
  net::Connection connection_;
  cql::Session session_;
  bool is_closing_ = false;
};

ClientConnections::ClientConnections(net::EventLoop& loop, cql::SessionHost& session_host,
                                     const net::TlsContext* tls_context, size_t max_connection_count)
    : loop_(loop),
      session_host_(session_host),
      tls_context_(tls_context),
      max_connection_count_(max_connection_count) {}

ClientConnections::~ClientConnections() = default;

void ClientConnections::add_connection(net::FileDescriptor socket) {
  if (clients_.size() >= max_connection_count_) return;
  const uint64_t client_id = next_client_id_++;
  clients_.emplace(client_id, std::make_unique<Client>(*this, client_id, std::move(socket)));
  if (clients_.size() == max_connection_count_) {
    spdlog::warn("further client connections are refused; raise the open file limit: loop_connection_count={}",
                 clients_.size());
  }
}

void ClientConnections::start_draining() {
  is_draining_ = true;
  for (const auto& [client_id, client] : clients_) client->request_flush();
}

}  // namespace tidemark::server
