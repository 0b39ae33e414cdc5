package main

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gocql/gocql"
)

// regionPolicy offers only the local region's nodes. It repeats them, because a
// speculative attempt that finds no further node fails the whole call.
type regionPolicy struct{ gocql.HostSelectionPolicy }

func (policy regionPolicy) Pick(query gocql.ExecutableQuery) gocql.NextHost {
	// To route a new statement, gocql prepares it on a random node of any region,
	// without speculation. After this timeout, the call is not token-aware.
	routing, cancel := context.WithTimeout(query.Context(), 200*time.Millisecond)
	defer cancel()
	switch statement := query.(type) {
	case *gocql.Query:
		query = statement.WithContext(routing)
	case *gocql.Batch:
		query = statement.WithContext(routing)
	}
	nextHost, passCount := policy.HostSelectionPolicy.Pick(query), 0
	return func() gocql.SelectedHost {
		for ; passCount < 8; passCount++ {
			if host := nextHost(); host != nil && policy.IsLocal(host.Info()) {
				return host
			}
			nextHost = policy.HostSelectionPolicy.Pick(query)
		}
		return nil
	}
}

func configureCluster(cluster *gocql.ClusterConfig) {
	policy := gocql.TokenAwareHostPolicy(gocql.DCAwareRoundRobinPolicy("east"))
	cluster.PoolConfig.HostSelectionPolicy = regionPolicy{policy}
	cluster.Keyspace = "app" // Token-aware routing needs it.
	cluster.Consistency = gocql.LocalQuorum
	cluster.ReconnectInterval = time.Second
	cluster.WriteCoalesceWaitTime = 0 // Its timer adds up to 1 ms.
}

var lastTimestamp atomic.Int64

func makeTimestamp() int64 {
	for {
		last, next := lastTimestamp.Load(), time.Now().UnixMicro()
		if next <= last {
			next = last + 1
		}
		if lastTimestamp.CompareAndSwap(last, next) {
			return next
		}
	}
}

func makeIdempotent(query *gocql.Query) *gocql.Query {
	speculation := &gocql.SimpleSpeculativeExecution{NumAttempts: 2, TimeoutDelay: 200 * time.Millisecond}
	query.RetryPolicy(&gocql.SimpleRetryPolicy{NumRetries: 3}).SetSpeculativeExecutionPolicy(speculation)
	return query.Idempotent(true).WithTimestamp(makeTimestamp())
}
