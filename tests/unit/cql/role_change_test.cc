#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "cql/protocol/response.h"
#include "cql/schema/password.h"
#include "model/read_request.h"
#include "session_harness.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kSelectText = "SELECT * FROM heavy.items WHERE id = 1";

// tenant_ is logged in on node 3, which is no replica, with a role that has all permissions on both keyspaces.
class RoleChangeTest : public testing::Test, public SessionHarness {
 protected:
  void SetUp() override {
    role_.set_name("tenant");
    role_.set_can_login(true);
    role_.set_password_hash(hash_password("password"));
    for (const char* keyspace_name : {"heavy", "light"}) {
      const auto keyspace = cluster.await_result<catalog::KeyspacePointer>(
          [&](auto on_done) { catalog_.load_keyspace(keyspace_name, catalog::Freshness::kStrong, on_done); });
      ASSERT_TRUE(keyspace.ok());
      catalog::Grant& grant = *role_.add_grants();
      grant.set_keyspace_name(keyspace_name);
      grant.set_keyspace_id((*keyspace)->descriptor.keyspace_id());
      grant.set_permissions(catalog::PERMISSION_ALL);
    }
    run_change([&](auto on_done) { catalog_.create_role(role_, {}, on_done); });

    ASSERT_EQ(run_request(tenant_, Opcode::kStartup, encode_startup_body()).opcode, Opcode::kAuthenticate);
    std::string credentials;
    append_value(credentials, {"\0tenant\0password"sv});
    tenant_.receive_bytes(encode_request(1, Opcode::kAuthResponse, credentials));
    cluster.run_for(1s);
    std::future<Task> login_task = login_completion_.get_future();
    ASSERT_EQ(login_task.wait_for(50s), std::future_status::ready);
    login_task.get()();
    await_frames(tenant_);
    ASSERT_TRUE(tenant_.is_logged_in());
  }

  void run_change(const auto& start_change) { ASSERT_TRUE(cluster.await_result<bool>(start_change).ok()); }

  void revoke_permissions(int grant_index) {
    run_change([&](auto on_done) { catalog_.revoke_permissions("tenant", role_.grants(grant_index), on_done); });
  }

  void grant_permissions(int grant_index) {
    run_change([&](auto on_done) { catalog_.grant_permissions("tenant", role_.grants(grant_index), on_done); });
  }

  void set_login(bool can_login) {
    const auto edit_role = [can_login](catalog::RoleDescriptor& role) {
      role.set_can_login(can_login);
      return absl::OkStatus();
    };
    run_change([&](auto on_done) { catalog_.alter_role("tenant", edit_role, on_done); });
  }

  void register_for_schema_events() {
    std::string event_types;
    append_string_list(event_types, {"SCHEMA_CHANGE"});
    ASSERT_EQ(run_request(tenant_, Opcode::kRegister, event_types).opcode, Opcode::kReady);
  }

  void drop_heavy_table() {
    ASSERT_EQ(run_request(*open_session(), Opcode::kQuery, encode_query_body("DROP TABLE heavy.items")).opcode,
              Opcode::kResult);
    cluster.run_for(5s);
  }

  // Returns whether the connection is closed afterwards.
  bool send_heartbeat() {
    tenant_.receive_bytes(encode_request(1, Opcode::kOptions, ""));
    cluster.run_for(5s);
    take_frames(tenant_);
    return tenant_.is_finished();
  }

  std::vector<std::string> take_event_bodies() {
    std::vector<std::string> bodies;
    for (const TestFrame& frame : take_frames(tenant_)) {
      if (frame.opcode == Opcode::kEvent) bodies.push_back(frame.body);
    }
    return bodies;
  }

  TestFrame run_select() { return run_request(tenant_, Opcode::kQuery, encode_query_body(kSelectText)); }

