#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/paxos/register_scanner.h"

namespace tidemark::catalog {

// Makes ProposeRequest.max_counted_records exact while several replicas propose for one partition, as in a failover.
//
// The validator records a new count ballot on a quorum of acceptors, which answer with every name that they have heard
// of. A proposal is valid if its prepare met no later ballot, and if the names that may be counted, together with those
// validated since, are within the limit. So each valid proposal is seen by the validator of every later ballot. The
// listing runs beside the first prepare, and adds a round trip only after another replica has taken a ballot.
class CountValidator {
 public:
  // Returns whether this replica is running a proposal for a key and revision.
  using ProposalLookup = std::function<bool(const RegisterKey&, uint64_t)>;

  CountValidator(const RegisterClient& client, RegisterScanner& scanner, ProposalLookup is_proposing)
      : client_(client), scanner_(scanner), is_proposing_(std::move(is_proposing)) {}

  // Starts to list the partition of `parent_key`, unless it was listed recently.
  void prefetch_names(replication::LocalReplica& replica, const RegisterKey& parent_key);

  // Called between prepare and accept; `seen_ballot` is the highest in the prepare's replies. Yields whether `name` may
  // become a counted record. Before it yields false at the limit, it starts to settle other replicas' proposals.
  void validate_name(replication::LocalReplica& replica, const RegisterKey& parent_key, std::string name,
                     uint32_t max_count, uint64_t seen_ballot, Callback<bool> on_done);

 private:
  struct Waiter {
    std::string name;
    uint32_t max_count = 0;
    uint64_t seen_ballot = 0;
    Callback<bool> on_done;
    bool precedes_listing = false;  // The current listing began after this validation.
  };

  struct Partition {
    uint64_t ballot = 0;
    bool is_listed = false;  // `names` is complete for `ballot`.
    bool is_listing = false;
    std::set<std::string> names;  // Those that are counted, or may become counted.
    ProposedRevisions unpublished_revisions;
    std::vector<Waiter> waiters;
  };

  void start_listing(replication::LocalReplica& replica, const RegisterKey& parent_key);
  void read_published(replication::LocalReplica& replica, const RegisterKey& parent_key, std::string cursor);
  void read_unpublished(replication::LocalReplica& replica, const RegisterKey& parent_key);
  void count_published(const RegisterKey& parent_key, const RegisterPage& page);
  void finish_listing(replication::LocalReplica& replica, const RegisterKey& parent_key, bool is_listed);
  void answer_waiters(replication::LocalReplica& replica, const RegisterKey& parent_key);
  void schedule_expiry(const RegisterKey& parent_key);

  RegisterClient client_;
  RegisterScanner& scanner_;
  ProposalLookup is_proposing_;
  std::map<RegisterKey, Partition> partitions_;  // By parent key.
};

}  // namespace tidemark::catalog
