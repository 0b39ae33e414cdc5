package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sort"
	"time"

	"tidemark/loadgen/driver"
	"tidemark/loadgen/stats"
)

// phaseReport describes one measured run of a workload, or the loading or verification of one table.
type phaseReport struct {
	Workload          string  `json:"workload"`
	TargetRate        int     `json:"target_rate"`
	StartUnixSeconds  float64 `json:"start_unix_seconds"`
	DurationSeconds   float64 `json:"duration_seconds"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	// Server and RequestsPerCPUSecond are zero without -server-pids.
	Server               stats.Usage `json:"server"`
	RequestsPerCPUSecond float64     `json:"requests_per_cpu_second"`
	ClientCPUSeconds     float64     `json:"client_cpu_seconds"`

	stats.TimelineSummary
	Regions        map[string]stats.TimelineSummary `json:"regions"`
	ScheduleLag    stats.Summary                    `json:"schedule_lag"`
	RefusalLatency stats.Summary                    `json:"refusal_latency"`
	Nodes          map[string]driver.NodeCounts     `json:"nodes"`
	Failures       map[string]driver.Failures       `json:"failures"`
	ViolationCount int64                            `json:"violation_count"`
	RepeatedCount  int64                            `json:"repeated_attempt_count"`
	LaggingCount   int64                            `json:"lagging_read_count"`
	Violations     []string                         `json:"violations"`
}

type report struct {
	Keyspace       string         `json:"keyspace"`
	Seed           int64          `json:"seed"`
	Loads          []*phaseReport `json:"loads"`
	Phases         []*phaseReport `json:"phases"`
	Verifications  []*phaseReport `json:"verifications"`
	IsReadBack     bool           `json:"is_read_back"`
	ViolationCount int64          `json:"violation_count"`
	// FailureCount covers Phases and their warm-up. Loads and verifications retry their failures.
	FailureCount int64 `json:"failure_count"`
}

func summarizeResult(name string, result *driver.Result, start time.Time, duration time.Duration) *phaseReport {
	phase := &phaseReport{
		Workload: name, StartUnixSeconds: float64(start.UnixMicro()) / 1e6, DurationSeconds: duration.Seconds(),
		Regions: map[string]stats.TimelineSummary{}, ScheduleLag: result.ScheduleLag.ComputeSummary(),
		Nodes: result.Nodes, Failures: result.Failures, RefusalLatency: result.RefusalLatency.ComputeSummary(),
		LaggingCount: result.LaggingCount, ViolationCount: result.ViolationCount, Violations: result.Violations,
		RepeatedCount: result.RepeatedCount,
	}
	var total stats.Timeline
	for region, timeline := range result.Timelines {
		total.AddTimeline(timeline)
		phase.Regions[region] = timeline.ComputeSummary()
	}
	phase.TimelineSummary = total.ComputeSummary()
	phase.RequestsPerSecond = float64(phase.getSuccessCount()) / duration.Seconds()
	return phase
}

func (p *phaseReport) getSuccessCount() int64 { return p.Writes.Count + p.Reads.Count }

func printLatencies(region, kind string, summary stats.Summary) {
	if summary.Count+summary.FailureCount > 0 {
		fmt.Printf("  %-8s %-6s %10d ok %7d failed   p50 %8.2f   p99 %8.2f   p99.9 %8.2f   max %8.2f ms\n", region, kind,
			summary.Count, summary.FailureCount, summary.P50, summary.P99, summary.P999, summary.Max)
	}
}

func (p *phaseReport) printMeasurements() {
	fmt.Printf("%s: %.0f requests/s for %.1f s, client %.2f cores", p.Workload, p.RequestsPerSecond, p.DurationSeconds,
		p.ClientCPUSeconds/p.DurationSeconds)
	if p.Server.CPUSeconds > 0 {
		fmt.Printf(", servers %.2f cores, %.0f requests per server CPU second", p.Server.CPUSeconds/p.DurationSeconds,
			p.RequestsPerCPUSecond)
	}
	fmt.Println()
	var regions []string
	for region := range p.Regions {
		regions = append(regions, region)
	}
	sort.Strings(regions)
	for _, region := range regions {
		printLatencies(region, "writes", p.Regions[region].Writes)
		printLatencies(region, "reads", p.Regions[region].Reads)
	}
}

func (p *phaseReport) printProblems() {
	for _, failures := range p.Failures {
		for message, count := range failures.CountsByMessage {
			fmt.Printf("  %d failed: %q\n", count, message)
		}
	}
	if p.LaggingCount > 0 {
		fmt.Printf("  %d weak reads lacked rows that were still being replicated\n", p.LaggingCount)
	}
	for _, violation := range p.Violations {
		fmt.Printf("  wrong answer %s\n", violation)
	}
}

func (r *report) saveJSON(path string) error {
	contents, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(contents, '\n'), 0o644)
}
