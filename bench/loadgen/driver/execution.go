package driver

import (
	"time"

	"tidemark/loadgen/cql"
)

// execution tracks the attempts of one operation of an open loop with retries or speculation. All attempts send the
// same bytes, timestamp included, as the Python driver does. The worker's mutex guards it.
type execution struct {
	operation     RepeatableOperation
	dueTime       time.Time
	usedPipelines []*pipeline
	pendingCount  int
	mayHaveEffect bool      // An attempt has failed without being refused.
	answeringNode *cql.Node // Nil until an attempt has succeeded.
}

// speculation is a further attempt that starts at startTime, unless the execution has ended or been repeated by then.
type speculation struct {
	execution    *execution
	attemptCount int
	startTime    time.Time
}

func (e *execution) hasUsed(candidate *pipeline) bool {
	for _, used := range e.usedPipelines {
		if used == candidate {
			return true
		}
	}
	return false
}

func (w *worker) startAttempt(e *execution, pipeline *pipeline, now time.Time) {
	e.usedPipelines = append(e.usedPipelines, pipeline)
	e.pendingCount++
	pipeline.sendRequest(request{operation: e.operation, dueTime: e.dueTime, execution: e})
	if w.speculationDelay > 0 && len(e.usedPipelines) < w.maxAttemptCount {
		w.speculations = append(w.speculations, speculation{e, len(e.usedPipelines), now.Add(w.speculationDelay)})
	}
}

// repeatExecution sends the operation to a node that has not received it, if there is one and an attempt is left.
func (w *worker) repeatExecution(e *execution, now time.Time) {
	if len(e.usedPipelines) == w.maxAttemptCount {
		return
	}
	if pipeline := w.selectRandomPipeline(e); pipeline != nil {
		w.result.RepeatedCount++
		w.startAttempt(e, pipeline, now)
		pipeline.wakeWriter()
	}
}

func (w *worker) startDueSpeculations(now time.Time) {
	for len(w.speculations) > 0 && !w.speculations[0].startTime.After(now) {
		due := w.speculations[0]
		w.speculations = w.speculations[1:]
		if e := due.execution; e.answeringNode == nil && e.pendingCount > 0 && len(e.usedPipelines) == due.attemptCount {
			w.repeatExecution(e, now)
		}
	}
}

// completeAttempt records the latency at the first success. For the checker, a write ends with its last attempt.
func (w *worker) completeAttempt(pending request, node *cql.Node, rows cql.Rows, err error, now time.Time) {
	e := pending.execution
	e.pendingCount--
	e.mayHaveEffect = e.mayHaveEffect || !cql.IsRefusal(err)
	isFirstSuccess := err == nil && e.answeringNode == nil
	if isFirstSuccess {
		e.answeringNode = node
		e.operation.SetAnsweringNode(node.Index)
		w.recordOutcome(pending, nil, now)
	} else if e.answeringNode == nil && now.Sub(e.dueTime) < w.requestTimeout/2 {
		// A later attempt could reach the timeout, which would close a healthy node's connection.
		w.repeatExecution(e, now)
	}
	switch hasEnded := e.pendingCount == 0; {
	case isFirstSuccess && (hasEnded || !e.operation.IsWrite()):
		w.checkResult(e.operation, node, rows)
	case hasEnded && e.answeringNode == nil:
		e.operation.HandleFailure(!e.mayHaveEffect)
		w.recordOutcome(pending, err, now)
	case hasEnded && e.operation.IsWrite():
		w.checkResult(e.operation, e.answeringNode, cql.Rows{})
	}
}
