#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

#include "catalog/paxos/register_client.h"
#include "model/read_request.h"
#include "model/store_name.h"
#include "model/version.h"

// Maps published records and acceptor state to rows of the system stores (docs/formats/catalog.md).
namespace tidemark::catalog {

// A ballot as a cell version, so that merging rows keeps the highest promise and the highest accepted record.
Version convert_to_version(const Ballot& ballot);
Ballot convert_to_ballot(const Version& version);
inline uint64_t get_ballot_revision(const Version& version) { return version.clock_micros; }

struct AcceptorRow {
  RegisterKey key;
  Version promised_ballot;  // At least accepted_ballot.
  Version accepted_ballot;
  std::string accepted_record;
  uint64_t count_ballot = 0;  // See CountValidator.
};

struct AcceptorPage {
  std::vector<AcceptorRow> rows;
  std::string next_cursor;
};

std::string make_publish_mutation(const RegisterKey& key, const RegisterRecord& record);
// Replaces the published `record` by a copy without pending steps. Any later revision prevails over it.
std::string make_completion_mutation(const RegisterKey& key, RegisterRecord record);
std::string make_promise_mutation(const RegisterKey& key, const Ballot& ballot);
std::string make_count_ballot_mutation(const RegisterKey& key, uint64_t count_ballot);
std::string make_accept_mutation(const RegisterKey& key, const AcceptRequest& request);

// Selects the row of `key` and, unless it is empty, that of `other_name` in the same partition.
std::string make_point_request(const StoreName& store_name, const RegisterKey& key, std::string_view other_name = {});
ReadRequest make_scan_read(const StoreName& store_name, const RegisterScan& scan);
std::string make_scan_request(const StoreName& store_name, const RegisterScan& scan);

// Each passes on the error of `result`, and returns DataLoss for malformed rows.
absl::StatusOr<RegisterPage> decode_register_page(const absl::StatusOr<std::string>& result);
absl::StatusOr<RegisterRecord> decode_register_record(const absl::StatusOr<std::string>& result);
absl::StatusOr<AcceptorPage> decode_acceptor_page(const absl::StatusOr<std::string>& result);

}  // namespace tidemark::catalog
