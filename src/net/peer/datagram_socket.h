#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "net/event_loop.h"
#include "net/peer/datagram_codec.h"
#include "net/socket_address.h"

namespace tidemark::net {

// One event loop's UDP socket on the peer port. Passes each datagram to the stream that its header names.
class DatagramSocket final : private EventHandler {
 public:
  using Receiver = Callback<const DatagramHeader&, std::string_view>;

  // `socket` is element `loop_index` of open_datagram_sockets.
  DatagramSocket(EventLoop& loop, uint8_t loop_index, FileDescriptor socket);
  ~DatagramSocket() override;

  // Returns the stream's id. `receiver` must remain valid until unregister_stream.
  uint32_t register_stream(Receiver& receiver);
  void unregister_stream(uint32_t stream_id) { receivers_.erase(stream_id); }

  [[nodiscard]] size_t get_stream_count() const { return receivers_.size(); }

  // Any error loses the datagram.
  void send_datagram(const SocketAddress& destination, std::string_view datagram);

  // Whether the receive buffer has overflowed within about the last second. Makes a system call.
  bool has_overflowed();

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] uint8_t get_loop_index() const { return loop_index_; }

 private:
  void handle_events(uint32_t events) override;
  // Returns whether more datagrams may wait.
  bool read_datagrams();

  EventLoop& loop_;
  const uint8_t loop_index_;
  FileDescriptor socket_;
  absl::flat_hash_map<uint32_t, Receiver*> receivers_;
  uint32_t next_stream_id_ = 0;
  uint32_t drop_count_ = 0;
  MonotonicTime overflow_end_time_;
};

}  // namespace tidemark::net