  catalog::Catalog& catalog_ = cluster.get_catalog(3);
  catalog::RoleDescriptor role_;
  std::promise<Task> login_completion_;  // Set by a password hashing thread.
  SessionService authenticating_service_{
      {.is_authentication_enabled = true, .superuser_name = "admin", .superuser_password = "admin-password"}};
  SessionHost authenticating_host_{authenticating_service_,
                                   {.scheduler = cluster,
                                    .database = database,
                                    .catalog = catalog_,
                                    .post_task = [this](Task task) { login_completion_.set_value(std::move(task)); },
                                    .get_node_load = [this] { return node_load; }},
                                   std::make_shared<const Topology>(make_test_topology(3))};
  Session tenant_{authenticating_host_, [] {}};
};

// K702. Node 3 misses the grant, and learns of a second change while it compiles the statement.
TEST_F(RoleChangeTest, StatementUsesAGrantWhileTheRoleChangesAgain) {
  catalog::Catalog& remote_catalog = cluster.get_catalog(1);
  for (Duration offset{}; offset < 400ms; offset += 10ms) {
    revoke_permissions(0);
    ASSERT_EQ(run_select().get_error_code(), ErrorCode::kUnauthorized);
    ASSERT_EQ(run_select().get_error_code(), ErrorCode::kUnauthorized);
    cluster.get_faults().drops_notifications = true;
    run_change([&](auto on_done) { remote_catalog.grant_permissions("tenant", role_.grants(0), on_done); });
    cluster.run_for(1s);
    cluster.get_faults().drops_notifications = false;
    catalog_.revoke_permissions("tenant", role_.grants(1), [](const auto& /*result*/) {});
    cluster.run_for(offset);
    const TestFrame response = run_select();
    EXPECT_EQ(response.opcode, Opcode::kResult) << "offset_ms=" << offset / 1ms << " " << response.body;
    cluster.run_for(1s);
    run_change([&](auto on_done) { remote_catalog.grant_permissions("tenant", role_.grants(1), on_done); });
  }
}

// F64.
TEST_F(RoleChangeTest, TopologyQueryOutlastsTheAgeLimitOfItsQueue) {
  const auto limit_rate = [](catalog::RoleDescriptor& role) {
    role.mutable_quotas()->set_max_requests_per_second(10);
    return absl::OkStatus();
  };
  run_change([&](auto on_done) { catalog_.alter_role("tenant", limit_rate, on_done); });
  ASSERT_EQ(run_select().opcode, Opcode::kResult);
  std::string requests;
  for (StreamId stream_id = 0; stream_id < 300; ++stream_id)
    requests += encode_request(stream_id, Opcode::kQuery, encode_query_body(kSelectText));
  requests += encode_request(300, Opcode::kQuery, encode_query_body("SELECT peer, schema_version FROM system.peers"));
  tenant_.receive_bytes(requests);
  const std::vector<TestFrame> frames = await_frames(tenant_);
  ASSERT_EQ(frames.size(), 301);
  EXPECT_EQ(std::ranges::find(frames, 299, &TestFrame::stream_id)->get_error_code(), ErrorCode::kOverloaded);
  EXPECT_EQ(std::ranges::find(frames, 300, &TestFrame::stream_id)->opcode, Opcode::kResult);
}

// K703. Replicas would refuse the previous revision.
TEST_F(RoleChangeTest, FirstRequestAfterAChangeNamesTheNewRevision) {
  const auto read_guards = [this] {
    EXPECT_EQ(run_select().opcode, Opcode::kResult);
    return decode_read_request(database.last_read_request).value().revision_guards;
  };
  const std::string old_guards = read_guards();
  revoke_permissions(1);
  const std::string first_guards = read_guards();
  EXPECT_NE(first_guards, old_guards);
  EXPECT_EQ(first_guards, read_guards());
}

// K1201, like the next two.
TEST_F(RoleChangeTest, EventConnectionClosesAfterSuspensionWithEvents) {
  register_for_schema_events();
  set_login(false);
  set_login(true);
  ASSERT_FALSE(send_heartbeat());
  set_login(false);
  drop_heavy_table();
  set_login(true);
  EXPECT_TRUE(send_heartbeat());
}

TEST_F(RoleChangeTest, EventConnectionClosesAfterUnnoticedRevocationWithEvents) {
  register_for_schema_events();
  revoke_permissions(0);
  drop_heavy_table();
  EXPECT_THAT(take_frames(tenant_), testing::IsEmpty());
  grant_permissions(0);
  EXPECT_TRUE(send_heartbeat());
}

