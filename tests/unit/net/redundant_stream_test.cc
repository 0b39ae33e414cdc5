#include "net/peer/redundant_stream.h"

#include <gtest/gtest.h>

#include <random>

#include "net/peer/hello.pb.h"
#include "test_helpers.h"

namespace tidemark::net {
namespace {

TEST(StreamMergerTest, DeliversEachByteOnceFromShuffledOverlappingPieces) {
  std::string stream;
  for (int index = 0; index < 300; ++index) stream += std::to_string(index);
  for (int seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<std::pair<size_t, size_t>> pieces;
    for (int copy = 0; copy < 2; ++copy) {
      for (size_t offset = 0; offset < stream.size(); offset += pieces.back().second) {
        pieces.emplace_back(offset, 1 + random() % 40);
      }
    }
    std::shuffle(pieces.begin(), pieces.end(), random);
    StreamMerger merger;
    std::string delivered;
    for (const auto& [offset, size_bytes] : pieces) {
      merger.add_piece(offset, stream.substr(offset, size_bytes), [&](std::string_view bytes) { delivered += bytes; });
    }
    ASSERT_EQ(delivered, stream) << "seed=" << seed;
  }
}

TEST(DatagramCipherTest, HidesThePieceAndRejectsEveryChangedByteAndOtherKeys) {
  const std::string key = generate_datagram_key();
  std::string datagram;
  std::string piece;
  DatagramCipher(key).seal_datagram({.loop_index = 1, .stream_id = 2, .datagram_number = 4, .offset = 3}, "secret",
                                    datagram);
  EXPECT_EQ(datagram.find("secret"), std::string::npos);
  DatagramCipher receiver(key);
  for (char& byte : datagram) {
    byte ^= 1;
    EXPECT_FALSE(receiver.open_datagram(*read_datagram_header(datagram), datagram, piece));
    byte ^= 1;
  }
  const DatagramHeader header = *read_datagram_header(datagram);
  EXPECT_FALSE(DatagramCipher(generate_datagram_key()).open_datagram(header, datagram, piece));
  ASSERT_TRUE(receiver.open_datagram(header, datagram, piece));
  EXPECT_EQ(piece, "secret");
}

TEST(DatagramSocketTest, NoticesOverflowOfItsReceiveBuffer) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create_loop().value();
  const SocketAddress address = find_free_address();
  DatagramSocket socket(*loop, 0, std::move(open_datagram_sockets(address, 1).value().front()));
  const std::string datagram(60'000, 'x');
  socket.send_datagram(address, datagram);
  EXPECT_FALSE(socket.has_overflowed());
  for (int count = 0; count < 1000; ++count) socket.send_datagram(address, datagram);
  EXPECT_TRUE(wait_until([&] { return socket.has_overflowed(); }));
}

// The streams use the first and the second socket of one port, and TCP delivers only the first write.
TEST(RedundantStreamTest, DeliversThroughDatagramsWhileTcpIsStalled) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create_loop().value();
  const SocketAddress address = find_free_address();
  std::vector<FileDescriptor> sockets = open_datagram_sockets(address, 2).value();
  DatagramSocket sender_socket(*loop, 0, std::move(sockets[0]));
  DatagramSocket receiver_socket(*loop, 1, std::move(sockets[1]));
  std::string delivered;
  DatagramOffer sender_offer;
  DatagramOffer receiver_offer;
  RedundantStream sender(
      sender_socket, address, sender_offer, [](auto) {}, [](auto, auto) {});
  RedundantStream receiver(
      receiver_socket, address, receiver_offer, [&](auto bytes) { delivered += bytes; }, [](auto, auto) {});
  sender.set_peer_offer(receiver_offer);
  receiver.set_peer_offer(sender_offer);

  const std::string text(3 * kMaxDatagramPieceBytes, 'x');
  sender.get_sender().write_bytes("first", /*is_tcp_idle=*/true);
  sender.get_sender().write_bytes(text, /*is_tcp_idle=*/true);
  EXPECT_FALSE(receiver.handle_reliable_piece(1, "gap"));
  EXPECT_TRUE(receiver.handle_reliable_piece(0, "first"));
  loop->start_thread("test");
  EXPECT_TRUE(wait_until([&] {
    bool is_delivered = false;
    loop->run_task_and_wait([&] { is_delivered = delivered == "first" + text; });
    return is_delivered;
  }));
  loop->stop_thread();
}

}  // namespace
}  // namespace tidemark::net
