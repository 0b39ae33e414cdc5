#include "net/peer/peer_network.h"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "base/loop_assignment.h"
#include "faulty_path.h"
#include "net/peer/hello.pb.h"
#include "support/temporary_directory.h"
#include "test_helpers.h"

namespace tidemark::net {
namespace {

using ::testing::HasSubstr;

constexpr NodeId kFirstId{1};
constexpr NodeId kSecondId{2};

PeerIdentity make_identity(NodeId node_id, const TlsContext* tls_context = nullptr) {
  return {.cluster_id = 7,
          .node_id = node_id,
          .listen_address = find_free_address(),
          .tls_context = tls_context,
          .get_manifest = [] { return format::make_manifest(format::kOldestFormat); }};
}

// Records its messages, and sends those of Protocol::kClock back as Protocol::kGossip.
class TestNode {
 public:
  TestNode(const PeerIdentity& identity, size_t loop_count) : identity_(identity) {
    std::vector<EventLoop*> loops;
    while (loops.size() <= loop_count) loops.push_back(loops_.emplace_back(EventLoop::create_loop().value()).get());
    network_ =
        PeerNetwork::open_network(identity, loops, [this](const auto& message) { handle_message(message); }).value();
    network_->start_accepting();
    for (EventLoop* loop : loops) loop->start_thread("test");
  }
  ~TestNode() {
    for (const auto& loop : loops_) loop->stop_thread();
  }

  void set_peer(NodeId node_id, const TestNode& peer) { set_peer_address(node_id, peer.identity_.listen_address); }
  void set_peer_address(NodeId node_id, const SocketAddress& address) {
    network_->get_directory().set_addresses({{node_id, address}});
  }

  // Retries while the link is down, which a loaded machine can cause.
  void send_message(const Route& route, std::string_view message) {
    ASSERT_TRUE(wait_until([&] { return try_send_message(route, message); }));
  }

  bool try_send_message(const Route& route, std::string_view message) {
    const size_t loop_index = get_loop_index(route.shard_id, loops_.size() - 1);
    bool is_queued = false;
    loops_[loop_index]->run_task_and_wait(
        [&] { is_queued = network_->get_transport(loop_index).send_message(route, message); });
    return is_queued;
  }

  bool wait_for_state(NodeId node_id, LinkState state) {
    return wait_until([&] {
      LinkStatus status;
      loops_[0]->run_task_and_wait([&] { status = network_->get_transport(0).get_link_status(node_id); });
      return status.state == state && (state != LinkState::kUp || status.round_trip > Duration::zero());
    });
  }

  std::vector<std::string> wait_for_messages(size_t message_count) {
    EXPECT_TRUE(wait_until([&] { return message_count_ >= message_count; }));
    const std::lock_guard lock(mutex_);
    return messages_;
  }

  EventLoop& get_first_loop() { return *loops_[0]; }
  EventLoop& get_control_loop() { return *loops_.back(); }

 private:
  void handle_message(const IncomingMessage& message) {
    const size_t control_index = loops_.size() - 1;
    EXPECT_EQ(message.loop_index,
              message.protocol == Protocol::kClock ? control_index : get_loop_index(message.shard_id, control_index));
    if (message.protocol == Protocol::kClock) {
      network_->get_transport(message.loop_index)
          .send_message({message.sender_id, Protocol::kGossip, message.shard_id}, message.payload);
    }
    const std::lock_guard lock(mutex_);
    messages_.emplace_back(message.payload);
    ++message_count_;
  }

  const PeerIdentity identity_;
  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::unique_ptr<PeerNetwork> network_;
  std::mutex mutex_;
  std::vector<std::string> messages_;
  std::atomic<size_t> message_count_ = 0;
};

class PeerNetworkTest : public ::testing::TestWithParam<bool> {
 protected:
  PeerNetworkTest() {
    if (!GetParam()) return;
    const test::TemporaryDirectory directory;
    const KeyPair authority = create_authority(1).value();
    const TlsFiles files =
        write_tls_files(directory.get_path(), authority, issue_certificate(authority, {"node"}, 1).value());
    tls_context_ = TlsContext::load_context(files, TlsPurpose::kPeers).value();
  }

