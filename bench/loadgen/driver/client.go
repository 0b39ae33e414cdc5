package driver

import (
	"fmt"
	"math/rand"
	"runtime"
	"sync"
	"time"

	"tidemark/loadgen/cql"
)

// Options configure a Client.
type Options struct {
	Dial cql.DialOptions
	// Coordinators are the nodes that receive requests. Each of their regions gets an equal share.
	Coordinators     []*cql.Node
	WorkersPerRegion int
	IsTokenAware     bool
	// IsPolling makes each worker occupy a core instead of sleeping.
	IsPolling      bool
	RequestTimeout time.Duration
	// MaxAttemptCount limits the nodes to which an open loop sends one operation: after each failure, and after each
	// SpeculationDelay without an answer, unless that is zero.
	MaxAttemptCount  int
	SpeculationDelay time.Duration
	Seed             int64
}

// Client is a set of workers with their connections, which it reopens after a failure.
type Client struct {
	workers []*worker
}

// ConnectClient returns once every connection is open. nodes lists all members of the cluster.
func ConnectClient(nodes []*cql.Node, options Options) (*Client, error) {
	client := &Client{}
	nodesByRegion := map[string][]*cql.Node{}
	for _, node := range options.Coordinators {
		nodesByRegion[node.Region] = append(nodesByRegion[node.Region], node)
	}
	dialResults := make(chan error, len(options.Coordinators)*options.WorkersPerRegion)
	for region, regionNodes := range nodesByRegion {
		for index := 0; index < options.WorkersPerRegion; index++ {
			seed := cql.MixBits(uint64(options.Seed)<<32 + uint64(index*len(nodes)+regionNodes[0].Index))
			w := &worker{region: region, pipelineByNode: make([]*pipeline, len(nodes)), result: newResult(),
				isPolling: options.IsPolling, random: rand.New(rand.NewSource(int64(seed))),
				requestTimeout: options.RequestTimeout, maxAttemptCount: options.MaxAttemptCount,
				speculationDelay: options.SpeculationDelay}
			if options.IsTokenAware {
				w.ring = cql.NewRing(nodes, region)
			}
			for _, node := range regionNodes {
				pipeline := &pipeline{worker: w, node: node}
				w.pipelines, w.pipelineByNode[node.Index] = append(w.pipelines, pipeline), pipeline
				go pipeline.maintainConnection(options.Dial, dialResults)
			}
			if w.isPolling {
				go w.pollConnections()
			}
			client.workers = append(client.workers, w)
		}
	}
	for count := 0; count < cap(dialResults); count++ {
		if err := <-dialResults; err != nil {
			return nil, fmt.Errorf("%w (use -exclude to omit a node)", err)
		}
	}
	return client, nil
}

// Run describes one stream of operations.
type Run struct {
	Source Source
	// Rate is the operations per second of an open loop, in which latency counts from when a request was due. Zero
	// selects a closed loop that keeps Concurrency requests in flight.
	Rate        float64
	Concurrency int
	// RetriesFailures makes a closed loop repeat each operation until it succeeds.
	RetriesFailures bool
	// MeasurementStart ends the warm-up: latencies of requests that were due earlier are not recorded.
	MeasurementStart time.Time

	stopped           <-chan struct{}
	workerConcurrency int
}

// ExecuteRun issues operations until the source is exhausted or stopped is closed, then waits for those in flight.
func (c *Client) ExecuteRun(run Run, stopped <-chan struct{}) *Result {
	run.stopped = stopped
	run.workerConcurrency = (run.Concurrency + len(c.workers) - 1) / len(c.workers)
	if run.Rate > 0 {
		// Each pacing thread keeps a Go processor while it sleeps, which would leave too few for reading responses.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU() + len(c.workers)))
	}
	var group sync.WaitGroup
	for _, w := range c.workers {
		group.Add(1)
		go func(w *worker) {
			defer group.Done()
			w.executeRun(&run, len(c.workers))
		}(w)
	}
	group.Wait()
	result := newResult()
	for _, w := range c.workers {
		w.mutex.Lock()
		result.addWorker(w)
		w.mutex.Unlock()
	}
	return result
}
