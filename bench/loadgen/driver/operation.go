// Package driver sends operations to a cluster over pipelined connections, in an open or a closed loop, and records
// their latencies.
package driver

import (
	"errors"
	"math/rand"

	"tidemark/loadgen/cql"
)

// ErrLagging is the result of a weak read that lacks rows which may not have reached its replica yet.
var ErrLagging = errors.New("the replica lags")

// Operation is one request and the check of its response. An attempt is BeginAttempt, one or more calls of
// EncodeRequest, and then either CheckResult or HandleFailure.
type Operation interface {
	IsWrite() bool
	GetPartitionKey() int64
	// GetStatement returns the statement to prepare again on a node that has restarted.
	GetStatement() *cql.Statement

	// BeginAttempt is called before the request is sent to the node with nodeIndex.
	BeginAttempt(nodeIndex int)
	EncodeRequest(encoder *cql.Encoder)
	// CheckResult returns ErrLagging, or another error if the answer is wrong.
	CheckResult(rows cql.Rows) error
	// HandleFailure records that the request failed. If isRefused, it had no effect; otherwise that is unknown.
	HandleFailure(isRefused bool)
}

// RepeatableOperation is an idempotent Operation, whose attempt may be sent to several nodes.
type RepeatableOperation interface {
	Operation
	// SetAnsweringNode replaces the nodeIndex of BeginAttempt.
	SetAnsweringNode(nodeIndex int)
}

// Source returns the next operation, or nil after the last. It is called concurrently, with one random per caller.
type Source func(random *rand.Rand) Operation
