#include "catalog/paxos/register_rows.h"

#include <algorithm>

#include "base/status_macros.h"
#include "model/mutation.h"
#include "model/read_request.h"
#include "model/read_result.h"

namespace tidemark::catalog {
namespace {

constexpr AttributeId kRecordAttribute = 1;
constexpr AttributeId kPromiseAttribute = 2;
constexpr AttributeId kCountBallotAttribute = 3;

std::string make_cell_mutation(const StoreName& store_name, const RegisterKey& key, AttributeId attribute_id,
                               std::string_view value, const Version& version) {
  MutationBuilder builder(store_name, key.partition);
  builder.begin_row(key.name);
  builder.set_cell(attribute_id, value);
  std::string mutation = builder.finish_mutation();
  stamp_mutation(mutation, version);
  return mutation;
}

}  // namespace

Version convert_to_version(const Ballot& ballot) { return {ballot.revision(), ballot.round(), ballot.proposer_id()}; }

Ballot convert_to_ballot(const Version& version) {
  Ballot ballot;
  ballot.set_revision(get_ballot_revision(version));
  ballot.set_round(version.logical_counter);
  ballot.set_proposer_id(version.writer_id);
  return ballot;
}

std::string make_publish_mutation(const RegisterKey& key, const RegisterRecord& record) {
  return make_cell_mutation(kDescriptorStore, key, kRecordAttribute, record.SerializeAsString(),
                            Version{.clock_micros = record.revision()});
}

std::string make_completion_mutation(const RegisterKey& key, RegisterRecord record) {
  record.clear_pending_steps();
  return make_cell_mutation(kDescriptorStore, key, kRecordAttribute, record.SerializeAsString(),
                            Version{.clock_micros = record.revision(), .logical_counter = 1});
}

std::string make_promise_mutation(const RegisterKey& key, const Ballot& ballot) {
  return make_cell_mutation(kAcceptorStore, key, kPromiseAttribute, {}, convert_to_version(ballot));
}

// As a promise, which is how releases before 0.3 read every cell, the version only states that revision 0 is published.
std::string make_count_ballot_mutation(const RegisterKey& key, uint64_t count_ballot) {
  return make_cell_mutation(kAcceptorStore, key, kCountBallotAttribute, {},
                            {.clock_micros = 1, .writer_id = count_ballot});
}

std::string make_accept_mutation(const RegisterKey& key, const AcceptRequest& request) {
  return make_cell_mutation(kAcceptorStore, key, kRecordAttribute, request.record(),
                            convert_to_version(request.ballot()));
}

std::string make_point_request(const StoreName& store_name, const RegisterKey& key, std::string_view other_name) {
  ReadRequest request{.store_name = store_name, .partition_key = key.partition, .ranges = {make_row_range(key.name)}};
  request.byte_limit = std::numeric_limits<uint32_t>::max();  // The first row must not end the page.
  if (!other_name.empty() && other_name != key.name) {
    request.ranges.insert(other_name < key.name ? request.ranges.begin() : request.ranges.end(),
                          make_row_range(other_name));
  }
  return encode_read_request(request);
}

ReadRequest make_scan_read(const StoreName& store_name, const RegisterScan& scan) {
  return {.store_name = store_name,
          .partition_key = scan.partition,
          .ranges = {scan.names},
          .row_cost_limit = scan.max_row_bytes,
          .resume_position = scan.cursor,
          .row_limit = scan.row_limit,
          .byte_limit = scan.page_bytes};
}

std::string make_scan_request(const StoreName& store_name, const RegisterScan& scan) {
  return encode_read_request(make_scan_read(store_name, scan));
}

absl::StatusOr<AcceptorPage> decode_acceptor_page(const absl::StatusOr<std::string>& result) {
  if (!result.ok()) return result.status();
  if (*result == kOversizedResult) return absl::OutOfRangeError("a catalog row exceeds max_row_bytes");
  ReadResultReader reader(*result);
  AcceptorPage page;
  for (ResultRow row; reader.read_row(row);) {
    AcceptorRow& decoded = page.rows.emplace_back();
    decoded.key = {std::string(row.partition_key), std::string(row.clustering_key)};
    RecordReader cells(row.cells);
    for (Cell cell; cells.read_cell(cell);) {
      decoded.promised_ballot = std::max(decoded.promised_ballot, cell.version);
      if (cell.attribute_id == kCountBallotAttribute) decoded.count_ballot = cell.version.writer_id;
      if (cell.attribute_id != kRecordAttribute) continue;
      decoded.accepted_ballot = cell.version;
      decoded.accepted_record = cell.value;
    }
    if (!cells.is_ok()) return absl::DataLossError("a catalog row has malformed cells");
  }
  if (!reader.is_ok()) return absl::DataLossError("a catalog read returned malformed rows");
  page.next_cursor = reader.get_resume_position();
  return page;
}

absl::StatusOr<RegisterPage> decode_register_page(const absl::StatusOr<std::string>& result) {
  // A published row is an acceptor row without a promise.
  TIDEMARK_ASSIGN_OR_RETURN(AcceptorPage rows, decode_acceptor_page(result));
  RegisterPage page{.next_cursor = std::move(rows.next_cursor)};
  for (AcceptorRow& row : rows.rows) {
    RegisterRow& decoded = page.rows.emplace_back(RegisterRow{.key = std::move(row.key)});
    if (!decoded.record.ParseFromString(row.accepted_record)) {
      return absl::DataLossError("a catalog row holds a malformed RegisterRecord");
    }
  }
  return page;
}

absl::StatusOr<RegisterRecord> decode_register_record(const absl::StatusOr<std::string>& result) {
  TIDEMARK_ASSIGN_OR_RETURN(RegisterPage page, decode_register_page(result));
  return page.rows.empty() ? RegisterRecord() : std::move(page.rows.front().record);
}

}  // namespace tidemark::catalog
