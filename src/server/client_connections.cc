#include "server/client_connections.h"

#include <spdlog/spdlog.h>

#include "base/timer.h"
#include "net/connection.h"
#include "net/listener.h"
#include "net/socket_address.h"
#include "server/timeouts.h"

namespace tidemark::server {
namespace {

// While a loop keeps its iterations short for the sake of light tenants, the others' responses share system calls.
constexpr Duration kBatchingDelay = std::chrono::milliseconds(2);

// The state of a connection without its buffers.
constexpr size_t kConnectionBytes = size_t{4} << 10;
constexpr size_t kTlsConnectionBytes = size_t{16} << 10;
// A connection has up to five buffers. The empty ones together take at most half as much as the budget.
constexpr size_t kRetentionDivisor = 10;

// While the node lacks memory for responses, it closes connections whose output makes no progress for this long.
constexpr Duration kStalledOutputTimeout = std::chrono::seconds(10);
constexpr Duration kStallCheckInterval = std::chrono::seconds(1);

}  // namespace

class ClientConnections::Client final : private net::ConnectionHandler {
 public:
  Client(ClientConnections& owner, uint64_t client_id, net::FileDescriptor socket)
      : owner_(owner),
        client_id_(client_id),
        connection_(std::move(socket), owner.tls_context_ != nullptr
                                           ? owner.tls_context_->create_session(net::TlsRole::kServer)
                                           : nullptr),
        session_(
            owner.session_host_, [this] { schedule_flush(); },
            net::format_remote_address(connection_.get_descriptor())),
        flush_timer_(owner.loop_, [this] { connection_.request_flush(); }) {
    connection_.enable_receive_times();
    connection_.attach_to_loop(owner.loop_, *this);
    // On an idle loop, the arrival of a write without a timestamp would otherwise be uncertain.
    owner.loop_.count_frequent_pollers(1);
  }

  ~Client() override { owner_.loop_.count_frequent_pollers(-1); }

  [[nodiscard]] bool is_logged_in() const { return session_.is_logged_in(); }

  void close_if_quiet(bool is_overdue) {
    const bool is_quiet = !std::exchange(has_recent_traffic_, false);
    if (!is_closing_ && !session_.has_pending_requests() && !session_.has_output() && (is_quiet || is_overdue)) {
      start_closing();
    }
  }

  // Whether the client has received none of its unread responses since a call at least kStalledOutputTimeout ago.
  bool check_stalled(MonotonicTime now) {
    const uint64_t delivered_bytes = connection_.count_delivered_bytes();
    if (std::exchange(delivered_bytes_, delivered_bytes) != delivered_bytes) stall_time_.reset();
    if (!session_.holds_output_memory()) return false;
    if (!stall_time_) stall_time_ = now;
    return now - *stall_time_ >= kStalledOutputTimeout;
  }

  [[nodiscard]] std::string format_address() const { return net::format_remote_address(connection_.get_descriptor()); }

 private:
  void schedule_flush() {
    if (!owner_.loop_.is_preemptive() || session_.is_within_share()) return connection_.request_flush();
    if (!flush_timer_.is_running()) flush_timer_.start_timer(kBatchingDelay);
  }

  void handle_input(std::string_view bytes) override {
    if (is_closing_) return;
    has_recent_traffic_ = true;
    session_.receive_bytes(bytes, select_admission(), connection_.get_receive_time(),
                           connection_.get_min_receive_time(), connection_.has_exact_end());
    if (!session_.is_accepting_input()) connection_.set_reading_paused(true);
  }

  [[nodiscard]] size_t get_input_limit() const override { return session_.get_input_limit(); }

  [[nodiscard]] size_t get_retention_limit() const override {
    return std::min(net::kMaxRetainedBufferBytes, owner_.budget_bytes_ / kRetentionDivisor / owner_.clients_.size());
  }

  [[nodiscard]] bool is_urgent() const override { return session_.is_within_share(); }

