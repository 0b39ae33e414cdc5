#include "net/peer/redundant_stream.h"

#include <gtest/gtest.h>

#include <random>

#include "net/peer/hello.pb.h"
#include "test_helpers.h"

namespace tidemark::net {
namespace {

using namespace std::chrono_literals;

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
  DatagramCipher(key).seal_datagram({.loop_index = 1, .stream_id = 2, .offset = 3}, "secret", datagram);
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

// The test plays the part of TCP. The streams use the first and the second socket of one port.
class RedundantStreamTest : public ::testing::Test {
 protected:
  RedundantStreamTest() {
    const SocketAddress address = find_free_address();
    std::vector<FileDescriptor> sockets = open_datagram_sockets(address, 2).value();
    sender_socket_.emplace(*loop_, 0, std::move(sockets[0]));
    receiver_socket_.emplace(*loop_, 1, std::move(sockets[1]));
    DatagramOffer offer;
    sender_.attach_socket(*sender_socket_, address, offer);
    receiver_.attach_socket(*receiver_socket_, address, offer);
    sender_.set_peer_offer(offer);
    sender_.record_round_trip(10ms);
    receiver_.record_round_trip(10ms);
    loop_->start_thread("test");
  }
  ~RedundantStreamTest() override { loop_->stop_thread(); }

  bool wait_for_delivery(const std::string& expected) {
    return wait_until([&] {
      bool is_delivered = false;
      loop_->run_task_and_wait([&] { is_delivered = delivered_ == expected; });
      return is_delivered;
    });
  }

  const std::unique_ptr<EventLoop> loop_ = EventLoop::create_loop().value();
  std::optional<DatagramSocket> sender_socket_;
  std::optional<DatagramSocket> receiver_socket_;
  std::string delivered_;
  int loss_report_count_ = 0;
  RedundantStream sender_{[](std::string_view) {}, [] {}};
  RedundantStream receiver_{[this](std::string_view bytes) { delivered_ += bytes; }, [this] { ++loss_report_count_; }};
};

TEST_F(RedundantStreamTest, DeliversWhileTcpIsStalledAndThenReportsTheLoss) {
  const std::string text = "first" + std::string(3 * kMaxDatagramPieceBytes, 'x');
  loop_->run_task_and_wait([&] {
    sender_.handle_output(text.substr(0, 5));
    sender_.handle_output(text.substr(5));
  });
  ASSERT_TRUE(wait_for_delivery(text));
  std::this_thread::sleep_for(10ms);
  loop_->run_task_and_wait([&] { receiver_.handle_input(text + "last"); });
  ASSERT_TRUE(wait_for_delivery(text + "last"));
  EXPECT_EQ(loss_report_count_, 1);
}

TEST_F(RedundantStreamTest, DoesNotProtectShortPaths) {
  loop_->run_task_and_wait([&] {
    EXPECT_TRUE(sender_.is_protectable());
    sender_.record_round_trip(1ms);
    sender_.record_round_trip(50ms);
    EXPECT_FALSE(sender_.is_protectable());
  });
}

}  // namespace
}  // namespace tidemark::net
