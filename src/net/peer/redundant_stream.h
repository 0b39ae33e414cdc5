#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/peer/datagram_socket.h"
#include "net/peer/stream_merger.h"

namespace tidemark::net {

class DatagramOffer;

// Hides packet loss on a WAN connection, where one lost TCP segment delays every later byte by a round trip. While the
// path loses packets, each byte written to TCP is also sent in two datagrams, and the receiver uses the first copy.
// TCP remains the reliable path, and its congestion control bounds the rate of datagrams. See
// journal/packet-loss.md.
class RedundantStream {
 public:
  // `deliver_bytes` receives the input once and in order. `report_loss` asks the sender to keep sending datagrams.
  RedundantStream(std::function<void(std::string_view)> deliver_bytes, Task report_loss);
  ~RedundantStream();

  // Starts to receive datagrams, and fills in what the peer needs to send them. `socket` must outlive this stream.
  void attach_socket(DatagramSocket& socket, const SocketAddress& peer_address, DatagramOffer& offer);

  // Ignores a malformed offer.
  void set_peer_offer(const DatagramOffer& offer);

  void record_round_trip(Duration sample) { min_round_trip_ = std::min(min_round_trip_.value_or(sample), sample); }

  // Whether a retransmission takes long enough to be worth avoiding, and the peer accepts datagrams.
  [[nodiscard]] bool is_protectable() const;

  // Each loss extends the protection by a fixed number of writes, so its cost is proportional to the loss rate.
  void record_losses(uint32_t loss_count);

  // Called with every byte that is read from or written to TCP.
  void handle_input(std::string_view bytes);
  void handle_output(std::string_view bytes);

 private:
  // The first byte that a datagram delivered ahead of TCP.
  struct Lead {
    uint64_t offset = 0;
    MonotonicTime time;
  };

  void handle_datagram(const DatagramHeader& header, std::string_view datagram);
  void send_datagrams();
  void schedule_repetition();

  std::function<void(std::string_view)> deliver_bytes_;
  Task report_loss_;
  DatagramSocket* socket_ = nullptr;
  std::optional<Duration> min_round_trip_;

  DatagramSocket::Receiver receiver_;
  uint32_t stream_id_ = 0;
  std::optional<DatagramCipher> input_cipher_;
  StreamMerger merger_;
  uint64_t input_offset_ = 0;  // Of TCP.
  std::optional<Lead> lead_;
  std::string piece_;

  SocketAddress peer_address_;
  DatagramHeader peer_header_;
  std::optional<DatagramCipher> output_cipher_;
  uint64_t output_offset_ = 0;
  std::string unrepeated_bytes_;  // Sent in one datagram so far. They end at output_offset_.
  uint64_t protected_write_count_;
  std::string datagram_;
  bool is_repetition_scheduled_ = false;
  std::shared_ptr<RedundantStream*> self_;  // Timers hold it weakly.
};

}  // namespace tidemark::net
