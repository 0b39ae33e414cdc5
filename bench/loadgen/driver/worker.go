package driver

import (
	"errors"
	"fmt"
	"math/rand"
	"runtime"
	"sync"
	"syscall"
	"time"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/stats"
)

const (
	tickInterval = 20 * time.Millisecond
	// An open loop wakes at least this often, to notice that the run has ended.
	maxSleep = 10 * time.Millisecond
	// An open loop that is behind its schedule releases the mutex after this many requests.
	maxBurstSize = 256
)

var errNoConnection = errors.New("no connection with a free stream in the region")

// worker is a client in one region, with one connection to each of that region's nodes.
type worker struct {
	region         string
	ring           cql.Ring // Nil without token-aware routing.
	pipelines      []*pipeline
	pipelineByNode []*pipeline // By node index; nil for nodes that this worker does not use.
	isPolling      bool

	requestTimeout   time.Duration
	maxAttemptCount  int
	speculationDelay time.Duration

	mutex        sync.Mutex
	random       *rand.Rand
	run          *Run // Nil between runs.
	isIssuing    bool
	rate         float64   // This worker's share of an open loop.
	dueTime      time.Time // Of the open loop's next operation.
	inFlight     int
	retries      []Operation // Failed since the last tick.
	dueRetries   []Operation
	speculations []speculation // By start time.
	timeline     stats.Timeline
	nodeCounts   []NodeCounts
	result       *Result
}

// selectPipeline returns the replica's pipeline if possible, otherwise a random one that can send, otherwise nil.
func (w *worker) selectPipeline(operation Operation) *pipeline {
	if w.ring != nil {
		replica := w.ring.FindReplica(cql.ComputeToken(operation.GetPartitionKey()))
		if pipeline := w.pipelineByNode[replica.Index]; pipeline.canSend() {
			return pipeline
		}
	}
	return w.selectRandomPipeline(&execution{})
}

// selectRandomPipeline returns one that can send and that e has not used, or nil.
func (w *worker) selectRandomPipeline(e *execution) *pipeline {
	offset := w.random.Intn(len(w.pipelines))
	for index := range w.pipelines {
		if pipeline := w.pipelines[(offset+index)%len(w.pipelines)]; pipeline.canSend() && !e.hasUsed(pipeline) {
			return pipeline
		}
	}
	return nil
}

// issueOperation sends the next operation and reports whether it could.
func (w *worker) issueOperation(dueTime time.Time) bool {
	var operation Operation
	if last := len(w.dueRetries) - 1; last >= 0 {
		operation, w.dueRetries = w.dueRetries[last], w.dueRetries[:last]
	} else if operation = w.run.Source(w.random); operation == nil {
		w.isIssuing = w.inFlight+len(w.retries) > 0
		return false
	}
	pipeline := w.selectPipeline(operation)
	if pipeline == nil {
		w.recordOutcome(request{operation: operation, dueTime: dueTime}, errNoConnection, dueTime)
		return false
	}
	operation.BeginAttempt(pipeline.node.Index)
	if repeatable, ok := operation.(RepeatableOperation); ok && w.maxAttemptCount > 1 && w.run.Rate > 0 {
		w.startAttempt(&execution{operation: repeatable, dueTime: dueTime}, pipeline, time.Now())
	} else {
		pipeline.sendRequest(request{operation: operation, dueTime: dueTime})
	}
	return true
}

// fillClosedLoop tops up the requests in flight. A failed request keeps its slot until the next tick.
func (w *worker) fillClosedLoop(now time.Time) {
	for w.isIssuing && w.run.Rate == 0 && w.inFlight+len(w.retries) < w.run.workerConcurrency && w.issueOperation(now) {
	}
}

func (w *worker) checkResult(operation Operation, node *cql.Node, rows cql.Rows) {
	if violation := operation.CheckResult(rows); errors.Is(violation, ErrLagging) {
		w.result.LaggingCount++
	} else if violation != nil {
		w.result.recordViolation(fmt.Errorf("at %s through %s: %w", time.Now().UTC().Format("15:04:05.000"), node.Host, violation))
	}
}

