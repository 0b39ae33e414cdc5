#include "simulation/cql/error_check.h"

#include <algorithm>

#include "clock/request_start.h"
#include "simulation/cql/connection.h"

namespace tidemark::simulation::application {
namespace {

using namespace std::chrono_literals;
using cql::ErrorCode;

// For how long after its answer a failed write or schema statement can still be in progress.
constexpr Duration kFailedCallDuration = 3s;
// A timestamp is timely up to an age of 40 ms, of which the client's connection can take 20 ms.
constexpr Duration kMaxHarmlessLag = 20ms;

// Stalled requests arrive late, so the server can refuse them. A lost connection or a stalled response causes no error
// response: it leaves the call unanswered, or delays its next attempt.
bool has_connection_fault(const Call& call) {
  const bool is_unanswered_or_repeated = call.find_answer() == nullptr || call.attempts.size() > 1;
  return std::ranges::any_of(call.attempts, [&](const Attempt& attempt) {
    const auto was_stalled = [&](bool stalls_requests) {
      return attempt.connection->was_stalled(attempt.send_time, call.end_time, stalls_requests);
    };
    return was_stalled(/*stalls_requests=*/true) ||
           (is_unanswered_or_repeated &&
            (attempt.connection_loss_time <= call.end_time || was_stalled(/*stalls_requests=*/false)));
  });
}

// The fault of one node fails only the calls that the node coordinates (DRIVER.2).
bool has_node_fault(const Call& call, const Promises& promises) {
  const std::set<NodeId> node_ids = promises.list_impaired_nodes(call);
  return node_ids.size() > 1 || std::ranges::any_of(call.attempts, [&node_ids](const Attempt& attempt) {
           return node_ids.contains(attempt.node_id);
         });
}

bool overlaps_call(const Call& call, const Call& other) {
  Duration end_time = other.end_time;
  // A speculative attempt can outlast its call.
  for (const Attempt& attempt : other.attempts) {
    if (attempt.response) end_time = std::max(end_time, attempt.response_time);
  }
  if (other.get_outcome() == Outcome::kUnknown)
    end_time += kFailedCallDuration + std::max(other.clock_error, Duration{});
  return &call != &other && other.start_time <= call.end_time && call.start_time < end_time;
}

bool overlaps_catalog_change(const Record& record) {
  const auto is_changing = [&](const Table* table) {
    return table != nullptr && std::ranges::any_of(table->schema_calls, [&](const Call* other) {
             return overlaps_call(record.call, *other);
           });
  };
  const auto is_unmet = [&call = record.call](const Record::Requirement& requirement) {
    return requirement.flag->may_have_value(false, call.start_time, call.end_time);
  };
  return std::ranges::any_of(record.requirements, is_unmet) || is_changing(record.changed_table) ||
         std::ranges::any_of(record.parts, is_changing, &Record::Part::table);
}

bool needs_agreement(const Record& record, const Record::Part& part) {
  return part.operation.read_fields != 0 || record.call.request.consistency == Consistency::kSerial;
}

// Whether the version of `earlier` can exceed that of `later`, which followed it on its connection.
bool may_outrank(const Call& earlier, const Call& later) {
  const std::optional<int64_t>& earlier_micros = earlier.request.timestamp_micros;
  const std::optional<int64_t>& later_micros = later.request.timestamp_micros;
  return later_micros && (!earlier_micros || earlier_micros == later_micros) &&
         std::ranges::any_of(earlier.attempts, [&later](const Attempt& attempt) {
           return std::ranges::any_of(later.attempts, [&attempt](const Attempt& other) {
             return attempt.connection == other.connection && attempt.message_index < other.message_index;
           });
         });
}

// Plain reads never contend. Blind writes do only if they are late, or if their versions contradict their order.
bool are_parts_contending(const Record& record, const Record::Part& part, const Record& other,
                          const Record::Part& other_part, const Promises& promises) {
  if (other_part.operation.edits.empty() && !needs_agreement(other, other_part)) return false;
  if (part.operation.removes_table_data()) return part.table == other_part.table;
  // The agreements of one shard queue for each other, which takes too long with distant regions.
  if (promises.has_distant_region && needs_agreement(record, part) && needs_agreement(other, other_part)) return true;
  if (part.partition != other_part.partition) return false;
  if (!part.operation.edits.empty() && (may_outrank(record.call, other.call) || may_outrank(other.call, record.call)))
    return true;
  const bool may_be_late = promises.has_distant_region || record.call.attempts.size() > 1 ||
                           !promises.list_impaired_nodes(record.call).empty();
  return needs_agreement(record, part) ||
         (!part.operation.edits.empty() && (may_be_late || needs_agreement(other, other_part)));
}

// A change of the default TTL waits for its connection's earlier writes to the table.
bool is_delaying_ttl_change(const Record& write, const Record& change) {
  const auto writes_table = [&change](const Record::Part& part) {
    return part.table == change.changed_table && !part.operation.edits.empty();
  };
  return write.call.client_index == change.call.client_index && std::ranges::any_of(write.parts, writes_table) &&
         change.call.request.statements.front().text.find("default_time_to_live") != std::string::npos;
}

bool is_contended(const History& history, const Record& record, const Promises& promises) {
  for (const Record& other : history.records) {
    if (!overlaps_call(record.call, other.call)) continue;
    if (is_delaying_ttl_change(other, record)) return true;
    for (const Record::Part& part : record.parts) {
      // An agreement takes several round trips and can wait for earlier requests of its connection, so a schema or role
      // statement can make it exceed its timeout, whichever table that changes.
      if (other.changes_catalog && needs_agreement(record, part)) return true;
      for (const Record::Part& other_part : other.parts) {
        if (are_parts_contending(record, part, other, other_part, promises)) return true;
      }
    }
  }
  return false;
}

bool has_wrong_clock(const Call& call, const Promises& promises) {
  return call.clock_error < -kMaxHarmlessLag || call.clock_error > promises.max_clock_lead;
}

bool may_use_old_catalog(const Record& record, const Promises& promises) {
  const Consistency consistency = record.call.request.consistency;
  return promises.may_miss_catalog_change(record.call) && !record.parts.empty() &&
         record.parts.front().operation.kind == Operation::Kind::kRead &&
         (consistency == Consistency::kLocalOne || consistency == Consistency::kLocalQuorum);
}

void check_requirements(const Record& record, const Response& result, const Promises& promises) {
  const Call& call = record.call;
  if (record.parts.empty() || may_use_old_catalog(record, promises)) return;
  const auto check_flag = [&call](const CatalogFlag& flag, bool value) {
    if (flag.may_have_value(value, call.start_time, call.end_time)) return;
    throw Violation("P11: a call used an outdated schema or permission\n  {}{}", call.describe_call(),
                    flag.describe_periods());
  };
  for (const Record::Requirement& requirement : record.requirements) check_flag(*requirement.flag, true);
  if (call.request.statements.front().text.starts_with("SELECT *") && call.request.paging_state.empty())
    check_flag(record.parts.front().table->has_added_column,
               std::ranges::count(result.columns, "x", &Column::name) > 0);
}

// Whether `response` is an error that repeating the request would not help with, and that the model expects.
bool is_expected_rejection(const Record& record, const Attempt& attempt, const Response& response,
                           const Promises& promises) {
  const Call& call = record.call;
  const Duration start_time = may_use_old_catalog(record, promises) ? Duration{} : call.start_time;
  for (const Record::Requirement& requirement : record.requirements) {
    const bool has_code =
        response.error_code == requirement.error_code || response.error_code == ErrorCode::kUnprepared;
    if (has_code && requirement.flag->may_have_value(false, start_time, attempt.response_time)) return true;
  }
  if (response.error_code == ErrorCode::kUnavailable && !call.request.request_id.empty() &&
      call.start_time < promises.first_epoch_time)
    return true;
  if (response.error_code != ErrorCode::kInvalid) return false;
  const auto reads_list = [](const Record::Part& part) {
    return std::ranges::any_of(part.operation.edits, &Edit::reads_list);
  };
  if (response.is_index_error()) return std::ranges::any_of(record.parts, reads_list);
  if (response.message.ends_with("truncated or re-created")) return record.parts.front().table->schema_calls.size() > 1;
  // A request without a timestamp is dated by its arrival.
  if (response.message.starts_with("USING TIMESTAMP"))
    return !promises.list_impaired_nodes(call).empty() || !call.request.timestamp_micros;
  if (response.message.find("timestamp") == std::string::npos) return false;
  // A request that is too old gets a timeout, since none here reaches an age of a minute.
  return call.clock_error > promises.max_clock_lead;
}

bool is_transient(ErrorCode code) {
  using enum ErrorCode;
  return std::ranges::count(std::array{kUnavailable, kOverloaded, kWriteTimeout, kReadTimeout, kUnprepared}, code) > 0;
}

// A running server closes a connection only after a transient error of a USE (K1605), which is checked like any other.
void check_connection_loss(const History& history, const Call& call, const Attempt& attempt, Simulator& simulator) {
  const Connection& connection = *attempt.connection;
  if (attempt.connection_loss_time == kNever || !connection.is_closed_by_server()) return;
  const auto is_refused_use = [&connection](const Record& record) {
    const Attempt& use = record.call.attempts.front();
    return record.call.request.statements.front().text.starts_with("USE ") && use.connection == &connection &&
           use.response && use.response->error_code && is_transient(*use.response->error_code);
  };
  if (std::ranges::any_of(history.records, is_refused_use))
    return simulator.count_event("attempt lost behind a refused USE");
  throw Violation("node {} closed a connection without a refused USE\n  {}", to_underlying(connection.node_id),
                  call.describe_call());
}

}  // namespace

void check_errors(const History& history, const Promises& promises, Simulator& simulator) {
  for (const Record& record : history.records) {
    const Call& call = record.call;
    if (promises.list_impaired_nodes(call).size() == 1 && !has_node_fault(call, promises))
      simulator.count_event("call beside one impaired node");
    bool is_rejected = false;
    for (const Attempt& attempt : call.attempts) {
      check_connection_loss(history, call, attempt, simulator);
      if (!attempt.response || !attempt.response->error_code) continue;
      if (is_expected_rejection(record, attempt, *attempt.response, promises)) {
        is_rejected = true;
      } else if (!is_transient(*attempt.response->error_code)) {
        throw Violation("unexpected error\n  {}", call.describe_call());
      }
    }
    if (const Response* result = call.find_result()) {
      simulator.count_event("call succeeded");
      check_requirements(record, *result, promises);
    } else if (is_rejected) {
      simulator.count_event("call rejected as expected");
    } else if (has_node_fault(call, promises) || has_connection_fault(call) || has_wrong_clock(call, promises)) {
      simulator.count_event("call failed under faults or with a wrong clock");
    } else if (is_contended(history, record, promises) || overlaps_catalog_change(record)) {
      simulator.count_event("call failed under contention");
    } else {
      throw Violation("a call failed without a conflict or a fault that explains it; impaired_node_count={}\n  {}",
                      promises.list_impaired_nodes(call).size(), call.describe_call());
    }
  }
}

}  // namespace tidemark::simulation::application
