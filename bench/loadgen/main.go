// Command loadgen creates tenants in a CQL cluster, loads them, runs workloads while checking every answer, and reads
// all data back. It exits with 1 after a wrong answer or a failed request. See bench/README.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"time"

	"tidemark/loadgen/driver"
	"tidemark/loadgen/stats"
	"tidemark/loadgen/workload"
)

// A small heap would otherwise be collected many times per second, which shows in the latencies.
const garbageCollectionPercent = 400

type runner struct {
	options *options
	client  *driver.Client
	report  report
}

func (r *runner) createRun(load workload.Workload) driver.Run {
	concurrency := (r.options.concurrency + load.Weight - 1) / load.Weight
	return driver.Run{Source: load.Source, Concurrency: concurrency, MeasurementStart: time.Now()}
}

// completeWorkloads runs finite workloads until every operation has succeeded.
func (r *runner) completeWorkloads(action string, loads []workload.Workload) ([]*phaseReport, error) {
	var phases []*phaseReport
	for _, load := range loads {
		run := r.createRun(load)
		run.RetriesFailures = true
		timeout, cancel := context.WithTimeout(context.Background(), r.options.stageTimeout)
		result := r.client.ExecuteRun(run, timeout.Done())
		cancel()
		phase := summarizeResult(load.Name, result, run.MeasurementStart, time.Since(run.MeasurementStart))
		phases = append(phases, phase)
		r.report.ViolationCount += phase.ViolationCount
		fmt.Printf("%s %s: %d requests in %.1f s\n", action, load.Name, phase.getSuccessCount(), phase.DurationSeconds)
		phase.printProblems()
		if result.WasStopped {
			return phases, fmt.Errorf("%s %s exceeded -stage-timeout=%v", action, load.Name, r.options.stageTimeout)
		}
	}
	return phases, nil
}

func sleepUntilInterrupted(interrupted context.Context, duration time.Duration) {
	select {
	case <-interrupted.Done():
	case <-time.After(duration):
	}
}

func (r *runner) readUsage() (server, client stats.Usage, err error) {
	if server, err = stats.ReadUsage(r.options.serverPids); err == nil {
		client, err = stats.ReadUsage([]int{os.Getpid()})
	}
	return server, client, err
}

func (r *runner) measurePhase(interrupted context.Context, load workload.Workload, rate int) error {
	run := r.createRun(load)
	run.Rate, run.MeasurementStart = float64(rate), time.Now().Add(r.options.warmup)
	if r.options.histogramPath != "" { // The seconds of all clients coincide.
		run.MeasurementStart = run.MeasurementStart.Add(time.Second - time.Duration(run.MeasurementStart.Nanosecond()))
	}
	stopped, results := make(chan struct{}), make(chan *driver.Result, 1)
	go func() { results <- r.client.ExecuteRun(run, stopped) }()

	time.Sleep(time.Until(run.MeasurementStart))
	serverBefore, clientBefore, err := r.readUsage()
	if err != nil {
		return err
	}
	// Scripts wait for this line before they inject faults.
	fmt.Printf("Measuring %s\n", load.Name)
	sleepUntilInterrupted(interrupted, time.Until(run.MeasurementStart.Add(r.options.duration)))
	close(stopped)
	duration := time.Since(run.MeasurementStart)
	serverAfter, clientAfter, err := r.readUsage()
	if err != nil {
		return err
	}

	result := <-results
	phase := summarizeResult(load.Name, result, run.MeasurementStart, duration)
	phase.TargetRate, phase.ClientCPUSeconds = rate, clientAfter.SubtractUsage(clientBefore).CPUSeconds
	if phase.Server = serverAfter.SubtractUsage(serverBefore); phase.Server.CPUSeconds > 0 {
		phase.RequestsPerCPUSecond = float64(phase.getSuccessCount()) / phase.Server.CPUSeconds
	}
	phase.printMeasurements()
	phase.printProblems()
	r.report.Phases = append(r.report.Phases, phase)
	r.report.ViolationCount += phase.ViolationCount
	for _, failures := range phase.Failures {
		r.report.FailureCount += failures.Count
	}
	if r.options.histogramPath != "" {
		return appendHistograms(r.options.histogramPath, load.Name, run.MeasurementStart, result)
	}
	return nil
}

func (r *runner) measurePhases(loads []workload.Workload) error {
	interrupted, restoreSignal := signal.NotifyContext(context.Background(), os.Interrupt)
	defer restoreSignal()
	sleepUntilInterrupted(interrupted, time.Until(time.Unix(r.options.startUnixSecond, 0)))
	for _, load := range loads {
		for _, rate := range r.options.rates {
			if err := r.measurePhase(interrupted, load, rate); err != nil || interrupted.Err() != nil {
				return err
			}
		}
	}
	return nil
}

func (r *runner) setUpCluster(dataset *workload.Dataset) error {
	nodes, coordinators, err := discoverNodes(r.options)
	if err != nil {
		return err
	}
	r.options.client.Coordinators = coordinators
	start := time.Now()
	if err := createSchemas(r.options, dataset); err != nil {
		return err
	}
	fmt.Printf("Created %d tenants in %.1f s\n", len(dataset.Schemas), time.Since(start).Seconds())
	start = time.Now()
	if err := prepareStatements(r.options, dataset.Statements); err != nil {
		return err
	}
	fmt.Printf("Prepared %d statements on %d nodes in %.1f s\n", len(dataset.Statements), len(coordinators),
		time.Since(start).Seconds())
	r.client, err = driver.ConnectClient(nodes, r.options.client)
	return err
}

func (r *runner) runStages() (err error) {
	dataset := workload.NewDataset(r.options.dataset)
	loads := make([]workload.Workload, len(r.options.workloads))
	for index, specification := range r.options.workloads {
		if loads[index], err = dataset.CreateWorkload(specification); err != nil {
			return err
		}
	}
	if err := r.setUpCluster(dataset); err != nil {
		return err
	}
	if r.report.Loads, err = r.completeWorkloads("Loaded", dataset.CreateLoaders()); err != nil {
		return err
	}
	if err := r.measurePhases(loads); err != nil || !r.options.readsAllDataBack {
		return err
	}
	r.report.Verifications, err = r.completeWorkloads("Verified", dataset.CreateVerifiers())
	r.report.IsReadBack = err == nil
	return err
}

func runLoadGenerator(o *options) error {
	r := &runner{options: o, report: report{Keyspace: o.dataset.KeyspacePrefix, Seed: o.dataset.Seed}}
	stageErr := r.runStages()
	// A measurement is saved even if its data could not be read back.
	if o.jsonPath != "" && len(r.report.Phases) > 0 {
		if err := r.report.saveJSON(o.jsonPath); err != nil {
			return err
		}
	}
	if stageErr != nil {
		return stageErr
	}
	summary := fmt.Sprintf("%d wrong answers, %d failed requests", r.report.ViolationCount, r.report.FailureCount)
	if r.report.ViolationCount > 0 || r.report.FailureCount > 0 && !o.allowsFailures {
		return fmt.Errorf("%s", summary)
	}
	fmt.Println(summary)
	return nil
}

func main() {
	debug.SetGCPercent(garbageCollectionPercent)
	if err := runLoadGenerator(parseOptions()); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}
