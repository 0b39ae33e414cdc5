// Schema and role statements that race through several nodes, or whose coordinator fails.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>
#include <deque>

#include "catalog/descriptor_records.h"
#include "catalog/statement_times.h"
#include "cql/schema/schema_executor.h"
#include "cql/schema/table_compiler.h"
#include "session_harness.h"
#include "support/open_bugs.h"

namespace tidemark::cql {
namespace {

using namespace std::chrono_literals;
using catalog::Freshness;
using testing::HasSubstr;

// Node i is in region i % 3, and nodes 3 to 5 hold no replica. Region 0 has the proposer.
class SchemaRaceTest : public testing::Test {
 protected:
  using Result = std::optional<absl::Status>;

  explicit SchemaRaceTest(format::FormatVersion format = format::kOldestActiveFormat)
      : cluster_(1, {}, compile_table, format, validate_types) {
    cluster_.set_clock([this] { return database_.read_clock(); });
    advance_clock();
    auto administrator = std::make_shared<catalog::CachedRole>();
    administrator->descriptor.set_name("admin");
    administrator->descriptor.set_is_superuser(true);
    logins_["admin"] = administrator;
    run_as_admin("CREATE KEYSPACE shop");
  }

  void advance_clock() {
    database_.advance_time(cluster_.get_time() - clock_time_);
    clock_time_ = cluster_.get_time();
    cluster_.schedule_task(1ms, [this] { advance_clock(); });
  }

  const Result& start_statement(
      size_t node_index, const std::string& role_name, const std::string& text,
      const std::function<void()>& on_done = [] {}) {
    TokenCursor cursor(text);
    const auto operation = std::make_shared<SchemaOperation>(SchemaOperation{
        .catalog = cluster_.get_catalog(node_index),
        .database = database_,
        .statement = std::make_shared<const SchemaStatement>(parse_schema_statement(cursor, "shop").value()),
        .role = logins_.at(role_name),
        .topology = std::make_shared<const Topology>(make_test_topology(3)),
        .superuser_name = "admin",
        .hash_password = [this](std::string password, auto on_hashed) {
          if (password != "slow") return on_hashed(std::move(password));
          cluster_.schedule_task(800ms,
                                 [password, on_hashed = std::move(on_hashed)]() mutable { on_hashed(password); });
        }});
    Result& result = results_.emplace_back();
    start_coroutine(execute_operation(operations_.emplace_back(operation)),
                    [&result, on_done](const absl::StatusOr<QueryResult>& value) {
                      result = value.status();
                      on_done();
                    });
    return result;
  }

  absl::Status await_status(const Result& result) {
    cluster_.run_until([&result] { return result.has_value(); });
    return result.value_or(absl::UnknownError("no result"));
  }

  absl::Status run_statement(size_t node_index, const std::string& role_name, const std::string& text) {
    return await_status(start_statement(node_index, role_name, text));
  }

  void run_as_admin(const std::string& text) { ASSERT_EQ(run_statement(3, "admin", text), absl::OkStatus()) << text; }

  // Repeats the statement until stop_repetitions.
  void repeat_statement(size_t node_index, const std::string& role_name, const std::string& text) {
    start_statement(node_index, role_name, text, [=, this, round = round_] {
      cluster_.schedule_task(1ms, [=, this] {
        if (round == round_) repeat_statement(node_index, role_name, text);
      });
    });
  }

  void stop_repetitions() {
    ++round_;
    cluster_.run_for(10s);
  }

  absl::StatusOr<catalog::RolePointer> load_role(const std::string& name) {
    return cluster_.await_result<catalog::RolePointer>(
        [&](auto on_done) { cluster_.get_catalog(4).load_role(name, Freshness::kStrong, on_done); });
  }

  catalog::KeyspacePointer load_keyspace() {
    const auto start_load = [&](auto on_done) {
      cluster_.get_catalog(4).load_keyspace("shop", Freshness::kStrong, on_done);
    };
    return cluster_.await_result<catalog::KeyspacePointer>(start_load).value();
  }

