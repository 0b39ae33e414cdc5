#include "catalog/paxos/paxos_service.h"

#include "catalog/paxos/acceptor.h"
#include "catalog/paxos/paxos_timeouts.h"
#include "catalog/paxos/proposer.h"
#include "catalog/paxos/quorum_call.h"
#include "catalog/paxos/register_rows.h"

namespace tidemark::catalog {

void PaxosService::handle_call(replication::LocalReplica& replica, NodeId /*caller_id*/, std::string_view payload,
                               Callback<std::string> reply) {
  PaxosRequest request;
  if (!request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
  const RegisterKey key{request.partition(), request.name()};
  switch (request.operation_case()) {
    case PaxosRequest::kPrepare:
      resumer_.follow_register(key, request.prepare().ballot().revision());
      return handle_prepare(replica, key, request.prepare(), std::move(reply));
    case PaxosRequest::kAccept:
      if (request.accept().has_first_vote_epoch()) return cast_second_vote(std::move(request), std::move(reply));
      resumer_.follow_register(key, request.accept().ballot().revision());
      return handle_accept(replica, key, request.accept(), std::move(reply));
    case PaxosRequest::kListChildren:
      return handle_list_children(replica, scanner_, key, request.list_children(), std::move(reply));
    case PaxosRequest::kPropose:
      return handle_propose(replica, key, std::move(*request.mutable_propose()), std::move(reply));
    case PaxosRequest::kInspect:
      return resumer_.handle_inspect(replica, request.inspect(), std::move(reply));
    case PaxosRequest::kScan:
      return handle_scan(replica, request.scan(), std::move(reply));
    case PaxosRequest::OPERATION_NOT_SET:
      return;
  }
}

void PaxosService::handle_scan(replication::LocalReplica& replica, const ScanRequest& request,
                               Callback<std::string> reply) {
  if (NodeId{request.node_id()} != node_id_) return reply({});
  RegisterScan scan{.names = {request.start_name(), request.end_name()},
                    .cursor = request.cursor(),
                    .page_bytes = request.page_bytes(),
                    .max_row_bytes = request.max_row_bytes(),
                    .row_limit = request.row_limit()};
  if (request.has_partition()) scan.partition = request.partition();
  scanner_.list_registers(replica, scan, [reply = std::move(reply)](absl::StatusOr<RegisterPage> page) mutable {
    if (!page.ok()) return reply({});
    ScanReply result;
    result.set_next_cursor(std::move(page->next_cursor));
    for (RegisterRow& row : page->rows) {
      ScanReply::Row& added = *result.add_rows();
      added.set_partition(std::move(row.key.partition));
      added.set_name(std::move(row.key.name));
      *added.mutable_record() = std::move(row.record);
    }
    reply(result.SerializeAsString());
  });
}

// Calls this region's acceptor, because only a call reports the epoch of a vote.
void PaxosService::cast_second_vote(PaxosRequest request, Callback<std::string> reply) {
  const uint64_t first_vote_epoch = request.accept().first_vote_epoch();
  request.mutable_accept()->clear_first_vote_epoch();
  auto handle_vote = [this, request, first_vote_epoch,
                      reply = std::move(reply)](const absl::StatusOr<replication::CallReply>& vote) mutable {
    AcceptorReply state;
    RegisterRecord record;
    if (!vote.ok() || vote->epoch != first_vote_epoch || !state.ParseFromString(vote->payload) ||
        !record.ParseFromString(request.accept().record())) {
      return reply({});
    }
    state.set_is_publishing(is_vote(request.accept(), vote));
    if (state.is_publishing()) {
      const RegisterKey key{request.partition(), request.name()};
      client_.get_shard_client().write_mutation(get_register_shard(key),
                                                {.mutation = make_publish_mutation(key, record)},
                                                [](const replication::WriteResult& /*result*/) {});
    }
    reply(state.SerializeAsString());
  };
  call_acceptor(client_, region_, request, std::move(handle_vote));
}

void PaxosService::handle_propose(replication::LocalReplica& replica, const RegisterKey& key, ProposeRequest request,
                                  Callback<std::string> reply) {
  if (request.priority() == UPDATE_PRIORITY_LOW && deferring_keys_.contains(key)) {
    ProposeReply deferral;
    deferral.set_result(ProposeReply::RESULT_DEFERRED);
    return reply(deferral.SerializeAsString());
  }
  const Instance instance{key, request.record().revision()};
  std::vector<Callback<std::string>>& replies = proposal_replies_[instance];
  replies.push_back(std::move(reply));
  if (replies.size() > 1) return defer_competitors(key, request);
  replica.read_local(
      make_point_request(kDescriptorStore, key),
      [this, &replica, instance, request = std::move(request)](const absl::StatusOr<std::string>& rows) mutable {
        absl::StatusOr<RegisterRecord> record = decode_register_record(rows);
        if (!record.ok()) return finish_proposal(instance, {});
        if (record->revision() < instance.second) return start_proposal(replica, instance, std::move(request));
        defer_competitors(instance.first, request);
        ProposeReply published;
        published.set_result(ProposeReply::RESULT_PUBLISHED);
        *published.mutable_record() = *std::move(record);
        finish_proposal(instance, published);
      });
}

void PaxosService::start_proposal(replication::LocalReplica& replica, const Instance& instance,
                                  ProposeRequest request) {
  const auto [first, second] = replication::get_other_regions(region_);
  ProposerRegions regions{region_, first, second};
  if (replica.get_round_trip(second) < replica.get_round_trip(first)) std::swap(regions.nearest, regions.farthest);
  if (!request.has_max_counted_records()) {
    return run_proposal(client_, regions, instance.first, std::move(request), nullptr,
                        [this, instance](const ProposeReply& reply) { finish_proposal(instance, reply); });
  }
  const uint32_t max_count = request.max_counted_records();
  counter_.reserve_name(replica, instance.first, max_count,
                        [this, &replica, regions, instance, max_count,
                         request = std::move(request)](const absl::StatusOr<bool>& is_reserved) mutable {
                          if (!is_reserved.value_or(false)) {
                            ProposeReply refusal;
                            if (is_reserved.ok()) refusal.set_result(ProposeReply::RESULT_COUNT_EXCEEDED);
                            return finish_proposal(instance, refusal);
                          }
                          const RegisterKey parent_key{instance.first.partition, request.parent_name()};
                          validator_.prefetch_names(replica, parent_key);
                          auto validate_record = [this, &replica, parent_key, name = instance.first.name, max_count](
                                                     uint64_t count_ballot, Callback<bool> on_done) {
                            validator_.validate_name(replica, parent_key, name, max_count, count_ballot,
                                                     std::move(on_done));
                          };
                          run_proposal(client_, regions, instance.first, std::move(request), std::move(validate_record),
                                       [this, instance](const ProposeReply& reply) {
                                         counter_.release_name(instance.first);
                                         finish_proposal(instance, reply);
                                       });
                        });
}

void PaxosService::defer_competitors(const RegisterKey& key, const ProposeRequest& request) {
  if (request.priority() != UPDATE_PRIORITY_HIGH) return;
  client_.get_scheduler().schedule_task(kDeferralDuration,
                                        [this, entry = deferring_keys_.insert(key)] { deferring_keys_.erase(entry); });
}

void PaxosService::finish_proposal(const Instance& instance, const ProposeReply& reply) {
  const std::string payload = reply.SerializeAsString();
  auto node = proposal_replies_.extract(instance);
  for (Callback<std::string>& send_reply : node.mapped()) send_reply(payload);
}

}  // namespace tidemark::catalog
