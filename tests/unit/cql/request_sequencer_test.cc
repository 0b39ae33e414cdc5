#include "cql/session/request_sequencer.h"

#include <gtest/gtest.h>

#include "cql/syntax/token_cursor.h"

namespace tidemark::cql {
namespace {

using Kind = ListAccess::Kind;
using RequestId = RequestSequencer::RequestId;
using enum RequestSequencer::Stage;

constexpr std::string_view kUpdate = "UPDATE t SET v = 1 WHERE id = 1";
constexpr std::string_view kConditionalUpdate = "UPDATE t SET v = 1 WHERE id = 1 IF v = 0";

Footprint parse_footprint(std::string_view text) {
  TokenCursor cursor(text);
  CompiledStatement compiled;
  if (is_dml_statement(cursor)) {
    compiled.dml = Statement::parse_statement(cursor, "ks").value();
  } else {
    compiled.schema_statement = std::make_shared<SchemaStatement>(parse_schema_statement(cursor, "ks").value());
  }
  Footprint footprint;
  footprint.add_statement(compiled);
  return footprint;
}

ListAccesses make_accesses(Kind kind, int64_t partition = 1, int64_t row = 1, uint64_t column_mask = 1) {
  ListAccesses accesses = {{kind, partition, row, column_mask}};
  if (accesses[0].concerns_lists()) accesses.push_back({Kind::kPlainWrite, partition, row, column_mask});
  return accesses;
}

class RequestSequencerTest : public testing::Test {
 protected:
  RequestId add_parsed(std::string_view text) {
    const RequestId request_id = sequencer.add_request();
    sequencer.set_footprint(request_id, parse_footprint(text));
    return request_id;
  }

  RequestId add_unparsed(std::string_view text) {
    Footprint footprint;
    footprint.add_unparsed_statement(text);
    const RequestId request_id = sequencer.add_request();
    sequencer.set_footprint(request_id, footprint);
    return request_id;
  }

  RequestId add_evaluated(const ListAccesses& accesses) {
    const RequestId request_id = add_parsed(accesses[0].kind == Kind::kConditionalWrite ? kConditionalUpdate : kUpdate);
    sequencer.set_accesses(request_id, accesses);
    accesses_[&*request_id] = accesses;
    return request_id;
  }

  bool must_wait(RequestId request_id, RequestSequencer::Stage stage) {
    return !sequencer.try_start_stage(
        request_id, stage, [this] { ++wakeup_count; },
        stage == kCellAccess ? accesses_.at(&*request_id) : ListAccesses());
  }

  RequestSequencer sequencer;
  int wakeup_count = 0;