  catalog::TableDescriptor read_table(const std::string& name) {
    const auto start_read = [&](auto on_done) { cluster_.get_catalog(4).read_table("shop", name, on_done); };
    return cluster_.await_result<catalog::TableDescriptor>(start_read).value();
  }

  catalog::RegisterRecord read_record(const catalog::RegisterKey& key) {
    const auto start_read = [&](auto on_done) {
      cluster_.get_registers(4).read_register(key, replication::ReadLevel::kStrong, on_done);
    };
    return cluster_.await_result<catalog::RegisterRecord>(start_read).value();
  }

  uint32_t get_permissions(const std::string& role_name) {
    return catalog::get_permissions(load_role(role_name).value()->descriptor,
                                    load_keyspace()->descriptor.keyspace_id());
  }

  // Creates a role with all permissions on the keyspace, and logs it in.
  std::string create_tenant() {
    std::string name = fmt::format("tenant{}", logins_.size());
    run_as_admin(fmt::format("CREATE ROLE {} WITH LOGIN = true", name));
    run_as_admin(fmt::format("GRANT ALL ON KEYSPACE shop TO {}", name));
    logins_[name] = load_role(name).value();
    return name;
  }

  // Stops the coordinator once a replica has received `accept_count` different revisions, and before it learns that the
  // last is decided.
  void interrupt_statement(const std::string& text, size_t accept_count = 1) {
    std::set<uint64_t> revisions;
    cluster_.get_faults().drops_request = [&](RegionIndex /*region*/, const catalog::PaxosRequest& request) {
      if (request.has_accept()) revisions.insert(request.accept().ballot().revision());
      return false;
    };
    start_statement(5, "admin", text);
    cluster_.run_until([&] { return revisions.size() == accept_count; });
    cluster_.get_faults().drops_request = nullptr;
    cluster_.run_for(1ms);
    cluster_.stop_node(5);
    cluster_.start_node(5);
  }

  // Restricts roles that repeat statements about themselves, and describes each restriction that fails.
  std::vector<std::string> collect_failed_restrictions() {
    std::vector<std::string> failures;
    for (const char* own_text : {"GRANT ALL ON KEYSPACE shop TO {}", "ALTER ROLE {} WITH PASSWORD = 'secret'"}) {
      for (const char* text :
           {"DROP ROLE {}", "REVOKE ALL ON KEYSPACE shop FROM {}", "ALTER ROLE {} WITH LOGIN = false"}) {
        const std::string name = create_tenant();
        for (int index = 0; index < 8; ++index) {
          repeat_statement(0, name, fmt::format(fmt::runtime(own_text), name));
          cluster_.run_for(130ms);
        }
        const absl::Status status = run_statement(5, "admin", fmt::format(fmt::runtime(text), name));
        if (!status.ok()) failures.push_back(fmt::format("{} beside {}: {}", text, own_text, status.ToString()));
        stop_repetitions();
      }
    }
    return failures;
  }

  // Disables the login of a role that changes its password while the superuser's statement is hashing one.
  absl::Status run_slow_restriction() {
    const std::string name = create_tenant();
    const Result& restriction =
        start_statement(5, "admin", fmt::format("ALTER ROLE {} WITH PASSWORD = 'slow' AND LOGIN = false", name));
    cluster_.run_for(300ms);
    EXPECT_EQ(run_statement(0, name, fmt::format("ALTER ROLE {} WITH PASSWORD = 'secret'", name)), absl::OkStatus());
    return await_status(restriction);
  }

  void expect_refusal_of_stalled_password_change() {
    const std::string name = create_tenant();
    const auto alter_password = [&](const char* password) {
      return fmt::format("ALTER ROLE {} WITH PASSWORD = '{}'", name, password);
    };
    const Result& stalled = start_statement(5, name, alter_password("old"));
    catalog::ResultCallback<std::string> resume_statement;
    operations_.back()->hash_password = [&](const std::string& /*password*/, auto on_hashed) {
      resume_statement = std::move(on_hashed);
    };
    cluster_.run_for(400ms);
    ASSERT_EQ(run_statement(3, name, alter_password("new")), absl::OkStatus());
    resume_statement(std::string("old"));
    EXPECT_EQ(get_error_code(await_status(stalled)), ErrorCode::kWriteTimeout);
    EXPECT_EQ(load_role(name).value()->descriptor.password_hash(), "new");
  }

