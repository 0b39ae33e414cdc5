package driver

import (
	"fmt"

	"tidemark/loadgen/cql"
	"tidemark/loadgen/stats"
)

const maxExampleCount = 10

// NodeCounts counts the requests that were sent to one node.
type NodeCounts struct {
	Count        int64 `json:"count"`
	FailureCount int64 `json:"failure_count"`
}

// Failures counts the failed requests of one kind.
type Failures struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
	// CountsByMessage holds the first maxExampleCount distinct messages.
	CountsByMessage map[string]int64 `json:"counts_by_message"`
}

func (r *Result) addFailures(kind, message string, count int64) {
	failures, isKnown := r.Failures[kind]
	if !isKnown {
		failures.CountsByMessage = map[string]int64{}
	}
	if failures.CountsByMessage[message] == 0 && len(failures.CountsByMessage) >= maxExampleCount {
		message = "other messages"
	} else {
		failures.Example = message
	}
	failures.CountsByMessage[message] += count
	failures.Count += count
	r.Failures[kind] = failures
}

// Result is the outcome of one run. Violations and failures include the warm-up.
type Result struct {
	Timelines map[string]stats.Timeline // By region.
	// RefusalLatency is the time until the server refused a request, after the warm-up.
	RefusalLatency stats.Histogram
	// ScheduleLag is how much later than it was due an open loop sent each request. Latencies include it.
	ScheduleLag    stats.Histogram
	Nodes          map[string]NodeCounts // By host.
	Failures       map[string]Failures   // By CQL error code or client-side cause.
	RepeatedCount  int64                 // Retries and speculative attempts.
	LaggingCount   int64
	ViolationCount int64
	Violations     []string // The first few.
	// WasStopped is false if every operation of a finite source has succeeded or failed for good.
	WasStopped bool

	// The latest run of equal errors, which Failures does not hold yet.
	lastFailure      error
	lastFailureCount int64
}

func newResult() *Result {
	return &Result{Timelines: map[string]stats.Timeline{}, Nodes: map[string]NodeCounts{}, Failures: map[string]Failures{}}
}

func (r *Result) recordViolation(err error) {
	if r.ViolationCount++; len(r.Violations) < maxExampleCount {
		r.Violations = append(r.Violations, err.Error())
	}
}

// recordFailure formats a run of equal errors once, because most requests of an overloaded cluster are refused.
func (r *Result) recordFailure(err error) {
	serverError, isServerError := err.(*cql.ServerError)
	lastError, wasServerError := r.lastFailure.(*cql.ServerError)
	if err != r.lastFailure && !(isServerError && wasServerError && *serverError == *lastError) {
		r.flushFailures()
		r.lastFailure = err
	}
	r.lastFailureCount++
}

func (r *Result) flushFailures() {
	if r.lastFailureCount == 0 {
		return
	}
	kind := r.lastFailure.Error()
	if serverError, ok := r.lastFailure.(*cql.ServerError); ok {
		kind = fmt.Sprintf("0x%04x", serverError.Code)
	}
	r.addFailures(kind, r.lastFailure.Error(), r.lastFailureCount)
	r.lastFailureCount = 0
}

// addWorker adds the outcome of a worker that has finished.
func (r *Result) addWorker(w *worker) {
	timeline := r.Timelines[w.region]
	timeline.AddTimeline(w.timeline)
	r.Timelines[w.region] = timeline
	r.RefusalLatency.AddHistogram(&w.result.RefusalLatency)
	r.ScheduleLag.AddHistogram(&w.result.ScheduleLag)
	for _, pipeline := range w.pipelines {
		sum, counts := r.Nodes[pipeline.node.Host], w.nodeCounts[pipeline.node.Index]
		r.Nodes[pipeline.node.Host] = NodeCounts{sum.Count + counts.Count, sum.FailureCount + counts.FailureCount}
	}
	w.result.flushFailures()
	for kind, failures := range w.result.Failures {
		for message, count := range failures.CountsByMessage {
			r.addFailures(kind, message, count)
		}
	}
	r.WasStopped = r.WasStopped || w.result.WasStopped
	r.RepeatedCount += w.result.RepeatedCount
	r.LaggingCount += w.result.LaggingCount
	r.ViolationCount += w.result.ViolationCount
	if len(r.Violations) < maxExampleCount {
		r.Violations = append(r.Violations, w.result.Violations...)
	}
}