func (w *worker) completeRequest(pending request, node *cql.Node, rows cql.Rows, err error, now time.Time) {
	w.inFlight--
	if err == nil {
		w.nodeCounts[node.Index].Count++
	} else {
		w.nodeCounts[node.Index].FailureCount++
	}
	if err == cql.ErrMalformed {
		w.result.recordViolation(fmt.Errorf("through %s: %w", node.Host, err))
	}
	if pending.execution != nil {
		w.completeAttempt(pending, node, rows, err, now)
		return
	}
	if err == nil {
		w.checkResult(pending.operation, node, rows)
	} else {
		pending.operation.HandleFailure(cql.IsRefusal(err))
	}
	w.recordOutcome(pending, err, now)
}

func (w *worker) recordOutcome(pending request, err error, now time.Time) {
	if err != nil {
		w.result.recordFailure(err)
		if w.run.Rate == 0 {
			w.retries = append(w.retries, pending.operation)
		}
	}
	elapsed := pending.dueTime.Sub(w.run.MeasurementStart)
	if elapsed < 0 {
		return
	}
	latencies := w.timeline.GetSecond(int(elapsed / time.Second))
	histogram := &latencies.Reads
	if pending.operation.IsWrite() {
		histogram = &latencies.Writes
	}
	if err == nil {
		histogram.RecordLatency(now.Sub(pending.dueTime))
	} else {
		histogram.RecordFailure(err)
	}
	if cql.IsRefusal(err) {
		w.result.RefusalLatency.RecordLatency(now.Sub(pending.dueTime))
	}
}

// issueDueOperations issues an open loop's operations at Poisson arrival times, whatever the responses do.
func (w *worker) issueDueOperations() {
	now := time.Now()
	w.startDueSpeculations(now)
	for count := 0; count < maxBurstSize && !w.dueTime.After(now); count++ {
		w.issueOperation(w.dueTime)
		w.result.ScheduleLag.RecordLatency(now.Sub(w.dueTime))
		w.dueTime = w.dueTime.Add(time.Duration(w.random.ExpFloat64() / w.rate * float64(time.Second)))
	}
}

// paceOpenLoop sleeps in the kernel on its own thread, because Go's timers are too coarse for an open loop.
func (w *worker) paceOpenLoop(run *Run) {
	runtime.LockOSThread()
	syscall.Syscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, 1, 0)
	for {
		w.mutex.Lock()
		if w.run != run || !w.isIssuing {
			w.mutex.Unlock()
			return
		}
		w.issueDueOperations()
		for _, pipeline := range w.pipelines {
			pipeline.flushOutput()
		}
		delay := time.Until(w.dueTime)
		w.mutex.Unlock()
		if delay > maxSleep {
			delay = maxSleep
		}
		if delay > 0 {
			timeout := syscall.NsecToTimespec(int64(delay))
			syscall.Nanosleep(&timeout, nil)
		}
	}
}

// executeRun returns when the source is exhausted or the run is stopped, and nothing is in flight.
func (w *worker) executeRun(run *Run, workerCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.run, w.isIssuing, w.result = run, true, newResult()
	w.timeline, w.retries, w.dueRetries, w.speculations = nil, nil, nil, nil
	w.nodeCounts = make([]NodeCounts, len(w.pipelineByNode))
	w.rate, w.dueTime = run.Rate/float64(workerCount), time.Now()
	if run.Rate > 0 && !w.isPolling {
		go w.paceOpenLoop(run)
	}
	for stopped := run.stopped; w.isIssuing || w.inFlight > 0; {
		now := time.Now()
		for _, pipeline := range w.pipelines {
			pipeline.expireRequests(now.Add(-w.requestTimeout))
		}
		if run.RetriesFailures {
			w.dueRetries = append(w.dueRetries, w.retries...)
		}
		w.retries = w.retries[:0]
		w.fillClosedLoop(now)

		w.mutex.Unlock()
		select {
		case <-stopped:
			stopped = nil
		case <-time.After(tickInterval):
		}
		w.mutex.Lock()
		if stopped == nil && w.isIssuing {
			w.isIssuing, w.result.WasStopped = false, true
		}
	}
	w.run = nil
}