  TestNode start_node(NodeId node_id, size_t loop_count) {
    return {make_identity(node_id, tls_context_.get()), loop_count};
  }

  std::unique_ptr<TlsContext> tls_context_;
};

TEST_P(PeerNetworkTest, DeliversToOwningLoopWhenLoopCountsDiffer) {
  TestNode first = start_node(kFirstId, 2);
  TestNode second = start_node(kSecondId, 3);
  first.set_peer(kSecondId, second);
  second.set_peer(kFirstId, first);
  std::vector<std::string> expected;
  for (uint8_t shard_index = 0; shard_index < 12; ++shard_index) {
    first.send_message({kSecondId, Protocol::kClock, ShardId{shard_index}}, expected.emplace_back(shard_index, 'x'));
  }
  EXPECT_THAT(first.wait_for_messages(expected.size()), ::testing::UnorderedElementsAreArray(expected));
}

TEST(PeerFormatTest, HoldsMessagesUntilFormatOfSenderIsActiveOrDropsThem) {
  const format::FormatGate sender_gate(format::kNewestFormat);
  format::FormatGate receiver_gate(format::kOldestFormat);
  PeerIdentity sender_identity = make_identity(kFirstId);
  sender_identity.format_gate = &sender_gate;
  PeerIdentity receiver_identity = make_identity(kSecondId);
  receiver_identity.format_gate = &receiver_gate;
  std::array<std::promise<Task>, 2> activations;
  receiver_identity.activate_format = [&, count = 0](format::FormatVersion format, Task on_done) mutable {
    EXPECT_EQ(format, format::kNewestFormat);
    activations.at(count++).set_value(std::move(on_done));
  };
  TestNode sender(sender_identity, 1);
  TestNode receiver(receiver_identity, 1);
  sender.set_peer(kSecondId, receiver);

  sender.send_message({kSecondId, Protocol::kReplication}, "dropped");
  Task fail_activation = activations[0].get_future().get();
  sender.send_message({kSecondId, Protocol::kGossip}, "gossip");
  receiver.wait_for_messages(1);
  fail_activation();
  receiver.get_first_loop().run_task_and_wait([] {});

  sender.send_message({kSecondId, Protocol::kReplication}, "first");
  sender.send_message({kSecondId, Protocol::kReplication}, "second");
  Task finish_activation = activations[1].get_future().get();
  receiver_gate.advance_format(format::kNewestFormat);
  finish_activation();
  EXPECT_THAT(receiver.wait_for_messages(3), ::testing::ElementsAre("gossip", "first", "second"));
}

TEST_P(PeerNetworkTest, AnswersClockMessagesWhileRequestLoopIsBlocked) {
  TestNode first = start_node(kFirstId, 1);
  TestNode second = start_node(kSecondId, 1);
  first.set_peer(kSecondId, second);
  first.send_message({kSecondId, Protocol::kClock}, "connect");
  first.wait_for_messages(1);
  second.get_first_loop().run_task_and_wait([&] {
    first.send_message({kSecondId, Protocol::kClock}, "blocked");
    EXPECT_THAT(first.wait_for_messages(2), ::testing::ElementsAre("connect", "blocked"));
  });
}

TEST_P(PeerNetworkTest, CompletesHandshakesWhileRequestLoopIsBlocked) {
  TestNode first = start_node(kFirstId, 2);
  TestNode second = start_node(kSecondId, 2);
  first.set_peer(kSecondId, second);
  second.get_first_loop().run_task_and_wait([&] {
    first.send_message({kSecondId, Protocol::kClock}, "control");
    first.send_message({kSecondId, Protocol::kReplication, list_loop_shards(1, 2).front()}, "second loop");
    EXPECT_THAT(second.wait_for_messages(2), ::testing::UnorderedElementsAre("control", "second loop"));
  });
}

TEST_P(PeerNetworkTest, AcceptsConnectionsWithoutTheControlLoop) {
  TestNode first = start_node(kFirstId, 1);
  TestNode second = start_node(kSecondId, 1);
  first.set_peer(kSecondId, second);
  second.get_control_loop().run_task_and_wait([&] {
    first.send_message({kSecondId, Protocol::kReplication}, "live");
    EXPECT_THAT(second.wait_for_messages(1), ::testing::ElementsAre("live"));
  });
}

TEST_P(PeerNetworkTest, RepliesInOrderToSenderWithUnknownAddress) {
  TestNode first = start_node(kFirstId, 1);
  TestNode second = start_node(kSecondId, 1);
  first.set_peer(kSecondId, second);
  const std::vector<std::string> expected = {"a", std::string(size_t{5} << 20, 'b'), "", "c"};
  for (const std::string& message : expected) first.send_message({kSecondId, Protocol::kClock}, message);
  EXPECT_TRUE(first.wait_for_messages(expected.size()) == expected);
}

TEST_P(PeerNetworkTest, DeliversToLocalNodeAndOnBulkChannel) {
  TestNode first = start_node(kFirstId, 2);
  TestNode second = start_node(kSecondId, 2);
  second.set_peer(kFirstId, first);
  first.send_message({kFirstId, Protocol::kReplication, ShardId{1}}, "local");
  second.send_message({kFirstId, Protocol::kReplication, ShardId{1}, Channel::kBulk}, "bulk");
  EXPECT_THAT(first.wait_for_messages(2), ::testing::UnorderedElementsAre("local", "bulk"));
}

TEST_P(PeerNetworkTest, DeliversBacklogOfBulkChannelInOrder) {
  TestNode first = start_node(kFirstId, 1);
  TestNode second = start_node(kSecondId, 1);
  first.set_peer(kSecondId, second);
  std::vector<std::string> expected;
  for (char byte = 0; byte < 100; ++byte) {
    expected.emplace_back(byte % 3 == 0 ? 10 : 200'000, byte);
    first.send_message({kSecondId, Protocol::kReplication, ShardId{}, Channel::kBulk}, expected.back());
    if (byte == 0) second.wait_for_messages(1);
  }
  EXPECT_TRUE(second.wait_for_messages(expected.size()) == expected);
}

TEST_P(PeerNetworkTest, ReconnectsToPeerThatRestartsAtAnotherAddress) {
  TestNode first = start_node(kFirstId, 1);
  for (int boot = 0; boot < 2; ++boot) {
    ASSERT_TRUE(first.wait_for_state(kSecondId, LinkState::kDown));
    EXPECT_FALSE(first.try_send_message({kSecondId, Protocol::kReplication}, "refused"));
    TestNode second = start_node(kSecondId, 1);
    first.set_peer(kSecondId, second);
    first.send_message({kSecondId, Protocol::kReplication}, "accepted");
    EXPECT_THAT(second.wait_for_messages(1), ::testing::ElementsAre("accepted"));
  }
}

TEST_P(PeerNetworkTest, DeliversAtMostOnceDespiteResetsRestartsAndReplayedDatagrams) {
  const std::array identities{make_identity(kFirstId, tls_context_.get()),
                              make_identity(kSecondId, tls_context_.get())};
  std::array paths{FaultyPath(identities[0].listen_address), FaultyPath(identities[1].listen_address)};
  std::array<std::optional<TestNode>, 2> nodes;
  std::set<std::string> undelivered;  // The messages that send_message has accepted.
  size_t sent_count = 0;
  size_t delivered_count = 0;
  const auto restart_node = [&](size_t index) {
    for (const std::string& message : nodes[index] ? nodes[index]->wait_for_messages(1) : std::vector<std::string>()) {
      EXPECT_EQ(undelivered.erase(message), 1) << "message " << message << " was refused or is a duplicate";
      ++delivered_count;
    }
    nodes[index].emplace(identities[index], index + 1);
    nodes[index]->set_peer_address(identities[1 - index].node_id, paths[1 - index].get_address());
  };
  restart_node(0);
  restart_node(1);
  for (size_t round = 0; round < 6; ++round) {
    // Both nodes dial at once. A connection starts on TCP, and then sends each byte in two datagrams too.
    const size_t datagram_count = paths[1].get_datagram_count() + 100;
    ASSERT_TRUE(wait_until([&] {
      const size_t index = ++sent_count % 2;
      const Route route{identities[1 - index].node_id, Protocol::kReplication, static_cast<ShardId>(sent_count / 2)};
      const std::string message = fmt::format("{:08}", sent_count);
      if (nodes[index]->try_send_message(route, message)) undelivered.insert(message);
      return paths[1].get_datagram_count() >= datagram_count;
    }));
    round < 2 ? paths[1 - round].reset_connections() : restart_node(round % 2);
  }
  restart_node(0);
  EXPECT_GT(delivered_count, 500);
}

TEST_P(PeerNetworkTest, ReportsPausedPeerAsDownUntilItResumes) {
  TestNode first = start_node(kFirstId, 1);
  TestNode second = start_node(kSecondId, 1);
  first.set_peer(kSecondId, second);
  ASSERT_TRUE(first.wait_for_state(kSecondId, LinkState::kUp));
  second.get_first_loop().run_task_and_wait([&] { EXPECT_TRUE(first.wait_for_state(kSecondId, LinkState::kDown)); });
  EXPECT_TRUE(first.wait_for_state(kSecondId, LinkState::kUp));
}

TEST_P(PeerNetworkTest, DoesNotDeliverToAnotherNodeAtTheAddress) {
  TestNode first = start_node(kFirstId, 1);
  TestNode third = start_node(NodeId{3}, 1);
  first.set_peer(kSecondId, third);
  first.send_message({kSecondId, Protocol::kReplication}, "misdirected");
  ASSERT_TRUE(first.wait_for_state(kSecondId, LinkState::kDown));
  EXPECT_THAT(third.wait_for_messages(0), ::testing::IsEmpty());
}

TEST_P(PeerNetworkTest, RefusesMessagesOnceTheQueueIsFull) {
  TestNode first = start_node(kFirstId, 1);
  TestNode second = start_node(kSecondId, 1);
  first.set_peer(kSecondId, second);
  const std::string message(size_t{16} << 20, 'x');
  second.get_first_loop().run_task_and_wait([&] {
    int queued_count = 0;
    while (queued_count < 6 && first.try_send_message({kSecondId, Protocol::kReplication}, message)) ++queued_count;
    EXPECT_LE(queued_count, 4);
  });
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, PeerNetworkTest, ::testing::Bool());

TEST(PeerDirectoryTest, NamesTheReasonForRefusingHello) {
  const PeerDirectory directory(make_identity(kFirstId));
  const Hello valid_hello = PeerDirectory(make_identity(kSecondId)).make_hello(kFirstId);
  const auto get_refusal = [&](const std::function<void(Hello&)>& edit_hello) {
    Hello hello = valid_hello;
    edit_hello(hello);
    return std::string(directory.check_hello(hello).message());
  };
  EXPECT_EQ(get_refusal([](Hello&) {}), "");
  EXPECT_THAT(get_refusal([](Hello& hello) { hello.set_cluster_id(8); }), HasSubstr("belongs to cluster"));
  EXPECT_THAT(get_refusal([](Hello& hello) { hello.set_recipient_id(3); }), HasSubstr("expected node 3"));
  EXPECT_THAT(get_refusal([](Hello& hello) { hello.set_oldest_format(99); }), HasSubstr("reads formats 99"));
  EXPECT_THAT(get_refusal([](Hello& hello) {
                hello.set_manifest(format::encode_manifest({99, {{.name = "future-feature", .first_release = "9.9"}}}));
              }),
              HasSubstr("future-feature"));
}

}  // namespace
}  // namespace tidemark::net
