#pragma once

#include "base/counter.h"
#include "base/timer.h"
#include "net/event_loop.h"
#include "net/file_descriptor.h"

namespace tidemark::net {

// Also counts the connections that their listener's owner closes for a limit.
extern const Counter kRefusedConnectionCounter;

// Accepts the connections of a listening socket on one event loop. Destroying it closes the socket.
class Listener final : private EventHandler {
 public:
  static constexpr size_t kDefaultBatchSize = 16;

  // `on_accept` must not destroy the listener. One loop iteration accepts at most `batch_size` connections.
  Listener(EventLoop& loop, FileDescriptor socket, Callback<FileDescriptor> on_accept,
           size_t batch_size = kDefaultBatchSize);
  ~Listener() override;

 private:
  void handle_events(uint32_t events) override;
  void pause_accepting(int error_number);

  EventLoop& loop_;
  FileDescriptor socket_;
  Callback<FileDescriptor> on_accept_;
  const size_t batch_size_;
  Timer resume_timer_;
};

}  // namespace tidemark::net
