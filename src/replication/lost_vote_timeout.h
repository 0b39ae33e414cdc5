#pragma once

#include "base/scheduler.h"

namespace tidemark::replication {

// Exceeds the duration of a Paxos phase, which has at most two consecutive calls of 1.5 s to acceptors. After it, no
// proposer still counts a lost vote, and a quorum that included the vote has left it with a peer.
inline constexpr Duration kLostVoteTimeout = std::chrono::milliseconds(3200);

}  // namespace tidemark::replication