  void take_output(std::string& buffer) override {
    if (is_closing_) return;
    session_.take_output(buffer);
    has_recent_traffic_ = true;
    connection_.set_reading_paused(!session_.is_accepting_input());
    if (session_.is_finished()) start_closing();
  }

  void handle_output_sent() override { session_.release_output(); }

  void handle_close(const absl::Status& /*reason*/) override { owner_.clients_.erase(uint64_t{client_id_}); }

  [[nodiscard]] cql::Admission select_admission() const {
    using enum cql::Admission;
    const cql::Admission admission = owner_.drain_deadline_ ? session_.get_drain_admission() : kAccept;
    const bool is_overdue = owner_.drain_deadline_ && owner_.loop_.get_iteration_time() >= *owner_.drain_deadline_;
    if (admission != kAccept || !(is_overdue || connection_.is_input_stale())) return admission;
    if (owner_.drain_deadline_) return kRefuse;
    return connection_.has_input_from_stall() ? kRefuseLater : kAcceptDated;
  }

  void start_closing() {
    is_closing_ = true;
    connection_.set_reading_paused(false);
    connection_.shut_down_output();
    owner_.loop_.schedule_task(kLingerTimeout,
                               [&owner = owner_, client_id = client_id_] { owner.clients_.erase(client_id); });
  }

  ClientConnections& owner_;
  const uint64_t client_id_;
  net::Connection connection_;
  cql::Session session_;
  Timer flush_timer_;
  uint64_t delivered_bytes_ = 0;  // At the previous check_stalled.
  std::optional<MonotonicTime> stall_time_;
  bool has_recent_traffic_ = true;
  bool is_closing_ = false;
};

ClientConnections::ClientConnections(net::EventLoop& loop, cql::SessionHost& session_host,
                                     const net::TlsContext* tls_context, size_t max_connection_count,
                                     size_t budget_bytes)
    : loop_(loop),
      session_host_(session_host),
      tls_context_(tls_context),
      max_connection_count_(std::min(max_connection_count,
                                     budget_bytes / (tls_context != nullptr ? kTlsConnectionBytes : kConnectionBytes))),
      budget_bytes_(budget_bytes),
      stall_timer_(loop, [this] { close_stalled_connections(); }) {}

ClientConnections::~ClientConnections() = default;

void ClientConnections::add_connection(net::FileDescriptor socket) {
  if (is_full()) return net::kRefusedConnectionCounter.add_count();
  const uint64_t client_id = next_client_id_++;
  clients_.emplace(client_id, std::make_unique<Client>(*this, client_id, std::move(socket)));
  if (!stall_timer_.is_running()) stall_timer_.start_timer(kStallCheckInterval);
  loop_.schedule_task(kLoginTimeout, [this, client_id] {
    const auto entry = clients_.find(client_id);
    if (entry != clients_.end() && !entry->second->is_logged_in()) clients_.erase(entry);
  });
  if (clients_.size() == max_connection_count_) {
    spdlog::warn(
        "further client connections are refused; raise the open file limit or memory_limit_mib: "
        "loop_connection_count={}",
        clients_.size());
  }
}

void ClientConnections::close_stalled_connections() {
  if (!clients_.empty()) stall_timer_.start_timer(kStallCheckInterval);
  if (!session_host_.lacks_output_memory()) return;
  absl::erase_if(clients_, [this, now = loop_.get_time()](const auto& entry) {
    if (!entry.second->check_stalled(now) || !session_host_.lacks_output_memory()) return false;
    spdlog::warn("closing a client connection that does not read its responses: address={}",
                 entry.second->format_address());
    return true;
  });
}

void ClientConnections::start_draining() {
  drain_deadline_ = loop_.get_time() + kDrainTimeout;
  session_host_.start_draining();
  close_quiet_connections();
}

void ClientConnections::close_quiet_connections() {
  for (const auto& [client_id, client] : clients_)
    client->close_if_quiet(loop_.get_iteration_time() >= drain_deadline_);
  loop_.schedule_task(kQuietInterval, [this] { close_quiet_connections(); });
}

}  // namespace tidemark::server
