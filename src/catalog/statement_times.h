// Orders the statements on one descriptor by their starts (docs/catalog.md). The check is part of the Paxos update, so
// it holds however long a statement stalls.
#pragma once

#include <absl/status/status.h>

#include "catalog/descriptors.pb.h"
#include "catalog/statement.h"
#include "catalog/timeouts.h"

namespace tidemark::catalog {

// Two additions commute, and so do two removals. A replacement counts as both.
enum class ChangeKind : uint8_t { kAddition, kRemoval, kReplacement };

// The part of an object that a statement changes. Statements on different parts commute.
inline constexpr uint64_t kWholeObject = 0;
inline constexpr uint64_t kOptionsSubject = 1;
inline constexpr uint64_t kColumnsSubject = 2;
inline constexpr uint64_t kAllKeyspacesSubject = 3;
inline constexpr uint64_t kAllTypesSubject = 4;
inline constexpr uint64_t kAllIndexesSubject = 5;

inline uint64_t get_grant_subject(const Grant& grant) {
  return grant.keyspace_id() == 0 ? kAllKeyspacesSubject : grant.keyspace_id();
}
uint64_t get_type_subject(const std::string& type_name);

// On whose behalf a role is changed.
enum class RoleAuthority : uint8_t { kNotApplicable, kSuperuser, kDelegated };

struct Ordering {
  StatementPointer statement;  // Null: the update is neither checked nor recorded.
  ChangeKind kind{};
  Duration tolerance = kStatementTolerance;  // A statement that started at most this much later is concurrent.
  uint64_t subject_id = kWholeObject;
  // A subject that includes subject_id. An addition without effect is recorded there, so that one revision serves the
  // concurrent statements on all of its parts.
  std::optional<uint64_t> group_subject_id;
  RoleAuthority role_authority = RoleAuthority::kNotApplicable;
  // Of a kDelegated addition; see kDelegationBackdating. Release 0.6 would give that tolerance to every role.
  bool is_backdated = false;
};

// Returns DeadlineExceeded if `other_micros` may be more than `tolerance` after the start of `statement`.
absl::Status check_statement_order(const StatementPointer& statement, ClockMicros other_micros,
                                   Duration tolerance = kStatementTolerance);

// As check_statement_order, for the statements in `times` with which the change does not commute.
absl::Status check_statement_times(const Ordering& ordering, const StatementTimes& times);

// Raises the times to `change_micros` if a release that does not maintain them made the descriptor's last change.
StatementTimes complete_statement_times(StatementTimes times, ClockMicros change_micros);

// Adds the statement's start to `times`, and returns how far that advanced them. A group subject also gets
// `now_micros`, which covers the statements that are waiting for this revision.
Duration record_statement(const Ordering& ordering, bool is_changed, ClockMicros now_micros, StatementTimes& times);

// Returns a number that changes with each REVOKE on `subject_id` or on all keyspaces, each ALTER by a superuser, and
// each drop of `role`.
uint64_t compute_restriction_digest(const RoleDescriptor& role, uint64_t subject_id);

// Adds a replacement of `subject_id` that started at `start_micros` to `times`.
void record_replacement(uint64_t subject_id, ClockMicros start_micros, StatementTimes& times);

// Returns the latest start of a removal or replacement that may have concerned `subject_id`.
ClockMicros get_removal_micros(const StatementTimes& times, uint64_t subject_id);

}  // namespace tidemark::catalog
