// The rows of kSerialStore (docs/formats/conditional-writes.md). Each user partition has one Paxos instance, which
// chooses a sequence of decisions. A decision is a mutation; its version is the ballot that first proposed it.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/store_name.h"
#include "model/version.h"
#include "replication/shard_client.h"
#include "serial/serial.pb.h"

namespace tidemark::serial {

std::string make_instance_key(const StoreName& store_name, std::string_view partition_key);

// Below every real ballot. Its promise has no effect.
inline constexpr Version kProbeBallot{.clock_micros = 1};

std::string encode_version(const Version& version);
// Returns the zero version for bytes that are too short. A mutation starts with its version.
Version decode_version(std::string_view bytes);

// What a decision did with one conditional write.
struct Verdict {
  bool is_applied = false;
  Version version;
};
using Verdicts = std::map<uint64_t, Verdict>;  // By operation id.

// The latest starts of the requests that decisions have completed. Zero stands for none.
struct LatestStarts {
  ClockMicros read_micros = 0;   // The highest Operation.fence_micros.
  ClockMicros write_micros = 0;  // Of the applied operations, and of the plain writes that they have overwritten.
};

struct InstanceState {
  Version promised_ballot;  // At least accepted_ballot and committed_version.
  Version accepted_ballot;
  Version accepted_version;  // Of the accepted decision.
  std::string accepted_decision;
  Version committed_version;  // Of the latest decision that this replica has applied.
  Verdicts verdicts;
  LatestStarts latest_starts;         // Read with the verdicts.
  std::vector<Footprint> footprints;  // Of the changes of committed decisions.
};

std::string make_promise_mutation(std::string_view instance_key, const Version& ballot);
std::string make_accept_mutation(std::string_view instance_key, const Version& ballot, std::string_view decision);

// Returns the decision that applies `changes`, which is empty or a mutation stamped with `version`, and atomically
// records its own commit, `verdicts`, `latest_starts`, and the footprint of `changes` and `tested_cells`.
std::string make_decision(std::string_view instance_key, const Version& version, std::string changes,
                          const Verdicts& verdicts, const LatestStarts& latest_starts = {},
                          const Footprint& tested_cells = {});
// Commits a chosen decision.
replication::WriteRequest make_commit_request(std::string decision);

// These return encoded ReadRequests. Each reads the ballots and versions, and what its name says.
std::string make_ballot_read(std::string_view instance_key);
std::string make_decision_read(std::string_view instance_key);
std::string make_verdict_read(std::string_view instance_key, std::vector<uint64_t> operation_ids);
std::string make_verdict_scan(std::string_view instance_key, ClockMicros min_version_micros);
// Of the decisions with a version in [first_micros, end_micros).
std::string make_footprint_scan(std::string_view instance_key, ClockMicros first_micros, ClockMicros end_micros);
std::string make_ballot_scan(std::string resume_position);  // Of all instances of a shard.

// Returns the instances in a read result by key. Passes on the error of `rows`; returns DataLoss for malformed rows.
absl::StatusOr<std::map<std::string, InstanceState>> decode_instances(const absl::StatusOr<std::string>& rows);
// For a read of one instance.
absl::StatusOr<InstanceState> decode_instance(const absl::StatusOr<std::string>& rows);

}  // namespace tidemark::serial
