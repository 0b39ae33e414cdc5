#include "net/peer/peer_acceptor.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "net/peer/hello.pb.h"
#include "test_helpers.h"

namespace tidemark::net {
namespace {

constexpr uint32_t kBatchSize = PeerAcceptor::kHandshakeBatchSize;

// Connections queue up before the loop starts. The loop index of a hello identifies its connection.
class PeerAcceptorTest : public ::testing::Test {
 protected:
  FileDescriptor dial_acceptor(uint32_t loop_index) {
    PeerIdentity identity = directory_.get_identity();
    const NodeId recipient_id = std::exchange(identity.node_id, NodeId{2});
    Hello hello = PeerDirectory(identity).make_hello(recipient_id);
    hello.set_loop_index(loop_index);
    std::string frame;
    append_frame(frame, {.type = FrameType::kHello, .payload = hello.SerializeAsString()});
    FileDescriptor socket = open_connecting_socket(address_, address_).value();
    EXPECT_TRUE(wait_until([&] { return ::send(socket.get_value(), frame.data(), frame.size(), 0) > 0; }));
    return socket;
  }

  // Returns the loop indexes in the order in which their handshakes ended.
  std::vector<uint32_t> accept_connections(size_t expected_count) {
    loop_->start_thread("test");
    EXPECT_TRUE(wait_until([&] { return accepted_count_ >= expected_count; }));
    loop_->stop_thread();
    return loop_indexes_;
  }

 private:
  const std::unique_ptr<EventLoop> loop_ = EventLoop::create_loop().value();
  const SocketAddress address_ = find_free_address();
  const PeerDirectory directory_{
      {.cluster_id = 7, .node_id = NodeId{1}, .listen_address = address_, .get_manifest = [] {
         return format::make_manifest(format::kOldestFormat);
       }}};
  std::vector<uint32_t> loop_indexes_;
  std::atomic<size_t> accepted_count_ = 0;
  PeerAcceptor acceptor_{*loop_, directory_, open_listening_socket(address_).value(),
                         [this](const AcceptedConnection& accepted) {
                           loop_indexes_.push_back(accepted.sender_loop_index);
                           ++accepted_count_;
                         }};
};

TEST_F(PeerAcceptorTest, CompletesTheNewestBatchFirstAndThenAllOthers) {
  std::vector<FileDescriptor> sockets(3 * size_t{kBatchSize});
  for (uint32_t index = 0; index < sockets.size(); ++index) sockets[index] = dial_acceptor(index);
  std::vector<uint32_t> loop_indexes = accept_connections(sockets.size());
  ASSERT_EQ(loop_indexes.size(), sockets.size());
  loop_indexes.resize(kBatchSize);
  EXPECT_THAT(loop_indexes, ::testing::Each(::testing::Ge(2 * kBatchSize)));
}

TEST_F(PeerAcceptorTest, SkipsConnectionsThatTheDiallerClosed) {
  const FileDescriptor open_socket = dial_acceptor(0);
  for (uint32_t index = 1; index <= 2 * kBatchSize; ++index) dial_acceptor(index);
  EXPECT_THAT(accept_connections(1), ::testing::ElementsAre(0));
}

}  // namespace
}  // namespace tidemark::net