// CREATED events would not remove the dropped table from the driver's metadata.
TEST_F(RoleChangeTest, EventConnectionClosesWhenItsRoleRegainsAKeyspace) {
  register_for_schema_events();
  revoke_permissions(0);
  ASSERT_FALSE(send_heartbeat());
  drop_heavy_table();
  grant_permissions(0);
  EXPECT_TRUE(send_heartbeat());
}

// K1237.
TEST_F(RoleChangeTest, ClosedEventConnectionGetsAnEventForEachKeyspace) {
  register_for_schema_events();
  revoke_permissions(0);
  drop_heavy_table();
  grant_permissions(0);
  tenant_.receive_bytes(encode_request(1, Opcode::kOptions, ""));
  cluster.run_for(5s);
  ASSERT_TRUE(tenant_.is_finished());
  EXPECT_THAT(take_event_bodies(),
              testing::UnorderedElementsAre(HasSubstr("system"), HasSubstr("heavy"), HasSubstr("light")));
}

TEST_F(RoleChangeTest, GapNamesEveryKeyspaceToARoleOnAllKeyspaces) {
  catalog::Grant grant;
  grant.set_permissions(catalog::PERMISSION_SELECT);
  run_change([&](auto on_done) { catalog_.grant_permissions("tenant", grant, on_done); });
  ASSERT_EQ(run_request(*open_session(), Opcode::kQuery, encode_query_body("CREATE KEYSPACE other")).opcode,
            Opcode::kResult);
  revoke_permissions(0);
  ASSERT_EQ(run_select().opcode, Opcode::kResult);
  register_for_schema_events();
  cluster.run_for(5s);
  cluster.get_faults().isolated_region = 0;
  cluster.run_for(6min);
  cluster.get_faults().isolated_region.reset();
  cluster.run_for(20s);
  EXPECT_THAT(take_event_bodies(), testing::IsSupersetOf({HasSubstr("heavy"), HasSubstr("other")}));
  EXPECT_TRUE(tenant_.is_finished());
}

// F66.
TEST_F(RoleChangeTest, RenamedRegionIsAnnouncedForEachKeyspaceAndKeepsItsFormerName) {
  register_for_schema_events();
  Topology topology = make_test_topology(3);
  topology.region_names[2] = "asia";
  topology.nodes[2].former_region_names = {"europe"};
  topology.nodes[2].is_up = false;
  authenticating_host_.update_topology(std::make_shared<const Topology>(topology));
  for (const bool registers_again : {false, true}) {
    if (registers_again) register_for_schema_events();
    cluster.run_for(1s);
    EXPECT_THAT(take_event_bodies(), testing::UnorderedElementsAre(HasSubstr("heavy"), HasSubstr("light")));
  }
  EXPECT_THAT(run_request(tenant_, Opcode::kQuery, encode_query_body("SELECT * FROM system_schema.keyspaces")).body,
              testing::AllOf(HasSubstr("asia"), HasSubstr("europe")));
}

TEST_F(RoleChangeTest, EventQueueOverflowRevealsNoRevokedKeyspace) {
  register_for_schema_events();

  // Unread output keeps the permitted event at the head of the queue, so the later events are not yet filtered.
  while (tenant_.is_accepting_input()) tenant_.receive_bytes(encode_request(1, Opcode::kOptions, ""));
  revoke_permissions(0);
  const std::unique_ptr<Session> administrator = open_session();
  for (size_t index = 0; index < 3000 && !tenant_.is_finished(); ++index) {
    const std::string text =
        fmt::format("CREATE TABLE {}.table{} (id int PRIMARY KEY)", index == 0 ? "light" : "heavy", index);
    ASSERT_EQ(run_request(*administrator, Opcode::kQuery, encode_query_body(text)).opcode, Opcode::kResult);
  }

  ASSERT_TRUE(tenant_.is_finished());
  EXPECT_THAT(take_event_bodies(), ElementsAre(HasSubstr("system"), HasSubstr("light")));
}

}  // namespace
}  // namespace tidemark::cql
