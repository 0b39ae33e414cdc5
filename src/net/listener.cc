#include "net/listener.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <cerrno>
#include <system_error>

namespace tidemark::net {
namespace {

constexpr Duration kExhaustionPause = std::chrono::milliseconds(500);

}  // namespace

const Counter kRefusedConnectionCounter("refused_connections_total",
                                        "Connections that were not accepted, for lack of file descriptors or memory.");

Listener::Listener(EventLoop& loop, FileDescriptor socket, Callback<FileDescriptor> on_accept, size_t batch_size)
    : loop_(loop),
      socket_(std::move(socket)),
      on_accept_(std::move(on_accept)),
      batch_size_(batch_size),
      resume_timer_(loop, [this] { loop_.modify_descriptor(socket_.get_value(), EPOLLIN, *this); }) {
  loop_.add_descriptor(socket_.get_value(), EPOLLIN, *this);
}

Listener::~Listener() { loop_.remove_descriptor(socket_.get_value(), *this); }

void Listener::handle_events(uint32_t /*events*/) {
  for (size_t attempt = 0; attempt < batch_size_; ++attempt) {
    FileDescriptor socket(::accept4(socket_.get_value(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_valid()) {
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) pause_accepting(errno);
      return;
    }
    on_accept_(std::move(socket));
  }
}

// The connection stays in the backlog, so a level-triggered loop would spin.
void Listener::pause_accepting(int error_number) {
  kRefusedConnectionCounter.add_count();
  spdlog::warn("cannot accept a connection: error={:?}", std::generic_category().message(error_number));
  loop_.modify_descriptor(socket_.get_value(), 0, *this);
  resume_timer_.start_timer(kExhaustionPause);
}

}  // namespace tidemark::net
