package driver

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"tidemark/loadgen/cql"
)

const reconnectInterval = 100 * time.Millisecond

var (
	errConnectionLost = errors.New("connection lost")
	errTimeout        = errors.New("client timeout")
)

// request is an operation in flight. A free stream has a nil operation.
type request struct {
	operation   Operation
	dueTime     time.Time
	isPreparing bool
	execution   *execution // Nil if the operation is sent once.
}

// pipeline is one worker's connection to one node. The worker's mutex guards its fields.
type pipeline struct {
	worker      *worker
	node        *cql.Node
	connection  *cql.Connection // Nil while disconnected.
	output      cql.Encoder
	hasOutput   chan struct{}
	requests    []request // By stream id.
	freeStreams []uint16

	// writeMutex is held from taking the output until it is written, and guards spareBytes. Lock it before the worker's.
	writeMutex sync.Mutex
	spareBytes []byte
}

func (p *pipeline) canSend() bool {
	return p != nil && p.connection != nil && (len(p.freeStreams) > 0 || len(p.requests) < math.MaxInt16)
}

func (p *pipeline) sendRequest(pending request) {
	p.worker.inFlight++
	if last := len(p.freeStreams) - 1; last >= 0 {
		p.output.StreamID, p.freeStreams = p.freeStreams[last], p.freeStreams[:last]
	} else {
		p.output.StreamID, p.requests = uint16(len(p.requests)), append(p.requests, request{})
	}
	p.requests[p.output.StreamID] = pending
	if p.worker.run.Rate == 0 && len(p.output.Bytes) == 0 { // An open loop calls flushOutput.
		p.wakeWriter()
	}
	pending.operation.EncodeRequest(&p.output)
}

// wakeWriter makes the writer take the output once the worker's mutex is released.
func (p *pipeline) wakeWriter() {
	select {
	case p.hasOutput <- struct{}{}:
	default:
	}
}

// flushOutput writes on the calling thread, so that no goroutine switch is added to the measured latency. It leaves to
// the writer whatever would block, and releases the worker's mutex meanwhile.
func (p *pipeline) flushOutput() {
	if connection, bytes := p.connection, p.output.Bytes; len(bytes) > 0 && p.writeMutex.TryLock() {
		p.output.Bytes, p.spareBytes = p.spareBytes[:0], bytes
		p.worker.mutex.Unlock()
		remainder := bytes[connection.TryWrite(bytes):]
		p.worker.mutex.Lock()
		if len(remainder) > 0 && p.connection == connection {
			p.output.Bytes, p.spareBytes = append(remainder, p.output.Bytes...), nil
		}
		p.writeMutex.Unlock()
	}
	if len(p.output.Bytes) > 0 {
		p.wakeWriter()
	}
}

// maintainConnection connects, serves and reconnects until the process exits. It reports its first attempt.
func (p *pipeline) maintainConnection(options cql.DialOptions, firstResult chan<- error) {
	for ; ; time.Sleep(reconnectInterval) {
		connection, err := cql.Dial(p.node.Host, options)
		if err == nil && p.worker.isPolling {
			if err = connection.StartPolling(); err != nil {
				connection = nil
			}
		}
		hasOutput := make(chan struct{}, 1)
		p.worker.mutex.Lock()
		p.connection, p.hasOutput = connection, hasOutput
		p.worker.mutex.Unlock()
		if firstResult != nil {
			firstResult <- err
			firstResult = nil
		}
		if err == nil && p.worker.isPolling {
			for range hasOutput { // Ends when the connection closes.
			}
		} else if err == nil {
			go p.writeRequests(connection, hasOutput)
			for p.handleInput(connection, connection.FillBuffer()) {
			}
		}
	}
}

func (p *pipeline) writeRequests(connection *cql.Connection, hasOutput <-chan struct{}) {
	var bytes []byte
	for range hasOutput {
		bytes = bytes[:0]
		p.writeMutex.Lock()
		p.worker.mutex.Lock()
		if p.connection == connection {
			bytes, p.output.Bytes = p.output.Bytes, bytes
		}
		p.worker.mutex.Unlock()
		if _, err := connection.Socket.Write(bytes); err != nil {
			connection.Socket.Close()
		}
		p.writeMutex.Unlock()
	}
}

// handleInput handles the result of one read, and reports whether the connection is still open.
func (p *pipeline) handleInput(connection *cql.Connection, readError error) bool {
	p.worker.mutex.Lock()
	defer p.worker.mutex.Unlock()
	if readError != nil && p.connection == connection {
		p.closeConnection(errConnectionLost)
	}
	now := time.Now()
	for p.connection == connection {
		frame, ok := connection.NextFrame()
		if !ok {
			break
		}
		p.handleResponse(frame, now)
	}
	p.worker.fillClosedLoop(now)
	return p.connection == connection
}

func (p *pipeline) handleResponse(frame cql.Frame, now time.Time) {
	if frame.StreamID < 0 || int(frame.StreamID) >= len(p.requests) || p.requests[frame.StreamID].operation == nil {
		p.worker.result.recordViolation(fmt.Errorf("%s answered on the unused stream %d", p.node.Host, frame.StreamID))
		return
	}
	pending := &p.requests[frame.StreamID]
	rows, err := frame.ParseResult()
	if pending.isPreparing && err == nil || cql.IsUnprepared(err) {
		p.wakeWriter()
		p.output.StreamID = uint16(frame.StreamID)
		if pending.isPreparing = err != nil; pending.isPreparing {
			p.output.AppendPrepare(pending.operation.GetStatement().Text)
		} else {
			pending.operation.EncodeRequest(&p.output)
		}
		return
	}
	p.worker.completeRequest(*pending, p.node, rows, err, now)
	*pending = request{}
	p.freeStreams = append(p.freeStreams, uint16(frame.StreamID))
}

// expireRequests closes the connection if a request was due before oldestDueTime, since its stream cannot be reused.
func (p *pipeline) expireRequests(oldestDueTime time.Time) {
	for _, pending := range p.requests {
		if pending.operation != nil && pending.dueTime.Before(oldestDueTime) {
			p.closeConnection(errTimeout)
			return
		}
	}
}

func (p *pipeline) closeConnection(cause error) {
	p.connection.Socket.Close()
	close(p.hasOutput)
	requests, now := p.requests, time.Now()
	p.connection, p.output.Bytes, p.requests, p.freeStreams = nil, nil, nil, nil
	for _, pending := range requests {
		if pending.operation != nil {
			p.worker.completeRequest(pending, p.node, cql.Rows{}, cause, now)
		}
	}
}