  bool is_refused(uint64_t object_id, uint64_t revision) { return cluster_.is_refused(1, {object_id, 1}, revision); }

  QueryHarness database_;
  std::map<std::string, catalog::RolePointer> logins_;
  std::deque<Result> results_;
  std::deque<OperationPointer> operations_;
  catalog::FakeCluster cluster_;
  MonotonicTime clock_time_ = cluster_.get_time();
  int round_ = 0;
};

// F1.
TEST_F(SchemaRaceTest, ReplicasEnforceAnInterruptedTableChange) {
  run_as_admin("CREATE TYPE address (street text)");
  run_as_admin("CREATE TABLE items (id int PRIMARY KEY, name text) WITH default_time_to_live = 5");
  const catalog::RegisterKey key = make_descriptor_key(catalog::DescriptorKind::kTable, "shop", "items");
  for (const char* text :
       {"ALTER TABLE items WITH default_time_to_live = 0", "ALTER TABLE items ADD home frozen<address>"}) {
    const uint64_t revision = read_record(key).revision();
    interrupt_statement(text);
    cluster_.run_for(1s);
    ASSERT_EQ(read_record(key).revision(), revision + 1) << text;
    ASSERT_FALSE(is_refused(read_table("items").table_id(), revision)) << text;
    cluster_.run_for(10s);
    EXPECT_TRUE(is_refused(read_table("items").table_id(), revision)) << text;
    EXPECT_EQ(read_record(key).pending_steps(), "") << text;
  }
}

TEST_F(SchemaRaceTest, ReplicasEnforceAnInterruptedFieldAddition) {
  run_as_admin("CREATE TYPE address (street text)");
  const catalog::KeyspacePointer keyspace = load_keyspace();
  interrupt_statement("ALTER TYPE address ADD city text", /*accept_count=*/2);
  cluster_.run_for(11s);
  ASSERT_EQ(load_keyspace()->descriptor.user_types(0).fields_size(), 2);
  EXPECT_TRUE(is_refused(keyspace->descriptor.keyspace_id(), keyspace->revision));
}

TEST_F(SchemaRaceTest, ReplicasEnforceAnInterruptedRestrictionWhileTheRoleKeepsChanging) {
  for (const char* text :
       {"REVOKE MODIFY ON KEYSPACE shop FROM {}", "ALTER ROLE {} WITH LOGIN = false", "DROP ROLE {}"}) {
    const std::string name = create_tenant();
    interrupt_statement(fmt::format(fmt::runtime(text), name));
    cluster_.run_for(500ms);
    run_as_admin("CREATE ROLE IF NOT EXISTS " + name);
    repeat_statement(3, "admin", "GRANT SELECT ON KEYSPACE shop TO " + name);
    cluster_.run_for(11s);
    EXPECT_TRUE(is_refused(logins_[name]->descriptor.role_id(), logins_[name]->revision)) << text;
    stop_repetitions();
  }
}

TEST_F(SchemaRaceTest, CoordinatorLeavesNoStepsToTheReplicas) {
  const std::string name = create_tenant();
  run_as_admin("REVOKE MODIFY ON KEYSPACE shop FROM " + name);
  cluster_.run_for(1s);
  const catalog::RegisterRecord record = read_record(make_descriptor_key(catalog::DescriptorKind::kRole, name));
  EXPECT_EQ(record.pending_steps(), "");
  EXPECT_EQ(record.revision(), logins_[name]->revision + 1);
}

// F22.
TEST_F(SchemaRaceTest, OwnGrantDoesNotUndoARevocation) {
  for (Duration offset{}; offset < 600ms; offset += 30ms) {
    const std::string name = create_tenant();
    repeat_statement(4, name, "GRANT ALL ON KEYSPACE shop TO " + name);
    cluster_.run_for(1s + offset);
    const absl::Status status = run_statement(3, "admin", "REVOKE ALL ON KEYSPACE shop FROM " + name);
    stop_repetitions();
    EXPECT_EQ(status, absl::OkStatus()) << "offset_ms=" << offset / 1ms;
    EXPECT_EQ(get_permissions(name), 0) << "offset_ms=" << offset / 1ms;
  }
}

// In any serial order, the role that loses MODIFY second can have returned it only to the first.
TEST_F(SchemaRaceTest, MutualGrantsDoNotUndoBothRevocations) {
  for (Duration offset{}; offset < 600ms; offset += 30ms) {
    const std::string first = create_tenant();
    const std::string second = create_tenant();
    const Result& first_grant = start_statement(5, first, "GRANT MODIFY ON KEYSPACE shop TO " + second);
    const Result& second_grant = start_statement(5, second, "GRANT MODIFY ON KEYSPACE shop TO " + first);
    cluster_.run_for(offset);
    const Result& revocation = start_statement(3, "admin", "REVOKE MODIFY ON KEYSPACE shop FROM " + first);
    run_as_admin("REVOKE MODIFY ON KEYSPACE shop FROM " + second);
    ASSERT_EQ(await_status(revocation), absl::OkStatus());
    cluster_.run_until([&] { return first_grant && second_grant; });
    EXPECT_EQ(get_permissions(first) & get_permissions(second) & catalog::PERMISSION_MODIFY, 0)
        << "offset_ms=" << offset / 1ms;
  }
}

TEST_F(SchemaRaceTest, DemotedSuperuserDoesNotKeepAGrantToItself) {
  for (Duration offset{}; offset < 400ms; offset += 40ms) {
    const std::string name = create_tenant();
    run_as_admin(fmt::format("ALTER ROLE {} WITH SUPERUSER = true", name));
    const Result& demotion = start_statement(3, "admin", fmt::format("ALTER ROLE {} WITH SUPERUSER = false", name));
    cluster_.run_for(offset);
    const Result& grant = start_statement(5, name, "GRANT ALL ON ALL KEYSPACES TO " + name);
    ASSERT_EQ(await_status(demotion), absl::OkStatus());
    EXPECT_EQ(get_error_code(await_status(grant)), ErrorCode::kUnauthorized) << "offset_ms=" << offset / 1ms;
  }
}

class FinalizedSchemaRaceTest : public SchemaRaceTest {
 protected:
  FinalizedSchemaRaceTest() : SchemaRaceTest(format::kNewestFormat) {}
};

// K1227. A coordinator of release 0.6 checks only this field.
TEST_F(SchemaRaceTest, StatementOfATenantRecordsItsTrueStartBeforeFinalization) {
  const std::string name = create_tenant();
  cluster_.run_for(5s);
  const ClockMicros start_micros = database_.read_clock().value();
  ASSERT_EQ(run_statement(3, name, fmt::format("ALTER ROLE {} WITH PASSWORD = 'secret'", name)), absl::OkStatus());
  const auto subjects = load_role(name).value()->descriptor.statement_times().subjects();
  const auto options = std::ranges::find(subjects, catalog::kOptionsSubject, &catalog::SubjectTimes::subject_id);
  ASSERT_NE(options, subjects.end());
  EXPECT_GE(options->addition_micros(), start_micros);
}

// K1228.
TEST_F(SchemaRaceTest, GrantsOfSuperusersDoNotStarveAChangeOfPassword) {
  const std::string name = create_tenant();
  for (const size_t node_index : {3, 4, 5})
    repeat_statement(node_index, "admin", fmt::format("GRANT SELECT ON KEYSPACE shop TO {}", name));
  cluster_.run_for(3s);
  EXPECT_EQ(run_statement(0, name, fmt::format("ALTER ROLE {} WITH PASSWORD = 'secret'", name)), absl::OkStatus());
  stop_repetitions();
}

// F23.
TEST_F(SchemaRaceTest, RoleCannotPreventItsRestriction) {
  EXPECT_THAT(collect_failed_restrictions(), testing::IsEmpty());
}

TEST_F(FinalizedSchemaRaceTest, RoleCannotPreventItsRestriction) {
  EXPECT_THAT(collect_failed_restrictions(), testing::IsEmpty());
}

TEST_F(FinalizedSchemaRaceTest, SuperuserCannotPreventItsDemotion) {
  for (const char* own_text : {"REVOKE ALL ON KEYSPACE shop FROM {}", "ALTER ROLE {} WITH PASSWORD = 'secret'"}) {
    const std::string name = create_tenant();
    run_as_admin(fmt::format("ALTER ROLE {} WITH SUPERUSER = true", name));
    logins_[name] = load_role(name).value();
    for (int index = 0; index < 16; ++index) {
      repeat_statement(0, name, fmt::format(fmt::runtime(own_text), name));
      cluster_.run_for(65ms);
    }
    EXPECT_EQ(run_statement(5, "admin", fmt::format("ALTER ROLE {} WITH SUPERUSER = false", name)), absl::OkStatus())
        << own_text;
    stop_repetitions();
  }
}

// The tolerance for a slow restriction needs format 6 (K1227).
TEST_F(SchemaRaceTest, RoleCannotPreventItsSlowRestriction) {
  const absl::Status status = run_slow_restriction();
  EXPECT_THAT(status.ToString(), testing::AnyOf("OK", HasSubstr("could undo a later change")));
  test::expect_open_bug("F23", status.ok());
}

TEST_F(FinalizedSchemaRaceTest, RoleCannotPreventItsSlowRestriction) {
  EXPECT_EQ(run_slow_restriction(), absl::OkStatus());
}

TEST_F(SchemaRaceTest, StalledStatementOfATenantDoesNotUndoItsLaterOne) { expect_refusal_of_stalled_password_change(); }

TEST_F(FinalizedSchemaRaceTest, StalledStatementOfATenantDoesNotUndoItsLaterOne) {
  expect_refusal_of_stalled_password_change();
}

// F24.
TEST_F(SchemaRaceTest, GrantEndsWithItsKeyspace) {
  const std::string name = create_tenant();
  run_as_admin("DROP KEYSPACE shop");
  std::map<std::string, absl::Status> errors;
  for (const char* text :
       {"USE shop", "DROP KEYSPACE IF EXISTS shop", "DROP TABLE IF EXISTS items", "DROP INDEX IF EXISTS x"}) {
    errors[text] = run_statement(4, name, text);
    EXPECT_EQ(get_error_code(errors[text]), ErrorCode::kUnauthorized) << text;
  }
  run_as_admin("CREATE KEYSPACE shop");
  for (const auto& [text, error] : errors) EXPECT_EQ(run_statement(4, name, text), error);
}

// K1101.
TEST_F(SchemaRaceTest, EndedGrantsDoNotAccumulate) {
  const std::string creator = create_tenant();
  const std::string grantee = create_tenant();
  run_as_admin("GRANT CREATE ON ALL KEYSPACES TO " + creator);
  cluster_.run_for(1s);
  for (int index = 0; index < 220; ++index) {
    ASSERT_EQ(run_statement(3, creator, fmt::format("CREATE KEYSPACE k{}", index)), absl::OkStatus());
    run_as_admin(fmt::format("GRANT SELECT ON KEYSPACE k{} TO {}", index, grantee));
    if (index >= 20) run_as_admin(fmt::format("DROP KEYSPACE k{}", index));
  }
  for (const std::string& name : {creator, grantee}) {
    EXPECT_LT(load_role(name).value()->descriptor.grants_size(), 140);
    for (int index = 0; index < 20; ++index)
      EXPECT_EQ(run_statement(3, name, fmt::format("USE k{}", index)), absl::OkStatus());
  }
}

// K6.
TEST_F(SchemaRaceTest, DropThatHasStoppedTheWritesDoesNotUndoALaterCreation) {
  for (const auto& [object, definition] :
       {std::pair{"TABLE", "items (id int PRIMARY KEY)"}, std::pair{"KEYSPACE", "shop"}}) {
    const std::string creation = fmt::format("CREATE {} IF NOT EXISTS {}", object, definition);
    const std::string drop = fmt::format("DROP {} {}", object, std::string(definition, std::strcspn(definition, " ")));
    run_as_admin(creation);
    cluster_.run_for(2s);
    cluster_.get_faults().unavailable_shard = ShardId{7};
    const Result& stalled_drop = start_statement(4, "admin", drop);
    cluster_.run_for(700ms);
    const Result& later_creation = start_statement(3, "admin", creation);
    cluster_.run_for(400ms);
    cluster_.get_faults().unavailable_shard.reset();
    EXPECT_EQ(await_status(stalled_drop), absl::OkStatus());
    EXPECT_EQ(await_status(later_creation), absl::OkStatus());
    EXPECT_EQ(run_statement(3, "admin", drop), absl::OkStatus()) << "the object must exist";
  }
}

// K1229.
TEST_F(SchemaRaceTest, DropWhoseBlockWasCancelledDoesNotUndoALaterCreation) {
  for (const auto& [object, definition] :
       {std::pair{"TABLE", "items (id int PRIMARY KEY)"}, std::pair{"KEYSPACE", "shop"}}) {
    const std::string creation = fmt::format("CREATE {} IF NOT EXISTS {}", object, definition);
    const std::string drop = fmt::format("DROP {} {}", object, std::string(definition, std::strcspn(definition, " ")));
    run_as_admin(creation);
    cluster_.run_for(2s);
    cluster_.get_faults().drops_request = [](RegionIndex /*region*/, const catalog::PaxosRequest& request) {
      const catalog::RegisterRecord& record = request.propose().record();
      const auto state = has_kind(request.name(), catalog::DescriptorKind::kTable)
                             ? catalog::parse_descriptor<catalog::TableDescriptor>(record).value().state()
                             : catalog::parse_descriptor<catalog::KeyspaceDescriptor>(record).value().state();
      return state == catalog::OBJECT_STATE_DROPPING;
    };
    const Result& stalled_drop = start_statement(4, "admin", drop);
    cluster_.run_for(700ms);
    run_as_admin(creation);
    cluster_.get_faults().drops_request = nullptr;
    EXPECT_THAT(await_status(stalled_drop).ToString(), HasSubstr("could undo a later change")) << object;
    EXPECT_EQ(run_statement(3, "admin", drop), absl::OkStatus()) << object << " must exist";
  }
}

// The second creation is not recorded, because the first is less than 1 s old.
TEST_F(SchemaRaceTest, StalledDropDoesNotUndoAnUnrecordedCreation) {
  const std::string creation = "CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY)";
  run_as_admin(creation);
  cluster_.get_faults().drops_request = [](RegionIndex /*region*/, const catalog::PaxosRequest& request) {
    return request.has_propose();
  };
  const Result& stalled_drop = start_statement(3, "admin", "DROP TABLE items");
  cluster_.run_for(400ms);
  run_as_admin(creation);
  cluster_.get_faults().drops_request = nullptr;
  await_status(stalled_drop).IgnoreError();
  test::expect_open_bug("K6", run_statement(3, "admin", "DESCRIBE TABLE items").ok());
}

// F15.
TEST_F(SchemaRaceTest, InterruptedTypeDropDoesNotUndoALaterAddition) {
  for (const char* text : {"ALTER TYPE address ADD city text", "ALTER TYPE address ADD IF NOT EXISTS street text"}) {
    run_as_admin("CREATE TYPE address (street text)");
    interrupt_statement("DROP TYPE address");
    cluster_.run_for(2s);
    EXPECT_THAT(run_statement(3, "admin", text).ToString(), HasSubstr("does not exist"));
    cluster_.run_for(12s);
  }
}

// K631. A write is repeated for 7 s, and a late one from the farthest region takes up to 0.5 s.
TEST_F(FinalizedSchemaRaceTest, SeriesOfAlterationsPausesForWrites) {
  run_as_admin("CREATE TABLE items (id int PRIMARY KEY)");
  MonotonicTime pause_end_time = cluster_.get_time();
  for (int index = 0; index < 60; ++index) {
    const MonotonicTime start_time = cluster_.get_time();
    run_as_admin(fmt::format("ALTER TABLE items ADD c{} int", index));
    if (cluster_.get_time() - start_time > 900ms) pause_end_time = cluster_.get_time();
    ASSERT_LT(cluster_.get_time() - pause_end_time, 5s) << "index=" << index;
  }
  EXPECT_EQ(read_table("items").attributes_size(), 61);
}

// K1680. The interval exceeds kStatementTolerance, so a statement is refused if the next one is decided first.
TEST_F(FinalizedSchemaRaceTest, PauseDoesNotReorderOptionChanges) {
  run_as_admin("CREATE TABLE items (id int PRIMARY KEY)");
  std::vector<const Result*> results;
  for (size_t index = 0; index < 60; ++index) {
    results.push_back(
        &start_statement(index % 3, "admin", fmt::format("ALTER TABLE items WITH comment = '{}'", index)));
    cluster_.run_for(350ms);
  }
  for (size_t index = 0; index < results.size(); ++index)
    EXPECT_EQ(await_status(*results[index]), absl::OkStatus()) << "index=" << index;
  EXPECT_EQ(read_table("items").options().comment(), "59");
}

class OptionSeriesTest : public FinalizedSchemaRaceTest {
 protected:
  // Returns the longest interval without a new revision while `client_count` clients change options for 6 s.
  Duration measure_longest_pause(size_t client_count) {
    run_as_admin("CREATE TABLE items (id int PRIMARY KEY)");
    for (size_t index = 0; index < client_count; ++index)
      repeat_statement(3, "admin", fmt::format("ALTER TABLE items WITH comment = '{}'", index));
    ClockMicros change_micros = read_table("items").change_micros();
    Duration longest_pause{};
    for (const MonotonicTime end_time = cluster_.get_time() + 6s; cluster_.get_time() < end_time;) {
      cluster_.run_for(10ms);
      const ClockMicros previous_micros = std::exchange(change_micros, read_table("items").change_micros());
      longest_pause = std::max<Duration>(longest_pause, std::chrono::microseconds(change_micros - previous_micros));
    }
    stop_repetitions();
    return longest_pause;
  }
};

TEST_F(OptionSeriesTest, OneClientPausesForWrites) { EXPECT_GT(measure_longest_pause(1), 900ms); }

// K1681
TEST_F(OptionSeriesTest, SeveralClientsPauseForWrites) { EXPECT_GT(measure_longest_pause(4), 900ms); }

TEST_F(OptionSeriesTest, LongQueueOfClientsPausesForWrites) {
  test::expect_open_bug("K1681", measure_longest_pause(24) > 900ms);
}

// K1240.
TEST_F(SchemaRaceTest, RepeatedCreationDoesNotPostponeAnInterruptedTypeChange) {
  for (const char* text : {"ALTER TYPE address ADD city text", "DROP TYPE address"}) {
    run_as_admin("CREATE TYPE IF NOT EXISTS address (street text)");
    cluster_.run_for(10s);
    interrupt_statement(text);
    repeat_statement(3, "admin", "CREATE KEYSPACE IF NOT EXISTS shop");
    cluster_.run_for(12s);
    const catalog::KeyspaceDescriptor keyspace = load_keyspace()->descriptor;
    EXPECT_FALSE(keyspace.has_pending_field()) << text;
    EXPECT_EQ(keyspace.user_types().empty(), text[0] == 'D') << text;
    stop_repetitions();
  }
}

TEST_F(SchemaRaceTest, InterruptedDropOfAUsedTypeDoesNotPreventAnAddition) {
  run_as_admin("CREATE TYPE address (street text)");
  run_as_admin("CREATE TABLE items (id int PRIMARY KEY, home address)");
  interrupt_statement("DROP TYPE address");
  cluster_.run_for(2s);
  run_as_admin("ALTER TYPE address ADD city text");
  cluster_.run_for(12s);
  EXPECT_EQ(load_keyspace()->descriptor.user_types(0).fields_size(), 2);
}

// F75.
TEST_F(SchemaRaceTest, IndexAndDurationFieldExcludeEachOther) {
  for (int offset_ms = -1500; offset_ms <= 1500; offset_ms += 100) {
    const int id = offset_ms + 1500;
    run_as_admin(fmt::format("CREATE TYPE route{} (port text)", id));
    run_as_admin(fmt::format("CREATE TABLE items{0} (id int PRIMARY KEY, route frozen<route{0}>)", id));
    std::array texts{fmt::format("CREATE INDEX ON items{} (route)", id),
                     fmt::format("ALTER TYPE route{} ADD transit duration", id)};
    if (offset_ms < 0) std::swap(texts[0], texts[1]);
    const Result& first = start_statement(5, "admin", texts[0]);
    cluster_.run_for(std::abs(offset_ms) * 1ms);
    const absl::Status second = run_statement(3, "admin", texts[1]);
    EXPECT_NE(await_status(first).ok(), second.ok()) << "offset_ms=" << offset_ms << " " << *first << " " << second;
  }
}

// F14.
TEST_F(SchemaRaceTest, ConcurrentUnnamedIndexesAreAllCreated) {
  run_as_admin("CREATE TABLE items (id int PRIMARY KEY, tags map<int, int>)");
  std::vector<const Result*> results;
  for (const char* target : {"keys", "values", "entries", "keys"}) {
    results.push_back(&start_statement(results.size(), "admin",
                                       fmt::format("CREATE INDEX IF NOT EXISTS ON items ({}(tags))", target)));
  }
  for (const Result* result : results) EXPECT_EQ(await_status(*result), absl::OkStatus());
  EXPECT_EQ(read_table("items").indexes_size(), 3);
  EXPECT_EQ(read_table("items").index_claims_size(), 0);
}

// K1100.
TEST_F(SchemaRaceTest, ConcurrentIndexesOfSeveralTablesGetOneNameOnce) {
  constexpr size_t kTableCount = 4;
  for (size_t index = 0; index < kTableCount; ++index)
    run_as_admin(fmt::format("CREATE TABLE items{} (id int PRIMARY KEY, name text)", index));
  for (Duration offset{}; offset < 500ms; offset += 25ms) {
    std::vector<const Result*> results;
    for (size_t index = 0; index < kTableCount; ++index) {
      results.push_back(
          &start_statement(5 - index, "admin", fmt::format("CREATE INDEX by_name ON items{} (name)", index)));
      cluster_.run_for(offset);
    }
    int index_count = 0;
    for (size_t index = 0; index < kTableCount; ++index) {
      const absl::Status status = await_status(*results[index]);
      EXPECT_TRUE(status.ok() || get_error_code(status) == ErrorCode::kInvalid) << status;
      EXPECT_EQ(read_table(fmt::format("items{}", index)).indexes_size(), status.ok() ? 1 : 0);
      index_count += status.ok() ? 1 : 0;
    }
    ASSERT_EQ(index_count, 1) << "offset_ms=" << offset / 1ms;
    run_as_admin("DROP INDEX by_name");
  }
}

TEST_F(SchemaRaceTest, InterruptedIndexCreationDoesNotKeepTheName) {
  run_as_admin("CREATE TABLE items (id int PRIMARY KEY, name text)");
  run_as_admin("CREATE TABLE orders (id int PRIMARY KEY, name text)");
  interrupt_statement("CREATE INDEX by_name ON items (name)");
  cluster_.run_for(1s);
  run_as_admin("CREATE INDEX by_name ON orders (name)");
  EXPECT_EQ(read_table("items").indexes_size() + read_table("items").index_claims_size(), 0);
}

}  // namespace
}  // namespace tidemark::cql