 private:
  std::map<const void*, ListAccesses> accesses_;
};

TEST_F(RequestSequencerTest, RequestGetsTheKeyspaceOfTheLastSuccessfulEarlierUse) {
  const RequestId before = add_unparsed(kUpdate);
  const RequestId use = add_unparsed("/* tenant */ USE a");
  const RequestId between = add_unparsed(kUpdate);
  const RequestId failing_use = add_parsed("USE b");
  const RequestId after = add_unparsed(kUpdate);
  EXPECT_FALSE(must_wait(before, kParsing));
  EXPECT_TRUE(must_wait(between, kParsing));
  EXPECT_TRUE(must_wait(failing_use, kExecution));

  sequencer.remove_request(use, {.keyspace = "a"});
  EXPECT_EQ(wakeup_count, 2);
  EXPECT_FALSE(must_wait(between, kParsing));
  EXPECT_TRUE(must_wait(after, kParsing));
  sequencer.remove_request(failing_use, {});
  EXPECT_FALSE(must_wait(after, kParsing));
  EXPECT_EQ(*RequestSequencer::get_context(before).keyspace, "");
  for (const RequestId request_id : {between, after, sequencer.add_request()})
    EXPECT_EQ(*RequestSequencer::get_context(request_id).keyspace, "a");
}

TEST_F(RequestSequencerTest, ExecutionWaitsExactlyForConflictingStatements) {
  struct Pair {
    std::string_view earlier;
    std::string_view later;
    bool has_conflict = false;
  };
  for (const auto& [earlier, later, has_conflict] : std::initializer_list<Pair>{
           {"CREATE KEYSPACE ks", "CREATE TABLE t (id int PRIMARY KEY)", true},
           {"CREATE KEYSPACE ks", "USE ks", true},
           {"CREATE KEYSPACE ks", "GRANT SELECT ON KEYSPACE ks TO r", true},
           {"CREATE KEYSPACE other", "CREATE TABLE t (id int PRIMARY KEY)", false},
           {"CREATE TABLE t (id int PRIMARY KEY)", "DROP KEYSPACE ks", true},
           {"CREATE TABLE t (id int PRIMARY KEY)", "CREATE TABLE u (id int PRIMARY KEY)", false},
           {"CREATE TABLE t (id int PRIMARY KEY)", "DROP TABLE IF EXISTS t", true},
           {"CREATE TABLE t (id int PRIMARY KEY)", "DROP TYPE t", false},
           {"CREATE TABLE t (id int PRIMARY KEY)", kUpdate, false},
           {"CREATE TYPE p (x int)", "ALTER TABLE t ADD c list<frozen<p>>", true},
           {"ALTER TABLE t ADD c frozen<p>", "DROP TYPE p", true},
           {"ALTER TABLE t ADD c int", "ALTER TABLE t ADD d int", false},
           {"ALTER TYPE p ADD c int", "ALTER TYPE p ADD d int", true},
           {"ALTER TABLE t ADD IF NOT EXISTS c int", "ALTER TABLE t ADD IF NOT EXISTS c int", false},
           {"ALTER TABLE t ADD IF NOT EXISTS c int", "ALTER TABLE t ADD IF NOT EXISTS c text", true},
           {"ALTER ROLE r WITH LOGIN = true", "ALTER ROLE r WITH LOGIN = false", true},
           {"ALTER ROLE r WITH LOGIN = true", "ALTER ROLE s WITH LOGIN = false", false},
           {"CREATE ROLE r", "GRANT SELECT ON KEYSPACE ks TO r", true},
           {"GRANT SELECT ON KEYSPACE ks TO r", "REVOKE SELECT ON KEYSPACE ks FROM r", true},
           {"GRANT SELECT ON KEYSPACE ks TO r", "REVOKE SELECT ON KEYSPACE other FROM r", false},
           {"TRUNCATE t", kUpdate, true},
           {"TRUNCATE t", "SELECT * FROM t", false},
           {"TRUNCATE u", kUpdate, false},
           {"DROP KEYSPACE ks", kUpdate, true},
           {"DROP KEYSPACE other", kUpdate, false},
           {"DROP TYPE t", kUpdate, false},
           {"ALTER TABLE t WITH default_time_to_live = 1", kUpdate, true},
           {"ALTER TABLE t WITH tombstone_gc = {'mode': 'timeout'}", kUpdate, true},  // K1103
           {"ALTER TABLE t WITH comment = ''", kUpdate, false},
           {kConditionalUpdate, "TRUNCATE t", true},
           {kConditionalUpdate, "TRUNCATE u", false},
           {kConditionalUpdate, kUpdate, false},
       }) {
    const RequestId earlier_id = add_parsed(earlier);
    const RequestId later_id = add_parsed(later);
    EXPECT_FALSE(must_wait(earlier_id, kExecution)) << earlier;
    EXPECT_EQ(must_wait(later_id, kExecution), has_conflict) << earlier << "; " << later;
    sequencer.remove_request(earlier_id, {});
    EXPECT_EQ(std::exchange(wakeup_count, 0), has_conflict ? 1 : 0);
    EXPECT_FALSE(must_wait(later_id, kExecution)) << later;
    sequencer.remove_request(later_id, {});
  }
}

TEST_F(RequestSequencerTest, UnparsedChangeDelaysWritesOnlyIfItMayAffectThem) {
  add_unparsed("CREATE TABLE u (id int PRIMARY KEY)");
  EXPECT_FALSE(must_wait(add_parsed(kUpdate), kExecution));
  EXPECT_TRUE(must_wait(add_parsed("DROP ROLE r"), kExecution));
  const RequestId drop = add_unparsed("-- comment\n dRoP TABLE u");
  const RequestId write = add_parsed(kUpdate);
  EXPECT_TRUE(must_wait(write, kExecution));
  sequencer.set_footprint(drop, parse_footprint("DROP TABLE u"));
  EXPECT_EQ(wakeup_count, 1);
  EXPECT_FALSE(must_wait(write, kExecution));
  EXPECT_TRUE(must_wait(write, kRepetition));
}

TEST_F(RequestSequencerTest, EvaluatedPlainWriteDelaysADefaultTtlButNoTruncation) {
  add_evaluated(make_accesses(Kind::kPlainWrite));
  EXPECT_FALSE(must_wait(add_parsed("TRUNCATE t"), kExecution));
  EXPECT_TRUE(must_wait(add_parsed("ALTER TABLE t WITH default_time_to_live = 1"), kExecution));
}

TEST_F(RequestSequencerTest, CreationsOfAnExistingObjectDelayNothingUntilItIsDropped) {
  constexpr std::string_view kCreation = "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)";
  const std::vector<RequestId> request_ids = {add_parsed(kCreation), add_parsed(kCreation),
                                              add_parsed("ALTER TABLE t ADD c int"), add_parsed(kCreation)};
  const RequestId drop = add_parsed("DROP TABLE t");
  const RequestId first_after_drop = add_parsed(kCreation);
  const RequestId second_after_drop = add_parsed(kCreation);
  sequencer.remove_request(request_ids[0], {});
  EXPECT_TRUE(must_wait(request_ids[2], kExecution));
  EXPECT_TRUE(must_wait(request_ids[3], kExecution));

  sequencer.remove_request(request_ids[1], {.object_exists = true});
  EXPECT_EQ(wakeup_count, 2);
  EXPECT_FALSE(must_wait(request_ids[2], kExecution));
  EXPECT_FALSE(must_wait(request_ids[3], kExecution));
  sequencer.remove_request(request_ids[2], {});
  EXPECT_TRUE(must_wait(drop, kExecution));
  sequencer.remove_request(request_ids[3], {.object_exists = true});
  EXPECT_TRUE(must_wait(first_after_drop, kExecution));
  sequencer.remove_request(drop, {});
  EXPECT_FALSE(must_wait(first_after_drop, kExecution));
  EXPECT_TRUE(must_wait(second_after_drop, kExecution));
}

TEST_F(RequestSequencerTest, OnlyRequestsThatOverlapATruncationFollowIt) {
  const RequestId before = add_parsed(kUpdate);
  const RequestId truncation = add_parsed("TRUNCATE t");
  const RequestId behind = add_parsed(kUpdate);
  sequencer.remove_request(truncation, {});
  EXPECT_FALSE(RequestSequencer::get_context(before).follows_truncation);
  EXPECT_TRUE(RequestSequencer::get_context(behind).follows_truncation);
  EXPECT_FALSE(RequestSequencer::get_context(add_parsed(kUpdate)).follows_truncation);
}

TEST_F(RequestSequencerTest, CellAccessWaitsExactlyForConflictingKinds) {
  using enum ListAccess::Kind;
  const std::map<Kind, std::vector<Kind>> conflicts_by_kind = {
      {kPlainWrite, {kConditionalWrite}},
      {kBlindWrite, {kRemovalByValue, kUpdateByIndex, kOtherEdit, kConditionalWrite}},
      {kRemovalByValue, {kBlindWrite, kUpdateByIndex, kOtherEdit, kConditionalWrite}},
      {kUpdateByIndex, {kBlindWrite, kRemovalByValue, kOtherEdit, kConditionalWrite}},
      {kOtherEdit, {kBlindWrite, kRemovalByValue, kUpdateByIndex, kOtherEdit, kConditionalWrite}},
      {kConditionalWrite, {kPlainWrite, kBlindWrite, kRemovalByValue, kUpdateByIndex, kOtherEdit, kConditionalWrite}}};
  for (const auto& [later_kind, conflicts] : conflicts_by_kind) {
    for (const auto& [earlier_kind, unused] : conflicts_by_kind) {
      const RequestId earlier = add_evaluated(make_accesses(earlier_kind));
      const RequestId other_partition = add_evaluated(make_accesses(later_kind, 2));
      const RequestId other_row = add_evaluated(make_accesses(later_kind, 1, 2));
      const RequestId later = add_evaluated(make_accesses(later_kind));
      EXPECT_EQ(must_wait(later, kCellAccess), std::ranges::count(conflicts, earlier_kind) == 1)
          << "earlier_kind=" << int{to_underlying(earlier_kind)} << " later_kind=" << int{to_underlying(later_kind)};
      for (const RequestId request_id : {other_row, other_partition, earlier, later}) {
        EXPECT_FALSE(must_wait(request_id, kCellAccess));
        sequencer.remove_request(request_id, {});
      }
    }
  }
}

TEST_F(RequestSequencerTest, SubmittedWriteReleasesConditionalWritesButNoPlainWriteOfItsCells) {
  const RequestId first = add_evaluated(make_accesses(Kind::kConditionalWrite));
  const RequestId second = add_evaluated(make_accesses(Kind::kConditionalWrite));
  const RequestId same_column = add_evaluated(make_accesses(Kind::kPlainWrite));
  const RequestId all_partitions = add_evaluated({{Kind::kPlainWrite}});
  const RequestId other_column = add_evaluated(make_accesses(Kind::kPlainWrite, 1, 1, 2));
  sequencer.set_access_kind(first, Kind::kSubmittedWrite);
  EXPECT_FALSE(must_wait(second, kCellAccess));
  sequencer.set_access_kind(second, Kind::kSubmittedWrite);
  EXPECT_FALSE(must_wait(other_column, kCellAccess));

  sequencer.remove_request(second, {});
  EXPECT_TRUE(must_wait(same_column, kCellAccess));
  EXPECT_TRUE(must_wait(all_partitions, kCellAccess));
  sequencer.remove_request(first, {});
  EXPECT_FALSE(must_wait(same_column, kCellAccess));
}

TEST_F(RequestSequencerTest, PlainWriteWaitsForAnUnevaluatedWriteOnlyIfThatMayHaveACondition) {
  add_unparsed("INSERT INTO tariffs (id, iface) VALUES (1, 'different')");
  add_parsed(kUpdate);
  add_parsed("DELETE FROM u WHERE id = 1 IF EXISTS");
  EXPECT_FALSE(must_wait(add_evaluated(make_accesses(Kind::kPlainWrite)), kCellAccess));
  EXPECT_TRUE(must_wait(add_evaluated(make_accesses(Kind::kUpdateByIndex, 2)), kCellAccess));

  const RequestId conditional = add_unparsed("DELETE FROM t WHERE id=3if EXISTS");
  const RequestId plain = add_evaluated(make_accesses(Kind::kPlainWrite));
  EXPECT_TRUE(must_wait(plain, kCellAccess));
  sequencer.set_footprint(conditional, parse_footprint(kConditionalUpdate));
  EXPECT_TRUE(must_wait(plain, kCellAccess));
  sequencer.set_accesses(conditional, make_accesses(Kind::kConditionalWrite, 3));
  EXPECT_FALSE(must_wait(plain, kCellAccess));
}

TEST_F(RequestSequencerTest, ProposalOfARefutedEditOutdatesLaterRefutations) {
  const RequestId first = add_evaluated(make_accesses(Kind::kConditionalWrite));
  const RequestId second = add_evaluated(make_accesses(Kind::kConditionalWrite));
  sequencer.set_access_kind(first, Kind::kRefutedWrite);
  EXPECT_TRUE(sequencer.try_start_stage(second, kCellAccess, nullptr, make_accesses(Kind::kRefutedWrite)));
  sequencer.set_access_kind(second, Kind::kRefutedWrite);
  EXPECT_FALSE(sequencer.try_start_stage(second, kCellAccess, nullptr, make_accesses(Kind::kRefutation)));
  EXPECT_FALSE(RequestSequencer::get_context(second).is_refutation_outdated);
  sequencer.set_access_kind(first, Kind::kSubmittedEdit);
  EXPECT_TRUE(RequestSequencer::get_context(second).is_refutation_outdated);
}

}  // namespace
}  // namespace tidemark::cql
