#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/paxos/count_validator.h"
#include "catalog/paxos/record_counter.h"
#include "catalog/paxos/register_client.h"
#include "catalog/paxos/register_scanner.h"
#include "catalog/paxos/update_resumer.h"

namespace tidemark::catalog {

// Serves ServiceId::kPaxos on one event loop: the acceptor, and the proposer that runs on behalf of coordinators.
// Requests for one revision share one proposal, so nodes that race for a name do not preempt each other.
class PaxosService : public replication::ShardService {
 public:
  // `environment` and `resumer` must outlive the service.
  PaxosService(const Environment& environment, UpdateResumer& resumer)
      : client_(environment),
        node_id_(environment.node_id),
        region_(environment.region),
        resumer_(resumer),
        scanner_(environment),
        counter_(client_, scanner_),
        validator_(client_, scanner_, [this](const RegisterKey& key, uint64_t revision) {
          return proposal_replies_.contains({key, revision});
        }) {}

  void handle_call(replication::LocalReplica& replica, NodeId caller_id, std::string_view payload,
                   Callback<std::string> reply) override;

 private:
  using Instance = std::pair<RegisterKey, uint64_t>;  // A key and a revision.

  void handle_scan(replication::LocalReplica& replica, const ScanRequest& request, Callback<std::string> reply);
  void cast_second_vote(PaxosRequest request, Callback<std::string> reply);
  void handle_propose(replication::LocalReplica& replica, const RegisterKey& key, ProposeRequest request,
                      Callback<std::string> reply);
  void start_proposal(replication::LocalReplica& replica, const Instance& instance, ProposeRequest request);
  // Call when `request` has lost its revision to another proposal.
  void defer_competitors(const RegisterKey& key, const ProposeRequest& request);
  void finish_proposal(const Instance& instance, const ProposeReply& reply);

  RegisterClient client_;
  const NodeId node_id_;
  const RegionIndex region_;
  UpdateResumer& resumer_;
  RegisterScanner scanner_;
  RecordCounter counter_;
  CountValidator validator_;
  std::map<Instance, std::vector<Callback<std::string>>> proposal_replies_;
  std::multiset<RegisterKey> deferring_keys_;  // Their proposals of low priority are deferred.
};

}  // namespace tidemark::catalog
