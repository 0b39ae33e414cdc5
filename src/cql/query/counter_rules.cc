#include "cql/query/counter_rules.h"

#include "cql/error.h"
#include "cql/protocol/request.h"
#include "cql/query/outcome_error.h"

namespace tidemark::cql {

absl::Status check_counter_write(const WriteSyntax& syntax) {
  if (syntax.kind == WriteKind::kInsert)
    return make_invalid_error("INSERT statements are not allowed on counter tables, use UPDATE instead");
  if (syntax.is_conditional()) return make_invalid_error("Conditional updates are not supported on counter tables");
  if (syntax.ttl) return make_invalid_error("Cannot provide custom TTL for counter updates");
  if (syntax.timestamp) return make_invalid_error("Cannot provide custom timestamp for counter updates");
  return absl::OkStatus();
}

absl::Status CounterBatchCheck::check_write(const WritePlan& write) {
  const bool is_counter = write.schema->has_counters();
  if (kind_ == BatchKind::kCounter && !is_counter)
    return make_invalid_error("Cannot include non-counter statement in a counter batch");
  if (kind_ == BatchKind::kLogged && is_counter)
    return make_invalid_error("Cannot include a counter statement in a logged batch");
  if (std::exchange(has_counters_, is_counter) == !is_counter)
    return make_invalid_error("Counter and non-counter mutations cannot exist in the same batch");
  return absl::OkStatus();
}

absl::Status check_repeatable_version(const clock::AssignedVersion& assigned, Consistency consistency) {
  if (!assigned.is_ranked) {
    return make_invalid_error("A counter update with the custom payload {} needs a timestamp from its driver",
                              kRequestIdPayloadKey);
  }
  if (assigned.start.has_agreed_version) return absl::OkStatus();
  return make_unavailable_error(
      consistency, fmt::format("The counter update was not executed: {} is available a few seconds after the cluster "
                               "has been founded or its upgrade finalized",
                               kRequestIdPayloadKey));
}

}  // namespace tidemark::cql
