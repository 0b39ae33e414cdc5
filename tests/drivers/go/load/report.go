package main

import (
	"math"
	"sort"
	"time"
)

// summary has null for a percentile that falls on a failed request.
type summary struct {
	Count        int      `json:"count"`
	FailureCount int      `json:"failure_count"`
	P50Millis    *float64 `json:"p50_ms"`
	P99Millis    *float64 `json:"p99_ms"`
}

// report assigns each request to the second in which it was due, and measures its latency from that time.
type report struct {
	Total          map[string]summary   `json:"total"`
	Seconds        []map[string]summary `json:"seconds"`
	StaleReadCount int                  `json:"stale_read_count"`
	Errors         map[string]int       `json:"errors"`
	Samples        []sample             `json:"samples,omitempty"`
}

// sample is one request. Its latency is null if it failed.
type sample struct {
	DueTime       float64  `json:"due_time"` // In Unix seconds.
	LatencyMillis *float64 `json:"latency_ms"`
	IsWrite       bool     `json:"is_write"`
	IsStale       bool     `json:"is_stale"`
	FirstHost     string   `json:"first_host"`
}

func makeSample(r *request) sample {
	result := sample{float64(r.dueTime.UnixMicro()) / 1e6, nil, r.value != nil, r.isStale, r.firstHost}
	if latency := r.getLatencyMillis(); r.err == nil {
		result.LatencyMillis = &latency
	}
	return result
}

func (r *request) getLatencyMillis() float64 {
	return float64(r.endTime.Sub(r.dueTime).Microseconds()) / 1000
}

func summarizeRequests(requests []*request) summary {
	var latencies []float64
	for _, r := range requests {
		if r.err == nil {
			latencies = append(latencies, r.getLatencyMillis())
		}
	}
	sort.Float64s(latencies)
	findPercentile := func(fraction float64) *float64 {
		if index := int(math.Ceil(fraction*float64(len(requests)))) - 1; index < len(latencies) {
			return &latencies[index]
		}
		return nil
	}
	return summary{len(requests), len(requests) - len(latencies), findPercentile(0.5), findPercentile(0.99)}
}

// summarizeGroups has the keys writes, reads, other_writes and other_reads, unless they have no request.
func summarizeGroups(requests []*request) map[string]summary {
	groups := map[string][]*request{}
	for _, r := range requests {
		kind := map[bool]string{true: "reads", false: "writes"}[r.value == nil]
		groups[kind] = append(groups[kind], r)
		if r.firstHost != "" && r.firstHost != *faultyHost {
			groups["other_"+kind] = append(groups["other_"+kind], r)
		}
	}
	summaries := map[string]summary{}
	for name, group := range groups {
		summaries[name] = summarizeRequests(group)
	}
	return summaries
}

// buildReport requires that requests are ordered by dueTime.
func buildReport(requests []*request, startTime time.Time) report {
	requests = requests[sort.Search(len(requests), func(index int) bool { return !requests[index].dueTime.Before(startTime) }):]
	result := report{Total: summarizeGroups(requests), Errors: map[string]int{}}
	seconds := make([][]*request, int(math.Ceil(duration.Seconds())))
	for _, r := range requests {
		second := r.dueTime.Sub(startTime) / time.Second
		seconds[second] = append(seconds[second], r)
		if *listsSamples {
			result.Samples = append(result.Samples, makeSample(r))
		}
		if r.err != nil {
			result.Errors[r.err.Error()]++
		} else if r.isStale {
			result.StaleReadCount++
		}
	}
	for _, group := range seconds {
		result.Seconds = append(result.Seconds, summarizeGroups(group))
	}
	return result
}
