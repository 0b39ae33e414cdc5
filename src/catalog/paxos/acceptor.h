#pragma once

#include <string>

#include "catalog/paxos/messages.pb.h"
#include "catalog/paxos/register_key.h"
#include "catalog/paxos/register_scanner.h"
#include "replication/shard_client.h"

// The acceptor keeps nothing in memory and takes no lock. Each handler merges its ballot into the register's row, which
// keeps the highest, and replies with what it reads after that write is durable; the proposer compares ballots. Of two
// concurrent requests, at least one therefore sees the other. An accept below the promise is stored but does not count
// as a vote. That is safe, as is merging another replica's rows: a prepare may report any value that was proposed.
//
// Damage and recoveries can lose acceptor rows, so a handler never votes against the replica's published record.
//
// If the local read fails, a handler drops `reply`.
namespace tidemark::catalog {

void handle_prepare(replication::LocalReplica& replica, const RegisterKey& key, const PrepareRequest& request,
                    Callback<std::string> reply);

void handle_accept(replication::LocalReplica& replica, const RegisterKey& key, const AcceptRequest& request,
                   Callback<std::string> reply);

void handle_list_children(replication::LocalReplica& replica, RegisterScanner& scanner, const RegisterKey& parent_key,
                          const ListChildrenRequest& request, Callback<std::string> reply);

}  // namespace tidemark::catalog
