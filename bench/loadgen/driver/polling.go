package driver

import (
	"runtime"
	"time"

	"tidemark/loadgen/cql"
)

const idlePollInterval = time.Millisecond

// pollConnections paces, sends and receives on one thread that does not sleep during a run, so that no wake-up of the
// client is part of a measured latency. It replaces paceOpenLoop and the pipelines' readers and writers.
func (w *worker) pollConnections() {
	runtime.LockOSThread()
	for {
		w.mutex.Lock()
		isRunning := w.run != nil
		if isRunning && w.isIssuing && w.run.Rate > 0 {
			w.issueDueOperations()
		}
		w.mutex.Unlock()
		for _, pipeline := range w.pipelines {
			pipeline.pollConnection()
		}
		if !isRunning {
			time.Sleep(idlePollInterval)
		}
	}
}

func (p *pipeline) pollConnection() {
	p.worker.mutex.Lock()
	connection := p.connection
	p.output.Bytes, p.spareBytes = p.spareBytes[:0], p.output.Bytes
	p.worker.mutex.Unlock()
	if connection == nil {
		return
	}
	if err := connection.ExchangeBytes(p.spareBytes); err != cql.ErrWouldBlock {
		p.handleInput(connection, err)
	}
}
