#include "catalog/paxos/acceptor.h"

#include <algorithm>

#include "catalog/descriptor_records.h"
#include "catalog/paxos/register_rows.h"
#include "model/resume_position.h"

namespace tidemark::catalog {
namespace {

// Makes `mutation` durable, then runs `read_request` on the acceptor store.
void write_then_read(replication::LocalReplica& replica, std::string mutation, std::string read_request,
                     Callback<AcceptorPage> on_read) {
  replica.write_local(std::move(mutation), [&replica, read_request = std::move(read_request),
                                            on_read = std::move(on_read)]() mutable {
    replica.read_local(read_request, [on_read = std::move(on_read)](const absl::StatusOr<std::string>& rows) mutable {
      absl::StatusOr<AcceptorPage> page = decode_acceptor_page(rows);
      if (page.ok()) on_read(*std::move(page));
    });
  });
}

// Reports the row `name`, with its record if that has `record_revision`. Any other row is the parent's.
AcceptorReply make_acceptor_reply(AcceptorPage page, const std::string& name, uint64_t record_revision) {
  AcceptorReply reply;
  for (AcceptorRow& row : page.rows) {
    const uint64_t accepted_revision = get_ballot_revision(row.accepted_ballot);
    if (row.key.name != name) {
      reply.set_parent_revision(std::max(accepted_revision, get_ballot_revision(row.promised_ballot) - 1));
      reply.set_count_ballot(row.count_ballot);
      continue;
    }
    *reply.mutable_promised_ballot() = convert_to_ballot(row.promised_ballot);
    *reply.mutable_accepted_ballot() = convert_to_ballot(row.accepted_ballot);
    if (accepted_revision == record_revision) reply.set_accepted_record(std::move(row.accepted_record));
  }
  return reply;
}

// Sends `state`, completed with the published records of `key` and its parent. Unless `state` has accepted that very
// record, a published revision counts as a promise for the next one, because the votes for it may be lost.
void send_acceptor_reply(replication::LocalReplica& replica, const RegisterKey& key, std::string_view parent_name,
                         AcceptorReply state, std::string accepted_record, Callback<std::string> reply) {
  auto handle_rows = [name = key.name, state = std::move(state), accepted_record = std::move(accepted_record),
                      reply = std::move(reply)](const absl::StatusOr<std::string>& rows) mutable {
    const absl::StatusOr<AcceptorPage> page = decode_acceptor_page(rows);
    if (!page.ok()) return;
    for (const AcceptorRow& row : page->rows) {
      const uint64_t revision = get_ballot_revision(row.accepted_ballot);
      if (row.key.name != name) {
        state.set_parent_revision(std::max(state.parent_revision(), revision));
      } else if (revision >= state.promised_ballot().revision() && row.accepted_record != accepted_record) {
        *state.mutable_promised_ballot() = convert_to_ballot({.clock_micros = revision + 1});
      }
    }
    reply(state.SerializeAsString());
  };
  replica.read_local(make_point_request(kDescriptorStore, key, parent_name), std::move(handle_rows));
}

void list_open_registers(replication::LocalReplica& replica, RegisterScanner& scanner, const RegisterScan& scan,
                         Callback<std::string> reply) {
  const auto children = std::make_shared<ListChildrenReply>();
  auto append_name = [children, page_bytes = scan.page_bytes, size_bytes = size_t{0}](ScannedRegister scanned) mutable {
    RegisterRow& row = scanned.row;
    if (scanned.promised_revision == 0 ||
        (scanned.promised_revision <= row.record.revision() && find_drop_time(row.key, row.record)))
      return true;
    size_bytes += row.key.name.size();
    children->add_names(std::move(row.key.name));
    children->add_promised_revisions(scanned.promised_revision);
    return size_bytes <= page_bytes;
  };
  scanner.scan_registers(
      replica, scan, std::move(append_name),
      [children, reply = std::move(reply)](const absl::StatusOr<std::string>& cursor) mutable {
        if (!cursor.ok()) return;
        const std::optional<ResumePosition> end = decode_resume_position(*cursor);
        children->set_has_more(!cursor->empty());
        // The caller continues after the last name.
        if (end && (children->names().empty() || *children->names().rbegin() != end->clustering_key)) {
          children->add_names(std::string(end->clustering_key));
          children->add_promised_revisions(0);
        }
        reply(children->SerializeAsString());
      });
}

}  // namespace

void handle_prepare(replication::LocalReplica& replica, const RegisterKey& key, const PrepareRequest& request,
                    Callback<std::string> reply) {
  write_then_read(replica, make_promise_mutation(key, request.ballot()),
                  make_point_request(kAcceptorStore, key, request.parent_name()),
                  [&replica, key, request, reply = std::move(reply)](AcceptorPage page) mutable {
                    AcceptorReply state = make_acceptor_reply(std::move(page), key.name, request.ballot().revision());
                    std::string record = state.accepted_record();
                    send_acceptor_reply(replica, key, request.parent_name(), std::move(state), std::move(record),
                                        std::move(reply));
                  });
}

void handle_accept(replication::LocalReplica& replica, const RegisterKey& key, const AcceptRequest& request,
                   Callback<std::string> reply) {
  write_then_read(replica, make_accept_mutation(key, request), make_point_request(kAcceptorStore, key),
                  [&replica, key, record = request.record(), reply = std::move(reply)](AcceptorPage page) mutable {
                    send_acceptor_reply(replica, key, /*parent_name=*/{},
                                        make_acceptor_reply(std::move(page), key.name, /*record_revision=*/0),
                                        std::move(record), std::move(reply));
                  });
}

void handle_list_children(replication::LocalReplica& replica, RegisterScanner& scanner, const RegisterKey& parent_key,
                          const ListChildrenRequest& request, Callback<std::string> reply) {
  Ballot barrier;
  barrier.set_revision(request.parent_revision() + 1);
  const RegisterScan scan{.partition = parent_key.partition, .names = {.start = request.first_name()}};
  std::string mutation = request.count_ballot() == 0 ? make_promise_mutation(parent_key, barrier)
                                                     : make_count_ballot_mutation(parent_key, request.count_ballot());
  replica.write_local(std::move(mutation), [&replica, &scanner, scan, reply = std::move(reply)]() mutable {
    list_open_registers(replica, scanner, scan, std::move(reply));
  });
}

}  // namespace tidemark::catalog
